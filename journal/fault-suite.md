# The fault suite on real processes

## How faults are made

| Fault | Method | Rejected |
|---|---|---|
| Partitions | One private network namespace. Each process has its own group id, nftables marks a connection with its dialer's group, and drops on input | A namespace for each node: `qvol dev up` could not start it. A TCP proxy: it acknowledges packets itself, so it hides TCP's timeouts |
| Slow or failing disk | strace's `--inject`, with `io_backend=threads` | Freezing a loop device would cover io_uring too, but a killed test would leave processes that cannot be killed |
| Full disk | The `capacity` setting | |

SIGKILL keeps the page cache, so nothing here proves durability across a power loss.

## Making a zombie send stale entries

By the code, a resumed controller finds its successor's announcement in a socket and steps down before
it sends anything, so a plain pause would leave the replicas' epoch check untested. The tests pause the
other two replicas first, which leaves uncommitted entries in the controller's log, and restart them
once it is paused. No connection survives to carry the announcement, and the zombie resends its entries.

A wrong guess: that `stale_entries_rejected` is 0 until the zombie resumes. An ordinary handover also
rejects a few entries. The tests now compare with the count just before the resume, when nobody writes.

## Bugs found

| Symptom | Cause | Fix |
|---|---|---|
| With a full majority, reads blocked for good, with a takeover every 1.2 s | A takeover serves nothing until its recovered entries are on a quorum, and a member with no space refused them | Recovered entries skip the space check. A full member reports that before it acknowledges a new config, so the new controller adds no more |
| A wiped host told a client that an existing volume does not exist | It asked every host that it knew, which was itself. It showed in the stall table as 1.0 s, the client's first retry | A host without a catalog denies no name in its first 3 s, and asks hosts as it learns of them |
| A reader stalled for over 10 s while the controller's host refused incoming connections | Statuses came over the control link that the controller had dialed, so the frontend never relayed, while its data link could not be dialed | After a failed dial, one message goes over the control link. The peer dials back to answer it |
| `volume scrub` left corrupt blocks behind | Repairs are dropped when the controller has 1,024 reads, or the replica's WAL is full | The scrubber rescans a chunk until it stops improving |

The first attempt at the first fix made a new controller wait for its members' reports. The model
checker, which delivers no leases, then reached no acknowledged write and failed. It also cost every
takeover a round trip.

Tests that were wrong: the bit rot test assumed that one pass of reads visits the local replica, but
hedged reads do not; it now reads until the repairs stop. The full disk test gave a node less capacity
than its WAL and reserve need.

## Stalls

Worst and median of 20 faults, in ms, at 4,000 requests a second on 8 volumes. Other work kept the
machine at a load average of 40 to 80, so these only guided the investigation.

| Event | Shared disk, release build | tmpfs, dev build |
|---|---|---|
| No fault | not run | 54 / 11, and 33 / 14 |
| Replica frozen | 278 / 36 | 39 / 31 |
| Replica cut off | 255 / 70 | 70 / 34 |
| Replica's disk slow | 241 / 60 | 46 / 16 |
| Replica killed | 166 / 66 | 122 / 32, and 66 / 34 |
| Controller killed | 471 / 442 | |
| Controller frozen | 1,073 / 1,001 | |
| Guest's node restarted | 1,103 / 1,032 | |
| Majority returns, 512 MiB stale | 848 / 149 | |
| First attach | 1,057 / 36 | 1,099 / 45 before the fix above, 591 / 63 after its first half |

The protocol's share of the replica rows is about 35 ms: the 25 ms hedge delay plus a tick. Most of the
rest went away with the shared disk. The one 122 ms on tmpfs is unexplained. The table has a row without
faults so that a noisy machine can be told from a slow product.

## A test that needed a slow machine

`status_and_ok_to_stop_follow_failures_with_the_store_down` failed on the first idle run. It stalled the store
about 100 ms after the create, before the two nodes without a replica had polled it, and then stopped all three
replicas. No running node had ever heard the name, and `volume show` said so: no such volume on the hosts that
answered, three did not. The test now waits until those nodes list the volume. Its assertions are unchanged.
An independent model-run review agreed that the test was wrong, and that the new one is as strict.
