//! A local cluster of real processes.

use std::{
    cell::RefCell,
    collections::BTreeSet,
    env,
    ffi::OsStr,
    fs::{self, File},
    os::unix::net::UnixStream,
    path::{Path, PathBuf},
    process::Command,
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

use serde::Deserialize;
use tempfile::TempDir;

use super::{TestProcess, build_qvol_command, run_command, run_failing_command, wait_until};

/// The nodes of a cluster of the default size.
pub const ALL_NODES: [&str; 5] = ["node1", "node2", "node3", "node4", "node5"];
const CORES_PER_CLUSTER: usize = 4;
const LOG_TAIL_LINE_COUNT: usize = 25;

pub fn format_unix_uri(socket: &Path, volume: &str) -> String {
    format!("nbd+unix:///{volume}?socket={}", socket.display())
}

/// Takes a volume as `qvol volume show --json` prints it.
pub fn list_replica_nodes(volume: &serde_json::Value) -> BTreeSet<&str> {
    let replicas = volume["replicas"].as_array().unwrap();
    replicas.iter().map(|replica| replica["node"].as_str().unwrap()).collect()
}

/// Limits the clusters that run at once, across test processes, by the core count. A thread shares
/// one permit among its clusters, so that a test with two clusters cannot deadlock.
pub fn acquire_cluster_permit() -> Arc<File> {
    thread_local!(static PERMIT: RefCell<Weak<File>> = const { RefCell::new(Weak::new()) });
    if let Some(permit) = PERMIT.with_borrow(Weak::upgrade) {
        return permit;
    }
    let permit_count = thread::available_parallelism().unwrap().get().div_ceil(CORES_PER_CLUSTER);
    // `tests/run.py` has already reserved the cores, so its tests lock in their own directories.
    let directory = match env::var_os("QVOL_TEST_HAS_CORES") {
        Some(_) => env::temp_dir(),
        None => env!("CARGO_TARGET_TMPDIR").into(),
    };
    loop {
        for index in 0..permit_count {
            let file = File::create(directory.join(format!("cluster-{index}.lock"))).unwrap();
            if file.try_lock().is_ok() {
                let permit = Arc::new(file);
                PERMIT.set(Arc::downgrade(&permit));
                return permit;
            }
        }
        thread::sleep(Duration::from_millis(100));
    }
}

/// One entry of `nodes` in `qvol dev status`.
#[derive(Clone, Debug, Deserialize)]
pub struct NodeInfo {
    pub name: String,
    pub pid: Option<i32>,
    pub data_dir: PathBuf,
    pub data_dirs: Vec<PathBuf>,
    pub nbd_socket: PathBuf,
    pub nbd_address: String,
    pub peer_address: String,
    pub admin_address: String,
    pub credentials_dir: PathBuf,
    pub log_file: PathBuf,
}

impl NodeInfo {
    /// Returns the path of `wal`, `data-0` or another file of the storage engine.
    pub fn get_storage_path(&self, name: &str) -> PathBuf {
        self.data_dir.join(qvol_storage::MAPPED_DIRECTORY).join(name)
    }

    pub fn read_log(&self) -> String {
        fs::read_to_string(&self.log_file).unwrap()
    }
}

/// A cluster with nodes `node1`, `node2`, … Dropping it stops its processes and deletes its files,
/// and prints the end of each log if the test failed.
pub struct TestCluster {
    directory: TempDir,
    _permit: Arc<File>,
}

impl TestCluster {
    /// Runs `qvol dev up` with `options`, such as `["--store", "etcd", "--nodes", "3"]`.
    #[track_caller]
    pub fn start(options: &[&str]) -> Self {
        Self::start_in(TempDir::with_prefix("qvol-test-").unwrap(), options)
    }

    #[track_caller]
    pub fn start_in(directory: TempDir, options: &[&str]) -> Self {
        let cluster = Self { directory, _permit: acquire_cluster_permit() };
        // A small WAL starts quickly and wraps during a test. `options` can override both settings.
        let settings = ["--set=wal_size=32MiB", r#"--set=nbd_allowed_networks=["127.0.0.0/8"]"#];
        cluster.run_dev(&[&["up"], &settings[..], options].concat());
        cluster
    }

    /// Returns the cluster's directory. Tests may keep their own files in it.
    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    /// Returns the path of the state marker of `node`.
    pub fn find_marker_path(&self, node: &str) -> PathBuf {
        let entries = fs::read_dir(self.get_directory().join("state").join(node)).unwrap();
        let mut paths = entries.map(|entry| entry.unwrap().path());
        paths.find(|path| path.extension().is_some_and(|it| it == "marker")).unwrap()
    }

    /// Does to the stopped `node` what a reboot of its machine does.
    pub fn remove_runtime_marker(&self, node: &str) {
        let config = self.run_json(&["config", "--node", node]);
        let entries = fs::read_dir(config["node"]["runtime_directory"].as_str().unwrap()).unwrap();
        let state_path = self.find_marker_path(node);
        let mut paths = entries.map(|it| it.unwrap().path().join(state_path.file_name().unwrap()));
        fs::remove_file(paths.find(|path| path.exists()).unwrap()).unwrap();
    }

    pub fn get_config_path(&self) -> PathBuf {
        self.get_directory().join("qvol.toml")
    }

    /// Returns `qvol ARGUMENTS` for this cluster.
    pub fn build_command(&self, arguments: &[impl AsRef<OsStr>]) -> Command {
        let mut command = build_qvol_command();
        command.env("QVOL_CONFIG", self.get_config_path()).args(arguments);
        command
    }

    /// Runs `qvol ARGUMENTS`, asserts success, and returns its standard output.
    #[track_caller]
    pub fn run(&self, arguments: &[&str]) -> String {
        run_command(&mut self.build_command(arguments))
    }

    /// Runs `qvol ARGUMENTS`, asserts failure, and returns its standard error.
    #[track_caller]
    pub fn run_failing(&self, arguments: &[&str]) -> String {
        run_failing_command(&mut self.build_command(arguments))
    }

    /// Runs `qvol ARGUMENTS --json`, asserts success, and parses its output.
    #[track_caller]
    pub fn run_json(&self, arguments: &[&str]) -> serde_json::Value {
        serde_json::from_str(&self.run(&[arguments, &["--json"]].concat())).unwrap()
    }

    /// Runs `qvol volume recover VOLUME --yes OPTIONS`, and returns the new volume's name.
    #[track_caller]
    pub fn recover_volume(&self, volume: &str, options: &[&str]) -> String {
        let report = self.run_json(&[&["volume", "recover", volume, "--yes"], options].concat());
        report["new_name"].as_str().unwrap().to_owned()
    }

    /// Runs `qvol dev ARGUMENTS --dir DIR`, such as `["store", "kill"]`, and asserts success.
    #[track_caller]
    pub fn run_dev(&self, arguments: &[&str]) -> String {
        run_command(&mut self.build_dev_command(arguments))
    }

    /// Runs `qvol dev node ACTION NODES`.
    #[track_caller]
    pub fn control_nodes(&self, action: &str, nodes: &[&str]) {
        self.run_dev(&[&["node", action], nodes].concat());
    }

    pub fn build_dev_command(&self, arguments: &[&str]) -> Command {
        let mut command = build_qvol_command();
        command.arg("dev").args(arguments).arg("--dir").arg(self.get_directory());
        command
    }

    pub fn get_dev_status(&self) -> serde_json::Value {
        serde_json::from_str(&self.run_dev(&["status"])).unwrap()
    }

    pub fn list_nodes(&self) -> Vec<NodeInfo> {
        serde_json::from_value(self.get_dev_status()["nodes"].take()).unwrap()
    }

    #[track_caller]
    pub fn get_node(&self, name: &str) -> NodeInfo {
        self.list_nodes().into_iter().find(|node| node.name == name).expect("no such node")
    }

    /// Returns the directory in which `node` keeps its copy of the catalog.
    pub fn get_cache_directory(&self, node: &str) -> PathBuf {
        let entries = fs::read_dir(self.get_directory().join("state").join(node)).unwrap();
        entries.map(|entry| entry.unwrap().path()).find(|path| path.is_dir()).unwrap()
    }

    /// Returns the first problem of this kind in `qvol status`.
    pub fn find_problem(&self, kind: &str) -> Option<serde_json::Value> {
        let output = self.build_command(&["status", "--json"]).output().unwrap();
        let status: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        status["problems"].as_array().unwrap().iter().find(|it| it["kind"] == kind).cloned()
    }

    /// Returns the URI of `volume` on the Unix socket of `node`.
    pub fn get_uri(&self, node: &str, volume: &str) -> String {
        format_unix_uri(&self.get_node(node).nbd_socket, volume)
    }

    pub fn get_tcp_uri(&self, node: &str, volume: &str) -> String {
        format!("nbd://{}/{volume}", self.get_node(node).nbd_address)
    }

    /// Creates a volume on `nodes`, or where the cluster chooses if `nodes` is empty.
    #[track_caller]
    pub fn create_volume(&self, name: &str, size: &str, nodes: &[&str]) {
        let mut command = self.build_command(&["volume", "create", name, "--size", size]);
        if !nodes.is_empty() {
            command.args(["--nodes", &nodes.join(",")]);
        }
        run_command(&mut command);
    }

    /// Returns `qvol volume show NAME --json`.
    #[track_caller]
    pub fn show_volume(&self, name: &str) -> serde_json::Value {
        self.run_json(&["volume", "show", name])
    }

    #[track_caller]
    pub fn wait_until_state(&self, volume: &str, state: &str) {
        wait_until(&format!("volume {volume} is {state}"), || {
            self.show_volume(volume)["state"] == state
        });
    }

    #[track_caller]
    pub fn wait_until_healthy(&self, volume: &str) {
        self.wait_until_state(volume, "healthy");
    }

    /// Starts `command` with its output in the cluster's log `NAME.log`.
    pub fn spawn(&self, name: &str, command: &mut Command) -> TestProcess {
        TestProcess::spawn(command, &self.get_directory().join(format!("logs/{name}.log")))
    }

    /// Starts `qvol attach --socket DIR/NAME.sock OPTIONS`, and waits until it listens.
    #[track_caller]
    pub fn start_attach(&self, name: &str, options: &[&str]) -> Attach {
        let socket = self.get_directory().join(format!("{name}.sock"));
        let mut command = self.build_command(&["attach", "--socket"]);
        let mut process = self.spawn(name, command.arg(&socket).args(options));
        wait_until("qvol attach listens", || {
            assert!(process.is_running(), "qvol attach exited:\n{}", process.read_log());
            UnixStream::connect(&socket).is_ok()
        });
        Attach { socket, process }
    }

    /// Starts a `qvol attach` with the certificate of `node`, so that it runs controllers.
    pub fn start_host_attach(&self, name: &str, node: &str) -> Attach {
        let credentials = self.get_directory().join(format!("nodes/{node}/credentials"));
        self.start_attach(name, &["--credentials", credentials.to_str().unwrap()])
    }

    fn print_log_tails(&self) {
        let entries = fs::read_dir(self.get_directory().join("logs")).into_iter().flatten();
        let mut paths: Vec<_> = entries.flatten().map(|entry| entry.path()).collect();
        paths.sort();
        for path in paths {
            let text = String::from_utf8_lossy(&fs::read(&path).unwrap_or_default()).into_owned();
            eprintln!("---- {}", path.display());
            let skipped_count = text.lines().count().saturating_sub(LOG_TAIL_LINE_COUNT);
            text.lines().skip(skipped_count).for_each(|line| eprintln!("{line}"));
        }
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if thread::panicking() {
            self.print_log_tails();
            // Set QVOL_KEEP_FAILED_CLUSTERS to inspect the logs and disks of a failed test.
            self.directory.disable_cleanup(std::env::var_os("QVOL_KEEP_FAILED_CLUSTERS").is_some());
        }
        let _ = self.build_dev_command(&["down"]).output();
    }
}

/// A running `qvol attach`.
pub struct Attach {
    pub socket: PathBuf,
    pub process: TestProcess,
}

impl Attach {
    pub fn get_uri(&self, volume: &str) -> String {
        format_unix_uri(&self.socket, volume)
    }
}
