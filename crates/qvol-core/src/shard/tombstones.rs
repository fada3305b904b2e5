//! The tombstones of one disk: the last committed config of each volume that has left it.
//!
//! A tombstone deletes or redirects the replicas that missed that config. It is *settled* once none
//! of them exists and the store has freed the name of a deleted volume. Then it only improves error
//! messages, so the disk keeps the newest and forgets the others.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use super::records::save_record;
use crate::{
    ConfigVersion, Endpoint, Epoch, EpochHistory, Member, Priority, RecordKey, ReplicaId, Storage,
    TombstoneCounts, VolumeConfig, VolumeId, protocol::updates::TombstoneSummary,
};

/// Bounds the work of one tick, and its WAL batch.
const MAX_FORGOTTEN_COUNT: usize = 256;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Settlement {
    /// Orders the tombstones of one disk by age.
    sequence: u64,
    /// The replicas that may still exist.
    unconfirmed_replicas: Vec<Member>,
    /// The store may still have the volume's record or its create intent.
    awaits_store: bool,
}

impl Settlement {
    /// Returns what `config` by itself has to wait for. One without a name is an earlier release's copy of the store's.
    fn new(sequence: u64, config: &VolumeConfig) -> Self {
        Self {
            sequence,
            unconfirmed_replicas: config.list_replicas().filter(|_| config.is_deleted).collect(),
            awaits_store: config.is_deleted && !config.name.is_empty(),
        }
    }

    fn is_settled(&self) -> bool {
        self.unconfirmed_replicas.is_empty() && !self.awaits_store
    }
}

#[derive(Clone, Debug, Serialize)]
pub(super) struct Tombstone {
    #[serde(flatten)]
    config: Arc<VolumeConfig>,
    settlement: Settlement,
}

impl Tombstone {
    pub fn decode(bytes: &[u8]) -> serde_json::Result<Self> {
        /// Up to version 0.2.0, the record is only the config.
        #[derive(Deserialize)]
        struct OtherFields {
            settlement: Option<Settlement>,
        }
        let config: Arc<VolumeConfig> = serde_json::from_slice(bytes)?;
        let OtherFields { settlement } = serde_json::from_slice(bytes)?;
        Ok(Self { settlement: settlement.unwrap_or_else(|| Settlement::new(0, &config)), config })
    }

    /// Tombstones without a sequence settle in id order. The later ones rank as older, so that they
    /// are forgotten without being saved once more.
    fn get_rank(&self) -> Rank {
        (self.settlement.sequence, Reverse(self.config.volume))
    }

    fn summarize(&self) -> TombstoneSummary {
        TombstoneSummary { config: self.config.clone(), awaits_store: self.settlement.awaits_store }
    }

    fn save(&self, storage: &mut impl Storage) {
        save_record(storage, RecordKey::Tombstone(self.config.volume), self);
    }
}

/// The lowest is the oldest.
type Rank = (u64, Reverse<VolumeId>);

#[derive(Clone, Debug)]
pub(super) struct Tombstones {
    by_volume: BTreeMap<VolumeId, Tombstone>,
    unsettled: BTreeSet<VolumeId>,
    settled: BTreeSet<Rank>,
    max_settled_count: usize,
    last_sequence: u64,
    /// Those that the gateway has not been told of.
    changed: BTreeSet<VolumeId>,
}

impl Tombstones {
    pub fn new(by_volume: BTreeMap<VolumeId, Tombstone>, max_settled_count: usize) -> Self {
        let (settled, unsettled): (Vec<_>, Vec<_>) =
            by_volume.values().partition(|it| it.settlement.is_settled());
        Self {
            unsettled: unsettled.into_iter().map(|it| it.config.volume).collect(),
            settled: settled.into_iter().map(Tombstone::get_rank).collect(),
            max_settled_count,
            last_sequence: by_volume.values().map(|it| it.settlement.sequence).fold(0, u64::max),
            changed: BTreeSet::new(),
            by_volume,
        }
    }

    pub fn is_deleted(&self, volume: VolumeId) -> bool {
        self.by_volume.get(&volume).is_some_and(|tombstone| tombstone.config.is_deleted)
    }

    pub fn get_version(&self, volume: VolumeId) -> Option<ConfigVersion> {
        self.by_volume.get(&volume).map(|tombstone| tombstone.config.version)
    }

    pub fn get_counts(&self) -> TombstoneCounts {
        TombstoneCounts {
            unsettled: self.unsettled.len() as u64,
            settled: self.settled.len() as u64,
            disks_at_limit: (self.settled.len() >= self.max_settled_count).into(),
        }
    }

    /// Returns the tombstones that have changed since the last call, or all if `is_whole`, and the
    /// volumes that have been forgotten.
    pub fn take_changes(&mut self, is_whole: bool) -> (Vec<TombstoneSummary>, Vec<VolumeId>) {
        let changed = std::mem::take(&mut self.changed);
        if is_whole {
            return (self.by_volume.values().map(Tombstone::summarize).collect(), Vec::new());
        }
        let summaries = changed.iter().filter_map(|volume| self.by_volume.get(volume));
        let forgotten = changed.iter().filter(|volume| !self.by_volume.contains_key(volume));
        (summaries.map(Tombstone::summarize).collect(), forgotten.copied().collect())
    }

