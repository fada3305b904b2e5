# A rolled-back machine served old data although a witness was running

**Found by** an independent model-run test of the replication core.

**Symptom.** A machine was reverted, with its marker, to before a move. It formed a majority with the replica that the move had removed, while the new voter ran and held the lost write.

**Cause.** A start asked only the hosts that its own, old configs named, and stopped waiting for one that refused the connection.

**Fix.** If a peer has not answered after 100 ms, the node broadcasts the state that its disk recovered, as a search. Only a host that saw a later state answers, so an ordinary start causes no dial beyond
the search's own links. The replicas wait the whole 500 ms, also for a peer that refuses connections.

**Rejected.** A search for each volume: only hosts with a working controller answer those, and this witness had none.

**Test.** `a_start_finds_a_running_witness_that_the_rolled_back_disk_does_not_name`, in the simulator.

**Cost.** A wire change. A start beside a stopped peer takes up to 500 ms longer, as it already did beside a silent one, and sends about three broadcasts.
A witness whose answer takes over 400 ms counts as down.
