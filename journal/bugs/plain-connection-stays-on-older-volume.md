# A plain name's connection kept writing to an older volume

Found by an independent model-run test of documented limits. Two volumes had one name after an unnoticed restore of the store. The newer one's hosts and the store paused for 0.6 s,
so the name opened the older, and that connection stayed. Only handshakes checked a name.

The gateway now watches each connection without a volume id. A late answer, its catalog or the volume's config can name a newer volume. It then resolves the name again, and
fails the connection if that is refused. It does not close the socket: QEMU would reconnect, and resend its writes to the newer volume once the older is deleted.

Still open: the handshake succeeds, and the connection works until about 4 s after the newer volume is known. A longer wait would delay every plain handshake beside a paused host.

Tests: the case `late_owners.newer_hosts_resume`, and the expected failure `late_owners.handshake_beside_paused_hosts`.
