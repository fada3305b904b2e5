# Choosing a route by the data that it completes

## Problem

A path that dropped large frames stalled a guest for the whole fault while status said `healthy`: heartbeats and statuses are small,
and they refreshed every timer. A host with no direct path to a majority waited too, though other hosts reached both sides. The only
relay was a member that forwarded a frontend's messages, which does nothing for a controller.

## Design

Detection is cheap and may be wrong. The decision is a measurement, and is made by `PathSelector`, which has no I/O, so the simulator runs it.

| Question | Options | Choice |
|---|---|---|
| What shows a fault | The per-peer estimator's timeouts; a ping after each write; `TCP_INFO` | `TCP_INFO`. The estimator is late whenever a disk or a CPU is, and knows only controllers' exchanges. With about 100 peers and little batching, a ping for each write would add a packet to most. The kernel's acknowledgements cost nothing and ignore a busy process. Echoes remain for a relay's second hop and for frontends, which cannot be dialed |
| Where samples travel | On the control link; on their own connections | Their own, because a lost sample blocks everything behind it. Only the idle sample uses the control link, where that block is the symptom |
| What a relay forwards | Messages; the TLS stream | The stream. No host vouches for another, and the protocol sees only a reconnection |
| How both ends agree | Each alone; a versioned route in the hello | The versioned route. Alone, one end returns to the direct path and the other pulls it back. Only the end that chose the relay may leave it, or a one-way firewall oscillates |

The first two rows were decided by reasoning, and the alternatives were not built.

## What failed

- **Probes of 32 samples of 64 KiB did not see 5% loss.** TCP repairs a loss among several packets within milliseconds, so many probes
  passed. With loss on all paths of a host, its routes changed 9 times in 4 s and the controller stayed. A lone packet waits 200 ms for its
  timer, so each sample is now followed by seven empty echoes.
- **Always probing the current route a second time** gave waits of 558 and 561 ms on a loaded machine. A stall that the kernel still
  reports after the winner's probe is as good a proof. With that and the shorter probes, the same cases took 306 and 314 ms there.
- **Reads waited 500 ms after the route had changed at 170 ms,** in 5 of 400 seeds. A broken link repeated entries, but not queries and
  confirmations. It now repeats all three.
- **A controller without routes asked a member to take over,** over the paths that were cut: 847 ms. It now tells the writer's node.
- **Probes of slow handshakes added to a fleet's start.** A node with a backlog of handshakes now ignores that symptom.
- **Idle samples kept an impaired peer's control link blocked,** so it timed out every few seconds. Such a peer gets none.

## Results

One 8-core machine, four nodes over loopback in a network namespace, nftables and `tc`, an optimized debug build, store down, 1,000 requests a second,
beside other such clusters. The rate is that of seconds 2 to 4 of the fault. Every history was checked.

| Fault | Before, one run | Faults | Median wait | Worst wait | Worst rate |
|---|---|---|---|---|---|
| Large frames dropped, `qvol attach` to its controller | no progress in 12 s | 15 | 233 ms | 263 ms | 95% |
| The same, in the other direction | no progress in 12 s | 15 | 235 ms | 370 ms | 95% |
| Large frames dropped, guest's node to two members | no progress in 12 s | 30 | 237 ms | 297 ms | 93% |
| Guest's node cut from two members | no progress in 12 s | 15 | 239 ms | **542 ms** | 94% |
| Its relay then pauses | | 15 | 339 ms | 366 ms | |
| 5% loss to two members | 65% of the rate | 15 | 67 ms | 200 ms | 95% |
| Policed to 4 Mbit/s | 16% | 15 | 216 ms | 285 ms | 93% |
| Queued at 8 Mbit/s | 16%, on another machine | 14 | 207 ms | 372 ms | 96% |
| 5% loss on all paths of the controller's host | 63% | 15 | 212 ms | **649 ms** | 94% |

Three of these 149 waits miss the target: 536 and 542 ms after the cut, and the 649 ms. The first two fit
[a bug that was found later](bugs/change-of-route-loses-writes-in-flight.md).

