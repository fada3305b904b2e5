//! Invariants over what all replicas store, checked as it happens.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use qvol_core::{
    BLOCK_SIZE, CommandId, ConfigVersion, Entry, Epoch, LogIndex, Operation, ReplicaAddress,
    ReplicaCondition, ReplicaId, VolumeConfig, VolumeId,
};

use crate::{
    NodeIndex, SECTORS_PER_BLOCK,
    disk::{Observation, ReplicaRecord},
    history::Tick,
    pattern::{Value, decode_sectors},
};

struct EntryState {
    blocks: Range<u64>,
    checksum: u64,
    /// The committed config when the entry was first stored. No older one is current for it.
    min_version: ConfigVersion,
    /// The replicas on which it has been durable.
    holders: Vec<ReplicaId>,
}

#[derive(Default)]
struct VolumeLedger {
    configs: BTreeMap<ConfigVersion, Arc<VolumeConfig>>,
    /// The highest version that has been durable on a quorum.
    committed_version: ConfigVersion,
    entries: BTreeMap<(LogIndex, Epoch), EntryState>,
    applied: BTreeMap<LogIndex, Epoch>,
    /// The dead ranges of the committed configs.
    reverted_indexes: BTreeSet<(LogIndex, LogIndex)>,
    /// The entries that hold data of each write.
    entries_by_value: BTreeMap<Value, Vec<(LogIndex, Epoch)>>,
}

impl VolumeLedger {
    fn is_on_majority(&self, entry: &EntryState) -> bool {
        self.configs.range(entry.min_version..).any(|(_, config)| {
            let holders =
                config.voters.iter().filter(|voter| entry.holders.contains(&voter.replica));
            holders.count() * 2 > config.voters.len()
        })
    }

    fn record_entry(&mut self, Entry { epoch, index, operation }: Entry) {
        let checksums = match &operation {
            Operation::Write { data, .. } => data.checksums.as_slice(),
            Operation::Zero { .. } => &[],
        };
        let checksum = checksums
            .iter()
            .fold(0u64, |sum, next| sum.rotate_left(7) ^ u64::from(next.to_parts().1));
        let blocks = operation.get_blocks();
        if let Some(known) = self.entries.get(&(index, epoch)) {
            let is_same = known.blocks == blocks && known.checksum == checksum;
            return assert!(is_same, "two entries share index {index} in {epoch:?}");
        }
        if let Operation::Write { first_block, data } = &operation {
            // An entry of several blocks is part of one write.
            let first_bytes = &data.bytes[..BLOCK_SIZE];
            let values: BTreeSet<_> =
                decode_sectors(first_bytes, first_block * SECTORS_PER_BLOCK).collect();
            for value in values {
                self.entries_by_value.entry(value).or_default().push((index, epoch));
            }
        }
        let min_version = self.committed_version;
        let state = EntryState { blocks, checksum, min_version, holders: Vec::new() };
        self.entries.insert((index, epoch), state);
    }

    /// A voter may hold the only copy of a write until a committed config has removed it.
    fn check_deletion(&self, replica: ReplicaId, record: &ReplicaRecord) {
        let Some(config) = self.configs.get(&self.committed_version) else { return };
        let is_needed = config.has_voter(replica) || config.get_retained(replica).is_some();
        assert!(
            record.config.is_none() || config.is_deleted || !is_needed,
            "{replica:?} was deleted although the committed config {:?} needs it",
            config.version
        );
    }

    fn record_application(&mut self, epoch: Epoch, index: LogIndex) {
        if let Some(first_epoch) = self.applied.insert(index, epoch) {
            return assert_eq!(first_epoch, epoch, "two entries were applied at index {index}");
        }
        let is_on_majority = self.is_on_majority(&self.entries[&(index, epoch)]);
        assert!(
            is_on_majority,
            "entry {index} of {epoch:?} was applied before a majority stored it"
        );
    }
}

