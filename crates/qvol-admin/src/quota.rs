//! Keeps one reader's certificate from using what the others need.

use std::{
    cell::Cell,
    collections::HashMap,
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use axum::{
    body::to_bytes,
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use qvol_core::TenantId;
use rustls::pki_types::CertificateDer;
use tokio::{
    sync::{AcquireError, OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use crate::{ApiError, ApiResult};

/// A quarter of the connections of all readers.
const MAX_CONNECTION_COUNT: usize = 32;
/// One for a request, and one with which the client checks on it.
const RESERVED_CONNECTION_COUNT: usize = 2;
/// Half of the surveys that run at once.
const MAX_REQUEST_COUNT: usize = 2;
/// axum's own limit.
const MAX_BODY_BYTES: usize = 2 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Quota {
    pub connection_permits: Arc<Semaphore>,
    request_permits: Arc<Semaphore>,
}

/// By certificate chain, for as long as a connection uses it.
#[derive(Default)]
pub struct Quotas(Mutex<HashMap<Vec<CertificateDer<'static>>, Arc<Quota>>>);

impl Quotas {
    pub fn get_or_insert_quota(&self, chain: &[CertificateDer<'static>]) -> Arc<Quota> {
        let mut quotas = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        quotas.retain(|_, quota| Arc::strong_count(quota) > 1);
        let quota = quotas.entry(chain.to_vec()).or_insert_with(|| {
            Arc::new(Quota {
                connection_permits: Semaphore::new(MAX_CONNECTION_COUNT).into(),
                request_permits: Semaphore::new(MAX_REQUEST_COUNT).into(),
            })
        });
        quota.clone()
    }
}

/// The connections of all tenants. Each has a reserve that no other tenant can take.
pub struct TenantPermits {
    shared: Arc<Semaphore>,
    /// Bounded by [`qvol_core::MAX_TENANT_COUNT`].
    reserves: Mutex<HashMap<TenantId, Arc<Semaphore>>>,
}

impl TenantPermits {
    pub fn new(shared_count: usize) -> Self {
        Self { shared: Semaphore::new(shared_count).into(), reserves: Mutex::default() }
    }

    pub async fn acquire_permit(
        &self,
        tenant: TenantId,
    ) -> Result<OwnedSemaphorePermit, AcquireError> {
        let reserve = (self.reserves.lock().unwrap_or_else(PoisonError::into_inner).entry(tenant))
            .or_insert_with(|| Semaphore::new(RESERVED_CONNECTION_COUNT).into())
            .clone();
        tokio::select! {
            biased;
            permit = self.shared.clone().acquire_owned() => permit,
            permit = reserve.acquire_owned() => permit,
        }
    }
}

/// Middleware that reads the body first, so that a silent client holds no permit. The operator has no `quota`.
pub async fn admit_request(
    State(quota): State<Option<Arc<Quota>>>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let (parts, body) = request.into_parts();
    let body = timeout(BODY_TIMEOUT, to_bytes(body, MAX_BODY_BYTES))
        .await
        .map_err(|_| ApiError::invalid(format!("the request's body took over {BODY_TIMEOUT:?}")))?
        .map_err(|error| ApiError::invalid(format!("cannot read the request's body: {error}")))?;
    // A client asks for `/v1/node` to check on its own slow request, which holds a permit.
    let permit = match quota.as_ref().filter(|_| parts.uri.path() != "/v1/node") {
        Some(quota) => quota.request_permits.clone().acquire_owned().await.ok(),
        None => None,
    };
    let response = next.run(Request::from_parts(parts, body.into()));
    Ok(REQUEST_PERMIT.scope(Cell::new(permit), response).await)
}

tokio::task_local! {
    static REQUEST_PERMIT: Cell<Option<OwnedSemaphorePermit>>;
}

/// Call this before a wait for the store or a lock, so that it delays no request that needs neither.
pub fn release_request_permit() {
    _ = REQUEST_PERMIT.try_with(Cell::take);
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_tenant_connects_while_another_holds_all_shared_permits() {
        let permits = TenantPermits::new(8);
        let acquire_all = |id| {
            let acquire = || permits.acquire_permit(TenantId(id)).now_or_never();
            Vec::from_iter(std::iter::from_fn(acquire))
        };
        let (first, second) = (acquire_all(1), acquire_all(2));
        assert_eq!(first.len(), 8 + RESERVED_CONNECTION_COUNT);
        assert_eq!(second.len(), RESERVED_CONNECTION_COUNT);
        drop(first);
        assert_eq!(acquire_all(2).len(), 8);
    }
}
