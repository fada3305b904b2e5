# A scrub did not read a cached table

**Found by** an independent model-run test of the core.

**Symptom.** Table sectors went bad on two replicas, one after the other, and scrubs found neither. After a restart both replicas were in
doubt, and the volume needed `recover`.

**Cause.** A scrub bypassed the block cache, but took table and map pages from their cache, which a host with any active guest never empties.

**Fix.** The first query of a scrub drops the replica's cached pages. So each page that the scrub uses was read or written after it began.

**Rejected.** Bypassing the cache in every query would read up to 256 KiB of the table for each 256 KiB of data.

**Test.** `damage::scrub_finds_a_bad_page_although_it_is_cached`, on both layouts.

**Cost.** A replica's table is read again once for each scrub, comparison or full resync that starts on it.
