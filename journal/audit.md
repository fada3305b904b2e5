# The independent audit

The simulator, the fault suite and `qvol check` were written with the product, so they can share
its misreadings. `audit/` was written from the promises and the manual, on libnbd, without reading
`qvol-check`. The product's source was opened only to explain a failed run, and for the mutants.

## Design

- **Ordered writes instead of a search.** A client never has two writes to one sector in flight, so
  write ids order each sector, and one pass with a floor per sector decides linearizability, although
  discards all write the same value. It is stricter than linearizability in one respect, as the manual
  is: an unanswered write may not take effect after a later one. The cost is that concurrent writes to
  one sector, and so the frontend's collapsing of queued writes, are not exercised. Concurrent writes to
  different sectors of one block are.
- **Faults outlast the bound.** A fault of fixed length would hide a volume that waits for the failed
  node. The nemesis holds it until each client that has a majority is served, up to 15 s, and the
  checker rejects a wait of over 10 s.
- **A forgetful disk gets the chance to do harm.** The last writes are on that disk and one survivor.
  It returns empty or old beside the stale member, and nothing may succeed until the survivor does.
- **Overwrites hide losses,** so every volume is read in full after each scenario.

- **Leaks are checked twice.** Under load a node's memory varies by 25 MiB from one quarter of a soak to
  the next, so growth must exceed 32 MiB to fail. The sharper check is 30 s after the last client: 48 MiB,
  and exactly three replicas of each volume on the disks. A soak uses 4 MiB caches, which fill in a minute.

## The promises, and what checks them

| Promise | Stated in | Check |
|---|---|---|
| P1, P2, atomic blocks, discards read as zeroes | README, guarantees, NBD | Every read, and a full read after each scenario |
| P3: I/O, failover, reconnection, resync, moves | README, guarantees | Every scenario, with the store down |
| P3: replacement; the zombie that resumes after 20 s | guarantees | `resume_replaced_controller` (new) |
| P4, and no reply without a majority | README, guarantees | `lose_majority`, `kill_all_nodes`, the limit of 10 s |
| Wiped and rolled-back disks do not vote | guarantees, runbook | `wipe_replica`, `roll_back_replica`, `wipe_during_move` (new) |
| Moves survive faults, and can be aborted | runbook | `interrupt_move`, `overlap_faults`, `abort_move` (new) |
| A displaced writer is fenced; a live one is not displaced | attach-vms | `displace_writer`, `migrate_writer` (new) |
| A closed connection's writes never follow a newer one's | NBD | `move_clients`, `delay_closed_connection` (new) |
| A corrupt block is never served, and a scrub repairs it | architecture, CLI | `corrupt_replica` (new) |
| A hole reads as zeroes | NBD | One read in 20 is a block status (new) |
| `ok-to-stop` keeps a majority | runbook | `restart_two_members` (new) |
| A resize reaches a member that missed it | catalog | `resize_volume` (new) |
| A reused name never serves the deleted volume | catalog | `recreate_volume` (fourth round) |
| An unreachable controller is reached through a member | architecture | `cut_one_link`, `block_one_direction` (new) |
| Errors only for their causes | NBD | Every reply |
| Idle memory is freed, removed replicas are deleted | storage, architecture | `--soak` (new) |
| Power loss, a slow disk, one-way packet loss | runbook | `hosts.sh` on separate machines |

Left to the product's own tests: full disks, TLS clients, certificates, drain, `recover`,
`handover`, a lost or restored store, and the NBD limits. Left to the benchmarks: every target below 10 s.

## Does it fail when it should?

Besides 23 illegal histories in the unit tests, three mutants of the product:

| Mutant | Scenario | Result |
|---|---|---|
| Witnesses never contradict a disk | `roll_back_replica` | 2,935 violations |
| One replica is a quorum | `lose_majority` | 14,597 violations |
| Displaced clients are not fenced | `displace_writer` | 2 stalls: the zombie waited instead of being refused |

## Findings

1. **Product: a displacement failed innocent readers for good** (seeds 2 and 4, and the first soak).
   Every connection of the displaced attachment got EPERM, also that of a client that only read. The
   simulator had seen it, and its check had been widened to allow it. Now only clients that write fail;
   `a_reader_on_the_frontend_of_a_displaced_writer_continues` fails without the fix.
2. **Audit: the displaced writer's own reads get EPERM** (seeds 1 to 4). The architecture page says so;
   the checker had allowed it for writes only.
3. **Audit: a zombie was not fenced** (seed 7). The first guess was that SIGTERM releases the role. In
   fact `@ID` is ignored on a Unix socket, so all clients of the recorder were one client. It now uses
   TCP to nodes, and a process per connection to `qvol attach`. The limit is in `docs/guarantees.md`.
4. **Audit: a stall of 17.9 s** (first soak). Finding 1 had prolonged a pause past `replace_delay`, so
   the node was replaced, and the next two faults took a majority that the nemesis believed intact. The
   logs show the replacements, and service within 1.4 s of the majority's return. The nemesis now allows
   for replacements after a fault of over 5 s, when two more nodes are absent.

The second round, from `ea5ccb3` on:

