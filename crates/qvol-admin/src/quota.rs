//! Keeps one reader's certificate from using what the others need.

use std::{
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
use rustls::pki_types::CertificateDer;
use tokio::{sync::Semaphore, time::timeout};

use crate::{ApiError, ApiResult};

/// A quarter of the connections of all readers.
const MAX_CONNECTION_COUNT: usize = 32;
/// Half of the surveys that run at once.
const MAX_REQUEST_COUNT: usize = 2;
/// axum's own limit.
const MAX_BODY_BYTES: usize = 2 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Quota {
    pub connection_permits: Arc<Semaphore>,
    request_permits: Semaphore,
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
                request_permits: Semaphore::new(MAX_REQUEST_COUNT),
            })
        });
        quota.clone()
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
    let _permit = match quota.as_ref().filter(|_| parts.uri.path() != "/v1/node") {
        Some(quota) => quota.request_permits.acquire().await.ok(),
        None => None,
    };
    Ok(next.run(Request::from_parts(parts, body.into())).await)
}
