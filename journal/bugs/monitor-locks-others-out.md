# One monitor certificate locks the other readers and the admin out

Found by an independent model-run test of the admin API. 128 requests without a body took every reader's connection, and 50 pollers took every survey permit.

A body now has 10 s. Each certificate other than an admin's gets 32 connections and two running requests on a node. The cost: its further requests wait.
Four certificates together can still take all readers' connections.

Tests: the cases `api.silent_monitor_connections` and `api.polling_monitors`.
