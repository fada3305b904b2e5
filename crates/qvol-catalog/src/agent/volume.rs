//! Resizes and deletes volumes. The replicas decide; the catalog records the result.

use std::{rc::Rc, time::Duration};

use futures::future::join_all;
use qvol_core::{CallError, VolumeCall, VolumeId, VolumeLocation};

use super::{
    commit::commit,
    context::{Context, Failure},
    intent::{remove_intent, replace_intent, report_outcome},
    survey::survey_hosts,
};
use crate::{Guard, IntentError, StoreError, Transaction, records::*};

pub(super) fn build_not_found_error(name: &str) -> IntentError {
    IntentError::NotFound(format!("volume {name} does not exist: see `qvol volume list`"))
}

pub(super) async fn resize_volume(
    context: &Rc<Context>,
    intent: &Intent,
    name: &str,
    location: &VolumeLocation,
    size_bytes: u64,
) -> Result<Option<Intent>, Failure> {
    let error = match context.call_volume(location, VolumeCall::Resize { size_bytes }).await {
        Ok(status) => {
            let result = finish_intent(context, intent, name, &(&*status.config).into()).await;
            report_outcome(context, intent, Ok(None));
            return Ok(result.map(|()| None)?);
        }
        Err(CallError::Deleted) => build_not_found_error(name),
        Err(CallError::Refused(cause)) => IntentError::Refused(cause),
        Err(_) if has_tombstone(context, location.volume).await? => build_not_found_error(name),
        Err(error) => return Err(build_call_failure(&error)),
    };
    remove_intent(context, intent, Err(error)).await
}

/// Removes `intent`, and writes `record` if the catalog has an older one of the same volume.
pub(super) async fn finish_intent(
    context: &Rc<Context>,
    intent: &Intent,
    name: &str,
    record: &VolumeRecord,
) -> Result<(), StoreError> {
    let mut transaction = Transaction::default();
    if let Some(entry) = context.get_entry(&get_volume_key(name)).await?
        && let Some(stored) = decode::<VolumeRecord>(&entry)
        && stored.volume == record.volume
        && stored.stamp < record.stamp
    {
        transaction.writes.push((entry.key.clone(), Some(encode(record))));
        transaction.guards.push(Guard::Equals(entry.key, entry.value));
    }
    replace_intent(context, intent, None, transaction).await
}

pub(super) async fn delete_volume(
    context: &Rc<Context>,
    intent: &Intent,
    name: &str,
    location: &VolumeLocation,
) -> Result<Option<Intent>, Failure> {
    match context.call_volume(location, VolumeCall::Delete { force: true }).await {
        Ok(_) | Err(CallError::Deleted) => {}
        Err(_) if has_no_replica(context, location).await? => {}
        Err(error) => return Err(build_call_failure(&error)),
    }
    let transaction = plan_deletion(context, name, location.volume).await?;
    let result = replace_intent(context, intent, None, transaction).await;
    report_outcome(context, intent, Ok(None));
    Ok(result.map(|()| None)?)
}

/// Records that `volume` is deleted, and frees `name` if it still has it.
pub(super) async fn record_deletion(
    context: &Rc<Context>,
    name: &str,
    volume: VolumeId,
) -> Result<(), StoreError> {
    commit(context, plan_deletion(context, name, volume).await?).await
}

async fn plan_deletion(
    context: &Context,
    name: &str,
    volume: VolumeId,
) -> Result<Transaction, StoreError> {
    context.survey.borrow_mut().volumes.mark_deleted(volume);
    let key = get_volume_key(name);
    let entry = context.get_entry(&key).await?;
    let mut writes = vec![build_tombstone(volume, name)];
    if entry.as_ref().and_then(decode::<VolumeRecord>).is_some_and(|stored| stored.volume == volume)
    {
        writes.push((key.clone(), None));
    }
    Ok(Transaction {
        guards: vec![Guard::Equals(key, entry.and_then(|entry| entry.value))],
        writes,
    })
}

async fn has_tombstone(context: &Context, volume: VolumeId) -> Result<bool, StoreError> {
    Ok(context.get_entry(&get_tombstone_key(volume)).await?.is_some())
}

/// Whether every host that is known to have held the volume answers, and holds no replica of it.
async fn has_no_replica(context: &Rc<Context>, location: &VolumeLocation) -> Result<bool, Failure> {
    survey_hosts(context, Duration::from_secs(10)).await?;
    let mut nodes = location.nodes.clone();
    nodes.extend(context.survey.borrow().volumes.list_nodes(location.volume));
    let statuses = join_all(nodes.into_iter().map(|node| context.get_host_status(node))).await;
    Ok(statuses.into_iter().all(|status| {
        status.is_ok_and(|status| status.replicas.iter().all(|held| held.volume != location.volume))
    }))
}

fn build_call_failure(error: &CallError) -> Failure {
    Failure::Cluster(match error {
        CallError::Timeout => "a majority of the volume's replicas does not answer".into(),
        _ => error.to_string(),
    })
}
