//! Deletes volumes. The replicas decide; the catalog records the result.

use std::{rc::Rc, time::Duration};

use qvol_core::{
    Call, CallError, Command, CommandAction, CommandId, CommandOutcome, DeleteCondition, LogIndex,
    Reply, VolumeCall, VolumeId, VolumeLocation,
};

use super::{
    abandonment::{is_gone, release_name},
    context::Context,
    intent::{remove_intent, replace_intent, report_outcome},
    io::{CALL_TIMEOUT, Failure, build_reply_error},
    volume::{build_call_failure, build_not_found_error},
};
use crate::{
    Guard, IntentError, OperationReply, OperationResult, StoreError, Transaction, records::*,
};

pub(super) async fn send_command(
    context: &Context,
    location: &VolumeLocation,
    command: Command,
    timeout: Duration,
) -> Result<CommandOutcome, CallError> {
    let call = Call::Volume(location.clone(), VolumeCall::Command(command));
    match context.io.call(call, timeout).await? {
        Reply::Outcome(outcome) => Ok(outcome),
        _ => Err(build_reply_error()),
    }
}

/// One attempt at the intent of a forced delete that found no majority.
pub(super) async fn run_queued_delete(
    context: &Rc<Context>,
    intent: &Intent,
    name: &str,
    location: &VolumeLocation,
    last_index: LogIndex,
    tail: Option<(u64, LogIndex)>,
) -> Result<Option<Intent>, Failure> {
    let delete = async {
        let status = context.io.call_volume(location, VolumeCall::GetStatus).await?;
        let epoch = status.config.find_epoch(status.commit_index);
        let is_in_tail = tail.zip(epoch).is_some_and(|((epoch_number, index), epoch)| {
            epoch.number <= epoch_number && status.commit_index <= index
        });
        let last_index = if is_in_tail { status.commit_index } else { last_index };
        let command = Command {
            id: CommandId(context.io.generate_id()),
            expected_version: status.config.version,
            action: CommandAction::Delete(DeleteCondition::NoWriteAfter(last_index)),
        };
        send_command(context, location, command, CALL_TIMEOUT).await
    };
    match delete.await {
        Ok(CommandOutcome::Done) | Err(CallError::Deleted) => {}
        Ok(CommandOutcome::Refused(cause)) => {
            tracing::warn!(volume = name, cause, "dropping a forced delete that has waited");
            let error = IntentError::Refused(format!("volume {name} is not deleted: {cause}"));
            return remove_intent(context, intent, Err(error)).await;
        }
        Ok(_) => return Err(Failure::Cluster("the volume's config has just changed".into())),
        Err(_) if is_gone(context, name, location).await? => {}
        Err(error) => return Err(build_call_failure(&error)),
    }
    let transaction = plan_tombstone(context, location.volume, name).await?;
    let result = replace_intent(context, intent, None, transaction).await;
    report_outcome(context, intent, Ok(None));
    Ok(result.map(|()| None)?)
}

/// Frees the name if `volume` still has it, and ends a create or delete of `volume` that waits.
pub(super) async fn write_tombstone(
    context: &Rc<Context>,
    volume: VolumeId,
    name: &str,
) -> Result<(), StoreError> {
    let mut transaction = plan_tombstone(context, volume, name).await?;
    transaction.writes.push((get_delete_key(volume), None));
    context.committer.commit(transaction).await
}

async fn plan_tombstone(
    context: &Context,
    volume: VolumeId,
    name: &str,
) -> Result<Transaction, StoreError> {
    // The reconciler records the deletion of a volume with this mark, unless it finds a tombstone.
    context.surveyor.state.borrow_mut().volumes.mark_deleted(volume);
    let (key, create_key) = (get_volume_key(name), get_create_key(name));
    let (_, [entry, create]) = context.io.get_entries([&key, &create_key]).await?;
    let mut guards = Vec::new();
    let mut writes = vec![(get_tombstone_key(volume), Some(encode(&name)))];
    if let Some(create) = create
        && decode::<Intent>(&create).is_some_and(|it| it.to_pending(None).volume == Some(volume))
    {
        guards.push(Guard::Equals(create.key, create.value));
        writes.push((create_key, None));
    }
    if let Some(stored) = entry.as_ref().and_then(decode::<VolumeRecord>)
        && stored.volume == volume
    {
        writes.push((key.clone(), stored.build_next_record().as_ref().map(encode)));
    }
    guards.push(Guard::Equals(key, entry.and_then(|entry| entry.value)));
    Ok(Transaction { guards, writes })
}

/// Removes a create of `name` that has no replicas yet, or the reservation of `name`. A `tenant` finds
/// only its own creates.
pub(super) async fn cancel_create(
    context: &Rc<Context>,
    name: &str,
    tenant: Option<qvol_core::TenantId>,
) -> Result<OperationResult, Failure> {
    let (_, [create, entry]) =
        context.io.get_entries([&get_create_key(name), &get_volume_key(name)]).await?;
    let owner =
        create.as_ref().and_then(decode::<Intent>).and_then(|it| it.to_pending(None).tenant);
    if tenant.is_some() && owner != tenant {
        return Ok(Err(build_not_found_error(name)));
    }
    let Some(entry) = create else {
        return match entry.as_ref().and_then(decode::<VolumeRecord>) {
            Some(record) if record.is_abandoned => release_name(context, name, &record).await,
            _ => Ok(Err(build_not_found_error(name))),
        };
    };
    if let Some(Intent { action: Action::Create { placement: Some((id, _)), .. }, .. }) =
        decode(&entry)
    {
        return Ok(Err(IntentError::Refused(format!(
            "volume {name} is being activated on its hosts: retry when it is listed. If they are \
             gone for good, pass --id {id} --without-majority"
        ))));
    }
    let writes = vec![(entry.key.clone(), None)];
    context
        .committer
        .commit(Transaction { guards: vec![Guard::Equals(entry.key, entry.value)], writes })
        .await?;
    Ok(Ok(OperationReply::Done))
}
