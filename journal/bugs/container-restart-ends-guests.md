# A container's restart counted as a reboot, so two guests wrote

Found by an independent model-run test of the clients. The node ran in a container, and its guests outside. After the container's restart, a second start was
admitted beside an idle guest, and a fenced source wrote again.

systemd-nspawn and LXC mount a random boot id at each start, and another boot id ended every record of that frontend.

A boot id that is not on procfs now ends only processes in a container's pid namespace, and the server refuses all others: their identity would change while they run.
Leaving the boot id out of that identity is unsafe, because pidfs inodes repeat across boots and machines. An unknown machine id also no longer matches every machine.

A second independent model-run test then followed that advice after an upgrade. The old records had the container's boot id, so the kernel's looked like a reboot.
A node in a container therefore saves the kernel's boot ids in `boot-ids` in its state directory, and only those end a process outside its namespace.
`qvol attach` does the same if the file is a mount. Otherwise its container has never had an id of its own, and often has no lasting directory.

Cost: such a container needs the host's file mounted. A record without a machine id, from 0.2.0 or from a frontend without `/etc/machine-id`, outlasts a reboot until a handover or `unfence`.

Tests: the cases `containers.own_boot_id_ends_no_guest`, `kernel_boot_id_after_upgrade` and `kernel_boot_id_after_upgrade_of_frontend`, and `a_containers_boot_id_ends_only_the_processes_of_a_container`.
