# A recovery's salvage ended too early for one source, and too late for another

**Found by** an independent model-run test of the core.

| Source | Symptom |
|---|---|
| It had a table sector that the device could not read, and nothing had noticed | It went into doubt at two voters, `recover` failed, and the volume was unavailable |
| It had lost its WAL, only one other host was left, and its table was later reverted or corrupted | It served zeroes or EIO beside an intact second voter |

**Cause.** The salvage ended at three voters if the source was known to be damaged, and otherwise at two. What matters is whether a defect remains after the second
voter's copy. That copy has each bad page rewritten, except an unreadable one, which may be intact.

**Fix.** The storage says whether such a defect may remain (`has_lasting_defects`): after an I/O error that lasted, and in the mapped layout after any known damage, since one bad copy of
a page is not rewritten. The source asks at the recovery and after each query that it answers, and keeps the answer in its record.

**Limit.** Until three voters, a source with such a defect still accepts later damage to its other pages. That [gave old data, and still gives EIO](salvage-served-outdated-data.md).

**Tests.** The two `table_defect` cases of `recovery_sources`. Four of their seven variants fail without the fix, and the others are controls.

**Cost.** New damage to the source at two voters makes the volume unavailable, as it does for an intact source.
