# A large write inside a WRITE_ZEROES lost its connection

**Found by** an independent model-run test of [the fix for WRITE_ZEROES](bug-write-zeroes-beside-overlapping-writer.md), which caused it.

**Symptom.** Two TCP connections had a plain name. A write of 32 MiB inside the other's WRITE_ZEROES got EIO, in 3 of 3 runs.

**Cause.** The write's pieces were released one by one as the reserved range shrank. Each followed a new part of the zeroes, so each needed a probe.

**Fix.** All pieces wait until the reservation has passed the whole request.

**Test.** `reserved_ranges.large_write_inside_write_zeroes`.

**Still open.** The same tester measured 40 s for a write of 4 KiB at the end of 192 MiB of zeroes, under a limit of 5 MB/s
(`reserved_ranges.small_write_inside_limited_write_zeroes`). No fix was tried. The reservation stays, because the EIO that it prevents needs no limit.
