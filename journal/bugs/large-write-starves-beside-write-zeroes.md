# A large write starves beside pipelined WRITE_ZEROES

Found by an independent model-run test of the NBD clients.

**Symptom.** A TCP connection zeroes 32 MiB cyclically, in requests of 4 MiB with NO_HOLE at depth 4. Another's write of
that range has no reply after 35 s. A regression of d57ee5a: 3 of 3 runs on faac96d, against 3.4 and 7.4 s on d57ee5a's
parent bc21c0f, with oversubscribed cores. A TRIM of 256 MiB starves on bc21c0f too, but takes 0.2 s on a0c45fb.

**Cause,** from reading the code. `requests.rs` releases the range, and the next queued request reserves before any held
write runs. `hold_write` also waits for reservations that are younger than the write.

**Fix.** A write waits only for the reservations that precede it. A later reservation waits until the older writes to its
range have started, so that one probe covers them all. The writes of a connection with a reservation keep that
reservation's rank, which excludes a deadlock. By reading, such a connection's large write can still be overtaken while it
pipelines WRITE_ZEROES itself.

**Not reproduced.** No stall followed from that on 2a41021 or 5bb7e64, so it has no test. 17 runs combined writes of 4 to 32 MiB or discards of 32 to 512 MiB with own zeroes inside or
outside the range, beside another connection's zeroes of 4 to 512 MiB. The longest wait was 3.4 s, with 200 own requests queued.

**Test.** `repeated_reservations.large_request_beside_repeated_zeroes` fails without the fix. `reservations.rs` has a
randomized test for deadlocks.

**Cost.** Pipelined WRITE_ZEROES alternate with an overlapping writer. Beside fio they completed 47 to 81% as many requests
as before, in 12 pairs of runs on a shared machine whose load varied.
