//! Turns the agent's inputs and outputs into futures, without doing any I/O.

use std::{
    cell::{OnceCell, RefCell},
    collections::{BTreeMap, VecDeque},
    pin::pin,
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use futures::{
    StreamExt,
    channel::oneshot,
    executor::LocalSpawner,
    future::{Either, select},
    stream::FuturesUnordered,
    task::LocalSpawnExt,
};
use qvol_core::{
    Call, CallError, CallResult, CatalogCopy, ClusterPolicy, HostCall, HostStatus, NodeId, Reply,
    StatusScope, VolumeCall, VolumeLocation, VolumeStatus, flow::Backoff,
};

use crate::{
    Entry, OperationResult, Revision, STORE_TIMEOUT, StoreError, StoreHealth, StoreRequest,
    StoreResult, health::Access,
};

/// Added to a call's timeout, which the node itself enforces unless its event loop is stalled.
const CALL_GRACE: Duration = Duration::from_secs(1);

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

/// What the caller must do on the agent's behalf.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AgentEvent {
    /// Answer with [`Agent::handle_store_result`]. The agent times out by itself, after
    /// [`STORE_TIMEOUT`](crate::STORE_TIMEOUT), so the request or its result may be lost or late.
    Store { token: u64, request: StoreRequest },
    /// Pass to the local node, and answer with [`Agent::handle_call_result`].
    Call { token: u64, call: Call, timeout: Duration },
    /// Answers [`Agent::start_operation`].
    Completed { token: u64, result: OperationResult },
}

/// Futures that wait for a value, by key. Dropping a future removes its key.
pub(super) struct Waiters<K, T>(RefCell<BTreeMap<K, oneshot::Sender<T>>>);

impl<K: Ord + Copy, T> Waiters<K, T> {
    fn new() -> Self {
        Self(RefCell::default())
    }

    async fn wait(&self, key: K) -> T {
        struct Registration<'a, K: Ord, T>(&'a Waiters<K, T>, K);
        impl<K: Ord, T> Drop for Registration<'_, K, T> {
            fn drop(&mut self) {
                self.0.0.borrow_mut().remove(&self.1);
            }
        }
        let (sender, receiver) = oneshot::channel();
        self.0.borrow_mut().insert(key, sender);
        let _registration = Registration(self, key);
        receiver.await.expect("a sender is removed only to send")
    }

    /// Does nothing if the future has timed out.
    pub(super) fn complete(&self, key: K, value: T) {
        if let Some(sender) = self.0.borrow_mut().remove(&key) {
            let _ = sender.send(value);
        }
    }

    pub(super) fn get_first_key(&self) -> Option<K> {
        self.0.borrow().keys().next().copied()
    }
}

pub(super) struct Io {
    pub now: std::cell::Cell<Duration>,
    /// The wall clock's seconds minus those of `now`, which follows no step.
    pub clock_step_seconds: std::cell::Cell<i64>,
    pub rng: RefCell<fastrand::Rng>,
    pub health: RefCell<StoreHealth>,
    /// Once it is set, every store request fails with this cause.
    pub store_refusal: OnceCell<String>,
    pub events: RefCell<VecDeque<AgentEvent>>,
    pub timers: Waiters<(Duration, u64), ()>,
    pub store_requests: Waiters<u64, StoreResult>,
    pub calls: Waiters<u64, CallResult>,
    last_token: std::cell::Cell<u64>,
    spawner: LocalSpawner,
}

impl Io {
    pub fn new(seed: u64, now: Duration, spawner: LocalSpawner) -> Self {
        let health = StoreHealth { since_unix_time: now.as_secs(), ..StoreHealth::default() };
        Self {
            now: now.into(),
            clock_step_seconds: 0.into(),
            rng: fastrand::Rng::with_seed(seed).into(),
            health: health.into(),
            store_refusal: OnceCell::new(),
            events: RefCell::default(),
            timers: Waiters::new(),
            store_requests: Waiters::new(),
            calls: Waiters::new(),
            last_token: 0.into(),
            spawner,
        }
    }

