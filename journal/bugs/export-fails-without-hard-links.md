# An export to exFAT over FUSE failed after the whole copy

**Found by** an independent model-run test of backups.

**Cause.** The rename that replaces no file needs `RENAME_NOREPLACE` or a hard link.

**Fix.** If that fails and the name is still free, a plain rename follows. On such a file system, two exports that finish under one name at the same instant can replace each other.

**Test.** `exact_backups.export_without_hard_links`.
