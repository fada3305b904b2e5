# A second TCP connection from one address is refused while the first is open

**Found by** a third independent model-run test of the clients. 63c5d30 does not have it, because it let both write.

**Symptom.** A post-copy target at its source's address, and a guest whose old connection a proxy kept open, got EPERM after 20 s.

**Cause.** The guard against [a second guest with the same options](tcp-guests-share-writer-role.md).

**Fixed in part.** A proxy closes its dead connection once it has a byte to forward. That byte was sent only if the guest came back through the same node. Now the controller's status
has the old node send it too: `ordinary_clients.tcp_guest_reconnects_through_proxy`.

**The conflict that remains.** Connection 1 has written, is idle, and its kernel answers. Connection 2 has the same export and address, and writes. That is a post-copy target, a guest
behind a proxy that never closes, and a second start of a running guest. The first two must write, and the third must not.

Letting connection 2 take the role, and failing the requests of connection 1, was rejected. Both have one identity, so no fence can be recorded. If connection 1 breaks before the idle guest's
next request, as at a restart of its node, that guest reconnects and writes over the second one's data, and neither has had an error. The refusal pauses the second guest at its first write, so it stays.

**Still open.** `tcp_postcopy_from_one_address` and `tcp_guest_reconnects_beside_half_open_proxy_connection`. `NAME@ID` has no such guard.
