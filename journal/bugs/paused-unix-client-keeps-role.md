# A paused Unix client kept the role after NBD_CMD_DISC

**Found by** an independent model-run test of 2a41021 and 5bb7e64.

**Symptom.** The role's holder sent 32 reads of 1 MiB and `NBD_CMD_DISC`, and paused. A writer with another ID got EPERM after 20 s. A regression of 2a41021: 3 of 3 runs, against 0 of 3 on ba1a997.

**Cause.** Output with no write behind it was no longer discarded, so the decoder never reached `NBD_CMD_DISC`.

**Fix.** That part of 2a41021 is undone, which reopens [a milder bug](handshake-drops-paused-readers-replies.md). Discarding only if the connection has ever written was rejected by reasoning: a holder that has reconnected has the role without a write.

**Test.** `queued_disconnects.writer_after_paused_unix_client.paused` fails without the fix.
