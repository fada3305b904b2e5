# Full disks refused overwrites and unaligned discards

**Found by** independent model-run tests with real guests, of the clients, and of the mapped layout.

**Symptom.** Once two of a volume's hosts were full, a guest that rewrote one allocated block got ENOSPC and was paused. So did a
guest's `blkdiscard`, which splits its requests inside a block.

**Cause.** The controller failed every write with data once a majority was full, and the partial edges of a discard are such writes.
The sparse engine also refused any payload above its estimate of the free space, although it overwrites in place.

**Fix.** When a commit needs a full member, the controller first asks each full member for the allocation of the write's blocks
(`controller/space_checks.rs`), and appends the write if a quorum has either room or those blocks. Each member answers for itself,
because the first to fill is stale. A patch of zeroes needs no such check: its block holds data, or
[nothing is logged](discards-of-holes-filled-the-reserve.md). The sparse engine looks an overwrite up in its table. A disk whose
write-back lacks space reports that it takes no overwrites, or they would fill its WAL and then hang.

**Rejected.** Sending the entry and letting the members refuse it: an index cannot be taken back, so each refusal costs a takeover.
One read from a complete member: it says nothing of a stale member that the commit needs.

**Tests.** The simulator's `full_disks` scenarios, `resources::full_disk_takes_overwrites_as_entries_and_as_repairs`, and the regression
cases `full_disks.overwrites` and `full_disks.unaligned_trim`.

**Cost.** One more round trip for each write while a commit needs a full member. One more field in a replica's report.

**Left.** A partial discard of a block that a needed stale member lacks comes out of that member's reserve, and waits if that is gone too.
