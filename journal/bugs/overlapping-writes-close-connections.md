# Overlapping large writes close live TCP connections (open)

**Found by** an independent model-run test of 2a41021 and 5bb7e64.

**Symptom.** 16 TCP connections without an ID write up to 4 MiB each within 12 MiB. The node closes 8 to 10 of them in 25 s, and fewer of six. 2 of 2 runs on both 5bb7e64 and ba1a997, and none with disjoint ranges or a Unix socket.

**Cause, by reading.** Other connections' earlier writes start one after another, and each requires a new probe for one large request. The fifth has no probe byte.

**Fix.** None was tried, for lack of time. A request could start no piece until all earlier writes of other connections to its `request_blocks` have started.

**Test.** The expected failure `overlapping_writes.large_writes_of_many_connections.overlapping`.
