//! Polls the store, notices that it was wiped or restored, and keeps the node's catalog current.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use futures::lock::Mutex;
use qvol_core::{AbandonedVolume, Call, CatalogCopy, ClusterPolicy, HostInfo, NodeId};

use super::{
    io::{CALL_TIMEOUT, Failure, Io},
    survey::Surveyor,
};
use crate::{
    Entry, Guard, MAX_OPERATION_COUNT, Revision, StoreError, StoreRequest, StoreState, Transaction,
    records::*,
};

pub(super) const MIN_POLL_INTERVAL: Duration = Duration::from_millis(500);
pub(super) const MAX_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// Holds the store's load at 125 polls a second between those bounds.
const POLL_INTERVAL_PER_HOST: Duration = Duration::from_millis(8);
pub(super) const PAGE_SIZE: usize = 1000;
/// How long a cached name outlives a full sync that has neither it nor its tombstone. The store may
/// have been restored unnoticed, and the reconciler needs an election and a survey.
const RETENTION: Duration = Duration::from_secs(60);
/// Bounds how long a restore that no node noticed can leave a cached location wrong.
const FULL_SYNC_INTERVAL: Duration = Duration::from_secs(3600);

/// One write of [`HEAD_KEY`].
#[derive(Clone, Copy, Default, PartialEq)]
struct Head {
    revision: Revision,
    token: u64,
}
/// Holds a fleet's first full syncs to 100,000 keys a second, within [`MAX_FULL_SYNC_SPREAD`].
const FULL_SYNC_SPREAD_PER_KEY: Duration = Duration::from_micros(10);
const MAX_FULL_SYNC_SPREAD: Duration = Duration::from_secs(600);

/// How far the node's catalog has followed the store.
#[derive(Clone, Copy)]
struct Cursor {
    head: Head,
    /// A later revision at which `head` was still the last change.
    revision: Revision,
    next_full_sync_time: Duration,
}

#[derive(Default)]
pub(super) struct SyncState {
    /// [`Identity::history`], or 0 before the first poll.
    pub history: u64,
    /// The revision that started `history`. Older entries may come from a backup.
    pub history_revision: Revision,
    pub is_repaired: bool,
    /// The store's revision at the last poll.
    pub revision: Revision,
    /// The latest known write of [`HEAD_KEY`].
    pub head_revision: Revision,
    pub leader: Option<Entry>,
    /// This reconciler has intents and reaches few hosts, so it lets its lease expire.
    pub is_yielding_lease: bool,
    pub host_name: String,
    identity_value: Option<String>,
    /// The value of [`POLICY_TOKEN_KEY`] that came with `stored_policy`.
    pub policy_token: Option<String>,
    /// The store's policy at the last poll. The node has merged it.
    pub stored_policy: Arc<ClusterPolicy>,
    pub host_count: usize,
    /// `None` until the first full sync of `history`.
    cursor: Option<Cursor>,
    /// When polling starts the first full sync of `history`. Chosen once that is possible.
    first_full_sync_time: Option<Duration>,
    /// It has no hosts. Its volumes are shared with the node, unless that has taken a peer's copy instead.
    applied_catalog: CatalogCopy,
    retained_names: BTreeSet<String>,
    /// The names that the last full sync retained, until the check for stale listings takes them.
    pub missing_names: BTreeSet<String>,
    retention_deadline: Duration,
    started_poll_count: u64,
    last_successful_poll: u64,
}

impl SyncState {
    pub fn get_poll_interval(&self) -> Duration {
        (POLL_INTERVAL_PER_HOST * self.host_count as u32)
            .clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)
    }

    /// These fail in a store that lacks a catalog change that this agent has seen, so that the
    /// agent cannot hide a restore by writing to it.
    pub fn get_history_guards(&self) -> [Guard; 2] {
        [
            Guard::Equals(IDENTITY_KEY.into(), self.identity_value.clone()),
            Guard::WrittenSince(HEAD_KEY.into(), self.head_revision),
        ]
    }

    pub fn record_own_change(&mut self, history_guards: &[Guard; 2], revision: Revision) {
        if history_guards[0] == self.get_history_guards()[0] {
            self.head_revision = self.head_revision.max(revision);
        }
    }

    pub fn is_leader(&self) -> bool {
        self.leader.as_ref().is_some_and(|entry| entry.value.as_ref() == Some(&self.host_name))
    }
}

