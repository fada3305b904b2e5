# A failed file system stops a healthy disk on the same device

- **Found by** an independent model-run test of [the fix for foreign flushes](foreign-flush-dropped-a-write-back.md), which causes it.
- **Symptom.** A host has two disks on two partitions of one device with a write cache. One file system shuts down, and both disks become `failed`.
- **Cause.** The failed engine retries its WAL write every 100 ms, and reports each error to its sibling as a failed flush, although none reaches the device.
- **Open.** The fix stays, because the loss that it prevents is worse. Reporting only the first failure of a streak is unsafe, since a later flush can drop the cache again.
  Not tried: leave out the later failures while a read of zero bytes shows that the file system is shut down.
- **Test.** `sibling_partitions.shutdown_of_other_file_system`, an expected failure.
