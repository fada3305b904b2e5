//! The real server in front of a [`Fleet`], with a store that never answers.

use std::{
    net::TcpListener,
    process::Command,
    sync::{Arc, Mutex, MutexGuard},
    thread,
    time::Duration,
};

use qvol_admin::{Client, ServerOptions};
use qvol_catalog::{Catalog, StoreConfig};
use qvol_core::LoopMetrics;
use qvol_transport::credentials::{
    Authority, CA_CERTIFICATE_FILE, CERTIFICATE_FILE, Credentials, KEY_FILE, Role,
};
use tempfile::TempDir;
use tokio::sync::oneshot;

use crate::fleet::{Fleet, FleetNode};

pub struct TestServer {
    pub client: Client,
    pub address: String,
    pub read_only_url: String,
    pub directory: TempDir,
    node: Arc<FleetNode>,
    _store: TcpListener,
    _shutdown: oneshot::Sender<()>,
}

/// Returns a listener that accepts nothing, like a paused process, and its address.
pub fn bind_listener() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

/// Issues a certificate into the subdirectory named after `role`.
pub fn issue_credentials(directory: &TempDir, role: Role) -> Credentials {
    let output_directory = directory.path().join(role.as_str());
    let authority = Authority::open(&directory.path().join("ca")).unwrap();
    authority.issue(role, "host0", &["127.0.0.1".into()], &output_directory).unwrap();
    Credentials::load(&output_directory).unwrap()
}

impl TestServer {
    pub fn start(fleet: Fleet) -> Self {
        let directory = TempDir::new().unwrap();
        let cluster = Authority::create(&directory.path().join("ca")).unwrap().get_cluster_id();
        let node = Arc::new(FleetNode(Mutex::new(fleet)));
        let (listener, address) = bind_listener();
        let (read_only_listener, read_only_address) = bind_listener();
        let (store, store_address) = bind_listener();
        let store_config =
            StoreConfig::Etcd { endpoints: vec![format!("http://{store_address}")], tls: None };
        // Its own node, so that its calls do not mix with those under test.
        let catalog_node = Arc::new(FleetNode(Mutex::new(Fleet::new(1))));
        let loop_metrics = Mutex::new(LoopMetrics::default());
        let options = ServerOptions {
            node: node.clone(),
            catalog: Catalog::start(&store_config, cluster, None, catalog_node).unwrap(),
            listener: Box::pin(async { listener }),
            credentials: issue_credentials(&directory, Role::Host),
            seeds: Vec::new(),
            read_only_listener: Some(Box::pin(async { read_only_listener })),
            // Each call finds one more write of 2 ms.
            get_loop_metrics: Arc::new(move || {
                let mut metrics = loop_metrics.lock().unwrap();
                metrics.writes.latency.record(Duration::from_millis(2));
                metrics.clone()
            }),
        };
        let (shutdown, shutdown_receiver) = oneshot::channel();
        thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.unwrap().block_on(async {
                tokio::select! {
                    result = qvol_admin::serve(options) => panic!("the server ended: {result:?}"),
                    _ = shutdown_receiver => {}
                }
            });
        });
        let tls_config = issue_credentials(&directory, Role::Admin).build_client_config();
        Self {
            client: Client::new(vec![address.clone()], tls_config).unwrap(),
            address,
            read_only_url: format!("http://{read_only_address}"),
            directory,
            node,
            _store: store,
            _shutdown: shutdown,
        }
    }

    pub fn lock_fleet(&self) -> MutexGuard<'_, Fleet> {
        self.node.0.lock().unwrap()
    }

    /// Returns a curl command for the read-only listener.
    pub fn build_read_only_request(&self, path: &str) -> Command {
        build_curl_command(&format!("{}{path}", self.read_only_url))
    }

    /// Returns a curl command for the API, without a client certificate.
    pub fn build_anonymous_request(&self, path: &str) -> Command {
        let mut command = build_curl_command(&format!("https://{}{path}", self.address));
        command.arg("--cacert").arg(self.directory.path().join("admin").join(CA_CERTIFICATE_FILE));
        command
    }

    pub fn build_admin_request(&self, path: &str) -> Command {
        let directory = self.directory.path().join("admin");
        let mut command = self.build_anonymous_request(path);
        command
            .arg("--cert")
            .arg(directory.join(CERTIFICATE_FILE))
            .arg("--key")
            .arg(directory.join(KEY_FILE));
        command
    }
}

fn build_curl_command(url: &str) -> Command {
    let mut command = Command::new("curl");
    command.args(["--silent", "--show-error", "--noproxy", "*", url]);
    command
}
