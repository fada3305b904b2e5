# Two stale voters resynced from the third, whose disk hung

**Found by** an independent model-run test of reads and repairs. 011c162 has it too.

**Symptom.** Two voters restart in turn, and the disk of the first voter hangs during their resyncs. I/O goes on, but after 60 s both resyncs and the replacement still waited, so no working disk had a complete copy.

**Cause.** Without a complete source, `Group::plan_resync` took the first reachable voters that form a quorum. A voter whose disk hangs still answers leases, and each chunk waits for all of its sources.

**Fix.** Such voters come last. One is still added if the others may lack a write.

**Still open.** A disk that takes 150 or 300 ms for each request is not hung, so it stays a source. In another such test, the resyncs had copied 2 of 12 MiB after 61 s. I/O goes on, and stopping the slow node ends it.
Not tried: also putting the voters last that the controller skips as slow.

**Tests.** `two_stale_voters_resync_from_each_other_beside_a_hung_disk` in the simulator. `slow_sources.repair_beside_slow_disk` is an expected failure.
