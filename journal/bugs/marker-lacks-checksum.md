# A damaged marker passed as another position

**Found by** a model's review of the marker.

**Symptom.** By reading: a flipped bit in a digit left valid JSON. A lower position hides a restore. A higher one looks like a rollback, and disqualifies every replica of the disk.

**Cause.** The marker had no checksum.

**Fix.** It has a CRC32C. One that fails counts as missing, which causes doubt that `declare-exact` ends. Markers of earlier builds have none, and are still read.

**Test.** `no_flipped_bit_yields_another_marker`.

**Cost.** A second JSON encoding of about 100 bytes for each save.
