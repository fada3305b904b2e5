# A disk that was full of replicas in doubt never got a successor

**Found by** a model's review of [the fix that deletes a replica in doubt](replica-in-doubt-blocks-its-replacement.md), and confirmed in the simulator.

**Symptom.** Three replicas in doubt filled a disk, and no other host had room. None was ever replaced.

**Cause.** A replica was deleted only if that alone made room for its successor, which also needs the disk's headroom.

**Fix.** The space of all of the disk's replicas in doubt counts. Each still needs its own volume's scrub.

**Test.** `replicas_in_doubt_make_room_together_if_none_is_large_enough`, in the simulator.

**Cost.** A verified volume can lose its replica in doubt although another volume's successor takes the space.
