//! A blocking client of the admin API. Each request goes to the first node that proves to be alive,
//! which a node that is cut off from the other hosts does late.

use std::{
    error::Error,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use axum::http::{Method, Request, Response, header, request};
use bytes::Bytes;
use futures_util::{StreamExt, stream::FuturesUnordered};
use http_body_util::{BodyExt, Full};
use hyper::{body::Incoming, client::conn::http1};
use hyper_util::rt::TokioIo;
use qvol_core::{GuestName, SnapshotSelector, VolumeSelector};
use qvol_transport::{set_silence_timeout, wire::WIRE_VERSIONS};
use rustls::{ClientConfig, pki_types::ServerName};
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    net::TcpStream,
    runtime::Runtime,
    time::{Instant, sleep, timeout, timeout_at},
};
use tokio_rustls::{TlsConnector, client::TlsStream};

use crate::{
    api::{CHECK_PEERS_HEADER, MAX_BATCH_HEADER, WIRE_VERSION_HEADER},
    commands::CommandTarget,
    *,
};

/// The number of addresses being tried doubles after each such interval without an answer, or once all have failed.
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(80);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than any of the server's own timeouts, whose errors say more.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(150);
/// While a request waits, its node must prove to be alive at this interval, within [`CONNECT_TIMEOUT`].
const LIVENESS_INTERVAL: Duration = Duration::from_secs(2);

type Connection = http1::SendRequest<Full<Bytes>>;
type TransportError = Box<dyn Error + Send + Sync>;
type TransportResult<T> = Result<T, TransportError>;

#[derive(Debug, thiserror::Error)]
#[error(
    "it runs another release, without wire version {}: see the changelog's upgrade steps", WIRE_VERSIONS.end()
)]
struct OtherRelease;

pub struct Client {
    /// `None` only while the client is dropped.
    runtime: Option<Runtime>,
    addresses: Vec<String>,
    /// The index of the address that answered last.
    preferred_index: AtomicUsize,
    /// That node was the first to answer a check of its peers, and no request has been unavailable since.
    is_preference_checked: AtomicBool,
    connector: TlsConnector,
}

impl Client {
    /// `addresses` are the `HOST:PORT` of any nodes' admin APIs, the preferred one first.
    /// `tls_config` must accept any host of the cluster, under any server name.
    pub fn new(addresses: Vec<String>, tls_config: Arc<ClientConfig>) -> io::Result<Self> {
        Ok(Self {
            runtime: Some(tokio::runtime::Builder::new_current_thread().enable_all().build()?),
            addresses,
            preferred_index: AtomicUsize::new(0),
            is_preference_checked: AtomicBool::new(false),
            connector: tls_config.into(),
        })
    }

    /// Returns the name of the node that answers.
    pub fn get_node(&self) -> ApiResult<String> {
        self.get("/v1/node")
    }

    pub fn get_certificates(&self) -> ApiResult<CertificateReport> {
        self.get("/v1/node/certificates")
    }

    pub fn get_status(&self) -> ApiResult<StatusReport> {
        self.get("/v1/status")
    }

    pub fn list_volumes(&self) -> ApiResult<Vec<VolumeReport>> {
        self.get("/v1/volumes")
    }

    pub fn get_volume(&self, name: &str) -> ApiResult<VolumeReport> {
        self.get(&format_path("volumes", name, "")?)
    }

    /// Returns the most names that the answering node takes in one create or clone request.
    pub fn get_max_create_batch(&self) -> usize {
        let read_header = async {
            let (_, mut connection) = self.connect_to_any().await.ok()?;
            let response = send_request(&mut connection, Request::get("/v1/node"), Bytes::new());
            let response = limit_time(READ_TIMEOUT, response).await.ok()?;
            response.headers().get(MAX_BATCH_HEADER)?.to_str().ok()?.parse().ok()
        };
        self.block_on(read_header).unwrap_or(0).max(MAX_CREATE_BATCH)
    }

