//! Changes the [`ClusterPolicy`] in the store, and keeps the store's copy and the node's merged.

use std::{rc::Rc, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use qvol_core::{
    BASE_FEATURE_LEVEL, CatalogCopy, ClusterPolicy, HostCall, NodeId, TenantId, TenantPolicy,
};

use super::{context::Context, io::Failure};
use crate::{Guard, IntentError, StoreRequest, Transaction, records::*};

/// How long a change waits for the hosts to take it. The others get it from their peers or the store.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(1);
/// Each change stores the whole policy, and etcd's quota counts the old ones. Once they exceed both
/// of these, the writer compacts the history before them, without waiting for the reconciler's timer.
const MAX_HISTORY_BYTES: usize = 4 << 20;
const MAX_HISTORY_POLICY_COUNT: usize = 64;

/// Commits `change` of the policy together with `transaction`, and then passes it to all hosts.
/// `change` gets the node's catalog and the store's history number.
pub(super) async fn update_policy(
    context: &Rc<Context>,
    transaction: Transaction,
    change: impl Fn(&mut ClusterPolicy, &CatalogCopy, u64) -> Result<(), IntentError>,
) -> Result<Result<(), IntentError>, Failure> {
    context.syncer.refresh().await?;
    // The token first, because the node's policy includes the stored one of at least that token.
    let token = context.syncer.state.borrow().policy_token.clone();
    let catalog = context.io.get_local_catalog().await?;
    let history = context.syncer.state.borrow().history;
    let mut policy = ClusterPolicy::clone(&catalog.policy);
    let result = change(&mut policy, &catalog, history)
        .and_then(|()| policy.check_growth(&catalog.policy).map_err(IntentError::Refused));
    if result.is_err() {
        return Ok(result);
    }
    write_policy(context, token, &policy, transaction).await?;
    let (io, policy) = (&context.io, Arc::new(policy));
    io.merge_policy(context.node, policy.clone()).await?;
    let publish = stream::iter(catalog.hosts.keys()).for_each_concurrent(None, async |node| {
        _ = io.call_host(*node, HostCall::MergePolicy(policy.clone())).await;
    });
    io.run_until(io.get_time() + PUBLICATION_TIMEOUT, publish).await;
    Ok(Ok(()))
}

/// Two removals that were each checked without the other could together take a majority.
pub(super) fn remove_host(
    policy: &mut ClusterPolicy,
    name: &str,
    generation: u32,
    removal_count: u64,
) -> Result<(), IntentError> {
    let node = NodeId::from_name(name);
    if policy.count_removals() != removal_count && !policy.is_banned(node, generation) {
        return Err(IntentError::Refused(format!(
            "another host was removed during the check of host {name}: retry"
        )));
    }
    policy.ban_host(node, generation);
    Ok(())
}

/// A repeat with the same `random_id`, as after a commit whose reply was lost, finds its own tenant.
pub(super) fn create_tenant(
    policy: &mut ClusterPolicy,
    name: &str,
    random_id: u64,
) -> Result<TenantId, IntentError> {
    let mut id = TenantId(random_id as u32 % TenantId::MAX.0 + 1);
    while policy.tenants.get(&id).is_some_and(|it| it.is_deleted || it.name != name) {
        id = TenantId(id.0 % TenantId::MAX.0 + 1);
    }
    if policy.find_tenant(name).is_some_and(|existing| existing != id) {
        return Err(IntentError::AlreadyExists(format!(
            "tenant {name} already exists: see `qvol tenant set`"
        )));
    }
    policy.tenants.entry(id).or_default().name = name.into();
    Ok(id)
}

pub(super) fn get_tenant(
    policy: &mut ClusterPolicy,
    id: TenantId,
) -> Result<&mut TenantPolicy, IntentError> {
    (policy.tenants.get_mut(&id).filter(|tenant| !tenant.is_deleted))
        .ok_or_else(|| IntentError::NotFound(format!("the tenant {id} was deleted")))
}

pub(super) fn finalize_upgrade(
    policy: &mut ClusterPolicy,
    catalog: &CatalogCopy,
    level: u32,
) -> Result<(), IntentError> {
    if let Some(host) = catalog.hosts.values().find(|host| host.feature_level < level) {
        return Err(IntentError::Refused(format!(
            "host {} has feature level {}, and the upgrade needs {level}: upgrade or remove it",
            host.name, host.feature_level
        )));
    }
    policy.cluster_version = policy.cluster_version.max(level);
    Ok(())
}

async fn write_policy(
    context: &Rc<Context>,
    token: Option<String>,
    policy: &ClusterPolicy,
    mut transaction: Transaction,
) -> Result<(), Failure> {
    let text = encode(policy);
    let previous = token.as_ref().and_then(|it| serde_json::from_str::<PolicyToken>(it).ok());
    let max_bytes = MAX_HISTORY_BYTES.max(MAX_HISTORY_POLICY_COUNT * text.len());
    let revision = context.syncer.state.borrow().revision;
    let (history_bytes, first_revision, compacted_revision) = match previous {
        Some(it) if it.history_bytes < max_bytes => (it.history_bytes, it.first_revision, None),
        previous => (0, revision, previous.map(|it| it.first_revision)),
    };
    let (id, history_bytes) = (context.io.generate_id(), history_bytes + text.len());
    let next_token = PolicyToken { id, history_bytes, first_revision };
    transaction.guards.push(Guard::Equals(POLICY_TOKEN_KEY.into(), token));
    transaction.writes.push((POLICY_TOKEN_KEY.into(), Some(encode(&next_token))));
    transaction.writes.push((POLICY_KEY.into(), Some(text)));
    context.committer.commit(transaction).await?;
    if let Some(revision) = compacted_revision {
        // The reconciler warns of a store that refuses compactions.
        context.spawn(async move |it| _ = it.io.execute(StoreRequest::Compact(revision)).await);
    }
    Ok(())
}

/// Writes the decisions that the nodes know and the store lacks, as after a wipe or a restore. A new
/// cluster, or one from a release before 0.3.0, gets the highest version that all its hosts have.
pub(super) async fn restore_policy(context: &Rc<Context>) -> Result<(), Failure> {
    let (token, stored, is_repaired) = {
        let state = context.syncer.state.borrow();
        (state.policy_token.clone(), state.stored_policy.clone(), state.is_repaired)
    };
    let catalog = context.io.get_local_catalog().await?;
    let mut policy = ClusterPolicy::clone(&catalog.policy);
    if policy.cluster_version == 0 && is_repaired {
        policy.cluster_version = catalog.get_min_feature_level().max(BASE_FEATURE_LEVEL);
    }
    if policy != *stored {
        write_policy(context, token, &policy, Transaction::default()).await?;
        context.syncer.refresh().await?;
    }
    Ok(())
}
