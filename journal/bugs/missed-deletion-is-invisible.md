# A replica that waited after a deletion blocked a drain, and nothing named it

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A host missed a deletion, and returned while another voter was down. `disk drain` there never ended, while `volume list` was empty and status named no cause.

**Cause.** The replica [waits for both other voters](restored-copy-is-deleted-after-recover.md), and every report hid a volume with a tombstone.

**Fix.** After 10 s, status reports `leftover_volume` with the awaited host, and `delete --id --without-majority` accepts the volume. The wait itself stays: the silent voter may be the other half of a restored majority.

A later independent test found three gaps. A copy that stays for good, after another voter's disk was replaced, counted as an unavailable volume and blocked `ok-to-stop` and removals: it is now a leftover, which blocks only its own host's removal.
A copy that waits for a host of an earlier release was not reported, and one that waits for a dead host had no advice for its recovery.

The first test also found that both steps that `import_unfinished` advised were refused once the importing host had died. With a recorded writer, it now advises `delete --force`.

**Tests.** `undone_deletions.missed_deletion_beside_silent_voter` and `_beside_replaced_disk`, and in `qvol-admin`, `unfinished_import_with_a_recorded_writer_needs_a_forced_delete`.
