# The fleet simulation, and what it changed

`docs/scale.md` has the method and the current figures. Every figure here is one run with seed 0.

## A second harness

`World` keeps every request and disk mutation for its checks, and its links are plain FIFO queues. At
9,000 volumes the first does not fit, and with the second any 1 MiB chunk ahead of a write would decide
the p99 whatever the throttle does. `fleet` therefore shares only the event queue and a node's inputs. A parallel
simulation was not tried: with 50 µs of lookahead it needs 20,000 barriers for each simulated second.
One thread takes about 4 s of CPU for each simulated second of 600 lightly loaded hosts, and over 100 s
at peak load, with a flat profile. So the load is sampled at 600 hosts, and real at 60.

## The end of a mass outage started a mass replacement

Half the racks were down for twice `replace_delay`, and no replacement started. Then they came back over
3 s, and 60 hosts started **182** replacements: once fewer than a quarter of its peers were down, a node
found the others long overdue. In a real outage the hosts return over many minutes, so this would
have copied up to a quarter of the fleet. Now `replace_delay` also counts from the last time that the node
saw a mass outage: **0** on 24 and on 600 hosts. The cost is that a host that really died in the outage is
replaced one `replace_delay` later.

## Chunk size and maximum rate

60 hosts at 200 writes a second each, with the first throttle. The rebuild is extrapolated from 1 GB.

| Chunk | `max_rate` | Bystander p99 over quiet | Herd healthy after | Rebuild of a host |
|---|---|---|---|---|
| 1 MiB | 300 MiB/s | 1.93 | 6.4 s | 53 min |
| 1 MiB | 500 MiB/s | 2.22 | 4.7 s | 52 min |
| 256 KiB | 300 MiB/s | 1.29 | 6.4 s | 35 min |
| **256 KiB** | **500 MiB/s** | 1.38 | 4.2 s | 25 min |

The wrong guess was that a chunk only has to be short on the link. It also holds the event loop for
0.4 ms and the target's next sync for 1 ms. That alone put the p99 at the limit (2.00 on 600 hosts, and on
60 at peak load), and a higher `max_rate` did nothing for the rebuild, presumably because the throttle backed off from the
latency of its own chunks. On 600 hosts the rebuild went from 26 to 13 min. One resync has one chunk in
flight, so the smaller chunk costs it a little: 249 MB/s on 600 hosts, against 263 MB/s on 60 before. A longer
round trip will cost more. The scrub keeps 1 MiB, because it reads one chunk a tick.

## The throttle on links that are slower than `max_rate`

On real links capped at 500 Mbit/s, bystanders stalled for 675 ms. The throttle started at a quarter of
`max_rate`, which was above the link's rate. It lowered a rate that had nothing to do with what was
being copied, and it raised the rate in an interval in which no write completed, which is what a stall
looks like. Now it starts at `min_rate`, grows by a quarter up to twice the measured copy rate, backs off
from that measured rate, and holds for 1 s after the last completed write.

| Bystander p99 over quiet, and time until healthy | Before | After |
|---|---|---|
| 600 hosts, 10 Gb | 1.77, 5.2 s | 1.61, 7.5 s |
| 60 hosts at peak load, 10 Gb | 1.44, 4.7 s | 1.34, 6.2 s |
| 24 hosts, 2 Gb | 3.7, 6.4 s | 3.0, 7.2 s |
| 24 hosts, 500 Mb | 9.5, 23 s | 7.7, 28 s |

The ramp costs each herd about 2 s, and a rebuild on 600 hosts nothing (16.0 and 16.5 s for 4 GB a volume).
On the real capped links the longest stall was then 295 ms. That is one run on an overloaded machine, and
includes the smaller chunk. The ratio of 2 is still missed on slow links: the floor of 16 MiB/s is a
quarter of 500 Mbit/s, and the throttle watches the mean. `herd.md` has the design that replaced it.

## Full catalog syncs after a restart

