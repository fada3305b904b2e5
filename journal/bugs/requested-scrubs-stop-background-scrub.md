# Rechecks stopped a disk's background scrub, and a busy storage dropped a scrub

**Found by** independent model-run tests of the replication core and of data integrity.

**Symptom.** With one unrepairable block, or a periodic `volume scrub`, no other volume on that disk was ever scrubbed. And a scrub that met a shortage of descriptors ended without a message.

**Cause.** A pass started only after 300 s without *any* job. A chunk whose query was refused dropped its job.

**Fix.** Only a background pass postpones the next. A refused chunk is repeated each second. After 100 failures in a row the job is logged and dropped, so that one replica cannot hold up the others.

**Tests.** `scrubs.rs` in the simulator's scenarios, and the regression case `scrubs.requested_scrub_without_descriptors`.

**Cost.** None.
