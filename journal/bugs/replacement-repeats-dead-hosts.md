# A replacement asked dead hosts again before a returned one

**Found by** simulator seed 30000480 at a32e4c3.

**Symptom.** A recovered volume waited over 19 s for its second voter, and so took no writes. Three of five hosts were dead.

**Cause.** The live host had timed out during a partition. After the last refusal, the controller forgot them all and drew again,
so each dead host could cost its 3 s twice before the live one's next turn.

**Fix.** Hosts that timed out are asked after the others, and in the order of their timeouts.

**Test.** `qvol-sim`: `membership::a_replacement_asks_a_returned_host_before_it_repeats_the_silent_ones` fails without the fix.

**Cost.** Once every host has refused, that order outranks racks and free space until one admits the replica.
