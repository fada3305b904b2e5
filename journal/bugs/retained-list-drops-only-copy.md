# A full list of retained replicas dropped the next one

## Found by

A model's reading of the documented limits.

## Symptom

With 16 replicas retained, the next replaced voter was deleted although its successor had copied a corrupt block.

## Cause

`plan_retention` treated "no room" as "not needed".

## Fix

The learner stays a learner until the block is repaired or overwritten, or a retained replica is released.

## Test

The simulator scenario `no_replaced_voter_is_dropped_because_too_many_are_retained`.

## Cost

Such a volume replaces no further voter until then.

## Rejected or left open

Removing the limit was rejected: each retained replica also keeps an epoch archive, and a replica's record has a size limit.
