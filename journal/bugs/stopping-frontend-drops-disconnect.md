# A stopping frontend dropped a clean disconnect

A second independent model-run test of the clients found it. A job stopped its `qvol attach` right after its client had exited. About one job in five kept the
role, and was fenced by the next.

A stopping process waited only for its controllers. It now also waits, within the same timeout, for the writes and the departures of its closed connections.

The scenario `a_frontend_that_stops_commits_the_disconnect_that_it_has_received` shows it. A stop can take one config commit longer.
