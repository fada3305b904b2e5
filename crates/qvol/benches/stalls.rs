//! Measures the longest stall that a client sees under each fault, on local clusters with real etcd.
//!
//! `cargo bench -p qvol --bench stalls -- --help`
#![allow(dead_code, reason = "the benchmark uses a part of the fault suite's modules")]

#[path = "../tests/common/mod.rs"]
mod common;
#[path = "../tests/faults/injection.rs"]
mod injection;
#[path = "../tests/faults/scenario.rs"]
mod scenario;

use std::{
    process::ExitCode,
    sync::Mutex,
    thread,
    time::{Duration, Instant},
};

use clap::{Parser, ValueEnum};
use qvol_check::{
    check::{Endpoint, Load, LoadOptions, RecorderOptions},
    client::Reconnect,
};

use crate::{common::*, injection::*, scenario::*};

const VOLUME_COUNT: usize = 8;
/// Longer than every timeout after which a member is skipped or a controller replaced.
const FAULT_DURATION: Duration = Duration::from_millis(1500);

#[derive(Parser)]
struct Args {
    /// The rows to measure [default: all]
    #[arg(value_enum)]
    rows: Vec<Row>,
    /// Faults for each row
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    faults: u32,
    /// Rows that run at once, each on its own cluster. They share this machine's disk
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    parallel: u32,
    /// Requests a second over the 8 volumes. Half are writes of 4 or 8 KiB
    #[arg(long, default_value_t = 4000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Node processes in each cluster
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(4..))]
    nodes: u32,
    /// What the returning member has missed, in MiB
    #[arg(long, default_value_t = 512, value_parser = clap::value_parser!(u32).range(64..=960))]
    stale_mib: u32,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
enum Row {
    /// The control: stalls that the machine causes by itself
    NoFault,
    ReplicaFrozen,
    ReplicaCutOff,
    ReplicaSlowDisk,
    ReplicaKilledStoreUp,
    ReplicaKilled,
    ControllerKilled,
    ControllerFrozen,
    /// `qvol attach` has a host certificate, and so runs the controllers
    NodeKilledHostCertificate,
    NodeFrozenHostCertificate,
    OneWayFirewall,
    GuestNodeRestarted,
    MajorityReturns,
    FirstAttach,
}

impl Row {
    /// Returns the event and its target in milliseconds.
    fn describe(self, args: &Args) -> (String, u64) {
        let stale = format!("A majority returns, one member {} MiB stale", args.stale_mib);
        let (event, target_ms) = match self {
            Self::NoFault => ("No fault, as a control", 100),
            Self::ReplicaFrozen => ("A replica's host freezes", 100),
            Self::ReplicaCutOff => ("A replica's host is cut off", 100),
            Self::ReplicaSlowDisk => ("A replica's disk takes 200 ms for each I/O", 100),
            Self::ReplicaKilledStoreUp => ("A replica's process is killed, store up", 100),
            Self::ReplicaKilled => ("A replica's process is killed", 100),
            Self::ControllerKilled => {
                ("The controller's node dies (`qvol attach`, frontend certificate)", 250)
            }
            Self::ControllerFrozen => {
                ("The controller's node freezes (`qvol attach`, frontend certificate)", 250)
            }
            Self::NodeKilledHostCertificate => {
                ("A node dies (`qvol attach`, host certificate)", 100)
            }
            Self::NodeFrozenHostCertificate => {
                ("A node freezes (`qvol attach`, host certificate)", 100)
            }
            Self::OneWayFirewall => ("The controller's node cannot be dialed", 10_000),
            Self::GuestNodeRestarted => ("The guest's node restarts (QEMU's retry times)", 4000),
            Self::MajorityReturns => (stale.as_str(), 5000),
            Self::FirstAttach => ("Attach on a host that never saw the volume", 1000),
        };
        (event.to_owned(), target_ms)
    }

    fn has_host_certificate(self) -> bool {
        matches!(self, Self::NodeKilledHostCertificate | Self::NodeFrozenHostCertificate)
    }
}

