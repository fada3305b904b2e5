# The reset SYNs broke new TCP connections

**Found by** an independent model-run test of the clients. The fix for lost connections caused it, so 63c5d30 does not have it.

**Symptom.** Behind a firewall that drops the node's SYNs, about 10 of 3,000 new connections got no greeting.

**Cause.** A client that reused a lost connection's port made a simultaneous open with the node's socket in SYN-SENT.

**Fix.** That socket drops SYNs. A dropped one shows that the old connection is gone, so the attempts end.

A client that needs no reset is forgotten if it has never answered. Forgetting it after any ten misses cost an idle guest its role after an outage (`idle_tcp_guest_after_restart_and_outage`).

**Test.** `client_limits.new_connections_after_restart`.

**Cost.** Such a connection waits for its SYN's retransmission, usually 1 s.
