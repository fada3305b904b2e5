//! The two steps of a create: choose pending replicas, then activate exactly those.

use std::{rc::Rc, time::Duration};

use futures::future::{join, join_all};
use qvol_core::{
    CallError, HostCall, MAX_PREDECESSOR_COUNT, Member, NodeId, Reply, VolumeCall, VolumeConfig,
    VolumeId, VolumeLocation, flow::Backoff,
};

use super::{
    context::{Context, Outcome},
    follow::may_take_name,
    intent::{is_first_attempt, reload_intent, remove_intent, replace_intent, report_outcome},
    io::{Failure, build_reply_error},
    survey::{Surveyor, get_required_bytes},
    surveyed_hosts::{check_surveyed_hosts, may_store_lack_names},
    volume::{finish_intent, is_deleted_or_abandoned},
};
use crate::{Guard, IntentError, StoreError, Transaction, VolumeSpec, records::*};

pub(super) fn build_exists_error(name: &str) -> IntentError {
    IntentError::AlreadyExists(format!(
        "volume {name} already exists or is being created: choose another name, or delete it first"
    ))
}

pub(super) fn build_reserved_error(name: &str, volume: VolumeId) -> IntentError {
    IntentError::AlreadyExists(format!(
        "the name {name} is reserved for volume {volume}, which was deleted without a majority and \
         exists again if its hosts return: choose another name. Once they answer without a replica, \
         `qvol volume delete {name}` frees it"
    ))
}

/// The outcome of `intent`, given that `record` has its name.
pub(super) fn get_outcome(intent: &Intent, name: &str, record: &VolumeRecord) -> Outcome {
    if record.is_abandoned {
        return Err(build_reserved_error(name, record.volume));
    }
    let is_own = intent.get_volume_range(name).contains(&record.volume);
    is_own.then(|| Some(record.get_location())).ok_or_else(|| build_exists_error(name))
}

/// Returns the volume that the hosts have under `name`, whatever the store says. Fails while the
/// store is being repaired and too many hosts are missing to tell.
pub(super) async fn find_existing_volume(
    context: &Rc<Context>,
    name: &str,
) -> Result<Option<VolumeRecord>, Failure> {
    context.survey_recently().await?;
    let records =
        Vec::from_iter(context.surveyor.state.borrow().volumes.find_volumes(name).cloned());
    for record in records {
        let has_lost_host =
            record.nodes.iter().any(|it| context.surveyor.state.borrow().is_unreachable(*it));
        let tombstone = context.io.get_entry(&get_tombstone_key(record.volume)).await?;
        if tombstone.as_ref().is_some_and(is_deletion) {
            context.surveyor.state.borrow_mut().volumes.mark_deleted(record.volume);
        } else if !has_lost_host
            || may_take_name(context, name, &record).await
            || may_store_lack_names(context).await?
        {
            return Ok(Some(record));
        }
    }
    // A volume starts with two active replicas, so one missing host hides none.
    let survey = context.surveyor.state.borrow();
    let is_repaired = context.syncer.state.borrow().is_repaired;
    match survey.count_missing_hosts() {
        Some(count) if is_repaired || (count <= 1 && !survey.may_be_activating(..)) => Ok(None),
        _ => Err(Failure::Cluster(
            "the store is new or restored, and its repair is waiting for some hosts".into(),
        )),
    }
}

