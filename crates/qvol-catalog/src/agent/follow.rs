//! Makes the catalog's volume records follow what the replicas report.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use futures::{
    StreamExt,
    stream::{self, FuturesUnordered},
};
use qvol_core::{HostCall, NodeId, Reply, VolumeId, VolumeLocation, compute_name_hash};

use super::{
    context::Context, duplicates::MAX_DUPLICATE_COUNT, io::Failure, survey::STRAGGLER_DELAY,
    sync::PAGE_SIZE, volume_index::VolumeIndex,
};
use crate::{Entry, Guard, StoreError, StoreRequest, Transaction, records::*};

const MAX_CONCURRENT_UPDATE_COUNT: usize = 256;

/// Compares every record with the survey, and corrects it. Skips `creating_names`, whose intents
/// write their own records. Fails if any difference remains.
pub(super) async fn follow_replicas(
    context: &Rc<Context>,
    creating_names: &BTreeSet<String>,
) -> Result<(), Failure> {
    context.surveyor.state.borrow_mut().volumes.prune_deleted();
    let names = context
        .surveyor
        .state
        .borrow()
        .volumes
        .list_names()
        .map(|name| (name.clone(), None))
        .collect();
    let mut entries: BTreeMap<String, Option<Entry>> = names;
    let visit = |entry: Entry| {
        let name = entry.key[VOLUME_PREFIX.len()..].to_owned();
        let index = &context.surveyor.state.borrow().volumes;
        let stored = decode::<VolumeRecord>(&entry);
        let record = plan_record(index, &name, stored.as_ref(), None);
        // A duplicate's tombstone may be in the store alone.
        if record == stored && record.is_none_or(|it| it.duplicates.is_empty()) {
            entries.remove(&name);
        } else {
            entries.insert(name, Some(entry));
        }
    };
    context.io.list_entries(VOLUME_PREFIX, PAGE_SIZE, visit).await?;
    entries.retain(|name, _| !creating_names.contains(name));
    let mut updates = stream::iter(&entries)
        .map(|(name, entry)| update_record(context, name, entry.as_ref()))
        .buffer_unordered(MAX_CONCURRENT_UPDATE_COUNT);
    let mut outcome = Ok(());
    while let Some(result) = updates.next().await {
        match result {
            Ok(()) => {}
            Err(StoreError::Conflict) => outcome = result,
            Err(error) => return Err(error.into()),
        }
    }
    Ok(outcome?)
}

/// Corrects the record of `name`, whose present value is `entry`, from the survey.
pub(super) async fn update_record(
    context: &Rc<Context>,
    name: &str,
    entry: Option<&Entry>,
) -> Result<(), StoreError> {
    let stored = entry.and_then(decode::<VolumeRecord>);
    let plan =
        |owner| plan_record(&context.surveyor.state.borrow().volumes, name, stored.as_ref(), owner);
    let mut record = plan(None);
    if let Some(contested) = record.as_ref().filter(|record| !record.duplicates.is_empty()) {
        let duplicates = contested.duplicates.iter().map(|duplicate| duplicate.volume);
        read_tombstones(context, duplicates.chain([contested.volume])).await?;
        record = plan(choose_owner(context, name, stored.as_ref()).await);
    }
    if let Some(new) = &record
        && stored.as_ref().is_none_or(|it| !it.has_volume(new.volume))
        && new.recovered_from.is_none()
        && !is_recorded_owner(context, name, new.volume)
        && !may_take_name(context, name, new).await
    {
        record = None;
    }
    if record == stored {
        return Ok(());
    }
    let key = get_volume_key(name);
    let mut guards = vec![Guard::Equals(key.clone(), entry.and_then(|entry| entry.value.clone()))];
    guards.extend(record.as_ref().map(|new| Guard::Equals(get_tombstone_key(new.volume), None)));
    let mut writes = vec![(key, record.as_ref().map(encode))];
    if let Some(stored) = stored
        && context.surveyor.state.borrow().volumes.is_deleted(stored.volume)
    {
        writes.push((get_tombstone_key(stored.volume), Some(encode(&name))));
    }
    let result = context.committer.commit(Transaction { guards, writes }).await;
    if let (Err(StoreError::Conflict), Some(record)) = (&result, record) {
        read_tombstones(context, [record.volume]).await?;
    }
    result
}

/// Returns the reported volume that takes `name`, if the volume of `stored` does not keep it. A
/// volume that serves is preferred to a leftover.
async fn choose_owner(
    context: &Context,
    name: &str,
    stored: Option<&VolumeRecord>,
) -> Option<VolumeId> {
    let (mut reported, stored) = {
        let index = &context.surveyor.state.borrow().volumes;
        let reported = Vec::from_iter(index.find_volumes(name).map(VolumeRecord::get_location));
        (reported, stored.filter(|it| !index.is_deleted(it.volume)))
    };
    let mut fallback = None;
    if let Some(stored) = stored.filter(|it| !it.is_abandoned) {
        let is_reported = reported.iter().any(|it| it.volume == stored.volume);
        if is_reported || !is_from_backup(context, name, stored).await {
            return None;
        }
        // A backup that lists both volumes is no older than either.
        reported.retain(|it| stored.duplicates.iter().all(|other| other.volume != it.volume));
        fallback = reported.first().map(|it| it.volume);
    }
    for location in &reported {
        if context.io.is_serving(location).await {
            return Some(location.volume);
        }
    }
    fallback
}