Simulator, random defects with a working route left: a guest on a host never waited over 500 ms. On a standalone frontend, 36 of 6,000 seeds
did, at most 1.35 s, and none of 25,000 more exceeded 2 s. In most of them no route carries large messages between it and its controller. If its own kernel sees no loss, three failed
trials must tell that from a busy host.

## Not done

- A cap above about 100 Mbit/s passes the probe. Avoiding it needs a comparison of throughput, which overload would confound.
- A controller whose paths are all delayed, without loss, stays. Its echoes look like those of a busy host.
- Added delay was tested only in the simulator and as a queue, because these kernels lack `netem`.
- The frontend's relay through a member remains. The simulator's end-to-end rules depend on it.

## A relay that fails too

Under 5% loss on all paths of a host, a relay now and then passes a probe by luck, and then fails. The path then rechecked the relay, and only afterwards the direct route: 12 s after a relapse.
It now rechecks the direct route first, and the relay only if that fails.

## Prechecks

A symptom was thought to be cheap. On 496 machines it was not: a machine whose CPU is stolen looks like a cut path to each of its 190 peers, and their trials [flooded it](bugs/route-trials-flood-starved-host.md).

| Option | Verdict |
|---|---|
| Start with the current route and one relay, then back off | Not built. Each sender still dials twice at the worst moment, and a real fault whose first relay fails waits 150 ms longer |
| Learn a longer timeout from stalls that end by themselves | Not built. The first stall floods, and so does each longer one |
| Send samples over the relay's existing link | Not built. A lost sample blocks that link |
| **Ask the peer and six helpers, over existing links, whether the peer answers** | Chosen. It is SWIM's indirect ping. A helper sends one echo for all that ask, and all prefer the same helpers |

The precheck starts after half of the stall's timeout, so its result is there when the trial is due.

| The precheck shows | Conclusion |
|---|---|
| The peer has answered, and the stall goes on | The path is faulty: a trial |
| Helpers reply, and the peer answers none of them | The peer is down or paused, which leases handle. The helpers may be cut off too, so there is a trial every 250 ms for each link: about 28 connections a second from all senders together |
| Nobody replies | This node is cut off, or the others are older: a trial. A late reply shows that this machine had only paused, and ends the fault that the trial found |
| For a slow path: no helper is three times as fast as the peer's own answer | No trial |

An answer carries the peer's scheduling delay, and four times that is the least timeout of a stall or a probe.

One run each, on a machine with a load average of 70 to 220. *Stopped* is for 150 ms of every 200.

| Case | Before | After |
|---|---|---|
| 24 hosts under load: dials a second of all | 2.2 | 0 |
| One's process is stopped: dials a second to it, and of all | 21, 39 | 0, 0 |
| Its incoming packets wait too | 127, 249, and `path_failing` | 0, 0 |
| 6 of 18 machines stop at random, for half of the time: dials a second of all | 286 | 0.2 |
| Changes of route in those 25 s | 96 | 0 |
| Status reports `path_failing` | 16 of 16 times | 0 of 17 |

The parts were not measured apart. Real faults cost what they did. The guest's longest wait, with both builds side by side on that machine:

| The guest's node and both other members | Runs of each | Before | After |
|---|---|---|---|
| Are cut: median | 20 | 229 ms | 219 ms |
| Lose large frames: median | 6 | 246 ms | 243 ms |
| Are in two halves of 20 hosts, which one host joins | 1 | 644 ms | 186 ms |
| Are cut, as are 16 of the 17 possible relays | 1 | 670 ms | 289 ms |
| Lose large frames, and the members are stopped for 60% of the time | 1 | 466 ms | 425 ms |
| Are cut, and the members or the node run 011c162 | 3 | | 191 to 284 ms |

The helpers that have answered are the first relays of the trial, which probably explains the third and fourth rows. The simulator's phase of defective paths passed 10,000 seeds.
