# Discards inflated a replica's size

**Found by** an independent model-run test of the core.

**Symptom.** A guest wrote and trimmed temporary files beside a few small blocks. A volume with 2.5 MiB of data showed 310 MiB as
allocated, and an empty host of 256 MiB refused its replacement.

**Cause.** A write-back does not read the table pages that are discarded as a whole. It assumed that they held an average share of their
extent's blocks, and never corrected that.

**Fix.** When it drops pages of an extent, it reads the remaining ones and counts their blocks. An earlier error is corrected at the extent's
next such discard.

**Test.** `punches::allocated_bytes_are_exact_after_whole_pages_are_discarded`.

**Cost.** Up to 252 KiB of the table are read and written for each extent of 64 MiB that a write-back discards in part.