    pub fn spawn<T: 'static>(&self, owner: &Rc<T>, task: impl AsyncFnOnce(&Rc<T>) + 'static) {
        let owner = owner.clone();
        self.spawner
            .spawn_local(async move { task(&owner).await })
            .expect("only the executor's owner and its tasks spawn");
    }

    pub fn get_time(&self) -> Duration {
        self.now.get()
    }

    pub fn get_unix_time(&self) -> u64 {
        self.get_time().as_secs().saturating_add_signed(self.clock_step_seconds.get())
    }

    pub fn generate_id(&self) -> u64 {
        self.rng.borrow_mut().u64(..)
    }

    /// Returns a random duration below `limit`.
    /// Sleeps until the next attempt is due.
    pub async fn wait_for_retry(&self, backoff: &mut Backoff) {
        const MAX_INTERVAL: Duration = Duration::from_secs(4);
        let now = self.get_time();
        let due_at = backoff.schedule_with_jitter(now, MAX_INTERVAL, &mut self.rng.borrow_mut());
        self.sleep(due_at - now).await;
    }

    pub fn generate_jitter(&self, limit: Duration) -> Duration {
        limit.mul_f64(self.rng.borrow_mut().f64())
    }

    fn allocate_token(&self) -> u64 {
        self.last_token.update(|token| token + 1);
        self.last_token.get()
    }

    pub async fn sleep_until(&self, deadline: Duration) {
        if deadline > self.get_time() {
            self.timers.wait((deadline, self.allocate_token())).await;
        }
    }

    pub async fn sleep(&self, duration: Duration) {
        self.sleep_until(self.get_time() + duration).await;
    }

    /// Returns `None`, and drops `future`, if it is still pending at `deadline`.
    pub async fn run_until<T>(
        &self,
        deadline: Duration,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        match select(pin!(future), pin!(self.sleep_until(deadline))).await {
            Either::Left((value, _)) => Some(value),
            Either::Right(_) => None,
        }
    }

    /// Makes one attempt.
    pub async fn execute(&self, request: StoreRequest) -> StoreResult {
        let token = self.allocate_token();
        let access = match request {
            StoreRequest::Get(_) => Access::Get,
            StoreRequest::Commit(_) => Access::Write,
            _ => Access::Scan,
        };
        if let Some(cause) = self.store_refusal.get() {
            let result = Err(StoreError::Unavailable(cause.clone()));
            self.health.borrow_mut().record_result(self.get_time(), access, &result);
            return result;
        }
        self.health.borrow_mut().write_count += u64::from(access == Access::Write);
        self.events.borrow_mut().push_back(AgentEvent::Store { token, request });
        let reply =
            self.run_until(self.get_time() + STORE_TIMEOUT, self.store_requests.wait(token));
        let result = reply.await.unwrap_or_else(|| {
            Err(StoreError::Unavailable(format!("no answer within {STORE_TIMEOUT:?}")))
        });
        self.health.borrow_mut().record_result(self.get_time(), access, &result);
        result
    }

    pub async fn call(&self, call: Call, timeout: Duration) -> CallResult {
        let token = self.allocate_token();
        self.events.borrow_mut().push_back(AgentEvent::Call { token, call, timeout });
        let reply = self.run_until(self.get_time() + timeout + CALL_GRACE, self.calls.wait(token));
        reply.await.unwrap_or(Err(CallError::Timeout))
    }

    /// Returns the store's revision and the entry of each key that exists.
    pub async fn get_entries<const N: usize>(
        &self,
        keys: [&str; N],
    ) -> Result<(Revision, [Option<Entry>; N]), StoreError> {
        let mut reply = self.execute(StoreRequest::Get(keys.map(String::from).into())).await?;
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
            let entries = self.execute(request).await?.entries;
            let last_key = entries.get(page_size - 1).map(|entry| entry.key.clone());
            entries.into_iter().for_each(&mut visit);
            let Some(last_key) = last_key else { return Ok(()) };
            after_key = last_key;
        }
    }

    pub async fn get_local_catalog(&self) -> Result<CatalogCopy, CallError> {
        match self.call(Call::GetCatalog, CALL_TIMEOUT).await? {
            Reply::Catalog(catalog) => Ok(catalog),
            _ => Err(build_reply_error()),
        }
    }

    pub async fn call_host(&self, node: NodeId, call: HostCall) -> Result<Reply, CallError> {
        self.call(Call::Host(node, call), CALL_TIMEOUT).await
    }

    pub async fn merge_policy(
        &self,
        node: NodeId,
        policy: Arc<ClusterPolicy>,
    ) -> Result<(), CallError> {
        self.call_host(node, HostCall::MergePolicy(policy)).await.map(drop)
    }

    pub async fn get_host_status(&self, node: NodeId) -> Result<Box<HostStatus>, CallError> {
        // The callers act on the replicas that a status lacks.
        Some(self.get_partial_status(node).await?)
            .filter(|status| status.has_all_disks())
            .ok_or_else(|| CallError::Busy("a disk of the host is not open".to_owned()))
    }

    /// Its lists may lack the replicas of a disk that is not running.
    pub async fn get_partial_status(&self, node: NodeId) -> Result<Box<HostStatus>, CallError> {
        HostStatus::fetch_pages(StatusScope::Brief, |call| self.call_host(node, call)).await
    }

    /// Whether one of the hosts in `location` hears the volume's controller. Starts no search.
    pub async fn is_serving(&self, location: &VolumeLocation) -> bool {
        const TIMEOUT: Duration = Duration::from_secs(1);
        let hears_controller = async |node: &NodeId| {
            let reply =
                self.call(Call::Host(*node, HostCall::ListCopies(location.volume)), TIMEOUT).await;
            matches!(reply, Ok(Reply::Copies(it)) if it.location.as_ref().is_some_and(|it| it.has_controller))
        };
        FuturesUnordered::from_iter(location.nodes.iter().map(hears_controller))
            .any(async |it| it)
            .await
    }

    pub async fn call_volume(
        &self,
        location: &VolumeLocation,
        call: VolumeCall,
    ) -> Result<Box<VolumeStatus>, CallError> {
        match self.call(Call::Volume(location.clone(), call), CALL_TIMEOUT).await? {
            Reply::Volume(status) => Ok(status),
            _ => Err(build_reply_error()),
        }
    }
}

pub(super) fn build_reply_error() -> CallError {
    CallError::Busy("the reply has an unexpected type".into())
}
