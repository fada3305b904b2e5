# The table of disks removed or blocked another disk than the one that was meant

**Found by** two independent model-run tests of swapped, replaced and restored disks.

**Symptom.** After two hosts' disks were swapped and put back, an untouched disk was removed for good. So was a new disk beside one of the previous machine. A node exited if its disk was mounted
where a removed one had been, or if its host had joined again. Backups from before a disk's replacement did not open.

**Cause.** The table knew a disk only by its slot and its path, and a node wrote its backup to any disk with that slot.

**Fix.** The label has a random id, and a mode applies only to the disk with that id. A backup goes only to the host's own disks. The path of a removed disk is read, and ignored only if it holds no other disk.
The table records the host's generation. A removal is no longer final: the protocol treats such a disk like any that was absent. `disk add` undoes it, and so does a restore onto its successor with the markers deleted.

**Cost.** The first start rewrites each label. The new fields are optional, so 011c162 still reads the files, and drops the ids from the table.

**Tests.** `removal_applies_only_to_the_disk_with_its_id`, three tests of removed disks in `qvol/tests/disks.rs`, and `rollback/replaced_disks`.