5. **Product: acknowledged writes were overwritten by older ones** (separate machines; 58 wrong reads). A
   client was cut off from its node for 15 s, closed its socket with writes in flight, reconnected and went
   on. 15 s after the heal its kernel retransmitted the closed socket's data, and the node applied it. The
   first guess was entries past a takeover's cut. The delay of 30 s after the first transmission pointed to
   TCP's backoff. `delay_closed_connection` failed both of its runs before
   [the fix](late-tcp-writes.md), and passed 17 of 17 rounds after it.
6. **Product: no takeover for 14.4 s** (the same run). The controller's host was paused, and a second
   member's disk was capped at 100 operations a second, so it refused to vote. Fixed in `f5ec0a3`; the same
   faults then cost 8.6 s.
7. **Product: memory was not returned.** With 64 MiB of volumes, a node grew from 36 to 213 MiB in 15 minutes,
   and stayed at 60 to 70 MiB with 4 MiB caches: the block cache kept the pages of deleted replicas, up to its
   limit. It was no leak, since `malloc_stats` showed 2 MiB in use once the node was idle. But glibc kept
   151 MiB resident then, and 44 MiB in `qvol attach`. With the idle trim (`fb715a5`) both fall to 13 to 31 MiB.
8. **Product: a stall of up to 8.8 s behind a one-way firewall** (`block_one_direction`), in steps of the dial
   timeout. The controller's node could dial but not be dialled. A request to dial back was added, but waits
   of 6.9 to 7.1 s still occurred in it afterwards. [stalls.md](stalls.md) has their cause and its fix.
9. **Product, space only:** a crash can leave a large write's data allocated in the unused side. It failed
   two runs of `corrupt_replica`, which waited for a scrub to repair it. The table showed that no block
   referred to it, and the scenario now corrupts only live blocks.
10. **Audit: the recorder leaked 1 GB a minute.** libnbd 1.14's binding never frees an `nbd.Buffer`. The kernel
    killed one soak at 16 GB, and the machine's stall of 14 s failed the soak beside it.
11. **Audit: a client waited for ever for a greeting.** Its node was killed during the TCP handshake, and `ss`
    showed the client's end alone. A second such wait ended before it could be inspected. Clients now use keepalive.
12. **Audit: two limits of the new leak check were wrong.** The thread count included io_uring's workers, and
    failed on them. The memory limit of 16 MiB was within the noise, although only a build with finding 7 failed it.
    Its new value of 32 MiB is looser; the idle limit became stricter, from 64 to 48 MiB. An independent model-run review accepted
    the changes of findings 9 and 11 to 14.
13. **Audit: `corrupt_replica` waited for deferred punches** (seed 313). The table showed the three remaining
    blocks as discarded or moved. It now counts live blocks only, and the same seed passes.
14. **Audit: the thread count included the pool of disk workers** (soak 303: a median of 13, then 22). The node had
    7 to 47 threads under load, and 9 when idle. The pool now has an idle limit instead of a growth limit.

## Second reading of changed tests

| Change | Verdict |
|---|---|
| Repeat reads until they have repaired the damaged replica | As strict on data: every pass is recorded and checked. Looser on repair, which may now take several passes; nothing promises one. The background scrub starts after 300 s, so it cannot do the repair instead |
| Mark connections by group id, and count only the zombie's rejected entries | As strict: a new rejection must still follow the resume. It drops the assertion of none before, which no promise implies. It also shrinks the full-disk test's WAL to 16 MiB, with the same assertions |
| `an_attachment_finds_a_volume...`: a reader for a writer, a partition for a pause | Hides nothing: all four combinations pass |
| `a_handshake_waits_for_the_committed_size` replaces a test of the handshake's timeout | The product no longer has that timeout. The new test covers a stale member's size; the old trace with an uncommitted size has no test |
| The simulator's last scrub may miss a non-voting replica; counting takeovers starts 200 ms later | Corrections of the checks; no promise is relaxed |
| The simulator allows 20 s more after a handover, and a wait for a corrupt block's intact copy | Looser than P4. The 20 s are gone since ([known-limits.md](known-limits.md)); the wait is a stated limit |
| The simulator allows a leftover replica after two forgetful disks | Looser: a leak of space after a double fault. Fixed since, and the exception removed |
| The simulator allows EPERM after any change of writer | Too loose: it hid finding 1 |
| The full-disk test's WAL went from 32 to 16 MiB | As strict: same capacities, writes and assertions |
| The herd's control: "4 times the quiet p99" became "misses the target of 2, and twice the p99 with admission" | A looser number, but on the control alone. The product's limit is unchanged, and the test still fails if admission does nothing. The factor is 1.8 on 600 hosts, so it holds for the tested size only |
| The storm in the test suite went from 3 to 2 volumes per node after failing | Not as strict: a failed test got a lighter workload. The cause was fixed since, so 3 was restored |

The second round:

