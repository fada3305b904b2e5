# A connection that a proxy stops forwarding hangs a guest

Found by an independent model-run test of liveness. The proxy's kernel kept acknowledging, and probes used new connections, so nothing closed the old one.

A connection that writes messages for 1 s without input now sends an echo, and closes after 5 s more of silence, together with its silent siblings.
The cost: connections to a paused process or a hung shard are also closed and dialed again.

Tests: `connection_that_is_acknowledged_and_never_answered_is_closed`, and the case `paths.stalled_proxy_connection`.
