# An empty disk, or another host's, released a retained replica, which had the only intact copy of a block

**Found by** an independent model-run test of swapped disks, from reading. The tests below confirmed it.

**Symptom.** The host of a retained replica started once with another host's disk, or with an empty one. When its own disk was back, the block stayed corrupt for good.

**Cause.** A shard answered `NoCopy` for any replica that it lacked. The controller then dropped the replica from the config, and the right disk deleted it on its return.

**Fix.** `NoCopy` releases nothing. The config drops a retained replica only once its blocks are repaired or overwritten, or the operator has removed its host or disk.

**Tried first.** A shard with another host's replicas answers `Lost`. That missed an empty disk, which nothing can tell from a wiped one. It still protects against a controller of 0.3.0.

**Cost.** A retained replica that was really wiped stays listed, and holds up its host's drain and `ok-to-stop`, until the corrupt block is overwritten. It also counts towards the limit of 16.

**Tests.** `a_replaced_voter_outlasts_a_start_of_its_host_with_an_empty_disk` in the simulator, and `moves/retained_replicas`.
