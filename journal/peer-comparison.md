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

## What the default run gives up

Only one system has data on the disk at a time, so every turn builds and fills a new cluster. To keep
three rounds near ten minutes, the defaults are volumes of 256 MiB and runs of 4 s. That is too short
to wrap qvol's WAL five times, and its caches hold more of the data. Sustained figures need
`--volume-mib 1024 --seconds 20` on a few `--rows`; `total_mib` in the JSON says how much a run wrote.
Server CPU includes the work that follows a run for up to 3 s, so deferring work does not hide it.
