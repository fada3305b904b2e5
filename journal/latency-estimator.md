# One latency estimator for each peer

## Problem

Three formulas decided whether a peer was late: one for reads, one for confirmations and one for the deferred third copy. Each
measured one volume, had its own limits (25 ms to 2 s, 5 to 25 ms, 2 to 10 ms), and two of them ran on a tick of 10 ms. So each
volume found a dead member by itself, a dead disk cost a read 25 ms and a tick, and a disk of 20 ms was never avoided. Leases had a fixed length, so a
starved CPU caused takeovers ([overload.md](overload.md)).

## Design

`flow/latency.rs` has TCP's estimator for each peer and kind of exchange. The first plan had two kinds, memory and disk. There are four: a read
carries data inwards and a write outwards, so a path that drops large frames fails one and not the other, and a lease is periodic.

| Question | Choice | Why |
|---|---|---|
| How to leave out a volume's own queue | A write's acknowledgement reports it. A read's wait counts from the volume's previous reply | That needs no field, and covers the link's queue too. Only the oldest read has a timer |
| How to judge a peer that is no longer asked | A sample expires after `failure_timeout`. The peer then ranks as fast, and the next sample replaces the estimate | With smoothing alone, one outlier needs about eight tries to fade |
| What such a try costs | The hedge waits at most twice the alternative's timeout | So the slow peer's own estimate does not delay it |
| What the loser of a hedge tells | Its answer is still a sample | Otherwise the alternative keeps its old, fast estimate, and equally slow members hedge for ever |
| How to time a deferred entry | From its batch's departure. If that is unknown, there is no sample (Karn's rule) | [third-copy.md](third-copy.md) had rejected an average for this reason |

## What failed

| Attempt | Result | Fix |
|---|---|---|
| One limit of 1 MiB for a volume's hedges, and a limited read sleeps until its timeout | Hedges to a paused member used it up: reads waited 4 s | A limit for each member, checked again at each reply |
| Defer the member with the highest mean plus four deviations | The deferred member has one sample in a batch, and the other one for each write. The choice flipped within two writes | Compare means, and only after the deferred member's next sample |
| Drop every sample of the deferred member that has no known departure | That dropped the entries sent just before the deferral began, which show that it is slow | Those count from when they were sent |
| Defer every write | Three scenarios expect the first write after a pause on all members, and a batch of one saves nothing | Only a write that follows another within `third_copy_delay` |
| Skip a member with a full buffer after a fixed 100 ms of silence | A writer that fills a 10 Gb link waited 62 ms, against 4 ms | After 8 times the member's timeout, up to 100 ms. With 16 times it waited 43 ms |
| Count any member that reports a stalled disk as slow | With all disks slow, an early replacement started | Slow means four times the fastest member |
| Early replacement, with the old test for progress | On a disk of 0.7 to 1.4 s, the config and the next entry together outlasted that replica's refusal to vote: a second takeover | A commit may take as long as the disk that it waits for |

The last row also showed that on such a disk the controller had reported no progress for most of each write.

A replica on a slow disk still refuses votes for a while, now 1 s instead of 2 s outside a takeover. A controller has no sample before the first
slow sync ends, and during a takeover it has none at all. Letting it trust a report of a stalled disk instead was rejected by reading: a
controller with a dead disk that is cut off from one member would then keep the volume for 4 s instead of 2 s.

## Results

In the simulator (`scenarios/latency.rs`), the longest wait of a guest through a member's crash, power loss, pause or partition, or its
dead, slow or full disk. These were measured before credit replaced the windows. The scenarios assert the control plus 25 ms.

| Guest | No fault | Worst fault |
|---|---|---|
| Depth 2, small requests | 0.7 ms | 2.5 ms |
| Depth 16, half of the requests 256 to 512 KiB | 2.6 ms | 10.6 ms; 60 ms with a slow disk, which was the old window rule |

They use the storage model. The engine's simulation options gave the second guest waits of 70 to 90 ms with no fault.

A controller whose loop takes 1.4 s for each iteration was replaced. Now there is no takeover while the iterations of the controller, the members or
all hosts grow from 0.1 to 2 s. A host that goes from prompt to over `failure_timeout` in one step is still replaced: nothing tells it from a frozen one.
The cost is that a host which has just been late, and then fails, is replaced after up to 3 s instead of 1 s.

The floor of 2 ms could cause needless hedges. Three real nodes on a machine with a load average of about 100, one run of 3 s for each row, against the build before this
and the other changes to flow control. Only the counts mean anything there.

| Load | Requests now | Hedged now | Hedged before |
|---|---|---|---|
| 2,000 writes a second | 5,422 | 59 | 104 |
| Writes at depth 32 | 49,632 | 0 | 53 |
| 2,000 reads a second | 5,928 | 64 | 0 |
| Reads at depth 32 | 425,711 | 3 | 0 |
| 1 MiB reads, in four pieces each | 4,528 | 404 | 0 |

No function of the controller or the estimator had over 0.6% of a node's profile. Stalls and CPU for each request were not measured on an idle machine.

## A host that answers for 1 s in every 10

It is replaced after `replace_delay`, as before. Keeping it would save one copy, but its volumes would have two replicas for nine tenths of
the time, and wait 9 s at a time after any other failure. What was wrong is that status advised starting it. A member is now *slow* once it has returned twice within one
unhealthy period, until its silence is twice its usual cycle.

If a member is missing and another has been very slow for 10 s, the missing one is replaced at once. Replacing the slow one would need it for
the joint step's majority. The brake for mass outages still applies.
