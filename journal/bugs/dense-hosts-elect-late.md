# With 3,000 replicas a host, elections after a restart take far over 10 s

**Found by** an independent model-run test of the size limits.

**Symptom.** Three hosts restart with 3,000 volumes, of which half had a writer. On four busy cores, none of 60 sampled volumes was writable within 10 s, and the last took 39 s. On 011c162 one run had not recovered after 110 s, and 1,000 volumes passed.

**Cause,** from a profile of 011c162. Each due election scanned all replicas, so the ticks outlasted the leases, and more elections fell due. `list_locations`, `shorten_idle_lease` and `retire_replicas` also scan them for each message. The present code was not profiled.

**Open.** No fix was tried. Proposed: index the replicas by volume, and bound the elections of one tick.

**Test.** None, because it keeps four cores busy for two minutes. To show it, run `qvol dev up --nodes 3 --store etcd`, and `qvol volume create job --size 16MiB --generate-name --count 250` twelve times.
Connect writers to 1,500 volumes, kill the store and all nodes, start the nodes, and time a write to each volume.
