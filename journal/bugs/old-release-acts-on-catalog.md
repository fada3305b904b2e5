# A host left on 0.1.0 deleted the copies that `recover` kept, and blocked drains

## Found by

An independent model-run test of the operator's procedures.

## Symptom

With the reconciler on 0.1.0, a returning upgraded host deleted its copy of a recovered volume, and no drain moved anything.

## Cause

The catalog's meaning had changed under the same format version. 0.1.0 takes `recovered_from` for a deletion, and kept its
lease although it reached no peer.

## Fix

The format version is 2. The first upgraded node raises it and keeps the history, so no repair runs. Older releases then
leave the store alone, and their lease expires.

## Test

`first_start_raises_the_format_version_so_that_earlier_releases_leave_the_store_alone` in qvol-catalog,
`upgrades.recover_beside_old_reconciler` and `upgrades.drain_beside_old_reconciler`.

## Cost

Nodes that are not yet upgraded report the store as unavailable.

## Rejected or left open

The command line's trust in such a node was [fixed later](command-line-believes-old-node.md).
