# With 3,000 replicas a host, elections after a restart take far over 10 s

**Found by** an independent model-run test of the size limits.

**Symptom.** Three hosts restart with 3,000 volumes, of which half had a writer. On four busy cores, none of 60 sampled volumes was writable within 10 s, and the last took 39 s. On 011c162 one run had not recovered after 110 s, and 1,000 volumes passed.

**Cause,** from a profile of 011c162. Each due election scanned all replicas, so the ticks outlasted the leases, and more elections fell due. `list_locations`, `shorten_idle_lease` and `retire_replicas` also scan them for each message.

**Fix.** The gateway and the shard index their replicas, a host runs a bounded number of elections, and its periodic work no longer grows when replies are late. See [dense hosts](../dense-hosts.md).

**Cost.** With over 256 due elections, a volume that no client asks for waits for its turn.

**Test.** `restart_of_all_hosts_has_a_flat_cost` in `qvol-core`, which counts the messages and the visits of replicas for each volume at two sizes.
