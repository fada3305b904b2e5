//! Loads a disk's records, and decides which of its replicas the start puts in doubt.

use std::{collections::BTreeSet, time::Duration};

use super::{
    acceptor::Replica,
    context::Context,
    disk::{AfterSync, Disk},
    leases::LeaseState,
    records::{NodeRecord, RecordError, Records},
    replicas::Replicas,
    rollback::doubt::Doubt,
    tombstones::Tombstones,
};
use crate::{
    DiskEvidence, DiskHistory, DiskId, ReplicaCondition, ReplicaId, Storage,
    timing::{LEASE_INTERVAL, SLOW_TICK},
};

/// `start_time` is the wall clock, since 1970. An error has changed nothing.
pub(super) fn open_disk<S: Storage>(
    context: &mut Context,
    mut storage: S,
    start_time: Duration,
    evidence: &DiskEvidence,
) -> Result<(Disk<S>, Replicas), RecordError> {
    let Records { node: node_record, witnesses, replicas: records, tombstones } =
        Records::load(&storage)?;
    // A crash can separate a replica from its record, at its creation or at its deletion.
    let stored: BTreeSet<ReplicaId> = storage.list_replicas().into_iter().collect();
    for id in stored.iter().filter(|id| !records.contains_key(id)) {
        if storage.get_allocated_bytes(*id) == 0 && storage.get_tail(*id).is_empty() {
            storage.delete_replica(*id);
        } else {
            tracing::error!(replica = %id, "keeping the data of a replica that has no record");
        }
    }
    let node_record = node_record.unwrap_or_else(|| NodeRecord {
        history: DiskHistory::new(DiskId(context.rng.u64(..))),
        ..NodeRecord::default()
    });
    let mut disk = Disk::new(storage, node_record, witnesses);
    let mut replicas =
        Replicas::new(Tombstones::new(tombstones, context.settings.max_settled_tombstone_count));
    for (id, record) in records {
        let mut replica = Replica::new(id, record, context.now);
        replica.doubt = Doubt::for_recovered_replica(replica.record.promised);
        // A live controller gets one lease interval to claim the replica.
        if replica.record.promised.node != context.id {
            replica.lease = LeaseState::new(context.now + LEASE_INTERVAL + SLOW_TICK);
        }
        replicas.insert(replica);
    }
    record_start(context, &mut disk, &mut replicas, start_time, evidence);
    for replica in replicas.values_mut() {
        if replica.record.disk != disk.record.history.get_disk() || !stored.contains(&replica.id) {
            let reason = "the replica's data is missing, or belongs to another disk".to_owned();
            replica.set_condition(context, &mut disk, ReplicaCondition::Lost(reason));
        }
    }
    disk.run_after_sync(context, AfterSync::Publish);
    Ok((disk, replicas))
}

/// Adds this start to the disk's history, and puts every replica in doubt if `evidence` shows a
/// restore or a copy.
fn record_start(
    context: &mut Context,
    disk: &mut Disk<impl Storage>,
    replicas: &mut Replicas,
    start_time: Duration,
    evidence: &DiskEvidence,
) {
    // Saved with this start, after which the clean stop no longer counts.
    if evidence.has_clean_stop(&disk.record.history) {
        disk.record.wal_identity = evidence.wal_identity;
    }
    // Before this start's record, which hides that the WAL is newer than the last one.
    let is_incomplete = disk.record.history.get_boot_number() > 0
        && evidence.is_incomplete(&disk.record.history, disk.record.wal_identity);
    if is_incomplete {
        for replica in replicas.values_mut() {
            // The marker of a swapped disk is on its own host, which will check it.
            if replica.get_foreign_node(context).is_none() {
                replica.set_condition(context, disk, ReplicaCondition::Copied);
            }
        }
    }
    // Substitutes for a lost marker. The source of a copy has certainly reached the start of that boot.
    let is_marker_lost = is_incomplete && disk.record.wal_identity.is_some();
    let unmarked_position =
        disk.record.history.get_position(Default::default()).filter(|_| is_marker_lost);
    // With a correct clock, a boot after a rollback has a higher number than every lost boot.
    // A wrong clock only makes late evidence disqualify replicas that it could have spared.
    let previous_boot_number = disk.record.history.get_boot_number();
    let marked_numbers = evidence.list_positions(&disk.record.history).map(|it| it.boot_number + 1);
    disk.record_boot(context, marked_numbers.fold(start_time.as_millis() as u64, u64::max));
    let history = &disk.record.history;
    let is_restored =
        evidence.find_marker(history).is_some_and(|it| history.is_contradicted_by(&it.position));
    // The marker of a former id says nothing of the replicas that were created since.
    let lost_boot_number = evidence.find_lost_boot_number(history);
    let is_copy = evidence.is_copy(disk.record.wal_identity);
    // Version 0.1.0 has run on the restored directory, so the operator may have undone a whole upgrade.
    let is_downgraded = disk.record.wal_identity.is_none()
        && lost_boot_number.is_some_and(|number| number < previous_boot_number);
    for replica in replicas.values_mut() {
        if is_downgraded {
            replica.set_condition(context, disk, ReplicaCondition::Copied);
            replica.record.boot_number = previous_boot_number;
            replica.save(disk);
        } else if is_restored || Some(replica.record.boot_number) <= lost_boot_number {
            let reason = "the data directory is older than the marker in the state directory";
            replica.set_condition(context, disk, ReplicaCondition::Lost(reason.to_owned()));
        } else if is_copy {
            replica.set_condition(context, disk, ReplicaCondition::Copied);
        }
    }
    if (is_incomplete || is_restored || is_copy) && !replicas.values().any(Replica::is_intact) {
        disk.record.history.start_alias(DiskId(context.rng.u64(..)));
    }
    let history = &disk.record.history;
    let positions = evidence.list_positions(history).chain(unmarked_position);
    disk.former_positions =
        positions.filter(|position| position.disk != history.get_published_disk()).collect();
    // The new identity and the next marker erase the evidence, so they follow the doubt.
    match disk.record.wal_identity {
        Some(_) => disk.record.wal_identity = evidence.wal_identity,
        None => disk.first_wal_identity = evidence.wal_identity,
    }
    disk.save_node_record();
}
