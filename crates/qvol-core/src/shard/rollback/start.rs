//! Compares a starting disk with its markers, and decides which replicas that puts in doubt.

use std::time::Duration;

use super::{
    cohorts::{Cohorts, StoredCohorts},
    migration::assign_legacy_cohorts,
    verdict::{disqualify_lost_cohorts, find_lost_cohorts},
};
use crate::shard::{context::Context, disk::Disk, records::NodeRecord, replicas::Replicas};
use crate::{
    CohortId, DiskEvidence, DiskId, DiskMarker, MarkerHeader, ReplicaCondition, Stamp, Storage,
    WalIdentity,
};

/// The evidence about one disk.
struct OwnEvidence {
    /// Of the state marker under which the last start ran.
    header: Option<MarkerHeader>,
    /// The highest of all markers. `None` if the disk's own id has no state marker.
    min_boot_number: Option<u64>,
    /// Those of the state marker come first, in its order.
    stamps: Vec<Stamp>,
    max_boot_number: u64,
    wal_identity: Option<WalIdentity>,
    /// Of the start that created the disk's state marker, or 0.
    marked_boot_number: u64,
}

impl OwnEvidence {
    /// `ids` begins with the disk's id. Only a disk of version 0.2.0 has others.
    fn select(evidence: &DiskEvidence, ids: &[DiskId], published_id: DiskId) -> Self {
        let find = |id: &DiskId| evidence.markers.iter().find(|it| it.header.disk == *id);
        let partial = evidence.partial_markers.iter().filter(|it| it.header.disk == ids[0]);
        let markers: Vec<&DiskMarker> = ids.iter().filter_map(find).chain(partial).collect();
        let stamps = Vec::from_iter(markers.iter().flat_map(|it| &it.stamps).copied());
        let boot_numbers = markers.iter().map(|it| it.header.boot_number);
        let min_boot_number = markers.iter().map(|it| it.header.min_boot_number).max();
        Self {
            header: find(&published_id).map(|marker| marker.header),
            min_boot_number: find(&ids[0]).and(min_boot_number),
            max_boot_number: boot_numbers
                .chain(stamps.iter().map(|it| it.boot_number))
                .fold(0, u64::max),
            stamps,
            wal_identity: evidence.wal_identity,
            marked_boot_number: evidence.marked_disks.get(&ids[0]).copied().unwrap_or(0),
        }
    }

    /// Whether the evidence that would show a restore of the directory of `record` is missing.
    fn is_incomplete(&self, record: &NodeRecord) -> bool {
        let boot_number = record.history.get_boot_number();
        if record.wal_identity.is_some() {
            return self.header.is_none() || self.min_boot_number > Some(boot_number);
        }
        // Version 0.1.0 recorded no identity, but numbered its starts by the wall clock.
        let birth_time = self.wal_identity.and_then(|identity| identity.birth_time);
        birth_time.is_some_and(|at| at.as_millis() > boot_number.into())
            || (self.header.is_none() && self.marked_boot_number > boot_number)
    }

    /// Whether the directory of `record` is a copy, and its last start had no clean stop.
    fn is_inexact_copy(&self, record: &NodeRecord) -> bool {
        let boot_number = record.history.get_boot_number();
        let identities = record.wal_identity.zip(self.wal_identity);
        identities.is_some_and(|(old, new)| !old.is_same_file(&new))
            && !self.header.is_some_and(|it| it.is_clean_stop && it.boot_number == boot_number)
    }
}

