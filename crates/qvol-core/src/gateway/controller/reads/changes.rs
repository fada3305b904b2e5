//! Combines the members' lists of the blocks that changed between two snapshots.

use std::ops::Range;

use rangemap::RangeMap;

use crate::{BLOCK_BYTES, ChangeExtent, Difference, Member};

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct ChangeList {
    members: Vec<Member>,
    /// The changed blocks, and whether they are known to be zero.
    changed: RangeMap<u64, bool>,
    /// Every member has listed the blocks before this one.
    next_block: Option<u64>,
    has_complete_reply: bool,
}

impl ChangeList {
    pub fn has_reply(&self, member: Member) -> bool {
        self.members.contains(&member)
    }

    pub fn add_reply(
        &mut self,
        member: Member,
        is_complete: bool,
        differences: Vec<Difference>,
        next_block: u64,
    ) {
        if is_complete {
            *self = Self { has_complete_reply: true, ..Self::default() };
        }
        if !self.has_reply(member) {
            self.members.push(member);
        }
        self.next_block = Some(self.next_block.map_or(next_block, |own| own.min(next_block)));
        // A stale replica may have missed a write that followed its discard.
        let differences = differences.into_iter().filter(|it| !it.blocks.is_empty());
        self.changed.extend(differences.map(|it| (it.blocks, it.is_zero && is_complete)));
    }

    /// Returns the extents of a prefix of `bytes`, once a complete member or a quorum has answered.
    pub fn build_extents(&self, has_quorum: bool, bytes: Range<u64>) -> Option<Vec<ChangeExtent>> {
        let end = bytes.end.min(self.next_block?.saturating_mul(BLOCK_BYTES));
        if end <= bytes.start || !(self.has_complete_reply || has_quorum) {
            return None;
        }
        let (mut extents, mut offset) = (Vec::new(), bytes.start);
        let mut extend_to = |next_offset: u64, is_changed, is_zero| {
            let length = next_offset.min(end).saturating_sub(offset);
            extents.extend((length > 0).then_some(ChangeExtent { length, is_changed, is_zero }));
            offset += length;
        };
        for (blocks, is_zero) in self.changed.iter() {
            extend_to(blocks.start.saturating_mul(BLOCK_BYTES), false, false);
            extend_to(blocks.end.saturating_mul(BLOCK_BYTES), true, *is_zero);
        }
        extend_to(end, false, false);
        Some(extents)
    }
}
