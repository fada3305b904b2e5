# Replies after NBD_CMD_DISC escaped the memory limit, and a slow reader lost them

**Found by** an independent model-run test of the clients.

| Symptom | Cause | Fix | Case in `client_contention` |
|---|---|---|---|
| 40 clients each sent a read of 32 MiB and `NBD_CMD_DISC`. The node grew by 1,289 MiB | A closing connection dropped its account, but kept its output | It keeps the account, and can be evicted | `memory_of_replies_after_disconnect` |
| A client that read 1 MiB/s lost 4 or 5 of 16 replies | The timeout of 10 s also ran while it read | Sent output restarts the timeout | `slow_reader_after_disconnect` |

At first the timeout went on while handshakes waited for the connection's writes. A second test lost 19 to 28 replies that way (`closing_clients.slow_reader_after_half_close`).

**Cost.** Such replies now delay other requests, as they do without `NBD_CMD_DISC`. A slow reader whose write is behind its reads delays the volume's handshakes.

**Still open.** A client that reads a reply of 32 MiB at 4 MiB/s, beside 48 readers, is evicted after 17 MiB (`closing_clients.large_reply_beside_many_readers.disconnect`).
Before the first fix, that happened only without `NBD_CMD_DISC`. The fix stays, because unbounded memory endangers all of a node's guests.
Rejected, by reasoning: sparing every client that makes progress would let a few very slow ones stall other guests.
