# The fleet on separate machines

`docs/scale.md` has the set-up and the current figures.

## Growing

At a mean of 2,000 writes a second for each host, 10 hosts did 20,200 and 30 did 60,000. On one of the 10,
the node took 36% of a core, the tunnel and the machine's own agent 58%, and 14% of all CPU time was stolen,
so latency at that rate describes the machines. On 10 hosts a partition, a disk capped at 20 operations a
second, and the power loss of one, two and all hosts gave no error and no wrong block. The capped disk
caused no stall over 90 ms.

## The restart took 25 s

30 hosts were writable 2.6 s after a power loss, and the simulator gave 3.9 s for 600. The real 600:

| Build | Time to the first write: median, p99, maximum | A killed rack's guests, after its restart (median) |
|---|---|---|
| P-384 certificates and key exchange | 12.9, 19.3, 24.7 s | 5.5 s |
| P-256 certificates | 6.0, 8.2, 13.3 s | 3.3 s |
| Also no P-384 key exchange | 4.1, 5.8, 7.2 s | 1.5 s |

Other commits lie between the builds, and the last ran on other machines.

Wrong guesses, in order: the tunnels are slow after an idle period (but one node restarted alone took 4.9 s
too); the listen backlog overflows (no drops); name lookups are serial (0.4 ms each). A profile of that one
node showed three quarters of its time in ring's portable big-number code. P-384 was the certificate
library's default, and a host has about 290 connections. Neither the simulator, which charges nothing for
a handshake, nor 30 hosts could show it.

In the second run the 15 volumes over 10 s were all on one machine, whose median write latency was already
175 ms, thirty times the others', before the power loss.

## Creating got four times slower

9,000 creates took 21 and 19 s in the first two runs and 84 s in the third. In between, each wave of 256
creates gained a survey of all hosts, which keeps names unique when the store is restored from a backup.
That is the likely cause, not confirmed. With a survey that asks only for the new names, the next run took 15 s.

## The independent recorder

Five hosts, the store without power throughout: a partition, a capped disk together with a paused host, a
power loss followed by a wipe, the power loss of two hosts during moves, then of all. 596,673 requests
passed the checker, and the longest wait outside the outages was 1.5 s. A first attempt failed because
four nodes did not start again. The test had edited their config without syncing it, and a second attempt
with only the last fault showed that the power loss empties that file.

## Whose stalls they were

The third run left stalls of up to 571 ms under faults, 4.1 s at 30 hosts, and 4.1 s to writable unexplained.
`probe.py` now records each machine's scheduler, disk and network stalls, and the schedule has a control without
faults. The machines have three cores instead of two, so the runs are not comparable with the earlier ones.

| Run | Volumes over 100 ms with faults, and the longest stall | The same in the control | Not beside a probe's stall |
|---|---|---|---|
| 30 hosts | 28 of 375, 254 ms | 32 of 450, 358 ms | 0 |
| 30 other hosts | 2 of 375, 102 ms | 0, 91 ms | 0 |
| 600 hosts | 144 of 8,520, 451 ms | 275 of 9,000, 737 ms | 0 |

No stall of the product was found, and the faults add none that can be seen above the machines' own. In the first run
a stall of 2.6 s at peak load hit all 15 volumes of one machine, whose probe had 990 slow echoes against about 55 on the
others. The earlier 4.1 s was not reproduced, and looks the same. At the peak rate on 600 hosts, 63 of 454 long stalls
(up to 301 ms) were beside no stall of a probe, and are not traced. The first load has no probe.

Another run on 30 hosts passed its checks, but its figures are unusable: each host rounded the start time itself,
and six started 20 s late.

## Time to writable

On 30 hosts the median was 1.5 s, of which the start of the process took 1.1 s. A profile put nearly all of that in
the first touch of the 256 MiB buffer into which recovery read the WAL. With only the live frames copied, the start
took 0.2 to 0.95 s and the median was 1.0 s.

On 600 hosts the median fell from 4.1 to 1.2 s. That combines this change, fewer handshakes, a third core, and tunnels
that the probe opened before the nodes started. Their shares were not measured. The two machines that missed 5 s took
3.5 s to start the process, against a median of 0.55 s, and their write latency was 6 to 8 times the median before.

## An attainable load

With 16 requests in flight and 35 ms each, a volume does 460 a second, and the busiest is offered 900. A flatter
distribution over the volumes would have been an easier workload, so the depth went to 64 instead. The fleet then did
1,192,900 of 1,200,000 a second, against 1,123,000 on two cores.
