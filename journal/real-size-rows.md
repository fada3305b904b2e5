# Rows on thin volumes, and version 0.1.0 on them

The comparison ran 4 KiB overwrites on small, prefilled volumes. Traced guests send larger writes, mostly into holes of 200 GB volumes that are soon trimmed and
deleted. `benchmarks/compare --thin` has those rows, and [the earlier figures](earlier-figures.md#thin-volumes) says how to run them.

## Choices

- **fio replays generated lists of requests.** Its own patterns cannot write a mix of sizes at scattered offsets and then read exactly those back.
  At the end of a list, fio 3.33 abandons the requests in flight and still succeeds; a check of the byte count showed it, and an exact `io_size` avoids it.
- **Sizes.** As traced, 4 KiB is 38% of the writes and 1% of the bytes, and the largest is 2.5 MiB. Writes under 4 KiB are left out, since they would break the checksums.
- **Scattered writes.** Vitastor allocates 128 KiB for each, so it has room for 1,024 in a volume that holds 128 MiB. With that number for all, 0.1.0 made
  64,000 first writes a second at 44 µs of CPU: its WAL had absorbed them. With 16 times as many it makes 10,600 at 507 µs. So qvol gets more than the peers, to its disadvantage.
- **Deferred work.** The CPU of qvol's writes includes the 3.5 s after them, in which an idle node writes back. A life cycle's time ends when `delete` returns, so space that is freed
  later costs it nothing, and only up to 3 s of CPU.
- **Ceph** gets its object map in the life cycles, since a delete would otherwise visit 48,000 objects. fio's engine for Vitastor cannot trim, so its life cycle omits that step.
- **Not checked.** qvol's replicas are not compared on the disk, and a checksum cannot reveal a stale block after an overwrite. A run in which a replica resynced is left out.

## Version 0.1.0

```sh
python3 benchmarks/compare --thin --loop xfs --volume-mib 128 --seconds 2 --rounds 1 --systems qvol ceph vitastor disk \
    --ceph DIRECTORY --vitastor DIRECTORY --set table_cache_size=1MiB block_cache_size=1MiB
```

**One round**, on one 8-core EPYC virtual machine with XFS on a loop device, so take differences under 25% as noise. Ceph is Debian 13's, with its fio 3.39. Vitastor
was built from its tag, with the head of `cpp-btree` because the pinned commit was not available. The disk column is one copy, so three have a third of it. Only qvol's caches were reduced.

| | 0.1.0 | Ceph 18.2.7 | Vitastor 3.2.3 | Disk | 0.1.0 / best peer |
|---|---|---|---|---|---|
| Life cycle in order, MiB/s | 331 | 348 | 215 | 1,186 | 0.95 |
| Its writes alone | 348 | 432 | 242 | 1,195 | 0.81 |
| Its server CPU per MiB, ms | 7.8 | 11.7 | 9.4 | | 0.83 |
| Life cycle at random | 268 | 333 | 225 | 1,071 | 0.80 |
| Its writes alone | 279 | 403 | 258 | 1,081 | 0.69 |
| Its server CPU per MiB, ms | 8.9 | 15.0 | 9.5 | | 0.94 |
| Life cycle after scattered writes | 97 | 304 | 173 | 1,000 | 0.32 |
| Its writes alone | 99 | 464 | 197 | 1,012 | 0.21 |
| Its server CPU per MiB, ms | 36.1 | 14.2 | 10.9 | | 3.3 |
| 4 KiB first writes a second | 10.6k | 4.9k | 5.0k | 15.9k | 2.11 |
| Server CPU for each, µs | 507 | 1,129 | 360 | | 1.41 |
| 4 KiB overwrites a second, zipf 1.1 | 22.1k | 4.9k | 5.1k | 34.3k | 4.30 |
| Server CPU for each, µs | 109 | 1,081 | 348 | | 0.31 |
| 4 KiB overwrites a second, uniform | 16.1k | 4.9k | 5.6k | 33.7k | 2.89 |
| Server CPU for each, µs | 142 | 1,114 | 347 | | 0.41 |

0.1.0's life cycle after scattered writes is from a later run, with 16,384 of them in each volume; the others had 1,024. With 1,024, 0.1.0 ran at 263 MiB/s and
13.7 ms, no slower than at random, which hid the fragmentation that the row exists to show. The peers were not measured with the larger number.

| MiB/s on 8 volumes, at depths 1 and 16 | 0.1.0 | Ceph 18.2.7 | Vitastor 3.2.3 | Disk | 0.1.0 / best peer |
|---|---|---|---|---|---|
| 4 KiB reads | 56; 241 | 46; 151 | 74; 330 | 116; 348 | 0.75; 0.73 |
| 32 KiB reads | 439; 1,121 | 249; 799 | 461; 1,471 | 669; 1,293 | 0.95; 0.76 |
| 128 KiB reads | 1,098; 2,358 | 808; 1,833 | 787; 1,647 | 1,443; 1,636 | 1.36; 1.29 |
| 8 KiB overwrites | 57; 166 | 12; 36 | 15; 17 | 95; 247 | 3.73; 4.60 |
| 32 KiB | 145; 295 | 53; 123 | 62; 56 | 339; 798 | 2.34; 2.41 |
| 124 KiB | 297; 341 | 135; 410 | 112; 128 | 888; 1,335 | 2.19; 0.83 |
| 128 KiB | 197; 272 | 136; 369 | 198; 363 | 912; 1,374 | 1.00; 0.74 |
| 512 KiB | 314; 368 | 341; 651 | 295; 400 | 1,509; 1,732 | 0.92; 0.56 |
| 2.5 MiB | 330; 411 | 549; 593 | 332; 421 | 1,447; 2,221 | 0.60; 0.69 |

The step down from 124 to 128 KiB, where writes start to bypass the WAL, is 34% at depth 1 and 20% at depth 16. In runs of 2 s the WAL absorbs much of
the smaller overwrites, so their rates are not sustained.
