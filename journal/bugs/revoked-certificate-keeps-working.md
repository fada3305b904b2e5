# A revoked certificate kept working

**Found by** independent model-run tests of access control.

**Symptoms.** With the store down, a host whose first pull of the policy got no reply accepted a revoked admin for good. An NBD client that had completed its TLS handshake opened a volume 6 s after its revocation.

**Cause.** Gossip recorded a peer's digest as pulled when it sent the request. The NBD server tracked a certificate only from the open on.

**Fix.** A digest that still differs is pulled again, after 1 s and then at most every 8 s. That needs no match of a reply to its request. The check of each second covers every connection that has presented a certificate.

**Cost.** While two releases compute different digests, each node pulls the host table every 8 s.

**Tests.** `a_policy_reaches_a_host_whose_first_pulls_are_lost` in `qvol-sim`, and `revoked_handshakes.connection_without_an_export`.
