# A tagged tool kept the writer role after the node had closed its connection

Found by an independent model-run test of the clients. A reload closed the TLS connection of `nbdcopy`, which exited. A guest's first write then failed with EPERM.

A close by the server ended no tool, since the tool may reconnect. A tagged one must not, so that close now counts as its departure. A timeout still does not.

Test: the case `reconnections.reload_closes_tagged_tls_tool`.
