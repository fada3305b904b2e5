# A recovered volume with one voter blocked writes without a critical alert

**Found by** an independent model-run test of the operator's tools, by reading.

**Symptom.** After `volume recover` with no host for a second replica, writes blocked and `qvol status` called the volume unavailable, but no node exported
`qvol_volume_unavailable_seconds`.

**Cause.** One voter is a majority of itself, so its controller reports the volume as degraded. Only the survey applied `min_write_voter_count`.

**Fix.** The metrics count such a volume as unavailable too.

**Test.** `sole_voters.alert_for_recovered_volume`, and `recovered_volume_is_unavailable_while_its_writes_wait_for_a_voter` in the admin crate.

**Cost.** `QvolVolumeUnavailable` fires during a recovery whose second replica takes over 10 s to copy.
