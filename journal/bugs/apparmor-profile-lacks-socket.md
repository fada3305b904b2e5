# libvirt's AppArmor profile had no rule for the NBD socket

Found by an independent model-run test of the clients: `virt-aa-helper --dryrun` emits none. The package now ships one in `abstractions/libvirt-qemu.d`.

The test machine's kernel has no AppArmor, so neither the denial nor the rule was seen in force.

Test: the case `libvirt.apparmor_profile_includes_rule` checks that Debian 13's profile includes the packaged file.