/// Adds this start to the disk's history. `start_time` is the wall clock, since 1970.
///
/// Returns the last stamps of the previous boot, for [`finish_start`].
pub(crate) fn record_start(
    context: &mut Context,
    disk: &mut Disk<impl Storage>,
    replicas: &mut Replicas,
    start_time: Duration,
    evidence: &DiskEvidence,
) -> Vec<Stamp> {
    let (id, previous_boot_number) =
        (disk.record.history.get_disk(), disk.record.history.get_boot_number());
    // Without cohorts, the last start was of a release that had no runtime marker.
    let may_be_reverted = disk.record.cohorts.is_some()
        && evidence.wal_identity.is_some()
        && !evidence.partial_markers.iter().any(|marker| marker.header.disk == id);
    let (stored, evidence) = match disk.record.cohorts.take() {
        None if previous_boot_number > 0 => {
            let published_id = assign_legacy_cohorts(disk, replicas);
            let ids = Vec::from_iter(disk.record.history.list_ids());
            let evidence = OwnEvidence::select(evidence, &ids, published_id);
            let voters = [CohortId(published_id.0)].into();
            (StoredCohorts { voters, ..StoredCohorts::default() }, evidence)
        }
        stored => (stored.unwrap_or_default(), OwnEvidence::select(evidence, &[id], id)),
    };
    // Before this start's record, which erases the evidence.
    let is_incomplete = evidence.is_incomplete(&disk.record);
    let is_inexact_copy = evidence.is_inexact_copy(&disk.record);
    for replica in replicas.values_mut() {
        // The marker of a swapped disk is on its own host, which will check it.
        if is_inexact_copy || (is_incomplete && replica.get_foreign_node(context).is_none()) {
            replica.set_condition(context, disk, ReplicaCondition::Copied);
        }
    }

    let recovered = disk.storage.get_durable_position();
    let history = &mut disk.record.history;
    let last_stamps =
        Vec::from_iter(stored.voters.iter().map(|it| history.build_stamp(*it, recovered)));
    // With a correct clock, a boot after a rollback has a higher number than every lost boot.
    let min_number = (start_time.as_millis() as u64).max(evidence.max_boot_number + 1);
    history.record_boot(min_number, context.incarnation, recovered);
    let boot_number = history.get_boot_number();
    let min_boot_number = evidence.min_boot_number.unwrap_or(boot_number);
    disk.cohorts =
        Cohorts::new(MarkerHeader { disk: id, boot_number, min_boot_number, is_clean_stop: false });
    let reboot_number = may_be_reverted.then_some(boot_number).or(stored.reboot_number);
    disk.cohorts.reboot_number = reboot_number;
    for replica in replicas.values_mut() {
        // A volume that has continued since the reboot has nothing left to wait for.
        replica.doubt.may_be_reverted = reboot_number > Some(replica.record.continued_boot_number);
    }
    let first_stamps = last_stamps.iter().map(|stamp| Stamp { position: 0, ..*stamp });
    let stamps = evidence.stamps.iter().chain(&stored.stamps).copied().chain(first_stamps);
    for stamp in stamps {
        disk.cohorts.merge_stamp(stamp, replicas);
    }
    // A lost WAL batch can have taken a cohort's record, and left those of its replicas.
    for replica in replicas.values() {
        if disk.cohorts.get_stamp(replica.record.cohort).is_none() {
            let stamp = disk.record.history.build_oldest_stamp(replica.record.cohort);
            disk.cohorts.merge_stamp(stamp, replicas);
        }
    }

    // Version 0.1.0 has run on the restored directory, so the operator may have undone a whole upgrade.
    let lost_cohorts = find_lost_cohorts(&disk.record.history, &evidence.stamps);
    if disk.record.wal_identity.is_none()
        && lost_cohorts.values().max().is_some_and(|number| *number < previous_boot_number)
    {
        let cohort = disk.get_or_create_cohort(context, replicas);
        for replica in replicas.values_mut() {
            replica.record.cohort = cohort;
            replica.set_condition(context, disk, ReplicaCondition::Copied);
            replica.save(disk);
        }
    }
    disqualify_lost_cohorts(context, disk, replicas, &evidence.stamps, "its marker");
    // Version 0.2.0 may have kept only an alias's marker, which the next start ignores.
    let has_only_alias_marker = evidence.header.is_some() && evidence.min_boot_number.is_none();
    match disk.record.wal_identity.take().filter(|_| !has_only_alias_marker) {
        Some(_) => disk.record.wal_identity = evidence.wal_identity,
        None => disk.first_wal_identity = evidence.wal_identity,
    }
    disk.save_node_record();
    last_stamps
}

/// Raises the stamps to `last_stamps`, once the storage has reported its damage. A damaged WAL
/// recovers a position that it never reached, which would disqualify the original of a torn copy.
pub(crate) fn finish_start(
    disk: &mut Disk<impl Storage>,
    replicas: &Replicas,
    last_stamps: Vec<Stamp>,
) {
    let is_undamaged = replicas.len() > 0 && !replicas.values().any(|it| it.doubt.is_damaged());
    if is_undamaged && !last_stamps.is_empty() {
        last_stamps.into_iter().for_each(|stamp| _ = disk.cohorts.raise_stamp(stamp));
        disk.save_node_record();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wal_of_version_0_1_0_is_a_copy_if_it_is_newer_than_the_last_start() {
        let mut record = NodeRecord::default();
        for number in [1000, 2000] {
            record.history.record_boot(number, <_>::default(), 0);
        }
        for (birth_millis, expected) in [(999, false), (2000, false), (2001, true)] {
            let birth_time = Some(Duration::from_millis(birth_millis));
            let wal_identity = Some(WalIdentity { inode: 1, birth_time });
            let evidence = DiskEvidence { wal_identity, ..DiskEvidence::default() };
            let evidence = OwnEvidence::select(&evidence, &[DiskId(1)], DiskId(1));
            assert_eq!(evidence.is_incomplete(&record), expected, "{birth_millis}");
        }
    }

    #[test]
    fn a_disk_of_version_0_1_0_is_in_doubt_if_the_marker_of_a_later_start_was_deleted() {
        let mut record = NodeRecord::default();
        record.history.record_boot(2000, <_>::default(), 0);
        for (marked_boot_number, expected) in [(1999, false), (2001, true)] {
            let marked_disks = [(DiskId(1), marked_boot_number)].into();
            let evidence = DiskEvidence { marked_disks, ..DiskEvidence::default() };
            let evidence = OwnEvidence::select(&evidence, &[DiskId(1)], DiskId(1));
            assert_eq!(evidence.is_incomplete(&record), expected, "{marked_boot_number}");
        }
    }
}
