# An older version of a table page passed as current

**Found by** a model's review of the documented limits: storage noticed neither a write that the device lost nor a file that was copied
during a write-back.

**Symptom.** A start checks only the table page that was written last. An older version of any other page verified, so the replica
served zeroes or the previous data for the blocks that it lacked, until a scrub compared the replicas.

**Cause.** A sector of the table verifies by itself, and nothing outside it said which version to expect. The mapped layout does not have
this fault, because each pointer holds its page's checksum.

**First fix.** The checkpoint counted the writes of each page modulo 4, and each sector stored that count. A sector could also have the next
count, which an interrupted write-back leaves. So a page that was 3, 4, 7, 8, … writes old passed. A review also saw that a repeated write-back
stored the same count as the interrupted one, whose page then passed for the newer version. Tests confirmed both.

**Fix.** The count has 32 bits, and a sector must have at least the recorded one. The checkpoint stores it as one bitmap for each bit, so an
extent pays only for the bits that it uses. A write-back stores one more than both the recorded count and the page's own. After a crash or a failed
write-back it also reads the pages that are new to the table, since the file may already have them. The block checksum covers the block files.

**Rejected.** A checksum or a write-back number for each page costs as much for data that is written once. A bounded list of numbers for each extent makes random
writes rewrite other pages. A list of the interrupted write-backs causes false doubt if a checkpoint fails after its first copy.

**Left.** The loss of the last WAL batches, by the device or by a restore, looks exactly like a crash before they were written. Only the
marker and the witnesses can show it.

A page that only an interrupted write-back stored, and that its repetition did not need, still passes if the device loses exactly that page's next
write. To close that, every first write of a page would have to read it.

**Tests.** `old_files::outdated_table_page_damages_its_replica_when_it_is_read` and
`table_page_of_a_write_back_without_a_checkpoint_does_not_pass_for_its_next_version`.

**Cost.** For each 64 MiB of a volume that was ever written, up to 10 bytes of the checkpoint for each doubling of its highest count: 14 bytes after one
write, and 164 after 65,000. The first write-back after a crash reads its new pages.
