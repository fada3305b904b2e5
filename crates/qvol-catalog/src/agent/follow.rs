//! Makes the catalog's volume records follow what the replicas report.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use futures::{
    StreamExt,
    stream::{self, FuturesUnordered},
};
use qvol_core::{Call, HostCall, NodeId, Reply, VolumeId, VolumeLocation, compute_name_hash};

use super::{
    context::Context, deletion::abandon_predecessors, io::Failure, survey::STRAGGLER_DELAY,
    sync::PAGE_SIZE, volume_index::VolumeIndex,
};
use crate::{Entry, Guard, StoreError, StoreRequest, Transaction, records::*};

const MAX_CONCURRENT_UPDATE_COUNT: usize = 256;
/// Every node caches them, and probes them at each handshake.
pub(super) const MAX_RIVAL_COUNT: usize = 16;
/// A lookup does not end while no volume of the name has a majority.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);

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
    let cached = context.io.get_local_catalog().await?;
    let is_repaired = context.syncer.state.borrow().is_repaired;
    // Not earlier, because creates wait for the repair.
    if is_repaired {
        read_inherited_rivals(context).await?;
    }
    let mut predecessors = Vec::new();
    let visit = |entry: Entry| {
        let name = entry.key[VOLUME_PREFIX.len()..].to_owned();
        let index = &context.surveyor.state.borrow().volumes;
        let stored = decode::<VolumeRecord>(&entry);
        let record = plan_record(index, &name, stored.as_ref(), false, None);
        predecessors
            .extend(stored.as_ref().and_then(|it| Some((it.recovered_from?, name.clone()))));
        // A rival's tombstone may be in the store alone.
        let is_settled = |record: &VolumeRecord| {
            record.rivals.is_empty()
                && !cached.has_lost_name(&name, record.volume)
                && (is_repaired || !cached.rivals.contains_key(&name))
        };
        if record == stored && record.as_ref().is_none_or(is_settled) {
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
    abandon_predecessors(context, predecessors).await?;
    Ok(outcome?)
}

async fn read_inherited_rivals(context: &Context) -> Result<(), StoreError> {
    let mut inherited_rivals = BTreeMap::new();
    let visit = |entry: Entry| {
        inherited_rivals
            .extend(decode(&entry).map(|it| (entry.key[RIVALS_PREFIX.len()..].to_owned(), it)));
    };
    context.io.list_entries(RIVALS_PREFIX, PAGE_SIZE, visit).await?;
    context.surveyor.state.borrow_mut().volumes.inherited_rivals = inherited_rivals;
    Ok(())
}

/// Corrects the record of `name`, whose present value is `entry`, from the survey.
pub(super) async fn update_record(
    context: &Rc<Context>,
    name: &str,
    entry: Option<&Entry>,
) -> Result<(), StoreError> {
    let stored = entry.and_then(decode::<VolumeRecord>);
    let lost_record = find_lost_record(context, name, stored.as_ref()).await;
    let current = lost_record.as_ref().or(stored.as_ref());
    let plan = |is_outdated, serving| {
        plan_record(&context.surveyor.state.borrow().volumes, name, current, is_outdated, serving)
    };
    let mut record = plan(false, None);
    if let Some(contested) = record.as_ref().filter(|record| !record.rivals.is_empty()) {
        let rivals = contested.rivals.iter().map(|rival| rival.volume);
        read_tombstones(context, rivals.chain([contested.volume])).await?;
        let is_outdated = is_from_backup(context, name, current).await;
        record = plan(is_outdated, None);
        if record.as_ref().is_some_and(|new| {
            !new.rivals.is_empty() && stored.as_ref().is_none_or(|it| it.volume != new.volume)
        }) {
            record = plan(is_outdated, find_serving_volume(context, name).await);
        }
    }
    if let Some(new) = &record
        && stored.as_ref().is_none_or(|stored| stored.volume != new.volume)
        && new.recovered_from.is_none()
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
    writes.extend(current.filter(|_| record.is_none()).and_then(|it| it.build_rivals_write(name)));
    if let Some(stored) = stored.filter(|it| context.surveyor.state.borrow().volumes.is_deleted(it.volume))
        // An existing tombstone may say that the volume's copies are kept.
        && context.io.get_entry(&get_tombstone_key(stored.volume)).await?.is_none()
    {
        guards.push(Guard::Equals(get_tombstone_key(stored.volume), None));
        let tombstone =
            context.surveyor.state.borrow().volumes.build_tombstone(stored.volume, name);
        writes.push((get_tombstone_key(stored.volume), Some(encode(&tombstone))));
    }
    let result = context.committer.commit(Transaction { guards, writes }).await;
    if let (Err(StoreError::Conflict), Some(record)) = (&result, record) {
        read_tombstones(context, [record.volume]).await?;
    }
    result
}

/// During a repair, returns the record of `name` with what only this node's cache knows: which volumes
/// have lost the name, and to which. The hosts of either may only be down.
async fn find_lost_record(
    context: &Context,
    name: &str,
    stored: Option<&VolumeRecord>,
) -> Option<VolumeRecord> {
    if context.syncer.state.borrow().is_repaired {
        return None;
    }
    let cached = context.io.get_local_catalog().await.ok()?;
    let owner = plan_record(&context.surveyor.state.borrow().volumes, name, stored, false, None)?;
    let mut rivals = cached.rivals.get(name).cloned().unwrap_or_default();
    if let Some(successor) = cached.find_listed_successor(name, owner.volume) {
        return Some(VolumeRecord { rivals, ..VolumeRecord::from_location(successor.clone()) });
    }
    let is_listed = cached.volumes.get(name).is_some_and(|listed| listed.volume == owner.volume);
    (is_listed && !rivals.is_empty()).then(|| {
        rivals.extend_from_slice(&owner.rivals);
        VolumeRecord { rivals, ..owner }
    })
}

/// Returns the volume that a handshake on this node would open under `name`.
async fn find_serving_volume(context: &Context, name: &str) -> Option<VolumeId> {
    match context.io.call(Call::FindVolume(name.into()), LOOKUP_TIMEOUT).await {
        Ok(Reply::Location(location)) => Some(location.volume),
        _ => None,
    }
}

/// Marks those of `volumes` as deleted that have a tombstone in the store.
async fn read_tombstones(
    context: &Rc<Context>,
    volumes: impl IntoIterator<Item = VolumeId>,
) -> Result<(), StoreError> {
    let volumes = BTreeMap::from_iter(volumes.into_iter().map(|it| (get_tombstone_key(it), it)));
    let request = StoreRequest::Get(volumes.keys().cloned().collect());
    let tombstones = context.io.execute(request).await?.entries;
    for entry in &tombstones {
        let Some(&volume) = volumes.get(&entry.key) else { continue };
        context.surveyor.state.borrow_mut().volumes.mark_released(volume);
    }
    Ok(())
}

/// Whether more than an old report speaks for `record`. The hosts that a recovery left behind may
/// be gone for good, and must not keep the name once the recovered volume is deleted.
pub(super) async fn may_take_name(context: &Context, name: &str, record: &VolumeRecord) -> bool {
    let Ok(cached) = context.io.get_local_catalog().await else { return true };
    let is_cached = cached.volumes.get(name).is_some_and(|listed| listed.volume == record.volume);
    if is_cached || !context.syncer.state.borrow().is_repaired {
        return true;
    }
    let name_hash = compute_name_hash(name);
    let has_replica = async |node: &NodeId| {
        let reply = context.io.call_host(*node, HostCall::FindReplicas([name_hash].into())).await;
        matches!(reply, Ok(Reply::Replicas(held)) if held.contains(&(name_hash, record.volume)))
    };
    let answers = FuturesUnordered::from_iter(record.nodes.iter().map(has_replica));
    let deadline = context.io.get_time() + STRAGGLER_DELAY;
    context.io.run_until(deadline, answers.any(async |is_held| is_held)).await == Some(true)
}

/// Whether a restore has brought `stored` back, after this node had seen its volume lose the name.
async fn is_from_backup(context: &Context, name: &str, stored: Option<&VolumeRecord>) -> bool {
    let Some(stored) = stored.filter(|_| !context.syncer.state.borrow().is_repaired) else {
        return false;
    };
    let cached = context.io.get_local_catalog().await;
    cached.is_ok_and(|it| it.volumes.get(name).is_none_or(|listed| listed.volume != stored.volume))
}

/// Returns what the record of `name` should be. Only a deletion or a recovery takes a name from its
/// volume, or a repair if the record `is_outdated` and no host has that volume. A free name goes
/// to the volume that is `serving`, and not to a leftover.
fn plan_record(
    index: &VolumeIndex,
    name: &str,
    stored: Option<&VolumeRecord>,
    is_outdated: bool,
    serving: Option<VolumeId>,
) -> Option<VolumeRecord> {
    let reported = Vec::from_iter(index.find_volumes(name));
    let find_reported = |volume| reported.iter().copied().find(|record| record.volume == volume);
    let stored_rivals = stored.map_or(&[][..], |stored| &stored.rivals);
    let stored = stored.filter(|stored| {
        let is_gone = is_outdated && !reported.is_empty() && find_reported(stored.volume).is_none();
        !index.is_deleted(stored.volume) && !is_gone
    });
    let mut owner = match stored {
        Some(stored) => find_reported(stored.volume)
            .filter(|record| record.version > stored.version && !record.is_equivalent(stored))
            .unwrap_or(stored),
        None => serving.and_then(find_reported).or(reported.first().copied())?,
    };
    // One step for each volume at most, so that no report can cause an endless loop.
    for _ in &reported {
        let successor = reported.iter().find(|record| record.recovered_from == Some(owner.volume));
        owner = successor.unwrap_or(&owner);
    }
    // Later locations replace earlier ones.
    let inherited = index.inherited_rivals.get(name).into_iter().flatten();
    let known =
        inherited.chain(stored_rivals).cloned().chain(stored.map(VolumeRecord::get_location));
    let known = known.chain(reported.iter().map(|record| record.get_location()));
    let mut rivals: BTreeMap<_, VolumeLocation> = known.map(|it| (it.volume, it)).collect();
    // The predecessor's hosts may be down, and its record lost with the store.
    if let Some(volume) = owner.recovered_from {
        rivals.entry(volume).or_insert(VolumeLocation { volume, nodes: Vec::new() });
    }
    rivals.retain(|volume, _| *volume != owner.volume && !index.is_deleted(*volume));
    let rivals = rivals.into_values().take(MAX_RIVAL_COUNT).collect();
    Some(VolumeRecord { rivals, ..owner.clone() })
}
