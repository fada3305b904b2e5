# The role outlives a disk that QEMU has unplugged

**Found by** an independent model-run test of the clients. It is open. With the printed options it is older than a02d264, which extended it to other export names.

**Symptom.** QEMU runs `blockdev-del` while its node is stopped. After the node's start, another client's write gets EPERM.

**Cause.** The restarted frontend vouches for the writer while its process runs.

**No fix was tried.** An idle QEMU reconnects only for a request, so the frontend sees a running process without a connection in both cases. Ending the role would break WR2.
`qvol volume handover NAME` ends it.

**Test.** `unplugged_disks.write_after_hot_unplug`: `plain` and `client_id` are expected failures, and `handover` passes.
