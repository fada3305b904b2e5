# A large write starves beside pipelined WRITE_ZEROES

Found by an independent model-run test of the NBD clients.

**Symptom.** A TCP connection zeroes 32 MiB cyclically, in requests of 4 MiB with NO_HOLE at depth 4. Another's write of
that range has no reply after 35 s. A regression of d57ee5a: 3 of 3 runs on faac96d, against 3.4 and 7.4 s on d57ee5a's
parent bc21c0f, with oversubscribed cores. A TRIM of 256 MiB starves on bc21c0f too, but takes 0.2 s on a0c45fb.

**Cause,** from reading the code. `requests.rs` releases the range, and the next queued request reserves before any held
write runs. `hold_write` also waits for reservations that are younger than the write.

**Suggested fix.** Number the reservations and the requests, and hold a write only for older reservations. No fix was
tried.

**Test.** `repeated_reservations.large_request_beside_repeated_zeroes`, an expected failure.
