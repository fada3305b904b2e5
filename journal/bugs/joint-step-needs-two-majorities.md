# Two failures within the joint step block a majority of the old voters (a limit)

**Found by** the design of membership changes. An independent model-run test showed it on real processes, and argued that it has no fix. This is a second reading of that argument.

**Symptom.** D replaces C among A, B and C. If A and D fail within the joint step, B and C are complete and serve nothing.

**The argument.** {B, C} and {A, D} are disjoint. The first may serve before the change, and the second after it. Both at once would be two histories, and no message makes both switch at one instant.
So there is a state in which one of them has lost its authority while it is still a majority of the last committed voters.

| Attempt to refute it | Result |
|---|---|
| Add D, then remove C | Four voters need three, so {B, C} blocks too, and so does {A, B} |
| Remove C, then add D | Two voters survive no failure |
| B and C undo the step after a timeout | B cannot know whether A and D have committed the final config, and are only cut off |
| A and D serve only under a lease from B or C | Then {A, D} is no majority, and the same gap opens when that lease is dropped. It would also make safety depend on clocks |
| Let B alone decide the switch | B is then a single point of failure for that moment: {A, C} or {A, D} cannot know its decision |

The argument holds. Every *single* failure is survived throughout, and the controller enters the step only when it can leave it at once, so it lasts a few milliseconds.

**Test.** The regression case `stalls.crash_in_joint_step` asserts the wait, and that it ends when D returns.
