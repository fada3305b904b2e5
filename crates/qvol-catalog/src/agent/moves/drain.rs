//! Empties a host, a few volumes at a time.
//!
//! The policy alone says whether a host is draining. The intent only holds the work and its last error:
//! one that the policy contradicts is dropped, and a lost one is recorded again.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream};
use qvol_core::{
    CallError, CatalogCopy, HostStatus, NodeId, REPLICA_COUNT, ReplicaCondition, VolumeCall,
    VolumeId, VolumeLocation,
};

use crate::agent::{
    context::Context,
    intent::{record_error, reload_intent, remove_intent, replace_intent},
    io::Failure,
};
use crate::{Guard, IntentError, StoreError, Transaction, records::*};

/// Matches the default of resyncs that a host admits at once.
const MAX_CONCURRENT_MOVE_COUNT: usize = 4;
const MAX_SURVEY_AGE: Duration = Duration::from_secs(10);
const MOVE_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Refuses an unknown host, and a drain that leaves too few hosts for the volumes.
pub(in crate::agent) fn check_drain_change(
    catalog: &CatalogCopy,
    host: &str,
    is_draining: bool,
) -> Result<(), IntentError> {
    let node = NodeId::from_name(host);
    if !catalog.hosts.contains_key(&node) {
        return Err(IntentError::NotFound(format!("host {host} is unknown: see `qvol host list`")));
    }
    let others =
        catalog.hosts.keys().filter(|it| **it != node && !catalog.policy.is_draining(**it));
    let other_count = others.count();
    if is_draining && other_count < REPLICA_COUNT && has_listed_volume(catalog, node) {
        return Err(IntentError::Refused(format!(
            "the volumes on host {host} need {REPLICA_COUNT} other hosts that are not draining, \
             and there are {other_count}: add a host or cancel another drain"
        )));
    }
    Ok(())
}

fn has_listed_volume(catalog: &CatalogCopy, node: NodeId) -> bool {
    catalog.volumes.values().any(|location| location.nodes.contains(&node))
}

pub(in crate::agent) async fn run_drain_step(
    context: &Rc<Context>,
    intent: &Intent,
    host: &str,
) -> Result<Option<Intent>, Failure> {
    let node = NodeId::from_name(host);
    // The policy must be at least as new as the intent.
    context.syncer.refresh().await?;
    ensure_current(context, intent).await?;
    let catalog = context.io.get_local_catalog().await?;
    match (&intent.action, catalog.policy.is_draining(node)) {
        (Action::Drain { .. }, true) => return drain_host(context, intent, host).await,
        // Nothing but the replacement of its replicas is left of a removed host.
        (_, false) if !catalog.is_removed(node) => {
            let locations = match context.io.get_host_status(node).await {
                Ok(status) => list_locations(&status),
                Err(_) => list_cached_locations(context, node).await?,
            };
            join_all(locations.values().map(|location| abort_move(context, location, node))).await;
        }
        _ => {}
    }
    remove_intent(context, intent, Ok(None)).await
}

async fn drain_host(
    context: &Rc<Context>,
    intent: &Intent,
    host: &str,
) -> Result<Option<Intent>, Failure> {
    let node = NodeId::from_name(host);
    // Only the reconciler moves volumes, so that the limit on moves holds.
    if !context.syncer.state.borrow().is_leader() {
        return Ok(None);
    }
    let status = context.io.get_host_status(node).await;
    let locations = match &status {
        Ok(status) => list_locations(status),
        Err(_) => list_cached_locations(context, node).await?,
    };
    let has_ended = Cell::new(false);
    let mut moves = stream::iter(locations.values())
        .take_while(|_| std::future::ready(!has_ended.get()))
        .map(|location| move_volume(context, intent, location, node))
        .buffer_unordered(MAX_CONCURRENT_MOVE_COUNT);
    let mut result = Ok(());
    while let Some(outcome) = moves.next().await {
        match outcome {
            Ok(()) | Err(Failure::Cluster(_)) => result = result.and(outcome),
            // The drain may have ended, so no further move starts. The started ones abort themselves.
            Err(error) => {
                has_ended.set(true);
                result = Err(error);
            }
        }
    }
    let cause = match (result, status) {
        (Err(Failure::Cluster(cause)), _) => cause,
        (Err(error), _) => return Err(error),
        (_, Ok(_)) if !locations.is_empty() => format!("host {host} is deleting its last replicas"),
        (_, Ok(status)) => match describe_kept_replica(&status) {
            Some(cause) => cause,
            None => return remove_intent(context, intent, Ok(None)).await,
        },
        (_, Err(_)) => match list_diverged_volumes(context, host).await?.first() {
            Some(name) => format!("host {host} last reported a diverged replica of volume {name}"),
            None => return remove_intent(context, intent, Ok(None)).await,
        },
    };
    if intent.last_error.as_ref() != Some(&cause) {
        let next = Intent { last_error: Some(cause.clone()), ..intent.clone() };
        replace_intent(context, intent, Some(&next), Transaction::default()).await?;
    }
    Err(Failure::Cluster(cause))
}

