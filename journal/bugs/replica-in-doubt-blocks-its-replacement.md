# A replica in doubt held the space that its successor needed

**Found by** independent model-run tests of the core and of the operator's procedures.

**Symptom.** On three hosts that were over half full with one volume, a replica in doubt was never replaced.

**Cause.** The old data stays until the successor votes, because it may have a block's only intact copy.

**Fix.** If no host admits the successor, the controller has the complete voters scrub themselves. Once one has no corrupt block, the replica in doubt is deleted, but only if that makes
enough room, and nothing suggests that it has diverged. Two later fixes changed [when the scrub runs](old-verification-deletes-only-copy.md), and [whose space counts](full-disk-of-replicas-in-doubt.md).

**Rejected.** Removing the voter from the config first: a joint step without an incoming member would be a second kind of change.

**Test.** `a_replica_in_doubt_makes_room_for_its_successor_unless_it_has_an_only_copy`, in the simulator.

**Cost.** A wire change. A deleted copy can no longer be declared exact.
