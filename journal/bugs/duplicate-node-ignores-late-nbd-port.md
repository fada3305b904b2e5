# A duplicate node served no TCP client if its NBD port opened late

- **Found by** the audit's `duplicate_node`, on a busy machine. Three readers waited 107 s, until their node was killed.
- **Cause.** A process that the hosts refuse as a duplicate serves its sockets through a fallback frontend. That took the listeners which were open at its start. The TCP listener opens a little later, and went to the gateway that had stopped serving.
- **Fix.** Later listeners go to the fallback frontend.
- **Test.** `old_machines.old_machine_opens_its_nbd_port_late`.
