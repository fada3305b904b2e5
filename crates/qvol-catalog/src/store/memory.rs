//! A store in memory, for the simulator and tests.

use std::{collections::BTreeMap, ops::Bound};

use super::*;

/// Enforces etcd's request limits. A clone is a backup, and `default()` is a wiped store.
#[derive(Clone, Debug, Default)]
pub struct MemoryStore {
    /// Includes deletions since `compacted_revision`.
    entries: BTreeMap<String, Entry>,
    /// The revision and key of each of `entries`.
    history: std::collections::BTreeSet<(Revision, String)>,
    revision: Revision,
    compacted_revision: Revision,
}

impl MemoryStore {
    pub fn execute(&mut self, request: StoreRequest) -> StoreResult {
        let entries = match request {
            StoreRequest::Get(keys) | StoreRequest::ListPrefixes(keys)
                if keys.len() > MAX_OPERATION_COUNT =>
            {
                return Err(StoreError::Unavailable("too many keys in one request".into()));
            }
            StoreRequest::Get(keys) => {
                keys.iter().filter_map(|key| self.get_entry(key)).cloned().collect()
            }
            StoreRequest::List { prefix, after_key, limit } => {
                let start = if after_key < prefix {
                    Bound::Included(prefix.clone())
                } else {
                    Bound::Excluded(after_key)
                };
                let entries = self.entries.range((start, Bound::Unbounded)).map(|(_, entry)| entry);
                let entries = entries.take_while(|entry| entry.key.starts_with(&prefix));
                entries.filter(|entry| entry.value.is_some()).take(limit).cloned().collect()
            }
            StoreRequest::ListPrefixes(prefixes) => {
                let values = prefixes.iter().flat_map(|prefix| self.list_values(prefix));
                values.map(|(key, _)| self.entries[key].clone()).collect()
            }
            StoreRequest::ReadChanges { after, .. } if after < self.compacted_revision => {
                return Err(StoreError::Compacted);
            }
            StoreRequest::ReadChanges { prefix, after, .. } => {
                let keys = self.history.range((after + 1, String::new())..).map(|(_, key)| key);
                let keys = keys.filter(|key| key.starts_with(&prefix));
                keys.map(|key| self.entries[key].clone()).collect()
            }
            StoreRequest::Commit(transaction) => {
                self.commit(transaction)?;
                Vec::new()
            }
            StoreRequest::Compact(revision) if revision > self.revision => Vec::new(),
            StoreRequest::Compact(revision) => {
                self.compacted_revision = self.compacted_revision.max(revision);
                self.entries.retain(|_, entry| entry.value.is_some() || entry.revision >= revision);
                self.history.retain(|(_, key)| self.entries.contains_key(key));
                Vec::new()
            }
        };
        Ok(StoreReply { revision: self.revision, entries })
    }

    /// Returns the keys that start with `prefix`, and their values.
    pub fn list_values<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = (&'a str, &'a str)> {
        let entries = self.entries.range(prefix.to_owned()..);
        entries
            .take_while(move |(key, _)| key.starts_with(prefix))
            .filter_map(|(key, entry)| Some((key.as_str(), entry.value.as_deref()?)))
    }

    fn get_entry(&self, key: &str) -> Option<&Entry> {
        self.entries.get(key).filter(|entry| entry.value.is_some())
    }

    fn commit(&mut self, transaction: Transaction) -> Result<(), StoreError> {
        let Transaction { guards, writes } = &transaction;
        let has_duplicate = (1..writes.len())
            .any(|index| writes[..index].iter().any(|(key, _)| *key == writes[index].0));
        if has_duplicate
            || guards.len().max(writes.len()) > MAX_OPERATION_COUNT
            || transaction.get_byte_count() > MAX_TRANSACTION_BYTES
        {
            return Err(StoreError::Unavailable("the transaction exceeds a limit".into()));
        }
        if !guards.iter().all(|guard| guard.is_satisfied(self.get_entry(guard.get_key()))) {
            return Err(StoreError::Conflict);
        }
        self.revision += 1;
        for (key, value) in transaction.writes {
            let entry = Entry { key: key.clone(), value, revision: self.revision };
            if let Some(previous) = self.entries.insert(key.clone(), entry) {
                self.history.remove(&(previous.revision, previous.key));
            }
            self.history.insert((self.revision, key));
        }
        Ok(())
    }
}
