# A client of a `--read-only` socket took the writer role

Found by an independent model-run test of suspected bugs. A reader with the guest's export name became the holder or the successor, and the real guest was refused as in use.

A guest gets the role at its handshake, and the socket refused only writes. Such a socket now treats every name as plain, as a query does.

Cost: a revoked guest can still read through that socket, as it always could under the plain name.

Test: the case `read_only_sockets.readers_have_guest_names`.
