# Beside full members, a crash blocked a volume with a partial-block write in flight

**Found by** reading the [fix for whole blocks](crash-beside-two-full-members-blocks-volumes.md), and shown in the simulator.

**Symptom.** The volume served no write, and no read of that block, until the crashed host returned. It took two full members, or one if the crash came while the write's base was being read.

**Cause.** A write of a partial block passes its check of space, reads its base, and only then gets an index. What the check had relied on was recorded at that later time, or not at all.
So the entry counted as accepted by full members that were never asked or had declined it, and was recovered instead of aborted.

**Fix.** The check leaves a record for each write, which its entry takes over. The conditions under which an abort is safe are unchanged.

**Tests.** The scenarios `full_member_stalls::a_controller_aborts_the_patch_*`.
