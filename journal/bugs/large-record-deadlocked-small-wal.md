# A large record deadlocked a WAL of 1 MiB

**Found by** an independent model-run test of liveness.

**Symptom.** At about 770 fences on one volume, the WALs of its hosts blocked, with all their volumes, until a restart.

**Cause.** A generation closed only after the record that filled it. With the gap at the ring's end, that record did not fit, and only
the checkpoint of its own generation would have freed space.

**Fix.** Both engines close the generation before a record that, with its gap, could take it past 3/4 of the WAL.

**Tests.** `resources::records_of_almost_half_the_wal_do_not_block_it`, and the regression case `full_disks.large_record_in_smallest_wal`.

**Cost.** None. A record must still be under half the WAL.

**It returned** when each fence got two more fields, 37 bytes of JSON: the regression case blocked at 994 to 1,019 fences, in 3 of 3 runs. A stored fence now leaves out its default values.
The client's `last_process` then made it block at 844, and is left out too.

**The remainder.** A record of over half the WAL still blocked it. With at most 512 fences, that took full lists of every kind of client and a WAL of 1 MiB.
A node now gives each disk at least 2 MiB. `resources::largest_record_does_not_block_the_smallest_wal_of_a_node` stores the worst case.
