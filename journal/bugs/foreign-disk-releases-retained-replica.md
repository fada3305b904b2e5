# Another host's disk released a retained replica, which had the only intact copy of a block

**Found by** an independent model-run test of swapped disks, from reading. The case below confirmed it.

**Symptom.** The host of a retained replica started once with another host's disk. When its own disk was back, the block stayed corrupt for good.

**Cause.** A shard answered `NoCopy` for any replica that it lacked. The controller then dropped the replica from the config, and the right disk deleted it on its return.

**Fix.** A shard that has another host's replicas answers `Lost`, which the controller treats like the silence of a host that is down.

**Still open.** A newly formatted disk releases the replica, by design, and so does another host's disk that has no replica, or no longer has one. The config does not record a replica's disk, so it cannot tell these from a wiped one.

**Cost.** Reads of unconfirmed blocks wait beside such a disk, as they do while the host is down.

**Test.** `moves/retained_replicas`.
