# A revert of the machine after a restore of its data directory is not detected

Found by an independent model-run test of the operator's tools.

**Symptom.** node4's data directory is restored from a snapshot, and its replicas stop voting. Its whole machine is then
reverted to the same state. It and a stale member serve a block's old data, although that member witnessed node4 between
the reverts. 3 of 3 runs on both faac96d and a0c45fb.

**Cause,** from reading the code. After the restore, `startup.rs` gives the disk a random alias. Later witnesses and the
marker follow only that alias. The snapshot's history lacks it, so `has_id` ignores their evidence.

**Fix.** With each heartbeat, a host sends the positions in the markers of its disks' former ids, and the peer stores them as a witness.
The disk did reach each of them, so the untouched original has them, and an older snapshot lacks them.
They travel in a `WitnessReport` to the gateway, which earlier builds ignore, so no format changes.

**Rejected.** Advancing the original id's marker: one start on a copy would [disqualify the original](start-on-copy-disqualifies-original.md) again.

**Cost.** One more message of at most 8 positions for each disk with each heartbeat, only from a host that has started on a copy.
A marker can also be of a boot that served nothing. So an old machine that boots, and then starts on a copy of its own directory, can disqualify its successor.

**Tests.** `repeated_reverts.second_revert.after_restore`, and `a_peer_that_saw_only_an_alias_detects_a_revert_of_the_machine` in the simulator.
