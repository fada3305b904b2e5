# Without the store, a tombstone hid a restored volume that served (partly open)

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A restore undoes a deletion while etcd is down, and a host without a backup joins. The volume serves, but status lists none, and `ok-to-stop` approves two of its voters.

**Cause.** Any tombstone hid a volume that has a controller. Only the reconciler drops such tombstones, and it needs the store.

**Fix.** A survey ignores the tombstones of a volume whose majority answers under an epoch that `declare-exact` has raised. `ok-to-stop` always asks the other hosts of such a replica.

**Rejected.** Letting any majority outrank a tombstone: a survey that overlaps an ordinary delete would list the volume. That can now happen only to a volume that was once declared exact.

**Open.** Neither 011c162 nor a revert of whole machines raises the epoch, so such a volume is still hidden until the reconciler has run once: the expected failure `undone_deletions.machines_are_reverted_while_store_is_down`.
Not tried: asking the members again after a tombstone has shown, as the reconciler does.

**Tests.** `undone_deletions.restore_while_store_is_down`; in `qvol-admin`, `restored_volume_counts_beside_a_tombstone_of_its_earlier_deletion`.
