# Four tests that a review called too lenient

A model that had written none of them judged the findings of a model-run review. The system passes all four in their strict form.

| Test | Verdict | Change |
|---|---|---|
| `a_write_survives_wal_damage_however_late_its_other_holder_is` scrubs before it compares replicas (bc50337) | Partly right. The scrub is justified: damaged WAL data leaves a corrupt block, and no client reads this one. But any corrupt block except one started it, and it could repair every other difference too | Before the scrub, the only difference between the voters must be block 15 of the damaged replica, corrupt at the right version. 1,600 of 1,600 runs passed, 24 of them with a scrub |
| `measure_waits` in `budget.rs` ran five times the steps for the same minimum of `served_bytes` (e3132bc) | Right. The test that needed those steps was also vacuous for its read of 32 MiB, which started first and ran for most of them. That case passed with unlimited overtaking | 20,000 steps again. The large read arrives last, and unlimited overtaking now fails. The case has 48 other connections, as its sibling test has. With 160, the 640 MiB of earlier requests alone exceed the bound of 256 MiB, and the read waited for 734 MiB |
| `discard_space_checks.discards_around_blocks_on_complete_members` ignored errnos | Right. It would have passed if every discard had failed | Every discard must succeed, and 4,500 of 4,500 did in each variant. The cases with a stale member accept only ENOSPC, a known issue |
| The queries in `paths.renumbered_hosts` may mask its bug (a80c5e2) | They do not. With and without them, it failed in 3 of 3 runs on 63c5d30, and passed in 3 of 3 on ba1a997 | Both variants run, so that recovery cannot come to depend on an operator's query |