struct Measurement<'a> {
    args: &'a Args,
    row: Row,
    scenario: Scenario,
    network: Option<Network>,
}

impl<'a> Measurement<'a> {
    fn start(args: &'a Args, row: Row) -> Self {
        let mut network =
            matches!(row, Row::ReplicaCutOff | Row::OneWayFirewall).then(Network::enter);
        let settings: &[&str] = match row {
            Row::ReplicaSlowDisk => &["node2.io_backend=threads", "node3.io_backend=threads"],
            // The member stays stale through all faults.
            Row::MajorityReturns => &["resync_max_rate=1MiB", "resync_min_rate=1MiB"],
            _ => &[],
        };
        // Idle volumes make each replica's host a peer of all others, so that it can become overloaded.
        let names = Vec::from_iter((4..=args.nodes).map(|number| format!("node{number}")));
        let idle_placements = Vec::from_iter(REPLICA_NODES.iter().flat_map(|node| {
            let pairs = names.chunks(2).filter(|_| names.len() > 1);
            pairs.map(|pair| match pair {
                [first, second] => [*node, first, second],
                _ => [*node, &pair[0], &names[0]],
            })
        }));
        let mut placements = vec![&REPLICA_NODES[..]; VOLUME_COUNT];
        placements.extend(idle_placements.iter().map(|nodes| &nodes[..]));
        let scenario = Scenario::start(ScenarioOptions {
            node_count: args.nodes as usize,
            settings: &[&["wal_size=64MiB"], settings].concat(),
            placements: &placements,
            recorder: RecorderOptions { block_count: 2048, ..RecorderOptions::default() },
            should_kill_store: row != Row::ReplicaKilledStoreUp,
        });
        network.iter_mut().for_each(|network| network.add_nodes(&scenario));
        Self { args, row, scenario, network }
    }

    fn build_load_options(&self) -> LoadOptions {
        let rate = Some(self.args.rate.into());
        LoadOptions {
            connection_count: 1,
            depth: 16,
            rate,
            reconnect: Reconnect::Qemu,
            ..LoadOptions::default()
        }
    }

    /// Returns the stall of each fault, once the history has been checked.
    fn run(self) -> Vec<Duration> {
        let scenario = &self.scenario;
        let has_attach = matches!(self.row, Row::ControllerKilled | Row::ControllerFrozen);
        let attach = match self.row.has_host_certificate() {
            true => Some(scenario.start_host_attach("attach", "node1")),
            false => has_attach.then(|| scenario.start_attach("attach", &[])),
        };
        let uris = match &attach {
            Some(attach) => scenario.list_attach_uris(attach),
            None => scenario.list_node_uris("node1"),
        };
        if self.row == Row::MajorityReturns {
            scenario.control_nodes("kill", &["node3"]);
            let write = format!("write -P 1 64M {}M", self.args.stale_mib);
            run_qemu_io(&scenario.get_uri("node1", VOLUME), &[&write]);
        }
        // The attaching client writes the last volume.
        let volume_count = VOLUME_COUNT - usize::from(self.row == Row::FirstAttach);
        let load = scenario
            .start_load(&Endpoint::list_writers(&uris[..volume_count]), self.build_load_options());
        scenario.wait_for_volumes("the controllers have settled", |volume| {
            let expected =
                if self.row.has_host_certificate() { &volume["writer"] } else { &"node1".into() };
            volume["writer"].is_null() || volume["controller"] == *expected
        });
        if self.row == Row::MajorityReturns {
            scenario.control_nodes("kill", &["node2"]);
        }
        let measure = |index| {
            // Varies the fault's phase against the nodes' timers.
            thread::sleep(Duration::from_millis(fastrand::u64(200..500)));
            load.finish_phase().unwrap();
            self.measure_fault(&load, index as usize)
        };
        let stalls = (0..self.args.faults).map(measure).collect();
        if self.row == Row::MajorityReturns {
            scenario.control_nodes("start", &["node3"]);
        }
        stop_load(load);
        scenario.verify_history("node1");
        stalls
    }

