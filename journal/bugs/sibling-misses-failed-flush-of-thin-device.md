# A disk missed its sibling's failed flush on a thin device

**Found by** an independent model-run test of the storage engine, from reading. It was not shown on a real thin device.

**Symptom.** A flush that fails with `ENOSPC` within one disk's durable write may drop the device's cache. Another disk on that device did not repeat its unsynced writes.

**Cause.** An engine counted that error as a failed flush for itself, but passed on only I/O errors.

**Fix.** Both use `may_be_failed_flush`.

**Cost.** The sibling repeats its unsynced writes after such an error, also if only the file system was full.

**Test.** `durable_write_without_space_counts_as_a_failed_flush_for_other_disks`.
