//! The state that the agent's tasks share, and their common requests.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, time::Duration};

use futures::{executor::LocalSpawner, lock::Mutex, task::LocalSpawnExt};
use qvol_core::{
    Call, CallError, CatalogCopy, HostCall, HostStatus, NodeId, Reply, VolumeCall, VolumeLocation,
    VolumeStatus,
};

use super::{
    commit::CommitQueue, intent::Progress, io::Io, probe::ProbeQueue, survey::Survey,
    sync::SyncState,
};
use crate::{
    Entry, Revision, StoreError, StoreRequest,
    records::{Action, Intent},
};

/// Covers dialing a host and one sync of its disk, or a takeover.
pub(super) const CALL_TIMEOUT: Duration = Duration::from_secs(3);

/// Why one attempt failed. The caller retries.
#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("{0}")]
    Cluster(String),
}

impl From<CallError> for Failure {
    fn from(error: CallError) -> Self {
        Self::Cluster(error.to_string())
    }
}

/// No `RefCell` is borrowed across an `await`.
pub(super) struct Context {
    pub node: NodeId,
    pub io: Io,
    pub sync: RefCell<SyncState>,
    pub sync_lock: Mutex<()>,
    pub survey: RefCell<Survey>,
    pub survey_lock: Mutex<()>,
    pub probes: RefCell<ProbeQueue>,
    pub commits: RefCell<CommitQueue>,
    /// By intent id: those that this agent drives or, as the reconciler, has seen.
    pub intents: RefCell<BTreeMap<u64, Progress>>,
    spawner: LocalSpawner,
}

impl Context {
    pub fn new(node: NodeId, io: Io, spawner: LocalSpawner) -> Self {
        Self {
            node,
            io,
            sync: RefCell::default(),
            sync_lock: Mutex::new(()),
            survey: RefCell::default(),
            survey_lock: Mutex::new(()),
            probes: RefCell::default(),
            commits: RefCell::default(),
            intents: RefCell::default(),
            spawner,
        }
    }

    pub fn spawn(self: &Rc<Self>, task: impl AsyncFnOnce(&Rc<Self>) + 'static) {
        let context = self.clone();
        self.spawner
            .spawn_local(async move { task(&context).await })
            .expect("only the executor's owner and its tasks spawn");
    }

    pub fn build_intent(&self, action: Action) -> Intent {
        Intent { id: self.io.generate_id(), unix_time: self.io.get_time().as_secs(), action }
    }

    /// Returns the store's revision and the entry of each key that exists.
    pub async fn get_entries<const N: usize>(
        &self,
        keys: [&str; N],
    ) -> Result<(Revision, [Option<Entry>; N]), StoreError> {
        let mut reply = self.io.execute(StoreRequest::Get(keys.map(String::from).into())).await?;
        let entries = keys.map(|key| reply.entries.extract_if(.., |entry| entry.key == key).next());
        Ok((reply.revision, entries))
    }

    pub async fn get_entry(&self, key: &str) -> Result<Option<Entry>, StoreError> {
        let (_, [entry]) = self.get_entries([key]).await?;
        Ok(entry)
    }

    /// Visits the keys under `prefix`, one page at a time. Later pages may be of later revisions.
    pub async fn list_entries(
        &self,
        prefix: &str,
        page_size: usize,
        mut visit: impl FnMut(Entry),
    ) -> Result<(), StoreError> {
        let mut after_key = String::new();
        loop {
            let request = StoreRequest::List { prefix: prefix.into(), after_key, limit: page_size };
            let entries = self.io.execute(request).await?.entries;
            let last_key = entries.get(page_size - 1).map(|entry| entry.key.clone());
            entries.into_iter().for_each(&mut visit);
            let Some(last_key) = last_key else { return Ok(()) };
            after_key = last_key;
        }
    }

    pub async fn get_local_catalog(&self) -> Result<CatalogCopy, CallError> {
        match self.io.call(Call::GetCatalog, CALL_TIMEOUT).await? {
            Reply::Catalog(catalog) => Ok(catalog),
            _ => Err(build_reply_error()),
        }
    }

    pub async fn call_host(&self, node: NodeId, call: HostCall) -> Result<Reply, CallError> {
        self.io.call(Call::Host(node, call), CALL_TIMEOUT).await
    }

    pub async fn get_host_status(&self, node: NodeId) -> Result<Box<HostStatus>, CallError> {
        match self.call_host(node, HostCall::GetBriefStatus).await? {
            Reply::Host(status) if status.has_all_disks() => Ok(status),
            // The callers act on the replicas that a status lacks.
            Reply::Host(_) => Err(CallError::Busy("a disk of the host is not open".to_owned())),
            _ => Err(build_reply_error()),
        }
    }

    pub async fn call_volume(
        &self,
        location: &VolumeLocation,
        call: VolumeCall,
    ) -> Result<Box<VolumeStatus>, CallError> {
        match self.io.call(Call::Volume(location.clone(), call), CALL_TIMEOUT).await? {
            Reply::Volume(status) => Ok(status),
            _ => Err(build_reply_error()),
        }
    }
}

pub(super) fn build_reply_error() -> CallError {
    CallError::Busy("the reply has an unexpected type".into())
}
