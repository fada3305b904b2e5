# The storm and the herd on one machine

## Problem

The simulator charges nothing for TLS, process starts or the kernel. `benchmarks/one_machine` runs
the same events with real processes and real etcd. Every figure here is one run on a 32-core VM whose
load average from other jobs was 65 to 300, so only CPU seconds and large ratios mean much.

## Handshakes were most of a restart

Thirty nodes took 7 to 11 s to become writable. The first guess was the disk; tmpfs changed nothing.
The second was "only the other jobs": `/proc/PID/schedstat` showed 1 s on a core and 8 s in the run
queue. That was true, and hid the cause. Pinned to two cores, 50 nodes with 150 volumes spent about
50 CPU seconds on a restart, and `perf` put 80% of it in ring's portable P-384 code. Nobody had chosen
P-384: it is the default of rcgen's `KeyPair::generate`, and the first key exchange group of rustls's
ring provider. The slow handshakes then timed out after 5 s and were repeated.

| 50 nodes, 150 volumes, 2 cores | Median CPU of a node until all were healthy | Longest time to writable |
|---|---|---|
| P-384 certificates and key exchange (2 runs) | 0.94, 1.19 s | 26.6, 30.8 s |
| P-256 certificates | 0.32 s | 7.9 s |
| And X25519 first, which had no effect | 0.28 s | 6.6 s |
| The same without polling `qvol status` | 0.29 s | 6.7 s |

The last row refutes the guess that the script's own polling was the rest. A second profile still showed
P-384, and so did `openssl s_client`: a rustls server ranks the groups itself, whatever the provider's
order. Removing the group took a debug build with 100 volumes from 0.35 s of CPU and 8.2 s to 0.11 s and
2.1 s. Ed25519 certificates were
not tried, because the NBD clients were tested with ECDSA. Existing P-384 certificates keep working.

## Running hosts shown as unreachable

With 600 empty nodes, `qvol status` showed 491 as unreachable, and `qvol dev up` gave up after 180 s.

- The answering node made 600 handshakes inside a fixed 1 s timeout. A longer timeout would slow every
  report while a host is dead. The survey now continues while answers arrive at most 0.5 s apart, for
  up to 4 s.
- A host with fewer than four peers greeted a random host every 2 s: 300 handshakes a second in the
  fleet, and 30,000 idle connections. The interval is now 50 ms for each host, and at least 2 s.

With both changes and P-256, `dev up` took 18 s. Their separate gains were not measured.

## 600 nodes did not fit beside the other jobs

This was before the P-384 key exchange was removed. The scheduler's autogroups left the 600 nodes about 3 cores: a node had run for 0.4 s and waited for
27 s. `volume create` made 4,814 of 9,000 volumes before its 90 s timeout. An idle node with 45 replicas
takes about 2% of a core in a fleet of 100, which misses the target of 1%; 600 would need at least 13
cores to stand still. At 100 nodes the data verified, but the run failed the 10 s promise with 19.4 s, of
which the median node spent 18 s in the run queue. The limit was left alone. Without P-384, and at a load average of 66
instead of 186, the same run took 1.3 s.

The test suite's run has 3 volumes for each node, not 15, so that it fits on two cores. It failed there
before the handshake fix, and took 6.6 s after its first part. It was cut to 2 for a while, which a second
reader rejected as a weaker test.

## 600 nodes on an idle machine: failed

One run of `storm.py` with its defaults, with a release build of `5d8a90e`, on a VM with 32 cores and
125 GiB that ran nothing else. It exited with 1 after 65 s, and was not repeated.

| Step | Result |
|---|---|
| Start 600 nodes in 20 racks | 5.65 s |
| Create 9,000 volumes | 16.82 s |
| Write to every volume, and read back | Failed on 2 of 9,000 volumes |
| Kill, restart, move replicas, return the store | Not reached |

