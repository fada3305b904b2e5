# Moves off full disks never ended, and a full member missed its discards

**Found by** an independent model-run test of full disks.

**Symptom.** With all three members full, `volume move` never ended. A full member that was down during a trim stayed full for good.

**Cause.** "Full" replaced "complete" and "stale" in a member's state. So a full voter neither counted for the joint step, nor was a
complete source, nor got a resync. And a resync stopped at the first chunk that did not fit, before the discards at higher offsets.

**Fix.** Those three decisions use whether the member has all writes, apart from its space. A full disk takes repairs that overwrite
or discard, and refuses those that fill holes. After such a refusal, a voter's resync goes on for the discards, without saving its
cursor, and returns to the refused chunk once there is room or the pass ends.

**Tests.** The simulator's `full_disks` scenarios, and the regression cases `full_disks.move_off_full_disks` and `full_disks.member_that_missed`.

**Cost.** A voter that stays full and stale fetches the data that it lacks again in each pass, 3 s apart and within the resync rates,
until it has room or is replaced.
