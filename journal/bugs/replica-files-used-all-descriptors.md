# Replicas' files used up all descriptors

**Found by** an independent model-run test of resource limits.

**Symptom.** With 2,500 replicas at the smallest accepted limit of 4,096 open files, NBD and the admin API hung.

**Cause.** Each replica kept up to three files open until its deletion.

**Fix.** A disk keeps at most a quarter of the limit open, and closes the least recently used idle file beyond that. Files were kept
open so that no writeback error could be lost. But all writes are direct, and so report their own errors.

**Tests.** The regression case `space.descriptors_of_many_replicas`, with 600 replicas. They held 1,204 descriptors before.
The run with 2,500 was not repeated.

**Cost.** Beyond that bound, a request may have to open its file first. The packaged unit's limit leaves 131,072 files open.
