# `recover --from HOST` chose the replacement of a diverged copy

## Found by

An independent model-run test of the operator's tools.

## Symptom

With both on one host, the command was refused beside a majority, and otherwise recovered the copy without the writes.

## Cause

It took the host's most complete copy.

## Fix

Beside a majority it takes the diverged copy. Otherwise it refuses if another copy there may hold other writes, and lists
replica ids, which `--from` accepts.

## Test

`diverged_copy_is_chosen_beside_its_replacement_on_the_same_host` in qvol-admin.

## Cost

None.
