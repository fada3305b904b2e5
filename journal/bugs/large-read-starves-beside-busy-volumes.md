# A large read starved while other volumes held memory

**Found by** an independent model-run test of the clients.

**Symptom.** Beside 80 readers of 1 MiB on its rate-limited volume, and two volumes that held 40 MiB each, a read of 32 MiB had no reply after 45 s.

**Cause.** [An earlier fix](queued-reads-stall-guest.md) let overtaking reads hold 62 MiB, whatever was free. Beside 80 MiB, the read fit only if its volume held under 56 MiB.

**Fix.** One rule replaces the two fixed bounds: a write or a smaller read overtakes while the waiting read would fit beside twice the overtaking requests' memory.
The factor leaves room for small requests and slow clients.

**Tests.** `client_contention.large_read_beside_busy_volumes`, and `smaller_requests_starve_no_large_read` in `budget.rs`.

**Regression,** found by a second model-run test. Smaller reads could use up the whole allowance, so a guest's 64 writes of 2 MiB took over 45 s instead of 4.4 s.
A write now counts only the overtaking writes. Both kinds together stay within the factor of two (`shared_request_memory.plain_writes_beside_readers_of_two_sizes`).

**Cost.** The more other volumes hold, the closer the order of a volume's large requests is to that of their arrival.
