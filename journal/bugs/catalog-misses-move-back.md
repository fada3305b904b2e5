# After a move away and back, the catalog kept the wrong hosts

## Found by

An independent model-run test of the operator's tools.

## Symptom

The drain of a dead host skipped the volume.

## Cause

The temporary host's report had the highest version. The others differed from their stored reports only in version, and were
not rewritten.

## Fix

A host also reports a newer version if its cached catalog lists the volume on other hosts.

## Test

`catalog_follows_a_replica_that_moves_away_and_back_between_two_reports` in qvol-catalog, and
`drains.volume_that_moved_back`.

## Cost

None beyond that report.