pub(super) async fn place_volume(
    context: &Rc<Context>,
    intent: &Intent,
    spec: &VolumeSpec,
) -> Result<Option<Intent>, Failure> {
    let history = context.syncer.state.borrow().history;
    // A restored store can hold an intent that was placed, finished, or even finished and deleted.
    if !is_first_attempt(context, intent) {
        context.surveyor.survey_hosts(Duration::ZERO).await?;
        if context.surveyor.state.borrow().may_be_activating(intent.get_volume_range(&spec.name)) {
            return Err(Failure::Cluster("an earlier attempt still has pending replicas".into()));
        }
    }
    if let Some(record) = find_existing_volume(context, &spec.name).await? {
        if intent.get_volume_range(&spec.name).contains(&record.volume)
            && reload_intent(context, intent).await?.as_ref() != Some(intent)
        {
            return Err(StoreError::Conflict.into());
        }
        return remove_intent(context, intent, get_outcome(intent, &spec.name, &record)).await;
    }
    if context.surveyor.state.borrow().volumes.has_deleted_in(intent.get_volume_range(&spec.name)) {
        return remove_intent(context, intent, Err(build_deleted_error(&spec.name))).await;
    }
    // A cancellation leaves no trace outside the store.
    if intent.history.is_some_and(|recorded| recorded != history) {
        let message = format!(
            "the store was restored, and volume {} may have been cancelled or deleted since: create it again",
            spec.name
        );
        return remove_intent(context, intent, Err(IntentError::Refused(message))).await;
    }

    // A name that contains its volume's id is unique without the store.
    if qvol_core::validate_chosen_name(&spec.name).is_ok() {
        check_surveyed_hosts(context).await?;
    }

    // A failed attempt would start another survey, whose late hosts would fail further attempts.
    context.surveyor.wait_for_late_hosts(spec).await;

    // Only the caller can give an image another holder. A shortage of hosts ends by itself.
    if spec.image.is_some() && !is_first_attempt(context, intent) {
        let placement = context.surveyor.state.borrow().check_placement(spec);
        if let Some(cause) = placement.err().filter(|it| it.contains(crate::IMAGE_REQUIREMENT)) {
            let message = format!("cannot place clone {}: {cause}. Clone it again", spec.name);
            return remove_intent(context, intent, Err(IntentError::Refused(message))).await;
        }
    }

    let (first, last) = intent.get_volume_range(&spec.name).into_inner();
    let volume = VolumeId(context.io.rng.borrow_mut().u64(first.0..=last.0));
    let creation = create_pending_replicas(context, &context.surveyor, spec, volume);
    let (members, predecessors) = join(creation, read_predecessors(context, &spec.name)).await;
    let members = members?;
    let nodes: Vec<_> = members.iter().map(|member| member.node).collect();
    let predecessors =
        predecessors.inspect_err(|_| discard_pending_replicas(context, volume, nodes.clone()))?;
    let action = Action::Create { spec: spec.clone(), placement: Some((volume, members)) };
    // This becomes the volume's creation time. A restored intent is placed again, as a newer volume.
    let unix_time = intent.unix_time.max(context.io.get_unix_time());
    let placed = Intent { action, unix_time, predecessors, ..intent.clone() };
    let mut backoff = Backoff::default();
    let mut may_have_landed = false;
    while context.syncer.state.borrow().history == history {
        let guards = vec![Guard::Equals(get_volume_key(&spec.name), None)];
        let transaction = Transaction { guards, writes: Vec::new() };
        let Err(error) = replace_intent(context, intent, Some(&placed), transaction).await else {
            return Ok(Some(placed));
        };
        may_have_landed |= error != StoreError::Conflict;
        let keys = [intent.get_key(), get_volume_key(&spec.name)];
        if let Ok((_, [stored, entry])) = context.io.get_entries([&keys[0], &keys[1]]).await {
            let stored = stored.as_ref().and_then(decode::<Intent>);
            if stored.as_ref() == Some(&placed) {
                return Ok(stored);
            }
            let record = entry.as_ref().and_then(decode::<VolumeRecord>);
            if stored.as_ref() != Some(intent) || entry.is_some() {
                // Another node may be activating these very replicas, even if a restore hides that.
                if !may_have_landed {
                    discard_pending_replicas(context, volume, nodes);
                }
                if stored.as_ref() != Some(intent) {
                    return Err(error.into());
                }
                let outcome = record.map(|record| get_outcome(intent, &spec.name, &record));
                let outcome = outcome.unwrap_or_else(|| Err(build_exists_error(&spec.name)));
                return remove_intent(context, intent, outcome).await;
            }
        }
        context.io.wait_for_retry(&mut backoff).await;
    }
    Err(StoreError::Conflict.into())
}

