# Discards of writes that a full host had missed used up all its space

**Found by** an independent model-run test of the core.

**Symptom.** A guest wrote and discarded 4 KiB in each of many MiB beside a full host. That host reached 0 free bytes and stayed there, even after a discard of the whole
volume. With another host down, a second volume's overwrite got ENOSPC.

**Cause.** A full member gets no data but every discard, and stored a table page for each. The check for [discards of holes](discards-of-holes-filled-the-reserve.md) asks only
complete members. Once the ballast was used too, no write-back succeeded, and the full WAL had no room for the discard that would have freed space.

**Fix.** Below half of its reserve, the sparse engine refuses a discard that takes a table page and frees no data, as an entry and in a resync. The member counts as having missed it.
An entry says whether its commit needs a full member, which then takes any discard, since a refusal would only cause a takeover.

**Rejected.** Sending no discards to a full, stale member: those that free its space would then wait for a resync.

A second independent model-run test showed that the first version accepted every discard of whole pages, although those take a table page too once the summary has
8,192 discarded ranges. They are now refused as well.

**Four later causes.**

| Symptom | Cause | Fix |
|---|---|---|
| With all hosts up, the member was still full 60 s after a discard of the whole volume | The range was holes, so the controller logged no entry while the member was full: 25 entries for 256 discards in a traced run. The versions of 60,000 earlier discards stayed, and their resync grew the table from 1.6 to 44 MiB | While a full member is stale, the whole extents of such a discard get an entry |
| The same after it had missed a discard of what its resync had copied | A refused pass looked for discards only above its refused block | It starts at block 0. Alone, this had not fixed the first symptom, and had been dropped |
| With another host down, the member reached 0 bytes, and discards hung | It took every discard that a commit needed | The controller asks it first with `CheckDiscard`, and answers ENOSPC below a quarter of the reserve |
| After discards of 16 MiB each, another volume's overwrite got ENOSPC | The estimate counts one page for a discard, which took 16 once the summary had 8,192 ranges | A write-back whose pages would use the reserve keeps up to 131,072 ranges. Beyond those, the estimate is still too low |

**Left in the sparse layout.** Those discards now fail, although discards should work on a full disk. A majority must store each one's version, and the sparse table takes 4 KiB for it.
A list of ranges in the checkpoint would take less, but changes the format and only moves the limit.

**Tests.** The regression cases `full_disks.discards_of_skipped_writes`, `missed_discard_below_resync_cursor`, and `discards_on_full_member`, whose `peer_down` is expected to fail.
`aligned_then_healing` makes all checks of the former `aligned`. The simulator's `full_disks` has two scenarios.
`peer_down_with_enospc` used to pass even if every scattered discard got ENOSPC. Now the member holds 60 of those blocks, whose discards must succeed.
A minimum count of successes was tried and dropped before it ever failed: the count varied from 123 to 1,654 between runs.

**Cost.** One more byte in each entry on the wire, and two more messages. A discard waits for one more answer while its commit needs a full, stale member. Each refused pass scans the whole volume. A nearly full disk can have larger checkpoints.

**In the mapped layout** a discard's version takes 24 bytes, and `peer_down` passes. The same refusals begin once half of the maps' reserve is used. Porting the simulator's
scenario showed that `CheckDiscard` was accepted whenever the map's page was not cached. It now gets no reply until the page is read.
