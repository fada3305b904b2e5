# The comparison with other systems

`python3 benchmarks/compare` runs the same fio jobs against each system in turn. A ratio means
something only if every system gives the same durability and none is handicapped.

| System | Durability | Client | Set so that it is not handicapped |
|---|---|---|---|
| qvol | defaults: TLS, checksums, fsync | NBD, volumes spread over the nodes | nothing |
| Ceph | size 3, `rbd_cache` off | librbd | SSD settings, no cephx, no logs, no exclusive lock |
| Vitastor | size 3, `directsync` with `immediate_commit=all` | its fio engine | no checksums |
| nbdkit | one copy, forced FUA | NBD | nothing |

OSD files are written in full first, because on a raw disk an OSD pays for no allocation.

## Vitastor has two durable modes

With a sync after each write, a write completes before it is durable, so fio's latencies omit the
sync. fio 3.33 also divides by zero when `fsync=1` meets `rate_process=poisson`. With `directsync` the
OSD opens its file with `O_SYNC` (confirmed in `/proc/PID/fdinfo`), and an acknowledged write is
durable, as in qvol. On a heavily loaded machine, zipf writes ran at 3.1k to 7.8k a second with
`directsync` and 1.9k to 2.4k with syncs. So `directsync` is the default, and `--vitastor-modes` runs both.

The OSD ignored `immediate_commit` in its config file, and takes it on the command line.

## Checks that could not fail

- Every written block carries a checksum and its offset, and all are read back at the end. Damaging a
  file on purpose showed that fio 3.33 exited with 0 on a bad checksum in the middle of a 1 MiB read.
  It needs `verify_fatal=1`. This pass cannot see a stale block; `qvol bench` and `qvol check` can.
- A health check after a run misses a replica that was skipped and has already caught up. The script
  compares the nodes' resync counters, and leaves such a run out of the table with a note.
- Empty volumes have no checksums to read back, so `--holes` verified only a few new writes and none of
  the timed ones. It now logs how many writes each job made, and reads the same blocks with the same seed.

`benchmarks/compare/tests` shows that the checks fail: on one flipped bit in one replica, on a table page
missing from all three, on one lost write into a hole, and on a backlog that grows.

## Identical replicas

A read through NBD sees one replica. Three ways to see them all:

| Option | Why not, or why |
|---|---|
| A digest command in the product | `baseline` lacks it, and a node would vouch for itself |
| `volume recover` on each node alone, then NBD | Changes the cluster that it checks, three times |
| Read the files | Chosen. It depends on the on-disk format, which the tests in CI follow |

`cmp` on the files does not work: a block is in one of two sides, and each node chooses its own. So the script
waits for the last checkpoint, reads each table, and hashes the blocks from the side that it names. No command
prints replica ids, so replicas are matched by content: each digest must occur on exactly three nodes. With the
deletion that follows, this takes 16 s for 8 volumes of 1 GiB. The peers' copies are not compared.

## Sustained

Guest bytes divided by the WAL's size leave out metadata and padding, and say nothing of the backlog. Four times a
second the script reads each node's checkpoint header, and finds the WAL's head by a binary search over the batch
headers, with eight probes. That needs no metric, so it also works on `baseline`.

- The backlog is a sawtooth that falls by 96 MiB at each checkpoint, so comparing its first and last samples would
  be chance. The figure is the least-squares slope of the backlog against the head, after the first lap.
- `--wraps 5` stops fio when the slowest WAL has made five laps. One run on 8 volumes of 1 GiB took 9 s under zipf and
  14 s under the uniform load. The backlog peaked at 198 and 206 MiB, and grew by -0.2% and 1.7% of the bytes logged.
- The first plan gave the peers only the short runs, which was expected to favour them. But in 4 s straight after the
  fill Ceph made 8.1k zipf writes a second, less than its 9.8k uniform ones in the next row, probably on cold caches.
  So the replicated peers now run these two rows as long as qvol did.
- The other rows stay short. Ceph's reads in 4 s (29k uniform, 60k zipf, on 1 GiB volumes) were well below its 48k and
  108k on volumes of 256 MiB, and may be warming up too. Vitastor was the best peer in both (98k and 104k).

## Where the time goes

Only one system has data on the disk at a time, so every turn builds and fills a new cluster. Keeping all clusters
for three rounds would fill each once, but needs about 140 GiB at the table's size. Seconds for one turn, all rows,
`--volume-mib 1024 --seconds 4 --wraps 5`:

| | qvol | Ceph | Vitastor | nbdkit | disk |
|---|---|---|---|---|---|
| Start, with writing the OSD files | 1 | 30 | 43 | 0 | 0 |
| Fill | 23 | 30 | 26 | 6 | 8 |
| Rows | 55 | 41, not extended | 54 | 39 | 9 |
| Read back | 5 | 12 | 5 | 14 | 6 |
| Compare replicas, delete | 16 | 6 | 4 | 3 | 2 |

- The OSD files are now written once and shared by the peers' turns, with their headers erased, if the disk has room
  for qvol's turn beside them. A later start then takes 5 s for Ceph and 2 s for Vitastor (measured on small files).
- The 15 volumes of the fixed-rate row are at most 32 MiB. At an eighth of 1 GiB they were a fifth of the fill.
- Deleting is slow after random writes into holes, because ext4 without a journal, mounted with `discard`, waits for
  the disk after each extent. A run of 90,000 writes had not been deleted after 45 s. In parallel, on a loaded machine,
  54,000 took about 18 s.

The defaults, volumes of 256 MiB and runs of 4 s, are for comparing variants and are not sustained. Server CPU includes
the work that follows a run for up to 3 s, so deferring work does not hide it.

## A journaled file system

The machine's one disk has ext4 without a journal. `--loop xfs` or `--loop ext4` makes a file system on a loop device
with direct I/O, backed by a fully written file. The loop device adds a thread to every request, so compare such figures
with each other, or with `--loop ext4-no-journal`, and not with the bare disk's.

## Vitastor's version

The binaries are of the tag 3.0.8, except that the pinned commit of its `cpp-btree` submodule was not available.
They contain an older one, `5dc1087`. Whether that changes their speed was not measured.
