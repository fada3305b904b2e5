//! A cluster whose volumes share one recorded history, and the promises as assertions.

use std::{
    ops::Deref,
    process::Command,
    thread,
    time::{Duration, Instant},
};

use qvol_check::{
    NbdUri,
    check::{Endpoint, Load, LoadOptions, PhaseStatistics, Recorder, RecorderOptions},
    client::RequestError,
};
use serde_json::Value;

use crate::common::*;

/// The promised limit on the time from a majority's return until the volume is writable.
pub const RECOVERY_LIMIT: Duration = Duration::from_secs(10);
/// Long enough for several elections.
pub const OUTAGE_DURATION: Duration = Duration::from_secs(4);
pub const REPLICA_NODES: [&str; 3] = ["node1", "node2", "node3"];
/// The name of the first volume.
pub const VOLUME: &str = "disk0";
pub const EPERM: RequestError = RequestError::Server(1);
pub const ENOSPC: RequestError = RequestError::Server(28);
/// More than a load has in flight on one volume, so that some began after the fault.
const PROGRESS_REQUEST_COUNT: u64 = 40;

pub struct ScenarioOptions<'a> {
    pub node_count: usize,
    /// Values of `qvol dev up --set`.
    pub settings: &'a [&'a str],
    /// The nodes of each volume. The cluster places a volume that has none.
    pub placements: &'a [&'a [&'a str]],
    pub recorder: RecorderOptions,
    pub should_kill_store: bool,
}

impl Default for ScenarioOptions<'_> {
    fn default() -> Self {
        Self {
            node_count: 5,
            settings: &[],
            placements: &[&REPLICA_NODES],
            recorder: RecorderOptions::default(),
            should_kill_store: true,
        }
    }
}

pub fn build_load_options() -> LoadOptions {
    LoadOptions { rate: Some(3000.0), ..LoadOptions::default() }
}

pub struct Scenario {
    cluster: TestCluster,
    pub recorder: Recorder,
    pub volumes: Vec<String>,
}

impl Deref for Scenario {
    type Target = TestCluster;

    fn deref(&self) -> &TestCluster {
        &self.cluster
    }
}

fn list_uris(volumes: &[String], get_uri: impl Fn(&str) -> String) -> Vec<NbdUri> {
    volumes.iter().map(|volume| get_uri(volume).parse().unwrap()).collect()
}

impl Scenario {
    /// Returns with every volume healthy, and its controller on node1.
    pub fn start(options: ScenarioOptions) -> Self {
        let node_count = options.node_count.to_string();
        let mut arguments = vec!["--store", "etcd", "--nodes", &node_count];
        arguments.extend(options.settings.iter().flat_map(|setting| ["--set", setting]));
        let cluster = TestCluster::start(&arguments);
        let volumes: Vec<_> =
            (0..options.placements.len()).map(|index| format!("disk{index}")).collect();
        for (volume, nodes) in volumes.iter().zip(options.placements) {
            cluster.create_volume(volume, "1GiB", nodes);
        }
        if options.should_kill_store {
            cluster.run_dev(&["store", "kill"]);
        }
        let uris = list_uris(&volumes, |volume| cluster.get_uri("node1", volume));
        let recorder = Recorder::initialize(&uris, options.recorder).unwrap();
        let scenario = Self { cluster, recorder, volumes };
        scenario.wait_until_all_healthy();
        scenario
    }

    pub fn list_node_uris(&self, node: &str) -> Vec<NbdUri> {
        let socket = self.get_node(node).nbd_socket;
        list_uris(&self.volumes, |volume| format_unix_uri(&socket, volume))
    }

    /// Unnamed clients share this process's identity. These have their own.
    pub fn list_client_uris(&self, node: &str, client_id: &str) -> Vec<NbdUri> {
        list_uris(&self.volumes, |volume| format!("{}@{client_id}", self.get_tcp_uri(node, volume)))
    }

    pub fn list_attach_uris(&self, attach: &Attach) -> Vec<NbdUri> {
        list_uris(&self.volumes, |volume| attach.get_uri(volume))
    }

    pub fn start_writers(&self, uris: &[NbdUri]) -> Load {
        self.start_load(&Endpoint::list_writers(uris), build_load_options())
    }

    pub fn start_readers(&self, uris: &[NbdUri]) -> Load {
        self.start_load(&Endpoint::list_readers(uris), build_load_options())
    }

    /// Returns once the load is being served.
    #[track_caller]
    pub fn start_load(&self, endpoints: &[Endpoint], options: LoadOptions) -> Load {
        let load = self.recorder.start_load(endpoints, options).unwrap();
        assert_serving(&load);
        load
    }

    /// Starts writers on a `qvol attach` that prefers `node`, and waits for the controllers to move there.
    #[track_caller]
    pub fn start_attached_writers(&self, node: &str) -> (Attach, Load) {
        let attach = self.start_attach("attach", &["--node", node]);
        let load = self.start_writers(&self.list_attach_uris(&attach));
        self.wait_for_controllers(node);
        (attach, load)
    }