| Change | Verdict |
|---|---|
| Shared set-up and renames in `faults/` and `scenarios/membership.rs`; the storm's `--log-directory` | As strict: the same steps and assertions |
| The late-evidence scenario runs three variants | Stricter: the first is the old one |
| The simulator no longer allows 20 s after a handover, or a leftover replica | Stricter. After two forgetful disks the test itself delivers the store's tombstone |
| Each scenario runs with the third copy sent at once, and deferred | Stricter |
| A replica with an unreadable tail entry does not count toward P4's majority | As strict: it was condemned before, and did not count either |
| The TLS test accepts any of QEMU's errors, and requires the cause in the node's log | As strict |
| Two new scenarios changed so that they fail without their fixes | Stricter, except that the retention scenario no longer restarts the controller's host |
| The herd's control must be 3 times the p99 with admission | Stricter than 2 times. The limit of 4 times the quiet p99 was restored, failed at 3.74, and moved to 2 Gb links: looser than that interim version, on the control alone |
| A bad block of a large tail entry no longer damages the replica | New behaviour, with stricter assertions on each block |
| New: a vote by an overloaded disk, limit 12.65 s | Above P4's 10 s, with syncs of 1.4 s. The guarantees now assume disks that keep up |
| Renames in `swarm/faults.rs` and `scenarios/takeover.rs` | As strict |
| The herd reports one p99 for the resync, not one for each second | A report, with no assertion |

The third round:

| Change | Verdict |
|---|---|
| A vote by an overloaded disk: the limit went from 12.65 to 10 s, with exactly one takeover | Stricter |
| The retention scenario restarts the controller's host again, after a set-up that wraps the WAL | Not checked independently. It adds a restart and an assertion that the block is still corrupt after it |
| The storage crash scenario's faults moved behind a trait | Not checked independently. The same draws in the same order |
| A new scenario of hedged reads gained a remote controller, and lost its run on the storage engine | Not as strict. That run was restored |
| The overloaded disk's steps moved to a function, which a second scenario shares | As strict: the same steps and assertions |
| An arena keeps as many chunks as were in use at once, not as many as were taken | New behaviour, with a stricter bound |

## Findings of the third round

