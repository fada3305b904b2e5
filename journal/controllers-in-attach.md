# Controllers in `qvol attach`, and early failover

A controller's failure cost a client of `qvol attach` 0.45 s if it was killed and 1.05 s if it was frozen. With 18 hosts, an earlier pause of 100 ms made that 2.9 s.
All of it was the wait for a lease, which only liveness needs.

## With a host certificate, the frontend runs the controller

It names itself as its preferred node, and the usual invitation moves the controller. Its id is a frontend's, derived from its socket, so it shares no link and no epoch with a node that has
the same certificate. An epoch also has the process's random incarnation. The transport decides by the certificate who may reach a shard.

| What a host did | Options | Chosen |
|---|---|---|
| Stored the stamps of acknowledgements | Rely on the members' heartbeats; forward the stamps | Forward. Heartbeats are up to 4 s old under overload, and reach no host outside the volume |
| Answered surveys | Ask each such controller in every survey; push to one member; push to all | All. A survey then needs no call for each volume, the catalog and the metrics work unchanged, and one member's death leaves no gap |
| Took calls | Proxy both ways; forward the request only | Forward. Callers are hosts, which the frontend can dial |
| Saw a mass outage | | Heartbeats carry it. Three peers cannot show one, and each frontend would have started replacements |

**The check of the witnesses.** The proposers of `model_check` already have no witnesses and no host, so its searches cover the protocol. What is new is who holds a stamp.
`any_host_that_ran_during_a_write_shows_its_rollback_without_the_frontend` enumerates, on the real state machines, which hosts ran during a write and which return after every machine
has lost power: 16 cases. A rollback with both markers is noticed exactly if a host of both sets exists. Without forwarding, none of the 16 is.
It does not interleave crashes with the forwarding. A member stores forwarded stamps within a second, where a controller's host took 50 ms. `docs/guarantees.md` allows that.

A search of the 30 orders of the stamps' delivery, the rolled-back start, restarts of both survivors and their election found a loss of evidence. A witness reported its stamps once
for each start of a disk. A forwarded stamp that arrived after that report was never checked, and was dropped as checked once the disk had voted. A witness now reports
again while it holds a stamp of an earlier start that the disk's heartbeat does not list.

## With another certificate, it asks for a takeover

A late request says little, because it waits for disks. A report is answered from memory and on another connection, so it serves as the probe.

- **A fixed 100 ms was wrong.** With the controller's link at 5 MB/s, the probe waited behind two hedged reads of 256 KiB, and `a_slow_link_does_not_multiply_the_data_of_reads` saw a takeover.
  Twice the longest recent silence still failed, since a silence of 53 ms was followed by one of over 144 ms. Four times passes.
- **Counting every early failover** would slow the third real failure in a minute. So only a suspect that answers within `failure_timeout`, on its old connection, counts.
- The takeover is recorded as a failover, so the return to a preferred node backs off as before.

Takeovers in the simulator, in the first minute and in the next four, one seed:

| Condition | No preferred node | A preferred node | Host certificate |
|---|---|---|---|
| 1 to 10% of the messages lost | 0, 0 | 0, 0 | 0, 0 |
| 1 to 50% delayed by up to 600 ms | At most 1, 0 | 0, 0 | 0, 0 |
| Each poll of each host takes 5 to 100 ms | 0, 0 | 0, 0 | 0, 0 |
| It takes 200 ms | 1, 0 | 2, 0 | 0, 0 |
| Each disk takes 20 to 300 ms | 0, 0 | | |

Before the recent silences counted, 10% loss caused 2 and 4 takeovers, and 4 and 7 with a preferred node: the limit on false alarms held. The price of both rules is a slower failover under loss.

**One freeze in twelve cost 1,124 ms** in the first benchmark, half a second after a short pause. The likely cause: the loser of an earlier failover keeps asking for pre-votes against the old
controller for a second, and absorbed the new request. `an_outdated_candidacy_does_not_delay_a_failover` gave 1,037 ms that way. A request against the current controller now replaces such a candidacy.
Impaired nodes, which include one that has just resumed, are now asked last instead of never. The next 20 freezes cost at most 205 ms.

## Repeated pauses

A guest's node that paused for 2 s every 7.5 s caused 7 takeovers a minute. Its successor inferred pauses from late reports, which fails for long pauses, long intervals and a node without a replica.
The paused process knows its pauses from its own clock, so it now declines the controller while they repeat.

## Leases under overload

A volume with a client on another node now gets a lease in every round. One that only the overloaded host's own clients use keeps its idle leases: those clients fail with the host,
so none waits for that failover, and the fleet of 600 nodes needs the saving (`bugs/fleet-collapses-when-short-of-cpu.md`).
