# Status advised `recover` during a create, and a delete beside a majority

**Found by** an independent model-run test of the operator's tools.

**Symptoms.** During `volume create --count 300`, status said that a majority of the disks had lost data, and printed both irreversible commands.
After a power loss that one disk did not survive, it said to start the host, which ran, and offered the delete of a volume whose majority answered.

**Cause.** A voter that its host did not list counted as lost at once. The hosts answer at different times, and a replica may still be pending.

**Fix.** Without a controller's report, such a voter is lost only once a replica has had no controller for 10 s. No delete is advised while an intact majority answers.

**Cost.** After two disks are wiped, the advice to recover comes up to 10 s later.

**Tests.** In `qvol-admin`, `voters_that_a_new_volume_lacks_are_lost_only_after_10_s` and `majority_beside_a_failed_disk_gets_no_advice_…`.
