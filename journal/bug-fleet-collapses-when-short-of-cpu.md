# A fleet that is short of CPU collapses

Found by independent model-run tests of the network, and by `benchmarks/one_machine/storm.py`. **Partly fixed.**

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

## The unchanged script has not passed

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

## Cost

Wire version 3. On a starved host a retransmission waits up to 0.4 s longer, a search round and a trial of a slow path up to 8 s, and each hop of a search up to 1 s. So there a search for
a rival of a name can end after the handshake that waited for it. A paused peer no longer counts as impaired between two hosts.
