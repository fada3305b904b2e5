# A restore of the store undid `delete --without-majority`

## Found by

An independent model-run test of the operator's tools.

## Symptom

The volume was listed again as critical, and its name was taken.

## Cause

Only the store had the tombstone.

## Fix

Every node caches abandonments, and each new reconciler writes those that the store lacks.

## Test

`restore_does_not_undo_an_abandonment` in qvol-catalog, and `names.store_restore_after_delete_without_majority`.

## Cost

Each such deletion stays in every catalog, as an id and a name.

## Rejected or left open

Dropping every restored record that the reconciler's cache lacks was rejected: that cache may be older than the backup.
