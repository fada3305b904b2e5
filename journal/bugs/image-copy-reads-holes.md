# A snapshot's first clone read all its holes

- **Found by** an independent model-run test of the core, in the change that pipelines image copies. 011c162 does not have it.
- **Symptom.** After a rolling restart under writes, cloning 48 MiB of data in a volume of 1 TiB read zeroes at 1.1 GiB/s, long after the volume was healthy.
- **Cause.** While no replica is complete, block status reports the whole range as data. The copy asked once, for the rest of the volume, and kept the answer.
- **Fix.** That answer covers at most 64 MiB, so every client that copies a volume asks again.
- **Test.** `stale_extents.first_clone_of_sparse_snapshot`.
