# A resync of discards used a full member's whole reserve

**Found by** an independent model-run test of ca0ad67.

**Symptom.** A full, stale member resynced 4,500 unaligned discards, and was left with no free block. After another host's failure, another volume's overwrites
timed out: 8 of 8 runs, against 0 of 8 before ca0ad67. On ba1a997 they got ENOSPC.

**Cause.** ca0ad67 exempted repairs from the [rule for the last quarter of the reserve](discard-ends-exhaust-stale-member.md), without a bound.

**Fix.** The exemption is undone. That reopens [a milder bug](full-member-refuses-resync-of-discards.md).

**Test.** `resynced_discards.discards_on_stale_member_with_all_hosts_up.unaligned`.
