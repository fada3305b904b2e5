# A deleted volume stayed the successor of the kept one

**Found by** an independent model-run test of the operator's tools.

**Symptom.** An operator ended a name conflict by deleting the recovered volume, and a client opened the name within one poll interval. From then on the kept
volume had no unavailability alert, and its plain name was refused after a restart without the store.

**Cause.** A peer that had not polled since the delete reported the successor, and the node recorded it again. Only a host's report of the deletion removed
an entry, and the node had already had that. A node that was down from before the successor's first record until after its deletion kept the entry too.

**Fix.** A node records no successor that it knows to be deleted, and removes one whose tombstone is in the store. The store's listing of the older volume
is not enough to remove it, because that listing may predate the recovery.

**Test.** `kept_predecessors`. In the catalog's `name_reuse`, `outdated_peer_does_not_restore_a_deleted_successor` and
`node_that_missed_a_deletion_removes_the_successor` fail without the fix.

**Cost.** One more read of the store in each poll, while a node knows a successor that its catalog does not list.
