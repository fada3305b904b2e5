//! Makes the catalog's volume records follow what the replicas report.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use futures::{StreamExt, stream};

use super::{commit::commit, context::Context, survey::VolumeIndex, sync::PAGE_SIZE};
use crate::{Entry, Guard, StoreError, Transaction, records::*};

const MAX_CONCURRENT_UPDATE_COUNT: usize = 256;

/// Compares every record with the survey, and corrects it. Skips `creating_names`, whose intents
/// write their own records. Fails if any difference remains.
pub(super) async fn follow_replicas(
    context: &Rc<Context>,
    creating_names: &BTreeSet<String>,
) -> Result<(), StoreError> {
    context.survey.borrow_mut().volumes.prune_deleted();
    let names =
        context.survey.borrow().volumes.list_names().map(|name| (name.clone(), None)).collect();
    let mut entries: BTreeMap<String, Option<Entry>> = names;
    let visit = |entry: Entry| {
        let name = entry.key[VOLUME_PREFIX.len()..].to_owned();
        if plan_update(&context.survey.borrow().volumes, &name, Some(&entry)).is_some() {
            entries.insert(name, Some(entry));
        } else {
            entries.remove(&name);
        }
    };
    context.list_entries(VOLUME_PREFIX, PAGE_SIZE, visit).await?;
    entries.retain(|name, _| !creating_names.contains(name));
    let mut updates = stream::iter(&entries)
        .map(|(name, entry)| update_record(context, name, entry.as_ref()))
        .buffer_unordered(MAX_CONCURRENT_UPDATE_COUNT);
    let mut outcome = Ok(());
    while let Some(result) = updates.next().await {
        match result {
            Ok(()) => {}
            Err(StoreError::Conflict) => outcome = result,
            Err(_) => return result,
        }
    }
    outcome
}

/// Corrects the record of `name`, whose present value is `entry`, from the survey.
pub(super) async fn update_record(
    context: &Rc<Context>,
    name: &str,
    entry: Option<&Entry>,
) -> Result<(), StoreError> {
    let plan = plan_update(&context.survey.borrow().volumes, name, entry);
    let Some((transaction, record)) = plan else { return Ok(()) };
    let result = commit(context, transaction).await;
    if let (Err(StoreError::Conflict), Some(record)) = (&result, record)
        && context.get_entry(&get_tombstone_key(record.volume)).await?.is_some()
    {
        context.survey.borrow_mut().volumes.mark_deleted(record.volume);
    }
    result
}

/// Returns the transaction that corrects `entry` and the record that it writes, or `None` if
/// `entry` is true. Only a reported deletion or recovery takes a name from its volume.
fn plan_update(
    index: &VolumeIndex,
    name: &str,
    entry: Option<&Entry>,
) -> Option<(Transaction, Option<VolumeRecord>)> {
    let key = get_volume_key(name);
    let mut transaction = Transaction::default();
    let mut reported = index.find_volumes(name);
    let record = match entry.and_then(decode::<VolumeRecord>) {
        Some(stored) if index.is_deleted(stored.volume) => {
            transaction.writes.push(build_tombstone(stored.volume, name));
            reported.next()
        }
        Some(stored) => Some(reported.find(|record| {
            record.volume == stored.volume
                && record.stamp > stored.stamp
                && !record.is_equivalent(&stored)
        })?),
        None => Some(reported.next()?),
    };
    transaction
        .guards
        .push(Guard::Equals(key.clone(), entry.and_then(|entry| entry.value.clone())));
    transaction.guards.extend(record.map(|new| Guard::Equals(get_tombstone_key(new.volume), None)));
    transaction.writes.push((key, record.map(encode)));
    Some((transaction, record.cloned()))
}