    pub fn create_volumes(&self, request: &CreateRequest) -> ApiResult<Vec<CreateOutcome>> {
        self.send(Method::POST, "/v1/volumes", Some(request))
    }

    pub fn get_selected_volume(&self, selector: &VolumeSelector) -> ApiResult<VolumeReport> {
        self.get(&format_volume_path(selector, "")?)
    }

    /// Adds the id of the volume that has the name now, so that a late request reaches no other.
    pub fn pin_volume(&self, selector: &VolumeSelector) -> ApiResult<VolumeSelector> {
        let version = self.get_version(selector)?;
        Ok(VolumeSelector { name: selector.name.clone(), id: Some(version.id) })
    }

    pub fn resize_volume(
        &self,
        selector: &VolumeSelector,
        request: ResizeRequest,
    ) -> ApiResult<()> {
        self.send(Method::PUT, &format_volume_path(selector, "/size")?, Some(request))
    }

    pub fn delete_volume(&self, selector: &VolumeSelector, is_forced: bool) -> ApiResult<()> {
        self.block_on(commands::delete_volume(self, selector, is_forced))
    }

    pub fn plan_abandonment(&self, selector: &VolumeSelector) -> ApiResult<AbandonmentPlan> {
        self.get(&format_volume_path(selector, "/abandonment")?)
    }

    pub fn abandon_volume(&self, name: &str, plan: &AbandonmentPlan) -> ApiResult<()> {
        self.send(Method::POST, &format_path("volumes", name, "/abandonment")?, Some(plan))
    }

    pub fn start_move(&self, selector: &VolumeSelector, request: &MoveRequest) -> ApiResult<()> {
        self.send(Method::PUT, &format_volume_path(selector, "/move")?, Some(request))
    }

    pub fn reconnect_guest(&self, export: &GuestExport) -> ApiResult<()> {
        let request = crate::ReconnectRequest { guest: export.guest.to_string() };
        self.send(
            Method::POST,
            &format_volume_path(&export.to_selector(), "/reconnect")?,
            Some(request),
        )
    }

    pub fn abort_move(&self, selector: &VolumeSelector) -> ApiResult<()> {
        self.send(Method::DELETE, &format_volume_path(selector, "/move")?, None::<()>)
    }

    pub fn get_version(&self, selector: &VolumeSelector) -> ApiResult<VolumeVersion> {
        self.block_on(self.read_version(selector))
    }

    /// Returns the export name of the next guest.
    pub fn hand_over_volume(&self, selector: &VolumeSelector) -> ApiResult<GuestExport> {
        // This is the command of an outage, in which the first node may reach other hosts but not the volume's.
        if self.get_version(selector).is_ok_and(|read| read.version.is_none()) {
            self.preferred_index.fetch_add(1, Ordering::Relaxed);
        }
        self.block_on(writer_commands::hand_over_volume(self, selector))
    }

    /// Returns the destination's export name.
    pub fn declare_migration(&self, source: &GuestExport) -> ApiResult<GuestExport> {
        self.block_on(writer_commands::declare_migration(self, source, async |_| Ok(())))
    }

    /// As [`Self::declare_migration`], but fails instead of fencing a destination.
    pub fn declare_sole_migration(&self, source: &GuestExport) -> ApiResult<GuestExport> {
        let path = format_volume_path(&source.to_selector(), "")?;
        let read_volume = async || self.request(Method::GET, &path, None::<()>).await;
        self.block_on(writer_commands::declare_migration(self, source, async |version| {
            writer_commands::check_no_other_destination(source, version, &read_volume).await
        }))
    }

    /// Fences the declared destination, if it is `destination` or that is `None`. Returns its name.
    pub fn cancel_migration(
        &self,
        selector: &VolumeSelector,
        destination: Option<&GuestName>,
    ) -> ApiResult<Option<String>> {
        self.block_on(writer_commands::cancel_migration(self, selector, destination))
    }

