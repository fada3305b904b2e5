# A failed file system stopped a healthy disk on the same device

- **Found by** an independent model-run test of [the fix for foreign flushes](foreign-flush-dropped-a-write-back.md), which caused it.
- **Symptom.** A host has two disks on two partitions of one device with a write cache. One file system shuts down, and both disks became `failed`.
- **Cause.** The failed engine retries its WAL write every 100 ms, and reported each error to its sibling as a failed flush, although none reached the device.
- **Fix.** After a failure, a read and a write of zero bytes show whether the file system has shut down, or has aborted its journal. The failures of requests that start after that are not passed on.
  Those of earlier requests are, since a failed flush may have caused the shutdown. Reporting only the first failure of any streak would be unsafe: a later flush can drop the cache again.
- **Cost.** Two system calls for each failed sync.
- **Left.** By reading, an ext4 of an older kernel passes both probes after an abort.
- **Tests.** `sibling_partitions.shutdown_of_other_file_system` and `journal_abort_of_other_file_system`.
