# The cluster view: ask the hosts, not the store

## Problem

`qvol status` matters most when the store is down, hosts are dead, and a deposed controller still
believes in itself. It must answer within 2 s at 600 hosts and never show unknown as healthy.

## Options

| Option | Verdict |
|---|---|
| Read the status records in the store | Not built. Fails with the store, and a dead host's last record says "healthy" |
| Gossip every volume's state to every node | Not built. Costs every host CPU all the time, for a question that is asked rarely |
| One node asks every host, for each request | Chosen. No cost while nobody asks, and an answer is at most 1 s old |

The price: while any host is dead, every report takes the whole 1 s timeout. A shorter one would call a
busy host unreachable. The page shares one survey among all browsers, and a hidden tab does not poll.

Measured with the dev profile on a 32-core machine at a load average near 60, so only roughly:

| Cluster | `status` | `volume list` |
|---|---|---|
| 60 real nodes, 1,200 volumes, all up (3 runs) | 39 to 50 ms | |
| The same with etcd killed, 3 nodes killed and 5 paused, the first entry nodes among them (3 runs) | 1.20 to 1.24 s | 1.23 to 1.28 s |
| 600 scripted hosts, 9,000 volumes, 22 hosts silent; real HTTP and TLS, no peer links (1 run) | 1.07 s | 1.10 s |

## Rules that were not obvious

- The highest controller report is not enough. If the successor's host is silent, the deposed
  controller is the only one that answers, so a replica's higher epoch also disqualifies it.
- "No controller answered" has two meanings. If a replica still hears from one, the asking node may be
  the one that is cut off: the state is unknown, and `volume recover` refuses.
- `ok-to-stop` demands complete replicas. Stale ones would keep the volume writable, but a rolling
  restart that accepts them leaves recent writes with one copy.
- A paused node's kernel still accepts TCP connections, and a node with a stuck event loop still
  completes TLS. So the client races a probe that passes through the event loop, doubling the number
  of addresses every 80 ms: 600 addresses are all being tried within 0.8 s.

## What failed

- `volume show` on a volume whose hosts were all dead took 2.2 s: the fallback to all hosts asked the
  dead ones again. It now asks only the others.
- A drain with too few hosts left waited for ever while `status` said "Nothing needs attention".
- The first page listed 20 problems of each kind, and the dead rack that caused them all was out of
  sight. The page and the command now share their rows among the kinds.
- Wrong guess: that the metrics encoder writes `f64::MAX` as `+Inf`. It takes `f64::INFINITY`; without
  that bucket `histogram_quantile` returns NaN and the latency alert never fires.

## QEMU options

`reconnect-delay` defaults to 0, which fails requests at the first disconnect; qvol prints one day.
`werror=stop,rerror=stop` pauses a guest on ENOSPC or when it is fenced, which an operator can resume,
whereas a file system that saw EIO needs a check. The cost is that a block corrupt on every replica
also pauses the guest. The Unix and TCP forms were opened with QEMU 7.2. The libvirt XML was validated
against the 9.0 schema without its `<reconnect>` element, which that version lacks; the element follows
the example in the libvirt patch that added it, and has not been run.
