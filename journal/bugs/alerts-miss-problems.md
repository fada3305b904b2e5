# Alerts missed three problems, and reported two that did not exist

## Found by

An independent model-run test of the operator's tools.

## Symptom

No alert fired for a volume without any voter, for a hung disk, or steadily for a full etcd. A leftover raised a critical
alert under the name of its healthy successor, and `data_corrupt` stayed after the repair.

## Cause

Only a controller or an intact voter reported an outage. No metric had a disk's state, and its volumes counted as rebuilding.
A node forgot a failed write after 20 s. The label is the name alone. The count of failed reads never fell.

## Fix

Four hosts survey the cluster at each scrape for `qvol_volume_without_voters`. `qvol_disk_unavailable` has a rule, and such
volumes are degraded. A node repeats its report until a write succeeds. Leftovers report no outage. The count of failed reads
restarts once their blocks have been read or overwritten.

## Test

`problems.rs` in qvol-admin, `alerts.test.yml` under promtool, and the cases `alerts.*`.

## Cost

Those four scrapes ask every host, and take 1 s while one is down. A rebuild of over 15 minutes raises QvolVolumeDegraded.

## Rejected or left open

Reports from voters in doubt were rejected: they may hear no controller while the volume is healthy. The reconciler was
rejected as the reporter, because it needs the store. A new controller still forgets failed reads.

A lasting loss of that alert was not reproduced on 2a41021. In one run with a volume of 16 MiB, another node exported `qvol_volume_failed_reads` within seconds of the controller's restart,
with no client's read. A large volume was not tried.
