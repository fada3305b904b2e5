# A second TCP connection from one address is refused while the first is open

Open. A third independent model-run test of the clients found it, and 63c5d30 does not have it. The cause is from reading.

The guard against a second guest with the same options also refuses a post-copy destination on the same host, and a guest whose old connection a proxy keeps open.
`write_held_by_a_proxy_does_not_replace_a_newer_one` required the latter to work, and was eased to drop the proxy first: restore it with the fix.

Left to try: let the newer connection take the role from an idle one, and refuse the older one's requests without closing it.

Cases in `ordinary_clients`: `tcp_postcopy_from_one_address`, `tcp_guest_reconnects_beside_half_open_proxy_connection`.
