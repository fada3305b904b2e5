# A lost write passed the block's checksum

**Found by** an independent model-run test of data integrity.

**Symptom.** When the device lost a write, or a block file was an older copy, the node served the older version or zeroes as
current data, and a scrub found nothing.

**Cause.** The block checksum was a CRC32C. A CRC is linear, so all blocks that end with their own have the same one, whatever
the seed. The scrub compared the same values between replicas.

**Fix.** New blocks get the low 32 bits of XXH3 (the crate `twox-hash`, which selects AVX2 at run time). Each checksum carries
its kind: in a spare byte of the table entry and of the map's run, and above bit 32 of the varint in frames and messages. Stored
data has 0 there, which means CRC32C, so nothing is converted. The scrub compares the XXH3 of the bytes, also for old blocks.

**Rejected.** Accepting a block if either algorithm matches needs no new field. But a guest can give a block any CRC32C, including
the XXH3 of what it writes next, and the old block would then pass for the new one.

A block that an earlier version wrote keeps its CRC32C until it is overwritten. If that is a zero block's, a scrub replaces it.

**Left.** If the device silently zeroes such a block before its first scrub, it looks exactly like a block that the guest zeroed, and only the
scrub's comparison reports it. The expected failure `legacy_block_that_the_device_zeroes_before_a_scrub_is_corrupt` shows that.

**Tests.** `colliding_checksums::new_block_whose_write_the_device_lost_is_corrupt` on both layouts,
`checksum_is_verified_only_by_its_own_algorithm`, and `different_blocks_with_one_legacy_checksum_conflict`. The loads of the
simulator, the storage crash tests, `qvol check` and the audit now write colliding blocks and zero blocks.

**Cost.** Data directory versions 4 and 5, and wire version 3. In a release build on a busy machine, three runs took 130 to 370 ns for a
block's XXH3, and 125 to 148 ns for its CRC32C.
