# An interrupted join or CA rotation left unusable credentials

**Found by** an independent model-run test of the operator's tools.

| Killed command | Symptom | Cause | Fix |
|---|---|---|---|
| A repeated `join` | The node refused its next start | The key was replaced before its certificate | The key file holds both keys until the certificate is replaced, and the loader takes the matching one |
| `rotate-ca prepare` | `prepare` and `cert issue` failed from then on | The new CA's key alone counted as a prepared CA | `prepare` starts again unless the certificate exists too |

`cert issue` replaced its pair in the same order, and shares the fix. By reading, a join that root did not finish also left a key that the service's user could not read.
A replaced file now keeps its owner.

**Tests.** Both `interrupted_setup` cases fail without the fix.

**Cost.** One more write of the key. QEMU and libnbd read the files themselves, so repeat an interrupted `cert issue nbd-client`.
