# A replacement guest inherited the fence of a connected predecessor

**Found by** a third independent model-run test of the clients. 63c5d30 does not have it.

**Symptom.** After `volume handover`, the next guest got EPERM if the fenced one still ran when it started.

**Cause.** A fresh start sends the same requests as a migration's target.

**Fix.** A QEMU [without `-incoming`](second-guest-displaces-idle-one.md) inherits nothing. For any other client, an inherited fence takes effect only once another client has had the role.
Until then the old guest's cache is current, so even its target may write.

**Tests.** `a_successor_starts_beside_a_fenced_guest`, and `ordinary_clients.successor_starts_beside_fenced_guest`.

**Still open.** Over TCP, after another client has written, a fresh start and a post-copy target look alike, and [the fence wins](migration-lifts-fence-after-crash.md).
