# A large request closes a live TCP connection beside a second one

Open. A third independent model-run test of the clients found it, and 63c5d30 does not have it. The cause is from reading.

`frontend/recent_writes.rs` takes any evicted write of another connection as a conflict. Each piece of a large request then needs a new probe after 512 foreign
writes, and the fifth probe closes the connection. The same eviction drops a write that precedes `NBD_CMD_DISC`.

Left to try: keep evicted writes as a coarse range set, and probe once for each request.

Cases in `ordinary_clients`: `write_zeroes_beside_second_connection`, `write_before_disconnect_beside_second_connection`.
