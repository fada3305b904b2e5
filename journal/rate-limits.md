# Rate limits and each volume's load

## The problem

An operator needs to cap a volume's requests and bytes, over all its connections and hosts, without the store. Only the controller sees
them all. But nearly every timer there reads a waiting request as a failure, and the controller sees pieces, not the guest's requests.

## Where a request waits

| Option | Verdict |
|---|---|
| At each frontend | Not built. Readers on several hosts would each get the whole limit |
| In `Writes` and `Reads`, before the index | Not built. Two queues would share one bucket, and a read's hedge timer would need a special case |
| **Before both, as a delay of the message** | Chosen. The protocol already tolerates any delay or loss of a frontend's message, so safety needs no new argument. The writer role is checked when the request leaves |

The frontend's `Check` covers the wait. It also shows whether anybody still waits: a request that misses three checks is dropped.

## The buckets

A request pays before it starts. With debt, a merged write of 256 requests would pass at once, and each takeover would forgive the debt.
A bucket starts empty, saves 100 ms, and holds the largest queued cost on top, so that a cost above the burst can be paid.

Each piece says how many guest requests end with it, and how many guest bytes it stands for. The controller trusts the request count,
so a modified frontend could evade `--iops`. It cannot understate its bytes. A discard costs no bandwidth, or one `fstrim` would block for hours.

The queue is the weighted scheduler, with a flow for the writes and one for each frontend's reads. In one FIFO, a read would wait 25 s behind
256 writes at the lowest limit.

A handshake waits for the writes of closed connections, which would take those same 25 s. Letting them pass would let a client that
reconnects evade the limit. So `Check` says that a write is orphaned, and the controller records a failure for its number.

## Figures

| Simulator | Set | Measured |
|---|---|---|
| Four connections on three frontends, split and merged requests; before and after a failover | 400 IOPS | 399.4 and 399.6 |
| The same | 20 MiB/s | 19.97 and 19.94 |
| Weights on a saturated disk; on a saturated link, from a host and from a standalone frontend | 3 to 1 | 2.98 to 3.00 |

On a local cluster, two fio jobs got 999 IOPS under a limit of 1,000, and 1 MiB writes got 7.99 MiB/s under 8.

## Counting

A request carries its receipt time through the state that it already has, so counting adds no map and no clock read: one histogram
update for each reply. Its cost was not timed. Rates come from two copies of the totals, taken every 2 s, so `top` needs one call to each
host, which returns only volumes with recent requests.

A link gets a message's weight from the sender's own config, at each send. A relay has none, and uses the default.
