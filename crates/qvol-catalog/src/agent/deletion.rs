//! Deletes volumes. The replicas decide; the catalog records the result.

use std::{collections::BTreeSet, rc::Rc, time::Duration};

use futures::future::join_all;
use qvol_core::{
    Call, CallError, Command, CommandAction, CommandId, CommandOutcome, DeleteCondition, LogIndex,
    Reply, VolumeCall, VolumeId, VolumeLocation,
};

use super::{
    context::Context,
    follow::MAX_RIVAL_COUNT,
    intent::{remove_intent, replace_intent, report_outcome},
    io::{CALL_TIMEOUT, Failure, build_reply_error},
    reconciler::STATUS_PAGE_SIZE,
    sync::PAGE_SIZE,
    volume::{build_call_failure, build_not_found_error},
};
use crate::{
    Entry, Guard, IntentError, MAX_OPERATION_COUNT, OperationReply, OperationResult, StoreError,
    StoreRequest, Transaction, records::*,
};

const MAX_ABANDONMENTS_PER_COMMIT: usize = 32;

pub(super) async fn send_command(
    context: &Context,
    location: &VolumeLocation,
    command: Command,
    timeout: Duration,
) -> Result<CommandOutcome, CallError> {
    let call = Call::Volume(location.clone(), VolumeCall::Command(command));
    match context.io.call(call, timeout).await? {
        Reply::Outcome(outcome) => Ok(outcome),
        _ => Err(build_reply_error()),
    }
}

/// One attempt at the intent of a forced delete that found no majority.
pub(super) async fn run_queued_delete(
    context: &Rc<Context>,
    intent: &Intent,
    name: &str,
    location: &VolumeLocation,
    last_index: LogIndex,
    tail: Option<(u64, LogIndex)>,
) -> Result<Option<Intent>, Failure> {
    let delete = async {
        let status = context.io.call_volume(location, VolumeCall::GetStatus).await?;
        let epoch = status.config.find_epoch(status.commit_index);
        let is_in_tail = tail.zip(epoch).is_some_and(|((epoch_number, index), epoch)| {
            epoch.number <= epoch_number && status.commit_index <= index
        });
        let last_index = if is_in_tail { status.commit_index } else { last_index };
        let command = Command {
            id: CommandId(context.io.generate_id()),
            expected_version: status.config.version,
            action: CommandAction::Delete(DeleteCondition::NoWriteAfter(last_index)),
        };
        send_command(context, location, command, CALL_TIMEOUT).await
    };
    let volume = location.volume;
    let tombstone = match delete.await {
        Ok(CommandOutcome::Done) | Err(CallError::Deleted) => Tombstone::Deleted(name.into()),
        Ok(CommandOutcome::Refused(cause)) => {
            tracing::warn!(volume = name, cause, "dropping a forced delete that has waited");
            let error = IntentError::Refused(format!("volume {name} is not deleted: {cause}"));
            return remove_intent(context, intent, Err(error)).await;
        }
        Ok(_) => return Err(Failure::Cluster("the volume's config has just changed".into())),
        Err(_) if has_no_replica(context, location).await? => {
            Tombstone::Abandoned { name: name.into() }
        }
        Err(error) => return Err(build_call_failure(&error)),
    };
    let transaction = plan_tombstone(context, volume, &tombstone).await?;
    let result = replace_intent(context, intent, None, transaction).await;
    report_outcome(context, intent, Ok(None));
    Ok(result.map(|()| None)?)
}

/// Removes the cached successors that have a tombstone. This node may never have seen their record.
pub(super) async fn remove_deleted_successors(context: &Context) -> Result<(), Failure> {
    let cached = context.io.get_local_catalog().await?;
    let mut unlisted = BTreeSet::from_iter(cached.successors.values().map(|it| it.volume));
    if unlisted.is_empty() {
        return Ok(());
    }
    cached.volumes.values().for_each(|listed| _ = unlisted.remove(&listed.volume));
    let keys = Vec::from_iter(unlisted.into_iter().map(get_tombstone_key));
    for keys in keys.chunks(MAX_OPERATION_COUNT) {
        for tombstone in context.io.execute(StoreRequest::Get(keys.to_vec())).await?.entries {
            if let Ok(volume) = tombstone.key[DELETED_PREFIX.len()..].parse() {
                context.io.call(Call::RemoveSuccessor(volume), CALL_TIMEOUT).await?;
            }
        }
    }
    Ok(())
}

/// Records again each former owner of a name that this node knows of and a wiped or restored store lacks.
pub(super) async fn restore_former_owners(context: &Rc<Context>) -> Result<(), Failure> {
    restore_abandonments(context).await?;
    restore_orphaned_rivals(context).await
}

