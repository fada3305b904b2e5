# Creating thousands of volumes

**Problem.** On 496 machines, 9,000 volumes took 19 s while the fleet was 82% idle. Their CPU time over all cores is 0.8 s.

A create waits for three commits, three calls to its hosts, and a probe of all hosts. Its latency is that of the slowest hosts, so the rate depends on how many creates are in flight.
The command sent batches of 1,024, one at a time, and the node ran 992 at once. So each batch took two such latencies, the second for 32 volumes.

## The waits

The catalog tests' cluster ran 496 real nodes and agents in virtual time. A message took 2 to 10 ms to reach nine hosts in ten, 20 to 150 ms to reach most others, and 400 ms to reach 1%.
The store answered in 20 ms. CPU time is not modelled, and each row is one run.

| 9,000 volumes | Batch | In flight | Commits in flight | Virtual seconds |
|---|---|---|---|---|
| Before | 1,024 | 992 | 4 | 26.4 |
| One request | 10,240 | 992 | 4 | 8.2 |
| **And 8 creates for each host** | 10,240 | 3,968 | 4 | **5.5** |
| And more commits, not chosen | 10,240 | 3,968 | 16 | 5.0, with 1.7 times the commits |

The node announces its largest batch, which is 1,024 for every 24 hosts. So the timeouts still cover a batch, and an earlier node gets batches of 1,024.
Concurrent batches were rejected by reasoning: they would multiply the load on a small cluster, wait for each other's quota lock, and let a later batch succeed after a refusal.

Each create also read its name's tombstones with a request of its own, and `surveyed` with another while two hosts were down. Simultaneous reads now share one request.

## CPU

48 real nodes and etcd created 4,096 volumes on one machine with a load average of about 70, three times each, alternately. The second row also has the hosts' indexed replicas.
The machine was the limit there. With a load average of 45, these changes alone took 2.6 s.

| Seconds | Wall time | CPU of all nodes | The creating node's gateway | Its catalog thread |
|---|---|---|---|---|
| Before | 7.3, 16.2, 11.5 | 34, 48, 46 | 2.1, 2.9, 2.9 | 1.5, 1.7, 1.9 |
| After | 9.5, 8.3, 8.5 | 36, 36, 36 | 1.5, 1.6, 1.7 | 1.0, 1.1, 1.2 |

## Dense hosts

Three busy hosts fell into a loop. A survey marked late hosts as unreachable, so creates failed, and each retry started another survey of every replica.
A create now waits for the late answers. A survey also serves for 1 ms for each known volume, up to the 5 s that it already served in a large fleet.

## What stands in the way

- No fleet has run these changes.
- Five waits for the slowest host are 2 s in that model, and the creates take over two rounds of them.
- One node makes every call. At the rate above, 9,000 volumes take its gateway 3.5 s and its catalog thread 2.4 s, with flat profiles. Less needs several nodes to share a batch.
- Each host reads each new record, which is the 1 GB that etcd sent. That is unchanged. Passing the changes on between hosts would remove it.
- The fleet's first batch took 3.3 s longer than the others. It includes a dial of every host, and was not traced.
