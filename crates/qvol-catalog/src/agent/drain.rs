//! Empties a host, a few volumes at a time.
//!
//! Once the host has stored its draining flag, the flag rules: an intent that a restored store
//! brings back is dropped if the flag is clear, and a lost one is recorded again if it is set.
//! A host that is down cannot store the flag, so the drain sets it in the host's record instead.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use futures::{
    StreamExt,
    future::{join, join_all},
    stream,
};
use qvol_core::{
    CallError, HostCall, HostInfo, HostStatus, NodeId, ReplicaCondition, VolumeCall, VolumeId,
    VolumeLocation,
};

use super::{
    context::Context,
    intent::{record_error, reload_intent, remove_intent, replace_intent, report_outcome},
    io::{CALL_TIMEOUT, Failure},
};
use crate::{Guard, IntentError, StoreError, Transaction, records::*};

/// Matches the default of resyncs that a host admits at once.
const MAX_CONCURRENT_MOVE_COUNT: usize = 4;
const MAX_SURVEY_AGE: Duration = Duration::from_secs(10);
const MOVE_POLL_INTERVAL: Duration = Duration::from_millis(500);

pub(super) async fn drain_host(
    context: &Rc<Context>,
    intent: &Intent,
    host: &str,
    is_acknowledged: bool,
) -> Result<Option<Intent>, Failure> {
    let node = NodeId::from_name(host);
    if !is_acknowledged {
        ensure_current(context, intent).await?;
        if is_revoked(context, intent, node, true).await? {
            return remove_intent(context, intent, Err(build_revoked_error(host))).await;
        }
        // Otherwise the host's return, with a clear flag, would count as a revocation.
        if needs_renewal(context, intent) {
            let next =
                Intent { history: Some(context.syncer.state.borrow().history), ..intent.clone() };
            replace_intent(context, intent, Some(&next), Transaction::default()).await?;
            return Ok(Some(next));
        }
        if set_flag(context, intent, node, true).await? {
            let action = Action::Drain { host: host.into(), is_acknowledged: true };
            let next = Intent { action, last_error: None, ..intent.clone() };
            replace_intent(context, intent, Some(&next), Transaction::default()).await?;
            return Ok(Some(next));
        }
    }
    report_outcome(context, intent, Ok(None));
    // Only the reconciler moves volumes, so that the limit on moves holds.
    if !context.syncer.state.borrow().is_leader() {
        return Ok(None);
    }
    let status = context.io.get_host_status(node).await;
    let locations = match &status {
        Ok(_) if !is_acknowledged => return Ok(Some(intent.clone())),
        Ok(status) if status.host.is_draining => list_locations(status),
        Ok(_) => BTreeMap::new(),
        Err(_) if is_revoked(context, intent, node, true).await? => {
            return remove_intent(context, intent, Err(build_revoked_error(host))).await;
        }
        Err(_) => list_cached_locations(context, node).await?,
    };
    let awaits_return = !is_acknowledged && has_cached_flag(context, node).await?;
    let mut moves = stream::iter(locations.values())
        .map(|location| move_volume(context, intent, location, node, awaits_return))
        .buffer_unordered(MAX_CONCURRENT_MOVE_COUNT);
    let mut result = Ok(());
    while let Some(outcome) = moves.next().await {
        match outcome {
            Ok(()) | Err(Failure::Cluster(_)) => result = result.and(outcome),
            // The drain may have ended, so no further move starts.
            Err(error) => return Err(error),
        }
    }
    let cause = match (result, status) {
        (Err(Failure::Cluster(cause)), _) => cause,
        (Err(error), _) => return Err(error),
        (_, Ok(_)) if !locations.is_empty() => format!("host {host} is deleting its last replicas"),
        (_, Ok(status)) => match describe_kept_replica(&status).filter(|_| status.host.is_draining)
        {
            Some(cause) => cause,
            None => return remove_intent(context, intent, Ok(None)).await,
        },
        (_, Err(_)) => format!(
            "host {host} is a member of no volume, but is unreachable and may not know that it is drained"
        ),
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
pub(super) async fn list_diverged_volumes(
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

/// Whether a restore has brought `intent` back, after a later request changed the host's flag.
async fn is_revoked(
    context: &Context,
    intent: &Intent,
    node: NodeId,
    is_draining: bool,
) -> Result<bool, Failure> {
    let hosts = context.io.get_local_catalog().await?.hosts;
    Ok(is_restored(context, intent)
        && hosts.get(&node).is_some_and(|host| host.is_draining != is_draining))
}

async fn has_cached_flag(context: &Context, node: NodeId) -> Result<bool, Failure> {
    Ok(context.io.get_local_catalog().await?.hosts.get(&node).is_some_and(|host| host.is_draining))
}

fn is_restored(context: &Context, intent: &Intent) -> bool {
    intent.history.is_some_and(|history| history != context.syncer.state.borrow().history)
}

/// Whether `intent` is the drain of an absent host, and has outlasted the repair after a restore.
fn needs_renewal(context: &Context, intent: &Intent) -> bool {
    matches!(intent.action, Action::Drain { is_acknowledged: false, .. })
        && is_restored(context, intent)
        && context.syncer.state.borrow().is_repaired
}

fn build_revoked_error(host: &str) -> IntentError {
    IntentError::Refused(format!(
        "the store was restored during the request for host {host}: retry"
    ))
}

/// Returns whether the host has stored the flag. If it is down, sets the flag in its record, which
/// peers pass on without the store. When the host returns, it accepts a cleared flag, and corrects a set one.
async fn set_flag(
    context: &Rc<Context>,
    intent: &Intent,
    node: NodeId,
    is_draining: bool,
) -> Result<bool, Failure> {
    let io = &context.io;
    let set_flag = io.call_host(node, HostCall::SetDraining(is_draining));
    // A host whose disk hangs answers only this call, and would correct the record at once.
    let (result, liveness) =
        join(set_flag, io.call_host(node, HostCall::GetListing(String::new()))).await;
    if result.is_err()
        && liveness.is_err()
        && let Some(host) = io.get_local_catalog().await?.hosts.get(&node)
        && host.is_draining != is_draining
    {
        let host =
            HostInfo { is_draining, version: host.version.saturating_add(1), ..host.clone() };
        replace_intent(context, intent, Some(intent), build_host_update(&host)).await?;
        context.syncer.refresh().await?;
    }
    Ok(result.is_ok())
}

fn build_host_update(host: &HostInfo) -> Transaction {
    let writes = vec![(format!("{HOST_PREFIX}{}", host.name), Some(encode(host)))];
    Transaction { guards: Vec::new(), writes }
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

/// Returns once the volume has no member on `from`. `awaits_return` says that only the record of `from`
/// has the draining flag. The host clears that when it returns, and must then be asked to store it.
async fn move_volume(
    context: &Context,
    intent: &Intent,
    location: &VolumeLocation,
    from: NodeId,
    awaits_return: bool,
) -> Result<(), Failure> {
    let (mut to, mut tried_nodes) = (None, vec![from]);
    let mut has_started = false;
    loop {
        if !context.syncer.state.borrow().is_leader() || context.io.health.borrow().is_unavailable()
        {
            return Err(Failure::Cluster("the reconciler has lost its lease or the store".into()));
        }
        if needs_renewal(context, intent)
            || (awaits_return && !has_cached_flag(context, from).await?)
            || (has_started && is_move_cancelled(context, intent, location, from).await?)
        {
            return Err(StoreError::Conflict.into());
        }
        ensure_current(context, intent).await?;
        has_started = true;
        let result = context.io.call_volume(location, VolumeCall::Move { from, to }).await;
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

/// Whether a cancellation has aborted the move off `from`. The intent does not show that if a restore
/// has brought it back between two polls.
async fn is_move_cancelled(
    context: &Context,
    intent: &Intent,
    location: &VolumeLocation,
    from: NodeId,
) -> Result<bool, Failure> {
    if !matches!(intent.action, Action::Drain { is_acknowledged: true, .. })
        || is_voter_leaving(context, location, from).await != Some(false)
    {
        return Ok(false);
    }
    match context.io.get_host_status(from).await {
        Ok(status) => Ok(!status.host.is_draining),
        Err(_) => is_revoked(context, intent, from, true).await,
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
    context.surveyor.state.borrow().choose_next_host(
        &staying,
        excluded,
        &mut context.io.rng.borrow_mut(),
    )
}

pub(super) async fn cancel_drain(
    context: &Rc<Context>,
    intent: &Intent,
    host: &str,
    is_racing: bool,
    has_aborted_moves: bool,
) -> Result<Option<Intent>, Failure> {
    let node = NodeId::from_name(host);
    ensure_current(context, intent).await?;
    if is_revoked(context, intent, node, false).await? {
        return remove_intent(context, intent, Err(build_revoked_error(host))).await;
    }
    let is_acknowledged = set_flag(context, intent, node, false).await?;
    if !has_aborted_moves {
        let locations = match is_acknowledged {
            true => list_locations(&*context.io.get_host_status(node).await?),
            false => list_cached_locations(context, node).await?,
        };
        join_all(locations.values().map(|location| abort_move(context, location, node))).await;
    }
    if is_acknowledged && !is_racing {
        // The host may crash before it reports the cleared flag, and an older record would restore the drain.
        let record = context.io.get_host_status(node).await?.host;
        if record.is_draining {
            return Err(Failure::Cluster(format!("host {host} still reports its draining flag")));
        }
        replace_intent(context, intent, None, build_host_update(&record)).await?;
        report_outcome(context, intent, Ok(None));
        return Ok(None);
    }
    report_outcome(context, intent, Ok(None));
    if has_aborted_moves {
        return Err(Failure::Cluster(format!(
            "host {host} does not answer, and may still be draining"
        )));
    }
    if is_racing {
        context.io.sleep(2 * CALL_TIMEOUT).await;
    }
    let action =
        Action::CancelDrain { host: host.into(), is_racing: false, has_aborted_moves: !is_racing };
    let next = Intent { action, ..intent.clone() };
    replace_intent(context, intent, Some(&next), Transaction::default()).await?;
    Ok(Some(next))
}

/// Aborts the replacement of the volume's voter on `node`. One that cannot be aborted does no harm.
async fn abort_move(context: &Context, location: &VolumeLocation, node: NodeId) {
    if is_voter_leaving(context, location, node).await == Some(true) {
        let _ = context.io.call_volume(location, VolumeCall::AbortMove).await;
    }
}

/// Records a drain for each host that is draining and still holds volumes, but has no intent.
pub(super) async fn restore_drain_intents(
    context: &Rc<Context>,
    intents: &[Intent],
) -> Result<(), Failure> {
    let catalog = context.io.get_local_catalog().await?;
    for (node, host) in catalog.hosts.iter().filter(|(_, host)| host.is_draining) {
        let build_intent = |is_acknowledged| {
            context.build_intent(Action::Drain { host: host.name.clone(), is_acknowledged })
        };
        let key = build_intent(true).get_key();
        if !catalog.volumes.values().any(|location| location.nodes.contains(node))
            || intents.iter().any(|recorded| recorded.get_key() == key)
        {
            continue;
        }
        let intent = match context.io.get_host_status(*node).await {
            Ok(status) if !status.host.is_draining || list_locations(&status).is_empty() => {
                continue;
            }
            Ok(_) => build_intent(true),
            Err(_) => {
                // The cached flag may be older than the cancellation that removed the intent.
                context.syncer.refresh().await?;
                if context.io.get_local_catalog().await?.hosts.get(node) != Some(host) {
                    continue;
                }
                build_intent(false)
            }
        };
        let guards = vec![Guard::Equals(key.clone(), None)];
        let writes = vec![(key, Some(encode(&intent)))];
        context.committer.commit(Transaction { guards, writes }).await?;
    }
    Ok(())
}
