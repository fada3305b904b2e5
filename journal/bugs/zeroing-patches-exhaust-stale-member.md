# Zeroing parts of blocks exhausted a full, stale member

**Found by** an independent model-run test of the core.

**Symptom.** One member was full and had missed 24 MiB, and another was down. After about 2,000 discards or zero writes of 512 bytes in those blocks, it had 0 free bytes. Requests hung, and another volume's overwrite got ENOSPC.

**Cause.** The controller checked a patch of zeroes as a discard, although its entry stores the whole block.

**Fix.** Unless the block is a hole, a needed stale member must have it, as for any other write.

**Tests.** The `zeroes` and `discard` variants of `discard_space_checks.sector_writes_on_stale_member` fail without the fix.

**Cost.** Such a request gets ENOSPC after 5 s, even while the member has reserve left.