    fn measure_fault(&self, load: &Load, index: usize) -> Duration {
        let scenario = &self.scenario;
        let interrupt = |node: &str, action| {
            scenario.control_nodes(action, &[node]);
            thread::sleep(FAULT_DURATION);
            scenario.control_nodes("start", &[node]);
        };
        let replica = ["node2", "node3"][index % 2];
        match self.row {
            Row::NoFault => thread::sleep(FAULT_DURATION * 2),
            Row::ReplicaFrozen => interrupt(replica, "pause"),
            Row::ReplicaKilled | Row::ReplicaKilledStoreUp => interrupt(replica, "kill"),
            Row::ReplicaCutOff => {
                let network = self.network.as_ref().expect("the row has a network");
                network.isolate(&[replica]);
                thread::sleep(FAULT_DURATION);
                network.heal();
            }
            Row::ReplicaSlowDisk => {
                let _fault = inject_disk_fault(scenario, replica, "delay_enter=200ms");
                thread::sleep(FAULT_DURATION);
            }
            Row::ControllerKilled | Row::ControllerFrozen => {
                let volume = scenario.show_volume(VOLUME);
                let controller = volume["controller"].as_str().unwrap();
                let action = if self.row == Row::ControllerKilled { "kill" } else { "pause" };
                if index % 2 == 1 {
                    // A short pause makes a host with many peers overloaded.
                    scenario.control_nodes("pause", &[controller]);
                    thread::sleep(Duration::from_millis(100));
                    scenario.control_nodes("start", &[controller]);
                    thread::sleep(Duration::from_millis(500));
                }
                let volume = scenario.show_volume(VOLUME);
                interrupt(volume["controller"].as_str().unwrap(), action);
            }
            Row::NodeKilledHostCertificate => interrupt(REPLICA_NODES[index % 3], "kill"),
            Row::NodeFrozenHostCertificate => interrupt(REPLICA_NODES[index % 3], "pause"),
            Row::OneWayFirewall => return self.measure_one_way_firewall(load),
            Row::GuestNodeRestarted => {
                scenario.control_nodes("kill", &["node1"]);
                scenario.control_nodes("start", &["node1"]);
            }
            Row::MajorityReturns => return self.measure_returning_majority(load),
            Row::FirstAttach => return self.measure_first_attach(),
        }
        self.measure_recovery(load)
    }

    /// A node's return and its resync count as part of the fault.
    fn measure_recovery(&self, load: &Load) -> Duration {
        let stall = assert_serving(load).longest_stall;
        self.scenario.wait_until_all_healthy();
        stall.max(assert_serving(load).longest_stall)
    }

    /// The worst case, with readers on a member and on a host without a replica: first the opposite
    /// firewall leaves only the connections that the fault then cuts.
    fn measure_one_way_firewall(&self, load: &Load) -> Duration {
        let (scenario, peers) = (&self.scenario, ["node2", "node3", "node4"]);
        let network = self.network.as_ref().expect("the row has a network");
        let readers = ["node2", "node4"].map(|node| {
            scenario.start_load(
                &Endpoint::list_readers(&scenario.list_node_uris(node)),
                LoadOptions { rate: Some(500.0), ..self.build_load_options() },
            )
        });
        let mut stall = Duration::ZERO;
        for pairs in [peers.map(|peer| ("node1", peer)), peers.map(|peer| (peer, "node1"))] {
            network.drop_dialed_connections(&pairs);
            thread::sleep(FAULT_DURATION * 4);
            for load in readers.iter().chain([load]) {
                stall = stall.max(assert_serving(load).longest_stall);
            }
            network.heal();
            scenario.wait_until_all_healthy();
        }
        readers.into_iter().for_each(stop_load);
        stall
    }

    /// From the start of the member's process until every volume has acknowledged a write.
    fn measure_returning_majority(&self, load: &Load) -> Duration {
        // Some outages outlast the controller, and the redial backoff reaches its cap.
        thread::sleep(Duration::from_millis(fastrand::u64(500..6500)));
        assert_eq!(load.finish_phase().unwrap().errors.len(), 0);
        let start = Instant::now();
        self.scenario.control_nodes("start", &["node3"]);
        let stall = measure_time_to_first_write(load, start);
        let volume = self.scenario.show_volume(VOLUME);
        assert!(
            volume["replicas"]
                .as_array()
                .unwrap()
                .iter()
                .any(|replica| replica["state"] == "stale")
        );
        self.scenario.control_nodes("kill", &["node3"]);
        stall
    }

