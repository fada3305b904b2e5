# A create that lost two hosts blocked its name for good

## Found by

An independent model-run test of the operator's tools.

## Symptom

After `delete --without-majority` or `recover`, the intent stayed, and create and delete were refused.

## Cause

Nothing ended a placed create but its activation.

## Fix

A tombstone removes its volume's create in the same transaction, and a recovery ends it too. `--without-majority` also
accepts a create whose hosts are all gone.

## Test

`abandonment_ends_a_create_that_has_lost_its_majority` and `recovery_ends_a_create_that_has_lost_its_majority` in
qvol-catalog, and `names.interrupted_create`.

## Cost

None.
