# Fair queues at the shard, and credit

A shard passed entries to the WAL in order of arrival, so a light guest waited behind up to 8 MiB of each heavy volume.
The controller guessed from its own idle time whether a member was slow or only busy ([backpressure.md](backpressure.md)), and
under overload it guessed wrong. `docs/flow-control.md` describes what replaced both.

## The simulator first

It showed none of this, because its device had no bandwidth and its links were one FIFO queue. It now charges the device
for requests, bytes and punches, and schedules links by volume. `scenarios/isolation.rs` has four light guests and four heavy ones.
The light guests' p99 in ms, on a device of 300 MiB/s, where the quiet p99 is 0.6. One run each; each column includes the earlier ones.

| Beside | Before | Shard queues | Links by volume, scrub in 256 KiB | [Device scheduler](device-scheduler.md) |
|---|---|---|---|---|
| 1 MiB writes at depth 16 | 74 | 6.9 | 6.8 | 3.9 |
| The same, on links of 250 MiB/s | 84 | 65 | 8.7 | 5.1 |
| 4 KiB writes at depth 256 | 70 | 23 | 23 | 15 |
| 1 MiB reads | 44 | 5.2 | 5.2 | 2.9 |
| Discards and writes | 97 | 64 | 19 | 26 |
| Scrubs | 6.6 | 7.0 | 2.1 | 2.0 |
| A host fails and resyncs | 157 | 21 | 19 | 3.3 |

The third column also has credit. Tracing the device's queue explained the rows that stayed high.

- A checkpoint was one write that held every tail: 4 MB, or 14 ms. It is now written in pieces.
- A large write that could not be staged, behind one of its replica that was, was counted as metadata. Several MiB of them went
  into the WAL at once.
- The window's mean delay counted a discard like a large write, so small requests opened it for large ones. It is weighted by bytes.

**The scenarios no longer use that device**, on which the target is missed: one merged write of 1 MiB alone exceeds the allowance.
They use the reference disk's 1 GiB/s and its 0.5 ms for a commit, where the quiet p99 is 1.2 ms and the limit 4.3.
With 1 GiB/s and 0.2 ms, the limit is 3.2 ms, and large writes gave 3.9. A scenario with links of 500 MiB/s gave 5.3 ms, and was
dropped: the simulated links lack the real ones' bound on bytes in flight.

| The shard window's target | Zeroing | Discards |
|---|---|---|
| 1.5 times the base delay, plus 1 ms | 6.0 | 4.9 |
| **1.25 times, plus 0.5 ms**, while a light guest is active | 4.1 | 3.4 |

Each load runs for 0.75 s, which was halved while scenarios failed, so a p99 is the third worst of about 300 requests. The scenario with a shallow queue
then missed its limit of 4.35 ms. The highest p99 of six scenarios, and the MiB/s of four large writers, simulated only:

| The device's window | p99 | MiB/s |
|---|---|---|
| A light request is late after twice its quiet latency plus 1 ms | 4.38 | 784 |
| The same, with writes merged up to the window, or half of it | 4.47, 4.39 | 781, 784 |
| The same, with half the growth | 4.01 | 745 |
| Plus 0.75 ms | 4.16 | 767 |
| **Plus 0.5 ms** | 3.67 | 719 |

## Who is light

| Rule | Verdict |
|---|---|
| At most 4 requests at the shard | On real processes, 4,300 entries a second passed as light where light guests sent 600: the first of each batch |
| And not over 8 in the last 100 ms | Stops that. But a deferred member gets a light guest's entries five at a time, and they wait for a round of all heavy volumes |
| **The entry's distance from the commit index**, which is the guest's depth | Kept, with the 100 ms |

## Real processes

`benchmarks/isolation`, three nodes on one disk of an 8-core VM, one run of 6 s each. The quiet p99 was 2 to 4 ms, so **the p99 target is missed**.
Each cell has the light guests' p99 and longest wait in ms, and the heavy guests' MiB/s. No run had a takeover, a skip or a resync.

| Beside | [0.1.0](isolation.md) | Light by count | Light by depth, and others' later commits |
|---|---|---|---|
| 1 MiB writes | 6,689; 6,828; 469 | 14; 21; 477 | 12; 18; 503 |
| 4 KiB writes at depth 128 | 6,885; 6,955; 107 | 31; 66; 106 | 28; 61; 99 |
| 45 volumes of 1 MiB writes | 8,733; 8,872; 402 | 183; 222; 321 | 79; 134; 327 |
| 1 MiB reads | 5,587; 5,738; 3,209 | | 7.5; 11; 2,521 |

The rest of the tail was not traced.

## Who is skipped

| Rule | Verdict |
|---|---|
| Compare the members' acknowledgement latencies | Not built. A saturated member's latency is its queue, and is as long as a slow one's |
| Compare the time in the storage, which the window keeps short | 73 skips in 5 s of overload. Staged payloads and the write-back fill the device for up to 57 ms, outside the window |
| **The same, less 100 ms while the storage has no capacity** | 0 skips, against 262 before. A disk of 100 operations a second takes 300 to 500 ms then |
| The reduced time on both sides of that comparison | Equal disks lose their capacity at different times, so 12 ms counted as slow beside 0: 8 skips in 8 s, with disks that differ by 10%. The quorum's time is now not reduced: 0 skips. A saturated disk of half the rate is still skipped at times |
| Silence of this volume alone | Not built. With 45 volumes a turn comes every 190 ms on a busy disk. So the reported queue time excuses a gap, and so does any other volume's acknowledgement |

The old window waited first and buffered afterwards. The new buffer opens after a short silence, and the wait comes at its end,
so a short pause costs a heavy guest a few milliseconds and no resync.

With 45 volumes on links of 12 MiB/s, a volume's turn comes every second. Fixed timeouts then repeated every uncommitted entry after 0.5 s, and
skipped after 1 s: 12 takeovers and 34 skips in 12 s, simulated. The measured write latency in the skip's timeout left 7 takeovers, and in both, none.

A member behind a slow link that acknowledges steadily now sets the volume's rate. The old rule skipped it, unless other volumes shared the link.
[A later rule](slow-members.md) skips it again.

## A slow majority

45 volumes on a disk of 100 operations a second, with the third member dead. The longest wait in 90 s, simulated:

| | Depth 16, with a restart | Depth 128 |
|---|---|---|
| Before | 15.4 s | 80 s |
| Queues, credit and the device scheduler | 4.4 s | 38 s |
| The window holds at least 4 MiB/s times the disk's latency | 4.3 s | 36 s |
| The WAL releases 1/90 of its free space in a step, not 1/180 | 2.9 s | 24 s, but a WAL of 32 MiB ran out sooner, and another scenario waited 10.6 s |
| **1/256 of its size, or 1/64 of the free space if that is less** | 3.6 s | 24 s |

Depth 128 is 5,760 requests, so 30 s needs 192 a second. The disk gives less than that, and the rest comes from the WAL.
After about two minutes it is used up, which is why a missing member is replaced early in that state.

## What was kept, and left out

- Reads and writes have separate queues. In one queue, cached reads would be held to the share of a writer that waits for the WAL.
  So weights apply among readers and among writers, and the device divides itself between the two.
- The resync's rate controller ([herd.md](herd.md)) stays. The shard's queue alone gave bystanders a p99 of 1.4 ms in the simulated herd,
  against 0.68 ms with it, because no scheduler of ours divides a link between hosts.
- A flow gets no credit for the time in which it had nothing queued. A writer of 1 MiB at depth 1 got 70% of a deep queue's share.
