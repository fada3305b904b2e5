# The migration from 0.1.0 misjudged the last WAL batch

**Found by** an independent model-run test of data integrity.

**Symptoms.** A batch that a power cut had torn was replayed, because the ring's previous lap had the same CRC32Cs, and a takeover
copied another volume's blocks to all replicas. A batch with one flipped bit was dropped as torn, and an acknowledged write was lost.

**Cause.** The WAL of 0.1.0 has no stamps. For a batch that no later one proves durable, the blocks' CRC32Cs alone decided between
torn and whole, and damage was not considered.

**Fix.** One disk cannot decide this, so the takeover does.
- An entry of such a batch is *unconfirmed* if a block fails its CRC32C, or if that value is shared by
  different pages of the ring. The mark is a kind of checksum, so it survives restarts and reaches the candidate.
- An unconfirmed copy counts only beside an equal or a confirmed one, and the recovered entry replaces it.
- Once all voters have answered, the only readable copy of several counts too. The first version of the fix dropped it, and lost an
  acknowledged write whose blocks collide and whose other copy had a flipped bit. Otherwise no quorum had the entry, and it is dropped.
- Invalid metadata that fits in one sector cannot be torn, so it counts as a lost batch.

**Rejected.** Treating every doubtful block as corrupt loses data at an ordinary upgrade, since all three replicas then have the
same unproven last batch. Keeping a failed entry as plainly unreadable blocks a volume for good after a power cut that tore it on two nodes.

The first version also doubted every block with a zero block's CRC32C, since a new ring holds zeroes. An independent model-run test showed
that a plain write of zeroes then blocked a volume whose third host was dead, after a clean stop. Now that value is doubted only if
a page of the ring with other data has it. So a tear goes unnoticed if it left zeroes in place of all such pages.

It also kept the blocks of a visibly torn batch that passed their CRC32Cs. The same test cut the power under 0.1.0, and read another block's
data once the other replicas had committed such an entry. Now one failed block invalidates all data in its unproven batch, and peers repair it.

A third version covers an entry that the other two replicas have committed, which the holder of a torn copy applied before any copy arrived.
The mark now stays with the block in the table, and every block of an unproven batch has one. The controller compares the copies of such a block
before it answers, as for [a block of zeroes](linear-block-checksum.md), and repairs the torn one.

**Left.** A torn copy is also accepted if the
same power cut tore the only other one visibly. Damage that destroys the last batch's first sector still looks like a batch that was never written.

**Tests.** The regression case `torn_upgrade.entry_that_other_voters_committed.colliding`, the `last_batch_of_format_1` tests in `format.rs`, and `unconfirmed_copy_is_intact_only_if_a_quorum_may_have_had_it`.

**Cost.** At the upgrade from 0.1.0 with a host down, a volume waits for that host if only one of the other two has an unconfirmed entry.
If the host is gone for good, that volume needs `recover`.
The expected failure `upgrade_majorities.colliding_write_and_one_lost_host` shows that. The two live hosts have the same state whether the entry is whole and
acknowledged, or torn: to keep it may serve wrong data, and to drop it may lose a write.
