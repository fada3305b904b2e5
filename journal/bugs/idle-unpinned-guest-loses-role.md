# An idle guest with the options of 0.1.0 lost its role after its node's restart

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With `NAME` or `NAME@ID` on a Unix socket, another client's write succeeded after a clean restart of the guest's node, and the running guest got EPERM.

**Cause.** A restarted frontend vouched only for a writer with both an ID and a process. A plain name has no ID, and `NAME@ID` had no process.

**Fix.** The node also recognizes QEMU behind those exports, and vouches for it while it runs. `NAME@ID` records its last writing process as a hint that no comparison uses.

**Rejected.** Identifying such a QEMU by its process: it would escape a fence that is already stored under `ID@BOOT_ID`. Vouching for every process: a proxy outlives its guest, and most tools never reconnect.

**Test.** `idle_unpinned_writers.write_beside_idle_guest_after_restart`.

**Cost.** Each of those handshakes reads `/proc/PID/comm`. The hint is part of wire version 4.

**Not covered.** The upgrade's own restart, because older builds recorded neither the hint nor the program. A QEMU that `-name process=` has renamed to something without the prefix `qemu`.
