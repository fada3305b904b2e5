# An obsolete replacement deleted a healthy voter, and kept a wiped one

**Found by** an independent model-run test of the replication core.

**Symptom.** A host returned while its replacement was being copied, and another lost its disk. The volume then deleted the replica that had returned. One more failure ended its majority.

**Cause.** The outgoing voter was fixed when the learner was added.

**Fix.** It is chosen again at the joint step: one on the learner's host, else a lost one, else a dead one, else the planned one. For a move that an operator or a drain
asked for, "dead" means absent for `replace_delay`, so that a restart does not redirect the move. The config records which kind the change is.

The first version ignored racks. An independent model-run test of this change showed that a reboot of seconds then left two replicas in one rack for good. So where the
other choice costs a rack, the learner now waits until that voter returns or `replace_delay` has passed. The regression case `rebuilds.voter_reboots_during_rebuild` covers that.

**Test.** `a_learner_replaces_a_lost_or_dead_voter_instead_of_one_that_has_returned`, in the simulator.

**Cost.** A new config field, with a default. The learner's rack was chosen for the old plan, so replacing a lost or long-dead voter can leave two replicas in one rack; three copies matter more.
A redirected `volume move` fails with the present placement, and a drain repeats it.
