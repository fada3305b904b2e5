# A hard link to the base blocked an export, and a compressed chain was refused

**Found by** an independent model-run test of backups.

**Symptom.** With a hard link `latest.qcow2` beside its export, `--from` found two bases. After `qemu-img convert -c` of a full export, its chain could not be imported, even with `--trust-references`.

**Cause.** Nothing told a file from a link or copy that may be temporary. The reader of chains had no decompression.

**Fix.** An export has a label with the hash of its name, and the intact file that still has that name is the base. The reader decompresses deflate and zstd clusters, and the checksum applies as before.

**Cost.** One more run of `qemu-img` for each export, and two small dependencies. Two links to an export of 011c162, or to a renamed one, are still refused.

**Tests.** `exact_backups.hard_links_to_base` and `.compressed_full_export`.
