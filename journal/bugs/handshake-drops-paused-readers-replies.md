# Another client's handshake drops a paused Unix reader's replies (open)

Found by an independent model-run test of the NBD clients.

**Symptom.** A Unix client sends 32 reads of 1 MiB and `NBD_CMD_DISC`, and pauses for 14 s. After another client's
handshake, which does not wait for it, it loses 31 replies. A side effect of 0f8639b: 2 of 2 runs on faac96d, and 0 of 1
on a0c45fb. As another side effect, a guest's first handshake waited over 35 s behind a paused TCP client whose write
before `NBD_CMD_DISC` needed no probe (1 of 1, against 0 of 1). That wait is a known issue, whose test covers only the
probe.

**Cause,** from reading the code. The second term of `may_discard` also holds for a connection without writes.

**Tried and undone.** 2a41021 required `has_unfinished_writes()` in that term, and
[the next writer got EPERM](paused-unix-client-keeps-role.md), which is worse.

**Test.** `pending_disconnects.replies_of_paused_unix_reader`, an expected failure.
