//! Tells this host's disks which of their deletions the store has recorded.
//!
//! This only reads. The node that ran the delete frees the name, or else the reconciler does, from the
//! report of a host that still has the tombstone.

use std::{collections::BTreeSet, rc::Rc, time::Duration};

use qvol_core::{HostCall, NameKind, Reply, VolumeId};

use crate::{
    Entry, MAX_OPERATION_COUNT, StoreRequest,
    agent::{
        context::Context,
        io::{Failure, build_reply_error},
    },
    records::*,
};

/// Under churn, each host reads the store this often.
const SETTLEMENT_INTERVAL: Duration = Duration::from_secs(5);

pub async fn run_settlement(context: &Rc<Context>) {
    let io = &context.io;
    loop {
        io.sleep(SETTLEMENT_INTERVAL).await;
        context.surveyor.state.borrow_mut().volumes.forget_unreported(io.get_time());
        if let Err(error) = confirm_deletions(context).await {
            tracing::debug!(%error, "checking the store's deletions failed and will be retried");
        }
    }
}

async fn confirm_deletions(context: &Context) -> Result<(), Failure> {
    let mut next_volume = Some(VolumeId::default());
    while let Some(first_volume) = next_volume {
        let call = HostCall::ListUnrecordedDeletions { first_volume };
        let Reply::Deletions(deletions) = context.io.call_host(context.node, call).await? else {
            return Err(build_reply_error().into());
        };
        next_volume = deletions.last().and_then(|(it, _)| it.0.checked_add(1)).map(VolumeId);
        // A repair may still list a volume from an old report.
        let can_read_store = context.syncer.state.borrow().is_repaired
            && context.io.health.borrow().consecutive_failure_count == 0;
        let recorded = match can_read_store {
            true => list_absent_from_store(context, &deletions).await?,
            false => list_unlisted_generated(context, &deletions).await?,
        };
        if !recorded.is_empty() {
            context
                .io
                .call_host(context.node, HostCall::ConfirmRecordedDeletions(recorded))
                .await?;
        }
    }
    Ok(())
}

async fn list_absent_from_store(
    context: &Context,
    deletions: &[(VolumeId, String)],
) -> Result<Vec<VolumeId>, Failure> {
    let mut absent = Vec::new();
    for page in deletions.chunks(MAX_OPERATION_COUNT / 2) {
        let keys = page.iter().flat_map(|(_, name)| [get_volume_key(name), get_create_key(name)]);
        let request = StoreRequest::Get(BTreeSet::from_iter(keys).into_iter().collect());
        let entries = context.io.execute(request).await?.entries;
        let stored = BTreeSet::from_iter(entries.iter().flat_map(list_named_volumes));
        absent.extend(page.iter().map(|(it, _)| *it).filter(|it| !stored.contains(it)));
    }
    Ok(absent)
}

/// Returns the deletions with a generated name that the cached catalog lacks. Only those volumes can be
/// created during an outage, so the others are bounded. Nobody can want such a name again, and
/// [`super::stale_listings`] removes a record that the cache has missed.
async fn list_unlisted_generated(
    context: &Context,
    deletions: &[(VolumeId, String)],
) -> Result<Vec<VolumeId>, Failure> {
    let listed = context.io.get_local_catalog().await?.volumes;
    let is_unlisted = |name| NameKind::Generated.matches_name(name) && !listed.contains_key(name);
    Ok(deletions.iter().filter(|(_, name)| is_unlisted(name.as_str())).map(|(it, _)| *it).collect())
}

/// Returns the volumes that a record or a create intent holds a name for.
fn list_named_volumes(entry: &Entry) -> Vec<VolumeId> {
    if entry.key.starts_with(INTENT_PREFIX) {
        return Vec::from_iter(decode::<Intent>(entry).and_then(|it| it.to_pending(None).volume));
    }
    let Some(record) = decode::<VolumeRecord>(entry) else { return Vec::new() };
    record.duplicates.iter().map(|it| it.volume).chain([record.volume]).collect()
}
