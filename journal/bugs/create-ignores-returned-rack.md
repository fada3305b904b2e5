# The first creates after a rack's return put their majority in one rack

## Found by

An independent model-run test of the operator's tools.

## Symptom

30 of 30 volumes did, while that rack answered 100 ms late.

## Cause

A survey did not wait for a host that had missed the previous one.

## Fix

It waits up to 300 ms for such a host while fewer than three racks are eligible, and the host is in another.

## Test

`create_waits_for_a_rack_that_has_returned_since_the_last_survey` in qvol-catalog, and `placement.create_after_rack_returns`.

## Cost

Each survey takes 300 ms while one of three racks is down.
