//! Accepts HTTP connections, bounds their number, and ends those whose certificate is invalid.

use std::{io, sync::Arc, time::Duration};

use axum::{Router, middleware::from_fn_with_state};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use qvol_transport::{
    ConnectionError, PendingConnections,
    credentials::{Credentials, PeerCertificate, Permission},
    set_silence_timeout,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    sync::{Semaphore, oneshot},
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;

use crate::{
    authorization::authorize_request,
    quota::{Quotas, TenantPermits, admit_request},
};

/// For admins, for tenants and for the other roles separately, so that none locks out another.
const MAX_AUTHENTICATED_CONNECTIONS: usize = 128;
/// Limits the TLS handshake, each request's header, and the idle time between requests.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// Frees the connection of a client that went silent within a request's or a response's body.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);
const CERTIFICATE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// No client proves anything here, so any connection may be evicted by newer ones.
pub async fn serve_plaintext(listener: std::net::TcpListener, router: Router) -> io::Result<()> {
    accept_connections(listener, |stream, slot| slot.run(serve_http(stream, router.clone()))).await
}

pub async fn serve_tls(
    listener: std::net::TcpListener,
    router: Router,
    credentials: Credentials,
) -> io::Result<()> {
    let server = Arc::new(TlsServer {
        acceptor: credentials.build_admin_server_config().into(),
        credentials,
        router,
        admin_permits: Semaphore::new(MAX_AUTHENTICATED_CONNECTIONS).into(),
        reader_permits: Semaphore::new(MAX_AUTHENTICATED_CONNECTIONS).into(),
        tenant_permits: TenantPermits::new(MAX_AUTHENTICATED_CONNECTIONS),
        reader_quotas: Quotas::default(),
    });
    accept_connections(listener, |stream, slot| server.clone().serve_connection(stream, slot)).await
}

/// A connection's entry in its listener's [`PendingConnections`].
struct PendingSlot(oneshot::Receiver<()>);

impl PendingSlot {
    /// Runs `future` unless the connection is evicted first, and then frees the slot.
    async fn run<T>(self, future: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        tokio::select! {
            result = future => result,
            _ = self.0 => Err(io::Error::other(ConnectionError::Evicted)),
        }
    }
}

async fn accept_connections<F: Future<Output = io::Result<()>> + Send + 'static>(
    listener: std::net::TcpListener,
    serve_connection: impl Fn(TcpStream, PendingSlot) -> F,
) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(listener)?;
    let mut pending = PendingConnections::for_client_port();
    loop {
        let (stream, peer) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an admin connection");
                sleep(Duration::from_secs(1)).await;
                continue;
            }
        };
        let (sender, receiver) = oneshot::channel();
        pending.remove_if(oneshot::Sender::is_closed);
        // Dropping a sender wakes its slot.
        drop(pending.insert(sender));
        let connection =
            configure_socket(&stream).map(|()| serve_connection(stream, PendingSlot(receiver)));
        tokio::spawn(async move {
            if let Err(error) = async { connection?.await }.await {
                tracing::debug!(%peer, %error, "admin connection failed");
            }
        });
    }
}

fn configure_socket(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    set_silence_timeout(stream, SILENCE_TIMEOUT)
}

struct TlsServer {
    acceptor: TlsAcceptor,
    credentials: Credentials,
    router: Router,
    admin_permits: Arc<Semaphore>,
    reader_permits: Arc<Semaphore>,
    tenant_permits: TenantPermits,
    reader_quotas: Quotas,
}

impl TlsServer {
    async fn serve_connection(
        self: Arc<Self>,
        stream: TcpStream,
        slot: PendingSlot,
    ) -> io::Result<()> {
        let admit_client = async {
            let address = stream.peer_addr()?.ip();
            let stream = timeout(IDLE_TIMEOUT, self.acceptor.accept(stream)).await??;
            let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
            let certificate =
                self.credentials.track_peer(chain, address, None).map_err(io::Error::other)?;
            let tenant = certificate.get_identity().tenant;
            let is_admin =
                certificate.get_role().has_permission(Permission::Administer) && tenant.is_none();
            let permits = if is_admin { &self.admin_permits } else { &self.reader_permits };
            let quota = (!is_admin).then(|| self.reader_quotas.get_or_insert_quota(chain));
            let own_permit = match &quota {
                Some(quota) => quota.connection_permits.clone().acquire_owned().await.ok(),
                None => None,
            };
            let permit = match tenant {
                Some(tenant) => self.tenant_permits.acquire_permit(tenant).await,
                None => permits.clone().acquire_owned().await,
            };
            let permit = permit.map_err(io::Error::other)?;
            Ok((stream, certificate, quota, (own_permit, permit)))
        };
        let (stream, certificate, quota, _permits) = slot.run(admit_client).await?;
        let authorization =
            from_fn_with_state(certificate.get_identity().clone(), authorize_request);
        // Nesting keeps the layer from being applied to each route for each connection.
        let router = Router::new()
            .fallback_service(self.router.clone())
            .layer(from_fn_with_state(quota, admit_request))
            .layer(authorization)
            .layer(axum::Extension(crate::policy::CallerSerial(certificate.get_serial().into())));
        tokio::select! {
            biased;
            error = wait_until_invalid(certificate) => Err(io::Error::other(error)),
            result = serve_http(stream, router) => result,
        }
    }
}

async fn wait_until_invalid(mut certificate: PeerCertificate) -> rustls::Error {
    loop {
        if let Err(error) = certificate.check_validity() {
            return error;
        }
        sleep(CERTIFICATE_CHECK_INTERVAL).await;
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
