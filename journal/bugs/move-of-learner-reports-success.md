# The move of a learner reported success and did nothing

## Found by

An independent model-run test of the operator's tools.

## Symptom

`volume move --from LEARNER --no-wait` exited with 0.

## Cause

The API accepted any member, and the controller takes a host without a voter for a finished move.

## Fix

The API refuses a host without a voter.

## Test

`move_of_a_learner_is_refused` in qvol-admin, and `placement.move_of_learner`.

## Cost

None.
