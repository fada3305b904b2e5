# Each refusal by etcd dropped the connection

**Found by** a model-run comparison of qvol's assumptions with etcd's source.

**Symptom.** With a space alarm, an oversized request or a denied permission, each write made the client dial the next member. If that one was down, reads failed too.

**Cause.** `store/etcd.rs` took every gRPC error for a dead member.

**Fix.** Those three keep a connection on which a request has succeeded. Before that, the endpoint may be a wrong one. "Too many requests" is one member's, and still fails over.

**Test.** `etcd_client_keeps_its_member_after_an_error_that_every_member_gives`, on a real etcd.
