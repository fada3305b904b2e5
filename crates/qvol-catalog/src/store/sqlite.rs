//! A store in a SQLite file that the processes of one machine share.

use std::{
    fs::OpenOptions,
    io,
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use futures::future::BoxFuture;
use qvol_core::ClusterId;
use rusqlite::{Connection, OptionalExtension, Params, TransactionBehavior, params};
use tokio::sync::Mutex;

use super::*;

/// Below [`STORE_TIMEOUT`], so that the caller sees SQLite's own error.
const BUSY_TIMEOUT: Duration = Duration::from_secs(2);

/// A null `value` is a deletion, kept until it is compacted.
const SCHEMA: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA cache_size = -256;
    CREATE TABLE IF NOT EXISTS entries (
        cluster TEXT NOT NULL, key TEXT NOT NULL, value TEXT, revision INTEGER NOT NULL,
        PRIMARY KEY (cluster, key));
    CREATE INDEX IF NOT EXISTS entries_by_revision ON entries (cluster, revision, key);
    CREATE TABLE IF NOT EXISTS revisions (
        cluster TEXT PRIMARY KEY, current INTEGER NOT NULL, compacted INTEGER NOT NULL);";

type AnyError = Box<dyn std::error::Error + Send + Sync>;

pub(super) struct SqliteStore {
    database: Arc<Mutex<Database>>,
}

struct Database {
    path: PathBuf,
    cluster: String,
    /// With the inode that it has open, to notice a file that was deleted or replaced.
    connection: Option<(Connection, u64)>,
}

impl SqliteStore {
    pub(super) fn new(path: PathBuf, cluster: ClusterId) -> Self {
        let database = Database { path, cluster: cluster.to_string(), connection: None };
        Self { database: Arc::new(Mutex::new(database)) }
    }
}

impl Store for SqliteStore {
    fn execute(&self, request: StoreRequest) -> BoxFuture<'_, StoreResult> {
        Box::pin(async move {
            let deadline = Instant::now() + BUSY_TIMEOUT;
            // Requests queue here, so a held file lock occupies one blocking thread and no more.
            let mut database = self.database.clone().lock_owned().await;
            let task = tokio::task::spawn_blocking(move || {
                database.execute(request, deadline).unwrap_or_else(|error| {
                    Err(StoreError::Unavailable(format!("{}: {error}", database.path.display())))
                })
            });
            task.await.map_err(|error| StoreError::Unavailable(error.to_string()))?
        })
    }
}

fn open_connection(path: &Path) -> Result<(Connection, u64), AnyError> {
    // Closing any descriptor of a file drops the process's locks on it, so open only a new file.
    match OpenOptions::new().write(true).create_new(true).mode(0o600).open(path) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error.into()),
        _ => {}
    }
    let inode = path.metadata()?.ino();
    let connection = Connection::open(path)?;
    connection.busy_timeout(BUSY_TIMEOUT)?;
    connection.execute_batch(SCHEMA)?;
    Ok((connection, inode))
}

impl Database {
    fn execute(
        &mut self,
        request: StoreRequest,
        deadline: Instant,
    ) -> Result<StoreResult, AnyError> {
        let inode = self.path.metadata().ok().map(|metadata| metadata.ino());
        let (mut connection, inode) = match self.connection.take() {
            Some(open) if Some(open.1) == inode => open,
            replaced => {
                drop(replaced);
                open_connection(&self.path)?
            }
        };
        connection.busy_timeout(deadline.saturating_duration_since(Instant::now()))?;
        let result = execute_request(&mut connection, &self.cluster, request);
        self.connection = Some((connection, inode));
        Ok(result?)
    }
}

