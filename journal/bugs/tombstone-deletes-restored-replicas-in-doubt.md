# A tombstone deletes restored replicas before `declare-exact`

**Open.** Found by an independent model-run test of the restore of a whole cluster.

**Symptom.** A volume was deleted after the backups, and a host without a backup started together with the restored ones. All three restored replicas were deleted within seconds.
No later write is lost, but a backup that was moved into place is destroyed.

**Cause.** A deletion also removes replicas in doubt, and only `declare-exact` makes a restored history the newer one.

**Not fixed.** A replica in doubt cannot tell this from an ordinary deletion that it missed, after which it must go. If it stayed, nothing could use or free it:
`volume recover` and `volume delete --without-majority` refuse a volume whose deletion a host knows. A fix must change those and `qvol status` too. The runbook gives the order of the starts.

**Test.** `undone_deletions.host_without_backup_starts_first`, an expected failure.
