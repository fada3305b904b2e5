# A guest that died with its own `qvol attach` kept the role

Found by an independent model-run test of the clients. The machine's node could prove the exit, but no record names it, so nobody asked.

While a client waits for such a guest, the controller now asks eight hosts in turn every 250 ms. Cost: up to 640 small messages, and their links, for each such wait.

Still open: after a reboot, only a frontend with the old identity ends the record. The node cannot stand in for it, because cloned machines share `/etc/machine-id`. A handover frees the role.

Test: the case `reconnections.guest_dies_with_its_frontend`. Its variant `reboot` is an expected failure.
