//! Runs one request at a time that adds to a tenant's provisioned bytes: in the cluster while the
//! store is up, and otherwise on each node. A create that has reserved its bytes on the node does not
//! keep others waiting for a store that is down.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use qvol_catalog::{Catalog, Operation, OperationReply};
use qvol_core::TenantId;
use tokio::{
    sync::{Mutex as AsyncMutex, OwnedMutexGuard, oneshot, watch},
    time::{Instant, sleep, timeout},
};
use tracing::Instrument;

use crate::{ApiError, ApiResult, Outcome};

const LOCK_TIMEOUT: Duration = Duration::from_secs(45);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// A waiter takes a lock that it has seen unchanged for this long, so no clocks are compared.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(10);
/// After so many consecutive failures of the store, a request runs under the node's lock alone.
const MAX_FAILURE_COUNT: u32 = 3;

#[derive(Default)]
pub struct QuotaLocks(Mutex<BTreeMap<TenantId, NodeLock>>);

type NodeGuard = OwnedMutexGuard<Option<Instant>>;

#[derive(Clone, Default)]
struct NodeLock {
    /// Holds when a request last gave up on the store's lock.
    mutex: Arc<AsyncMutex<Option<Instant>>>,
    /// Of this node's unfinished creates.
    reserved_bytes: watch::Sender<u128>,
}

struct HeldLock {
    _release_store_lock: oneshot::Sender<()>,
    /// Shared with the task that holds the store's lock.
    node_guard: Option<Arc<NodeGuard>>,
    reserved_bytes: watch::Sender<u128>,
    own_reserved_bytes: u128,
    has_store_failed: bool,
}

impl Drop for HeldLock {
    fn drop(&mut self) {
        self.reserved_bytes.send_modify(|bytes| *bytes -= self.own_reserved_bytes);
    }
}

/// Dropping it releases the tenant's lock.
#[derive(Default)]
pub struct QuotaPermit(Option<HeldLock>);

impl QuotaPermit {
    /// Whether the request runs under the node's lock alone.
    pub fn has_store_failed(&self) -> bool {
        self.0.as_ref().is_some_and(|lock| lock.has_store_failed)
    }

    /// Returns the bytes of the other creates that run on this node.
    pub fn get_reserved_bytes(&self) -> u128 {
        self.0.as_ref().map_or(0, |lock| *lock.reserved_bytes.borrow())
    }

    pub async fn wait_for_reservations(&self) -> ApiResult<()> {
        let Some(lock) = &self.0 else { return Ok(()) };
        let mut receiver = lock.reserved_bytes.subscribe();
        let result = timeout(LOCK_TIMEOUT, receiver.wait_for(|bytes| *bytes == 0)).await;
        result.map(drop).map_err(|_| build_timeout_error())
    }

    /// Lets the node's next request start while this one does not hold the store's lock.
    pub fn reserve_bytes(&mut self, bytes: u128) {
        if let Some(lock) = &mut self.0 {
            lock.own_reserved_bytes += bytes;
            lock.reserved_bytes.send_modify(|sum| *sum += bytes);
            lock.node_guard = None;
        }
    }

    /// Holds the permit until `operation` ends, even if its caller disconnects.
    pub async fn run_operation<T: Send + 'static>(
        self,
        operation: impl Future<Output = ApiResult<T>> + Send + 'static,
    ) -> ApiResult<T> {
        let Some(guard) = self.0 else { return operation.await };
        let task = tokio::spawn(async move { (operation.await, drop(guard)).0 }.in_current_span());
        task.await.map_err(|error| {
            ApiError::unavailable(error.to_string()).with_outcome(Outcome::Unknown)
        })?
    }
}

impl QuotaLocks {
    pub async fn lock_tenant(&self, catalog: &Catalog, tenant: TenantId) -> ApiResult<QuotaPermit> {
        crate::quota::release_request_permit();
        let NodeLock { mutex, reserved_bytes } = self
            .0
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .entry(tenant)
            .or_default()
            .clone();
        let requested_at = Instant::now();
        let lock =
            StoreLock { catalog: catalog.clone(), tenant, holder: fastrand::u64(..), requested_at };
        let acquire = async {
            let node_guard = mutex.lock_owned().await;
            let (acquired_sender, acquired_receiver) = oneshot::channel();
            let (release_sender, release_receiver) = oneshot::channel();
            // A task of its own releases the store's lock even if this future is dropped.
            tokio::spawn(lock.hold_until(node_guard, acquired_sender, release_receiver));
            let node_guard = acquired_receiver.await.ok()?;
            Some(QuotaPermit(Some(HeldLock {
                _release_store_lock: release_sender,
                has_store_failed: **node_guard >= Some(requested_at),
                node_guard: Some(node_guard),
                reserved_bytes,
                own_reserved_bytes: 0,
            })))
        };
        timeout(LOCK_TIMEOUT, acquire).await.ok().flatten().ok_or_else(build_timeout_error)
    }
}

fn build_timeout_error() -> ApiError {
    ApiError::unavailable(
        "an earlier create, resize or snapshot of this tenant has not ended; retry later",
    )
}

struct StoreLock {
    catalog: Catalog,
    tenant: TenantId,
    holder: u64,
    requested_at: Instant,
}

impl StoreLock {
    /// Keeps `node_guard` until the store fails, so that only one request of a node polls the store.
    async fn hold_until(
        self,
        mut node_guard: NodeGuard,
        acquired: oneshot::Sender<Arc<NodeGuard>>,
        mut release: oneshot::Receiver<()>,
    ) {
        let Self { tenant, holder, .. } = self;
        let (mut failure_count, mut last_renewal) = (0, None::<(u64, Instant)>);
        // The requests in the node's queue do not each repeat the attempts that they have waited for.
        while *node_guard < Some(self.requested_at) && !acquired.is_closed() {
            let expired = last_renewal.filter(|(_, seen_at)| seen_at.elapsed() > EXPIRY_TIMEOUT);
            let expired_revision = expired.map(|(revision, _)| revision);
            match self.execute(Operation::LockTenant { tenant, holder, expired_revision }).await {
                Some(OperationReply::Locked(revision)) => {
                    failure_count = 0;
                    last_renewal = (last_renewal.filter(|(known, _)| *known == revision))
                        .or(Some((revision, Instant::now())));
                    sleep(POLL_INTERVAL).await;
                }
                Some(_) => break,
                None if failure_count + 1 < MAX_FAILURE_COUNT => failure_count += 1,
                None => *node_guard = Some(Instant::now()),
            }
        }
        let is_held = *node_guard < Some(self.requested_at);
        let shared_guard = Arc::new(node_guard);
        let mut node_guard = is_held.then(|| shared_guard.clone());
        if acquired.send(shared_guard).is_ok() {
            while timeout(RENEWAL_INTERVAL, &mut release).await.is_err() {
                let renewal = Operation::LockTenant { tenant, holder, expired_revision: None };
                if self.execute(renewal).await.is_none() {
                    drop(node_guard.take());
                }
            }
        }
        self.execute(Operation::UnlockTenant { tenant, holder }).await;
    }

    async fn execute(&self, operation: Operation) -> Option<OperationReply> {
        crate::intents::query_store(&self.catalog, operation).await
    }
}
