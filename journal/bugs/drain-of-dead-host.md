# The drain of a dead host could not be cancelled, was revived by a restore, and was lost by a wipe

## Found by

An independent model-run test of the operator's tools, and one of the operator's procedures.

## Symptom

`--cancel` failed after 30 s and aborted nothing. A restored backup drained a host again. After a wipe the command waited for
ever. Status showed no such drain, and only the reconciler knew why a drain was blocked.

## Cause

All of these rested on a flag that only the host itself could set.

## Fix

The drain sets the flag in the dead host's record, which peers gossip. An intent from an earlier history of the store is
dropped if it contradicts that flag. A cancellation aborts the moves that the catalog leads to, once. The intent stores its
last error.

## Test

`drains.rs` in qvol-catalog, and the cases `drains.*`.

## Cost

A restore also drops a drain or cancellation that had not yet changed the flag. A cancellation aborts an automatic
replacement of that host too, which then starts again.
