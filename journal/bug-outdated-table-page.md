# An older version of a table page passed as current

**Found by** a model's review of the documented limits: storage noticed neither a write that the device lost nor a file that was copied
during a write-back.

**Symptom.** A start checks only the table page that was written last. An older version of any other page verified, so the replica
served zeroes or the previous data for the blocks that it lacked, until a scrub compared the replicas.

**Cause.** A sector of the table verifies by itself, and nothing outside it said which version to expect. The mapped layout does not have
this fault, because each pointer holds its page's checksum.

**Fix.** The checkpoint counts the writes of each page modulo 4, and each sector stores that count. A sector may also have the next
count, which an interrupted write-back leaves. Any other value puts the replica in doubt. So one or two lost writes of a page in a row
always show, and an arbitrary old page shows in half of the cases. The new block checksum covers the block files.

**Rejected.** A checksum or a write-back number for each page would make the checkpoint several times as large. Raising the counts
as each page is written gives false doubt after a failed sync and a crash, so they rise only with the checkpoint.

**Left.** The loss of the last WAL batches, by the device or by a restore, looks exactly like a crash before they were written. Only the
marker and the witnesses can show it.

**Test.** `old_files::outdated_table_page_damages_its_replica_when_it_is_read`.

**Cost.** Up to 23 bytes of the checkpoint for each 64 MiB of a volume that was ever written.
