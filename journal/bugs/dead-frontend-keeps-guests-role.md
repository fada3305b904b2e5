# A guest that died with its own `qvol attach` kept the role

Found by an independent model-run test of the clients. The machine's node could prove the exit, but no record names it, so nobody asked.

While a client waits for such a guest, the controller now asks eight hosts in turn every 250 ms. Cost: up to 640 small messages, and their links, for each such wait.

After a reboot, only a frontend with the old identity ended the record. `/etc/machine-id` alone cannot identify the machine, because clones share it.
So a node now saves the boot ids in which it has run, in `machine-boots` in its state directory, and answers that their guests have exited.
An entry counts only under the same host name, hostname and machine id, so only a clone that `qvol attach` also takes for a reboot can end a running guest.
A container with the kernel's boot id saves none, because it can move to another machine with all its files. Cost: one small write in each boot.

Tests: the case `reconnections.guest_dies_with_its_frontend`, and `a_node_proves_the_end_of_only_its_own_machines_earlier_boots`.
