# A plain name was wrong after two recoveries, and refused after an abandoned one

**Found by** an independent model-run test of the operator's tools.

**Symptoms.** After two recoveries in one store outage, the name opened the first volume beside a replica of the third. After a recovered volume was deleted `--without-majority`, the kept one's name stayed refused for as long as a client retried.

**Causes.** A config names only its direct predecessor. A handshake trusted the remembered config of the abandoned volume, and renewed it.

**Fixes.** The source's host follows the listed volume's successor through each recovery, and [announces it](late-witness-of-recovery.md) to the successor's hosts too. An abandoned volume does not contest the name of a listed predecessor.

**Failed attempt.** The first version recorded the third volume only while it had one member, so its other hosts were never told.

**Tests.** `late_successors` and `abandoned_successors` fail without the fixes, and so does `one_replica_protects_the_name_after_two_unrecorded_recoveries`.

**Cost.** None known. A new member learns the first volume's id from the next announcement.
