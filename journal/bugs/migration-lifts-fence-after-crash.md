# A live migration lifted a fence after a node's crash

**Found by** a third independent model-run test of the clients.

**Symptom.** The fenced guest migrated, and overwrote its successor's data.

**Cause.** A target inherited a fence only if its source was fenced and connected at the target's handshake. An idle QEMU has not reconnected, and a fence can be set
during the migration. An inherited fence also ended when a successor with the same ID quit or was silent, because the target could have been that successor's.

**Fix.** The config that fences a writer also fences its possible targets. Any later report or client check that shows a fenced client alive does the same. An inherited fence
ends like any other.

**The conflict.** Let G be fenced, S the writer, and T a target, all with one ID. S sends NBD_CMD_DISC, and T writes. The server sees exactly that if S migrated to T, and if S shut down
while G migrated to T by post-copy. One promise lets T write, and the other forbids it. The fence wins, because a refusal only pauses the guest. Waiting to see which
source leaves first was rejected: libvirt resumes T before it ends the source, and a post-copy source stays for minutes.
The exception is a G that has yielded to a QEMU with `-incoming`. Its guest has left it, so it is no source while that guest has the role. The first version
made that permanent, but a source can be resumed once its target has died.

**Tests.** In `migrations.rs`: `an_inherited_fence_outlives_a_successor_with_the_same_id`, `a_target_inherits_the_fence_of_a_source_that_has_not_reconnected` and
`a_target_inherits_a_fence_that_is_set_during_the_migration`. On real processes, `fence_outlives_migration_after_node_crash` and `fence_during_migration`.
The two targets of `a_writer_migrates_while_its_fenced_predecessor_is_still_connected` now have `-incoming`. Without it, that scenario was the conflict above.

A test of this fix found [more ways](migrations-beside-node-faults.md).

**Cost, and still open.** A guest that migrates beside a running, fenced one with its ID is paused until `volume handover --client`: `successor_migrates_beside_fenced_guest`.
