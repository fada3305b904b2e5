# An export accepted the file of another recovery

**Found by** an independent model-run test of backups, from reading, and then shown on real processes.

**Symptom.** Two copies of one volume were recovered. The export of the second's incomplete snapshot to the first's file reported success, and left the first's data.

**Cause.** Both snapshots keep the original's id, which was all that a repeated export compared.

**Fix.** The existing file of an incomplete snapshot must also have the snapshot's checksum.

**Cost.** Such a repeated export reads the snapshot again.

**Test.** `other_copies.export_of_other_incomplete_snapshot`.
