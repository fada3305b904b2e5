# `mv` of an unpinned data directory loses writes

**Open.** Found by an independent model-run test of moved directories. Only `qvol dev` and `--require-pin false` allow it.

**Symptom.** The writes between a file's copy and its deletion are lost, on every host that is moved.

**No fix is possible** without pinning. Until the deletion, the move looks like a backup, and afterwards the writes are in no file. [The pinned directory](../pinned-directory.md) has the proof, and the two attempts.

**Considered.** Without write permission on `mapped/`, an unprivileged `mv` fails to unlink the files, as an experiment confirmed. That is a weaker pin, and was not built: root's `mv` ignores it,
and it must outlast the node, so the owner's `rm -rf` of a stopped `qvol dev` cluster would fail too. A file lease or inotify shows the copy, but not whether it is a backup.

**Test.** `moved_directories.move_of_unpinned_disks_keeps_write`, an expected failure.
