# Review against outside sources, and fuzzing

`journal/catalog.md` has the two catalog faults that the same review fixed.

## Fuzzing

`fuzz/` has four libFuzzer targets, run without a sanitizer and with overflow checks, one core each on
a busy machine. The `wal` and `node` targets edit valid frames and recorded traffic, because random
bytes never pass a checksum or hit a 64-bit id.

| Target | Checks | Executions | Found |
|---|---|---|---|
| `nbd` | The same replies in any split; only in-range requests | 6.9 million | Nothing |
| `frame` | The same frames in any split; messages round-trip | 8.6 million | Nothing |
| `wal` | `Engine::open` and a read, on edited frames | 108,000 after the fixes | A gap in the sequence allocated 8 bytes for each missing batch, and a counter overflowed |
| `node`, only a frontend's messages | No panic, hang or message loop | 476,000 | Nothing |
| `node`, all messages | The same | 983,000, and 678,000 after the fix | Two configs with one stamp made a candidate resend without backoff |

The wrong guess was that coverage would lead to overflows: 628,000 executions found none, because
`index + 1` covers the same edges for every index but one. `fuzz/tests/extreme_values.rs` instead puts
eight values at each byte of each recorded message. It found 21 panics at four sites in 16 s, all from
messages that only a host may send. One check at the node's entry now drops counters above 2^62.

Not covered: the `node` target uses the in-memory storage, and checkpoints and block tables are not edited.

## Sources

"Read" means that the source's text was consulted for this review. The rest is from memory.

| Subject | Source | Result |
|---|---|---|
| NBD replies, disconnects and TLS modes | `doc/proto.md` of the NBD project, read | An oversized option before STARTTLS got `TOO_BIG`, not `TLS_REQD`: fixed. TLS 1.2 is required and not offered: left, and stated in `docs/nbd.md` |
| NBD options, flags and errors | The same, from memory | An oversized `SET_META_CONTEXT` kept the earlier selection: fixed |
| `reconnect-delay`, `open-timeout` | The option help of QEMU's `block/nbd.c`, read | Match |
| TLS key update | RFC 8446, 4.6.3, read | `update_requested` closed the connection: it is now answered |
| TLS records | RFC 8446, 5 and 6 | An oversized plaintext was accepted, and close_notify depended on its level: fixed. Nonces, padding, the usage limit and truncation match. A bad record closes the connection without an alert, and a session ticket or a fragmented KeyUpdate is refused; no node sends either |

## etcd

The first review was from memory and found no mismatch. The second read etcd's source (3.8.0-alpha:
`v3rpc/key.go`, `v3rpc/auth.go`, `mvcc/watcher_group.go`, `storage/quota.go`) and its 3.6 pages on API
guarantees, maintenance and recovery. The tests run etcd 3.4.23 only, so the first two faults are
reproduced with the in-memory store.

| Subject | Result |
|---|---|
| Who may compact | **Fault.** With authentication, only `root` may, since the fix of CVE-2026-33413. Compaction was the first step of a reconciler pass and was retried until it succeeded, so after 60 s nothing else ran. It is now logged and skipped |
| Restored revisions | **Fault.** etcd recommends `--bump-revision`, under which the revision does not go back. If no catalog change followed the backup, no host rewrote its status. A write that timed out and is applied late has the same effect. Hosts now reread their record every minute |
| Compacting a future revision | **Fault** in SQLite and the in-memory store: they accepted it, and then reported all history as compacted. etcd refuses it |
| Limits | Match: 128 applies to guards and to operations separately, and no key is written twice |
| Paging | Match: pages are of different revisions, and the next incremental sync replays what changed |
| Watches | Match: a revision is never split, a batch has at most 1,000 revisions, and a start below the compaction revision returns `compact_revision`. Watches are not linearizable, so the client waits for a revision that it has read |
| Unknown outcomes | Match: a timeout or an election may leave a write applied, and every write but `repaired` has a guard of its own |
| Quota | The runbook lacked the way out of the `NOSPACE` alarm |

## Linux

