# Intermittent read errors at a start cost all replicas

**Found by** an independent model-run test of the storage engine.

**Symptom.** A node started while 8 in 10 reads failed for a few seconds. It put its replicas in doubt or, after 0.7 s, declared
both checkpoints lost and deleted the intact files. With all reads failing for the same time, nothing was lost.

**Cause.** A read was repeated for 10 s only if none of its sectors was readable, so one success ended the retries. An unreadable
checkpoint counted as an absent one.

**Fix.**
- Every failed read of a start is repeated for 10 s before its sectors are examined.
- If the set of unreadable sectors keeps shrinking after that, the start fails as for an unavailable disk, and the node retries.
- So it does if no checkpoint is valid and one is unreadable. Nothing is written in either case.

**Tests.** The `intermittent` and `unreadable_checkpoints` tests in `last_copies.rs`, on both layouts.

**Cost.** A bad sector that a start reads delays it by 10 s instead of 0.3 s; in the WAL, at most twice. A disk whose checkpoints
stay unreadable stays unavailable until the operator replaces or wipes it. Its replicas are rebuilt after `replace_delay`, and no
longer at once.
