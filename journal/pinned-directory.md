# The data files are in an immutable directory

**Problem.** `mv` to another file system copies each file and unlinks it later. On a majority of running nodes, that lost the writes in between (`moved_directories`).
No check can find it in time: during the copy, nothing about the file changes.

| Option | Result |
|---|---|
| Watch for the unlink | Tried [twice](bugs/checkpoint-drops-writes-to-unlinked-files.md). It ends the loss after the unlink, and not the one before it |
| The immutable attribute on the files | They cannot be written |
| On the data directory | `format`, the catalog's fallback and the [import](../docs/import.md) need to create and remove files there |
| On a subdirectory, with every file created beforehand | Chosen. `mv` copies, fails to unlink, and the node keeps the only current files |

**Decisions.**

- The node has no privileges, so `qvol-pin.service` sets the attribute. It also pins the added disks, from a table that the node's user can write: at worst it pins a directory that holds all 68 files of a disk. It follows no symbolic link in the directory that the node's user can write.
  It is not an `ExecStartPre`, because the files do not exist before the first start, and a hung disk must not fail the node's start.
- The packaged node opens a disk only once it is pinned. At first the unit ran after the node's start, which left a disk unprotected for up to 35 s, and an added disk until the operator acted.
- Root's node pins its disks itself, since the proof below covers only a node that cannot. Test clusters do not, so that `rm` still removes them.
- The directory stays pinned after a stop. Otherwise an `mv` that began under the running node could still delete the files.
- An unpinned disk is a note in `qvol status`, and not a problem. As a problem, it would fail `status` on every cluster without root, such as `qvol dev`.
- There are 64 data files, which limits a disk to 240 TiB. Empty ones cost an inode each.
- 0.2.0's files move by `rename`, after `format` has version 8, so an earlier release never sees half of them. A start resumes the move, and refuses a name that exists in both places.

**`data=journal`.** There ext4 accepts `O_DIRECT` and uses the page cache, which marks a page clean after a failed write. A read would then return data that the disk lacks.
The mount options do not show `chattr +j` or fscrypt, which do the same. So the start tries a misaligned read, which only a buffered file accepts, and refuses the directory.
The probe needs a free block, and says nothing about other files, so each start also checks each mapped file and both directories. A direct misaligned read of a hole
succeeds too, so only data other than zeroes counts. The WAL always has some, and the `j` attribute covers the empty files. `STATX_DIOALIGN` would need Linux 6.1.
The check of the attribute has no test: setting it takes `CAP_SYS_RESOURCE`, which the tests lack.

**The import's files are not pinned,** because the node has to remove them. An independent model-run review ran `mv` on three pinned directories during an import.
It took the sparse files, the next read of a table put all three replicas in doubt, and the runbook said to delete what `mv` had produced, which was the only copy.
Now a sparse file that disappears under the node fails its reads without a verdict and makes the disk unavailable, and the runbook moves it back (`move_during_import`).

**An unpinned disk cannot be protected.** Take two runs in which a program reads all files at time 1. In the first it is a backup. In the second it deletes them at time 2, and the node is killed then.
The node sees the same until time 2, which has no bound. It must acknowledge writes in the first run, so it does in the second, where they are in no file that remains.
Only storage that the deletion cannot reach helps: the attribute, or a second copy of all data. A hard link needs a directory outside the data directory on its file system, which a mount point lacks.
What can be kept is that the copy never passes as current (`copies_of_unpinned_disks_serve_no_old_block`).

**Symbolic links.** Root's `qvol format` wrote through a link at `probe`, and gave the target of a link in the state directory to the user `qvol`. Dropping privileges first would need
the `chown` before the check that the directory is qvol's. `openat2` is refused by the unit's `RestrictSUIDSGID`. So each entry is opened with `O_NOFOLLOW`, relative to its open directory,
and root resolves the directory's own path by components, through its own links only. `qvol pin` follows any link, since the node waits for it.

**Tests.** The regression cases `pinned_directories`, `moved_directories`, `unlinked_files` and `file_systems`, and `mapped_files` in `qvol-storage`.
