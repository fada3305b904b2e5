# A create that was in progress at the upgrade never ended

## Found by

An independent model-run test of the operator's procedures.

## Symptom

Its intent failed with a conflict for ever, and its name could not be used again.

## Cause

The guard compared the re-encoded text of the intent, and `Member` had gained a field.

## Fix

After a conflict, the guard uses the stored text if that decodes to the same intent.

## Test

`create_that_the_first_release_placed_is_finished` in qvol-catalog, and `upgrades.pending_create`.

## Cost

One more read after a conflict.

## Rejected or left open

An earlier fix omitted one field when it was zero. That covered one field, and is deleted.
