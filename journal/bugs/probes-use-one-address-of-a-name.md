# Probes and relays try only one address of a host name

Found by an independent model-run test of the network. After an address change, or with dual-stack names, hosts stayed on a dead relay, relays avoided no cut, and
status reported `path_failing` on a sound network.

Probes and tunnels always took the address of the last dialed link, or else the first DNS answer. They now skip addresses that have failed, prefer the one from which the
host last connected, and a probe's success is recorded. A wrong first choice costs one more trial.

Tests: `probe_tries_the_other_addresses_of_a_name`, `relay_tries_the_other_addresses_of_a_name`, and the cases `paths.renumbered_hosts`, `paths.status_after_address_change`
and `paths.dual_stack_names`.
