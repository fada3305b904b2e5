# The delete of a leftover called a free name reserved

**Found by** an independent model-run test of deletions.

**Symptom.** `volume delete --without-majority` of a copy that had missed its volume's deletion printed "The name stays reserved".

**Cause.** The command line printed that for every plan.

**Fix.** The plan says whether a host has the volume's tombstone.

**Cost.** A command line of 0.3.0 cannot read the plan for such a copy. The admin machine is upgraded first.

**Test.** `undone_deletions.missed_deletion_beside_silent_voter`.
