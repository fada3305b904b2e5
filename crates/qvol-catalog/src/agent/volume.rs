//! Resizes volumes. The replicas decide; the catalog records the result.

use std::rc::Rc;

use qvol_core::{CallError, VolumeCall, VolumeId, VolumeLocation};

use super::{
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
    if let Some(entry) = context.io.get_entry(&get_volume_key(name)).await?
        && let Some(stored) = decode::<VolumeRecord>(&entry)
        && stored.volume == record.volume
        && stored.version < record.version
    {
        let record = VolumeRecord { rivals: stored.rivals, ..record.clone() };
        transaction.writes.push((entry.key.clone(), Some(encode(&record))));
        transaction.guards.push(Guard::Equals(entry.key, entry.value));
    }
    replace_intent(context, intent, None, transaction).await
}

pub(super) async fn has_tombstone(context: &Context, volume: VolumeId) -> Result<bool, StoreError> {
    Ok(context.io.get_entry(&get_tombstone_key(volume)).await?.is_some())
}

pub(super) fn build_call_failure(error: &CallError) -> Failure {
    Failure::Cluster(match error {
        CallError::Timeout => "a majority of the volume's replicas does not answer".into(),
        _ => error.to_string(),
    })
}