`bench` named one of the two: node593 refused the export `vm-8882` with NBD option error 6, "no reachable
host has a volume of this name", although `volume create` had returned. The load average was 636 at the
end. The node logs were not kept, so the cause is not established. The code allows this one: when the frontend's
catalog lacks a name and no host reports it within `QUERY_TIMEOUT`, `node/lookup.rs` answers `UnknownVolume`,
even though hosts have not answered yet. A guest that starts at that moment fails to open its disk.

## Making 600 nodes pass

600 nodes on 32 cores have 0.53 CPU seconds each for the promised 10 s. Each row ran on a fresh VM that ran nothing
else, and has the changes of the rows above it, and whatever else had reached main.

| Change | Connections made per node | CPU of the median node | Time to writable: median, maximum |
|---|---|---|---|
| [Lookups](name-lookups.md) and [idle leases](idle-leases.md) after 3 s, under `perf` | not counted | 0.91 s | 12.7, 17.1 s |
| Fewer sweeps, no duplicates in a queue without a link, idle after 0.5 s, a faster start of the storage engine | 320 | 0.85 s | 10.6, 14.7 s |
| The lower id dials, and no handover in the first 10 s. The VM's cores waited 1,006 s for its host | 168 | 2.24 s | 30.3, 32.9 s |
| The same on a VM whose cores waited 1 to 4 s, three runs | not counted | 0.57, 0.55, 0.55 s | 5.9, 8.1 s; 5.8, 7.3 s; 6.9, 7.6 s |

- The cluster had 158 connections for each node before the kill. In the second row a restart made twice as many, and TLS was 29% of
  the samples in its first 8 s. Handshakes that timed out after 5 s were repeated.
- The first guess was the sweep: each volume whose hosts were slow dialed two random hosts every 250 ms. Limiting it
  left 320 connections. Halving them took the third row's two changes, which were not measured apart.
- The first version of the sweep's startup grace also covered volumes that were already attached, and failed a scenario.
  The second was 10 s in any cluster, and two simulator seeds broke P4 with it. It now grows with the number of hosts.
- The third row is a real limit. With too little CPU and a slow disk, most volumes failed over twice or more, and each
  node kept sending 1,400 TCP segments a second: retransmissions and leases do not back off under overload.
- Not tried: naming the dialer in the ClientHello, which would remove every duplicate dial, and caching verified chains.

## Choices in the scripts

- A restart changes no host's report, so a store that was true before would be true at once. The storm
  moves replicas while etcd is down, then compares etcd's own keys with the hosts' answers.
- Time to writable counts from the later of two forks: the second replica's node and the guest's.
- `bench` has a fixed duration and a resync does not, so the herd measures consecutive 1 s windows.
  The gaps between them, in which `bench` starts and reads back, are not measured.
- Four sources serve six stale hosts, so that the sources' links, which the bystanders use, saturate.

## The herd

`herd.md` continues this, on an idle machine and with one p99 over the whole resync.

500 Mbit/s links with a 50 ms queue, 1,152 MiB missed, data on tmpfs. The p99 is the median window's.

| Throttle | Admission | Quiet p99 | p99 during the resync | Longest stall | Resync |
|---|---|---|---|---|---|
| Starts at a quarter of `resync_max_rate` | default | 33 ms | 127 ms | 675 ms | 15.5 s |
| | off | 20 ms | 259 ms | 1,007 ms | 10.3 s |
| Starts at `resync_min_rate` | default | 40, 59, 3 ms | 62, 83, 22 ms | 660, 355, 208 ms | 14.2, 14.4, 11.7 s |
| | off | 7, 15, 5 ms | 62, 62, 197 ms | 314, 417, 865 ms | 6.9, 7.7, 10.6 s |

The first two pairs of the later throttle ran beside storm runs, and show no gain. In the third, whose
quiet values agree, admission cuts the p99 ninefold, but leaves it at 7 times the quiet value: the
targets are missed on links this slow. Resync bytes were 1.000 to 1.019 times the distinct bytes missed.

## Repeated after the takeover fix