/// Returns the volume's name, if `entry` is of a volume.
fn apply_entry<'a>(catalog: &mut CatalogCopy, entry: &'a Entry) -> Option<&'a str> {
    if entry.key.starts_with(HOST_PREFIX) {
        let host: HostInfo = decode(entry)?;
        Arc::make_mut(&mut catalog.hosts).insert(host.get_id(), host);
        return None;
    }
    let name = entry.key.strip_prefix(VOLUME_PREFIX)?;
    remove_name(catalog, name);
    if let Some(record) = decode::<VolumeRecord>(entry) {
        if record.is_abandoned {
            let volume = AbandonedVolume { name: name.into(), location: record.get_location() };
            Arc::make_mut(&mut catalog.abandoned_volumes).insert(record.volume, volume);
        } else {
            catalog.volumes.insert(name.into(), record.get_location());
        }
        if !record.duplicates.is_empty() {
            Arc::make_mut(&mut catalog.duplicates).insert(name.into(), record.duplicates);
        }
    }
    Some(name)
}

fn remove_name(catalog: &mut CatalogCopy, name: &str) {
    Arc::make_mut(&mut catalog.duplicates).remove(name);
    if catalog.volumes.remove(name).is_none() {
        Arc::make_mut(&mut catalog.abandoned_volumes).retain(|_, other| other.name != name);
    }
}

pub(super) struct Syncer {
    node: NodeId,
    io: Rc<Io>,
    surveyor: Rc<Surveyor>,
    pub state: RefCell<SyncState>,
    lock: Mutex<()>,
}

impl Syncer {
    pub fn new(node: NodeId, io: Rc<Io>, surveyor: Rc<Surveyor>) -> Self {
        Self { node, io, surveyor, state: RefCell::default(), lock: Mutex::new(()) }
    }

    /// Returns once a poll that started after this call has succeeded, or this call's own has failed.
    pub async fn refresh(&self) -> Result<(), Failure> {
        self.poll_store(false).await
    }

    pub async fn poll_store(&self, is_background: bool) -> Result<(), Failure> {
        let earlier_poll_count = self.state.borrow().started_poll_count;
        let _lock = self.lock.lock().await;
        if self.state.borrow().last_successful_poll > earlier_poll_count {
            return Ok(());
        }
        self.state.borrow_mut().started_poll_count += 1;
        let mut catalog = self.read_local_catalog().await?;
        let (head, policy_token) = self.poll_identity(catalog.store_version).await?;
        if policy_token != self.state.borrow().policy_token {
            self.read_policy().await?;
            catalog = self.read_local_catalog().await?;
        }
        self.surveyor.state.borrow_mut().apply_policy(&catalog.policy);
        // Until the repair ends, the node's cache is newer than the store.
        if self.state.borrow().is_repaired {
            if is_background && self.is_full_sync_deferred(&catalog) {
                self.io.health.borrow_mut().is_sync_deferred = true;
                return Ok(());
            }
            self.update_local_catalog(catalog, head).await?;
            self.io.health.borrow_mut().is_sync_deferred = false;
        }
        let mut state = self.state.borrow_mut();
        state.last_successful_poll = state.started_poll_count;
        Ok(())
    }

    /// A damaged policy counts as empty, so the reconciler replaces it with the nodes' copy.
    async fn read_policy(&self) -> Result<(), Failure> {
        let (_, [token, policy]) = self.io.get_entries([POLICY_TOKEN_KEY, POLICY_KEY]).await?;
        let policy =
            Arc::new(policy.as_ref().and_then(decode::<ClusterPolicy>).unwrap_or_default());
        self.io.merge_policy(self.node, policy.clone()).await?;
        let mut state = self.state.borrow_mut();
        (state.policy_token, state.stored_policy) = (token.and_then(|it| it.value), policy);
        Ok(())
    }

