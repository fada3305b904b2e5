# After the loss of a rack, a drain never ended

## Found by

An independent model-run test of the operator's tools.

## Symptom

Nothing moved in 150 s, and the automatic replacement was blocked too.

## Cause

The controller prefers the dead rack, and needs 3 s to rule out each host. The drain's call timed out after 3 s, and each new
call started again.

## Fix

After such a timeout the drain names a host that has answered a survey.

## Test

`drain_ends_after_the_loss_of_a_rack` in qvol-catalog, and `drains.host_in_lost_rack`.

## Cost

A survey of all hosts at most every 10 s, while moves time out.

## Rejected or left open

`volume move` without `--to` was [fixed later](move-out-of-lost-rack.md).
