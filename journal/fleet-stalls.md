# Stalls on a loaded fleet

The benchmark had four hosts and one host's guests. It now has 18 hosts with guests on all, and a row for every target. `docs/stalls.md` has the result.

## What went wrong on the way

| Attempt | Result |
|---|---|
| Two rows at a time on 32 cores | 5% idle. The control rose from 19 to 52 ms, a frozen host to 100, and a rack's reload to 205. The earlier outliers of 100 to 184 ms came from shared machines too, and one row at a time has none |
| Reserved cores on a shared VM | 35% of their time was stolen. So each row now reports the longest pause of a real-time thread on any core |
| Cutting off the hosts in order | 248 and 1,822 ms. A smaller run showed 230 ms, and why: after a heal, a trial can prefer a relay to a direct connection in TCP's backoff, and that relay was the next victim. The row now asks `ok-to-stop` first |
| A bulk writer with random offsets in 32 MiB | Half of the range was in flight, so writes queued behind overlapping ones, and the rows gave 400 to 900 ms on a loaded machine. It is sequential now |
| Plain names after a crash | 410 to 450 ms, of which about 250 are the name check. Guests use volume ids |

An overloaded `qvol attach` ticked every 125 ms, which delayed the probe of an early failover and fits the earlier 286 ms. It now keeps its 50 ms, and 20 faults cost 168 to 191 ms.

## Not traced

- The control's 17 ms. Each fault ends with a survey of all volumes, which is a suspect.
- The slow rows' misses. The disk row needs a control on its loop devices first.
- The light guests' p99 of 11 ms beside bulk writers. It is the same on tmpfs, so the device is not the limit.
- One run of `rebuilds.short_resync_beside_rebuild` took 31 s instead of 12. Four more passed, and the one whose log was read resynced within a second of the start.

## Earlier figures

Version 0.1.0 had four nodes on one ext4 disk, 8 volumes, 4,000 requests a second and 20 faults, with three rows at a time.

| Event | Target | Worst | Median |
|---|---|---|---|
| No fault, as a control | | 74 ms | 13 ms |
| A replica's host freezes | 100 ms | **32 ms** | 12 ms |
| A replica's host is cut off | 100 ms | **99 ms** | 16 ms |
| A replica's disk takes 200 ms for each I/O | 100 ms | **23 ms** | 16 ms |
| A replica's process is killed, store up | 100 ms | **75 ms** | 15 ms |
| A replica's process is killed | 100 ms | **98 ms** | 17 ms |
| The controller's node cannot be dialed | 10 s | **2,672 ms** | 2,510 ms |
| The guest's node restarts | 4 s | **1,052 ms** | 1,024 ms |
| A majority returns, one member 512 MiB stale | 5 s | **811 ms** | 215 ms |
| Attach on a host that never saw the volume | 1 s | **349 ms** | 14 ms |
