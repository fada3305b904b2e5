# Migrations beside node faults lost a fence or the role

**Found by** an independent model-run test of the fixes for the writer role. The cases are in `migration_faults`, and each failed before its fix.

| Symptom | Cause | Fix |
|---|---|---|
| A fenced guest migrated off a partitioned host, and overwrote its successor | Inheritance needed a sign of life, which only that host had. A killed node had not shown this, because QEMU then blocks at the switchover | While the fence's frontend does not answer, a target gets the role only from a writer that leaves, and is fenced after half of `writer_wait` |
| The role ended with the source, and a rival wrote | The target had not reconnected after its node's restart, or not yet reported to a new controller | A recorded reader is a target too |
| Over TCP, a second migration lifted a fence of writes only | Such a fence did not pass on, in case its client was a reader | It passes on |
| A migration to the address of an aborted one got EPERM | The dead target's record inherited a fence | A record for which its restarted frontend has no sign of life only refuses a delete |
| A restarted guest got EPERM beside a target that never received it | A QEMU with `-incoming` got the role for good | Every target's role is provisional until it writes |
| A guest that `handover --client` had restored got EPERM after its migration | Its target kept the inherited fence | That handover removes it, if nobody had the role in between |
| A TCP guest that lost power just after its node's restart kept the role for a minute | FIN-WAIT-2 outlasts the client's machine | The node also connects from another port, which a live machine refuses. Two unanswered attempts end the evidence, and one does not |

**Rejected.** Inheriting every fence whose frontend is silent. After a host's death, that would refuse each later migration of its restarted guests.

**Cost.** While a dead host's fence stays, a post-copy migration of that guest, and a restore from a file, get EPERM until `unfence`. A client of unknown origin that only reads with a guest's options looks like
a migrated, idle guest. Once its writes are fenced, a further migration of that guest, or a restart over TCP, is refused while it stays connected. For that reason the scenario
`a_guest_restarts_beside_a_client_with_its_id_that_has_not_written` restarts a TCP guest only once. A second start takes the role from a migrated guest that has not written yet, and fences it.

**Still open.** Over TCP, the target of an unreachable source looks like the guest's restart if no writer has its ID: `fenced_guest_leaves_unreachable_host.tcp_otherid`. On any socket, it looks like the writer's
own target if that writer exits meanwhile: `successor_exits_while_unreachable_guest_migrates`. There `find_migration_target` gives it the role, and its write replaces
the successor's block. Refusing those would refuse every restart, or every migration, after a host's death.

**Tried.** No possible target of an unverified source got the role, neither by a claim nor from a writer that left. Those three cases then passed, and all three variants of
`guest_continues_after_host_death` got EPERM after 10 s. The reachable nodes get the same NBD requests in both sets, so no rule passes both. The change was not kept: it pauses
each guest of a dead host at its next migration, while the bug needs somebody to migrate a guest that has already been started elsewhere.

A recorded TCP target whose death nobody has seen gets the role, and then a fence: `tcp_guest_restarts_while_dead_destinations_node_is_down`. It looks like the live target of the second row, and that one loses data.
