# Moves multiplied a damaged block of 0.1.0, and deleted its intact copies

**Found by** an independent model-run test of [the comparison of unconfirmed blocks](linear-block-checksum.md).

**Symptom.** One replica had a torn or zeroed block whose CRC32C still matched. After three moves, every replica had that copy. After two, some reads returned it.

**Cause.** A resync copied an unconfirmed block from one source, and nothing compared it. A read then took the two equal copies for independent ones.

**Fix.** Both ends of a resync report such a block, as they do a corrupt one, and the target waits up to 3 s for the controller to confirm or repair it on the source. A read that has two equal
copies still waits briefly for the other reachable members.

**Left.** Once a wait was in vain, as it is for a block of zeroes while a member is down, that replica waited no more. That was [fixed later](resync-stopped-waiting-for-repairs.md).

**Tests.** The regression cases in `legacy_copies`.

**Cost.** Until a scrub, a resync takes about 0.15 s more for each chunk with zeroes that an earlier version stored as data, and fetches it twice. That broke the rate limits, so
[a comparison of checksums](resync-of-legacy-zeroes-breaks-rate-limits.md) has replaced the reports, and the wait unless the copies differ.
