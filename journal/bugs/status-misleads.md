# Status blamed the wrong host, gave harmful advice, and omitted risks

## Found by

An independent model-run test of the operator's tools, and one of the operator's procedures.

## Symptom

A volume whose writes failed with ENOSPC had no critical problem. A copied data directory made its original look lost. With
two disks swapped, status advised `recover`. It was silent on low space, expiry, dead seeds and a majority in one rack, and
advised steps that could not work.

## Cause

A replica's status was matched by its id, on whichever host. The other conditions had no diagnosis.

## Fix

A replica on another host than its config says is `misplaced`. New problems are `volume_full`, `disk_space_low` (under 10%),
`certificate_expiring`, `node_isolated` and `majority_in_one_rack`. Advice says when the store or a suspension blocks it, and
that `recover` can lose writes.

## Test

`problems.rs` in qvol-admin, and the cases `status.*`. The expiry and the qualified advice have no test.

## Cost

None.

## Rejected or left open

Overcommitted space is not reported. [Clocks, other certificates and partial partitions](status-misses-clocks-and-certificates.md) followed later.