    /// Every host reads the whole catalog after a restart. All at once, they would time out on a
    /// contended store, start again and never report, so each waits a random time with its cached copy.
    fn is_full_sync_deferred(&self, cached: &CatalogCopy) -> bool {
        let now = self.io.get_time();
        let mut state = self.state.borrow_mut();
        if state.cursor.is_some() || state.is_leader() {
            return false;
        }
        let key_count =
            u32::try_from(cached.hosts.len() * cached.volumes.len()).unwrap_or(u32::MAX);
        let spread = (FULL_SYNC_SPREAD_PER_KEY * key_count).min(MAX_FULL_SYNC_SPREAD);
        if spread < state.get_poll_interval() {
            return false;
        }
        now < *state
            .first_full_sync_time
            .get_or_insert_with(|| now + self.io.generate_jitter(spread))
    }

    pub async fn read_local_catalog(&self) -> Result<CatalogCopy, Failure> {
        let catalog = self.io.get_local_catalog().await?;
        let own_host = catalog.hosts.get(&self.node);
        let own_host =
            own_host.ok_or_else(|| Failure::Cluster("this node is not a host".into()))?;
        let mut state = self.state.borrow_mut();
        if catalog.is_removed(self.node) {
            state.leader = None;
            return Err(Failure::Cluster(format!("host {} was removed", own_host.name)));
        }
        // It would rewrite records without their later fields. Its volumes need no store.
        let level = own_host.feature_level.max(qvol_core::BASE_FEATURE_LEVEL);
        if let Err(cause) = catalog.policy.check_feature_level(level) {
            state.leader = None;
            self.io.store_refusal.get_or_init(|| cause);
        }
        state.host_name.clone_from(&own_host.name);
        state.host_count = catalog.hosts.len();
        Ok(catalog)
    }

    /// Starts a new history if the store is empty or has gone back, and raises an older format version.
    /// `cached_version` shows a restore that came before this node's start. Also returns the policy's token.
    async fn poll_identity(
        &self,
        cached_version: (u64, Revision),
    ) -> Result<(Head, Option<String>), StoreError> {
        let io = &self.io;
        loop {
            // Taken before the request, because a concurrent commit advances it.
            let known_head_revision = self.state.borrow().head_revision;
            let keys = [IDENTITY_KEY, HEAD_KEY, REPAIRED_KEY, LEADER_KEY, POLICY_TOKEN_KEY];
            let (revision, [identity, head, repaired, leader, policy_token]) =
                self.io.get_entries(keys).await?;
            let Identity { format_version, history } = self.read_identity(identity.as_ref())?;
            let history_revision = identity.as_ref().map_or(0, |entry| entry.revision);
            let identity_value = identity.and_then(|entry| entry.value);
            let head = head.map_or_else(Head::default, |entry| Head {
                revision: entry.revision,
                token: decode(&entry).unwrap_or_default(),
            });
            let transaction = {
                let mut state = self.state.borrow_mut();
                let has_gone_back =
                    revision < state.revision || head.revision < known_head_revision;
                let is_continuous = history == state.history && !has_gone_back;
                let is_intact = history > 0
                    && head.revision > 0
                    && (is_continuous || history > state.history)
                    && (state.history > 0 || (history, head.revision) >= cached_version);
                if is_intact && format_version == FORMAT_VERSION {
                    if !is_continuous {
                        (state.cursor, state.head_revision) = (None, 0);
                        state.first_full_sync_time = None;
                        self.surveyor.state.borrow_mut().reset();
                    }
                    (state.history, state.history_revision) = (history, history_revision);
                    state.identity_value = identity_value;
                    state.revision = revision;
                    state.head_revision = state.head_revision.max(head.revision);
                    let is_repaired = repaired.as_ref().and_then(decode) == Some(history);
                    if is_repaired && !state.is_repaired {
                        self.surveyor.state.borrow_mut().expire();
                    }
                    state.is_repaired = is_repaired;
                    let mut health = io.health.borrow_mut();
                    health.is_repairing = !state.is_repaired;
                    health.reconciler = leader.as_ref().and_then(|entry| entry.value.clone());
                    state.leader = leader;
                    return Ok((head, policy_token.and_then(|entry| entry.value)));
                }
                let (mut history, mut writes) = (history, Vec::new());
                // For a node that has seen the current format, an older one shows a restore.
                if !is_intact || state.history > 0 {
                    // The clock only makes it likely that a node without a history raises it at once.
                    let last_history = history.max(state.history).max(cached_version.0);
                    history = (io.get_time().as_millis() as u64).max(last_history + 1);
                    writes.extend(build_head_writes(io.generate_id()));
                    writes.push((SURVEYED_KEY.into(), Some("[]".into())));
                }
                // A repair migrates the keys of an older format.
                writes.push((REPAIRED_KEY.into(), None));
                writes.push((LEADER_KEY.into(), Some(state.host_name.clone())));
                let identity = Identity { format_version: FORMAT_VERSION, history };
                writes.push((IDENTITY_KEY.into(), Some(encode(&identity))));
                Transaction {
                    guards: vec![Guard::Equals(IDENTITY_KEY.into(), identity_value)],
                    writes,
                }
            };
            let is_upgrade = transaction.writes.iter().all(|(key, _)| key != HEAD_KEY);
            match io.execute(StoreRequest::Commit(transaction)).await {
                Ok(_) if is_upgrade => {
                    tracing::info!("raised the catalog's format version to {FORMAT_VERSION}")
                }
                Ok(_) => {
                    tracing::info!("the store is new or restored; repairing it from the replicas")
                }
                Err(StoreError::Conflict) => io.sleep(Duration::from_millis(10)).await,
                Err(error) => return Err(error),
            }
        }
    }

