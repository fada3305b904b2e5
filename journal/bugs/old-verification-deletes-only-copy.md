# A scrub from an hour ago let a block's only intact copy be deleted

**Found by** a model's review of [the fix that deletes a replica in doubt](replica-in-doubt-blocks-its-replacement.md), and confirmed in the simulator.

**Symptom.** A replica was in doubt, and its deletion could not yet make room for its successor. A block then rotted on both voters. When space was
freed, the replica in doubt was deleted, with the only intact copy.

**Cause.** The voters scrubbed themselves as soon as no host admitted the successor, and kept the result for an hour.

**Fix.** The order is reversed. The replica in doubt first says that its deletion would help. Only then do the voters scrub themselves, and each
tells the controller when it has passed. No result is kept.

**Left.** A block can still rot on both voters during that scrub, after it was read.

**Test.** `a_replica_in_doubt_is_kept_if_it_became_an_only_copy_before_its_deletion_could_make_room`, in the simulator.

**Cost.** A wire change. A takeover at the moment of the answer repeats the scrub. A volume that no host has room for is no longer scrubbed each hour.
