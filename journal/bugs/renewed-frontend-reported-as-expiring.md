# A renewed frontend certificate was still reported as expiring

**Found by** an independent model-run test of the clients.

**Cause.** Hosts report the certificate of each open connection, and a frontend dialed again only for a certificate of another CA.

**Fix.** It does so for any new certificate. That costs one reconnection to each host, as in a rotation.

**Test.** `renewed_frontends.warning_ends_after_renewal`.