/// Whether another volume of `name` has `volume` as its [`VolumeRecord::name_owner`].
fn is_recorded_owner(context: &Context, name: &str, volume: VolumeId) -> bool {
    let index = &context.surveyor.state.borrow().volumes;
    index.find_volumes(name).any(|it| it.name_owner.as_ref().is_some_and(|it| it.volume == volume))
}

/// Whether a restore has brought `stored` back, after this node had seen its name pass to another volume.
async fn is_from_backup(context: &Context, name: &str, stored: &VolumeRecord) -> bool {
    let is_repaired = context.syncer.state.borrow().is_repaired;
    !is_repaired
        && context.io.get_local_catalog().await.is_ok_and(|cached| {
            cached.volumes.get(name).is_none_or(|listed| listed.volume != stored.volume)
        })
}

/// Marks those of `volumes` as deleted that have a tombstone in the store.
async fn read_tombstones(
    context: &Rc<Context>,
    volumes: impl IntoIterator<Item = VolumeId>,
) -> Result<(), StoreError> {
    let volumes = BTreeMap::from_iter(volumes.into_iter().map(|it| (get_tombstone_key(it), it)));
    let request = StoreRequest::Get(volumes.keys().cloned().collect());
    let tombstones = context.io.execute(request).await?.entries;
    for entry in tombstones.iter().filter(|entry| is_deletion(entry)) {
        let Some(&volume) = volumes.get(&entry.key) else { continue };
        context.surveyor.state.borrow_mut().volumes.mark_deleted(volume);
    }
    Ok(())
}

/// Whether more than an old report speaks for `record`. The report of a host that is gone for good
/// may list a volume whose deletion the store has lost.
pub(super) async fn may_take_name(context: &Context, name: &str, record: &VolumeRecord) -> bool {
    let Ok(cached) = context.io.get_local_catalog().await else { return true };
    let is_cached = cached.volumes.get(name).is_some_and(|listed| listed.volume == record.volume);
    let may_lack_names = context.surveyor.state.borrow().may_lack_names;
    if is_cached || may_lack_names || !context.syncer.state.borrow().is_repaired {
        return true;
    }
    let name_hash = compute_name_hash(name);
    let has_replica = async |node: &NodeId| {
        let reply = context.io.call_host(*node, HostCall::FindReplicas([name_hash].into())).await;
        matches!(reply, Ok(Reply::Replicas(held) | Reply::PartialReplicas(held)) if held.contains(&(name_hash, record.volume)))
    };
    let answers = FuturesUnordered::from_iter(record.nodes.iter().map(has_replica));
    let deadline = context.io.get_time() + STRAGGLER_DELAY;
    context.io.run_until(deadline, answers.any(async |is_held| is_held)).await == Some(true)
}

/// Returns what the record of `name` should be. Only a deletion takes a name from its volume, or the
/// choice of another `owner` among several volumes of that name.
fn plan_record(
    index: &VolumeIndex,
    name: &str,
    stored: Option<&VolumeRecord>,
    owner: Option<VolumeId>,
) -> Option<VolumeRecord> {
    let reported = Vec::from_iter(index.find_volumes(name));
    let find_reported = |volume| reported.iter().copied().find(|record| record.volume == volume);
    // Later locations replace earlier ones.
    let known = stored.iter().flat_map(|it| it.duplicates.iter().cloned());
    let known = known.chain(reported.iter().map(|record| record.get_location()));
    let mut volumes: BTreeMap<_, VolumeLocation> = known.map(|it| (it.volume, it)).collect();
    volumes.retain(|volume, _| !index.is_deleted(*volume));

    let kept = stored
        .filter(|it| !index.is_deleted(it.volume) && owner.is_none_or(|owner| owner == it.volume));
    let mut record = match kept {
        Some(stored) => find_reported(stored.volume)
            .filter(|record| record.version > stored.version && !record.is_equivalent(stored))
            .map_or_else(|| stored.clone(), |record| stored.merge_config(record)),
        None => (owner.and_then(find_reported).or(reported.first().copied()).cloned())
            .or_else(|| volumes.values().next().cloned().map(VolumeRecord::from_location))?,
    };
    // Before 0.3.0 a recovery kept the name, and the store may have been down until the upgrade.
    if let Some(recovered) = reported.iter().find(|it| it.recovered_from == Some(record.volume))
        && stored.is_none_or(|it| !it.has_volume(recovered.volume))
    {
        volumes.insert(record.volume, record.get_location());
        record = (*recovered).clone();
    }
    // The volume's own quorum outranks the store, which may have been restored.
    if let Some(owner) = record.name_owner.clone().filter(|it| !index.is_deleted(it.volume))
        && find_reported(owner.volume).is_none_or(|it| it.name_owner.is_none())
    {
        volumes.insert(record.volume, record.get_location());
        let known = stored.filter(|it| it.volume == owner.volume).or(find_reported(owner.volume));
        record = known.cloned().unwrap_or_else(|| VolumeRecord::from_location(owner));
    }
    if let Some(stored) = stored.filter(|it| it.is_abandoned && !index.is_deleted(it.volume)) {
        volumes.entry(stored.volume).or_insert_with(|| stored.get_location());
    }
    volumes.remove(&record.volume);
    record.duplicates = volumes.into_values().take(MAX_DUPLICATE_COUNT).collect();
    for duplicate in &mut record.duplicates {
        duplicate.is_abandoned = stored.is_some_and(|it| it.has_abandoned_volume(duplicate.volume));
    }
    Some(record)
}
