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

The price: while a host is dead, a report waits 1 s for it, or 0.5 s once it is [known to be down](bugs/status-calls-paused-host-down.md). A shorter
timeout would miss a busy host. The page shares one survey among all browsers, and a hidden tab does not poll.

Measured with the dev profile on a 32-core machine at a load average near 60, so only roughly:

| Cluster | `status` | `volume list` |
|---|---|---|
| 60 real nodes, 1,200 volumes, all up (3 runs) | 39 to 50 ms | |
| The same with etcd killed, 3 nodes killed and 5 paused, the first entry nodes among them (3 runs) | 1.20 to 1.24 s | 1.23 to 1.28 s |
| 600 scripted hosts, 9,000 volumes, 22 hosts silent; real HTTP and TLS, no peer links (1 run) | 1.07 s | 1.10 s |

## The survey and the guests of the answering node

On 496 machines with 9,000 volumes, `status` took 1.3 to 6.3 s, and the answering gateway ran for 0.9 to 2 s of that. A survey carries each config four times, 36,000 in all, as CBOR with field names.
The gateway decoded them between its guests' requests, and also built all of its own pages in one iteration. The reconciler's surveys did the same, every 10 s in the run below.

| Option | Verdict |
|---|---|
| A window of 16 hosts | Already there. It bounds the replies of one iteration, but the gateway stays saturated |
| The transport decodes large frames on its I/O threads | Not built. Those start only when the loop is saturated, and no byte is saved |
| Postcard | Not built. These types skip default fields, and grow by name |
| Ask the hosts' admin ports | Not built. Every survey would make 600 handshakes, and could use no relay |
| **The caller fetches each page, as compressed bytes, and decodes it** | Chosen. A field of the request says so, and a host of 0.3.0 ignores it. LZ4 is for the link: an estimated 50 MB take most of a second at the fleet's 56 to 74 MiB/s |

Measured with 40 nodes and 9,001 volumes on a **busy** 32-core machine (load average 55 to 80), without LTO. The answering node holds one replica, and its guest reads 500 times a second.
The first two columns alternated three times, with three commands in each run. The last is one run, and includes other changes.

| | Before | Pages for the admin API | And for the reconciler |
|---|---|---|---|
| `status`, s | 0.61 to 1.13 | 0.47 to 1.16 | 0.45 to 0.56 |
| `volume list`, s | 0.81 to 1.93 | 0.61 to 1.31 | 0.62 to 0.76 |
| The gateway thread's CPU during either, ms | 311 to 702 | 11 to 138, and twice over 400 | 3 to 94 |
| The same in 0.5 s without a command | 14 to 223 | 14 to 333 | 18 to 47 |
| The control thread's CPU, ms | 177 to 247 | 444 to 587 | 415 to 468 |
| The guest's longest stall, ms | 284 to 914 | 30 to 475 | 19 and 27 |
| The same without a command | 22 to 416 | 17 to 402 | 34 |

The stalls of 400 ms without a command went away with the last column. So the stall is now below this machine's noise, which cannot confirm the target of 10 ms.
With two hosts killed, `status` took 1.6 s at once, and 1.0 s once they counted as down.

What stands in the way:

- **The control thread's 0.45 s.** Decoding is half of it, and configs are two thirds of that. Decoding equal configs once would save about a sixth, and needs a format of its own. Merging takes a fifth.
  Collecting the witnesses took 13%, and now runs only if an answer is missing.
- **A dense host's pages.** A host with 730 replicas spent 17 to 40 ms of its gateway on three pages, one an iteration. A fleet's host has a fifth of one page.
- **Handshakes,** which were not measured. Of 600 hosts, about 410 are no peers. The gateway makes those handshakes, 8 steps an iteration, in 33 rounds of the window with four round trips each.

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
