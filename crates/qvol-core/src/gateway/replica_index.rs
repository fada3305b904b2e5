//! The summaries of one shard's replicas, indexed so that no message has to visit all of them.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use crate::{
    ImageId, NodeId, ReplicaCondition, ReplicaId, SnapshotId, VolumeConfig, VolumeId,
    compute_name_hash, multiset::Multiset, protocol::updates::ReplicaSummary,
};

#[derive(Clone, Debug, Default)]
pub(super) struct ReplicaIndex {
    by_id: BTreeMap<ReplicaId, ReplicaSummary>,
    by_volume: BTreeSet<(VolumeId, ReplicaId)>,
    by_name_hash: BTreeSet<(u32, ReplicaId)>,
    /// The replicas whose election is due.
    due: BTreeSet<(VolumeId, ReplicaId)>,
    /// The members and the controllers of the configs.
    nodes: Multiset<NodeId>,
    /// The voters of the clones, with the snapshot that the image copies.
    image_holders: Multiset<(VolumeId, SnapshotId, NodeId)>,
    totals: ReplicaTotals,
}

#[derive(Clone, Copy, Debug, Default, derive_more::Add, derive_more::Sub)]
pub(super) struct ReplicaTotals {
    /// Without the pending replicas.
    pub active_count: usize,
    pub copied_count: usize,
    pub allocated_bytes: u64,
    provisioned_bytes: u128,
}

impl ReplicaTotals {
    fn new(ReplicaSummary { status, .. }: &ReplicaSummary) -> Self {
        Self {
            active_count: status.config.is_some().into(),
            copied_count: (status.condition == ReplicaCondition::Copied).into(),
            allocated_bytes: status.allocated_bytes,
            provisioned_bytes: status.config.as_ref().map_or(0, |config| config.size_bytes.into()),
        }
    }

    pub fn get_provisioned_bytes(self) -> u64 {
        self.provisioned_bytes.try_into().unwrap_or(u64::MAX)
    }
}

fn get_name_hash(ReplicaSummary { status, .. }: &ReplicaSummary) -> u32 {
    let name_hash = status.config.as_ref().map(|config| compute_name_hash(&config.name));
    name_hash.unwrap_or(status.volume.get_name_hash())
}

fn list_image_holders(
    config: &VolumeConfig,
) -> impl Iterator<Item = (VolumeId, SnapshotId, NodeId)> {
    let origins = config.image.iter().map(|image| &image.origin);
    origins.flat_map(|it| config.voters.iter().map(|voter| (it.volume, it.snapshot, voter.node)))
}

fn span_replicas<K: Copy>(key: K) -> RangeInclusive<(K, ReplicaId)> {
    (key, ReplicaId(0))..=(key, ReplicaId(u64::MAX))
}

impl ReplicaIndex {
    /// Returns whether the replica's election has become due. A summary without a config keeps the old one.
    pub fn insert(&mut self, mut summary: ReplicaSummary) -> bool {
        let (id, key) = (summary.status.replica, (summary.status.volume, summary.status.replica));
        let is_newly_due = summary.is_election_due && !self.due.contains(&key);
        match self.by_id.get_mut(&id) {
            Some(old) if summary.status.config.is_none() && old.status.volume == key.0 => {
                self.totals = self.totals - ReplicaTotals::new(old);
                summary.status.config = old.status.config.take();
                self.totals = self.totals + ReplicaTotals::new(&summary);
                self.due.remove(&key);
                self.due.extend(summary.is_election_due.then_some(key));
                *old = summary;
            }
            _ => {
                self.remove(id);
                self.by_volume.insert(key);
                self.by_name_hash.insert((get_name_hash(&summary), id));
                self.due.extend(summary.is_election_due.then_some(key));
                if let Some(config) = &summary.status.config {
                    self.nodes.insert_all(config.list_nodes());
                    self.image_holders.insert_all(list_image_holders(config));
                }
                self.totals = self.totals + ReplicaTotals::new(&summary);
                self.by_id.insert(id, summary);
            }
        }
        is_newly_due
    }

    pub fn remove(&mut self, id: ReplicaId) {
        let Some(summary) = self.by_id.remove(&id) else { return };
        self.by_volume.remove(&(summary.status.volume, id));
        self.by_name_hash.remove(&(get_name_hash(&summary), id));
        self.due.remove(&(summary.status.volume, id));
        if let Some(config) = &summary.status.config {
            self.nodes.remove_all(config.list_nodes());
            self.image_holders.remove_all(list_image_holders(config));
        }
        self.totals = self.totals - ReplicaTotals::new(&summary);
    }

    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    pub fn contains(&self, id: ReplicaId) -> bool {
        self.by_id.contains_key(&id)
    }

    pub fn get_totals(&self) -> ReplicaTotals {
        self.totals
    }

    pub fn list_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.list_keys()
    }

    pub fn list_image_holders(&self) -> impl Iterator<Item = (ImageId, NodeId)> {
        let holders = self.image_holders.list_keys();
        holders.map(|(volume, snapshot, node)| (ImageId::from_snapshot(volume, snapshot), node))
    }

    pub fn list_all(&self) -> impl Iterator<Item = &ReplicaSummary> {
        self.by_id.values().inspect(|_| {
            #[cfg(test)]
            crate::density_tests::record_visit();
        })
    }

    /// Returns them in the order of their volumes.
    pub fn list_from(&self, first_volume: VolumeId) -> impl Iterator<Item = &ReplicaSummary> {
        self.by_volume.range((first_volume, ReplicaId(0))..).map(|(_, id)| &self.by_id[id])
    }

    pub fn find_by_volume(&self, volume: VolumeId) -> impl Iterator<Item = &ReplicaSummary> {
        self.by_volume.range(span_replicas(volume)).map(|(_, id)| &self.by_id[id])
    }

    /// A pending replica has the hash that its volume's id starts with.
    pub fn find_by_name_hash(&self, hash: u32) -> impl Iterator<Item = &ReplicaSummary> {
        self.by_name_hash.range(span_replicas(hash)).map(|(_, id)| &self.by_id[id])
    }

    /// Returns the first volume from `first_volume` on whose election is due.
    pub fn find_due_volume(&self, first_volume: VolumeId) -> Option<VolumeId> {
        self.due.range((first_volume, ReplicaId(0))..).next().map(|(volume, _)| *volume)
    }
}
