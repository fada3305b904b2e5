# Beside a full member, a planned stop of the controller's host blocked its volumes

**Found by** an independent model-run test of the [aborts](crash-beside-full-member-blocks-live-controller.md).

**Symptom.** One host was full, and the controllers' host got SIGTERM under 20 writers. 16 to 20 volumes served no read of the blocks in flight until it returned.

**Cause.** The controller handed over with entries in flight. Its successor had to recover them, the stopping host exited, and the full one could not store them.

**Fix.** While a member is full, a stopping controller admits no write, and hands over once a quorum has reported that the last entry is committed.

**Cost.** Such a handover waits for the next rounds of leases, which are 250 ms apart, and so do the volume's writes. If the entries do not commit within the shutdown's 3 s, a failover follows.

**Test.** The scenario `a_stopping_controller_beside_a_full_member_leaves_no_entry_to_recover`.
