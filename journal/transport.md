# Peer links

Three nodes together may spend 49 µs of CPU on a 4 KiB write. A host has about 100 peers and three
channels to each, within 64 MiB when idle. The links must also recover from a partition in about a
second, and survive 600 hosts dialing at once.

## Record protection

| Option | Where a payload is copied to, in user space | Held by an idle connection |
|---|---|---|
| rustls 0.23, unbuffered | frame, record, output; plaintext queue, message | the TLS state |
| Kernel TLS | frame; message. Needs the `tls` module, and a second code path without it | keys |
| **rustls handshake, records sealed in place** | output; message | keys |

A frame that spans records costs one more copy in each. Only the last option was built; the others
are from reading the source. The unbuffered API looks as if it decrypts without a copy, but in 0.23
it still moves each record into a `Vec`. So rustls does the handshake and the key schedule, and
`record.rs` uses the keys that rustls exports for kernel TLS. The wire is plain TLS 1.3, with a
KeyUpdate every 2^23 records. A test runs it against stock rustls. All connections share one read
buffer and one write buffer.

Measured once on a busy machine, with both ends on one thread over loopback: 11.4 µs for a lone 4 KiB
message, 3.1 µs each in batches of 32, and 340 µs for one of 256 KiB. An idle connection takes 5 KB of
user memory at each end.

Later the record layer of rustls was built too, in the commit "Use the record layer of rustls", which is 430 lines shorter. On a quiet
32-core machine, three nodes on tmpfs, 1 MiB writes on 8 volumes, four alternating runs:

| | CPU for each write, µs | Writes a second |
|---|---|---|
| Sealed in place | 4,043, 4,159, 4,259, and 7,049 on cold memory | 935, 908, 897, 791 |
| rustls | 4,329, 4,408, 4,495, and 5,385 with a starved vCPU | 878, 845, 849, 661 |

So it saves about 6% of a large write's CPU, just over the 5% that it had to, and it stays. At 4 KiB and 64 KiB, on a noisier machine
with two or three runs each, no difference showed.

Queues hold messages, not bytes, and a message is encoded when the socket has room. The queues of a
volume's replicas then share one copy of the data, and nothing is encrypted for a paused peer.

## Partitions

TCP's backoff makes a connection wait over 5 s after a 7 s partition, and up to two minutes after a
long one.

- A heartbeat timeout would close a slow link whose data is merely queued.
- `TCP_RTO_MAX_MS` is the exact tool, but needs Linux 6.15.
- **`TCP_USER_TIMEOUT` of 2 s** fires only without any acknowledgement, and covers the SYN too. Data
  is retransmitted at 0.2, 0.6 and 1.4 s, and a SYN at 1 s. The redial backoff counts from the start
  of a dial, so a dial that timed out is repeated at once.

In a network namespace, traffic resumed 0.3 s after a 7 s partition, and a link capped at 4 Mbit/s
with 8 s of backlog stayed up. The costs: a path whose round trip exceeds 2 s is unusable, and a peer
that leaves a full socket unread for 2 s is disconnected.

## Simultaneous dials

A tie-break that closes one connection loses or reorders what was already written to it. Instead both
stay, each side writes only to the first that it saw established, and an unused one idles out. The
hello carries an incarnation, so a restarted peer's first connection closes all of its old ones.

When the two hellos crossed, each side saw the other's dial established first. So appends and replies took
different connections, and TCP acknowledged each with a segment of its own, for 4% of the CPU at 2,000 writes a
second. Now the side with the lower id waits for the answer to its own hello, or for a message on the other
connection, whichever comes first ([figures](data-path.md#second-round)).

If that dial then failed, the lower id reported the link as down, dropped its queue and dialed again, although the other
connection was established. A dial back carries no message, so nothing else made it use that connection. Now it falls back on it.

## Handshake storms

A small limit on concurrent handshakes lets a few paused peers block all dials for the length of the
timeout. What needs a limit is CPU in one iteration, so the loop does 8 handshake steps and 8 dials
in each, and the limit on pending ones (1,024) only protects descriptors.

## The host-wide queue budget

The first version dropped the longest queue, taking it for a stalled peer's. A test failed because
the peer that it watched had its queue dropped before it was ever dialed. That showed the worse case:
when many peers stall with short queues, a healthy peer's burst is the longest. Now the queue that has
not moved for the longest goes. Both shapes are tests.

One link's limit began at 16 MiB. With 1 MiB writes at depth 8 on 8 volumes of one node, a healthy link
dropped messages in one of two runs, because each volume's send window is 8 MiB. It is now 64 MiB.

## Identity

- A frontend's id hashes its certificate's name with an instance string of its choice. A CRC would
  let it pick any id, so the hash is SHA-256, and the top bit of an id tells frontends from hosts.
- Certificates are valid from 1970, because a host may boot with a reset clock after a power cut.
- TLS configs look up the current credentials in each handshake, so a reload needs no plumbing.
  Session resumption is off, because it would outlive a removed CA. A single certificate is revoked
  through [the policy](cluster-policy.md).

## A peer that can only dial

After a failed dial of a data link, its first message goes over the control link, in the hope that the answer
makes the peer dial. The audit found stalls of 4.6 to 8.8 s, in steps of the dial timeout and with no bound:
that message need not have an answer. Now the peer dials whenever a message arrives on another channel than its
own. It does not close the connection that it may still have, which could be a new one. That left stalls of 7 s;
[stalls.md](stalls.md) continues.

## Peers that go silent

One `qvol volume move` waited 150 s after its host had lost power. The request had been acknowledged, so the client had
nothing to send and got no reset, and its only timeout had to outlast the server's longest operation. The other sockets:

| Wait | Before | Now |
|---|---|---|
| An admin change | 150 s | Keepalive, and a TLS handshake every 2 s: at most 12 s |
| An admin query; peer links; etcd | Already bounded by their own timeouts | The same |
| The admin server, within a body | For ever, with one of its 128 connections | 30 s, unless the client's kernel still answers |
| `bench` and `check` with `--reconnect fast` | Failed at `--timeout` without reconnecting | Reconnect after 10 s |
| The NBD server, with an unacknowledged reply | Keepalive does not run then, so the dead client stayed the writer (still after 90 s) | 30 s |

The admin client needs both checks. A paused node's kernel answers keepalive, and a restarted node answers the handshake.
HTTP/2's ping would do both, but the server would need a second protocol. A shorter timeout would fail slow creates.
A change is not repeated, because its outcome is unknown. `--reconnect qemu` has no keepalive, like QEMU's default.

The price on the NBD server: Linux applies the user timeout to a closed window too, so a TCP client that is stopped for 30 s
with more replies waiting than its socket holds is disconnected.
