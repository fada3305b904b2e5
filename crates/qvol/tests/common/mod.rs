//! A local cluster of real processes for integration tests, driven through the `qvol` binary.
#![allow(dead_code, reason = "each test binary uses a part of this module")]

use std::{
    cell::RefCell,
    ffi::OsStr,
    fs::{self, File},
    os::unix::net::UnixStream,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    sync::{Arc, Weak},
    thread,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use tempfile::TempDir;

/// Bounds a wait for something that must happen. It is not a speed requirement.
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(90);

const CORES_PER_CLUSTER: usize = 4;
const LOG_TAIL_LINE_COUNT: usize = 25;

/// Returns a command that runs the `qvol` binary under test.
pub fn build_qvol_command() -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_qvol"));
    command.env_remove("QVOL_CONFIG").env_remove("NOTIFY_SOCKET").stdin(Stdio::null());
    command
}

/// Runs `command`, asserts that it succeeds, and returns its standard output.
#[track_caller]
pub fn run_command(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
    let stdout = String::from_utf8_lossy(&output.stdout).into_owned();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{command:?}: {}\n{stdout}\n{stderr}", output.status);
    stdout
}

/// Runs `command`, asserts that it exits with an error and no panic, and returns its standard error.
#[track_caller]
pub fn run_failing_command(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
    let stderr = String::from_utf8_lossy(&output.stderr).into_owned();
    assert!(
        output.status.code().is_some_and(|code| code != 0) && !stderr.contains("panicked"),
        "expected an error from {command:?}, got {}\n{}\n{stderr}",
        output.status,
        String::from_utf8_lossy(&output.stdout)
    );
    stderr
}

/// Runs qemu-io `commands`, such as `write -P 7 0 4k` or `read -P 7 0 4k`, and asserts success.
#[track_caller]
pub fn run_qemu_io(uri: &str, commands: &[&str]) -> String {
    let mut command = Command::new("timeout");
    command.arg(WAIT_TIMEOUT.as_secs().to_string()).args(["qemu-io", "-f", "raw", uri]);
    for text in commands {
        command.args(["-c", text]);
    }
    run_command(&mut command)
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in:\n{text}");
}

/// Polls `condition` until it holds, and panics with `description` after [`WAIT_TIMEOUT`].
#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timeout after {WAIT_TIMEOUT:?}: {description}");
        thread::sleep(Duration::from_millis(50));
    }
}

pub fn format_unix_uri(socket: &Path, volume: &str) -> String {
    format!("nbd+unix:///{volume}?socket={}", socket.display())
}

/// Limits the clusters that run at once, across test processes, by the core count. A thread shares
/// one permit among its clusters, so that a test with two clusters cannot deadlock.
pub fn acquire_cluster_permit() -> Arc<File> {
    thread_local!(static PERMIT: RefCell<Weak<File>> = const { RefCell::new(Weak::new()) });
    if let Some(permit) = PERMIT.with_borrow(Weak::upgrade) {
        return permit;
    }
    let permit_count = thread::available_parallelism().unwrap().get().div_ceil(CORES_PER_CLUSTER);
    let directory = Path::new(env!("CARGO_TARGET_TMPDIR"));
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
    pub nbd_socket: PathBuf,
    pub nbd_address: String,
    pub peer_address: String,
    pub admin_address: String,
    pub credentials_dir: PathBuf,
    pub log_file: PathBuf,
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
        // A small WAL starts quickly and wraps during a test. `options` can override it.
        cluster.run_dev(&[&["up", "--set", "wal_size=32MiB"], options].concat());
        cluster
    }

    /// Returns the cluster's directory. Tests may keep their own files in it.
    pub fn get_directory(&self) -> &Path {
        self.directory.path()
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

    /// Runs `qvol dev ARGUMENTS --dir DIR`, such as `["node", "kill", "node2"]`, and asserts success.
    #[track_caller]
    pub fn run_dev(&self, arguments: &[&str]) -> String {
        run_command(&mut self.build_dev_command(arguments))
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
    pub fn wait_until_healthy(&self, volume: &str) {
        wait_until(&format!("volume {volume} is healthy"), || {
            self.show_volume(volume)["state"] == "healthy"
        });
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

/// A child process that is killed when dropped.
pub struct TestProcess {
    child: Child,
    log_path: PathBuf,
}

impl TestProcess {
    /// Starts `command` with its standard output and error appended to `log_path`.
    pub fn spawn(command: &mut Command, log_path: &Path) -> Self {
        let log = File::options().create(true).append(true).open(log_path).unwrap();
        let child = command.stdout(log.try_clone().unwrap()).stderr(log).spawn();
        let child = child.unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
        Self { child, log_path: log_path.to_owned() }
    }

    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    pub fn is_running(&mut self) -> bool {
        self.child.try_wait().unwrap().is_none()
    }

    #[track_caller]
    pub fn send_signal(&mut self, signal: Signal) {
        assert!(self.is_running(), "the process has exited:\n{}", self.read_log());
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    #[track_caller]
    pub fn wait_for_exit(&mut self) -> ExitStatus {
        wait_until("the process exits", || !self.is_running());
        self.child.wait().unwrap()
    }

    /// Waits for the exit, asserts success, and returns the output.
    #[track_caller]
    pub fn wait_for_success(&mut self) -> String {
        let status = self.wait_for_exit();
        assert!(status.success(), "{status}:\n{}", self.read_log());
        self.read_log()
    }

    pub fn read_log(&self) -> String {
        String::from_utf8_lossy(&fs::read(&self.log_path).unwrap()).into_owned()
    }
}

impl Drop for TestProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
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
