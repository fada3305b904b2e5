# A corrupt zero block of 0.1.0 was never repaired, and each read of it took 10 s

**Found by** an independent model-run test of efee730, which caused it.

**Symptom.** One bit flipped in a copy of written zeroes, and a resync copied the corrupt state to a second replica. No read or scrub repaired either.
Reads took 11 s, status reported nothing, and the loss of the third disk gave EIO.

**Cause.** [To protect a briefly unreadable copy](zeroed-block-replaced-doubted-copy.md), a sole unconfirmed copy beside a corrupt one repaired nothing, and its reads waited for 10 s.
A reply does not distinguish a read error from a checksum mismatch.

**Fix.** That rule is reverted. Replicas in doubt are still asked.

**Test.** `legacy_zero_repairs.corrupt_zero_block_is_repaired`. `two_flips` fails on efee730, and so does `missed` if the corrupt copy is the resync's source.

**Cost.** `doubted_legacy_copies.intact_copy_has_read_error.zeroed` is an expected failure. It loses a block, but needs data with the CRC32C of zeroes, a device that zeroes it, and a read error on another copy.
