# A client of a `--read-only` socket took the writer role

Found by an independent model-run test of suspected bugs. A reader with the guest's export name became the holder or the successor, and the real guest was refused as in use.

A guest gets the role at its handshake, and the socket refused only writes. Such a socket now treats a guest as a tool with its ID and its process.

The first fix made it a plain tool. An independent model-run test showed that this lost its record at the frontend's restart, so a delete or a revert succeeded beside the idle guest.

Cost: a revoked guest can still read through that socket, as it always could under the plain name.

Tests: the cases `read_only_sockets.readers_have_guest_names` and `delete_beside_idle_guest`.
