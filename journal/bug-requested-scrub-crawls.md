# A requested scrub runs below `resync_min_rate` on a saturated machine (open)

**Found by** the audit, with three clusters on one disk.

**Symptom.** 2 to 4 MiB a second, against a minimum of 16.

**Cause, by reading.** A disk scrubs one chunk of 256 KiB at a time, and then waits for another voter to read the same chunk. At 30 ms for each read, that is 4 MiB a second.

**Left to try.** Ask the other voter while the first read runs, and keep several chunks in flight while a requested scrub is behind its minimum. Nothing was built yet.
