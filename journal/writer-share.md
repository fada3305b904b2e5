# A volume's guest and writers have a share of their own

## Problem

Three known issues had one shape: enough readers on a guest's node stalled it for over 30 s under a rate limit, or closed a slow client.
Request memory, the frontend's window of reads and the limiter all divided a volume equally among its clients or connections, so the guest got one part in 65.

## Options

| Option | Result |
|---|---|
| A share for each ID | [Tried and undone](bugs/waiting-writer-stalls-guest.md): clients choose their IDs, so many of them multiplied a volume's memory |
| One FIFO for all readers | Not built. It would delete the limiter's reader counts, but a tool would wait for the whole backlog of a backup |
| Two classes: the guest and the writers, and all others | **Kept.** The node now knows which is which: a guest's name, or a write that has succeeded |

Each of the three places applies its existing rule once for each class. Separately, a client that keeps reading a large reply is no longer evicted for its own volume's
readers, only if the whole budget stays short.

| Case, one run each | Before | After |
|---|---|---|
| `queued_reads.concurrent_reads_beside_many_readers.64x4096`, the guest's 32 reads | 46.2 s | under 6 s |
| `shared_request_memory.reads_beside_reader_processes`, its 16 reads | 42.4 s | under 3 s |
| `closing_clients.large_reply_beside_many_readers.disconnect` | Closed after 18 of 32 MiB | Complete |

The "after" times are the cases' whole durations, less their 8 s of waiting.

## Cost

A volume can hold three quarters of the request memory instead of half, and twice the reads in flight. Clients within one class still divide it as before.
