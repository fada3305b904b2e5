# Paused punches did not resume on a full disk, and one failing range blocked all others

**Found by** an independent model-run test of [the pause of failing punches](salvage-served-outdated-data.md).

| Symptom | Cause | Fix | Tests |
|---|---|---|---|
| After `fallocate` had failed for over 10 s, a discarded volume still got `ENOSPC` | Only a checkpoint resumed the punches, and refused writes cause none | They also resume every 5 s | `punches::paused_punches_resume_without_a_checkpoint`, `paused_punches.write_after_outage_on_full_disks` |
| Nothing of a replica was freed while the punch of one block failed | Each punch started with the first listed range | A failure moves a cursor to the replica's next list, and past the punch's first range | `punches::range_whose_punch_keeps_failing_blocks_no_other`, `paused_punches.discard_beside_failing_file` |

**Cost.** A range that can never be punched logs a warning every 5 s. Status does not report it.