    /// Returns the history 0 if the identity is absent or damaged.
    fn read_identity(&self, entry: Option<&Entry>) -> Result<Identity, StoreError> {
        let absent = Identity { format_version: FORMAT_VERSION, history: 0 };
        let identity = entry.and_then(decode).unwrap_or(absent);
        if identity.format_version <= FORMAT_VERSION {
            return Ok(identity);
        }
        let cause = format!(
            "the catalog has format version {}, and this node reads only {FORMAT_VERSION}: upgrade it",
            identity.format_version
        );
        let mut health = self.io.health.borrow_mut();
        (health.state, health.last_error) = (StoreState::Unavailable, Some(cause.clone()));
        Err(StoreError::Unavailable(cause))
    }

    async fn update_local_catalog(&self, cached: CatalogCopy, head: Head) -> Result<(), Failure> {
        let io = &self.io;
        let now = io.get_time();
        let (cursor, revision, applied_catalog) = {
            let state = self.state.borrow();
            (state.cursor, state.revision, state.applied_catalog.clone())
        };
        let changes = match cursor.filter(|cursor| now < cursor.next_full_sync_time) {
            Some(cursor) => self.read_changes(cursor, head).await?.zip(Some(cursor)),
            None => None,
        };
        let (mut catalog, cursor) = match changes {
            Some((entries, cursor)) => {
                // The node merges hosts, so only changed ones are sent. The volumes are copied on write.
                let mut catalog = applied_catalog;
                let mut state = self.state.borrow_mut();
                for name in entries.iter().filter_map(|entry| apply_entry(&mut catalog, entry)) {
                    state.retained_names.remove(name);
                }
                for name in state.retained_names.iter().filter(|_| now >= state.retention_deadline)
                {
                    remove_name(&mut catalog, name);
                }
                (catalog, Cursor { head, revision, ..cursor })
            }
            None => {
                let next_full_sync_time =
                    now + FULL_SYNC_INTERVAL + io.generate_jitter(FULL_SYNC_INTERVAL);
                let cursor = Cursor { head, revision, next_full_sync_time };
                (self.read_full_catalog(&cached).await?, cursor)
            }
        };
        catalog.store_version = (self.state.borrow().history, head.revision);
        let applied_catalog = CatalogCopy { hosts: Arc::default(), ..catalog.clone() };
        // An equal table is sent too unless it is shared, because only a shared one is cheap to compare.
        let is_cached = catalog.volumes.ptr_eq(&cached.volumes)
            && catalog.store_version == cached.store_version
            && (&catalog.duplicates, &catalog.abandoned_volumes)
                == (&cached.duplicates, &cached.abandoned_volumes);
        if !catalog.hosts.is_empty() || !is_cached {
            io.call(Call::SetCatalog(catalog), CALL_TIMEOUT).await?;
        }
        let mut state = self.state.borrow_mut();
        (state.cursor, state.applied_catalog) = (Some(cursor), applied_catalog);
        if now >= state.retention_deadline {
            state.retained_names.clear();
        }
        Ok(())
    }

