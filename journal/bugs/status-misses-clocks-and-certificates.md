# Status missed a wrong clock, and most expiring certificates

**Found by** an independent model-run test of the operator's tools. [The first fix](status-misleads.md) left it open.

**Symptom.** Status checked only the answering node's certificate. Nothing showed the expiry of etcd's client certificate or a client's, or a wrong clock.

**Cause.** A host's status had none of these.

**Fix.** It has its wall clock, and the expiry of its own certificate, of that for etcd, and of the earliest among each role's connected clients. Status reports them, and
`clock_wrong` beyond 60 s from the median. QvolClientCertificateExpiring is new. A node that refuses its own certificate prints today's date.

**Test.** `status_names_the_expiring_certificates_of_other_hosts_and_of_clients` in `crates/qvol/tests/deployment.rs`, and `wrong_clock_is_blamed_on_its_host` in qvol-admin.

**Cost.** A node reads etcd's certificate every 5 s. A client that is not connected is not seen.

**Not reproduced.** A partial partition was listed with these. With 5, 12 and 40 nodes, dropped or rejected packets, and with or without open links, status reached every host
through a relay and reported `path_failing` alone. `status.partial_partition` keeps that so.
