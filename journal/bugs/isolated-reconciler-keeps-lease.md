# A reconciler that reached no peer kept its lease

## Found by

An independent model-run test of the operator's tools.

## Symptom

No drain moved anything, and no error showed.

## Cause

The lease needed only the store.

## Fix

A reconciler with intents asks up to 16 hosts every 10 s, and stops renewing if fewer than half answer.

## Test

`reconciler_without_peers_gives_up_its_lease` in qvol-catalog, and `drains.isolated_reconciler`.

## Cost

With most hosts down and an intent pending, the lease passes from host to host.

## Rejected or left open

Forbidding the claim too would leave a cluster with most hosts down without a reconciler.
