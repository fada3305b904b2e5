# `capacity` was measured wrongly after a rename of the data directory

**Found by** an independent model-run test of the fix for [renamed directories](files-created-outside-renamed-directory.md).

**Symptom.** With 16 MiB of data under a `capacity` of 512 MiB, overwrites made the disks full, and a new block got ENOSPC.
If an empty directory had the former path, `capacity` was not enforced.

**Cause.** The files were listed by path. After ENOENT the engine kept its last measurement, and each overwrite lowered its estimate of the free space.

**Fix.** The files are listed and measured through the descriptor that holds the directory's lock.

**Tests.** `moved_directories.overwrites_with_capacity_limit` and `moved_directories.capacity_of_renamed_directory` fail without the fix.