    pub fn unfence_clients(
        &self,
        selector: &VolumeSelector,
        clients: Vec<String>,
    ) -> ApiResult<()> {
        self.block_on(writer_commands::unfence_clients(self, selector, clients))
    }

    pub fn set_limits(&self, selector: &VolumeSelector, request: LimitsRequest) -> ApiResult<()> {
        self.block_on(commands::set_limits(self, selector, request))
    }

    pub fn list_all_snapshots(&self) -> ApiResult<Vec<SnapshotReport>> {
        self.get("/v1/snapshots")
    }

    /// Fails if no majority answers.
    pub fn get_confirmed_version(&self, volume: &VolumeSelector) -> ApiResult<VolumeVersion> {
        self.block_on(snapshot_commands::read_confirmed_version(self, volume))
    }

    pub fn create_snapshot(
        &self,
        volume: &VolumeSelector,
        request: &SnapshotRequest,
    ) -> ApiResult<SnapshotReport> {
        self.block_on(snapshot_commands::create_snapshot(self, volume, request))
    }

    pub fn delete_snapshot(
        &self,
        volume: &VolumeSelector,
        snapshot: &SnapshotSelector,
    ) -> ApiResult<SnapshotReport> {
        self.block_on(snapshot_commands::delete_snapshot(self, volume, snapshot))
    }

    pub fn list_images(&self) -> ApiResult<Vec<ImageReport>> {
        self.get("/v1/images")
    }

    /// Returns within about a second, and must be repeated until the report is complete.
    pub fn publish_image(
        &self,
        volume: &VolumeSelector,
        snapshot: &SnapshotSelector,
        request: PublicationRequest,
    ) -> ApiResult<PublicationReport> {
        let path = format_volume_path(volume, &format!("/snapshots/{snapshot}/image"))?;
        self.send(Method::POST, &path, Some(request))
    }

    /// Creates nothing until the report's publication is complete, and must be repeated until then.
    pub fn clone_snapshot(
        &self,
        volume: &VolumeSelector,
        snapshot: &SnapshotSelector,
        request: &CloneRequest,
    ) -> ApiResult<CloneReport> {
        let path = format_volume_path(volume, &format!("/snapshots/{snapshot}/clones"))?;
        self.send(Method::POST, &path, Some(request))
    }

    pub fn delete_image(&self, id: qvol_core::ImageId) -> ApiResult<BroadcastReport> {
        self.send(Method::DELETE, &format!("/v1/images/{id}"), None::<()>)
    }

    pub fn cancel_publication(&self, id: qvol_core::ImageId) -> ApiResult<BroadcastReport> {
        self.send(Method::DELETE, &format!("/v1/images/{id}?partial=true"), None::<()>)
    }

    /// Deletes the snapshot that marks an import as unfinished.
    pub fn finish_import(&self, marker: &SnapshotReport) -> ApiResult<SnapshotReport> {
        let (volume, marker) = (marker.to_volume_selector(), marker.to_selector());
        self.block_on(snapshot_commands::delete_snapshot_or_marker(self, &volume, &marker))
    }

    pub fn revert_to_snapshot(
        &self,
        volume: &VolumeSelector,
        snapshot: &SnapshotSelector,
        options: RevertRequest,
    ) -> ApiResult<SnapshotReport> {
        self.block_on(snapshot_commands::revert_to_snapshot(self, volume, snapshot, options))
    }

    /// Returns the page that starts at `offset`.
    pub fn list_changes(
        &self,
        snapshot: &SnapshotReport,
        base: &SnapshotReport,
        offset: u64,
    ) -> ApiResult<ChangePage> {
        let suffix = format!("/snapshots/{}/changes", snapshot.to_selector());
        let path = format_volume_path(&snapshot.to_volume_selector(), &suffix)?;
        self.get(&format!("{path}&from={}&offset={offset}", base.to_selector()))
    }