#[derive(Default)]
pub(crate) struct Ledger {
    volumes: BTreeMap<VolumeId, VolumeLedger>,
    /// The last record that each replica has saved.
    records: BTreeMap<ReplicaId, Arc<ReplicaRecord>>,
    deleted_replicas: BTreeSet<ReplicaId>,
    /// The volumes whose first replica has returned to the volume that it was recovered from.
    undone_recoveries: BTreeSet<VolumeId>,
    /// With the time at which each was first in a committed config.
    committed_commands: BTreeMap<CommandId, Tick>,
    replica_hosts: BTreeMap<ReplicaId, NodeIndex>,
    /// The first condition other than intact that each replica has had.
    doubts: BTreeMap<ReplicaId, ReplicaCondition>,
    durable_records: BTreeMap<(VolumeId, ReplicaId), Arc<ReplicaRecord>>,
    /// An acknowledgement counts towards a commit even if its disk loses the config afterwards.
    durable_versions: BTreeSet<(VolumeId, ReplicaId, ConfigVersion)>,
    /// Only configs are tracked, for runs whose entries would not fit in memory.
    pub skips_entries: bool,
    /// The distinct configs saved so far, of all volumes.
    pub config_count: usize,
}

impl Ledger {
    pub fn record(
        &mut self,
        host: NodeIndex,
        replica: ReplicaId,
        observation: Observation,
        tick: Tick,
    ) {
        if let Observation::RecordSaved(record) = &observation {
            let origin = record.config.as_ref().and_then(|config| config.recovered_from);
            let old = self.records.insert(replica, record.clone());
            let old_volume = old.map(|old| old.volume);
            (self.undone_recoveries)
                .extend(old_volume.filter(|it| *it != record.volume && Some(*it) != origin));
            self.replica_hosts.insert(replica, host);
            if record.condition != ReplicaCondition::Intact {
                self.doubts.entry(replica).or_insert_with(|| record.condition.clone());
            }
        }
        let Some(current) = self.records.get(&replica) else { return };
        let (volume, recovery_index) = match &observation {
            Observation::RecordDurable(record) => (record.volume, record.recovery_index),
            _ => (current.volume, current.recovery_index),
        };
        let ledger = self.volumes.entry(volume).or_default();
        match observation {
            Observation::RecordSaved(record) => {
                let Some(config) = &record.config else { return };
                self.config_count += usize::from(!ledger.configs.contains_key(&config.version));
                let known = ledger.configs.entry(config.version).or_insert_with(|| config.clone());
                assert_eq!(known, config, "two configs share a version");
                for voters in [&config.voters, &config.next_voters] {
                    let hosts = BTreeSet::from_iter(voters.iter().map(|voter| voter.node));
                    assert_eq!(hosts.len(), voters.len(), "two of {voters:?} share a host");
                }
            }
            Observation::RecordDurable(record) => {
                self.durable_records.insert((volume, replica), record.clone());
                let Some(config) = &record.config else { return };
                self.durable_versions.insert((volume, replica, config.version));
                let is_committed = config.has_quorum(|member| {
                    self.durable_versions.contains(&(volume, member.replica, config.version))
                });
                if is_committed {
                    ledger.committed_version = ledger.committed_version.max(config.version);
                    if let Some(command) = config.last_command {
                        self.committed_commands.entry(command.id).or_insert(tick);
                    }
                    let dead_ranges = config.snapshots.dead_ranges.iter();
                    ledger
                        .reverted_indexes
                        .extend(dead_ranges.map(|range| (range.start, range.end)));
                }
            }
            Observation::Deleted(record) => {
                if self.deleted_replicas.insert(replica) {
                    ledger.check_deletion(replica, &record);
                }
            }
            _ if self.skips_entries => {}
            Observation::Appended(Entry { index, .. })
            | Observation::EntryDurable(_, index)
            | Observation::Applied(_, index)
                if index <= recovery_index => {}
            Observation::Appended(entry) => ledger.record_entry(entry),
            Observation::EntryDurable(epoch, index) => {
                ledger
                    .entries
                    .entry((index, epoch))
                    .and_modify(|entry| entry.holders.push(replica));
            }
            Observation::Applied(epoch, index) => ledger.record_application(epoch, index),
        }
    }

    /// Returns every replica that `host` has ever stored.
    pub fn list_past_replicas(&self, host: NodeIndex) -> impl Iterator<Item = ReplicaId> {
        let hosts = self.replica_hosts.iter();
        hosts.filter_map(move |(replica, other)| (*other == host).then_some(*replica))
    }

    /// Exempts `replica` from the check that no voter is deleted.
    pub fn allow_deletion(&mut self, replica: ReplicaId) {
        self.deleted_replicas.insert(replica);
    }

    pub fn is_deleted(&self, replica: ReplicaId) -> bool {
        self.deleted_replicas.contains(&replica)
    }