Read: fsync(2), fallocate(2), write(2), readv(2) and open(2) of man-pages 5.13, and the kernel's
`fs/iomap/direct-io.c` and `io_uring/sync.c`. XFS and ext4 have [their own section](#xfs-and-ext4).

| Subject | Result |
|---|---|
| `EMFILE`, `ENOMEM` and `EACCES` at start | **Fault.** On the checkpoints or a block file they counted as damage, which is recorded durably. Files left by one `sudo qvol node` would have cost the host those replicas. The start now fails |
| mkdir's mode | **Fault.** The data directory's 0700 also went to its missing ancestors, and root's umask to `/etc/qvol`, so the service's user could not reach them |
| Directory fsync | Match, after the first review's fix for new directories. A removal is not synced, and a start removes orphans again |
| Short transfers | Match. A direct read that meets an error returns the error and no count, so a short one is the end of the file. The rest is continued, by a worker thread for io_uring |
| `RWF_DSYNC` | Match. It covers only its own range, and may be a FUA write with no cache flush; the sweep syncs its files itself. A write into a hole or an unwritten extent syncs the metadata |
| fsync errors | Match. An error goes to whichever call on the descriptor comes first, so a failed durable write also repeats the running sweep. `EIO` is never retried |
| `O_DIRECT` and fork(2) | No process is started while I/O is in flight |
| Hole punching | It is not durable until a sync. No read depends on a hole, so a power loss can only leak that space |

## XFS and ext4

Read: the first half of `fs/ext4/file.c` of a recent kernel, and of `fs/xfs/xfs_file.c` from 2019. Of
current XFS's `xfs_iomap.c`, `xfs_file.c` and `xfs_super.c`, and of ext4's `fsync.c` and `inode.c`, only excerpts
and patches were found. So the storage crash scenario was also made to run on both file systems, in loop
devices (`tests/storage/file_systems.rs`). A power loss there is a shutdown that drops the journal's open
transactions, and a filler file takes the free space. The kernel was 7.3.

| Subject | Result |
|---|---|
| Free space | **Fault.** A full XFS can report nearly 2^64 free blocks: `xfs_statfs_data` clamps a subtraction that has become unsigned. A debug build's disk worker panicked on the multiplication, and a release build would have wrapped to 16 EiB free. A count above the capacity now means none |
| `RWF_DSYNC` into a hole or an unwritten extent | Match. Both convert the extent when the write ends, and then sync. The FUA shortcut is off while the inode has uncommitted metadata (`IOMAP_F_DIRTY`) |
| `fdatasync` after the sweep's direct writes | Match. It commits the inode's last transaction that changed more than timestamps, and flushes the device if that commit did not |
| Directory fsync | Match. It forces the log, and on ext4 a full commit even with `fast_commit` |
| Growing a file ahead of its writes | Match. An extending direct write takes the inode's exclusive lock on both |
| Punches and `ENOSPC` | Tested only: the scenario punches, fills the file system and crashes, and nothing is damaged |

96 seeds of about 19 crashes each pass on each file system. The default of four seeds passed before the fix
too, so a unit test covers that. The scenario fails on both without `RWF_DSYNC`, and without the sweep's
syncs. It passes without the directory's fsync, probably because a file's first sync commits its name too.
It cannot show a missing flush of a device's cache.

## libvirt

Its XML bindings for Go, which track each release, gained a disk's `<reconnect delay>` in the release
for 9.2.0. The printed XML validates against the schema of 9.0.0 without that element, and fails with it.
No libvirt of 9.2 or later was run.

## `NAME@ID` on Unix sockets

The `ID` was ignored, because the peer's process identifies the client. Behind a proxy that forks for
each connection it does not: the old process exits, its fence is lifted, and the superseded guest's
resent write is applied once the successor has left. `qvol volume uri --client-id` printed such a URI
without a warning. Refusing the `ID` would have left those clients with no safe choice, so it now
replaces the process. It is scoped to the machine: a guest that is restarted elsewhere has the same
XML, and the same identity there would never be fenced.

Each new test of these sections fails with its fix reverted.

## The config file

Thirty variants of the file's encoding and layout were read correctly or refused with a line or a key.
Values typed as people write them did worse. These were accepted, and are now refused:

| Value | Was read as |
|---|---|
| `replace_delay = "10M"` | Ten months |
| `resync_max_rate = "500Mb"` | 500 megabytes |
| `capacity = 0` | A disk that is always full |
| `data_directory = "~/data"` | A directory named `~` |
| `rack = "r1 "`, or with a no-break space | A rack other than `r1` |
| `[hosts."host 1"]` | A table that no host can match |

## Structure

No source file exceeds 500 lines. Of the 40 largest duplicates, one was logic: the atomic file write,
which is now `qvol_transport::durable_files`. The others are declarations and test setup.

## Reading later changes

Keeping a tail entry whose data is unreadable met an older rule: after a failed write that bypassed the
WAL, the checkpoint embeds the replica's tail. That entry added no bytes, so neither copy of the checkpoint
decoded, and the next start damaged every replica of the disk. A failing disk causes both conditions. The
crash and rot tests had not combined them; `failed_write_beside_an_unreadable_tail_entry_…` now does.

## The tests, the simulator and the docs

Read: `qvol-sim` without its disk model, the Rust tests outside `qvol-transport` and the model checker, and every page
of `docs/`, beside `--help` and a local cluster. No test lacked an assertion. These were weaker than their names:

| Test | Gap | Now |
|---|---|---|
| The fleet's `steady` | `docs/scale.md` gave it a p99 target of 10 ms, which nothing checked, and no test ran it | A target and a test |
| `a_replaced_voter_is_released_…` (two) | They wait for an empty list, so they would also pass if nothing was retained | The set-up asserts the retention |
| `an_orderly_shutdown_sends_the_batch` | It would also pass if the batch left earlier, or by its timer | It asserts neither happened |
| `a_seed_determines_the_run` | It compared only the digests of adjacent seeds | All 40 differ |
| Two refusals in `operations` | Any error passed | They check the message |
| The guest test | Its skip went to captured output, and so looked like a pass | It prints `SKIPPED` |

Each passed as soon as it was tightened, so none had hidden a defect. The simulator's run phases and fleet steps were split
into their own files; the traces of 62 seeds and the figures of all fleet scenarios on 24 hosts stayed identical.

The docs left out two files of the data directory, the JSON records and the wire version. Their timeouts and
limits were compared with the constants in the code. Of 28 variants of the example config, 18 were read
correctly and 10 were refused with the cause; none was misread.
