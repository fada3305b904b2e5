# Any local user could write the local cluster's etcd

**Found by** an independent model-run test that followed the README.

**Cause.** `qvol dev up --store etcd` listened on loopback without TLS, for clients and for peers.

**Fix.** Both ports require a certificate, whose key only the cluster's owner can read. It has a CA of its own, because etcd would accept a tenant's certificate of the cluster's CA.

**Cost.** `etcdctl` needs the files in `credentials/etcd`. A cluster that an earlier release created stays without TLS, because etcd stores its members' peer URLs.

**Test.** `etcd_serves_only_clients_with_its_certificate` in `crates/qvol/tests/dev.rs`.