    /// Deletes the volume if it is unused, and `is_disposable` holds for the version that is deleted.
    pub fn delete_volume_if(
        &self,
        volume: &VolumeSelector,
        is_disposable: impl Fn(&VolumeVersion) -> bool,
    ) -> ApiResult<()> {
        self.block_on(snapshot_commands::delete_volume_if(self, volume, is_disposable))
    }

    pub fn get_top(&self, TopQuery { sort, count }: TopQuery) -> ApiResult<TopReport> {
        let sort = serde_json::json!(sort.unwrap_or_default());
        let (sort, count) = (sort.as_str().unwrap_or_default(), count.unwrap_or(0));
        self.get(&format!("/v1/top?sort={sort}&count={count}"))
    }

    pub fn start_scrub(&self, name: &str) -> ApiResult<BroadcastReport> {
        self.send(Method::PUT, &format_path("volumes", name, "/scrub")?, None::<()>)
    }

    /// `from` names the host whose copy survives.
    pub fn plan_recovery(
        &self,
        selector: &VolumeSelector,
        from: Option<&str>,
        is_store_optional: bool,
    ) -> ApiResult<RecoveryPlan> {
        let mut path = format_volume_path(selector, "/recovery")?;
        if let Some(host) = from {
            qvol_core::validate_name(host).map_err(ApiError::invalid)?;
            path += &format!("&from={host}");
        }
        if is_store_optional {
            path += "&without_store=true";
        }
        self.get(&path)
    }

    /// If the request gets no answer, cancels it, which also tells whether it took effect.
    pub fn recover_volume(&self, name: &str, plan: &RecoveryPlan) -> ApiResult<RecoveryReport> {
        let path = format_path("volumes", name, "/recovery")?;
        let is_unknown = |error: &ApiError| error.outcome == Some(Outcome::Unknown);
        match self.send(Method::POST, &path, Some(plan)) {
            Err(error) if is_unknown(&error) => {
                let result = self.send(Method::POST, &format!("{path}?cancel=true"), Some(plan));
                result.map_err(|other| if other.outcome.is_some() { other } else { error })
            }
            result => result,
        }
    }

    pub fn list_intents(&self) -> ApiResult<Vec<IntentReport>> {
        self.get("/v1/intents")
    }

    pub fn list_hosts(&self) -> ApiResult<Vec<HostReport>> {
        self.get("/v1/hosts")
    }

    pub fn get_nbd_listeners(&self, host: &str) -> ApiResult<NbdListeners> {
        self.get(&format_path("hosts", host, "/nbd")?)
    }

    pub fn set_draining(&self, host: &str, is_draining: bool) -> ApiResult<()> {
        let method = if is_draining { Method::PUT } else { Method::DELETE };
        self.send(method, &format_path("hosts", host, "/drain")?, None::<()>)
    }

    pub fn list_disks(&self) -> ApiResult<Vec<HostDiskReport>> {
        self.get("/v1/disks")
    }

    /// Returns the new disk's slot.
    pub fn add_disk(&self, host: &str, request: &AddDiskRequest) -> ApiResult<u8> {
        self.send(Method::POST, &format_path("hosts", host, "/disks")?, Some(request))
    }

    pub fn set_disk_draining(&self, host: &str, slot: u8, is_draining: bool) -> ApiResult<()> {
        let method = if is_draining { Method::PUT } else { Method::DELETE };
        self.send(method, &format_path("hosts", host, &format!("/disks/{slot}/drain"))?, None::<()>)
    }

    pub fn remove_disk(&self, host: &str, slot: u8, discards_last_copies: bool) -> ApiResult<()> {
        self.send_removal(host, &format!("/disks/{slot}"), discards_last_copies)
    }

    pub fn remove_host(&self, host: &str, discards_last_copies: bool) -> ApiResult<()> {
        self.send_removal(host, "", discards_last_copies)
    }

