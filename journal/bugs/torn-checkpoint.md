# A torn checkpoint passed as whole

**Found by** two independent model-run tests of the storage engine, on real processes.

**Symptom.** After a SIGTERM, a crash or a power cut of a busy node, that node served zeroes, old data and other volumes'
blocks, while status said `healthy`. Both layouts had it. It needed guest blocks that share a CRC32C, as all blocks that end
with their own do.

**Cause.** A checkpoint embeds the data of the uncommitted entries, is overwritten in place, and is written in pieces, metadata
first. The only test for a tear was each block's CRC32C. So the previous checkpoint's blocks, and the zeroes past the end of the
file, passed for the new ones, and the torn copy won by its number.

**Fix.**
- The metadata holds a 64-bit XXH3 of all payloads, seeded with the disk's salt, which no guest knows. A copy that matches it
  outranks one that does not.
- A block that is cut off or unreadable is damaged whatever its checksum.
- The stop before an upgrade can tear a checkpoint of the old format, which has no hash. If two such copies differ, their entries are
  compared with the WAL's. The newer copy counts unless that shows it to be torn. A block that only the two copies have, and that
  differs between them, is given up, and a peer repairs it.

**Rejected.** Writing the metadata last needs two more syncs for each copy, and does nothing for checkpoints that are already
stored. The new block checksum alone has no key and 32 bits, so a guest could still choose colliding blocks.

**First attempt.** For the old format it took the lower number, because a stop tears only the higher one. But a power cut can keep
data pages of the second copy's write and lose its metadata, which tears the lower one and looks the same.

**Tests.** The two `stop_in_the_middle` tests in `colliding_checksums.rs` on both layouts, and
`format::torn_checkpoint_of_a_released_format_is_not_used_although_its_blocks_collide`. The simulated disk now cuts a checkpoint
off at a kill, and the audit has `stop_during_checkpoint`.

**Cost.** Data directory versions 4 and 5. One pass of XXH3 over the tails for each checkpoint.
