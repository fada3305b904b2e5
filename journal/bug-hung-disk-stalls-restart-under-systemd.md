# Under systemd, a node with a hung disk stalls its guests (open)

**Found by** an independent model-run test of the [socket closer](bug-killed-node-keeps-sockets.md), whose own case omits systemd.

**Symptom.** The data directory's XFS is frozen. The tester measured these waits of a guest, up to 48 s:

| Trigger | Wait | Disk not frozen |
|---|---|---|
| Watchdog | Over 48 s in 4 of 6 runs, else 26 to 27 s | 5.5 s |
| SIGABRT | Over 48 s | 0.8 s |
| SIGKILL to the main process | 27 s | Under 4 s |
| `systemctl restart` | 21 s | Not run |

**Causes.**

- systemd waits four times `TimeoutStopSec` for the unkillable process before each start.
- With `WatchdogSignal=SIGKILL` and the default `KillMode`, the watchdog also kills `socket-closer`.
- Inferred: a core dump waits for the hung thread, so SIGABRT causes no parent-death signal.

**Tried.** `KillMode=mixed` gave 26.7 s for the watchdog, and 13.3 s with `TimeoutStopSec=2s` and `TimeoutAbortSec=500ms`. Each is one run, and neither meets 10 s, so the unit is unchanged.
Not tried: a handler for core-dumping signals that raises SIGKILL.

**Test.** The four variants of `systemd_hung_disks.node_ends_with_hung_disk` are expected failures.