    #[track_caller]
    pub fn wait_for_volumes(&self, description: &str, condition: impl Fn(&Value) -> bool) {
        let mut last_report = Value::Null;
        wait_until(description, || {
            let report = self.run_json(&["volume", "list"]);
            let volumes = report.as_array().unwrap();
            let is_met = volumes.len() == self.volumes.len() && volumes.iter().all(&condition);
            let summary = Value::from_iter(volumes.iter().map(summarize_volume));
            if !is_met && summary != last_report {
                eprintln!("waiting until {description}: {summary}");
                last_report = summary;
            }
            is_met
        });
    }

    #[track_caller]
    pub fn wait_until_all_healthy(&self) {
        self.wait_for_volumes("every volume is healthy", |volume| volume["state"] == "healthy");
    }

    #[track_caller]
    pub fn wait_for_controllers(&self, node: &str) {
        let description = format!("the controllers are on {node}");
        self.wait_for_volumes(&description, |volume| volume["controller"] == node);
    }

    /// Returns the value of `qvol_NAME_total` on `node`.
    #[track_caller]
    pub fn get_counter(&self, node: &str, name: &str) -> u64 {
        let status = self.get_dev_status();
        let node = status["nodes"].as_array().unwrap().iter().find(|entry| entry["name"] == node);
        let url = format!("http://{}/metrics", node.unwrap()["status_address"].as_str().unwrap());
        let metrics = run_command(Command::new("curl").args(["-sSf", "--noproxy", "*", &url]));
        let prefix = format!("qvol_{name}_total ");
        let value = metrics.lines().find_map(|line| line.strip_prefix(&prefix));
        value.unwrap_or_else(|| panic!("no {prefix}in {metrics}")).parse().unwrap()
    }

    /// Returns how many controllers have served, counting only those of `nodes` since their start.
    pub fn count_takeovers(&self, nodes: &[&str]) -> u64 {
        nodes.iter().map(|node| self.get_counter(node, "takeovers")).sum()
    }

    /// Reads every block through `node`, and checks the history. Every load must have stopped.
    #[track_caller]
    pub fn verify_history(&self, node: &str) {
        let result = self.recorder.read_back(&self.list_node_uris(node));
        let verdict = self.recorder.lock_history().check();
        assert!(verdict.has_passed(), "{verdict}");
        result.unwrap();
    }
}

fn summarize_volume(volume: &Value) -> String {
    let format_fields = |object: &Value, keys: &[&str]| {
        keys.iter().filter_map(|key| object[key].as_str()).collect::<Vec<_>>().join(" ")
    };
    let replicas = volume["replicas"].as_array().unwrap().iter();
    let replicas =
        replicas.map(|replica| format_fields(replica, &["node", "role", "state", "fault"]));
    let replicas = replicas.collect::<Vec<_>>().join(", ");
    format!("{} ({replicas})", format_fields(volume, &["name", "state", "controller"]))
}

/// Asserts that within [`RECOVERY_LIMIT`] every volume has answered all earlier requests and some
/// new ones, and that no request of the phase failed. Ends the phase and returns it.
#[track_caller]
pub fn assert_serving(load: &Load) -> PhaseStatistics {
    let (start, before) = (Instant::now(), load.get_statistics().unwrap());
    loop {
        let current = load.get_statistics().unwrap();
        assert!(current.errors.is_empty(), "requests failed: {current:?}");
        let has_progress = current.volumes.iter().zip(&before.volumes).all(|(current, before)| {
            let count =
                current.read_count + current.write_count - before.read_count - before.write_count;
            count >= PROGRESS_REQUEST_COUNT
                && current.oldest_request_time.is_none_or(|time| time > start)
        });
        if has_progress {
            let phase = load.finish_phase().unwrap();
            assert!(phase.errors.is_empty(), "requests failed: {phase:?}");
            return phase;
        }
        assert!(
            start.elapsed() < RECOVERY_LIMIT,
            "not serving after {RECOVERY_LIMIT:?}: {current:?}"
        );
        thread::sleep(Duration::from_millis(20));
    }
}

/// Asserts that the load is served throughout `duration`, and afterwards.
#[track_caller]
pub fn assert_serving_for(load: &Load, duration: Duration) -> PhaseStatistics {
    thread::sleep(duration);
    let phase = assert_serving(load);
    assert!(phase.longest_stall < RECOVERY_LIMIT, "a request stalled: {phase:?}");
    phase
}

/// Asserts that no request succeeds for [`OUTAGE_DURATION`], once those in flight have had their time.
#[track_caller]
pub fn assert_blocked(load: &Load) {
    thread::sleep(Duration::from_secs(1));
    let before = load.get_statistics().unwrap();
    thread::sleep(OUTAGE_DURATION);
    let after = load.finish_phase().unwrap();
    assert!(after.errors.is_empty(), "requests failed: {after:?}");
    assert_eq!((after.read_count, after.write_count), (before.read_count, before.write_count));
}

/// Stops a load that is being served.
#[track_caller]
pub fn stop_load(load: Load) {
    assert_serving(&load);
    let phase = load.stop(RECOVERY_LIMIT).unwrap();
    let is_drained = phase.volumes.iter().all(|volume| volume.oldest_request_time.is_none());
    assert!(is_drained && phase.errors.is_empty(), "{phase:?}");
}
