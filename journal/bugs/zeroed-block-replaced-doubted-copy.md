# A zeroed block of 0.1.0 replaced an intact copy that was in doubt, or briefly unreadable

**Found by** an independent model-run test of [the comparison of unconfirmed blocks](linear-block-checksum.md).

**Symptom.** A block had the CRC32C of zeroes. One device had zeroed it, and one replica had missed it. The third was in doubt, or could not read it for 1.5 s. Reads returned zeroes for good.

**Cause.** A lost replica that was never asked, and a corrupt reply, both counted as heard. The zeroes then got an XXH3, and repairs spread them. A resync got no checksum from a replica in doubt either.

**Fix.** Reads and repairs of unconfirmed blocks ask the lost and retained replicas, and renew a checksum only if all have answered. A replica in doubt answers `ListVersions`.
The verification that releases a lost replica's space scans a chunk again while its unconfirmed blocks become fewer. That part has no test.

**Tests.** The regression cases in `doubted_legacy_copies`. `read_ordinary_zeroes` guards the reads of real zeroes.

**Cost.** Until a scrub: if a lost or retained replica falls silent, the first reads of such zeroes wait about 0.5 s, or 3 s with only one other copy.
A verification takes 0.1 s more for each chunk with such zeroes.

**Open.** These cannot be told from real zeroes, which must stay readable. A read returns the zeroes if the intact copy is silent or unreadable.
They then replace an unreadable copy: the expected failure `intact_copy_has_read_error.zeroed`, whose fix [was reverted](corrupt-zero-block-never-repaired.md).
A resync during that time copies them. The two equal copies then repair the unreadable one (the expected failure `intact_copy_has_read_error.resynced`), or, by reading, outlast the one in doubt.
