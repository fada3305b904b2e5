# A live migration ended the guest's role

## Found by

A second independent model-run test of the clients.

## Symptom

Between the source's exit and the target's first write, any client overwrote the running guest's disk, and nobody was fenced.

## Cause

The source's NBD_CMD_DISC or death released the role.

## Fix

The role passes, in the same config, to a connected client with the same ID.

## Tests

The scenario `a_migrated_guest_has_the_role_before_it_writes`.

## Cost

A tool that has a guest's options open when the guest exits holds the role until it disconnects.

## Still open

A target whose node has not reported for 0.75 s, or not yet to a new controller, does not get the role.

That was not reproduced on 2a41021, where `find_migration_target` also considers the recorded readers. The target's node was paused for 2.5 s around the source's exit, once with a restart of the
source's node. Both times a rival got EPERM, and the guest wrote. A target without a record was not tried.
