# Beside a host that has just filled, the first crash of another can block reads

**Open. Found by** an independent model-run test of the fixes in [full-disk-hung-for-good.md](full-disk-hung-for-good.md), which caused it.

**Symptom.** 45 busy volumes fill a disk of 200 MiB, and a second host crashes. With two of three hosts up, some serve no read after 25 s, and cannot be deleted, until space is freed or that host returns.

**Cause.** A controller serves nothing until its takeover's entries are on a majority, and these stop at a floor on the full disk.
Each commit that was 25 ms late used up the reserve. Since that was fixed, 3 of 21 runs block 1 to 7 volumes; before, 3 of 3 blocked 12 to 27.
In those runs, 4 to 11 MB of the reserve of 33 MB were left before the crash, probably because of the writes in flight when the disk filled. A disk that filled slowly kept its reserve, and blocked none in 2 runs.

**Why the floor stays.** Without it, takeovers leave the write-back no space, and the disk hangs for good.

**Untried.** A floor for the entries of running controllers that leaves one entry for each replica's takeover.

**Test.** `failover_beside_full_member.crash_of_one_host` is the expected failure. It is a race, so most runs do not show it.
