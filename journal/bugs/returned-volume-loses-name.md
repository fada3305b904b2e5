# A volume that returned after `delete --without-majority` lost its name to a create, and drains skipped it

## Found by

An independent model-run test of the operator's tools.

## Symptom

The volume served a guest, status had no problem for it, and `volume create` of its name succeeded.

## Cause

Its tombstone removed it from everything that the catalog knows.

## Fix

Surveys keep such volumes. A create is refused while one serves, the drain of a dead host moves it, and status reports it as
a `leftover_volume`.

## Test

`abandoned_volume_that_serves_again_keeps_its_name_and_is_drained` in qvol-catalog.

## Cost

A create of such a name takes up to 1 s longer while copies remain.

## Rejected or left open

Removing the tombstone was rejected: nodes that missed the removal would restore it, and a create may have raced with it. So
the volume stays out of the catalog, and a resize needs its id.
