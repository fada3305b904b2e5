# A waiting forced delete was dropped for a write that preceded it

## Found by

An independent model-run test of the operator's tools.

## Symptom

Two hosts crashed under a writing guest. `delete --force` was dropped when they returned, although nothing had written since.

## Cause

The request recorded a replica's commit index, which lags its tail.

## Fix

It also records the tail's epoch and index. A write at or below both is older than the request. The index alone would not do,
because a later epoch can reuse it.

## Test

`queued_delete_is_not_dropped_for_a_write_in_the_tail_of_an_answering_replica` in qvol-catalog.

## Cost

An optional field in the intent and in the API.
