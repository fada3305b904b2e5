# A node that lacked a rejoined host's record counted its replicas as deleted

**Cause.** The policy bans the generations of a name below a minimum, and only the host's own record showed a later one. A member named no generation.
So a node with the ban and without the record could not tell a replica of the new generation from one of the removed.
The agent then freed the volume's name or ended its waiting delete, whose tombstone destroys the replicas. A shard forgot a tombstone too early.

| Option | Result |
|---|---|
| Read the store before each such decision | Tried first. It narrows the window, but a restored store lacks the record too |
| Record each join in the policy | Rejected by reasoning: a copy with the removal and without the join looks the same |
| Each member, location and record carries the generation that created the replica | Chosen. A removal then ends exactly the replicas of the generations that it bans |

The gateway matches a reply to its member by the sender's address, so comparisons of members ignore the generation. The replica id determines it.

Writing the tests showed three more ways to miss a host. The location of a waiting delete omits unknown hosts, so the agent now adds the stored record.
The cache had only the name of an abandoned volume, so a wipe lost its hosts. The check of stale listings asked only the host table.
`host remove` now also accepts a host that only a volume names, because nothing else would end the wait.

**Tests.** `name_of_a_volume_on_unknown_rejoined_hosts_stays_reserved_until_they_are_removed_again` and `queued_delete_waits_for_unknown_rejoined_hosts` in `qvol-catalog`,
and `a_deletion_waits_for_a_rejoined_host_whose_record_the_other_members_lack` in the simulator.
