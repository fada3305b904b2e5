# Paused, numerous or rate-limited readers kept a guest from the memory for its request

**Found by** an independent model-run test of the clients.

| Symptom | Cause | Fix | Case in `client_limits` |
|---|---|---|---|
| Beside 64 rate-limited volumes, 48 writes took over 40 s | Each slow request locked the reserve for a second | Slow volumes have a lock of their own | `guest_beside_limited_volumes` |
| Beside 160 readers, a write of 4 MiB never started | Smaller requests took each freed byte | A waiting write goes before the volume's later large requests | `large_write_beside_many_readers` |
| The same beside paused readers | Only a holder of over 5 MiB counted as stalled | So does a client that neither reads nor sends | `guest_beside_paused_reader` |
| A paused client was closed with 160 MiB free | It was evicted for a connection that another volume's limit held back | The victim must hold memory that the starved request can use | `paused_client_beside_large_reads` |

**Rejected.** By reasoning: granting the lock by the time that each volume has held it. The guest's next request needs a liveness check first, and a slow volume would take the lock meanwhile.

Starting all of a volume's large requests in order failed: a further independent test made a guest's writes of 64 KiB wait 40 s behind reads of 32 MiB (`guest_behind_limited_reader`).
Reads have [a looser order](large-read-starves-for-memory.md).

**Cost.** An outage can strand two requests in the reserve instead of one. A paused client with over 32 KiB of unread replies can lose its connection, while another lacks memory.
