# Status advised starting a host that ran

**Found by** an independent model-run rerun of the scripts.

**Symptom.** node2 could not save its marker, and node3 was down. The volume's problem called both unreachable, and advised starting one or `recover`. Only a later warning had the cause.

**Cause.** A replica's report did not tell a silent host from one that answers while its disk is hung or not open, or its marker unwritable.

**Fix.** The report has `is_disk_unavailable`. The problem says that the host runs, and advises checking its disks first.

**Test.** `status.advice_for_unwritable_marker` fails without the fix. The cost is one more field in the API.