`fd59f6e` and `ea5ccb3` alternated on an idle VM. The old build failed all three runs at its first load, with 3, 8 and
15 volumes refused as unknown. The new one passed all three, with a longest time to writable of 9.8, 9.3 and 8.0 s,
against 7.3 to 8.1 s for `89d14bc` on another VM. In the first two, the VM waited 33 and 39 CPU seconds for its host,
and in the third 5. The promise has little margin at 5% of a core for each node.

## All nodes at one instant

2644b47 failed the storm with 27.2 s, where 0.2.0 passed with 5.6 s, which looked like a regression. But 0.2.0's nodes had started over 22 s and the new ones
within 3.2 s, and each volume counts from its own nodes' start. `--at-once` removes that difference. Three alternating runs on an idle VM, stopped after the
first verification; the second pair ran under `perf`, and in its second run the VM waited 200 s for its host:

| | 0.2.0 | 2b38541 |
|---|---|---|
| Time to writable: maximum | 27.8, 22.9, 23.9 s | 21.6, 41.7, 23.2 s |
| Median | 20.0, 16.8, 18.6 s | 12.8, 19.1, 12.7 s |
| Healthy after | 36.2, 28.8, 30.8 s | 27.6, 45.6, 26.2 s |
| CPU of the median node | 1.71, 1.33, 1.45 s | 1.26, 2.13, 1.24 s |

So both fail, and 0.2.0's [passes](bugs/fleet-collapses-when-short-of-cpu.md#three-whole-runs) came from its slow start. A limit of 10 s leaves a node 0.53 s of CPU.

- The gateway's thread has 77% of the samples in the first 15 s. Eight CBOR and UTF-8 functions have 11%, and the allocator 9%. The broadcasts of searches
  are among the few named callers; an id is encoded as an array of integers, one call for each byte.
- 9,000 volumes had 12,500 failovers and 10,000 handovers. Half of the failovers were done after 8 s, and the last after 22 s.
- In one run, 2,300 dials ended with no handshake within 5 s, and were repeated.

## The figures of 0.1.0

Three runs each. The storm ran on an idle VM with 32 cores, without `--at-once`. The herd ran on one with 8 cores, with the data on tmpfs.

| Storm: 600 nodes, 9,000 volumes | Three runs | Target |
|---|---|---|
| Creating the volumes | 6.8, 7.2, 6.7 s | 60 s |
| Time to writable, median | 6.7, 6.5, 5.8 s | |
| Time to writable, maximum | 9.8, 9.3, 8.0 s | Promise 10 s. Target 5 s, **missed** |
| The median node meanwhile: on a core, waiting for one | 0.56 to 0.75 s, 7.8 to 11.6 s | |
| Longest stall after that | 3.9, 3.9, 1.1 s | 30 s |
| Blocks verified; none was wrong | 30,301, 38,848, 34,742 | |
| `status` and `volume list` with the store down, at most | 0.17 and 0.25 s | 2 s |
| The store is current, after the lock storm's end | 12.8, 14.0, 12.8 s | 30 s |
| Store writes of a host: p99, maximum | 1, 7 | 5, **missed** by the maximum |
| An idle node's share of a core: median, p99 | 0.8 to 1.0%, 1.6% | 1%, **missed** by the p99 |
| An idle node's memory: median, maximum | 23, 46 MiB | 64 MiB |

| Herd | Default admission | Control: admission off | Target |
|---|---|---|---|
| Other volumes' p99, quiet | 3.8, 3.5, 2.4 ms | 3.7, 1.8, 2.4 ms | |
| The same over the whole resync | 7.9, 3.8, 4.7 ms | 49, 50, 58 ms | Twice the quiet value, **missed** in the first run (2.1 times) |
| Their longest stall | 26, 28, 10 ms | 62, 69, 67 ms | 100 ms |
| Time to writable on the returning hosts, maximum | 0.09, 0.08, 0.07 s | 0.07, 0.09, 0.11 s | 5 s |
| Duration of the resync | 16.0, 15.5, 17.4 s | 6.3, 6.4, 5.4 s | |
| Resync bytes over distinct bytes missed | 1.004, 1.002, 1.000 | 1.024, 1.023, 1.000 | 1.2 |
