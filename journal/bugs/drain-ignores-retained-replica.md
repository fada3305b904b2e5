# A drain called the host with a block's only intact copy empty

## Found by

An independent model-run test of the operator's tools, and one of the operator's procedures.

## Symptom

`host drain` printed "holds no replica" and status said "1 healthy" while the volume retained that host's replica. Erasing
the disk then lost the block.

## Cause

Replicas were counted from the members alone. Nothing outside the core read `config.retained`, and a replaced diverged copy
is in no config.

## Fix

A host's `replica_count` includes retained and diverged replicas. The drain and its intent wait for them, and the command
fails if waiting cannot help. Status reports `replica_retained`. `ok-to-stop` refuses a retained replica's host, and names
diverged replicas, which a stop does not harm. For a host that is down, the command reads its diverged replicas from its last
report in the store.

## Test

`retained_replica_counts_for_its_host_while_that_is_down` and `diverged_replica_that_was_replaced_counts_for_its_host` in
qvol-admin, and the regression case `drains.host_with_only_intact_copy`.

## Cost

A block that no copy can repair holds up the drain and `ok-to-stop` of that host until it is overwritten.

## Rejected or left open

`status` needs no store, so it still counts no diverged replica for a host that is down. The read from the store has no test.
