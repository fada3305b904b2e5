# A large read starved beside many readers or writers of its volume

**Found by** an independent model-run test of the clients. The form with writers was found by reading, and then reproduced.

**Symptom.** Under a rate limit, a read of 4 MiB beside 160 readers of 1 MiB had no reply after 40 s. Beside 48 writers of 4 MiB, even one of 64 KiB had none after 25 s.

**Cause.** Only writes queued for the node's request memory. Smaller reads took each freed byte, and any waiting write blocked every read of over 32 KiB, even an earlier one.

**Fix.** Reads queue too, and a write blocks only later requests. A later request may overtake a waiting read, but the memory that such requests hold is bounded, so the
read fits once earlier requests have ended.

**Rejected,** by reasoning. A strict order among reads would make each small read of a guest wait for all queued large ones, as it [did for writes](request-memory-is-unfair.md).
A bound on the total bytes that overtake a read would stop the guest for as long as a slow client keeps its memory.

**Tests.** `request_order.large_read_beside_many_clients` and `smaller_requests_starve_no_large_read` in `budget.rs` fail without the fix.
`request_order.small_reads_behind_large_reads` and `a_guest_overtakes_larger_reads` guard against a strict order.

**Cost.** While a volume's memory is used up, a read of over half the size of the first waiting one waits its turn. So does a write, while overtaking requests hold over 32 MiB.
The limit for reads [stalled guests, and was raised](queued-reads-stall-guest.md).
