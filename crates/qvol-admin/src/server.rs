//! The listeners: the whole API behind mutual TLS, and optionally its read-only part in plain HTTP.

use std::{io, net::TcpListener, pin::Pin, sync::Arc};

use qvol_catalog::Catalog;
use qvol_core::{LoopMetrics, NodeClient};
use qvol_transport::credentials::Credentials;
use tokio::sync::Semaphore;

use crate::{
    api, cluster::Cluster, latency::LatencyHistory, listener, page::SurveyCache, service::Service,
};

/// Each survey of 600 hosts holds tens of megabytes.
const MAX_CONCURRENT_SURVEYS: usize = 4;

/// A listener that may not be open yet.
pub type FutureListener = Pin<Box<dyn Future<Output = TcpListener> + Send>>;

/// An entry of `seeds` in the node's config.
pub struct Seed {
    pub address: String,
    /// The host that the config gives this address, or else the address's host name.
    pub node: qvol_core::NodeId,
}

pub struct ServerOptions {
    pub node: Arc<dyn NodeClient>,
    pub catalog: Catalog,
    pub listener: FutureListener,
    /// The host's.
    pub credentials: Credentials,
    pub seeds: Vec<Seed>,
    /// Serves the status page, its JSON and the metrics to anyone, in plain HTTP.
    pub read_only_listener: Option<FutureListener>,
    pub get_loop_metrics: Arc<dyn Fn() -> LoopMetrics + Send + Sync>,
}

/// Serves until it is dropped. Needs a tokio runtime with I/O and timers.
pub async fn serve(options: ServerOptions) -> io::Result<()> {
    let service = Arc::new(Service {
        cluster: Cluster {
            catalog: options.catalog.clone(),
            node: options.node,
            survey_permits: Semaphore::new(MAX_CONCURRENT_SURVEYS),
            full_survey_permits: Semaphore::new(MAX_CONCURRENT_SURVEYS / 2),
            next_surveys: Default::default(),
        },
        catalog: options.catalog,
        get_loop_metrics: options.get_loop_metrics,
        credentials: options.credentials.clone(),
        seeds: options.seeds,
        latency: LatencyHistory::default(),
        watched_volumes: Default::default(),
        spreading_images: Default::default(),
        held_origins: Default::default(),
        quota_locks: Default::default(),
        status_caches: [SurveyCache::new(), SurveyCache::new()],
        volume_cache: SurveyCache::new(),
    });
    let (full_router, read_only_router) = api::build_routers(&service);
    let serve_read_only = async {
        match options.read_only_listener {
            Some(socket) => listener::serve_plaintext(socket.await, read_only_router).await,
            None => Ok(()),
        }
    };
    let sample_latency = async {
        service.latency.sample_forever(&*service.get_loop_metrics).await;
        Ok(())
    };
    let serve_api = async {
        listener::serve_tls(options.listener.await, full_router, options.credentials).await
    };
    tokio::try_join!(serve_api, serve_read_only, sample_latency).map(drop)
}
