# Replies after NBD_CMD_DISC escaped the memory limit, and a slow reader lost them

**Found by** an independent model-run test of the clients.

| Symptom | Cause | Fix | Case in `client_contention` |
|---|---|---|---|
| 40 clients each sent a read of 32 MiB and `NBD_CMD_DISC`. The node grew by 1,289 MiB | A closing connection dropped its account, but kept its output | It keeps the account, and can be evicted | `memory_of_replies_after_disconnect` |
| A client that read 1 MiB/s lost 4 or 5 of 16 replies | The timeout of 10 s also ran while it read | Sent output restarts the timeout, unless handshakes wait for the connection's writes | `slow_reader_after_disconnect` |

**Cost.** Such replies now delay other requests, as they do without `NBD_CMD_DISC`.
