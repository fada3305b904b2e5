# Read errors became zeroes

**Found by** two independent model-run tests of the storage engine, with a device that fails reads.

**Symptom.** A block with the CRC32C of a zero block, such as an ext4 fast-commit block, read as zeroes while its sector was
unreadable or its file was truncated. A partial write, a resync or a takeover then stored the zeroes on healthy replicas, and a
scrub repaired nothing.

**Cause.** Every layer filled what it could not read with zeroes, and left it to the block's checksum to notice: the page-wise
retry, a short read, a missing file, a tail's staged data, the WAL and the checkpoint. The mapped layout also stood in zeroes for
a tail entry whose addresses were in use.

**Fix.**
- A short read or a missing file is `DiskError::Missing`, and a read with bad pages returns them beside the buffer.
- Both engines report those blocks as corrupt without looking at a checksum.
- At a start, a block in an unreadable sector, or in a WAL sector without a valid stamp, is changed so that it fails its checksum.
  A flag would not have survived the next checkpoint, which stores only bytes and checksums.

Metadata pages still rely on verification: they hold an id or a magic number, so zeroes never pass.

**Tests.** The `unreadable` and `cut_off` tests in `colliding_checksums.rs`, on both layouts. They write blocks with CRC32Cs, so
the new block checksum does not make them pass.

**Cost.** A flipped bit in a WAL sector's stamp now makes the one or two blocks in that sector corrupt until a peer repairs them.
