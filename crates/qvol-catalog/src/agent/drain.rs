//! Empties a host, a few volumes at a time.
//!
//! Once the host has stored its draining flag, the flag rules: an intent that a restored store
//! brings back is dropped if the flag is clear, and a lost one is recorded again if it is set.

use std::{collections::BTreeMap, rc::Rc, time::Duration};

use futures::{StreamExt, stream};
use qvol_core::{CallError, HostCall, HostStatus, NodeId, VolumeCall, VolumeId, VolumeLocation};

use super::{
    context::Context,
    intent::{record_error, reload_intent, remove_intent, replace_intent, report_outcome},
    io::{CALL_TIMEOUT, Failure},
};
use crate::{Guard, StoreError, Transaction, records::*};

/// Matches the default of resyncs that a host admits at once.
const MAX_CONCURRENT_MOVE_COUNT: usize = 4;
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
        if context.io.call_host(node, HostCall::SetDraining(true)).await.is_ok() {
            let action = Action::Drain { host: host.into(), is_acknowledged: true };
            let next = Intent { action, ..intent.clone() };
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
        Err(_) => {
            let volumes = context.io.get_local_catalog().await?.volumes;
            let held = volumes.values().filter(|location| location.nodes.contains(&node));
            held.map(|location| (location.volume, location.clone())).collect()
        }
    };
    let moves = stream::iter(locations.values())
        .map(|location| move_volume(context, intent, location, node))
        .buffer_unordered(MAX_CONCURRENT_MOVE_COUNT);
    moves.collect::<Vec<_>>().await.into_iter().collect::<Result<(), _>>()?;
    match status {
        Ok(_) if locations.is_empty() => remove_intent(context, intent, Ok(None)).await,
        Ok(_) => Err(Failure::Cluster(format!("host {host} is deleting its last replicas"))),
        Err(_) => Err(Failure::Cluster(format!(
            "host {host} has no volumes left, but is unreachable and may not know that it is drained"
        ))),
    }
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
    loop {
        if !context.syncer.state.borrow().is_leader() || context.io.health.borrow().is_unavailable()
        {
            return Err(Failure::Cluster("the reconciler has lost its lease or the store".into()));
        }
        ensure_current(context, intent).await?;
        match context.io.call_volume(location, VolumeCall::Move { from, to: None }).await {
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

pub(super) async fn cancel_drain(
    context: &Rc<Context>,
    intent: &Intent,
    host: &str,
    is_racing: bool,
) -> Result<Option<Intent>, Failure> {
    let node = NodeId::from_name(host);
    let to_failure = |error| Failure::Cluster(format!("host {host}: {error}"));
    ensure_current(context, intent).await?;
    context.io.call_host(node, HostCall::SetDraining(false)).await.map_err(to_failure)?;
    let status = context.io.get_host_status(node).await.map_err(to_failure)?;
    for replica in &status.replicas {
        if let Some(config) = replica.config.as_deref()
            && config.outgoing_voter == Some(replica.replica)
        {
            // A move that cannot be aborted finishes, which does no harm.
            let _ = context.io.call_volume(&config.into(), VolumeCall::AbortMove).await;
        }
    }
    if !is_racing {
        return remove_intent(context, intent, Ok(None)).await;
    }
    report_outcome(context, intent, Ok(None));
    context.io.sleep(2 * CALL_TIMEOUT).await;
    let action = Action::CancelDrain { host: host.into(), is_racing: false };
    let next = Intent { action, ..intent.clone() };
    replace_intent(context, intent, Some(&next), Transaction::default()).await?;
    Ok(Some(next))
}

/// Records a drain for each host that is draining and still holds volumes, but has no intent.
pub(super) async fn restore_drain_intents(
    context: &Rc<Context>,
    intents: &[Intent],
) -> Result<(), Failure> {
    let catalog = context.io.get_local_catalog().await?;
    for (node, host) in catalog.hosts.iter().filter(|(_, host)| host.is_draining) {
        let action = Action::Drain { host: host.name.clone(), is_acknowledged: true };
        let intent = context.build_intent(action);
        let key = intent.get_key();
        if catalog.volumes.values().any(|location| location.nodes.contains(node))
            && intents.iter().all(|recorded| recorded.get_key() != key)
            && context
                .io
                .get_host_status(*node)
                .await
                .is_ok_and(|status| status.host.is_draining && !list_locations(&status).is_empty())
        {
            let guards = vec![Guard::Equals(key.clone(), None)];
            context
                .committer
                .commit(Transaction { guards, writes: vec![(key, Some(encode(&intent)))] })
                .await?;
        }
    }
    Ok(())
}
