# A change of `wal_size` never took effect beside a writing guest

**Found by** an independent model-run test of upgrades.

**Symptom.** After 27 restarts with a new `wal_size`, all WALs had the old size.

**Cause.** A start resized the WAL only if it held no write, and a clean stop does not write back.

**Fix.** The start writes back first, as it does after a loss. It does so only if the disk has room for that write-back too, so
a resize fails no start. Otherwise it logs a warning and keeps the size.

**Tests.** `resources::wal_with_dirty_writes_is_resized_at_the_first_start_that_has_room`, on both layouts, and the regression case
`configuration.wal_size_change_under_load`.

**Cost.** That start takes one write-back longer.
