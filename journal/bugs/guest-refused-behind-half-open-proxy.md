# A TCP guest was refused as in use by its own old connection

Found by an independent model-run test of documented limits. A proxy lost the guest's side and kept the server's, whose keepalives its kernel answered.

Replacing the old connection would let a second start at that address displace a running guest. So the node probes it, as 0.2.0 did: when the controller asks about an idle TCP guest that blocks a client,
it sends one byte of the next reply. Forwarding that makes a proxy notice. Unlike in 0.2.0, nothing waits for the probe, and no write depends on it.

Cost: an idle guest beside a second start has up to four unread bytes. A reload to 0.3.0 [closes such a connection](rollback-fails-probed-guest.md).

Still open: a proxy that neither forwards nor closes looks exactly like an idle guest. A guest that gets another source address looks like a second start, and needs a handover.

Tests: the cases `reconnections.proxy_keeps_old_connection` and `probed_guest_keeps_its_connection`. Its variant `silent` and `guest_gets_another_source_address` are expected failures.
