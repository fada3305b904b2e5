# `recover` waited for ever for a copy that no host admits

**Found by** a model-run reading of the operator's tools, and by two independent model-run tests.

**Symptom.** The command printed "Copying" without end if a host was up and lacked the room for a replica.

**Cause.** It took every host that is up for one that can take a replica.

**Fix.** It also ends after 20 s in which no voter is added and no copy advances, and prints the volume's state. That covers each reason for a refusal, and a learner that is
removed again and again. Predicting the hosts' admission in the command was rejected, as a second copy of that rule.

**Test.** `recovery.recover_without_room_for_a_copy`, which failed before.

**Cost.** The command also returns early if the copy waits 20 s for admission. The copy goes on.
