# A plain name's connection kept writing to an older volume

Found by an independent model-run test of documented limits. Two volumes had one name after an unnoticed restore of the store. The newer one's hosts and the store paused for 0.6 s,
so the name opened the older, and that connection stayed. Only handshakes checked a name.

The gateway now watches each connection without a volume id. A late answer, its catalog or the volume's config can name a newer volume. It then resolves the name again, and
fails the connection if that is refused. It does not close the socket: QEMU would reconnect, and resend its writes to the newer volume once the older is deleted.

The handshake itself still succeeded. A create needs two hosts, so one silent host cannot hide a volume. Beside two or more, and without the store's word for the volume, a handshake now waits until it is 4 s old.
That is counted from its start, so a client that was already waiting for a majority loses nothing of the promised 10 s. The cost: with the store down, a plain handshake in the first seconds of a rack's silence takes up to 4 s instead of 0.5 s, and so does a command.
In 1,500 simulated seeds, whose store is down, the median time to writable after a majority's return rose from 0.59 s to 0.86 s, with other changes of that day. The maximum stayed.

Still open: a longer silence, a handshake that has waited 4 s already, and a cluster of over 64 hosts, whose check has no acknowledgements and in which two silent hosts are normal.
The connection then works until about 4 s after the newer volume is known.

Tests: the cases of `late_owners`, of which `handshake_beside_long_paused_hosts` is an expected failure, and `a_name_check_waits_for_paused_hosts_that_may_hold_a_newer_volume` in the simulator.