    /// From connecting to a wiped host until it has acknowledged a write.
    fn measure_first_attach(&self) -> Duration {
        for action in ["kill", "wipe", "start"] {
            self.scenario.control_nodes(action, &["node4"]);
        }
        let endpoints = Endpoint::list_writers(&self.scenario.list_node_uris("node4"));
        let options =
            LoadOptions { rate: Some(500.0), read_percent: 0, ..self.build_load_options() };
        let start = Instant::now();
        let load =
            self.scenario.recorder.start_load(&endpoints[VOLUME_COUNT - 1..], options).unwrap();
        let stall = measure_time_to_first_write(&load, start);
        stop_load(load);
        let name = &self.scenario.volumes[VOLUME_COUNT - 1];
        wait_until("the writer has left", || self.scenario.show_volume(name)["writer"].is_null());
        stall
    }
}

fn measure_time_to_first_write(load: &Load, start: Instant) -> Duration {
    let volumes = assert_serving(load).volumes;
    volumes.iter().map(|volume| volume.first_write_time.unwrap() - start).max().unwrap()
}

/// Returns the table's row, and whether its data was verified or it was skipped.
fn measure_row(args: &Args, row: Row) -> (String, bool) {
    let (event, target_ms) = row.describe(args);
    let needs_root = matches!(row, Row::ReplicaCutOff | Row::ReplicaSlowDisk | Row::OneWayFirewall);
    // On its own thread, because the row may enter a network namespace or panic.
    let result = thread::scope(|scope| {
        let measure = || {
            (!needs_root || rustix::process::geteuid().is_root())
                .then(|| Measurement::start(args, row).run())
        };
        thread::Builder::new().name(format!("{row:?}")).spawn_scoped(scope, measure).unwrap().join()
    });
    let columns = match &result {
        Ok(Some(stalls)) => {
            let mut stalls_ms: Vec<u128> = stalls.iter().map(Duration::as_millis).collect();
            eprintln!("{row:?}, in ms: {stalls_ms:?}");
            stalls_ms.sort_unstable();
            let (median, worst) = (stalls_ms[stalls.len() / 2], stalls_ms[stalls.len() - 1]);
            let verdict = if worst < target_ms.into() { "met" } else { "MISSED" };
            format!("{worst} ms | {median} ms | {} | {verdict}, data verified", stalls.len())
        }
        Ok(None) => "| | 0 | skipped: needs root".to_owned(),
        Err(_) => "| | | FAILED; see above".to_owned(),
    };
    (format!("| {event} | {target_ms} ms | {columns} |"), result.is_ok())
}

fn main() -> ExitCode {
    let args = Args::parse();
    let rows = if args.rows.is_empty() { Row::value_variants() } else { &args.rows };
    let (queue, results) = (Mutex::new(rows.iter().rev()), Mutex::new(Vec::new()));
    thread::scope(|scope| {
        for _ in 0..args.parallel {
            scope.spawn(|| {
                for &row in std::iter::from_fn(|| queue.lock().unwrap().next()) {
                    let result = measure_row(&args, row);
                    results.lock().unwrap().push((row, result));
                }
            });
        }
    });
    let mut results = results.into_inner().unwrap();
    results.sort();
    let Args { nodes, rate, .. } = args;
    println!(
        "{nodes} nodes, {VOLUME_COUNT} volumes, {rate} requests a second, store down unless noted\n"
    );
    println!("| Event | Target | Worst | Median | Faults | Result |\n|---|---|---|---|---|---|");
    results.iter().for_each(|(_, (line, _))| println!("{line}"));
    ExitCode::from(u8::from(results.iter().any(|(_, (_, is_verified))| !is_verified)))
}
