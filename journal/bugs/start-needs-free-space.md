# A start that has to write back fails on a disk without any space (open)

**Found by** a review of the documented limits.

**Symptom.** If another program has taken all space, the ballast's too, a node that migrates from 0.1.0 or finds damage in its WAL does not
open its disk. It loses nothing, and succeeds once space is freed.

**Cause.** Such a start must move the WAL's data to the block files before it overwrites the WAL, and first writes need space.

**Not attempted.** A takeover needs a durable promise, and so a usable WAL. The start would have to rewrite the live batches within the ring, in a
way that survives a crash.

**Rejected by reading.** Punching the ring's unused part to make room. Version 1's replay compares the last batch with those pages to tell whether it may be torn,
so a crash after the punch could confirm a torn write. The other program could also take that space, and leave the node without a WAL.

**Tests.** The expected failure `full_disks.migration_without_ballast`.
