# With over 32 frontends on one limited volume, some reads starved

**Found by** a second independent model-run test of the clients. Reads waited 28 to 40 s behind a backlog of 6.4 s.

**Cause.** The limiter drops requests beyond 8,192. A dropped one was repeated after 500 ms, while each new one was sent at once and took the free slot.

**Fix.** A frontend starts no new read for 1 s after it has learned that one was dropped, unless that one is answered. Its share of the queue then shrinks, and the
repetition fits. Writes share that queue, so they follow the same rule. The rule also applies to the controller's other bound, of 4,096 running reads. Liveness checks pass.

**Rejected.** A larger queue only moves the limit.

**Test.** `overload.many_readers_of_limited_volume`, in which a read waited 31.8 s without the fix. No test starves a write.

**Cost.** After any lost request, new ones of its kind wait for its repetition: one round trip, and 1 s at most for each loss.
