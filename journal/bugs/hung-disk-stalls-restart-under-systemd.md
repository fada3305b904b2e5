# Under systemd, a node with a hung disk stalled its guests

**Found by** an independent model-run test of the [socket closer](killed-node-keeps-sockets.md), whose own case omits systemd.

**Symptom.** The data directory's XFS is frozen. A test measured these waits of a guest, up to 48 s:

| Trigger | Wait | Disk not frozen |
|---|---|---|
| Watchdog | Over 48 s in 4 of 6 runs, else 26 to 27 s | 5.5 s |
| SIGABRT | Over 48 s | 0.8 s |
| SIGKILL to the main process | 27 s | Under 4 s |
| `systemctl restart` | 21 s | Not run |

**Causes.**

- systemd waits four times `TimeoutStopSec` for the unkillable process before each start.
- With `WatchdogSignal=SIGKILL` and the default `KillMode`, the watchdog also kills `socket-closer`.
- A core dump waits for the hung thread, so SIGABRT causes no parent-death signal.

**Tried first.** `KillMode=mixed` gave 26.7 s for the watchdog, and 13.3 s with `TimeoutStopSec=2s` and `TimeoutAbortSec=500ms`, in one run each.

**Fix.**

- The unit has `KillMode=mixed` and `TimeoutStopSec=500ms`. systemd's `service_enter_signal` arms that timeout for each state, and its log shows four of about 0.75 s.
- On SIGTERM, a thread of its own sends `EXTEND_TIMEOUT_USEC`, so a clean stop keeps its 5 s. The node then kills itself, because systemd's SIGKILL would reach the child too.
- The child reads `CoreDumping` in the node's `/proc` status once a second.

**Rejected, by reading.** A signal handler that raises SIGKILL loses every core dump. One that wakes the child closes sockets under threads that still run.

**Tests.** The four variants of `systemd_hung_disks.node_ends_with_hung_disk` failed before the fix. The guest now waited 8.1 to 8.5 s on a busy machine.
`stop_waits_for_slow_disk` guards the clean stop.

**Cost.** A node that gets no CPU for 0.5 s after SIGTERM is killed, and so is a running node of an earlier version that needs longer to stop under the new unit.
With a watchdog, a longer `TimeoutStopSec` no longer lengthens a clean stop. One idle thread.
