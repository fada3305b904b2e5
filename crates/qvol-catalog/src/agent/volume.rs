//! Resizes volumes. The replicas decide; the catalog records the result.

use std::rc::Rc;

use qvol_core::{CallError, VolumeCall, VolumeId, VolumeLocation};

use super::{
    abandonment::is_gone,
    context::Context,
    intent::{remove_intent, replace_intent, report_outcome},
    io::Failure,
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
    let error = match context.io.call_volume(location, VolumeCall::Resize { size_bytes }).await {
        Ok(status) => {
            let result = finish_intent(context, intent, name, &(&*status.config).into()).await;
            report_outcome(context, intent, Ok(None));
            return Ok(result.map(|()| None)?);
        }
        Err(CallError::Deleted) => {
            context.surveyor.state.borrow_mut().volumes.mark_deleted(location.volume);
            build_not_found_error(name)
        }
        Err(CallError::Refused(cause)) => IntentError::Refused(cause),
        Err(_) if is_deleted_or_abandoned(context, name, location.volume).await? => {
            build_not_found_error(name)
        }
        Err(_) if is_forgotten(context, name, location).await? => build_not_found_error(name),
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
    if let Some(entry) = context.io.get_entry(&get_volume_key(name)).await?
        && let Some(stored) = decode::<VolumeRecord>(&entry)
        && stored.volume == record.volume
        && stored.version < record.version
    {
        transaction.writes.push((entry.key.clone(), Some(encode(&stored.merge_config(record)))));
        transaction.guards.push(Guard::Equals(entry.key, entry.value));
    }
    replace_intent(context, intent, None, transaction).await
}

pub(super) async fn is_deleted_or_abandoned(
    context: &Context,
    name: &str,
    volume: VolumeId,
) -> Result<bool, StoreError> {
    let (_, [tombstone, entry]) =
        context.io.get_entries([&get_tombstone_key(volume), &get_volume_key(name)]).await?;
    let record = entry.as_ref().and_then(decode::<VolumeRecord>);
    Ok(tombstone.is_some() || record.is_some_and(|it| it.volume == volume && it.is_abandoned))
}

pub(super) fn build_call_failure(error: &CallError) -> Failure {
    Failure::Cluster(match error {
        CallError::Timeout => "a majority of the volume's replicas does not answer".into(),
        _ => error.to_string(),
    })
}

/// A restored store can hold the intent of a volume whose deletion nobody remembers.
async fn is_forgotten(
    context: &Rc<Context>,
    name: &str,
    location: &VolumeLocation,
) -> Result<bool, Failure> {
    Ok(is_gone(context, name, location).await?
        && context.surveyor.state.borrow().may_have_forgotten_deletions)
}
