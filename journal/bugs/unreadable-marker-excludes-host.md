# One unreadable marker sector took an idle host out of use

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Status called a working host unreachable, and a create on three hosts failed, until the next write.

**Cause.** The idle probe tolerates one bad sector by reading a file's first and last block. A marker has only one.

**Fix.** The state disk counts as failed only if the catalog's cache is unreadable too.

**Test.** `marker_probes.unreadable_marker` fails without the fix.

**Cost.** One directory listing for each probe.
