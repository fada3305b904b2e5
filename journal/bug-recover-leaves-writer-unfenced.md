# `recover` left the writer unfenced, and undid a resize and a limit

## Found by

An independent model-run test of the operator's procedures.

## Symptom

After a recovery from a copy that had been down for those changes, the old guest reconnected and wrote. The volume had its
old size and no limit.

## Cause

Only the members that answered supplied the config.

## Fix

Each node keeps the last config that a controller sent to its frontend. The plan names the host with the newest config, which
the survivor asks too, and the largest size that a host or the store knows.

## Test

The simulator scenario `a_recovery_fences_a_writer_that_only_a_frontend_knows`,
`recovery_plan_names_the_host_with_the_newest_config` in qvol-admin, and `recovery.recover_from_stale_copy`.

## Cost

New fields in the plan and on the wire.

## Rejected or left open

A writer that only the lost replicas, a restarted node or a `qvol attach` process knew is still not fenced, and the plan says
so. A guest with the printed options cannot reach the new id.
