# What a catalog change costs each host

**Problem.** The target is 60,000 volumes with 100 creates and 100 deletes a second. Each poll copied and compared the whole table of volumes, each save
wrote it, a frontend fetched it every 2 s, and no peer got one of over 100,000.

`cargo run --release -p qvol-catalog --example sync_cost` runs one real host among 600 under that churn, for 300 virtual seconds. It leaves out the cache file
and the store's client. Three runs of each version, side by side on four cores of a busy VM, as ms of CPU and keys read for each second:

| Volumes | Before | With a key for each token | And a persistent tree |
|---|---|---|---|
| 600 | 0.8 to 1.2 ms, 194 keys | 0.4 to 0.6 ms, 201 keys | 0.5 to 0.7 ms, 201 keys |
| 6,000 | 2.4 to 3.1, 407 | 0.8 to 1.7, 201 | 0.6 to 1.2, 201 |
| 60,000 | 19.5 to 22.0, 3,356 | 12.0 to 17.8, 201 | 2.7 to 4.9, 201 |
| 240,000 | 55 to 67, 9,768 | 40 to 53, 201 | 3.1 to 5.6, 201 |

The keys were a surprise. Tokens shared 4,096 random slots, so the 1,000 changes between two polls overwrote a fifth of them, and each such host read the whole catalog.
The tree's cost rises until each change of a poll copies a leaf of its own, and then follows the tree's depth.

| Option | Result |
|---|---|
| More token slots | Rejected by reasoning: the cost still grows with volumes times churn |
| Accept a slot that a later write has taken | Rejected: a restored store that has moved on looks the same |
| A key for each token, pruned by the reconciler | Chosen |
| `imbl::OrdMap` for the table | Chosen. Readers keep their snapshots, and its difference drives the report, the check of new listings and the file |
| Save the file less often as it grows | Rejected: the file's last change is what reveals a restore. Changes are appended instead, until they double the file |
| Pages by name for peers, and a delay of 1 ms for each volume between copies | Chosen. Any peer can send the next page, and the copy is installed whole. A frontend's hints are a minute old at 60,000 volumes |
| Keep generated names out of the caches | Not built. Only this would make the store's load independent of hosts times churn. But status with the store down, the drain of a dead host and the repair after a wipe take unreachable volumes from the caches |

**Still proportional to the volumes.** A host's memory, its read after a start and every one to two hours, the scan for volumes without voters,
a survey, and each pass of the reconciler, which lists every record and report.
