//! Tells this host's disks which of their deletions the store has recorded.
//!
//! This only reads. The node that ran the delete frees the name, or else the reconciler does, from the
//! report of a host that still has the tombstone.

use std::{collections::BTreeSet, rc::Rc, time::Duration};

use qvol_core::{HostCall, Reply, VolumeId};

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
        if io.health.borrow().consecutive_failure_count == 0
            && let Err(error) = confirm_deletions(context).await
        {
            tracing::debug!(%error, "checking the store's deletions failed and will be retried");
        }
    }
}

async fn confirm_deletions(context: &Context) -> Result<(), Failure> {
    let mut next_volume = Some(VolumeId::default());
    // A repair may still list a volume from an old report.
    while let Some(first_volume) = next_volume.filter(|_| context.syncer.state.borrow().is_repaired)
    {
        let call = HostCall::ListUnrecordedDeletions { first_volume };
        let Reply::Deletions(deletions) = context.io.call_host(context.node, call).await? else {
            return Err(build_reply_error().into());
        };
        next_volume = deletions.last().and_then(|(it, _)| it.0.checked_add(1)).map(VolumeId);
        let mut recorded = Vec::new();
        for page in deletions.chunks(MAX_OPERATION_COUNT / 2) {
            let keys =
                page.iter().flat_map(|(_, name)| [get_volume_key(name), get_create_key(name)]);
            let request = StoreRequest::Get(BTreeSet::from_iter(keys).into_iter().collect());
            let entries = context.io.execute(request).await?.entries;
            let stored = BTreeSet::from_iter(entries.iter().flat_map(list_named_volumes));
            recorded.extend(page.iter().map(|(it, _)| *it).filter(|it| !stored.contains(it)));
        }
        if !recorded.is_empty() {
            context
                .io
                .call_host(context.node, HostCall::ConfirmRecordedDeletions(recorded))
                .await?;
        }
    }
    Ok(())
}

/// Returns the volumes that a record or a create intent holds a name for.
fn list_named_volumes(entry: &Entry) -> Vec<VolumeId> {
    if entry.key.starts_with(INTENT_PREFIX) {
        return Vec::from_iter(decode::<Intent>(entry).and_then(|it| it.to_pending(None).volume));
    }
    let Some(record) = decode::<VolumeRecord>(entry) else { return Vec::new() };
    record.duplicates.iter().map(|it| it.volume).chain([record.volume]).collect()
}