    fn send_removal(&self, host: &str, suffix: &str, discards_last_copies: bool) -> ApiResult<()> {
        // An earlier release refuses the key.
        let query = if discards_last_copies { "?discard_last_copies=true" } else { "" };
        let path = format_path("hosts", host, &format!("{suffix}{query}"))?;
        self.send(Method::DELETE, &path, None::<()>)
    }

    pub fn revoke_certificate(&self, serial: &str) -> ApiResult<()> {
        self.send(Method::PUT, &format_path("revocations", serial, "")?, None::<()>)
    }

    pub fn get_policy(&self) -> ApiResult<qvol_core::ClusterPolicy> {
        self.get("/v1/policy")
    }

    pub fn get_capacity(&self) -> ApiResult<CapacityReport> {
        self.get("/v1/capacity")
    }

    pub fn list_tenants(&self) -> ApiResult<Vec<TenantReport>> {
        self.get("/v1/tenants")
    }

    pub fn create_tenant(&self, name: &str, request: QuotaRequest) -> ApiResult<()> {
        self.send(Method::POST, &format_path("tenants", name, "")?, Some(request))
    }

    pub fn set_quota(&self, name: &str, request: QuotaRequest) -> ApiResult<()> {
        self.send(Method::PUT, &format_path("tenants", name, "")?, Some(request))
    }

    pub fn delete_tenant(&self, name: &str) -> ApiResult<()> {
        self.send(Method::DELETE, &format_path("tenants", name, "")?, None::<()>)
    }

    pub fn set_image_shared(
        &self,
        volume: &VolumeSelector,
        snapshot: &SnapshotSelector,
        is_shared: bool,
    ) -> ApiResult<ImageSubject> {
        let method = if is_shared { Method::PUT } else { Method::DELETE };
        let path = format_volume_path(volume, &format!("/snapshots/{snapshot}/sharing"))?;
        self.send(method, &path, None::<()>)
    }

    pub fn get_rebalance(&self) -> ApiResult<RebalanceReport> {
        self.get("/v1/rebalance")
    }

    pub fn set_rebalancing_paused(&self, is_paused: bool) -> ApiResult<()> {
        let method = if is_paused { Method::PUT } else { Method::DELETE };
        self.send(method, "/v1/rebalance/pause", None::<()>)
    }

    pub fn get_upgrade(&self) -> ApiResult<UpgradeReport> {
        self.get("/v1/upgrade")
    }

    pub fn finalize_upgrade(&self) -> ApiResult<()> {
        self.send(Method::POST, "/v1/upgrade/finalization", None::<()>)
    }

    pub fn declare_copy_exact(&self, host: &str, request: ExactCopyRequest) -> ApiResult<()> {
        self.send(Method::POST, &format_path("hosts", host, "/exact-copy")?, Some(request))
    }

    pub fn check_stop(&self, selection: &HostSelection) -> ApiResult<StopVerdict> {
        self.send(Method::POST, "/v1/ok-to-stop", Some(selection))
    }

    pub fn set_resync_limits(&self, request: &ResyncLimitsRequest) -> ApiResult<BroadcastReport> {
        self.send(Method::PUT, "/v1/resync-limits", Some(request))
    }

    fn get<T: DeserializeOwned>(&self, path: &str) -> ApiResult<T> {
        self.send(Method::GET, path, None::<()>)
    }

