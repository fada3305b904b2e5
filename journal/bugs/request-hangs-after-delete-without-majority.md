# A request hung after `delete --without-majority`

**Found by** an independent model-run test of the clients: the connected writer's next write got no reply, where EIO is promised.

**Cause.** A frontend failed requests only on a committed deletion. This command commits none, because the absent copies may return.

**Fix.** The catalog already lists such volumes. An attachment that has had no controller for 10 s fails its open connections if the volume is listed.
`qvol attach` has no catalog, so a host answers its search for the volume with `VolumeAbandoned`. The attachment itself stays usable: if the majority
returns, a new connection that pins the id opens, which is how an operator would rescue the data. The 10 s keep a takeover from failing that connection.

**Tests.** In `connections`: `request_after_delete_without_majority` and `frontend_request_after_delete_without_majority`. Both fail without the fix. It costs nothing.
