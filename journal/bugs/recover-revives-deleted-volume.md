# `recover` revived a deleted volume

## Found by

An independent model-run test of the documented limits.

## Symptom

With the store and the hosts that committed the deletion down, `recover` succeeded from the copy that had missed it.

## Cause

No answer from the store was taken for no tombstone.

## Fix

`recover` is refused without the store, unless `--without-store` is given. An abandoned volume needs `--id`.

## Test

`recovery_is_refused_by_default_while_the_store_cannot_rule_out_a_deletion` in qvol-admin, and
`names.recover_of_deleted_volume`.

## Cost

A recovery during a store outage needs the option.