    pub fn is_recovery_undone(&self, volume: VolumeId) -> bool {
        self.undone_recoveries.contains(&volume)
    }

    /// Whether a power loss would bring back a doubt that the operator has just cleared.
    pub fn has_durable_doubt(&self, replica: ReplicaId) -> bool {
        let key = self.records.get(&replica).map(|record| (record.volume, replica));
        let record = key.and_then(|key| self.durable_records.get(&key));
        record.is_some_and(|record| record.condition != ReplicaCondition::Intact)
    }

    pub fn is_committed(&self, command: CommandId) -> bool {
        self.committed_commands.contains_key(&command)
    }

    pub fn find_commit_tick(&self, command: CommandId) -> Option<Tick> {
        self.committed_commands.get(&command).copied()
    }

    /// Returns the index of the last applied write to each of `blocks` through `cut`, or 0. It skips
    /// the writes that a revert has undone.
    pub fn list_versions(
        &self,
        volume: VolumeId,
        blocks: Range<u64>,
        cut: LogIndex,
    ) -> Vec<LogIndex> {
        let ledger = &self.volumes[&volume];
        let mut versions = vec![0; blocks.clone().count()];
        for (&index, &epoch) in ledger.applied.range(..=cut) {
            if !ledger.reverted_indexes.iter().any(|&(start, end)| (start..end).contains(&index)) {
                let written = &ledger.entries[&(index, epoch)].blocks;
                for block in written.start.max(blocks.start)..written.end.min(blocks.end) {
                    versions[(block - blocks.start) as usize] = index;
                }
            }
        }
        versions
    }

    /// Whether `replica` has stored the committed entry in which the write `value` changed `block`.
    pub fn is_stored_on(
        &self,
        replica: ReplicaId,
        volume: VolumeId,
        value: Value,
        block: u64,
    ) -> bool {
        let ledger = &self.volumes[&volume];
        // Later patches of a block repeat the value, and zero names no write.
        let keys = ledger.entries_by_value.get(&value).filter(|_| value != 0).into_iter().flatten();
        keys.filter(|(index, epoch)| ledger.applied.get(index) == Some(epoch)).any(|key| {
            let entry = &ledger.entries[key];
            entry.blocks.contains(&block) && entry.holders.contains(&replica)
        })
    }

    pub fn get_doubts(&self) -> &BTreeMap<ReplicaId, ReplicaCondition> {
        &self.doubts
    }

    pub fn check_promise(&self, address: &ReplicaAddress) {
        let durable_epoch = self
            .durable_records
            .get(&(address.volume, address.replica))
            .map(|record| record.promised);
        assert!(durable_epoch >= Some(address.epoch), "{address:?} promised before its sync ended");
    }

    /// Whether a majority has stored what the write `value` put in `block`.
    pub fn is_durable(&self, volume: VolumeId, value: Value, block: u64) -> bool {
        let ledger = &self.volumes[&volume];
        let mut entries = ledger
            .entries_by_value
            .get(&value)
            .into_iter()
            .flatten()
            .map(|key| &ledger.entries[key]);
        self.skips_entries
            || entries.any(|entry| entry.blocks.contains(&block) && ledger.is_on_majority(entry))
    }

    /// Returns the config with the highest version that a quorum has stored.
    pub fn get_committed_config(&self, volume: VolumeId) -> Option<&Arc<VolumeConfig>> {
        let ledger = self.volumes.get(&volume)?;
        ledger.configs.get(&ledger.committed_version)
    }

    /// Returns every config that a replica has saved, in version order.
    pub fn list_configs(&self, volume: VolumeId) -> impl Iterator<Item = &Arc<VolumeConfig>> {
        self.volumes.get(&volume).into_iter().flat_map(|ledger| ledger.configs.values())
    }

    /// Returns a config which claims that its volume went on from a rolled-back disk.
    pub fn find_proven_rollback(&self) -> Option<&Arc<VolumeConfig>> {
        let mut configs = self.volumes.values().flat_map(|ledger| ledger.configs.values());
        configs.find(|config| config.rollbacks.get_count() > 0)
    }

    pub fn is_applied(&self, volume: VolumeId, value: Value) -> bool {
        let ledger = &self.volumes[&volume];
        let mut keys = ledger.entries_by_value.get(&value).into_iter().flatten();
        keys.any(|(index, epoch)| ledger.applied.get(index) == Some(epoch))
    }
}
