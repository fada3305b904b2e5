# A deleted successor hid a name's current volume

**Found by** an independent model-run test of hosts' identities and upgrades.

**Symptom.** A name was reused twice, and the store was down. A node that had missed the second reuse opened the first volume, although a running node reported the third.

**Cause.** The catalog holds one successor for each volume. An outdated listing or report displaced the current one, and was then ignored as deleted.

**Fix.** Without the store's answer, a handshake counts every successor that hosts report to it.

**Tests.** `deleted_successors.name_reused_twice` fails without the fix. The catalog's `name_reuse` has the same sequence.

**Cost.** None known. A node with such a cache does not remember the third volume after the handshake.
