//! Drives a recorded intent to its end. The node that recorded it and the reconciler both use this.

use std::{collections::BTreeSet, rc::Rc, time::Duration};

use futures::channel::oneshot;

use qvol_core::flow::Backoff;

use super::{
    context::{Context, Outcome, Progress},
    create, deletion,
    intent::{record_error, reload_intent, report_outcome},
    io::Failure,
    moves, volume,
};
use crate::{IntentError, records::*};

/// How long the reconciler leaves an intent to the node that recorded it.
const ADOPTION_DELAY: Duration = Duration::from_secs(5);
/// How long a failing intent holds one of the reconciler's slots before the next gets its turn.
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_ACTIVE_INTENT_COUNT: usize = 256;

/// Starts to drive those of the store's `intents` that have waited longest.
pub(super) fn adopt_intents(context: &Rc<Context>, intents: &[Intent]) {
    let now = context.io.get_time();
    let mut due = Vec::new();
    let active_count = {
        let mut known = context.intents.borrow_mut();
        let ids: BTreeSet<_> = intents.iter().map(|intent| intent.id).collect();
        known.retain(|id, progress| progress.is_active || ids.contains(id));
        for intent in intents {
            let is_handed_over = matches!(intent.action, Action::Drain { .. });
            let next_adoption_time = if is_handed_over { now } else { now + ADOPTION_DELAY };
            let progress = known
                .entry(intent.id)
                .or_insert_with(|| Progress { next_adoption_time, ..Progress::default() });
            if !progress.is_active && progress.next_adoption_time <= now {
                due.push((progress.next_adoption_time, intent));
            }
        }
        known.values().filter(|progress| progress.is_active).count()
    };
    due.sort_by_key(|(time, _)| *time);
    for (_, intent) in due.into_iter().take(MAX_ACTIVE_INTENT_COUNT.saturating_sub(active_count)) {
        start_driving(context, intent.clone(), now + ADOPTION_TIMEOUT, None);
    }
}

/// Retries `intent` in a new task until it ends or `deadline` passes. The reconciler then resumes it.
pub(super) fn start_driving(
    context: &Rc<Context>,
    intent: Intent,
    deadline: Duration,
    requester: Option<oneshot::Sender<Outcome>>,
) {
    let id = intent.id;
    let mut intents = context.intents.borrow_mut();
    let progress = intents.entry(id).or_default();
    progress.requester = requester;
    if std::mem::replace(&mut progress.is_active, true) {
        return;
    }
    context.spawn(async move |context| {
        let is_finished = drive_intent(context, intent, deadline).await;
        let mut intents = context.intents.borrow_mut();
        if is_finished || !context.syncer.state.borrow().is_leader() {
            intents.remove(&id);
        } else if let Some(progress) = intents.get_mut(&id) {
            (progress.is_active, progress.next_adoption_time) = (false, context.io.get_time());
        }
    });
}

/// Returns whether the intent has ended.
async fn drive_intent(context: &Rc<Context>, mut intent: Intent, deadline: Duration) -> bool {
    let mut backoff = Backoff::default();
    let mut is_current = true;
    loop {
        let result = if is_current {
            run_step(context, &intent).await
        } else {
            resume_intent(context, &intent).await
        };
        is_current = result.is_ok();
        match result {
            Ok(Some(next)) => intent = next,
            Ok(None) => return true,
            Err(error) => {
                record_error(context, &intent, &error);
                if context.io.get_time() >= deadline {
                    return false;
                }
                context.io.wait_for_retry(&mut backoff).await;
            }
        }
    }
}

/// Returns the intent's next state, or `None` if nothing is left for this task to do.
async fn run_step(context: &Rc<Context>, intent: &Intent) -> Result<Option<Intent>, Failure> {
    // This node would ignore the fields of that version, and drop them.
    if let Some(version) = intent.format_version.filter(|version| *version > INTENT_VERSION) {
        return Err(Failure::Cluster(format!(
            "the intent has format version {version}, and this node reads only {INTENT_VERSION}: upgrade it"
        )));
    }
    match &intent.action {
        Action::Create { spec, placement: None } => {
            create::place_volume(context, intent, spec).await
        }
        Action::Create { spec, placement: Some((volume, members)) } => {
            create::activate_volume(context, intent, spec, *volume, members).await
        }
        Action::Resize { name, location, size_bytes } => {
            volume::resize_volume(context, intent, name, location, *size_bytes).await
        }
        Action::Delete { name, location, last_index, tail } => {
            deletion::run_queued_delete(context, intent, name, location, *last_index, *tail).await
        }
        Action::Drain { host } | Action::CancelDrain { host } => {
            moves::drain::run_drain_step(context, intent, host).await
        }
    }
}

/// Reloads `intent` after a failure. If it has ended, tells the outcome from the volume's record.
async fn resume_intent(context: &Rc<Context>, intent: &Intent) -> Result<Option<Intent>, Failure> {
    if let Some(stored) = reload_intent(context, intent).await? {
        return Ok(Some(stored));
    }
    let name = intent.to_pending(None).name;
    let entry = context.io.get_entry(&get_volume_key(&name)).await?;
    let record = entry.as_ref().and_then(decode::<VolumeRecord>);
    let outcome = match (&intent.action, record) {
        (Action::Create { .. }, Some(record)) => create::get_outcome(intent, &name, &record),
        (Action::Resize { size_bytes, .. }, Some(record)) if record.size_bytes == *size_bytes => {
            Ok(None)
        }
        (Action::Delete { location, .. }, _)
            if context.io.get_entry(&get_tombstone_key(location.volume)).await?.is_some() =>
        {
            Ok(None)
        }
        _ => Err(IntentError::UnknownOutcome(format!(
            "the intent for {name} was refused or superseded on another node, or the store lost \
             it: check the present state and retry"
        ))),
    };
    report_outcome(context, intent, outcome);
    Ok(None)
}