/// Lets the next record of a free name inherit its rivals, for the nodes that never cached them.
async fn restore_orphaned_rivals(context: &Rc<Context>) -> Result<(), Failure> {
    let cached = context.io.get_local_catalog().await?;
    let orphans = cached.orphaned_rivals.iter();
    let orphans = Vec::from_iter(orphans.filter(|(_, name)| !cached.volumes.contains_key(*name)));
    if orphans.is_empty() {
        return Ok(());
    }
    let mut stored_volumes = BTreeSet::new();
    let visit = |entry: Entry| {
        let rivals = decode::<Vec<VolumeLocation>>(&entry).into_iter().flatten();
        stored_volumes.extend(rivals.map(|rival| rival.volume));
    };
    context.io.list_entries(RIVALS_PREFIX, PAGE_SIZE, visit).await?;
    for (&volume, name) in orphans.into_iter().filter(|(it, _)| !stored_volumes.contains(*it)) {
        let key = get_rivals_key(name);
        let (_, [entry, tombstone]) =
            context.io.get_entries([&key, &get_tombstone_key(volume)]).await?;
        let mut rivals: Vec<VolumeLocation> = entry.as_ref().and_then(decode).unwrap_or_default();
        if tombstone.is_none()
            && rivals.len() < MAX_RIVAL_COUNT
            && rivals.iter().all(|it| it.volume != volume)
        {
            rivals.push(VolumeLocation { volume, nodes: Vec::new() });
            let guards = vec![Guard::Equals(key.clone(), entry.and_then(|entry| entry.value))];
            let writes = vec![(key, Some(encode(&rivals)))];
            context.committer.commit(Transaction { guards, writes }).await?;
        }
    }
    Ok(())
}

async fn restore_abandonments(context: &Rc<Context>) -> Result<(), Failure> {
    let cached = context.io.get_local_catalog().await?.abandoned_volumes;
    if cached.is_empty() {
        return Ok(());
    }
    let mut stored_keys = BTreeSet::new();
    let visit = |entry: Entry| _ = stored_keys.insert(entry.key);
    context.io.list_entries(ABANDONED_PREFIX, PAGE_SIZE, visit).await?;
    for (volume, name) in cached.iter() {
        if !stored_keys.contains(&get_abandoned_key(*volume)) {
            write_tombstone(context, *volume, &Tombstone::Abandoned { name: name.clone() }).await?;
        }
    }
    Ok(())
}

/// Publishes the abandonments of format version 1, which wrote only a tombstone. A deleted volume that a
/// host still reports counts as one, since the `recover` of 0.1.0 may have deleted it without a majority.
pub(super) async fn migrate_tombstones(context: &Rc<Context>) -> Result<(), Failure> {
    if context.io.get_entry(MIGRATED_TOMBSTONES_KEY).await?.is_some() {
        return Ok(());
    }
    let mut reported_volumes = BTreeSet::new();
    let visit = |entry: Entry| {
        let replicas = decode::<HostReport>(&entry).into_iter().flat_map(|report| report.replicas);
        reported_volumes.extend(replicas.map(|replica| replica.record.volume));
    };
    context.io.list_entries(STATUS_PREFIX, STATUS_PAGE_SIZE, visit).await?;
    let mut abandoned = Vec::new();
    let visit = |entry: Entry| {
        if let Some(Tombstone::Abandoned { name } | Tombstone::Deleted(name)) = decode(&entry)
            && let Ok(volume) = entry.key[DELETED_PREFIX.len()..].parse()
            && (reported_volumes.contains(&volume) || !is_deletion(&entry))
        {
            abandoned.push((volume, Tombstone::Abandoned { name }));
        }
    };
    context.io.list_entries(DELETED_PREFIX, PAGE_SIZE, visit).await?;
    for (volume, tombstone) in abandoned {
        if context.io.get_entry(&get_abandoned_key(volume)).await?.is_none() {
            write_tombstone(context, volume, &tombstone).await?;
        }
    }
    let writes = vec![(MIGRATED_TOMBSTONES_KEY.into(), Some(encode(&true)))];
    Ok(context.committer.commit(Transaction { guards: Vec::new(), writes }).await?)
}