/// Describes a replica of the host that is no member, and may hold the only copy of some data.
fn describe_kept_replica(status: &HostStatus) -> Option<String> {
    status.replicas.iter().find_map(|replica| {
        let config = replica.config.as_ref()?;
        let kind = match replica.condition {
            ReplicaCondition::Diverged => "diverged",
            _ => config.get_retained(replica.replica).map(|_| "retained")?,
        };
        Some(format!("host {} holds a {kind} replica of volume {}", status.host.name, config.name))
    })
}

/// Returns the volumes, other than deleted ones, of which the stored report of `host` lists a
/// diverged replica. Nothing else shows such a replica while its host is down.
pub(in crate::agent) async fn list_diverged_volumes(
    context: &Context,
    host: &str,
) -> Result<Vec<String>, StoreError> {
    let entry = context.io.get_entry(&format!("{STATUS_PREFIX}{host}")).await?;
    let mut names = Vec::new();
    for replica in
        entry.as_ref().and_then(decode::<HostReport>).into_iter().flat_map(|it| it.replicas)
    {
        if replica.state == ReplicaState::Diverged {
            let tombstone = context.io.get_entry(&get_tombstone_key(replica.record.volume)).await?;
            names.extend((!tombstone.as_ref().is_some_and(is_deletion)).then_some(replica.name));
        }
    }
    Ok(names)
}

/// Returns the volumes that the catalog lists on `node`, and those that serve without being listed.
async fn list_cached_locations(
    context: &Context,
    node: NodeId,
) -> Result<BTreeMap<VolumeId, VolumeLocation>, Failure> {
    let catalog = context.io.get_local_catalog().await?;
    let listed = BTreeSet::from_iter(catalog.volumes.values().map(|it| it.volume));
    let mut locations = BTreeMap::from_iter(
        catalog
            .volumes
            .values()
            .filter(|it| it.nodes.contains(&node))
            .map(|it| (it.volume, it.clone())),
    );
    let reported = context.surveyor.state.borrow().volumes.list_locations(node);
    let unlisted = reported.into_iter().filter(|it| !listed.contains(&it.volume));
    let serving =
        join_all(unlisted.map(async |it| context.io.is_serving(&it).await.then_some(it))).await;
    locations.extend(serving.into_iter().flatten().map(|it| (it.volume, it)));
    Ok(locations)
}

/// Returns the volumes that have a member on the host.
fn list_locations(status: &HostStatus) -> BTreeMap<VolumeId, VolumeLocation> {
    let configs = status.replicas.iter().filter_map(|replica| {
        replica.config.as_deref().filter(|config| config.has_member(replica.replica))
    });
    configs.map(|config| (config.volume, config.into())).collect()
}

/// Fails if `intent` was cancelled or has changed.
async fn ensure_current(context: &Context, intent: &Intent) -> Result<(), StoreError> {
    let is_current = reload_intent(context, intent).await?.as_ref() == Some(intent);
    is_current.then_some(()).ok_or(StoreError::Conflict)
}