    /// Saves the committed `config`, unless a newer one is here. `known_replicas` are the volume's other
    /// replicas, past and present, as the local ones that are being deleted knew them.
    pub fn insert(
        &mut self,
        storage: &mut impl Storage,
        config: &VolumeConfig,
        known_replicas: impl Iterator<Item = Member>,
    ) {
        let volume = config.volume;
        let old = self.remove(volume);
        let config = match &old {
            Some(Tombstone { config: old, .. }) if old.version >= config.version => old.clone(),
            _ if config.is_deleted => Arc::new(VolumeConfig {
                epoch_history: EpochHistory::default(),
                events: Vec::new(),
                ..config.clone()
            }),
            // A replica checks its commits against this history, or adopts it.
            _ => Arc::new(config.clone()),
        };
        self.last_sequence += 1;
        let mut settlement = Settlement::new(self.last_sequence, &config);
        let replicas = &mut settlement.unconfirmed_replicas;
        replicas.extend(old.into_iter().flat_map(|old| old.settlement.unconfirmed_replicas));
        replicas.extend(known_replicas);
        replicas.retain(|it| config.is_deleted || !config.list_replicas().any(|own| own == *it));
        replicas.sort_unstable();
        replicas.dedup();
        let tombstone = Tombstone { config, settlement };
        tombstone.save(storage);
        match tombstone.settlement.is_settled() {
            true => self.settled.insert(tombstone.get_rank()),
            false => self.unsettled.insert(volume),
        };
        self.by_volume.insert(volume, tombstone);
        self.changed.insert(volume);
    }

    fn remove(&mut self, volume: VolumeId) -> Option<Tombstone> {
        let tombstone = self.by_volume.remove(&volume)?;
        self.unsettled.remove(&volume);
        self.settled.remove(&tombstone.get_rank());
        self.changed.insert(volume);
        Some(tombstone)
    }

    /// Returns the unsettled tombstones from `first_volume` on, with the replicas that each waits for.
    pub fn list_unsettled(
        &self,
        first_volume: VolumeId,
    ) -> impl Iterator<Item = (VolumeId, &[Member])> {
        let volumes = self.unsettled.range(first_volume..);
        volumes.map(|it| (*it, &self.by_volume[it].settlement.unconfirmed_replicas[..]))
    }

    /// Records that `shard` durably lacks `replica` of `volume`.
    pub fn confirm_absence(
        &mut self,
        storage: &mut impl Storage,
        shard: Endpoint,
        (volume, replica): (VolumeId, ReplicaId),
    ) {
        self.advance_settlement(storage, volume, |settlement| {
            let is_absent = |it: &Member| it.replica == replica && Endpoint::from(*it) == shard;
            settlement.unconfirmed_replicas.retain(|it| !is_absent(it));
        });
    }

    /// Records that the store has neither the record nor the create intent of the deleted `volume`.
    pub fn confirm_store(&mut self, storage: &mut impl Storage, volume: VolumeId) {
        self.changed.insert(volume);
        self.advance_settlement(storage, volume, |settlement| settlement.awaits_store = false);
    }

    /// Only the last step is saved. A start asks again for the others.
    fn advance_settlement(
        &mut self,
        storage: &mut impl Storage,
        volume: VolumeId,
        advance: impl FnOnce(&mut Settlement),
    ) {
        let Some(tombstone) = self.by_volume.get_mut(&volume) else { return };
        advance(&mut tombstone.settlement);
        if tombstone.settlement.is_settled() && self.unsettled.remove(&volume) {
            let rank = tombstone.get_rank();
            if self.settled.len() < self.max_settled_count || self.settled.first() < Some(&rank) {
                tombstone.save(storage);
                storage.request_sync();
            }
            self.settled.insert(rank);
        }
    }

    /// Drops the deletion of `volume`, which has a majority in `epoch` of another history.
    pub fn forget_deletion(&mut self, storage: &mut impl Storage, volume: VolumeId, epoch: Epoch) {
        let config = self.by_volume.get(&volume).map(|tombstone| &tombstone.config);
        // A deletion in that epoch is newer than the caller's knowledge.
        if config.is_some_and(|config| config.is_deleted && config.version.epoch != epoch) {
            self.remove(volume);
            storage.delete_record(RecordKey::Tombstone(volume));
        }
    }

    /// Deletes some of the settled tombstones beyond the limit.
    pub fn forget_oldest(&mut self, storage: &mut impl Storage) {
        let excess_count = self.settled.len().saturating_sub(self.max_settled_count);
        if excess_count == 0 || storage.get_capacity(Priority::Background) == 0 {
            return;
        }
        let oldest = self.settled.iter().take(excess_count.min(MAX_FORGOTTEN_COUNT));
        for volume in Vec::from_iter(oldest.map(|(_, Reverse(volume))| *volume)) {
            self.remove(volume);
            storage.delete_record(RecordKey::Tombstone(volume));
        }
        storage.request_sync();
    }
}
