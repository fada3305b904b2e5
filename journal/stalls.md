# Stalls under faults

Figures are from release builds on an otherwise idle 8-core EPYC VM, with every node on its one disk, unless noted.
"Old" is `89f4d0d`. `docs/stalls.md` has the current table.

## A one-way firewall

The audit saw waits of 7 s when the controller's host could dial but not be dialed. There was no single defect. TCP
finds a connection dead 2 s after a write to it, and these timeouts ran one after the other:

| Step | Old | Now |
|---|---|---|
| The client's side writes to a connection that it dialed | 2 s | 2 s |
| Its redial fails, and only then asks the peer to dial | 2 s | 0.2 s without an answer to the SYN |
| The peer dials, but answers on its end of the dead connection | 2 s | It closes that one |
| The next channel, which was idle until the first one worked | The same again | Closed with the first |

One second before the frontend turns to a relay, plus the first three rows, makes 7 s. That is an inference: the audit's
two runs were not kept, and 172 more of its faults on the old build reached only 4.3 s. Its own faults leave
connections of both directions behind, which hide the worst case. So the transport's tests choose who dials.

| Case | Old | New |
|---|---|---|
| Test: one channel is cut, and another is open | 4.3 s | Under 2.7 s |
| Test: both sides dialed, and both write to the connection that is cut | 4.6 s | Under 2.7 s |
| Test: all channels are cut, and are used in turn | 11.1 s | Under 2.7 s |
| `stalls one-way-firewall`, 5 faults | 2.6 to 4.8 s | 2.5 to 2.7 s |
| `block_one_direction`, the longest of four runs of 150 s | 2.7 s | 2.7 s |

- A slow TLS handshake does not ask for a dial back, because it would double the handshakes of an overloaded fleet.
- A timeout closes only connections of its own direction: the others carry the request to dial.
- A peer's new dial proves that it has lost ours, unless the two crossed. The first version took a crossed dial with a
  slow handshake for that proof, which a model-run review found. Trusting only connections older than 10 s failed the third
  test. The silence is now judged at the time of the accept.
- Not tried: a shorter timeout than 2 s, which would end connections on lossy links.

## Why a failed replica cost 34 ms

The two healthy replicas were not the cause: a write is hedged within 2 to 10 ms. A *read* needs a quorum to confirm the
epoch, and asks only one other member. That round shared the 25 ms hedge delay of a disk read, and then waited for
the 10 ms tick. A member confirms from memory, so the round is now hedged on an exact timer, after three times the last
round's latency and at least 5 ms.

Marking that member slow for 2 s, as before, was rejected: at 5 ms, jitter would send the rounds to the deferred member
and undo its batches. The mark now ends with the member's next answer.

| 4,000 requests a second, one run each | Old: median, worst | New |
|---|---|---|
| Cut off, 16 and 24 faults | 34, 40 ms | 7, 31 ms |
| Killed, 24 faults | | 6, 13 ms |

## At peak load

A frozen member's 8 MiB window fills after half a second, and the idle quorum then waited 50 ms for it. That wait
tells a slow member from a dead one, which half a second of silence has already done. After 100 ms of silence the window now opens at the
next tick. The limit is above the pauses of healthy, saturated members ([backpressure.md](backpressure.md)).

| 30,000 requests a second: median, worst in ms | Old | New (`adde787`, with other changes of that day) |
|---|---|---|
| Cut off, three alternating runs of 7 faults | 60, 63; 60, 65; 60, 61 | 25, 43; 27, 43; 25, 62 |
| Frozen, one run of 16 and of 10 | 58, 62 | 34, 48 |
| Killed, the same | 29, 36 | 31, 40 |
| The controller's node killed, 4 faults | | 460, 462 |
| The controller's node frozen, 4 faults | | 1,026, 1,026 |

The 62 ms and the killed row, which gained nothing at this rate, were not traced. A traced run of an earlier build gave
21 and 29 ms for 16 cut-offs.

Its longest waits all came 2.3 to 2.4 s after a fault's start, so after the heal, and 4 of those 9 with a slow sync.

## Outliers

A temporary build logged every slow request, commit, WAL sync and loop iteration. Beside it, independent processes timed
a sleep on each of 8 cores and a synchronous 4 KiB write. At 4,000 requests a second, four waits exceeded 30 ms, in 48
faults on the small VM and 26 faults and 13 controls on the 32-core one.

| Wait | Request | What coincided |
|---|---|---|
| 31 ms | Write | WAL syncs of 30 ms on both remaining replicas. The independent write took 26 ms a tenth of a second later |
| 37 ms | Write | A sync of 37 ms. The control's cluster waited 35 ms, and the independent write 27 ms |
| 45 ms | Write | A sync of 42 ms, just after the heal. The independent write was not slow |
| 34 ms | Read | No slow sync or loop |

So the writes waited for the disk, which all replicas share here. With one member gone, no third disk hides such a pause.
The earlier 117 ms did not recur, so its cause is not proven.

The read is the 25 ms hedge and a tick. Presumably the pause a second earlier had marked the local replica slow, and the read
went to the member that was then cut off. A controller without a replica always reads like that. Now a read is hedged at
the next tick if its member's confirmation is overdue: under 17 ms in the simulator.

## A takeover through an overloaded disk

The scenario has syncs of 0.7 to 1.4 s, and a controller that answers but never commits. It was reported as 8.6 s, but
that figure was a run on separate machines. The scenario's eight runs took 8.5 to 11.9 s, so P4 did not hold.

The vote takes up to 4.25 s. The promise, the config and the write each answer the previous step's sync, so each arrived
just after the next sync had started, and waited for two.