/// Lists the deleted ones among the `predecessors` of recovered volumes as abandoned. The `recover` of
/// 0.1.0 deleted them on the reachable hosts only, so the other hosts can serve them again.
pub(super) async fn abandon_predecessors(
    context: &Rc<Context>,
    mut predecessors: Vec<(VolumeId, String)>,
) -> Result<(), Failure> {
    predecessors.retain(|(volume, _)| context.surveyor.state.borrow().volumes.is_deleted(*volume));
    for (predecessor, name) in predecessors {
        if context.io.get_local_catalog().await?.abandoned_volumes.contains_key(&predecessor)
            || context.io.get_entry(&get_abandoned_key(predecessor)).await?.is_some()
        {
            continue;
        }
        // Nothing tells the tombstone of an earlier recovery from that of a deletion.
        let mut volumes = Vec::new();
        let visit = |entry: Entry| {
            if matches!(decode(&entry), Some(Tombstone::Deleted(other)) if other == name) {
                volumes.extend(entry.key[DELETED_PREFIX.len()..].parse::<VolumeId>());
            }
        };
        context.io.list_entries(DELETED_PREFIX, PAGE_SIZE, visit).await?;
        // `predecessor` is last, so that an interrupted pass is repeated.
        volumes.retain(|volume| *volume != predecessor);
        volumes.push(predecessor);
        for volumes in volumes.chunks(MAX_ABANDONMENTS_PER_COMMIT) {
            let writes = volumes.iter().map(|it| (get_abandoned_key(*it), Some(encode(&name))));
            let transaction = Transaction { guards: Vec::new(), writes: writes.collect() };
            context.committer.commit(transaction).await?;
        }
    }
    Ok(())
}

/// Frees the name if `volume` still has it, and ends a create or delete of `volume` that waits.
pub(super) async fn write_tombstone(
    context: &Rc<Context>,
    volume: VolumeId,
    tombstone: &Tombstone,
) -> Result<(), StoreError> {
    let mut transaction = plan_tombstone(context, volume, tombstone).await?;
    transaction.writes.push((get_delete_key(volume), None));
    context.committer.commit(transaction).await
}

async fn plan_tombstone(
    context: &Context,
    volume: VolumeId,
    tombstone: &Tombstone,
) -> Result<Transaction, StoreError> {
    // The reconciler records the deletion of a volume with this mark, unless it finds a tombstone.
    if matches!(tombstone, Tombstone::Deleted(_)) {
        context.surveyor.state.borrow_mut().volumes.mark_deleted(volume);
    }
    let (Tombstone::Deleted(name) | Tombstone::Abandoned { name }) = tombstone;
    let (key, tombstone_key) = (get_volume_key(name), get_tombstone_key(volume));
    let create_key = get_create_key(name);
    let (_, [entry, old_tombstone, create]) =
        context.io.get_entries([&key, &tombstone_key, &create_key]).await?;
    let (mut guards, mut writes) = (Vec::new(), Vec::new());
    if !old_tombstone.as_ref().is_some_and(is_deletion) {
        writes.push((tombstone_key, Some(encode(tombstone))));
    }
    if matches!(tombstone, Tombstone::Abandoned { .. }) {
        writes.push((get_abandoned_key(volume), Some(encode(name))));
    }
    if let Some(create) = create
        && decode::<Intent>(&create).is_some_and(|it| it.to_pending(None).volume == Some(volume))
    {
        guards.push(Guard::Equals(create.key, create.value));
        writes.push((create_key, None));
    }
    if let Some(stored) = entry.as_ref().and_then(decode::<VolumeRecord>)
        && stored.volume == volume
    {
        writes.extend(stored.build_rivals_write(name));
        writes.push((key.clone(), None));
    }
    guards.push(Guard::Equals(key, entry.and_then(|entry| entry.value)));
    Ok(Transaction { guards, writes })
}

/// Whether every host that is known to have held the volume answers, and holds no replica of it.
async fn has_no_replica(context: &Rc<Context>, location: &VolumeLocation) -> Result<bool, Failure> {
    context.surveyor.survey_hosts(Duration::from_secs(10)).await?;
    let mut nodes = location.nodes.clone();
    nodes.extend(context.surveyor.state.borrow().volumes.list_nodes(location.volume));
    let statuses = join_all(nodes.into_iter().map(|node| context.io.get_host_status(node))).await;
    Ok(statuses.into_iter().all(|status| {
        status.is_ok_and(|status| status.replicas.iter().all(|held| held.volume != location.volume))
    }))
}

/// Removes a create of `name` that has no replicas yet.
pub(super) async fn cancel_create(
    context: &Rc<Context>,
    name: &str,
) -> Result<OperationResult, Failure> {
    let Some(entry) = context.io.get_entry(&get_create_key(name)).await? else {
        return Ok(Err(build_not_found_error(name)));
    };
    if let Some(Intent { action: Action::Create { placement: Some((id, _)), .. }, .. }) =
        decode(&entry)
    {
        return Ok(Err(IntentError::Refused(format!(
            "volume {name} is being activated on its hosts: retry when it is listed. If they are \
             gone for good, pass --id {id} --without-majority"
        ))));
    }
    let writes = vec![(entry.key.clone(), None)];
    context
        .committer
        .commit(Transaction { guards: vec![Guard::Equals(entry.key, entry.value)], writes })
        .await?;
    Ok(Ok(OperationReply::Done))
}