/// Returns the most recently deleted volumes whose name had the hash of `name`.
async fn read_predecessors(context: &Context, name: &str) -> Result<Vec<VolumeId>, StoreError> {
    let mut prefix = get_tombstone_key(*get_name_range(name).start());
    // Each hexadecimal digit after the hash has 4 bits.
    prefix.truncate(prefix.len() - VolumeId::NAME_HASH_SHIFT as usize / 4);
    let entries = context.reader.read_prefix(prefix).await?;
    let mut deletions =
        Vec::from_iter(entries.into_iter().filter(is_deletion).filter_map(|entry| {
            Some((entry.revision, entry.key[DELETED_PREFIX.len()..].parse::<VolumeId>().ok()?))
        }));
    deletions.sort_unstable();
    Ok(deletions.iter().rev().take(MAX_PREDECESSOR_COUNT).map(|(_, volume)| *volume).collect())
}

pub(super) async fn create_pending_replicas(
    context: &Rc<Context>,
    surveyor: &Surveyor,
    spec: &VolumeSpec,
    volume: VolumeId,
) -> Result<Vec<Member>, Failure> {
    let nodes = surveyor.state.borrow_mut().choose_hosts(spec, &mut context.io.rng.borrow_mut());
    let nodes = nodes.map_err(Failure::Cluster)?;
    let required_bytes = get_required_bytes(spec.size_bytes);
    let create_replica = async |&node: &NodeId| {
        let error = match context
            .io
            .call_host(
                node,
                HostCall::CreateReplica {
                    volume,
                    required_bytes,
                    is_learner: false,
                    image: spec.image.clone(),
                },
            )
            .await
        {
            Ok(Reply::Replica(member)) => {
                surveyor.state.borrow_mut().record_new_replica(node, context.io.get_time());
                return Ok(member);
            }
            Ok(_) => build_reply_error(),
            Err(error) => error,
        };
        if matches!(error, CallError::Refused(_)) {
            surveyor.state.borrow_mut().record_refusal(node, context.io.get_time());
        }
        if !matches!(error, CallError::Busy(_)) {
            surveyor.state.borrow_mut().exclude_host(node);
        }
        Err(Failure::Cluster(format!("a host did not create its replica: {error}")))
    };
    let members: Result<_, _> =
        join_all(nodes.iter().map(create_replica)).await.into_iter().collect();
    members.inspect_err(|_| discard_pending_replicas(context, volume, nodes))
}

/// A host that misses this deletes its pending replica after an hour.
fn discard_pending_replicas(context: &Rc<Context>, volume: VolumeId, nodes: Vec<NodeId>) {
    context.spawn(async move |context| {
        let discard = |node| context.io.call_host(node, HostCall::DiscardPendingReplica(volume));
        join_all(nodes.into_iter().map(discard)).await;
    });
}

/// Returns another volume that has `name`. `None` means that `volume` may be activated.
///
/// A restore lets two intents for one name pass the store's guards. Each makes its pending replicas
/// before it asks the hosts, so at least one sees the other, and waits for it or discards it.
async fn find_other_volume(
    context: &Rc<Context>,
    name: &str,
    volume: VolumeId,
) -> Result<Option<VolumeRecord>, Failure> {
    if context.prober.is_sole_holder(name, volume).await
        && context.syncer.state.borrow().is_repaired
        && context.surveyor.state.borrow().volumes.find_volumes(name).next().is_none()
    {
        return Ok(None);
    }
    context.surveyor.survey_hosts(Duration::ZERO).await?;
    if context
        .surveyor
        .state
        .borrow()
        .volumes
        .find_volumes(name)
        .any(|record| record.volume == volume)
    {
        return Ok(None);
    }
    if let Some(record) = find_existing_volume(context, name).await? {
        return Ok(Some(record));
    }
    let mut others = context.surveyor.state.borrow().list_pending_replicas(get_name_range(name));
    others.retain(|(_, other)| *other != volume);
    if others.is_empty() {
        return Ok(None);
    }
    for (node, other) in others {
        if !context.surveyor.state.borrow().may_be_activating(other..=other) {
            discard_pending_replicas(context, other, vec![node]);
        }
    }
    Err(Failure::Cluster("another attempt to create this name has pending replicas".into()))
}

