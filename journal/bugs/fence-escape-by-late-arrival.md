# A fenced guest escaped through a target that seemed to connect after its exit

**Found by** an independent model-run test of the clients. The first two rows are regressions of a63ead4. The third showed while they were fixed.

**Symptom.** The fenced guest S migrates to T and exits while its node is partitioned. After the partition, the guest overwrites its successor's block, and the successor gets EPERM.

| Further step | Cause | Case in `fence_exemptions` |
|---|---|---|
| T migrates again | The second target did connect after the exit of S, and nothing recorded T | `fenced_guest_migrates_twice_during_partition` |
| A takeover, and T's TCP connection is reset | The arrival times were in memory, so the reconnection counted as T's first handshake | `fenced_guests_destination_reconnects.tcp_takeover_reset` |
| The reset, and T reconnects only after the partition | T had no connection and no record when the fence ended | `.tcp_takeover_reset_idle` |

**Fix.** A handshake that gets no answer about a fence waits for a config change, which sets `Fence::has_target`. A departure spares a target only if it precedes the
handshake that set the flag. Only the controller that set it knows that time, so any other fences the target. The change also stores a conditional fence for a TCP target.
A client of unknown origin keeps such a fence even if it is spared, because it may have had a connection before S was fenced.
The simulator's `a_source_that_disconnects_in_a_partition_fences_the_target_of_its_target` has the first row.

**Rejected.** Keeping T's record as a reader would refuse deletes for as long as a dead host's fence stays. A conditional fence alone lets T write once the successor exits
(`.tcp_takeover_reset_exit`). Storing one for a Unix QEMU would refuse it after its source is killed.

**Cost.**

- One config change for a fence's first possible target, and one for each TCP target. The fence has another optional field, within wire version 4.
- The successor's own destination gets EPERM if the partition ends during its migration, and an earlier possible target connected before S left, or a takeover followed the first one. a0c45fb refused it in any case.
- A TCP destination that is killed meanwhile leaves a conditional fence on its address, which refuses a post-copy migration to it.

In the third row the fence first stayed conditional, so T wrote if the successor disconnected (`.tcp_reset_idle_exit`).
[Another entry](conditional-fence-lifted-beside-successor.md) has the fix and its cost.
