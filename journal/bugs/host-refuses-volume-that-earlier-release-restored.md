# A host refused the guests of a volume that 0.3.0 had restored

**Found by** an independent model-run review, from reading, and then shown on real processes.

**Symptom.** 0.3.0 restored a deleted volume, which served after the upgrade. A host that still had the tombstone refused `NAME:ID` as deleted, although the reconciler drops such tombstones.

**Cause.** Only a higher version ended a route's deletion, and that release's `declare-exact` does not raise the epoch. A host also asked nobody about a deleted id.

**Fix.** While the catalog lists a deleted volume, a host asks its members, as `qvol attach` does. The route forgets the deletion once a quorum reports a controller of another epoch.

**Rejected.** Sending the members the deletion, so that they raise their epoch: one that still runs 0.3.0 would obey it.

**Cost.** Until the catalog follows a deletion, the refusal of its id waits for the listed hosts' answers, or their timeout. A host's own tombstone counts until the reconciler drops it, which needs the store.

**Test.** `undone_deletions.guest_on_host_with_tombstone`.
