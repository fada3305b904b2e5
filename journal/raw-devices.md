# Raw block devices as disks

## Problem

A disk was a directory. That needs a file system, a mount that can fail, and pinning against `mv`. The mapped layout uses almost nothing of the file system.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| The interface | `FileDisk` has a `Medium`, a directory or a device. An open file has a start offset, so the ring and the workers serve both | A second `Disk`, which would copy both |
| Files' lengths | In the superblock. A start uses them to find the checkpoint's end and a truncated file. They change when the WAL is created, with a larger checkpoint, and with each growth step | Fixed lengths: each start would read both checkpoint ranges whole, up to 2 GiB |
| An earlier format's content | The format zeroes the records and each checkpoint's first block. Everything else is checked against the new checkpoint's salt or checksums | Zeroing the device, which takes hours |
| An id and a salt in the superblock | None: the engine's checkpoint has both | A second pair, which nothing would check |
| Free space | A set of allocated ranges in memory. It starts as the files' lengths, and the punches of each start remove the gaps. Those punches send no discard | A stored bitmap, which `space` already is |
| A copy | A hash of the WWID, UUID or serial number, and of the partition's start, stands for the WAL's inode. A loop device uses its file's inode and birth time. A device with none of these is refused | The device number, which changes at a reboot. An id on the device, which `dd` copies |
| Other programs' data | `wipefs` runs before a format and before each open, because `mkswap` or `mkfs` can leave the second superblock intact | Own signatures |
| The device's end | 8 MiB stay unused, so that a guest's data is never where RAID and GPT keep signatures | |

A restore onto the same device keeps the serial number, and a copy of a whole LVM or RAID member keeps the UUID. The markers find an old state of either, as they do for a file system's image.

## Comparison with a directory

Three nodes with `wal_size = "16MiB"`, each on a loop device of 1 GiB with direct I/O, raw or with ext4. fio wrote 128 MiB through NBD, then overwrote 2,048 blocks, and verified both.
The counts are from `/sys/block/*/stat`, for each guest write and device. These are three alternating runs on four cores of an overloaded virtual machine.

| | Raw | ext4 |
|---|---|---|
| First writes of 1 MiB at depth 4: device writes | 7.4, 7.6, 7.4 | 8.5, 8.0, 8.0 |
| Flushes | 2.8, 2.9, 2.8 | 3.5, 3.3, 3.2 |
| Writes a second | 162, 139, 128 | 225, 107, 133 |
| Random overwrites of 4 KiB at depth 1: device writes | 1.5, 1.5, 1.5 | 2.2, 2.3, 2.3 |
| Flushes | 0.72, 0.72, 0.72 | 0.72, 0.73, 0.72 |
| Writes a second | 845, 607, 423 | 756, 404, 709 |

A device saves 14% of the flushes of first writes, and none of an overwrite. The rates differ by less than their noise.

## Independent review

A model that had not written the code read it, and ran loop devices with failed flushes, bad sectors, reformats and resizes. No run lost data or gave a wrong answer.

| Defect | Found by | Fix |
|---|---|---|
| A write that grew a file, and a truncation, wrote the superblock and so flushed. The sync barrier expects no flush of them, so a failed one could drop a WAL frame that was then acknowledged | Reading | A length waits for the next sync, as in a file system |
| After a failed or interrupted write of a record, the next could leave both copies unsynced. Another request's failed flush could drop one unnoticed | Reading | A write syncs first, and reads each copy back |
| One bad sector in an unused record kept the disk from opening | `raw_devices.bad_sectors_in_records` | A failed repair is only logged |
| A device that had shrunk was not reported | `raw_devices.resized_devices` | Its size is checked as a directory's names are |
| A format kept a backup GPT | `raw_devices.reformatted_devices` | It zeroes the last 8 MiB |

The barrier still does not see the flush of a backup of `disks.json`, on a device or in a directory, nor another program's. Drives with power-loss protection have no cache to drop.

## Not tested

Only loop devices were used. So the WWIDs and UUIDs of real drives, LVM and RAID are untested, and so are the udev rule and the unit's drop-in.
