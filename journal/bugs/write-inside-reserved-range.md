# A large write inside a WRITE_ZEROES lost its connection

**Found by** an independent model-run test of [the fix for WRITE_ZEROES](write-zeroes-beside-overlapping-writer.md), which caused it.

**Symptom.** Two TCP connections had a plain name. A write of 32 MiB inside the other's WRITE_ZEROES got EIO, in 3 of 3 runs.

**Cause.** The write's pieces were released one by one as the reserved range shrank. Each followed a new part of the zeroes, so each needed a probe.

**Fix.** All pieces wait until the reservation has passed the whole request.

**Test.** `reserved_ranges.large_write_inside_write_zeroes`.

**Still open.** The same test measured 40 s for a write of 4 KiB at the end of 192 MiB of zeroes, under a limit of 5 MB/s
(`reserved_ranges.small_write_inside_limited_write_zeroes`). No fix was tried. Two were rejected by reading:

- Letting the write start, and omitting its blocks from the zeroes. If that write fails or covers part of a block, the request acknowledges zeroes that it has not written.
- Zeroing the awaited part first. `CleanRange` covers only consecutive parts, so without an exact bitmap each jump can cost a probe, and the fifth closes the connection.

**98939c4 and d57ee5a stay,** because the old bug was worse. It gave EIO at default settings, beside any overlapping writer. This one gives no error, and needs the same
overlap and a low bandwidth limit. A guest with an `ID` has one writing connection, and meets neither.
