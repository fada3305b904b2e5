# Backups and restores exited with 0, and were wrong or could not be restored

**Found by** three independent model-run tests of backups.

**Symptom.** An incremental export rested on a modified copy of its base, on a link, or on a chain whose full export was deleted. A repeated export accepted a damaged file.
A restore accepted a zeroed table, a zeroed header and a flipped bit. It took 196 s for 366 files, and `qemu-img` crashed near 900.

**Cause.** A file's labels were taken for its content, and each file was opened together with its chain.

**Fix.** An export has a [checksum of the whole disk](../snapshot-backups.md#checksums). Export and import read a chain with the same code, so an export succeeds only on a chain that restores.
The base must be the only intact match among the directory's regular files. An export of 011c162 has no checksum: as a base it is compared with its snapshot, and its import checks each file alone, and warns.

**A gap in the first fix.** `qemu-img convert` writes its last tables when it closes the file, and exits with 0 if that fails. The checksum, taken from the file, then certified the loss.
An independent model-run test found that. A finished file is now checked, and a full one gets its checksum from the snapshot (`failed_export_writes`).
QEMU 7.2 also exits with 0 after it has lost a label, so that check reads the labels back. `qemu-img compare` was tried first, and took over 2 minutes for each TiB of holes.

**Cost.** A full export reads its snapshot twice. An incremental export needs its chain at hand, and reads the base's data. For 256 MiB and a change of 4 MiB, on tmpfs of a busy machine, in three alternating runs:

| Milliseconds | 011c162 | With checksums |
|---|---|---|
| Full export | 587 to 758 | 1,486 to 3,127 |
| Incremental export | 149 to 245 | 289 to 403 |
| Import, in other runs | 1,195 to 1,656 | 1,472 to 1,600 |

The two reads now run at once, and so do the two checks of the file. For 512 MiB, in three alternating runs on a busy machine, that cut 2.4 to 2.8 s to 1.8 to 1.9, against 0.9 to 1.0 for 011c162.
The node still serves the data twice. A single read would have to pass through this process and a second `qemu-nbd`, and was not built.

**Tests.** The cases of `exact_backups`. `longest_chain` restores 2,000 files.
