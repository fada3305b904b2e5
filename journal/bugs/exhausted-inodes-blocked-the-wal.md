# Exhausted inodes blocked every volume of a disk

**Found by** an independent model-run test of resource limits.

**Symptom.** Two hosts had no free inodes. After one write to a new volume, an old volume's requests blocked, and no host was reported full.

**Cause.** The measurement of free space ignored inodes. The disk took a write for which the write-back could create no file, so no
checkpoint ended and the WAL filled.

**Fix.** A file system with fewer than 16 free inodes has no free space. It then refuses data for holes, and takes overwrites.

**Tests.** `file_system_without_free_inodes_counts_as_full`, and the regression case `full_disks.exhausted_inodes`.

**Cost.** Such a disk also refuses new blocks in files that exist. If the last inodes go between a replica's first write and its
write-back, all writes to the disk get ENOSPC until some are freed.
