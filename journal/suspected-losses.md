# Suspected losses that held

Model-run tests of restores and removals left these leads from reading. Each was tried. The others of that list were real, and are in [bugs](bugs):
[a delete after `recover`](bugs/delete-after-recover-drops-intact-block.md), [a removal beside a corrupt image](bugs/removal-bans-last-intact-image.md) and [an export of another recovery](bugs/export-accepts-other-recovery.md).

| Suspicion | Tried | Result |
|---|---|---|
| A node with an empty only disk opens it during the operator's copy | On real processes, in five orders of the files, with pauses of 7 s in the large ones. Only that copy and a stopped host had the data. The disk was not pinned | No wrong data. In four orders the volume waited, and the original still voted when it was put back. The two logs that were read show the partial copy being opened, and its replica marked lost. In the fifth the copy was whole when it opened, and served. So such a copy can be spoiled: stop the node first, as the runbook says |
| The scrub before a replica in doubt makes room skips a clone's image | In the simulator, with one block of the image corrupt on both other hosts: `a_replica_in_doubt_that_makes_room_leaves_the_last_intact_block_of_its_image` | The release deletes only the replica. Its successor keeps the image, which repairs the others |
