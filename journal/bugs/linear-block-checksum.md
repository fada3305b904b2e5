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

If the device silently zeroes such a block before its first scrub, it looks exactly like a block that the guest zeroed. No code on that disk can tell
them apart, and the first fix left it at that. Now a block of zeroes with a CRC32C is *unconfirmed*: the controller compares its copies before it answers, and the scrub
has it do the same. A copy with other data wins, and repairs the zeroed one. The scrub used to renew a whole run's checksums, which made a zeroed
block in it pass for good.

**Left.** A sole copy is served if no other member answers, because ordinary blocks of zeroes would otherwise block a volume that has a majority. A write that the device lost under 0.1.0
still passes if both versions have the same CRC32C, and only the scrub's comparison reports it.

**Tests.** The regression cases `scrubs.zeroed_legacy_block`, `unconfirmed_copy_loses_to_a_confirmed_one_or_to_a_majority`, `colliding_checksums::new_block_whose_write_the_device_lost_is_corrupt` on both layouts,
`checksum_is_verified_only_by_its_own_algorithm`, and `different_blocks_with_one_legacy_checksum_conflict`. The loads of the
simulator, the storage crash tests, `qvol check` and the audit now write colliding blocks and zero blocks.

**Cost.** Data directory versions 4 and 5, and wire version 3. In a release build on a busy machine, three runs took 130 to 370 ns for a
block's XXH3, and 125 to 148 ns for its CRC32C. Until a scrub, a read of zeroes that an earlier version stored as data takes a second round trip.
