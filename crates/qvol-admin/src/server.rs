//! The listeners: the whole API behind mutual TLS, and optionally its read-only part in plain HTTP.

use std::{
    io,
    sync::Arc,
    time::{Duration, SystemTime},
};

use axum::Router;
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use qvol_catalog::Catalog;
use qvol_core::{LoopMetrics, NodeClient};
use qvol_transport::set_silence_timeout;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;

use crate::{api, cluster::Cluster, latency::LatencyHistory, page::StatusCache};

/// For each listener, so that HTTP clients cannot use up the node's file descriptors.
const MAX_CONNECTIONS: usize = 128;
/// Limits the TLS handshake, each request's header, and the idle time between requests.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// Frees the connection of a client that went silent within a request's or a response's body.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);
/// Each survey of 600 hosts holds tens of megabytes.
const MAX_CONCURRENT_SURVEYS: usize = 4;

pub struct ServerOptions {
    pub node: Arc<dyn NodeClient>,
    pub catalog: Catalog,
    pub listener: std::net::TcpListener,
    /// Must require a client certificate: whoever completes the handshake may call the whole API.
    pub tls_config: Arc<rustls::ServerConfig>,
    /// Serves the status page, its JSON and the metrics to anyone, in plain HTTP.
    pub read_only_listener: Option<std::net::TcpListener>,
    pub get_loop_metrics: Arc<dyn Fn() -> LoopMetrics + Send + Sync>,
    pub get_certificate_expiry: Arc<dyn Fn() -> SystemTime + Send + Sync>,
}

/// What the request handlers share.
pub struct Service {
    pub cluster: Cluster,
    pub catalog: Catalog,
    pub get_loop_metrics: Arc<dyn Fn() -> LoopMetrics + Send + Sync>,
    pub get_certificate_expiry: Arc<dyn Fn() -> SystemTime + Send + Sync>,
    pub latency: LatencyHistory,
    pub status_cache: StatusCache,
}

/// Serves until it is dropped. Needs a tokio runtime with I/O and timers.
pub async fn serve(options: ServerOptions) -> io::Result<()> {
    let service = Arc::new(Service {
        cluster: Cluster {
            node: options.node,
            survey_permits: Semaphore::new(MAX_CONCURRENT_SURVEYS),
        },
        catalog: options.catalog,
        get_loop_metrics: options.get_loop_metrics,
        get_certificate_expiry: options.get_certificate_expiry,
        latency: LatencyHistory::default(),
        status_cache: StatusCache::default(),
    });
    let (full_router, read_only_router) = api::build_routers(&service);
    let serve_read_only = async {
        match options.read_only_listener {
            Some(listener) => accept_connections(listener, read_only_router, None).await,
            None => Ok(()),
        }
    };
    let sample_latency = async {
        service.latency.sample_forever(&*service.get_loop_metrics).await;
        Ok(())
    };
    let serve_api =
        accept_connections(options.listener, full_router, Some(options.tls_config.into()));
    tokio::try_join!(serve_api, serve_read_only, sample_latency).map(drop)
}

async fn accept_connections(
    listener: std::net::TcpListener,
    router: Router,
    acceptor: Option<TlsAcceptor>,
) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(listener)?;
    let permits = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        match listener.accept().await {
            Ok((stream, peer)) => {
                let (acceptor, router) = (acceptor.clone(), router.clone());
                tokio::spawn(async move {
                    if let Err(error) = serve_connection(stream, acceptor, router).await {
                        tracing::debug!(%peer, %error, "admin connection failed");
                    }
                    drop(permit);
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept an admin connection");
                sleep(Duration::from_secs(1)).await;
            }
        }
    }
    Ok(())
}

async fn serve_connection(
    stream: TcpStream,
    acceptor: Option<TlsAcceptor>,
    router: Router,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    set_silence_timeout(&stream, SILENCE_TIMEOUT)?;
    match acceptor {
        Some(acceptor) => {
            serve_http(timeout(IDLE_TIMEOUT, acceptor.accept(stream)).await??, router).await
        }
        None => serve_http(stream, router).await,
    }
}

async fn serve_http(stream: impl AsyncRead + AsyncWrite + Unpin, router: Router) -> io::Result<()> {
    hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router))
        .await
        .map_err(io::Error::other)
}
