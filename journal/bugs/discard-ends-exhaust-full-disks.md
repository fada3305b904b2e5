# The ends of unaligned discards exhausted full disks

**Found by** an independent model-run test of the core.

**Symptom.** All hosts were up and full. After about 2,000 discards of 2 MiB + 8 KiB, each around one written block, the disks had 0 free bytes. Discards hung, and another volume's overwrite got ENOSPC.

**Cause.** The controller admitted every discard that covered any data. Each freed one block, and took two table pages for the versions of its ends.

**Fix.** While a member is full, the controller asks the complete members whether each end's part of its table page is a hole, and leaves such an end out of the entry. That changes no byte, like a [discard of holes](discards-of-holes-filled-the-reserve.md).

A stale member needed [a fix of its own](discard-ends-exhaust-stale-member.md).

**Tests.** `discard_space_checks.discards_around_blocks_on_complete_members.unaligned` fails without the fix. The scenario `a_discard_on_full_disks_zeroes_exactly_its_blocks_whichever_ends_are_holes` checks the data.

**Cost.** One more round trip for such a discard while a member is full.
