# Repeated stops and starts hit the start limit of `qvol.socket`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After five documented stops and starts within 10 s, `systemctl start qvol` failed with "A dependency job failed".

**Cause.** The documented stop includes the socket, which had systemd's default start limit. Only the service had none.

**Fix.** `StartLimitIntervalSec=0` in `qvol.socket`.

**Test.** `socket_start_limits.repeated_stops_and_starts` fails without the fix.
