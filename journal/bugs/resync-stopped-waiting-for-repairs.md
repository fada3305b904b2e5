# After one interrupted wait, a resync copied all later damaged blocks of 0.1.0

**Found by** a model's reading of [an earlier fix](resync-skips-returned-voter.md), and then shown on real processes.

**Symptom.** A resync's peers paused for 3.2 s while it waited for a repair, and then its controller hung. It copied 7 blocks that the source's device had zeroed, and they read as zeroes once the third voter was down.

**Cause.** The 3 s wait for a repair also ran while no peer answered, and once it had expired, no later chunk waited. Each damaged block was stored and reported once, here to the hung controller.

**Fix.** Each chunk gets 30 retries in place of that timeout, and each retry repeats the report.

**Test.** `expired_repair_waits.controller_hangs_during_copy.paused` fails without the fix, and its control passes.

**Tests that showed nothing.** A pause of the target itself left its later waits working. And a killed controller was replaced before the next damaged block.

**Not affected, by reading.** The replica's later resyncs copy only writes after the upgrade, which are confirmed. `corrupt_since` also stays expired, but causes no wrong answer:
the learner stores the block as corrupt, and the config retains the replaced voter until it is repaired. A wait of 60 s for each chunk would keep a badly damaged volume from a third replica.

**Left.** A block is still copied if none of its 30 reports leads to a repair of the source.

**Cost.** At least 3 s for each chunk whose difference cannot be repaired, in place of 3 s once.
