# A recovery with an existing `new_volume_id` destroyed that volume

## Found by

An independent model-run test of data integrity.

## Symptom

An edited plan was accepted. The healthy volume of that id then served the recovered data, and its replicas were deleted.

## Cause

The new id was compared only with the old one.

## Fix

The id is 32 random bits and a 32-bit checksum of those, the name, the old id and the size. A plan with any other id is
refused.

## Test

`request_whose_body_is_for_another_volume_is_refused` in qvol-admin, and `api.recovery_with_existing_id`.

## Cost

None.

## Rejected or left open

Looking the id up was rejected: it misses a volume whose hosts are down, and would refuse the repetition of a finished
recovery.