pub(super) fn build_first_config(
    spec: &VolumeSpec,
    name: String,
    volume: VolumeId,
    members: &[Member],
) -> VolumeConfig {
    let mut config = VolumeConfig::new(volume, name, spec.size_bytes, members.to_vec());
    let is_named = |it: &&Member| spec.nodes.iter().any(|name| NodeId::from_name(name) == it.node);
    config.image = spec.image.clone();
    config.tenant = spec.tenant;
    config.pinned_replicas = members.iter().filter(is_named).map(|it| it.replica).collect();
    config
}

/// Returns how many voters of `config` answered that their replica does not exist.
pub(super) async fn activate_replicas(context: &Context, config: &VolumeConfig) -> usize {
    let activate = |member: &Member| {
        context.io.call_host(member.node, HostCall::ActivateVolume(Box::new(config.clone())))
    };
    let results = join_all(config.voters.iter().map(activate)).await;
    results.iter().filter(|result| **result == Err(CallError::NotFound)).count()
}

pub(super) async fn activate_volume(
    context: &Rc<Context>,
    intent: &Intent,
    spec: &VolumeSpec,
    volume: VolumeId,
    members: &[Member],
) -> Result<Option<Intent>, Failure> {
    if let Some(other) = find_other_volume(context, &spec.name, volume).await?
        && other.volume != volume
    {
        remove_intent(context, intent, get_outcome(intent, &spec.name, &other)).await?;
        let nodes = members.iter().map(|member| member.node).collect();
        discard_pending_replicas(context, volume, nodes);
        return Ok(None);
    }
    let mut config = build_first_config(spec, spec.name.clone(), volume, members);
    config.created_unix_time = intent.unix_time;
    config.predecessors = intent.predecessors.clone();
    if let Some(id) = spec.import_marker {
        config.add_import_marker(id);
    }
    let missing_count = activate_replicas(context, &config).await;
    let location = VolumeLocation::from(&config);
    let record = match context.io.call_volume(&location, VolumeCall::GetStatus).await {
        Ok(status) => VolumeRecord::from(&*status.config),
        Err(CallError::Deleted) => {
            return remove_intent(context, intent, Err(build_deleted_error(&spec.name))).await;
        }
        Err(_) if is_deleted_or_abandoned(context, &spec.name, volume).await? => {
            return remove_intent(context, intent, Err(build_deleted_error(&spec.name))).await;
        }
        // The replicas expired or were wiped before they started, or the volume has moved on.
        Err(_) if missing_count * 2 > members.len() => {
            let record = find_existing_volume(context, &spec.name).await?;
            if record.is_some() || missing_count < members.len() {
                // What is left may be the last copy of data, so it keeps the name.
                let message = format!(
                    "volume {} lost most of its replicas: see `qvol volume show`, and recover it",
                    spec.name
                );
                return remove_intent(context, intent, Err(IntentError::Refused(message))).await;
            }
            let action = Action::Create { spec: spec.clone(), placement: None };
            let unplaced = Intent { action, ..intent.clone() };
            replace_intent(context, intent, Some(&unplaced), Transaction::default()).await?;
            return Ok(Some(unplaced));
        }
        Err(error) => return Err(Failure::Cluster(format!("the volume has not started: {error}"))),
    };

    let key = get_volume_key(&spec.name);
    let guards =
        vec![Guard::Equals(key.clone(), None), Guard::Equals(get_tombstone_key(volume), None)];
    let transaction = Transaction { guards, writes: vec![(key, Some(encode(&record)))] };
    let result = match replace_intent(context, intent, None, transaction).await {
        // The reconciler wrote the record first, or the volume is deleted already.
        Err(StoreError::Conflict) => finish_intent(context, intent, &spec.name, &record).await,
        result => result,
    };
    // The volume is writable even if the store has just failed.
    report_outcome(context, intent, Ok(Some(record.get_location())));
    Ok(result.map(|()| None)?)
}

pub(super) fn build_deleted_error(name: &str) -> IntentError {
    IntentError::NotFound(format!("volume {name} was created and has been deleted since"))
}
