# `recover` served an outdated table page's zeroes as current

**Found by** an independent model-run test of the core. The survivor's device had lost one write of a table page. After `recover`, an acknowledged block read as zeroes.

**Cause.** The page's write count showed that it was outdated, but a salvage accepted its entries. A data entry has a checksum, and a zero entry has none.

**Fix.** A salvage makes the zero entries of a damaged sector corrupt.

**Rejected.** Making its data entries corrupt too would destroy the last copy of blocks that are mostly current. So a block whose older data was still on disk
[read as that version](salvage-served-outdated-data.md).

**Test.** `recovery_sources.recover_from_unnoticed_outdated_page.outdated` fails without the fix.

**Cost.** The sector's unwritten and discarded blocks give EIO until they are written or discarded.
