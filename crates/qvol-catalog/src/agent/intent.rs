//! Reads and replaces a recorded intent, and reports how it went.

use std::rc::Rc;

use super::{
    context::{Context, Outcome},
    io::Failure,
    sync::PAGE_SIZE,
};
use crate::{Guard, StoreError, Transaction, records::*};

/// Answers the requester, if it waits on this node and has no answer yet.
pub(super) fn report_outcome(context: &Context, intent: &Intent, outcome: Outcome) {
    let mut intents = context.intents.borrow_mut();
    if let Some(sender) = intents.get_mut(&intent.id).and_then(|entry| entry.requester.take()) {
        let _ = sender.send(outcome);
    }
}

/// Whether this node has just recorded `intent`, so that no other has tried it.
pub(super) fn is_first_attempt(context: &Context, intent: &Intent) -> bool {
    let intents = context.intents.borrow();
    intents
        .get(&intent.id)
        .is_some_and(|entry| entry.requester.is_some() && entry.last_error.is_none())
}

pub(super) fn record_error(context: &Context, intent: &Intent, error: &Failure) {
    tracing::debug!(intent = intent.get_key(), %error, "an attempt failed and will be retried");
    if let Some(progress) = context.intents.borrow_mut().get_mut(&intent.id) {
        progress.last_error = Some(error.to_string());
    }
}

pub(super) async fn list_intents(context: &Context) -> Result<Vec<Intent>, StoreError> {
    let mut intents = Vec::new();
    context
        .io
        .list_entries(INTENT_PREFIX, PAGE_SIZE, |entry| intents.extend(decode(&entry)))
        .await?;
    Ok(intents)
}

/// Returns the stored state of `intent`, or `None` if it is finished or superseded.
pub(super) async fn reload_intent(
    context: &Context,
    intent: &Intent,
) -> Result<Option<Intent>, StoreError> {
    let entry = context.io.get_entry(&intent.get_key()).await?;
    Ok(entry.as_ref().and_then(decode::<Intent>).filter(|stored| stored.id == intent.id))
}

/// Commits `transaction` and replaces `intent` with `next`, if `intent` is still what is stored.
pub(super) async fn replace_intent(
    context: &Rc<Context>,
    intent: &Intent,
    next: Option<&Intent>,
    transaction: Transaction,
) -> Result<(), StoreError> {
    let (key, text) = (intent.get_key(), encode(intent));
    let commit = async |mut transaction: Transaction, stored_text| {
        transaction.guards.push(Guard::Equals(key.clone(), stored_text));
        transaction.writes.push((key.clone(), next.map(encode)));
        context.committer.commit(transaction).await
    };
    let result = commit(transaction.clone(), Some(text.clone())).await;
    // A guard compares text, and another release may have encoded the same intent differently.
    if result == Err(StoreError::Conflict)
        && let Ok(Some(entry)) = context.io.get_entry(&key).await
        && entry.value != Some(text)
        && decode(&entry).as_ref() == Some(intent)
    {
        return commit(transaction, entry.value).await;
    }
    result
}

/// Removes `intent`, and only then reports `outcome`: a refusal must leave nothing that fires later.
pub(super) async fn remove_intent(
    context: &Rc<Context>,
    intent: &Intent,
    outcome: Outcome,
) -> Result<Option<Intent>, Failure> {
    replace_intent(context, intent, None, Transaction::default()).await?;
    report_outcome(context, intent, outcome);
    Ok(None)
}
