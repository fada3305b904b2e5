# Backups through QEMU's tools

## Incremental exports

An incremental file must hold exactly the changed blocks, without its base at hand.

| Option | Result |
|---|---|
| `qemu-img rebase` between two NBD exports | Not tried: it reads both snapshots in full |
| A qcow2 writer of our own | Not tried: a second implementation of a format that holds backups |
| `qemu-io --copy-on-read`, with the snapshot as the backing file | Chosen. Reading an extent copies it, and `write -z` records a trim. 10,240 random blocks take 1.1 to 1.2 s |

Clusters have 4 KiB, so that a change needs no data of the base, and 40 MiB of random blocks make a file of 43 MiB. The cost is the L1 table: 16 MiB at 4 TiB.
Larger volumes use clusters of 128 KiB with subclusters.

A failed `aio_read` leaves the exit code of `qemu-io` at 0, so the export fails on any output. `backups.interrupted_export` deletes the snapshot midway to test that.

## Chains

A backing file's name proves nothing, and an untrusted image can name any file. The snapshot ids are therefore in the file, as names of empty bitmaps, which `qemu-img`
can write and list. An import follows a name only within the directory, and only to the recorded id.

## Checksums

Labels survive any write, so they say nothing about the data.

| Option | Result |
|---|---|
| An enabled bitmap that a write dirties | `qemu-img info` does not show it, and damage sets no bit |
| A checksum of each file | Breaks with `qemu-img rebase` and `commit`, and fails a restore for damage in overwritten blocks |
| A sum of the hashes of the disk's nonzero blocks, in the newest file | Chosen. It covers the tables, the chain's order and qvol's own reader. An incremental export subtracts the replaced blocks, and adds its own |

The hash is XXH3 with the block's offset as its seed. It detects accidents, not forgery.

QEMU opens a chain in quadratic time, and crashes near 900 files. So qvol reads the tables of exports itself, 1 GiB of the disk at a time, and writes through `qemu-nbd`.
QEMU still writes every export, and reads every other image.

## Unfinished imports

Volumes cannot be renamed, and a new config field would change the protocol. A reserved snapshot name serves as the mark: it is replicated, and deleting it is one
compare-and-swap. The first config has it, with an id that the importer chooses, and by which that recognizes its own volume. A repeated import starts over, because nothing
proves that the file is unchanged.

## A wrong test

The first version of `faults.lost_host_at_limit_on_full_disks` took the replicas' reported sizes as its baseline, while the new replica still reported 1.3 MiB too little.
It then failed although every replica had freed the snapshot's 15 MiB. It now computes the exact size from the writes, before and after the deletion.
