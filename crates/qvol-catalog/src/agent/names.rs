//! Reads names from the store for the lookups of this node and of standalone frontends.

use std::{rc::Rc, time::Duration};

use futures::future::join_all;
use qvol_core::{Call, NameKind, NameQuery, Reply, StoredName, flow::Backoff};

use super::{context::Context, io::CALL_TIMEOUT};
use crate::{MAX_OPERATION_COUNT, StoreError, StoreRequest, records::*};

/// The node holds the call until it has a query.
const WAIT_TIMEOUT: Duration = Duration::from_secs(3600);
const STATE_KEYS: [&str; 3] = [IDENTITY_KEY, REPAIRED_KEY, HEAD_KEY];
/// Each name takes two keys.
const MAX_NAMES_PER_READ: usize = (MAX_OPERATION_COUNT - STATE_KEYS.len()) / 2;

pub(super) async fn serve_name_queries(context: &Rc<Context>) {
    let io = &context.io;
    let mut backoff = Backoff::default();
    loop {
        let Ok(Reply::NameQueries(queries)) = io.call(Call::TakeNameQueries, WAIT_TIMEOUT).await
        else {
            io.wait_for_retry(&mut backoff).await;
            continue;
        };
        backoff.reset();
        let answer_queries = async |queries: &[NameQuery]| {
            // Polling notices the store's return. Until then, lookups go to the hosts at once.
            let is_down = io.health.borrow().consecutive_failure_count > 0;
            let stored = if is_down { None } else { read_names(context, queries).await.ok() };
            let stored = stored.into_iter().flatten().chain(std::iter::repeat(StoredName::Unknown));
            let answers = queries.iter().cloned().zip(stored).collect();
            let _ = io.call(Call::AnswerNameQueries(answers), CALL_TIMEOUT).await;
        };
        join_all(queries.chunks(MAX_NAMES_PER_READ).map(answer_queries)).await;
    }
}

async fn read_names(
    context: &Context,
    queries: &[NameQuery],
) -> Result<Vec<StoredName>, StoreError> {
    // Taken before the request, because a concurrent poll or commit advances them.
    let (known_history, known_head_revision) = {
        let state = context.syncer.state.borrow();
        (state.history, state.head_revision)
    };
    let get_keys = |query: &NameQuery| [get_volume_key(&query.name), get_create_key(&query.name)];
    let mut keys = Vec::from(STATE_KEYS.map(String::from));
    keys.extend(queries.iter().flat_map(get_keys));
    keys.sort_unstable();
    keys.dedup();
    let entries = context.io.execute(StoreRequest::Get(keys)).await?.entries;
    let find_entry = |key: &str| entries.iter().find(|entry| entry.key == key);

    let identity = find_entry(IDENTITY_KEY).and_then(decode::<Identity>);
    let head_revision = find_entry(HEAD_KEY).map_or(0, |entry| entry.revision);
    // A store that was wiped or restored says nothing about names until it is repaired.
    let is_current = identity.is_some_and(|Identity { format_version, history }| {
        format_version == FORMAT_VERSION
            && find_entry(REPAIRED_KEY).and_then(decode) == Some(history)
            && (history, head_revision) >= (known_history, known_head_revision)
    });
    let read_name = |query: &NameQuery| {
        let [record, intent] = get_keys(query).map(|key| find_entry(&key));
        match record {
            // A create returns once the volume is writable, which can be before its record is.
            _ if !is_current || intent.is_some() => StoredName::Unknown,
            Some(entry) => match decode::<VolumeRecord>(entry) {
                Some(record) => {
                    let locations = record.list_locations().filter(|it| !it.is_abandoned);
                    match Vec::from_iter(locations) {
                        locations if locations.len() > 1 => StoredName::Shared(locations),
                        mut sole => sole.pop().map_or(StoredName::Absent, StoredName::Present),
                    }
                }
                None => StoredName::Unknown,
            },
            // The store learns of such a volume only after its create has returned.
            None if NameKind::Generated.matches_name(&query.name) => StoredName::Unknown,
            None => StoredName::Absent,
        }
    };
    Ok(queries.iter().map(read_name).collect())
}
