# A second guest took the role from an idle one, and a post-copy migration within one host did not

**Found by** an independent model-run test of the documented limits.

**Symptom.** A second start with a running guest's options fenced that guest, if it used another node. On the same node it was refused, and so was a post-copy target.

**Cause.** Both send the same NBD requests, so the server guessed from their location.

**Fix.** On a Unix socket the server knows the process. QEMU accepts a migration only with `-incoming` on its command line, so the handshake reads `/proc/PID/cmdline`.
That read takes the process's memory lock, so it runs on another thread, for at most 2 s. Any program but QEMU, `qemu-img` and `qemu-io` keeps the old rule: it may serve a guest in another process.

**Tests.** `an_idle_guest_yields_to_a_migration_and_not_to_a_second_start`, `writer_role.second_guest_with_same_options_on_other_node` and `migration.postcopy_within_one_host`.

**Cost.** A short-lived thread for each handshake with a guest's options on a Unix socket. A hung guest that is still connected no longer yields to its restart on another host, which needs `volume handover`.

**Still open.** Over TCP nothing shows the process: `writer_role.second_tcp_guest_at_other_address`. The first guest is fenced there, so no write is lost.