| Option | Bound | Verdict |
|---|---|---|
| Vote as soon as the slow replica has acknowledged everything | 11.5 s | Not enough |
| Send the first write with the config | 9.85 s | Changes the commit protocol, and a full disk would refuse the write and force the next takeover |
| **The disk idles for 50 ms after a slow promise or config** | 9.95 s | Chosen. It changes only timing, and only after a wait of 500 ms |

The 18th run with that change still took 10.4 s. The slow replica's lease ended while it stored the config, and its node
preempted the takeover: it refused its own vote, but got the other two. It now starts no candidacy while it would
refuse a vote. With both changes, 400 runs took 6.5 to 9.1 s.

The simulator's model has one sync in flight. The gain on a real disk was not measured.

## A slow disk in the only majority

One member is paused, and a second has a disk of 100 operations a second under a load of 3,000 writes. Writers waited
for over 10 s. [The audit's finding 20](audit.md) has the traces and each build's waits. Five variants were tried on real
machines alone, at four minutes for six noisy samples each, and none held 10 s:

| Variant | Result |
|---|---|
| No checkpoint, punch or removal after a slow WAL write | A wrong guess, that flushes pay for the sweep's cached writes. The trace showed a plain queue, so it was never run |
| The sweep's depth follows its latency | WAL writes fell from 1.1 s to 0.18 s, but then the WAL filled |
| And the disk refuses data without headroom | The WAL keeps room. Refused entries end the lease, so takeovers repeat |
| And a reserve for entries that are sent again, which only a quorum's need causes | Still up to 15 s |
| And a refusal defers votes as a slow sync does | Still up to 15 s |

So the simulator's disk got a queue with a limit on operations, in which a sync takes nine. `scenarios/slow_disk.rs` pauses
the third host for 70 s, longer than a sweep takes. It showed the fault at once, and a variant now cost a minute. The table has the
longest wait, over up to eight seeds. *Mixed* is seven volumes at depth 16 that need the disk. *Serial* is a writer at depth 1
beside two at depth 256. Each row adds to the one above.

| Variant | Mixed, s | Serial, s | Why it was not enough |
|---|---|---|---|
| The last one above | 12 to 27 | 68 to 70 | 7 to 34 takeovers a minute |
| Entries wait in a queue, and the sweep's progress earns credit for them | 4.7 to 12.4 | 2.5 to 52 | 8,000 blocks were accepted in the second before a sweep showed that the disk was slow |
| A batch that waits 50 ms for the WAL shows congestion too | 5.0 to 10.4 | 2.1 to 2.4 | Eight final syncs at once made a WAL write take 2 s |
| One final sync at a time | 7.4 to 9.8 | 1.9 to 2.4 | The syncs took 9 s, and earned a quarter of the usual credit |
| The syncs share all the space that is left | 6.2 to 8.2 | 1.9 to 2.4 | With 40 replicas, too little was left: 16 s |
| Two syncs at a time, and space kept for each replica's | 5.8 to 11.3 | | Each large entry is a durable write of its own; takeovers returned |
| At most one batch is unsynced | 6.6 to 8.8 | | WAL writes took 45% of the operations |
| Credit comes in steps of 32 changes (**kept**) | 4.9 to 7.8 | 2.1 | |
| Turns by bytes, a large entry counting as 16 blocks or 64 (`e4ee24d`, reverted) | 6.3 to 11.3; 11.7 to 17.4 | 2.1 | The writes behind one large entry pay for it |

The serial writer's 2 s are its controller's failover. With the default WAL, mixed waits 4.4 s.

The plan had been for the controller to mark the entries that its quorum needs. That proved needless: a disk with a queue reports
itself stalled, so controllers that can do without it skip it, and their next lease drops their entries from the queue.
All three suspects of the earlier variants were in refusing and resending. The larger cause, the flood before detection, was not among them.

Each part was also removed alone. Without the drop on a lease, mixed waits 26 s. Without the WAL's signal, serial waits 32 s.
With one queue for all volumes, serial waits 12 s. Without the lease's extension while an entry is queued, ten volumes of large
writes had 17 takeovers, or 1 once the unsynced data was bounded. Each of these fails a scenario.

On a healthy disk, three alternating rounds of 4 s gave 1.04 times the old rate for zipf and uniform writes. 1 MiB writes gave 0.89 in those
rounds, and 1.05 in five more; single runs range from 363 to 549 MiB/s on both builds.

**The limit is now the disk's rate.** It takes about 100 blocks a second for all its volumes, so a request waits for the requests ahead of
it: the two queues of 256 take 19 s, and at 33 operations a second mixed takes 16 s. A large write that bypasses the WAL pays credit
for all its blocks, although it costs the disk about nine operations. Charging less would need a second bound, on memory.
A restart repeats the running sweep, whose free space is partly spent, so the rate is lower until that sweep ends. A sweep that
resumes would need its progress in the checkpoint.

## The rebuild of a lost host

`fleet lost-host` on 600 hosts, extrapolated to 200 GB a volume:

| `third_copy_delay` | Seed 0 | Seed 1 | Write p99 in the rebuild |
|---|---|---|---|
| 0 | 22.1 min | 15.4 min | 0.56, 0.57 ms |
| 50 ms | 25.1 min | 23.0 min | 0.61, 0.62 ms |

Deferring the third copy explains 3 to 8 minutes of the rise from 14. The rest is within the difference between two seeds:
the figure is the slowest of about 44 copies, multiplied by 50.

## Not done

Retransmissions still do not back off under overload. A longer interval adds to P4's 10 s, and only the storm of 600
processes could show a gain.
