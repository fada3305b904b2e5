# A node that lacks a rejoined host's record counts its replicas as deleted (open)

**Cause.** The policy bans the generations of a name below a minimum, and only the host's own record shows a later one. A member names no generation.
So a node with the ban and without the record cannot tell a replica of the new generation from one of the removed. Records spread by gossip and through the store,
so this lasts only while the host is down and the caches are old.

| Who asks | Effect |
|---|---|
| A shard that settles a tombstone | It may forget the tombstone before the host has deleted its replica. That replica has no majority and serves nothing, so only its space is lost |
| The agent, before it frees a name or ends a waiting delete | It now reads the store first. The store must lack the record too, and no known host may have a replica |
| `host remove` | It reported success for a host that had joined again. It now needs a current catalog for that answer |
| `ok-to-stop` | It counts the host as stopped, which can only refuse more |

**Fix, not built.** `Member` and `VolumeLocation` would carry the generation in which the replica was created. That changes the configs, the store's records,
and the gateway's match of a reply to its member, which has only the sender's address.

**Test.** The expected failure `a_deletion_waits_for_a_rejoined_host_whose_record_the_other_members_lack`, in the simulator. It also checks that the volume does not serve again.
