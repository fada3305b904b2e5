# A fleet that is short of CPU collapses

Found by independent model-run tests of the network, and by `benchmarks/one_machine/storm.py`. **Fixed for 600 nodes on an idle machine, with little margin.** The small case can still fail.

With 600 nodes on 32 cores, 63c5d30 could not create its 9,000 volumes. With 200 nodes a restart took 10.2 s, against 2.5 s for 0.1.0.

## Causes

Each reaction to slowness made more work.

1. **Probes.** A late echo of a busy peer started trials of up to eight TLS connections. Noise chose relays, and each relayed link then carried an
   echo every 50 ms. A wait was also timed from the start of the iteration, so a preempted thread saw a stall that never was.
2. **Echoes.** The kernel's round trip includes delayed acknowledgements, so many heartbeats drew an echo (by reading).
3. **Searches.** With the probes off the fleet still never finished its first load, and the top of the profile was the encoding and decoding of broadcasts.
   Each host decodes each broadcast once for each of 16 neighbors, and every lookup that took 0.3 s searched.
4. **Retransmissions** from 20 ms on, over connections that had lost nothing.

## Fix

Each thread measures how late its timer fires, its *scheduling delay*. That is zero with CPU to spare. Echo thresholds, trials of slow paths, search rounds and
retransmissions yield to it. A late echo between two hosts is only `Slow`, because one of the two kernels sees each loss. In a mass outage, a starved node sends half its leases.

Tests: `busy_peer_is_not_impaired`, `starved_thread_drops_early_retransmissions`, `a_starved_node_probes_seldom_and_leaves_a_slow_path_after_two_trials` and
`starved_host_in_a_searching_fleet_broadcasts_seldom_and_drops_no_target`. The halved leases have no test of their own.

## Experiments

One run each, on fresh 32-core VMs of varying speed, with instrumented builds and a copy of the script that ends after the restart.

| Build | Creating | Starting every node again | Writable: median, maximum |
|---|---|---|---|
| 0.1.0, under `perf` | 8.1 s | 1.7 s | 7.2, 10.1 s |
| 63c5d30 without probes | 18.5 s | The first load had not ended after 112 s | |
| A: echoes and searches yield | 11.0 s | 24 s | 4.6, 15.5 s |
| A, and the protocol's clock up to three times slower | 12.8 s | 19 s | 3.6, 6.8 s |
| B: A, fewer trials, and no retransmission within 1 s | 15.6 s | 31 s | 3.6, 10.2 s |
| B with slower ticks | 14.5 s | 33 s | 3.8, 12.6 s |
| C: B, and redials 2 s later | 14.8 s | 27 s | 3.6, 12.1 s |
| C, on a VM that lost 1,720 CPU seconds to its host | 17.0 s | 53 s | Timed out |
| C, and half the leases whenever starved | 15.3 s | 26 s | 3.3, 11.5 s |
| The same with slower ticks | 15.0 s | 27 s | 3.4, 9.9 s |
| **Chosen:** B with 0.4 s, slower forwarding, and half the leases in a mass outage | 14.4 s | 25 s | 3.9, 9.0 s |
| The same with slower ticks, and no handover to a node in its first 10 s | 19.2 s | 24 s | 3.4, 9.1 s |
| And the slower clock | 16.2 s | 14 s | 4.1, 7.5 s |

- Halving the leases whenever starved failed `a_starved_cpu_causes_no_takeover`. The slower clock gains most, but would let a starved host's idle leases lapse.
- The later redials were undone: a starting host leaves the dialing to the lower id, so it waited for them.
- The times to writable flatter the new code. The first nodes saturate the machine, so the last start 25 s later, and each volume counts from its own majority.
  All were healthy after 29 s, against 16 s for 0.1.0.

## The unchanged script did not pass with that

The only whole runs alternated on a VM whose cores waited for its host. Each was ended after 215 s. Both versions failed all three.

| Build | CPU seconds lost to the host | Creating | Then |
|---|---|---|---|
| 0.1.0 | 3,056 | 34 s | Timed out in the first load |
| c2d1423 | 3,084 | 90 s | Timed out in the first load |
| 0.1.0 | 1,854 | 13 s | First load 66 s. Timed out after the restart |
| c2d1423 | 1,554 | 23 s | First load 98 s. Timed out before every node had restarted |
| 0.1.0 | 868 | 12 s | First load 37 s. Writable after 60 s |
| c2d1423 | 473 | 21 s | 2,302 volumes failed the first load, the first with no reply for 60 s |

So the new code still needs more CPU than 0.1.0, and the last row suggests that it can still collapse. Its cause was not traced. The profile is flat, and mostly the cost of
packets. Left to try: leases that state their own duration, so that a starved node can slow its whole clock; and whether the 5 s timeouts of handshakes and echoes feed an overload.

## Smaller fleets

`storm.py` under `taskset`, on a machine with a load average of 60 to 150, which was higher in the old build's runs. 63c5d30 is a release build, and the fixed code a debug build.

| Nodes, cores | 63c5d30: writable after | Route changes | Fixed: writable after | Route changes |
|---|---|---|---|---|
| 19, 1 | Failed earlier; 17.7, 10.5 s | 29, 565, 207 | 8.2, 6.2, 7.2 s | 0 |
| 38, 2 | Failed earlier, three times | 146, 125, 36 | **10.8**, 8.0, 8.7 s | 0 |
| 50, 2 | Failed earlier, three times | 28, 167, 76 | **17.6, 16.5, 13.3 s** | 0 |

None is in CI yet, because none has been shown to pass reliably. The first is the candidate, and needs repeated runs on a quiet machine.

## The second attempt: an overloaded mode

