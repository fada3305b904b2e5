//! A cluster of three racks, with guests on every host and a history for each group of guests.

use std::{
    collections::BTreeMap,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use qvol_check::{
    NbdUri,
    check::{Endpoint, Load, LoadOptions, Recorder, RecorderOptions},
};

use crate::{common::*, scenario::RECOVERY_LIMIT};

pub const RACK_COUNT: usize = 3;

/// Returns the name of the host with this index. Its rack is the index modulo [`RACK_COUNT`].
pub fn format_node(host: usize) -> String {
    format!("node{}", host + 1)
}

pub fn map_in_parallel<T: Send, U: Send>(
    items: impl IntoIterator<Item = T>,
    function: impl Fn(T) -> U + Sync,
) -> Vec<U> {
    thread::scope(|scope| {
        let threads = Vec::from_iter(items.into_iter().map(|item| scope.spawn(|| function(item))));
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

/// Creates `count` volumes with a replica on `host`, and on a random host of each other rack.
pub fn create_volumes(
    cluster: &TestCluster,
    host: usize,
    host_count: usize,
    count: usize,
) -> Vec<String> {
    let create_volume = |index| {
        let name = format!("{}-disk{index}", format_node(host));
        let nodes = [0, 1, 2].map(|rack| {
            let position = if rack == 0 { 0 } else { fastrand::usize(..host_count / RACK_COUNT) };
            format_node((host + rack + RACK_COUNT * position) % host_count)
        });
        cluster.create_volume(&name, "1GiB", &nodes.each_ref().map(String::as_str));
        name
    };
    (0..count).map(create_volume).collect()
}

/// Returns the node of each volume's controller, once all volumes are healthy.
pub fn wait_until_healthy(cluster: &TestCluster, volume_count: usize) -> BTreeMap<String, String> {
    let mut controllers = BTreeMap::new();
    wait_until("every volume is healthy", || {
        let report = cluster.run_json(&["volume", "list"]);
        let volumes = report.as_array().unwrap().iter().filter(|it| it["state"] == "healthy");
        let get_text = |value: &serde_json::Value| value.as_str().unwrap_or_default().to_owned();
        controllers =
            volumes.map(|it| (get_text(&it["name"]), get_text(&it["controller"]))).collect();
        controllers.len() == volume_count
    });
    controllers
}

/// Guests of one host, which share a thread and a history.
pub struct Guests {
    pub host: usize,
    pub volumes: Vec<String>,
    pub load: Load,
    uris: Vec<NbdUri>,
    recorder: Recorder,
}

impl Guests {
    /// The guests open the exports of `qvol volume uri`.
    pub fn start(
        cluster: &TestCluster,
        host: usize,
        socket: &Path,
        volumes: Vec<String>,
        (recorder_options, load_options): (RecorderOptions, LoadOptions),
    ) -> Self {
        let get_uri = |volume: &String| {
            let report = cluster.run_json(&["volume", "uri", volume]);
            format_unix_uri(socket, report["guest_export"].as_str().unwrap()).parse().unwrap()
        };
        let uris: Vec<NbdUri> = volumes.iter().map(get_uri).collect();
        let recorder = Recorder::initialize(&uris, recorder_options).unwrap();
        let load = recorder.start_load(&Endpoint::list_writers(&uris), load_options).unwrap();
        Self { host, volumes, load, uris, recorder }
    }

    /// Waits until every request that was sent before `time` has its reply.
    pub fn wait_for_replies(&self, time: Instant) {
        loop {
            let phase = self.load.get_statistics().unwrap();
            let mut request_times = phase.volumes.iter().filter_map(|it| it.oldest_request_time);
            if request_times.all(|request_time| request_time > time) {
                return;
            }
            assert!(time.elapsed() < RECOVERY_LIMIT, "host {} waits: {phase:?}", self.host);
            thread::sleep(Duration::from_millis(10));
        }
    }

    /// Stops the load, reads every block, and checks the history.
    pub fn verify_history(self) {
        let phase = self.load.stop(RECOVERY_LIMIT).unwrap();
        let is_drained = phase.volumes.iter().all(|volume| volume.oldest_request_time.is_none());
        assert!(is_drained && phase.errors.is_empty(), "{phase:?}");
        self.recorder.read_back(&self.uris).unwrap();
        let verdict = self.recorder.lock_history().check();
        assert!(verdict.has_passed(), "{verdict}");
    }
}
