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
That is the likely cause, not confirmed. Larger waves, or a survey that asks only for the new names, have
not been tried.

## The independent recorder

Five hosts, the store without power throughout: a partition, a capped disk together with a paused host, a
power loss followed by a wipe, the power loss of two hosts during moves, then of all. 596,673 requests
passed the checker, and the longest wait outside the outages was 1.5 s. A first attempt failed because
four nodes did not start again. The test had edited their config without syncing it, and a second attempt
with only the last fault showed that the power loss empties that file.

## Open

- At the highest rate the busiest volume of a busy host falls behind for good. With 16 requests in flight
  and 35 ms each, a volume does 460 a second, and is offered up to 900.
- The stalls over 100 ms under faults were not traced. In the first two runs a few hosts had such stalls in
  every second, also before the first fault.
