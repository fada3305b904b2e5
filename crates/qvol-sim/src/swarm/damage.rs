//! What the faults of a run may have destroyed. Every allowance of the checks rests on this record.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::successors,
    ops::Range,
};

use qvol_core::{Member, REPLICA_COUNT, ReplicaId};

use crate::{NodeIndex, VolumeIndex, World};

/// The host of a loss that a recovery causes. It differs from every real host.
const RECOVERY_HOST: NodeIndex = NodeIndex::MAX;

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

struct Loss {
    host: NodeIndex,
    extent: Extent,
    /// The volumes whose data the fault can have reached.
    volumes: Vec<VolumeIndex>,
}

#[derive(Default)]
pub(super) struct DamageLog {
    /// Only these replicas may ever be in doubt.
    exposed: BTreeMap<ReplicaId, Detection>,
    losses: Vec<Loss>,
    /// A fault has given a disk an earlier state, with the replicas that it has deleted since.
    has_reverted_disk: bool,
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

    /// Records a loss for each volume that has had a member on `host`.
    pub fn record_loss(&mut self, world: &World, host: NodeIndex, extent: Extent) {
        let node = world.get_node_id(host);
        let volumes = world.list_volumes().filter(|volume| {
            let mut members = world.list_configs(*volume).flat_map(|config| config.get_members());
            members.any(|member| member.node == node)
        });
        self.losses.push(Loss { host, extent, volumes: volumes.collect() });
    }

    pub fn record_block_loss(&mut self, host: NodeIndex, volume: VolumeIndex, block: u64) {
        self.losses.push(Loss { host, extent: Extent::Block(block), volumes: vec![volume] });
    }

    pub fn record_reverted_disk(&mut self) {
        self.has_reverted_disk = true;
    }

    pub fn has_reverted_disk(&self) -> bool {
        self.has_reverted_disk
    }

    pub fn record_overlap(&mut self) {
        self.has_overlap = true;
    }

    /// A recovery takes a voter from `volume`.
    pub fn record_recovery(&mut self, volume: VolumeIndex) {
        self.has_overlap = true;
        let (host, extent) = (RECOVERY_HOST, Extent::Replicas);
        self.losses.push(Loss { host, extent, volumes: vec![volume] });
    }

    pub fn count_losses(&self) -> usize {
        self.losses.len()
    }

    pub fn has_loss(&self, extent: Extent) -> bool {
        self.losses.iter().any(|loss| loss.extent == extent)
    }

    pub fn has_overlap(&self) -> bool {
        self.has_overlap
    }

    pub fn is_exposed(&self, replica: ReplicaId) -> bool {
        self.exposed.contains_key(&replica)
    }

    pub fn has_lost_nothing(&self, host: NodeIndex) -> bool {
        self.losses.iter().all(|loss| loss.host != host)
    }

    /// Whether `member` is known to keep its vote.
    pub fn is_trusted(&self, world: &World, member: Member) -> bool {
        match self.exposed.get(&member.replica) {
            None => true,
            Some(Detection::AtStart) => {
                world.get_adopted_config(member).is_some()
                    && !world.ledger.has_durable_doubt(member.replica)
            }
            Some(Detection::Later) => false,
        }
    }

    /// Whether every member of every config that may still take effect is trusted.
    pub fn is_redundant(&self, world: &World) -> bool {
        world.list_volumes().all(|volume| {
            let committed = world.get_config(volume);
            let configs =
                world.list_configs(volume).filter(|other| other.version >= committed.version);
            let mut members = configs.flat_map(|config| config.get_members());
            let has_image = |member: Member| {
                let host = world.get_node_index(member.node);
                committed.image.as_ref().is_none_or(|image| world.has_image(host, image))
            };
            committed.is_deleted
                || members.all(|member| self.is_trusted(world, member) && has_image(member))
        })
    }

    /// Returns the hosts and extents of the losses of `volume`, and of those it was recovered from.
    fn list_losses(&self, world: &World, volume: VolumeIndex) -> Vec<(NodeIndex, Extent)> {
        let get_origin = |volume: &VolumeIndex| Some(world.get_volume(*volume).origin?.volume);
        let lineage = Vec::from_iter(successors(Some(volume), get_origin));
        let losses = self.losses.iter();
        let losses = losses.filter(|loss| lineage.iter().any(|other| loss.volumes.contains(other)));
        let mut losses = Vec::from_iter(losses.map(|loss| (loss.host, loss.extent)));
        // A recovered volume starts with one copy of each block, and accepts that copy's damage.
        losses.extend((lineage.len() > 1).then_some((RECOVERY_HOST, Extent::AnyBlock)));
        losses
    }

    /// Whether a fault may have taken a whole replica of `volume`, or its tombstone.
    pub fn has_lost_replica(&self, world: &World, volume: VolumeIndex) -> bool {
        self.list_losses(world, volume).iter().any(|(_, it)| !matches!(it, Extent::Block(_)))
    }

    /// Whether overlapping faults may have damaged the image of each voter. A recovery leaves one.
    pub fn may_lack_image(&self, world: &World, clone: VolumeIndex) -> bool {
        // A fault can reach an image before its clone exists.
        let losses = self.losses.iter().filter(|it| !matches!(it.extent, Extent::Block(_)));
        let hosts = BTreeSet::from_iter(losses.map(|it| it.host).filter(|it| *it != RECOVERY_HOST));
        let copy_count = if world.get_volume(clone).origin.is_some() { 1 } else { REPLICA_COUNT };
        self.has_overlap && hosts.len() >= copy_count
    }

    /// Whether an intact replica of `volume` may be unable to read `block`.
    pub fn may_have_corrupt_copy(&self, world: &World, volume: VolumeIndex, block: u64) -> bool {
        let mut losses = self.list_losses(world, volume).into_iter();
        losses.any(|(_, extent)| [Extent::AnyBlock, Extent::Block(block)].contains(&extent))
    }

    /// Whether both copies of a write to one of `blocks` may be gone: one is unreadable on an intact
    /// replica of `volume`, and another of its hosts has lost data too.
    pub fn may_be_corrupt(&self, world: &World, volume: VolumeIndex, blocks: Range<u64>) -> bool {
        let mut losses = self.list_losses(world, volume);
        losses.retain(|(_, extent)| match extent {
            Extent::Block(block) => blocks.contains(block),
            Extent::Replicas | Extent::AnyBlock => true,
        });
        losses.iter().any(|(host, extent)| {
            losses.iter().any(|(other_host, other_extent)| {
                let are_two_blocks = matches!(extent, Extent::Block(..))
                    && matches!(other_extent, Extent::Block(..));
                *extent != Extent::Replicas && host != other_host && !are_two_blocks
            })
        })
    }
}
