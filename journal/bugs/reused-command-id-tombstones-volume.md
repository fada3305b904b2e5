# A reused command id was answered `done`, and later erased the volume

## Found by

An independent model-run test of the operator's tools.

## Symptom

A `delete` with the id and version of an earlier `set_limits` was answered `done`. The volume kept serving, the store got its
tombstone, and the next outage erased the replicas.

## Cause

`find_outcome` compared the id and the version, but not the action.

## Fix

A delete is done only if the committed config is deleted. Other actions are compared by a checksum in the config's
`last_command`.

## Test

`command_with_the_id_of_an_earlier_command_fails_and_writes_no_tombstone` in qvol-catalog, and `api.reused_command_id`.

## Cost

One optional field in the config, and on the wire.

## Rejected or left open

`cancel` names no action, so it reports the outcome of whichever command had the id. It writes no tombstone.