Counters in an instrumented build showed that periodic messages alone saturate the machine. In the first load, each node sent 150 leases, 147 reports and 125 heartbeats a
second to about 160 peers, nearly each in its own packet, and has 53 ms of CPU a second. A packet cost about 90 µs. Each query for a volume also cut an idle lease short, which cost three more
packets, and each refused dial computed a key share. With 50 nodes, 57e7f63 took twice the CPU of 0.1.0, a third of it on the shard's thread.

A host with 16 peers and a scheduling delay of 3 ms is now *overloaded* for 10 s. [The manual](../../docs/timeouts.md#overloaded-hosts) lists what it leaves out. That replaces the halved
leases of a mass outage. After a pause, a round serves several turns of idle leases, which could otherwise expire. A dial starts its handshake only once TCP has connected.

Tests: `overloaded_hosts` in `qvol-sim`. They were not run against the old code.

One run each, instrumented, on 32-core VMs. All but one were to end after the restart.

| Build | CPU seconds lost to the host | First load | Starting every node again | Writable: median, maximum |
|---|---|---|---|---|
| Unfixed | 179 | 59 s | Ended at 90 s | |
| No trials, slower ticks | 69 | 32 s | 26 s | Ended at 90 s |
| And no searches | 115 | 30 s | 24 s | Ended at 90 s |
| No trials, slower ticks, halved leases | 362 | No output in 150 s | | |
| Idle leases and fewer heartbeats, ticks of 250 ms | 72 | 20 s | 25 s | 3.5, 9.3 s |
| Ticks of 100 ms | 9 | 18 s | 23 s | 3.0, 8.1 s |
| Ticks of 125 ms, less maintenance, with costly CPU timers | 164 | 25 s | 32 s | 4.5, **15.0 s** |
| The same with redials after up to 5 s (not kept) | 21 | 18 s | 24 s | 4.1, **12.7 s** |
| No timers. Queries cut no lease, and a refused dial has no key share | 181 | 20 s | 26 s | 3.2, 9.9 s |
| The same with retransmissions after 0.8 s (not kept) | 90 | 19 s | 24 s | 3.0, 9.6 s |
| The same with the later redials (not kept) | 52 | 16 s | 24 s | 3.4, 9.3 s |
| With 35f2edf, twice | 142, 23 | 17, 15 s | 58, 9 s | Ended at 130 s |
| And an empty `nbd-connections` is saved | 2 | | 19 s | 2.6, 7.0 s |

35f2edf read `/proc/net/tcp` at each start of a host that had never had a TCP client, and two thirds of the machine's time went to the kernel. Now only a first start does
(`start_without_connections_saves_an_empty_file`). In the last run, a handover preceded the first write of five of nine slow volumes, so an overloaded controller now waits 8 s for it.

### Three whole runs

The unchanged script, alternating on one VM. 0.2.0 is 5c4c289 with the later commits up to that change.

| | dd0c486 | 0.2.0 |
|---|---|---|
| Result | **Failed**, passed, passed | Passed, passed, passed |
| CPU seconds lost to the host | 68, 44, 25 | 52, 16, 126 |
| Starting 600 new nodes | 3.7, 7.3, 4.8 s | 29, 32, 37 s |
| Creating the volumes | 7.7, 6.9, 7.0 s | 19, 12, 15 s |
| First load | 13, 12, 11 s | 19, 14, 19 s |
| Starting every node again | 1.6, 1.7, 2.0 s | 24, 20, 23 s |
| Then until all is healthy | 19, 13, 21 s | 7.5, 6.9, 6.5 s |
| Writable, median | 7.5, 6.8, 8.2 s | 3.0, 2.6, 2.8 s |
| Writable, maximum | 12.6, 9.0, 9.8 s | 9.2, 7.0, 8.3 s |
| Longest stall after that | 4.5, 2.5, 7.0 s | 0.4, 0.2, 0.3 s |
| The median node's CPU until healthy | 0.87, 0.64, 0.96 s | 1.37, 1.13, 1.27 s |
| An idle node's share of a core | 1.0% | 2.0% |

Three more alternating runs, of 889b0ce, passed too. The maxima to writable were 7.0, 6.8 and 9.9 s, against 8.8, 9.1 and 8.6 s of dd0c486. Starting every node took 20 to 21 s
against 1.5 to 1.7 s, and all was healthy 5.7, 3.1 and 7.3 s later, against 8.8, 13.4 and 11.5 s. Moving 300 replicas took 7.8 s against 1.5 to 1.8 s.

Three of e5dd755 passed with 6.5, 7.1 and 6.6 s, against 9.2, 8.4 and 8.1 s. Starting every node took 19 to 21 s against under 2 s, and all was healthy
4.5, 2.3 and 6.0 s later, against 12.6, 7.8 and 7.8 s.

The times to writable still flatter 0.2.0, whose nodes start over 20 s. It still needs more CPU than 0.1.0.

`overload.restart_storm_on_two_cores` stays an expected failure. On two cores shared with other work, the fixed code took 7.3 and 8.0 s. A build that read `/proc/net/tcp` at each start took
26, 32, 21, 26 and 30 s. One that no longer does took 9.9, 7.2 and 7.0 s, at a load average of about 130. 57e7f63 took 8.2 s in one run, so that case does not tell the two versions apart.

## Cost

An overloaded host that freezes is replaced up to 2 s later (3.5 s was measured), its witnesses are up to 4 s old, and [repeated pauses](repeated-pauses-cause-takeover-loop.md) probably cause more takeovers.

Wire version 3. On a starved host a retransmission waits up to 0.4 s longer, a search round and a trial of a slow path up to 8 s, and each hop of a search up to 1 s. So there a search for
a rival of a name can end after the handshake that waited for it. A paused peer no longer counts as impaired between two hosts.
