//! What the faults of a run may have destroyed. Every allowance of the checks rests on this record.

use std::{collections::BTreeMap, ops::Range};

use qvol_core::{Member, ReplicaId};

use crate::{NodeIndex, World};

/// When a node can know that a fault has cost it state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Detection {
    /// A replica that then counts as intact must keep every promise.
    AtStart,
    /// When the damaged part is read, or a witness is heard.
    Later,
}

/// The data that a fault can destroy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Extent {
    /// Whole replicas, which are then in doubt.
    Replicas,
    /// Also any block of a replica that stays intact.
    AnyBlock,
    /// This block of one replica.
    Block(u64),
}

#[derive(Default)]
pub(super) struct DamageLog {
    /// Only these replicas may ever be in doubt.
    exposed: BTreeMap<ReplicaId, Detection>,
    losses: Vec<(NodeIndex, Extent)>,
    /// A fault came before the damage of the previous one was repaired.
    has_overlap: bool,
}

impl DamageLog {
    /// Records a fault that may put the replicas of `host` in doubt.
    pub fn record_doubt(&mut self, world: &World, host: NodeIndex, detection: Detection) {
        for replica in world.ledger.list_past_replicas(host) {
            let known = self.exposed.entry(replica).or_insert(detection);
            *known = detection.max(*known);
        }
    }

    pub fn record_loss(&mut self, host: NodeIndex, extent: Extent) {
        self.losses.push((host, extent));
    }

    pub fn record_overlap(&mut self) {
        self.has_overlap = true;
    }

    /// A recovery takes a voter from the old volume. It leaves one copy of each block, and accepts
    /// that copy's damage.
    pub fn record_recovery(&mut self) {
        self.has_overlap = true;
        self.record_loss(NodeIndex::MAX, Extent::AnyBlock);
    }

    pub fn count_losses(&self) -> usize {
        self.losses.len()
    }

    pub fn has_loss(&self, extent: Extent) -> bool {
        self.losses.iter().any(|(_, other)| *other == extent)
    }

    pub fn has_overlap(&self) -> bool {
        self.has_overlap
    }

    pub fn is_exposed(&self, replica: ReplicaId) -> bool {
        self.exposed.contains_key(&replica)
    }

    pub fn has_lost_nothing(&self, host: NodeIndex) -> bool {
        self.losses.iter().all(|(other, _)| *other != host)
    }

    /// Whether `member` is known to keep its vote.
    pub fn is_trusted(&self, world: &World, member: Member) -> bool {
        match self.exposed.get(&member.replica) {
            None => true,
            Some(Detection::AtStart) => world.get_adopted_config(member).is_some(),
            Some(Detection::Later) => false,
        }
    }

    /// Whether every member of every config that may still take effect is trusted.
    pub fn is_redundant(&self, world: &World) -> bool {
        world.list_volumes().all(|volume| {
            let committed = world.get_config(volume);
            let configs = world.list_configs(volume).filter(|other| other.stamp >= committed.stamp);
            let mut members = configs.flat_map(|config| config.get_members());
            committed.is_deleted || members.all(|member| self.is_trusted(world, member))
        })
    }

    /// Whether both copies of a write to one of `blocks` may be gone: one is unreadable on an intact
    /// replica, and another host has lost data too.
    pub fn may_be_corrupt(&self, blocks: Range<u64>) -> bool {
        let losses = self.losses.iter().filter(|(_, extent)| match extent {
            Extent::Block(block) => blocks.contains(block),
            Extent::Replicas | Extent::AnyBlock => true,
        });
        losses.clone().any(|(host, extent)| {
            losses.clone().any(|(other_host, other_extent)| {
                let are_two_blocks = matches!(extent, Extent::Block(..))
                    && matches!(other_extent, Extent::Block(..));
                *extent != Extent::Replicas && host != other_host && !are_two_blocks
            })
        })
    }
}