A restarted host read the whole catalog before its first report, and started again after any timeout.
600 hosts read 5.8 million keys that way, which is 29 s of the contended store, and one page from each
fills its queue for the whole 3 s timeout. Now a host with a cached catalog reports first, and reads at a
random time within 10 µs × hosts × volumes. All status is true after 12 s, which is the store's limit
for 600 writes. The change came from that arithmetic, and there is no measured figure without it: that run
was stopped unfinished after more than twice the CPU time that the whole scenario now takes.
Saving the sync cursor with the cached catalog would avoid the read altogether. It was not done, because it
changes the cache's format and the detection of a restored store.

## Controls

- One-shot reporting is only a model: 27,000 writes within 3 s, into the same contended queue. 26,850 time
  out. Of the real reporter's 602 writes 399 time out too, but they are applied or retried.
- Without resync admission, the bystanders' p99 was 4.2 times the quiet value (1.9 with it) with 1 MiB
  chunks. The control's limit was first a fixed 4. Smaller chunks help the control too, and it failed that
  limit with 3.2 on 24 hosts. The limit measured the chunk size and not admission, so it was replaced: the
  control must miss the bystanders' target of 2, and the test requires twice the p99 of the run with
  admission. That factor is 2.9 on 60 hosts at peak load, but only 1.8 on 600 hosts at the sampled load.

## The figures of 0.1.0

One run each with seed 0, on 600 hosts unless a row says otherwise.

| Scenario | Figure | Result | Target |
|---|---|---|---|
| `power-loss` | Time to writable, from the start of a majority's processes and the guest's: median, p99, maximum | 1.9, 2.0, 3.9 s | 5 s |
| | Longest write after that | 36 ms | 30 s |
| | The store returns contended: all 600 host records true after | 12 s | 30 s |
| | Store writes of a host in 30 s: mean, maximum | 1.0, 2 | 5 |
| | Control: a model of one-shot reports by each replica, writes that time out | 26,850 of 27,000 | |
| | Creating 9,000 volumes on a healthy store | 1.1 s | 60 s |
| `herd` | 200 hosts return, with 2,776 replicas 64 MiB stale: all healthy after | 17 s | |
| | Time to writable: median, p99, maximum | 1.8, 2.4, 2.9 s | 5 s |
| | Resync bytes over distinct bytes missed | 1.002 | 1.2 |
| | Other volumes: p99 over the quiet p99, longest write | 1.5, 3.0 ms | 2, 100 ms |
| | The same on 60 hosts at peak load | 1.3, 3.5 ms | 2, 100 ms |
| | The same on 24 hosts with links of 2,000 Mbit/s | 1.7, 1.5 ms | 2, 100 ms |
| | The same with 500 Mbit/s | 1.6, 17 ms | 2, 100 ms |
| `unlimited-herd` | Control: that ratio without resync admission, in the same four runs | 3.7, 4.3, 8.9, 28 | |
| `outage` | One rack lost: volumes without a majority, longest write | 0, 2.6 ms | 0, 100 ms |
| | Half the racks lost for twice `replace_delay`, then back: replacements | 0 | 0 |
| `lost-host` | 43 replicas rebuilt, from 42 hosts onto 40, **extrapolated** to 200 GB each | 25 min | 30 min |
| | The same for 38 replicas on 60 hosts at peak load | 28 min | |
| `stale-majority` | Time to writable with one of the two members 100 GB stale | 2.0 s | 5 s |
| `steady` | 1.2 million writes a second for 1 s: median, p99, maximum | 0.48, 0.77, 1.6 ms | p99 10 ms |

| For each host, at 40 writes a second | 600 hosts | 6,000 hosts |
|---|---|---|
| Messages a second | 673 | 700 |
| Event loop iterations a second | 769 | 793 |
| Connections: mean, maximum | 287, 365 | 325, 470 |

## 2,000 hosts on 0.3.0

**The target is missed.** `power-loss` cannot create its 30,000 volumes. The first 10,000 took 11.2 s, in which the hosts listed 16 million keys from a store that lists
1 million a second. The next create got no answer from the store within 3 s. Every host reads every change, so the store's load is hosts times changes. Passing the changes on between hosts would remove that.

`steady` and `stale-majority` were stopped unfinished after 6 and 19 CPU minutes on a busy machine, so a flat cost for each host is not shown for this version.
A broadcast name check is not flat by design: when every guest opens its volume, each host decodes every name about 16 times.