    /// Returns the changes from `cursor` through `head` at least, or `None` if they are not known.
    async fn read_changes(
        &self,
        cursor: Cursor,
        head: Head,
    ) -> Result<Option<Vec<Entry>>, StoreError> {
        if head == cursor.head {
            return Ok(Some(Vec::new()));
        }
        // A restore that no node noticed reuses revisions, so they alone prove nothing.
        let token = self.io.get_entry(&get_token_key(cursor.head.token)).await?;
        if token.as_ref().and_then(decode) != Some(cursor.head.token) {
            return Ok(None);
        }
        // For the same reason, the later revision serves only once the earlier is compacted.
        for after in [cursor.head.revision, cursor.revision] {
            if after < head.revision {
                let prefix = CATALOG_PREFIX.into();
                let request = StoreRequest::ReadChanges { prefix, after, through: head.revision };
                match self.io.execute(request).await {
                    Err(StoreError::Compacted) => {}
                    result => return result.map(|reply| Some(reply.entries)),
                }
            }
        }
        Ok(None)
    }

    /// The pages are of different revisions. The next incremental sync replays what changed meanwhile.
    async fn read_full_catalog(&self, cached: &CatalogCopy) -> Result<CatalogCopy, StoreError> {
        let mut catalog = CatalogCopy::default();
        let visit = |entry| {
            apply_entry(&mut catalog, &entry);
        };
        self.io.list_entries(CATALOG_PREFIX, PAGE_SIZE, visit).await?;
        let reserved_names =
            BTreeSet::from_iter(catalog.abandoned_volumes.values().map(|it| it.name.clone()));
        let listed = cached.volumes.iter().map(|(name, location)| (&location.volume, name));
        let missing = listed
            .chain(cached.abandoned_volumes.iter().map(|(volume, it)| (volume, &it.name)))
            .filter(|(_, name)| {
                !catalog.volumes.contains_key(*name) && !reserved_names.contains(*name)
            });
        let mut missing: BTreeMap<_, _> =
            missing.map(|it| (get_tombstone_key(*it.0), it)).collect();
        for keys in Vec::from_iter(missing.keys().cloned()).chunks(MAX_OPERATION_COUNT) {
            for tombstone in self.io.execute(StoreRequest::Get(keys.to_vec())).await?.entries {
                missing.remove(&tombstone.key);
            }
        }
        for &(volume, name) in missing.values() {
            match cached.volumes.get(name) {
                Some(it) => _ = catalog.volumes.insert(name.clone(), it.clone()),
                None => {
                    let abandoned = cached.abandoned_volumes[volume].clone();
                    Arc::make_mut(&mut catalog.abandoned_volumes).insert(*volume, abandoned);
                }
            }
        }
        let mut state = self.state.borrow_mut();
        state.retained_names = missing.values().map(|&(_, name)| name.clone()).collect();
        state.missing_names = state.retained_names.clone();
        state.retention_deadline = self.io.get_time() + RETENTION;
        Ok(catalog)
    }
}
