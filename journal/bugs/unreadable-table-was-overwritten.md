# Two failed reads made a replica overwrite its intact table

**Found by** an independent model-run test of data integrity, with errors injected by strace.

**Symptom.** A replica in doubt was the last copy. Two reads of its table failed within milliseconds, and `recover` then lost
1 MiB that had been intact on the disk. One failed write lost a block that the WAL held.

**Cause.** No request was repeated for a damaged replica, so that it could not hold up the others. An unreadable page became a
page of corrupt entries, and the write-back stored that over the original. The mapped layout dropped the whole subtree.

**Fix.** A damaged replica gets the same retries as any other, until one of its requests has failed them all in this process. A
write-back leaves a page that the device cannot read as it is, and drops the changes to its blocks. The replica is in doubt by
then, so those blocks may be outdated, and the others survive. After `recover` the page is read again, and is replaced only if it
is still unreadable after the retries, because the volume could otherwise never be written there.

**Tests.** `last_copies::page_of_a_damaged_replica_that_cannot_be_read_is_not_overwritten` on both layouts, and
`failed_write_of_a_damaged_replica_is_repeated`.

**Cost.** After each start, a replica in doubt whose files still fail delays one write-back: by 10 s, or by about 2 s if other
replicas wait.
