# Design journal

Each entry records one decision or investigation: the problem, the options, and what was measured. Entries describe the code of their time, and
the [manual](../README.md#documentation) describes the present.

[`bugs/`](bugs) has one entry for each bug, named after its symptom, with its cause, fix and test. Search it by subject or by test, as in
`git grep -il tombstone journal/bugs`. [Known issues](../README.md#known-issues) lists the open bugs.

## Protocol

- [The shape of the protocol core](protocol-core.md)
- [Prior art on in-band reconfiguration and fencing](prior-art.md)
- [Splitting the node into a gateway and shards](gateway-and-shard.md)
- [Commands that arrive late](late-commands.md)
- [Deferring the third copy](third-copy.md)
- [Controllers in `qvol attach`, and early failover](controllers-in-attach.md)
- [The cost of an idle node](idle-leases.md)
- [Closing the known limits](known-limits.md)

## The writer role and NBD

- [The writer role belongs to a client](writer-role.md)
- [Identifying a client from its socket](client-identity.md)
- [Two writers with one `NAME@ID`, and more readers than records](shared-tool-ids.md)
- [One writer, with declared migrations](declared-migrations.md)
- [Declaring a migration from a hypervisor](declaring-migrations.md)
- [The guest test failed now and then after a live migration](guest-memory-after-migration.md)
- [Late writes are ordered by connection numbers, not by probing sockets](connection-groups.md)
- [Late writes of a closed TCP connection](late-tcp-writes.md)
- [Serving NBD clients: closed connections and memory](nbd-clients.md)

## Storage

- [Storage: apply in place, or keep a log](storage-layout.md)
- [The mapped layout](mapped-layout.md)
- [The engine's CPU, and its costs at 9 TB](engine-at-real-size.md)
- [Small overwrites are appended in a burst, and rewritten later](appended-overwrites.md)
- [Storage: checkpoints without deadlock or stalls](storage-checkpoints.md)
- [A checkpoint spills long tails to the data files](spilled-tails.md)
- [Storage: io_uring or threads, and direct I/O or the page cache](storage-io-backend.md)
- [Storage: writing large entries once](storage-large-writes.md)
- [Storage: scattered first writes into thin volumes](storage-thin-writes.md)
- [A durable write waits for the flushes that overlap it](overlapping-flushes.md)
- [Leaks are collected in the background](leak-collector.md)
- [Importing the sparse layout online](online-import.md)
- [Several disks on a host](several-disks.md)
- [Raw block devices as disks](raw-devices.md)

## Damage and rollbacks

- [Telling a damaged WAL batch from a torn one](wal-stamps.md)
- [Evidence of a rollback describes votes](cohorts.md)
- [Noticing a restored or copied data directory](restored-directories.md)
- [Replicas in doubt, and rollbacks that are found late](late-rollbacks.md)
- [Noticing an old file of a replica, and surviving I/O errors](old-replica-files.md)
- [An unreadable table page and the other volumes](unreadable-tables.md)
- [A failed write means absence, never doubt](failed-writes-mean-absence.md)
- [The data files are in an immutable directory](pinned-directory.md)

## Snapshots and clones

- [The protocol of snapshots](snapshot-protocol.md)
- [Snapshot layers in one tree](snapshot-layers.md)
- [Backups through QEMU's tools](snapshot-backups.md)
- [Clones on images](clones.md)
- [Images: how a snapshot reaches the disks of its clones](images.md)

## Catalog and names

- [The catalog](catalog.md)
- [What a catalog change costs each host](catalog-changes.md)
- [One policy record for drains, removals and revocations](cluster-policy.md)
- [The cluster view: ask the hosts, not the store](cluster-view.md)
- [Finding a volume whose hints are all wrong](finding-volumes.md)
- [Deciding that a name does not exist](name-lookups.md)
- [A name is given on evidence, and its loss is stored with the volume](name-owners.md)
- [A generated name needs no store](creates-without-the-store.md)
- [Creating thousands of volumes](bulk-creates.md)
- [A name means one volume](one-volume-per-name.md)
- [Forgetting deleted volumes](tombstones.md)

## Network

- [Peer links](transport.md)
- [Wire 5: a format that can grow](wire-5.md)
- [Choosing a route by the data that it completes](path-selection.md)
- [Sharing links and threads](link-scheduling.md)

## Flow control and timeouts

- [Fair queues at the shard, and credit](flow-control.md)
- [When to skip a member](backpressure.md)
- [A slow member is treated as a dead one](slow-members.md)
- [One scheduler for the device](device-scheduler.md)
- [One latency estimator for each peer](latency-estimator.md)
- [Retries and hedges under overload](overload.md)
- [Resync beside guests on slow links](herd.md)
- [Rate limits and each volume's load](rate-limits.md)
- [A volume's guest and writers have a share of their own](writer-share.md)

## CPU and memory

- [What one write costs, beside the least that it can](write-cost.md)
- [A thread for the gateway and for each shard](threads.md)
- [One thread for both, under light load](shared-thread.md)
- [Using more cores for one host's guests](io-threads.md)
- [CPU and latency of the data path, outside the storage engine](data-path.md)
- [The controller's CPU](controller-cpu.md)
- [The shard's CPU](shard-cpu.md)
- [CPU of the NBD frontend, and the slowest kinds of request](frontend-cpu.md)
- [Reads, partial writes and a node's memory](read-path.md)
- [A node's memory budget](memory-budget.md)
- [Polling for a serial writer](busy-polling.md)
- [The package's optimized build](optimized-build.md)
- [Scheduling beside busy VMs](busy-cores.md)

## Operations

- [One shared config, joining, and formatting](config-and-joining.md)
- [What a certificate may do, and when it stops](access.md)
- [Tenants: ids in certificates and frontends, and quotas without the store](tenants.md)
- [The planned restart](planned-restart.md)
- [Spreading a burst of new volumes](placement.md)
- [Rebalancing](rebalancing.md)
- [The cost of `ok-to-stop`](ok-to-stop.md)
- [The rate of a rebuild](rebuild-rate.md)
- [The local cluster: addresses, processes and readiness](local-cluster.md)

## Measurements

- [The baseline](baseline.md)
- [Stalls under faults](stalls.md)
- [Stalls on a loaded fleet](fleet-stalls.md)
- [The slowest requests](stall-tails.md)
- [The isolation benchmark, and version 0.1.0 on it](isolation.md)
- [Rows on thin volumes, and version 0.1.0 on them](real-size-rows.md)
- [What the fixes of 0.2.0 cost against 63c5d30](cost-of-fixes.md)
- [What the fixes cost against 011c162](cost-against-0.3.0.md)
- [The comparison with other systems](peer-comparison.md)
- [The comparison's full runs](peer-results.md)
- [Figures of earlier versions](earlier-figures.md)
- [The fleet simulation, and what it changed](fleet-simulation.md)
- [The storm and the herd on one machine](one-machine-fleet.md)
- [Less work in a restart of the whole fleet](restart-storm.md)
- [Hosts with 10,000 replicas](dense-hosts.md)
- [Name checks and searches in a restart](name-checks-in-a-restart.md)
- [Hosts with thousands of replicas](dense-hosts.md)
- [The fleet on separate machines](separate-machines.md)
- [Where the time goes at full size](where-the-time-goes.md)

## Testing

- [The simulator](simulator.md)
- [Model checking the real state machines](model-checking.md)
- [Checking what clients saw](history-checking.md)
- [The fault suite on real processes](fault-suite.md)
- [One suite for the bugs that real processes showed](regression-suite.md)
- [One pool for all tests](test-pool.md)
- [Repeating the Rust tests that use a clock](repeated-rust-tests.md)
- [The independent audit](audit.md)
- [Audit scenarios that can fail](audit-scenarios.md)
- [Review against outside sources, and fuzzing](review.md)
- [Verdicts on changed tests](changed-tests.md)
- [Suspected losses that held](suspected-losses.md)
- [Four tests that a review called too lenient](review-of-four-lenient-tests.md)
