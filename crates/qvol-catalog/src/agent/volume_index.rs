//! The volumes that the hosts have reported.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    time::Duration,
};

use qvol_core::{NodeId, VolumeId, VolumeLocation};

use crate::records::{HostReport, STATUS_PREFIX, VolumeRecord};

/// Outlasts a report that was on its way when its volume was deleted.
const DELETION_RETENTION: Duration = Duration::from_secs(60);

/// Each has only its last report counted.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ReportSource {
    Survey(NodeId),
    /// The key of a status record.
    Store(String),
}

/// The highest version seen of each volume, and the volumes known to be deleted.
#[derive(Default)]
pub(super) struct VolumeIndex {
    /// A name has several volumes until the deletion of the older ones is reported.
    by_name: BTreeMap<String, Vec<VolumeRecord>>,
    /// With the time of the first [`Self::forget_unreported`] after each was last marked.
    deleted: BTreeMap<VolumeId, Option<Duration>>,
    reported: BTreeMap<ReportSource, Vec<VolumeId>>,
    /// The volumes that only this node's cache has vouched for.
    cached: BTreeSet<VolumeId>,
    /// Counts the changes.
    pub version: u64,
}

impl VolumeIndex {
    pub fn merge_report(&mut self, source: ReportSource, report: HostReport) {
        self.version += 1;
        let mut volumes = Vec::from_iter(report.replicas.iter().map(|it| it.record.volume));
        // A status record is merged only once, and has only the deletions that are still listed.
        if matches!(source, ReportSource::Store(_)) {
            volumes.extend(&report.deleted_volumes);
        }
        self.reported.insert(source, volumes);
        report.deleted_volumes.into_iter().for_each(|volume| self.mark_deleted(volume));
        for replica in report.replicas {
            let records = self.by_name.entry(replica.name).or_default();
            match records.iter_mut().find(|known| known.volume == replica.record.volume) {
                Some(known) if known.version < replica.record.version => *known = replica.record,
                Some(_) => {}
                None => *records = [records.as_slice(), &[replica.record]].concat(),
            }
        }
    }

    /// Records that a majority of the volume committed its deletion.
    pub fn mark_deleted(&mut self, volume: VolumeId) {
        self.version += u64::from(self.deleted.insert(volume, None).is_none());
    }

    pub fn is_deleted(&self, volume: VolumeId) -> bool {
        self.deleted.contains_key(&volume)
    }

    pub fn unmark_deleted(&mut self, volume: VolumeId) {
        self.version += u64::from(self.deleted.remove(&volume).is_some());
    }

    /// Returns each deleted volume that several status records have, with the hosts of those.
    pub fn list_reported_deletions(&self) -> Vec<(VolumeId, Vec<NodeId>)> {
        let mut hosts = BTreeMap::<_, Vec<_>>::new();
        for (source, volumes) in self.reported.iter().filter(|_| !self.deleted.is_empty()) {
            let ReportSource::Store(key) = source else { continue };
            let node = NodeId::from_name(key.trim_start_matches(STATUS_PREFIX));
            for volume in volumes.iter().filter(|volume| self.is_deleted(**volume)) {
                hosts.entry(*volume).or_default().push(node);
            }
        }
        hosts.into_iter().filter(|(_, nodes)| nodes.len() > 1).collect()
    }

    pub fn has_deleted_in(&self, range: RangeInclusive<VolumeId>) -> bool {
        self.deleted.range(range).next().is_some()
    }

    /// Returns the volumes called `name` that are not known to be deleted. Before 0.3.0 a recovery
    /// kept the name, and its source comes last.
    pub fn find_volumes(&self, name: &str) -> impl Iterator<Item = &VolumeRecord> {
        let records = self.by_name.get(name).into_iter().flatten();
        let mut records = Vec::from_iter(records.filter(|record| !self.is_deleted(record.volume)));
        let superseded = Vec::from_iter(records.iter().filter_map(|record| record.recovered_from));
        records.sort_by_key(|record| superseded.contains(&record.volume));
        records.into_iter()
    }

    /// Returns the reported volumes that have a voter on `node`, and are not known to be deleted.
    pub fn list_locations(&self, node: NodeId) -> Vec<VolumeLocation> {
        let records = self.by_name.values().flatten();
        let held = records.filter(|it| it.nodes.contains(&node) && !self.is_deleted(it.volume));
        held.map(VolumeRecord::get_location).collect()
    }

    pub fn find_location(&self, name: &str, volume: VolumeId) -> Option<VolumeLocation> {
        self.by_name
            .get(name)?
            .iter()
            .find(|it| it.volume == volume)
            .map(VolumeRecord::get_location)
    }

    pub fn insert_if_absent(&mut self, name: &str, record: VolumeRecord) {
        if self.find_volumes(name).next().is_none() && !self.is_deleted(record.volume) {
            self.cached.insert(record.volume);
            self.by_name.entry(name.into()).or_default().push(record);
            self.version += 1;
        }
    }

    pub fn count_names(&self) -> usize {
        self.by_name.len()
    }

    pub fn list_names(&self) -> impl Iterator<Item = &String> {
        self.by_name.keys()
    }

    /// Returns the volumes that a last report has.
    pub fn list_reported(&self) -> BTreeSet<VolumeId> {
        self.reported.values().flatten().copied().collect()
    }

    /// Lets [`Self::forget_unreported`] drop a volume of [`Self::insert_if_absent`].
    pub fn remove_cached(&mut self, volume: VolumeId) {
        self.cached.remove(&volume);
    }

    /// Drops the volumes that no last report has. Their deletion may be forgotten before this node sees it.
    pub fn forget_unreported(&mut self, now: Duration) {
        let reported = self.list_reported();
        self.cached
            .retain(|volume| !self.deleted.contains_key(volume) && !reported.contains(volume));
        self.by_name.retain(|_, records| {
            records.retain(|it| reported.contains(&it.volume) || self.cached.contains(&it.volume));
            !records.is_empty()
        });
        self.deleted.retain(|volume, marked_at| {
            now < *marked_at.get_or_insert(now) + DELETION_RETENTION || reported.contains(volume)
        });
    }

    pub fn prune_deleted(&mut self) {
        self.by_name.retain(|_, records| {
            records.retain(|it| !self.deleted.contains_key(&it.volume));
            !records.is_empty()
        });
    }
}
