# Discards of writes that a full host had missed used up all its space

**Found by** an independent model-run test of the core.

**Symptom.** A guest wrote and discarded 4 KiB in each of many MiB beside a full host. That host reached 0 free bytes and stayed there, even after a discard of the whole
volume. With another host down, a second volume's overwrite got ENOSPC.

**Cause.** A full member gets no data but every discard, and stored a table page for each. The check for [discards of holes](bug-discards-of-holes-filled-the-reserve.md) asks only
complete members. Once the ballast was used too, no write-back succeeded, and the full WAL had no room for the discard that would have freed space.

**Fix.** Below half of its reserve, the sparse engine refuses a discard that takes a table page and frees no data, as an entry and in a resync. The member counts as having missed it.
An entry says whether its commit needs a full member, which then takes any discard, since a refusal would only cause a takeover.

**Rejected.** Sending no discards to a full, stale member: those that free its space would then wait for a resync.

A second independent model-run test showed that the first version accepted every discard of whole pages, although those take a table page too once the summary has
8,192 discarded ranges. They are now refused as well.

**Left (open).** While a commit needs the full member, discards of data that it has missed still come out of its reserve, without a limit. At 0 bytes its write-back fails for good.
Left to try: have the controller ask that member first, as it does for a write, and answer ENOSPC.

With all hosts up, the member was still full 60 s after a discard of the whole volume in two of five runs. The cause is unknown, so the two passing cases check only the other volume.
One gap, by reading: a refused resync pass returns to its refused block, and so never sees a discard that was missed below it. With a pass that wrapped to block 0, one of two runs
still failed, so that change was not kept.

**Tests.** The regression cases `full_disks.discards_of_skipped_writes` and `discards_on_full_member.aligned`, and the expected failures `discards_on_full_member.peer_down` and `.aligned_then_healing`.

**Cost.** One more byte in each entry on the wire.
