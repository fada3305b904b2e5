# A client could open a volume at the start of its import

**Found by** an independent model-run test of snapshots.

**Symptom.** A launcher that retried its export got a disk of 512 bytes, in 30 of 30 imports. What it wrote could stay in the imported disk.

**Cause.** The import added its marker only after the volume served.

**Fix.** The create carries the marker's id, and the first config has the marker. Until all nodes are upgraded, an earlier release may create the volume without it, and the import then adds it as before.

**Tests.** `backups.client_waits_for_import`, and `concurrent_imports_of_one_name` for the importer's check of that id.
