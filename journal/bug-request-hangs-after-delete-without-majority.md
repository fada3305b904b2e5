# A request hangs after `delete --without-majority`

Open. An independent model-run test of the clients found it: the connected writer's next write gets no reply, where EIO is promised.

By reading, a frontend fails requests only on a committed deletion, and this command commits none, because the absent copies may return.

Nothing was tried. What is left to try is to tell the frontends that the volume was abandoned. The regression case
`connections.request_after_delete_without_majority` shows it.
