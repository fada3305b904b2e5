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

## A writer that only `qvol attach` knew

The plan asks only hosts. So the new config records the writer generation that it has inherited, and a frontend that has seen a later one reports those clients. They are fenced before its
next handshake or claim, and only once, so that `unfence` lasts. The tests are `a_frontend_fences_the_writer_that_a_recovery_has_missed` and `recovery.recover_after_writer_behind_frontend`.

## Left open

Nothing records a writer that only the lost replicas knew, once its frontend has restarted or has had no use of the volume for a minute. The plan says
so. A guest with the printed options cannot reach the new id. With `NAME@ID`, the old writer overwrites the block of a successor that has disconnected: the expected failure
`missing_fences.recover_after_writers_frontend_restarts`.
