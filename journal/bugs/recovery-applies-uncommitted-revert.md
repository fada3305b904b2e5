# A recovery applied a revert that was never committed

**Found by** an independent model-run test of snapshots, from reading. The simulator confirmed it.

**Symptom.** One replica stored a revert and crashed. The volume went on without that revert, and was later reverted to a newer snapshot. `volume recover` from the first replica dropped its acknowledged writes since the first snapshot.

**Cause.** `plan_recovery` took each range of the source for a committed and forgotten one, unless a snapshot's cut lay within it.

**Fix.** It needs evidence of the commit: the source has released the range, has a later write, or its last event is among those of the newest config.

**Cost.** A source that crashed within a committed revert, more than 12 events ago, is recovered as it was just before that revert.

**Test.** `a_recovery_applies_the_revert_of_its_source_only_if_that_was_committed`.