These came from reading the code that had changed since `ea5ccb3`, and from [real file systems](review.md#xfs-and-ext4).
None loses data or returns wrong data.

15. **Product: a full XFS looked empty,** because its free block count underflows on some kernels.
16. **Product: `ok-to-stop --rack` refused a label with a space or a slash,** which the config allows.
17. **Product: a slow crossed dial closed healthy idle connections,** in the first version of the firewall fix.
18. **Docs: a TCP connection is closed at its fifth probe in a row.** A later connection may already have resent
    the held writes, so releasing them after an earlier probe would be wrong. `docs/nbd.md` now says so.
19. **Product, fixed in `a0fe780`: after crossed hellos, the lower id ignores the accepted connection if its own dial then fails.**
    It redials, or uses that connection once a message arrives on it. Found by reading; see [transport.md](transport.md).

Runs before the last fixes, with a debug build of `47d6537`:

| Run | Result |
|---|---|
| Each scenario once, seed 41 | Passed; longest wait 4.1 s |
| A soak of only 90 s with a background load, seed 42 | **Failed** two growth checks: node2's files rose from 15 to 22, and its disk use from 141 to 253 MiB. The volumes were probably still filling and moving: when idle, the disks held exactly 27 replicas of 9 volumes, and each process was under 32 MiB. One `qvol attach` grew by 31.4 MiB, against the limit of 32. Not repeated |

## Final runs of the third round

Release builds on otherwise unused VMs, by an auditor who wrote none of the code. None returned wrong data or lost a write.

| Build | Run | Result | Longest wait |
|---|---|---|---|
| `40d3da6` | Soaks of 30 min, seeds 401 and 402 | Passed | 4.2 s |
| | 10 min each: seeds 411 (defaults), 412 (`--background-rate 10000`), 413 (72 MiB, 1 MiB of block cache) | Passed | 4.1 s |
| | 10 min of `block_one_direction`, seed 414 | Passed | 2.5 s |
| | Soak of 23 min with `--background-rate 3000`, seed 403 | **Failed**: finding 23 | 4.1 s |
| | Separate machines, the fixed sequence | **Failed**: finding 20 | 15.9 s |
| | 100,000 simulator seeds from 7,000,000 | Passed | 7.04 s after a majority returned |
| `4d7f4df` | 5 min each: seeds 431 (`--background-rate 10000`) and 432 (72 MiB, 1 MiB of block cache) | Passed | 4.2 s |
| | Separate machines, the fixed sequence | **Failed**: finding 20 | 13.8 s |

The new paths ran. In 30 s of seeds 411 to 414, a probe counted 439, 17,461, 1,359 and 935 blocks that a sweep skipped, and
2,660 to 13,573 calls of `io_submit`. The nodes of seed 414 had hedged 206 reads after 5 minutes. No run counted the
dropped data of large writes, but 3 in 1,000 requests are drawn from up to 600 KiB.

20. **Product, narrowed in the fourth round: writes wait for over 10 s when a slow disk is in the only majority.** The fault is the fixed sequence's,
    from 36 to 56. It was repeated six times on each build; the table has the longest wait of a writer on `qvol attach`.
    Moves change which volumes have both hosts, and an episode of 1 s or less probably had none. So the second round's
    passes were chance, and one pass of the fixed sequence proves little.

    | Build | Waits, s | Final read-back, s |
    |---|---|---|
    | `89f4d0d` | 9.3, 15.2, 12.0, 8.8, 11.8, 11.3 | 8.9 |
    | `40d3da6` | 15.1, 16.3, 14.1, 5.9, 16.5, 1.0 | 12.0 |
    | The sweep's depth follows its latency, and the read hedge too | 12.0, 16.2, 11.1, 11.2, 13.5, 7.9 | 10.9 |
    | Also, a slow disk refuses data before its WAL fills (as in `4d7f4df`) | 8.6, 0.1, 10.5, 11.1, 7.1, 9.1; direct clients up to 15.2 | 2.6 |
    | Also, a reserve for entries that are sent again (as in `ce5b599`) | 11.1, 15.2, 0.2, 3.6, 0.2, 15.2 | 9.6 |
    | `6a501ce`: also, a refusal defers votes, and no AIO | 1.2, 9.8, 15.2, 8.5, 10.8, 10.8 | 6.4 |

    The first and fourth rows ran on one set of hosts, and the second and third on another. Two more traced episodes on `40d3da6`
    reached 16.3 s. The sweep took 83% of the disk's operations, with 40 to 95 in flight, so each operation took 0.7 s, a WAL
    write up to 2.5 s and a write that bypasses the WAL up to 3.6 s. A takeover then needs three durable writes in sequence.
    With the shorter queue alone, the WAL was not written for 8 s, probably because it was full. With the refusal too,
    a WAL write took 0.6 s at most, but one volume failed over five times in 13 s. Probably its entries were refused, and
    the replica voted at once because its syncs were no longer slow.
21. **Product: hedged reads add to an overload.** On `89f4d0d`, reads of 512 KiB made the hosts send 1.3 bytes for each byte
    read at depth 1, and 1.9 at depth 32. The final read-back, with no fault in force, caused failovers and the waits
    in the table. `039a7c5` lets the hedge follow the latency; its two runs, of 10.9 and 2.6 s, did not show whether that sufficed.
    It did not: the larger cause was [repeated requests](overload.md). The read-back now waits 3 s at most.
22. **Product, fixed by removing AIO in `6a501ce`: AIO writes can outlive the directory's lock.** A killed process waits for them only if it holds the last
    reference to its address space. A C program with the same calls and 2.1 s of queued writes kept its lock that long in 8
    of 8 kills. While another process read its `/proc/PID/smaps` or its memory in a loop, the lock was free at once in 16 of 16.
    With a smaller heap it was kept in 12 of 12, beside a reader of `smaps` or `statm`. Not reproduced on qvol. Harm needs
    such a write to land after the next process has written newer data to the same block or table page.
23. **Audit, fixed in the fourth round: the growth limits do not fit a soak with a background load.** They assume replicas of 16 MiB, and that load
    adds five volumes of 64 MiB. Node1's disk use rose from 334 to 386 MiB. It followed the replica count, from 33 MiB with
    none to 389 with nine, and the idle disks held exactly 27 replicas. In the first 100 s, node2's rose from 57 to 185 MiB as
    the volumes filled. That very likely explains the failed soak of 90 s too. The growth of `qvol attach` in that run came
    with mimalloc and a debug build; here it was 1 MiB at most. The limits were not changed.

Node1 of seed 402 rose in every quarter (53, 63, 72 and 77 MiB), within the limit, and fell to 32 MiB when idle.
A second reading of the third round's changes to `retention.rs`, `backpressure.rs`, `stalls.rs`, `crash.rs` and `damage.rs` found each as
strict as before, or stricter. No test checked that the fifth probe in a row closes a TCP connection (`faults/reconnection.rs` does now), or the claim of finding 22.

## Runs after the third round's last fixes

Release builds, by another auditor who wrote none of the code. None returned wrong data or lost a write. Each ran once.

| Build | Run | Result | Longest wait |
|---|---|---|---|
| `4d7f4df` | Soaks, seeds 421 and 422 | Stopped after 10 min for a newer build; the records were not checked | |
| As in `ce5b599` | Separate machines, six episodes of finding 20 | **Failed** in 3 | 15.2 s |
| `e8e4b3b` | Soaks of 30 min, seeds 521 and 522 | Passed | 4.1 s |
| `6a501ce` | Soaks of 30 min, seed 531 (on the VM of seed 521, at the same time), and of 15 min, seed 534 | Passed | 4.1 s |
| | 5 min each: seeds 531 (defaults), 532 (`--background-rate 10000`), 533 (72 MiB, 1 MiB of block cache) | Passed | 4.1 s |
| | Separate machines, six episodes of finding 20 | **Failed** in 3 | 15.3 s |
| | Separate machines, the fixed sequence | Passed | 5.6 s |

The episodes ran with the store up and marked no outage, so the checker also reported the two direct clients of the paused
host. Those are not counted. In the fixed sequence, the same fault cost the writers on `qvol attach` only 1.4 s, so probably
none of their volumes had both hosts. Its moves stopped after 49, not about 110: one `qvol volume move` got no answer for
150 s, from about the time that its host lost power ([fixed since](transport.md)).

A second reading of `ce5b599` and `e8e4b3b` found no safety problem. A refusal comes before any change and is never
acknowledged, and it defers a vote by at most 2 s past the lease. It found three ways to starve, none of them traced:

- An entry that a quorum needs is refused too while the headroom is negative, and recovered entries use headroom without limit.
- Replicas compete for the reserve in no order, and a refused entry is sent again only after 1 s. One volume can lose every time.
- Resyncs and repairs may not use the reserve, so they get nothing for as long as needed entries keep it in use.

`ce5b599` adds a test and changes none. `e8e4b3b` has no test.

## The fourth round

Three changes to the audit, by an auditor who wrote none of the product.

**Finding 23 was the test's fault.** Disk use, files and descriptors all follow the number of replicas that moves leave on
a node. A soak of 100 s with `--background-rate 3000` (seed 601, `6a501ce`) showed the last: with only the first two checks
replaced, it failed because node1's descriptors rose from 45 to 60. Each check now leaves out what live replicas explain.

| Was | Is | Limit on its growth |
|---|---|---|
| Disk use | Disk use less the blocks that the tables refer to | 40 MiB, as before |
| Files | Files of no replica; replicas beyond those assigned when all volumes were last healthy | 3 and 2; was 6 files, which is 2 replicas |
| Descriptors | Descriptors, less one for each replica file that is open and not deleted | 10, as before |

Seed 601 then passed: the first figure stayed between 32 and 36 MiB on every node, of which the WAL and the ballast are 32.
Seed 604, with a file of 6 MiB planted in node1's directory every 5 s, failed on it (75 to 135 MiB) and on the files.
Unit tests plant an unpunched side, a growing WAL, leftover replicas and duplicate descriptors in real directories.
An allowance of one volume size for each replica was rejected: it would still rise while volumes fill.

**The slow-disk fault always hits a majority now.** Three of each recorder's five volumes keep replicas on both of its hosts,
and only their third replica moves. One episode on `6a501ce` failed with 10.9 s.

**`recreate_volume` is new.** Its first version also cut the stale node off from its peers, and timed out: the command line
still reached that node, which rightly refused the delete. It now pauses or kills the node.

An independent model-run review accepted all three, and noted that a soak passed if its sampling stopped early. That now fails. The check came after
the soaks below, whose samples on `14ad76f` do span 30 minutes; a soak of 5 min (seed 803) passed with it, and it has had no review.
Two notes remain: the blocks of a wholly discarded table page count as live, and `recreate_volume` hangs if its volume blocks.

### Findings

24. **Product, fixed in `14ad76f`: an acknowledged write was lost without an alert** (simulator seed 9009728 on `03a9b86`; the other
    149,999 seeds passed). The write was on the controller's replica and one member, with the third copy deferred. 19 ms after the reply,
    that member lost power and its last WAL batch rotted. 5 ms later the controller lost power, before it had saved the member's
    position, and then the third host. The candidate cut the log with the two promises that lacked the write; the third came 33 µs later.
    [known-limits.md](known-limits.md) has the fix. On `14ad76f` the seed's trace is the same up to those promises, and it passes.
    The write is still lost if its holder is down or late, which `docs/guarantees.md` now states for every replica.
25. **Product, a stated limit: restarting the slow host during finding 20's fault.** On `06d4e0e` writes resumed 3 s after the restart,
    but at 1.3 a second for each volume instead of 12, and single requests waited up to 26.5 s. Probably the sweep starts again while the
    WAL's free space is already spent. On `03a9b86` the longest wait was 10.3 s, from the kill. It was not run on `14ad76f`.
26. **Product, a stated limit: the wait for a slow disk grows with its backlog.** `run_episode` of `scenarios/slow_disk.rs`, seed 1,
    with other loads; the small writers are at depth 16. Turns by bytes were tried, and [were worse](stalls.md) for mixed loads.

    | Longest wait, s | `06d4e0e` | `a577373` |
    |---|---|---|
    | A small writer beside 1, 3 and 6 writers of 256 to 512 KiB at depth 8 | 3.4, 7.2, 15.5 | 3.3, 5.7, 16.5 |
    | 15 and 45 small writers | 13.2, 33.5 | 10.1, 41.7 |

Reading `06d4e0e` and `14ad76f` found no safety problem. A queued entry passes every check when it runs, and a new promise drops the
queue. A replica stays unverified until a lease reports progress, which needs the recovered entries on a quorum.

### Second reading

| Change | Verdict |
|---|---|
| Splits, renames and shared functions in the simulator and the process tests | As strict or stricter. The assertions that `node_process.rs` dropped remain in `nbd_clients.rs` |
| The flooded disk's test asks `has_credit` before it appends; the reserve's test left with the reserve | As strict: the same assertions, and the caller does the same |
| New: `slow_disk.rs`, `silent_peers.rs`, the member's last batch | Sound. The large writers of `slow_disk.rs` are at depth 1, hence finding 26 |
| New: `overload.rs`, whose limit went from 1.2 to 1.3 after a measurement of 1.19 | Accepted: it had not failed, and the builds without a fix give 1.73 or more |
| Busy polling: Poisson writes count as alone only after a commit of 150 µs | Looser, with the behaviour. Not a fault test |

### Runs

Release builds. Each ran once. No run on real processes lost a write or returned wrong data. "Episodes" are those of finding 20,
with each one's longest wait of any writer. Only the two clients of the paused host are excused, and only while it is paused.

| Build | Run | Result | Longest wait, s |
|---|---|---|---|
| `06d4e0e` | Three episodes with the default WAL: a pause of 70 s, the cap 30 s before the pause, and 5 s after | Passed | 3.9, 3.3, 3.6 |
| | The fixed sequence, and then finding 25's fault | **Failed** in that fault | 26.5 |
| `8c89b9f` | Four episodes | Passed | 3.4, 4.0, 2.2, 2.8 |
| `03a9b86` | 100,000 simulator seeds from 9,000,000 | **Failed**: finding 24 | 7.00 |
| | 50,000 seeds on the engine, from 9,100,000 | Passed | 6.69 |
| | Soaks of 30 min, seeds 701 and 702 (`--background-rate 3000`) | Passed | 4.1 |
| | 10 min each: seeds 711 (defaults), 712 (`--background-rate 10000`), 713 (72 MiB, caches of 1 MiB) | Passed | 4.1 |
| | The fixed sequence | Passed | 5.8 |
| | Six episodes, store up | Passed | 3.9, 3.5, 2.8, 2.5, 2.4, 3.6 |
| | Six episodes, store down | Passed | 2.7, 3.4, 2.7, 2.4, 3.9, 3.4 |
| | Finding 25's fault | **Failed** | 10.3 |
| `14ad76f` | 100,000 simulator seeds each from 9,000,000, 9,200,000 and 9,300,000 | Passed | 7.09, 6.98, 7.49 |
| | Soaks of 30 min, seeds 801 and 802 (`--background-rate 3000`) | Passed | 4.0 |
| | 10 min each: seeds 811 to 813, as 711 to 713; seed 814, only `lose_majority` | Passed | 4.1; 1.4 |
| | The fixed sequence | Passed | 5.8 |
| | Six episodes, store up | Passed | 2.7, 2.7, 2.5, 3.4, 2.0, 2.5 |
| | Six episodes, store down | Passed | 3.6, 3.3, 3.4, 2.6, 3.4, 2.8 |
| | 8 power losses of all hosts, 15 s apart; after 4 of them, host 3 stayed off | Passed | 2.5 |

The controllers of `qvol attach`'s volumes stay on the slow host after the first episode of a run. So a measured writer lost its
controller to the pause in only two of each build's twelve episodes.

## After the split into gateway and shard

The 41 existing scenarios passed unchanged on a debug build of `3381469`, seeds 1 to 4, with a longest wait of 6.8 s.

| New promise | Stated in | Check |
|---|---|---|
| P1 to P4 hold beside 1 MiB writes at depth 16, 4 KiB writes at depth 128, and discards; overload is no error | flow-control | `fail_beside_heavy_neighbours`, `--heavy-neighbours`, `hosts.sh`. The neighbours are recorded too |
| A node serves its guests, and new ones, while its disk hangs, and then uses the disk again | architecture, runbook | `hang_guest_disk` |
| A limit takes effect at once, without the store, for all hosts together, with a burst of 100 ms, and survives a failover | CLI | `throttle_through_failover`, `--iops`, and a token bucket in the checker |
| A closed connection's throttled writes neither land late nor delay its successor | NBD, CLI | `close_throttled_connections` |
| `top` lists a busy volume with its limits | CLI | `throttle_through_failover` |

Not audited: weights, the latency of light guests, the queues' byte bounds, that a saturated member is never skipped, `top`'s
figures, limits through `recover`, a dead disk or a start on a hung one, and damage to the mapped layout's data files.
The four scenarios take about 28 s on two cores.

| Mutant | Scenario | Result |
|---|---|---|
| Buckets fill 1.5 times as fast | `throttle_through_failover` | 286 violations |
| Orphaned writes are not cancelled | `close_throttled_connections` | Stalls of 15 s |
| Throttled writes skip the writer check, and the frontend forgets orphans | The same | 260 violations, but none until a round kept the controller in place |
| The build before the split | `hang_guest_disk` | A stall of 168 s with one of two seeds, but none until the hang met cold reads |

Reading the limiter found no late write. A write is checked against the grant and the watermark when it leaves the queue, and a frontend
starts no write to a block that an orphan in flight covers. A cancelled write is recorded as failed, so a later copy fails too. An earlier controller may
have applied it, but its connection is closed, so no client sees that failure.

27. **Audit: the recorder read one reply chunk for each poll.** Seed 11 with `--heavy-neighbours` failed with a wait of 12.3 s. A sweep of the
    half-written volume of the deep queue took 130 ms for each read, with no fault in force, while other volumes answered in 0.2 s at depth 16. Such a reply has up to 128
    chunks. The recorder now drains the socket, the sweep takes 1 to 2 s, and that seed passes.
28. **Audit: a new scenario reused a client ID that it had got fenced,** by moving from TCP to a Unix socket. Each round now has its own.
29. **Product, a stated limit: a large writer's own backlog on a slow disk.** On separate machines, with a majority that needed a disk of 100 operations
    a second, 1 MiB writes at depth 16 got 9 MiB in 15 s and waited 15.6 and 15.8 s. With three clusters and a background load on one VM (seed 26), every
    volume slowed about fivefold for 10 s, that writer got 1.5 MiB/s, and it waited 11.2 s. The light writers waited 2.3 s there. The cause of that slowdown was not traced.
30. **Product, open: light writers wait up to 8.9 s when a slow member becomes needed.** In the same episodes on separate machines, five light volumes completed almost no
    write for the first 4 to 7 s of the pause, and then about 8 a second each. Earlier rounds, with no saturating writers, gave 3.9 s at most. Probably the slow member first
    writes the backlog that it accepted in the 3 s since its cap. Not traced.
31. **Product, open: a requested scrub is slow on a saturated machine.** With three clusters and a background load on one VM (seed 27), the repairs of 624 blocks
    progressed steadily, one volume at a time, at 2 to 4 MiB of volume a second, and `corrupt_replica` timed out after 90 s. `resync_min_rate` is 16 MiB/s. A scrub has one chunk
    in flight, and pauses 100 ms after each defect. With that load on one cluster, a scenario with 542 corrupt blocks passed.

### Runs

On VMs of 8 cores, with release builds unless noted. None lost a write or returned wrong data.

| Build | Run | Result | Longest wait, s |
|---|---|---|---|
| `3381469` | Debug: seed 1 as four clusters; and as one, on two cores | Passed | 6.9 |
| | Seeds 12 (`--iops 500`) and 13 (mapped); a soak of 7 min, seed 14 | Passed | 7.1 |
| | Seed 11, `--heavy-neighbours` | **Failed**: finding 27 | 12.3 |
| `6585d37` | `--heavy-neighbours`: seeds 11, 16 and 17 (mapped) | Passed | 7.0 |
| `9a560ef` | Separate machines | **Failed**: finding 29 | 15.6; light clients 8.9 |
| `c0e19b1` | Three clusters on each VM: seeds 25, and 28 with `--background-rate 6000` | Passed | 6.9 |
| | The same: seeds 26 and 27, with 2000 and 4000 | **Failed**: findings 29 and 31 | 11.2 |
| `3dca56f` | Seeds 31 and 32; 33 (`--background-rate 2000`); 34 (`--heavy-neighbours`) | Passed | 6.8, 4.1; 6.4; 4.1 |
| | Seeds 36 (mapped) and 37 (`--iops 500`) | Passed | 6.9, 7.1 |
| | A soak of 9 min, seed 35 | Passed | 6.6 |
| | Separate machines | **Failed**: finding 29 | 15.8; light clients 8.4 |

The faults on the four separate hosts, in seconds, with etcd killed before: 3, host 3 loses power for 2 s; 14 to 26, host 1 is cut off from the others; 32 to 52, host 2's
disk is capped, and host 3 is paused from 35 to 50; 65, host 4 loses power and is wiped; 85, 98 and 111, all lose power for 1 s. Only the direct
clients are excused, during the partition and the pause.

## Final runs of the second round

Release builds on otherwise unused VMs. None returned wrong data, lost a write or exceeded 10 s.

| Build | Run | Result | Longest wait |
|---|---|---|---|
| `fd59f6e` | Soaks of 30 min, seeds 301 and 302 | Passed | 4.9 s |
| | Soak of 30 min, seed 303 | **Failed**: finding 14 | 7.1 s |
| | 10 min each, seeds 311, 312 and 314 to 317 (314 and 315 mostly `block_one_direction`) | Passed | 5.3 s |
| | 10 min, seed 313 | **Failed**: finding 13, before its record was checked. Passed with the corrected check | 4.0 s |
| | Separate machines, the fixed sequence | Passed | 7.2 s, in the final read-back |
| | Separate machines, 8 min: 24 power losses of all hosts, 10 of one, 9 pauses | Passed | 7.3 s, in the final read-back |
| `60b0112` | Soaks of 30 min, seeds 304 and 305, with the thread check from before finding 14 | Passed | 6.9 s |
| | Two soaks of 12 min, with the corrected check | Passed | 5.0 s |
| | 10 min each, seeds 321 to 323 | Passed | 4.3 s |
| | Separate machines, the fixed sequence | Passed | 5.3 s |

The fixed sequence of faults for `hosts.sh`, in seconds. etcd loses power at 0 and stays down.

| Time | Fault |
|---|---|
| 3 | Host 3 loses power for 2 s |
| 17 to 32 | Host 1 is cut off (`outage direct` from 15 to 57) |
| 36 to 56 | Host 2's disk is capped at 100 operations a second; host 3 is paused from 39 to 54 |
| 75 | Host 4 loses power, and is wiped |
| 100 | Hosts 1 and 5 lose power for 3 s |
| 120, 135, 165 | All hosts lose power for 1 s |
| 150 to 155 | Host 2's packets to the other hosts are dropped |

## Runs of the first round

All on one 32-core machine, beside other jobs (load average 45 to 220).

Since the fix of finding 1, every run that finished passed: seeds 1 (twice, on two cores), 7, 8, 11 to 16
and 20 (without root), about 45 minutes and 11 million requests. The longest wait was 3.2 s, a new
writer's `writer_timeout`.

Both soaks had etcd killed throughout, 4 volumes of 16 MiB, 12 clients at 80 requests a second each,
and never restarted node1, node2 or the `qvol attach` processes. Figures are maxima of each quarter.

| | First soak, before the fix | Second soak, after it (dev profile) |
|---|---|---|
| Length, scenarios, successful requests | 30.5 min, 108, 1.39 million | 19.5 min, 201, 0.73 million |
| Data, majority and fencing violations | 0 | 0 |
| Errors and stalls | Findings 1 and 4 | None; longest wait 3.1 s |
| Memory of node1, MiB | 137, 163, 97, 111 | 117, 161, 204, 260 |
| Memory of node2, MiB | 141, 132, 132, 131 | 95, 128, 122, 161 |
| Memory of `qvol attach`, MiB | At most 36 | At most 55 |
| Descriptors and disk use of those nodes | 55 to 61; 89 to 94 MiB | 58 to 63; 89 to 95 MiB |

Neither passed. The second ended without its final read-back when a wiped
node could not format: "no space is left on the file system", on a disk shared with other jobs. Its
memory was still rising. Finding 7 explains that.

The recorder's run on separate machines, with true power loss, is in [separate-machines.md](separate-machines.md).

## The figures of `3dca56f`

The guarantees gave these until 0.3.0. They are of a release build on VMs of 8 cores. The last row failed, as finding 29.

| Run | Faults | Successful requests | Longest wait |
|---|---|---|---|
| Seeds 31 to 34, one with `--background-rate 2000` and one with `--heavy-neighbours` | 180 scenarios | 6.6 million | 6.8 s |
| One seed with `--iops 500`, and one on the mapped layout | 87 scenarios | 1.5 million | 7.1 s |
| A soak of 9 min | 99 scenarios | 429,000 | 6.6 s |
| Four separate hosts, 150 s, store down: the light clients | A partition, moves, 2 power losses of one host and 3 of all, a wipe, and a pause of 15 s beside a disk of 100 operations a second | 540,000 | 8.4 s, on the slow disk |
| The saturating writers of that run | The same | 524,000 | **15.8 s** for 1 MiB writes at depth 16, on the slow disk; 1.7 s for the others |

## Release 0.3.0

An independent model-run audit added [scenarios](audit-scenarios.md#added-for-030), and read the last changes to raw devices, markers, name checks, images, `ok-to-stop` and read tasks.
Neither that nor any run found a lost write or a wrong answer. The machine's load average was 70 to 270. [The guarantees](../docs/guarantees.md#results) have the main runs.

| Build | Other runs | Result |
|---|---|---|
| `08268136` | fio with verification, in four queues of depth 96 with I/O threads, through 30 reloads of its frontend and kills of members | No error in 251,000 writes and 234,000 reads. The script's own timeout of 170 s ended it before its last pass |
| | A sparse snapshot of 256 MiB, published to all hosts through kills and pauses; its clones were read without each member in turn | Equal to the model |
| | `lose_majority` with `--heavy-neighbours` and `capacity=300MiB` | Passed, but a write of 1 MiB waited 9.3 s |
| | The simulator: 210 fresh seeds with clones | Passed |
| `eed238f1` | The simulator: 1,200 fresh seeds, 300 with clones, and 300 with snapshots on the engine | Passed |
| | The model checker: both searches of competing takeovers | Passed. The other searches got no time |

**The soak of 10 minutes failed its limit of 40 MiB on unreferenced disk space.** From the second quarter to the last, node1's rose from 91 to 144 MiB, and node2's from 59 to 132 MiB.
node1's files grew by about 4 MiB every 10 s until they had 196 MiB, stayed there or below for the last 4 minutes, and shrank once idle. That is the bound of `MAX_SLACK_FACTOR`, which is newer than the last soak.
The cause is inferred from that curve and the source, and no run with another factor confirmed it. The limit was not changed, and the soak was not repeated.

**The last run has the figures of only two of its four clusters.** A timeout around the command ended it before it had printed the others' output.
Both had deleted their directories, which a run does only after its record has passed.

## Seeds 201 to 207 at 561bb34a

18 jobs ran at once on 32 cores, at a load average of about 170, so the planned 20 seeds were stopped after 23 of their 80 jobs. 21 passed, and none reported wrong data. The other two were not rerun or traced:

- Seed 204, job 3: a neighbour's large write waited 11.3 s across a node's kill and restart.
- Seed 207, job 0: the audit's own reader found no layout in a checkpoint, in its first scenario, `restore_replica_files`. It [now reads again](bugs/audit-misreads-checkpoint.md).

## Seeds 301 to 320

Three jobs ran at once, beside other work at a load average of 60 to 190 on 32 cores. Seeds 301 to 316 ran on 5fcbc93c, and the others on the build of 23945547.
79 of the 80 jobs passed, and the longest stall was 7.8 s. Seed 308, job 1, reported a read without a majority, which was [the audit's own mistake](bugs/audit-counts-pause-too-early.md).
