//! Runs one request at a time that adds to a tenant's provisioned bytes: in the cluster while the
//! store is up, and otherwise on each node.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use qvol_catalog::{Catalog, Operation, OperationReply};
use qvol_core::TenantId;
use tokio::{
    sync::{Mutex as AsyncMutex, oneshot},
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
pub struct QuotaLocks(Mutex<BTreeMap<TenantId, Arc<AsyncMutex<()>>>>);

/// Dropping it releases the tenant's lock.
#[derive(Default)]
pub struct QuotaPermit(Option<oneshot::Sender<()>>);

impl QuotaPermit {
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
        let node_lock = self
            .0
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .entry(tenant)
            .or_default()
            .clone();
        let lock = StoreLock { catalog: catalog.clone(), tenant, holder: fastrand::u64(..) };
        let acquire = async {
            let node_guard = node_lock.lock_owned().await;
            let (acquired_sender, acquired_receiver) = oneshot::channel();
            let (release_sender, release_receiver) = oneshot::channel();
            // A task of its own releases the store's lock even if this future is dropped.
            tokio::spawn(async move {
                lock.hold_until(acquired_sender, release_receiver).await;
                drop(node_guard);
            });
            acquired_receiver.await.ok().map(|()| QuotaPermit(Some(release_sender)))
        };
        timeout(LOCK_TIMEOUT, acquire).await.ok().flatten().ok_or_else(|| {
            ApiError::unavailable(
                "an earlier create, resize or snapshot of this tenant has not ended; retry later",
            )
        })
    }
}

struct StoreLock {
    catalog: Catalog,
    tenant: TenantId,
    holder: u64,
}

impl StoreLock {
    async fn hold_until(&self, acquired: oneshot::Sender<()>, mut release: oneshot::Receiver<()>) {
        let Self { tenant, holder, .. } = *self;
        let (mut failure_count, mut last_renewal) = (0, None::<(u64, Instant)>);
        while failure_count < MAX_FAILURE_COUNT && !acquired.is_closed() {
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
                None => failure_count += 1,
            }
        }
        if acquired.send(()).is_ok() {
            while timeout(RENEWAL_INTERVAL, &mut release).await.is_err() {
                self.execute(Operation::LockTenant { tenant, holder, expired_revision: None })
                    .await;
            }
        }
        self.execute(Operation::UnlockTenant { tenant, holder }).await;
    }

    async fn execute(&self, operation: Operation) -> Option<OperationReply> {
        crate::intents::query_store(&self.catalog, operation).await
    }
}
