# A CA rotation forgot a guest whose node restarted

**Found by** an independent model-run test of the clients.

**Symptom.** `rotate-ca activate` waited for a TLS guest, and exited with 0 once that guest's node was reloaded. After the joins, the guest's next reconnection failed for good.

**Cause.** One sample of the open connections counted as proof that no old client exists. An idle QEMU reconnects only at its next request.

**Fix.** `activate` and `finish` also wait for each TCP client that a volume's config records, until a host reports its certificate. A connected one from `nbd_allowed_networks` need have none.
A later test showed the same for a `qvol attach` that restarts. So the hosts now name each frontend's instance, and the steps wait until that of each recorded guest and writer is among them.

**Cost.** A guest that ended without releasing its role, over TCP or with its frontend, blocks the step until `volume handover`, or `--force`.

**Tests.** `rotation_restarts.node_of_idle_guest_restarts` and `.frontend_of_guest_restarts`.