fn execute_request(
    connection: &mut Connection,
    cluster: &str,
    request: StoreRequest,
) -> rusqlite::Result<StoreResult> {
    // `Get` takes the write lock too, so that polling shows whether the store accepts writes.
    let behavior = match request {
        StoreRequest::List { .. }
        | StoreRequest::ListPrefixes(_)
        | StoreRequest::ReadChanges { .. } => TransactionBehavior::Deferred,
        _ => TransactionBehavior::Immediate,
    };
    let transaction = connection.transaction_with_behavior(behavior)?;
    let (mut revision, mut compacted): (i64, i64) = transaction
        .prepare_cached("SELECT current, compacted FROM revisions WHERE cluster = ?")?
        .query_row([cluster], |row| row.try_into())
        .optional()?
        .unwrap_or_default();
    let previous_revisions = (revision, compacted);
    let get_entry = |key: &str| {
        select_entries(
            &transaction,
            "WHERE cluster = ? AND key = ? AND value NOT NULL",
            [cluster, key],
        )
        .map(|mut entries| entries.pop())
    };
    let list_entries = |prefix: &str, after_key: &str, limit: i64| {
        select_entries(
            &transaction,
            "WHERE cluster = ?1 AND key >= max(?2, ?3) AND key != ?3 \
             AND key < ?2 || char(1114111) AND value NOT NULL ORDER BY key LIMIT ?4",
            params![cluster, prefix, after_key, limit],
        )
    };
    let mut entries = Vec::new();
    match request {
        StoreRequest::Get(keys) => {
            for key in keys {
                entries.extend(get_entry(&key)?);
            }
        }
        StoreRequest::List { prefix, after_key, limit } => {
            entries = list_entries(&prefix, &after_key, limit as i64)?;
        }
        StoreRequest::ListPrefixes(prefixes) => {
            for prefix in prefixes {
                entries.extend(list_entries(&prefix, "", i64::MAX)?);
            }
        }
        StoreRequest::ReadChanges { after, .. } if (after as i64) < compacted => {
            return Ok(Err(StoreError::Compacted));
        }
        StoreRequest::ReadChanges { prefix, after, .. } => {
            entries = select_entries(
                &transaction,
                "INDEXED BY entries_by_revision WHERE cluster = ?1 AND revision > ?2 \
                 AND key >= ?3 AND key < ?3 || char(1114111) ORDER BY revision",
                params![cluster, after as i64, prefix],
            )?;
        }
        StoreRequest::Commit(Transaction { guards, writes }) => {
            for guard in guards {
                if !guard.is_satisfied(get_entry(guard.get_key())?.as_ref()) {
                    return Ok(Err(StoreError::Conflict));
                }
            }
            revision += 1;
            let mut insert =
                transaction.prepare_cached("REPLACE INTO entries VALUES (?, ?, ?, ?)")?;
            for (key, value) in writes {
                insert.execute(params![cluster, key, value, revision])?;
            }
        }
        StoreRequest::Compact(before) if before > revision as Revision => {}
        StoreRequest::Compact(before) => {
            compacted = compacted.max(before as i64);
            transaction.execute(
                "DELETE FROM entries WHERE cluster = ? AND revision < ? AND value IS NULL",
                params![cluster, compacted],
            )?;
        }
    }
    if (revision, compacted) != previous_revisions {
        transaction
            .prepare_cached("REPLACE INTO revisions VALUES (?, ?, ?)")?
            .execute(params![cluster, revision, compacted])?;
    }
    transaction.commit()?;
    Ok(Ok(StoreReply { revision: revision as Revision, entries }))
}

fn select_entries(
    connection: &Connection,
    clauses: &str,
    parameters: impl Params,
) -> rusqlite::Result<Vec<Entry>> {
    connection
        .prepare_cached(&format!("SELECT key, value, revision FROM entries {clauses}"))?
        .query_map(parameters, |row| {
            let (key, value, revision): (_, _, i64) = row.try_into()?;
            Ok(Entry { key, value, revision: revision as Revision })
        })?
        .collect()
}

/// Holds a SQLite store's write lock until it is dropped, to inject a store outage.
pub struct SqliteLock {
    _connection: Connection,
}

impl SqliteLock {
    /// Blocks until it has the lock, for 30 s at most.
    pub fn acquire(path: &Path) -> io::Result<Self> {
        let (connection, _) = open_connection(path).map_err(io::Error::other)?;
        connection.busy_timeout(Duration::from_secs(30)).map_err(io::Error::other)?;
        connection.execute_batch("BEGIN IMMEDIATE").map_err(io::Error::other)?;
        Ok(Self { _connection: connection })
    }
}
