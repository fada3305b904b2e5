# The unit's short stop timeout killed stopping nodes

**Found by** an independent model-run test of hosts' identities and upgrades.

**Symptom.** Under the unit with `TimeoutStopSec=500ms`, the upgrade's restart of all nodes killed those of the earlier build in 4 of 4 runs. A `daemon-reload` during a slow stop killed a current node. No data was lost.

**Cause.** A node whose peers stop too needs 1 to 3 s, and earlier builds request no extension. After a reload, systemd's `service_coldplug_timeout` arms the timer again without the extension.

**Fix.** The upgrade uses `systemctl kill qvol`, which has no timeout. In one run with 63c5d30, the node stopped cleanly after 1.0 s, and systemd restarted it. No case covers that, because the systemd harness cannot start 0.1.0.

**The reload.** A stopping node repeats the extension every 5 ms, with the same deadline. systemd reads notifications at a higher priority than timers, so one that arrives during the reload
takes effect before the expired timer. A node that gets no CPU for the whole reload can still be killed, which is open and has no test. The test is `systemd_stops.daemon_reload_during_stop`.

**Rejected.** A longer timeout [stalls guests beside a hung disk](hung-disk-stalls-restart-under-systemd.md), which is worse.
