//! Loads a disk's records, and decides which of its replicas the start puts in doubt.

use std::{collections::BTreeSet, time::Duration};

use super::{
    acceptor::Replica,
    context::Context,
    disk::{AfterSync, Disk},
    images::Images,
    leases::LeaseState,
    records::{NodeRecord, RecordError, Records},
    replicas::Replicas,
    rollback::{doubt::Doubt, start::record_start},
    tombstones::Tombstones,
};
use crate::{
    DiskEvidence, DiskHistory, DiskId, ReplicaCondition, ReplicaId, Stamp, Storage,
    timing::{LEASE_INTERVAL, SLOW_TICK},
};

/// `start_time` is the wall clock, since 1970. An error has changed nothing.
///
/// Also returns the result of [`record_start`].
pub(super) fn open_disk<S: Storage>(
    context: &mut Context,
    mut storage: S,
    start_time: Duration,
    evidence: &DiskEvidence,
) -> Result<(Disk<S>, Replicas, Vec<Stamp>), RecordError> {
    let Records { node: node_record, witnesses, replicas: records, tombstones, images } =
        Records::load(&storage)?;
    // A crash can separate a replica from its record, at its creation or at its deletion.
    let stored: BTreeSet<ReplicaId> = storage.list_replicas().into_iter().collect();
    for id in stored.iter().filter(|id| !records.contains_key(id) && !images.contains_key(id)) {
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
    disk.images = Images::open(&mut disk.storage, images);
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
    let last_stamps = record_start(context, &mut disk, &mut replicas, start_time, evidence);
    for replica in replicas.values_mut() {
        if replica.record.disk != disk.record.history.get_disk() || !stored.contains(&replica.id) {
            let reason = "the replica's data is missing, or belongs to another disk".to_owned();
            replica.set_condition(context, &mut disk, ReplicaCondition::Lost(reason));
        }
    }
    disk.run_after_sync(context, AfterSync::Publish);
    Ok((disk, replicas, last_stamps))
}