    fn send<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Option<impl Serialize>,
    ) -> ApiResult<T> {
        self.block_on(self.request(method, path, body))
    }

    fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        let runtime = self.runtime.as_ref().expect("the runtime lives until the client is dropped");
        runtime.block_on(future)
    }

    async fn request<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Option<impl Serialize>,
    ) -> ApiResult<T> {
        let body = body.map(|body| serde_json::to_vec(&body)).transpose();
        let body =
            Bytes::from(body.map_err(|e| ApiError::invalid(e.to_string()))?.unwrap_or_default());
        let is_read = method == Method::GET;
        let time_limit = if is_read { READ_TIMEOUT } else { CHANGE_TIMEOUT };
        // Only a read is repeated: the outcome of an interrupted change is unknown.
        let mut can_retry = is_read;
        loop {
            let (address, mut connection) = self.connect_to_any().await?;
            let exchange = async {
                let request = Request::builder().method(method.clone()).uri(path);
                decode_response(send_request(&mut connection, request, body.clone()).await?).await
            };
            let outcome = tokio::select! {
                outcome = limit_time(time_limit, exchange) => outcome,
                error = self.wait_for_silence(address) => Err(error),
            };
            match outcome {
                Ok(result) => {
                    if result.as_ref().is_err_and(|error| error.kind == ErrorKind::Unavailable) {
                        self.is_preference_checked.store(false, Ordering::Relaxed);
                    }
                    return result;
                }
                Err(_) if can_retry => can_retry = false,
                Err(error) => {
                    let error = ApiError::unavailable(format!(
                        "the node at {address} did not finish {method} {path}: {error}; check \
                     the outcome with `qvol status`, and retry"
                    ));
                    return Err(if is_read { error } else { error.with_outcome(Outcome::Unknown) });
                }
            }
        }
    }

    async fn connect_to_any(&self) -> ApiResult<(&str, Connection)> {
        let first_index = self.preferred_index.load(Ordering::Relaxed);
        let count = self.addresses.len();
        let is_checked = self.is_preference_checked.load(Ordering::Relaxed) || count == 1;
        let mut unstarted = (0..count).map(|rank| async move {
            let index = (first_index + rank) % count;
            let connection = self.connect(&self.addresses[index], rank > 0 || !is_checked);
            (index, limit_time(CONNECT_TIMEOUT, connection).await)
        });
        let (mut attempts, mut failures) = (FuturesUnordered::new(), Vec::new());
        let mut next_start_time = Instant::now();
        while failures.len() < count {
            if attempts.is_empty() || Instant::now() >= next_start_time {
                let started_count = attempts.len() + failures.len();
                attempts.extend(unstarted.by_ref().take(started_count + 1));
                next_start_time = Instant::now() + ATTEMPT_INTERVAL;
            }
            let Ok(Some((index, result))) = timeout_at(next_start_time, attempts.next()).await
            else {
                continue;
            };
            match result {
                Ok(connection) => {
                    self.preferred_index.store(index, Ordering::Relaxed);
                    self.is_preference_checked.store(true, Ordering::Relaxed);
                    return Ok((&self.addresses[index], connection));
                }
                Err(error) => failures.push((index, error)),
            }
        }
        // The error of a node that runs says more than that of a closed port.
        failures.sort_by_key(|(_, error)| !error.is::<OtherRelease>());
        let describe_failure = |(index, error): &(usize, TransportError)| {
            format!("{}: {error}", self.addresses[*index])
        };
        let failures = Vec::from_iter(failures.iter().take(3).map(describe_failure));
        Err(ApiError::unavailable(format!(
            "no node answers at the config's {} admin addresses ({}); check that the nodes run \
             and that the credentials belong to this cluster",
            self.addresses.len(),
            failures.join("; ")
        )))
    }

    /// Returns once the process at `address` fails a TLS handshake. A request's own connection cannot
    /// tell a paused node from one that is still working on it.
    async fn wait_for_silence(&self, address: &str) -> TransportError {
        loop {
            sleep(LIVENESS_INTERVAL).await;
            if let Err(error) = limit_time(CONNECT_TIMEOUT, self.open_stream(address)).await {
                return error;
            }
        }
    }

    async fn open_stream(&self, address: &str) -> TransportResult<TlsStream<TcpStream>> {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        // A host that restarts after a power loss answers new connections, and has forgotten this one.
        set_silence_timeout(&stream, CONNECT_TIMEOUT)?;
        let server_name = ServerName::from(stream.peer_addr()?.ip());
        Ok(self.connector.connect(server_name, stream).await?)
    }

    /// The kernel accepts connections for a paused process, so only an answer proves a node alive.
    async fn connect(&self, address: &str, checks_peers: bool) -> TransportResult<Connection> {
        let stream = self.open_stream(address).await?;
        let (mut connection, driver) = http1::handshake(TokioIo::new(stream)).await?;
        tokio::spawn(driver);
        let mut request = Request::get("/v1/node");
        if checks_peers {
            request = request.header(CHECK_PEERS_HEADER, "true");
        }
        let response = send_request(&mut connection, request, Bytes::new()).await?;
        let header = response.headers().get(WIRE_VERSION_HEADER);
        let version: Option<u8> = header.and_then(|value| value.to_str().ok()?.parse().ok());
        decode_response::<String>(response).await??;
        // Such a node takes every upgraded host for dead, and runs commands by its own rules.
        if version.is_none_or(|version| version < *WIRE_VERSIONS.start()) {
            return Err(OtherRelease.into());
        }
        Ok(connection)
    }
}

