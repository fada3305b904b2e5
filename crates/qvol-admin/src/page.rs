//! The read-only status page. Its assets are compiled into the binary.

use std::{sync::Arc, time::Duration};

use axum::{Router, http::header, routing::get};
use tokio::{sync::Mutex, time::Instant};

use crate::ApiResult;

/// However many browsers poll, the node surveys the hosts at most this often for them.
const CACHE_LIFETIME: Duration = Duration::from_secs(2);
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
                                       connect-src 'self'; img-src data:; frame-ancestors 'none'";
/// Path, content type and text.
const ASSETS: [(&str, &str, &str); 3] = [
    ("/", "text/html; charset=utf-8", include_str!("../page/index.html")),
    ("/status.css", "text/css; charset=utf-8", include_str!("../page/status.css")),
    ("/status.js", "text/javascript; charset=utf-8", include_str!("../page/status.js")),
];

pub fn build_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    ASSETS.into_iter().fold(Router::new(), |router, (path, content_type, text)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, text)))
    })
}

pub struct SurveyCache<T>(Mutex<Option<(Instant, Arc<T>)>>);

impl<T> SurveyCache<T> {
    pub fn new() -> Self {
        Self(Mutex::new(None))
    }

    /// Concurrent callers share one `build`.
    pub async fn get_or_build(
        &self,
        build: impl Future<Output = ApiResult<T>>,
    ) -> ApiResult<Arc<T>> {
        let mut entry = self.0.lock().await;
        if let Some((built_at, value)) = &*entry
            && built_at.elapsed() < CACHE_LIFETIME
        {
            return Ok(value.clone());
        }
        let value = Arc::new(build.await?);
        *entry = Some((Instant::now(), value.clone()));
        Ok(value)
    }
}
