# A fenced guest escaped through a reset destination without a partition

**Found by** an independent model-run test of 7ca41ba.

**Symptom.** After the reset, a second guest with the same ID displaces the connected source, or a client with another ID writes
after a `handover`. The migration completes, and the destination overwrites that write. 2 of 2 runs each, also on ba1a997.

**Cause.** Earlier lost targets were ignored when a connected writer yielded. After a handover their fence stayed conditional,
which has no effect while no writer has their ID.

**Fix.** The frontend [tells a FIN from a reset](role-skips-reset-destination.md). A reset target is fenced also when a connected writer yields, and its fence
becomes unconditional once its source is seen to run or to end.

**Tests.** `reset_destinations.connected_source_is_displaced_beside_reset_destination`, `reset_destinations.handover_to_other_id_beside_reset_destination`.