/// Returns once the volume has no member on `from`.
async fn move_volume(
    context: &Context,
    intent: &Intent,
    location: &VolumeLocation,
    from: NodeId,
) -> Result<(), Failure> {
    let (mut to, mut tried_nodes) = (None, vec![from]);
    let mut has_started = false;
    loop {
        if !context.syncer.state.borrow().is_leader() || context.io.health.borrow().is_unavailable()
        {
            return Err(Failure::Cluster("the reconciler has lost its lease or the store".into()));
        }
        let current = ensure_current(context, intent).await;
        if current.is_err() {
            context.syncer.refresh().await?;
        }
        let catalog = context.io.get_local_catalog().await?;
        if !catalog.policy.is_draining(from) {
            // The cancellation may have aborted the move just before this task started it again.
            if has_started && !catalog.is_removed(from) {
                abort_move(context, location, from).await;
            }
            return Err(StoreError::Conflict.into());
        }
        current?;
        has_started = true;
        let result =
            context.io.call_volume(location, VolumeCall::Relocate { from, to, slot: None }).await;
        // A controller needs a timeout to rule out each dead host, and may prefer a dead rack.
        let needs_target = matches!(
            (&result, to.take()),
            (Err(CallError::Timeout), None) | (Err(CallError::Refused(_)), Some(_))
        );
        if needs_target
            && let Some(target) = choose_target(context, location, from, &tried_nodes).await
        {
            to = Some(target);
            tried_nodes.push(target);
            continue;
        }
        match result {
            Ok(status) if status.config.get_members().any(|member| member.node == from) => {}
            Ok(_) | Err(CallError::Deleted) => return Ok(()),
            Err(error) => {
                let error = Failure::Cluster(format!("volume {}: {error}", location.volume));
                record_error(context, intent, &error);
                return Err(error);
            }
        }
        context.io.sleep(MOVE_POLL_INTERVAL).await;
    }
}

/// Whether the volume's voter on `node` is being replaced. `None` means no such voter, or no answer.
async fn is_voter_leaving(
    context: &Context,
    location: &VolumeLocation,
    node: NodeId,
) -> Option<bool> {
    let config = context.io.call_volume(location, VolumeCall::GetStatus).await.ok()?.config;
    let voter = config.voters.iter().find(|voter| voter.node == node)?;
    Some(config.outgoing_voter == Some(voter.replica))
}

/// Returns a host that has answered a recent survey, for the replica on `from`. Returns `None` too
/// if the volume has no majority.
async fn choose_target(
    context: &Context,
    location: &VolumeLocation,
    from: NodeId,
    excluded: &[NodeId],
) -> Option<NodeId> {
    let status = context.io.call_volume(location, VolumeCall::GetStatus).await.ok()?;
    let mut staying = VolumeLocation::from(&*status.config).nodes;
    staying.retain(|node| *node != from);
    context.surveyor.survey_hosts(MAX_SURVEY_AGE).await.ok()?;
    context.surveyor.state.borrow_mut().choose_next_host(
        &staying,
        excluded,
        status.config.size_bytes,
        None,
        &mut context.io.rng.borrow_mut(),
    )
}

/// Aborts the replacement of the volume's voter on `node`. One that cannot be aborted does no harm.
async fn abort_move(context: &Context, location: &VolumeLocation, node: NodeId) {
    if is_voter_leaving(context, location, node).await == Some(true) {
        let _ = context.io.call_volume(location, VolumeCall::AbortMove).await;
    }
}

/// Records a drain for each host that is draining and still holds volumes, but has no intent.
pub(in crate::agent) async fn restore_drain_intents(
    context: &Rc<Context>,
    intents: &[Intent],
) -> Result<(), Failure> {
    let catalog = context.io.get_local_catalog().await?;
    for (node, host) in catalog.hosts.iter().filter(|(node, _)| catalog.policy.is_draining(**node))
    {
        let intent = context.build_intent(Action::Drain { host: host.name.clone() });
        let key = intent.get_key();
        if !has_listed_volume(&catalog, *node) || intents.iter().any(|it| it.get_key() == key) {
            continue;
        }
        let status = context.io.get_host_status(*node).await;
        if status.is_ok_and(|status| list_locations(&status).is_empty()) {
            continue;
        }
        let guards = vec![Guard::Equals(key.clone(), None)];
        let writes = vec![(key, Some(encode(&intent)))];
        context.committer.commit(Transaction { guards, writes }).await?;
    }
    Ok(())
}
