//! A linearizable key-value store with revisions: the subset of etcd that the catalog needs.

mod etcd;
mod etcd_history;
mod etcd_members;
mod etcd_protocol;
mod lock_storm;
mod memory;
mod sqlite;

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use futures::future::BoxFuture;
use qvol_core::ClusterId;

pub use lock_storm::run_lock_storm;
pub use memory::MemoryStore;
pub use sqlite::SqliteLock;

/// A store request that takes longer has failed.
pub const STORE_TIMEOUT: Duration = Duration::from_secs(3);
/// etcd's default `--max-txn-ops`, which applies to guards, writes and reads separately.
pub const MAX_OPERATION_COUNT: usize = 128;
/// Bounds a transaction's keys and values, with room for framing in etcd's default of 1.5 MiB.
pub const MAX_TRANSACTION_BYTES: usize = 1280 << 10;

/// Counts the transactions that changed the store. Goes back when a backup is restored.
pub type Revision = u64;

pub trait Store: Send + Sync + 'static {
    /// Makes one attempt. The caller applies [`STORE_TIMEOUT`] or less, and retries.
    fn execute(&self, request: StoreRequest) -> BoxFuture<'_, StoreResult>;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoreRequest {
    /// Returns those of the keys that exist, all at one revision.
    Get(Vec<String>),
    /// Returns the first `limit` keys that start with `prefix` and sort after `after_key`.
    List {
        prefix: String,
        after_key: String,
        limit: usize,
    },
    /// Returns all keys of each prefix in turn, at one revision. For prefixes that have few keys.
    ListPrefixes(Vec<String>),
    /// Returns, oldest first, at least the last change to each key under `prefix` since `after`.
    /// `through` is a later revision that changed such a key; the reply reaches at least that far.
    ReadChanges {
        prefix: String,
        after: Revision,
        through: Revision,
    },
    Commit(Transaction),
    /// Frees the history before this revision. Ignores a future one, which a restore can leave.
    /// Leaves the history of an etcd that another program uses.
    Compact(Revision),
}

/// Applies all `writes` if all `guards` hold. No key may be written twice.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Transaction {
    pub guards: Vec<Guard>,
    /// `None` deletes the key.
    pub writes: Vec<(String, Option<String>)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Guard {
    /// The key has this value, or is absent if it is `None`.
    Equals(String, Option<String>),
    /// The key exists, and was last written at this revision or later.
    WrittenSince(String, Revision),
}

impl Guard {
    pub(crate) fn get_key(&self) -> &str {
        let (Self::Equals(key, _) | Self::WrittenSince(key, _)) = self;
        key
    }

    fn is_satisfied(&self, entry: Option<&Entry>) -> bool {
        match self {
            Self::Equals(_, value) => {
                entry.and_then(|entry| entry.value.as_ref()) == value.as_ref()
            }
            Self::WrittenSince(_, since) => entry.is_some_and(|entry| entry.revision >= *since),
        }
    }
}

impl Transaction {
    pub fn get_byte_count(&self) -> usize {
        let count = |key: &String, value: &Option<String>| {
            key.len() + value.as_ref().map_or(0, String::len)
        };
        let guards = self.guards.iter().map(|guard| match guard {
            Guard::Equals(key, value) => count(key, value),
            Guard::WrittenSince(key, _) => key.len(),
        });
        guards.chain(self.writes.iter().map(|(key, value)| count(key, value))).sum()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub key: String,
    /// `None` is a deletion, and occurs only in the reply to [`StoreRequest::ReadChanges`].
    pub value: Option<String>,
    /// The revision of this write.
    pub revision: Revision,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoreReply {
    /// The reply reflects every change through this revision.
    pub revision: Revision,
    pub entries: Vec<Entry>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    #[error("a concurrent transaction changed the same keys")]
    Conflict,
    #[error("the requested history was compacted")]
    Compacted,
    /// A write may have been applied, or may still be applied later.
    #[error("{0}")]
    Unavailable(String),
}

pub type StoreResult = Result<StoreReply, StoreError>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoreConfig {
    /// A file on a local file system, shared by the nodes of one machine. Created if it is absent.
    Sqlite { path: PathBuf },
    /// `endpoints` are `http://HOST:PORT`, or `https://HOST:PORT` with `tls`.
    Etcd { endpoints: Vec<String>, tls: Option<EtcdTls> },
}

/// PEM files, read again for each new connection so that they can be rotated.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EtcdTls {
    pub ca_file: PathBuf,
    /// The client's certificate file and key file.
    pub identity_files: Option<(PathBuf, PathBuf)>,
}

impl StoreConfig {
    /// Returns `"sqlite"` or `"etcd"`.
    pub fn get_kind(&self) -> &'static str {
        match self {
            Self::Sqlite { .. } => "sqlite",
            Self::Etcd { .. } => "etcd",
        }
    }

    /// Checks the config and does no I/O: connections are made by the first request. The store
    /// holds only the keys of `cluster`, so clusters can share one.
    pub fn open(&self, cluster: ClusterId) -> std::io::Result<Box<dyn Store>> {
        self.open_with_cache(cluster, None)
    }

    /// As [`Self::open`], and keeps etcd's advertised members in `cache_directory`.
    pub fn open_with_cache(
        &self,
        cluster: ClusterId,
        cache_directory: Option<&Path>,
    ) -> std::io::Result<Box<dyn Store>> {
        Ok(match self {
            Self::Sqlite { path } => Box::new(sqlite::SqliteStore::new(path.clone(), cluster)),
            Self::Etcd { endpoints, tls } => {
                Box::new(etcd::EtcdStore::new(endpoints, tls.clone(), cluster, cache_directory)?)
            }
        })
    }
}