impl CommandTarget for Client {
    async fn read_version(&self, selector: &VolumeSelector) -> ApiResult<VolumeVersion> {
        self.request(Method::GET, &format_volume_path(selector, "/version")?, None::<()>).await
    }

    async fn plan_migration(&self, source: &GuestExport) -> ApiResult<MigrationPlan> {
        let path = format_volume_path(&source.to_selector(), "/migration")?;
        let guest = source.guest.to_string().replace('+', "%2B");
        self.request(Method::GET, &format!("{path}&source={guest}"), None::<()>).await
    }

    async fn send_command(&self, name: &str, request: &CommandRequest) -> ApiResult<CommandReport> {
        self.request(Method::POST, &format_path("volumes", name, "/commands")?, Some(request)).await
    }

    async fn cancel_create(&self, name: &str) -> ApiResult<()> {
        self.request(Method::DELETE, &format_path("intents/create", name, "")?, None::<()>).await
    }
}

impl Drop for Client {
    /// Does not wait for the name lookups of attempts that another address has overtaken.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

/// A valid name needs no escaping in a path.
fn format_path(collection: &str, name: &str, suffix: &str) -> ApiResult<String> {
    qvol_core::validate_name(name).map_err(ApiError::invalid)?;
    Ok(format!("/v1/{collection}/{name}{suffix}"))
}

/// The path ends in a query string, which may be empty.
fn format_volume_path(selector: &VolumeSelector, suffix: &str) -> ApiResult<String> {
    let query = selector.id.map(|id| format!("id={id}")).unwrap_or_default();
    format_path("volumes", &selector.name, &format!("{suffix}?{query}"))
}

async fn limit_time<T>(
    limit: Duration,
    future: impl Future<Output = TransportResult<T>>,
) -> TransportResult<T> {
    timeout(limit, future).await.map_err(|_| format!("no answer within {limit:?}"))?
}

async fn send_request(
    connection: &mut Connection,
    request: request::Builder,
    body: Bytes,
) -> TransportResult<Response<Incoming>> {
    let request = request
        .header(header::HOST, "qvol")
        .header(header::CONTENT_TYPE, "application/json")
        .body(Full::new(body))?;
    let describe_error = |error: hyper::Error| error.source().unwrap_or(&error).to_string();
    connection.ready().await.map_err(describe_error)?;
    Ok(connection.send_request(request).await.map_err(describe_error)?)
}

/// The outer error is the connection's, and the inner one the server's.
async fn decode_response<T: DeserializeOwned>(
    response: Response<Incoming>,
) -> TransportResult<ApiResult<T>> {
    let status = response.status();
    let body = response.into_body().collect().await?.to_bytes();
    if status.is_success() {
        Ok(Ok(serde_json::from_slice(if body.is_empty() { b"null" } else { &body })?))
    } else {
        Ok(Err(serde_json::from_slice(&body).map_err(|_| format!("HTTP status {status}"))?))
    }
}
