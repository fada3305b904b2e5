# A retained replica on a lost disk blocks the disk's removal (open)

**Found by** two independent model-run tests of the operator's tools.

**Symptom.** A volume has a corrupt block on two hosts, and the third host's disk is gone. After its replacement, `disk remove`, `host remove` and `ok-to-stop` refuse that host, and `disk drain` never ends. Status advises overwriting the block, which ends it.

**Cause.** The config drops a retained replica once its host or disk is removed, and those commands refuse while it is retained: a disk that does not open may still have the only intact copy.

**Not tried.** The removal needs the operator's word that the block is given up.

**Test.** `lost_retained_replicas.removal_of_lost_disk`, an expected failure.
