//! Reserves the name of a volume that was deleted without a majority, since its hosts may return and
//! serve it. Only its own quorum, or evidence that it has no replica left, frees that name.

use std::{collections::BTreeSet, rc::Rc, time::Duration};

use futures::future::join_all;
use qvol_core::VolumeLocation;

use super::{context::Context, deletion::write_tombstone, io::Failure};
use crate::{
    Guard, IntentError, OperationReply, OperationResult, StoreError, Transaction, records::*,
};

/// Flags the record of `name`, or writes a flagged one from `location`, and ends a create or delete of
/// that volume that waits. In the record of another volume, it flags the duplicate.
pub(super) async fn abandon_volume(
    context: &Rc<Context>,
    name: &str,
    mut location: VolumeLocation,
) -> Result<(), StoreError> {
    let volume = location.volume;
    let (key, create_key) = (get_volume_key(name), get_create_key(name));
    let (tombstone_key, delete_key) = (get_tombstone_key(volume), get_delete_key(volume));
    let (_, [entry, tombstone, create, delete]) =
        context.io.get_entries([&key, &tombstone_key, &create_key, &delete_key]).await?;
    if tombstone.as_ref().is_some_and(is_deletion) {
        return Ok(());
    }
    let mut writes = Vec::from_iter(delete.map(|_| (delete_key, None)));
    let mut guards = vec![Guard::Equals(tombstone_key, tombstone.and_then(|it| it.value))];
    if let Some(create) = create
        && let Some(Intent {
            action: Action::Create { placement: Some((id, members)), .. }, ..
        }) = decode(&create)
        && id == volume
    {
        location = VolumeLocation::from_members(volume, members);
        guards.push(Guard::Equals(create.key, create.value));
        writes.push((create_key, None));
    }
    let record = entry.as_ref().and_then(decode);
    let mut record = record
        .unwrap_or(VolumeRecord { is_abandoned: false, ..VolumeRecord::from_location(location) });
    if record.has_volume(volume) && !record.has_abandoned_volume(volume) {
        record.is_abandoned |= record.volume == volume;
        record.duplicates.iter_mut().for_each(|it| it.is_abandoned |= it.volume == volume);
        writes.push((key.clone(), Some(encode(&record))));
    }
    if writes.is_empty() {
        return Ok(());
    }
    guards.push(Guard::Equals(key, entry.and_then(|entry| entry.value)));
    context.committer.commit(Transaction { guards, writes }).await
}

/// Reserves again each name that this node's cache reserves, in case the store was wiped or restored.
pub(super) async fn restore_abandonments(context: &Rc<Context>) -> Result<(), Failure> {
    for volume in context.io.get_local_catalog().await?.abandoned_volumes.values() {
        abandon_volume(context, &volume.name, volume.location.clone()).await?;
    }
    Ok(())
}

/// Frees `name` if the abandoned volume of `record` is gone.
pub(super) async fn release_name(
    context: &Rc<Context>,
    name: &str,
    record: &VolumeRecord,
) -> Result<OperationResult, Failure> {
    if !is_gone(context, name, &record.get_location()).await? {
        return Ok(Err(IntentError::Refused(format!(
            "the name {name} stays reserved for volume {}, because a host has a replica of it or \
             does not answer: see `qvol status`",
            record.volume
        ))));
    }
    write_tombstone(context, record.volume, name).await?;
    Ok(Ok(OperationReply::Done))
}

/// Whether no host has a replica of the volume. Every host must answer, because the catalog may have
/// missed its moves, and a recovery that left a single voter.
pub(super) async fn is_gone(
    context: &Rc<Context>,
    name: &str,
    location: &VolumeLocation,
) -> Result<bool, Failure> {
    let ask_host = async |node| {
        let status = context.io.get_host_status(node).await.ok()?;
        Some(status.replicas.iter().any(|held| held.volume == location.volume))
    };
    // The known hosts first: a waiting delete repeats this, and they usually decide it.
    context.surveyor.survey_hosts(Duration::from_secs(10)).await?;
    context.syncer.refresh().await?;
    let stored = context.io.get_entry(&get_volume_key(name)).await?;
    let stored = stored.as_ref().and_then(decode::<VolumeRecord>);
    let catalog = context.io.get_local_catalog().await?;
    // Each of these may have a host, or a generation of one, that the others and the host table lack.
    let mut locations = vec![location.clone()];
    locations.extend(context.surveyor.state.borrow().volumes.find_location(name, location.volume));
    locations.extend(stored.iter().flat_map(VolumeRecord::list_locations));
    locations.retain(|it| it.volume == location.volume);
    let nodes = BTreeSet::from_iter(
        locations.iter().flat_map(|it| it.list_unremoved_nodes(&catalog.policy)),
    );
    if join_all(nodes.into_iter().map(ask_host)).await.iter().any(|it| *it != Some(false)) {
        return Ok(false);
    }
    let hosts = context.io.get_local_catalog().await?.hosts;
    let answers = join_all(hosts.keys().copied().map(ask_host)).await;
    Ok(answers.iter().all(|answer| *answer == Some(false)))
}
