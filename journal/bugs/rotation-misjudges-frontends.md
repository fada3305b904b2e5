# A CA rotation misjudged three kinds of frontend

**Found by** an independent model-run test of the wait for an absent `qvol attach`.

| Symptom | Cause | Fix | Test in `rotation_restarts` |
|---|---|---|---|
| `activate` advised a handover for a dead reader, which fenced the running writer | One text for every role | Only a writer gets that advice | `reader_ends_after_its_frontend` |
| It never ended beside a connected frontend of 0.3.0 | That sends no status, so its id was compared with instance names | Hosts report each frontend's id too | `frontend_of_earlier_release` |
| With nodes of 0.3.0, it forgot a killed frontend | They name no instance, and a client counts as connected until its session expires | The step ends only after 8 s without a blocker | `frontend_is_killed_beside_nodes_of_earlier_release` |

**Cost.** Those 8 s, if a frontend is connected to a node of 0.3.0. A reader that ended after its frontend needs that frontend's restart, or `--force`.
