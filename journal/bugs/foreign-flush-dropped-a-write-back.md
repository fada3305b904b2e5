# A failed flush by another part of the node dropped a write-back unnoticed

**Found by** an independent model-run test, with a device whose failed flush drops its cache.

**Symptom.** One flush failed during a write-back: that of `disks.json` on a raw device, or the marker's on the data's ext4. Nothing was logged. After the loss of one more replica,
100 to 312 acknowledged blocks gave EIO.

**Cause.** The engine repeated its unsynced writes only after a failure of its own request. Its next sync succeeded, and the checkpoint freed the WAL's copy.

**Fix.** A node's other syncs go through `qvol-flush`, which tells each engine on the same device, a partition of it, or a device above it. `FileDisk` holds a sync or a durable write until
the flushes that overlapped it have finished. A failure then fails those, and the next sync, so the engine handles it as its own. An engine's failed flush reaches the other engines of its device likewise.

**Cost.** With `state_directory` on the data's device, and a volatile cache, a commit can wait for the marker's or the catalog's sync. A write-through device has no watch.

**Left.** Two engines on one device do not wait for each other's flushes, because one hung thread would then stop both. Flushes of other programs, and of the file system's journal, stay unseen.

**Tests.** `failed_flushes.record_of_raw_device`, and `foreign_flushes` in `qvol-storage`.
