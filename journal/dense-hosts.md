# Hosts with 10,000 replicas

**Problem.** With 3,000 replicas a host, elections after a restart never ended, and replacing 2,000 clones hung the target's disk. Each message and each tick visited all replicas.

Unless noted, the figures are single runs with the data on tmpfs, on 32 cores with a load average of 50 to 200. A thread there got a third to a half of a core, so the counts and CPU times say more than the durations.

## Steps

The large run has four nodes and etcd, and 10,000 volumes on three of them. 3,000 guests connect and write. Then the store and all nodes are killed, the guests reconnect 1,000 at a time, and one host is lost.

| Step | What it showed |
|---|---|
| 1. Index the summaries and replicas by volume and name. Keep running totals, and publish only what has changed. Run 256 elections at a time | Not enough. The large run collapsed while the guests connected |
| 2. Visit an idle controller once in 2 s instead of four times a second, and keep idle leases while degraded | The creates took 15 to 20 s. The restart still collapsed: no end after 60 s |
| 3. Leave two thirds of the thread to messages. Build one status page in an iteration. Poll the own status less often | 2,911 of 3,000 guests wrote within 29 s, but no volume was healthy after 50 s |
| 4. Index the waiting acknowledgements. Each lease had scanned them, which took 15% of all samples | 1,832 guests, on a busier machine. The full queues dropped 860,000 messages |
| 5. Repeat no request early. Keep a late election in the window. Let a dense host count as overloaded | 2,933 guests within 35 s, half within 12 s. 12,900 takeovers, and no dropped message |
| 6. Start 512 replacements a second | Without it, 10,000 rebuilds at once ended within 45 s, and a bystander waited 9 s |

The steps were not measured apart, except in this order.

**The wrong guess** was that the scans were the whole problem. An iteration reads at most 256 KiB from the links, but its tick had no bound. Once a tick took longer than its interval, every iteration had one.
Replies then came late, which made idle volumes active, which lengthened the tick. The core has no clock, so it asks for a poll right after a tick, and takes the difference as the tick's duration.

The catalog's reporter and its rebalancer each fetched the host's whole status every 2 s. That was a quarter of an idle gateway's work.

**Rejected, by reasoning:** a bound on a disk's learners. The shard could no longer copy the most endangered volume first, and moves would be refused.

## Results

| | Before | After |
|---|---|---|
| 3,000 volumes, restart: 60 sampled volumes are writable | None in 10 s; 48 s of CPU a node | All in 2.0 s; 3 s of CPU a node |
| 5,000 volumes, loss of the host with all controllers: 40 writes | Nine in ten timed out after 30 s (011c162) | 0.9 s |
| 2,000 clones replaced onto one disk; a bystander's longest wait | None after 60 s; over 30 s (011c162) | 15 s; 0.16 s |

One large run of the final code had a load average of 20 to 50:

| 10,000 replicas a host, 3,000 guests | |
|---|---|
| Restart: the guests have written | Half in 2.8 s, and all in 4.1 s |
| All volumes are healthy | After 8 s, with 10,268 takeovers and 12 s of CPU a node |
| Loss of a host: 2,060 guests have written | 0.8 s |
| 10,000 rebuilds onto one disk; a bystander's longest wait | About 20 s after `replace_delay`; 0.1 s |

## What stands in the way

- **A restart with 10,000 replicas and 3,000 guests missed the 10 s at a load average of 80** (step 5). It then took about 30 s of CPU a node, and no function has over a tenth of that.
  Every volume still has its own election, with configs that are encoded for each message and stored twice as JSON.
- An idle host with 10,000 controllers takes 35 to 50% of a core and 300 MiB. One lease for all idle volumes of a host pair would remove most of that, and needs a new message.
- `status` takes 1 s. At the higher load it took 3 to 5 s, and then called the volumes of late hosts unknown.
- A change of a link still visits all controllers. Some lists are scanned once a second, and a checkpoint stores all records.

So a host refuses new volumes at 10,000 replicas. A create that meets the limit before its survey shows it stays pending, and names the limit after 90 s.
