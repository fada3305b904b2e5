# Tombstones grow without bound

**Found by** an independent model-run test of resource limits.

**Symptom.** Each deleted volume adds about 1.1 KiB to every later checkpoint of its hosts, and an id to their status. After 120,000
deletions, each checkpoint stalled guests for 0.7 s.

**Cause.** No tombstone is ever dropped.

**Not attempted.** A tombstone is what deletes the replica of a host that returns, or of a restored backup, and what keeps a restored store
from reviving the volume. Dropping the oldest would trade a leak for a wrong answer. What is left to try: keep only the id of an old
deleted volume, and store those outside the checkpoint, as the mapped layout does.

**Fixed** later: see [Forgetting deleted volumes](../tombstones.md).

**Tests.** `space.records_of_deleted_volumes`.
