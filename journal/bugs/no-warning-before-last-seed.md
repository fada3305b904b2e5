# Nothing warned before the last seed was retired

**Found by** an independent model-run test of the operator's tools.

After the three seeds of six hosts were drained and stopped, commands reached no node. `no_live_seed` appeared only once all were down, when `qvol status` could no longer show it. A draining seed now counts as gone.

**Test.** `removals.status_warns_before_the_last_seed_stops`.
