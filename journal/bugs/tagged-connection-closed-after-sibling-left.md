# A tagged connection was closed after its sibling had left

Found by an independent model-run test of the clients. One of two connections with one `+TAG` wrote and disconnected, and the other was closed at its first write.

Only connections that had written kept a TCP tool's role, and releasing the role outdates all numbers. The others of the tag now inherit that from a connection that closes.

Cost: the role stays until the last of them closes.

Test: the case `reconnections.first_write_after_tagged_sibling_has_left`.
