# After a recovery, one bad bit gave EIO beside two intact replicas

**Found by** independent model-run tests of both layouts.

**Symptom.** A volume was recovered from a copy in doubt, and became healthy. Later a bit flipped in that copy's table or map. Reads
of never-written blocks of that page failed for good, and the replica was not replaced.

**Cause.** `recover` accepts the loss of any page that exists at that time, and that acceptance lasted until the page was
rewritten. A lost page stands for blocks that are corrupt at version 1, which outranks the other replicas' version 0.

**Fix.** The acceptance ends when the replica adopts a config with three voters (`Storage::end_salvage`). That includes volumes that
an earlier version recovered. A bad page that is read before then, as the resyncs do with all of them, is rewritten, so it causes no
doubt afterwards.

**Rejected.** Verifying all pages once after the recovery needs a new background task, and repeats the resyncs' reads. Ending the
acceptance at two voters would turn a bad page into a volume without a majority.

**Tests.** The two `salvage` tests in `last_copies.rs`, on both layouts.

**Cost.** One new mutation in the WAL.
