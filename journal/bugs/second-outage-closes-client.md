# A second outage of 26.5 s closes a TCP client with unread replies (open)

**Found by** an independent model-run test of efee730. It is a regression of [the longer probe intervals](outage-of-27-seconds-closes-client.md).

**Symptom.** An outage of 26.5 s that starts 6.2 s after one of 14 s closed all 8 connections in 3 of 3 runs, and none on ba1a997. One of 25 s closed none.

**Cause,** by reading. When the client answers after the first outage, the kernel's next probe timer is already running, for up to 4 s.
The last probe is due 28.7 s after that answer, which can be 24.7 s into the second outage.

**No fix was tried.** A revert would let a single outage of 27 s close such a client again, which needs fewer faults.

**Test.** `repeated_outages.outage_with_unread_replies.repeated`, an expected failure.
