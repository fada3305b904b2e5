//! `qvol demo`: the main job on a temporary cluster, under faults, with every reply checked.

use std::{
    env,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use qvol_admin::{Client, CreateRequest, Endpoint};
use qvol_check::{
    NbdUri,
    check::{self, Load, LoadOptions, PhaseStatistics, Recorder, RecorderOptions},
};
use qvol_core::VolumeState;
use serde::Serialize;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use tempfile::TempDir;

use super::print_text;
use crate::dev::{self, ClusterOptions, LocalCluster, NodeAction, StoreFault, StoreKind};

const VOLUME_NAMES: [&str; 4] = ["vm1", "vm2", "vm3", "vm4"];
const VOLUME_BYTES: u64 = 1 << 30;
const REPLICA_NODES: [&str; 3] = ["node1", "node2", "node3"];
const PREFERRED_CONTROLLER: &str = "node1";
const KILLED_NODE: &str = "node2";
/// Holds no replica, and serves no client before the last phase.
const SPARE_NODE: &str = "node5";
const PHASE_DURATION: Duration = Duration::from_secs(4);
/// Linux remounts a disk read-only after a stall of this length.
const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct DemoArgs {
    /// The coordination store
    #[arg(long, default_value = "sqlite")]
    store: StoreKind,
    /// Print the phases and the verdict as JSON, at the end
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct PhaseReport {
    name: &'static str,
    writes_per_second: f64,
    reads_per_second: f64,
    longest_stall_ms: f64,
    error_count: u64,
}

/// Dropping it stops the cluster's processes, and then deletes its directory.
struct TemporaryDirectory(TempDir);

impl Drop for TemporaryDirectory {
    fn drop(&mut self) {
        let _ = dev::stop_cluster(self.0.path());
    }
}

struct Demo {
    cluster: LocalCluster,
    client: Client,
    is_interrupted: Arc<AtomicBool>,
    is_json: bool,
    phases: Vec<PhaseReport>,
}

impl DemoArgs {
    pub fn run(self) -> anyhow::Result<()> {
        let is_interrupted = Arc::new(AtomicBool::new(false));
        for signal in [SIGHUP, SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, is_interrupted.clone())?;
        }
        // /tmp is often in memory, where a write is not durable.
        let parent = env::var_os("TMPDIR").unwrap_or_else(|| "/var/tmp".into());
        let directory = TempDir::with_prefix_in("qvol-demo-", parent)
            .context("cannot create a temporary directory; set TMPDIR")?;
        let directory = TemporaryDirectory(directory);
        let options = ClusterOptions {
            store: Some(self.store),
            settings: vec!["wal_size=64MiB".into()],
            ..ClusterOptions::default()
        };
        let cluster = LocalCluster::start(directory.0.path(), &options)?;
        let client = cluster.connect()?;
        Demo { cluster, client, is_interrupted, is_json: self.json, phases: Vec::new() }.run()
    }
}

impl Demo {
    fn run(mut self) -> anyhow::Result<()> {
        self.create_volumes()?;
        let socket = self.cluster.start_frontend(PREFERRED_CONTROLLER)?;
        let attach_uris = list_uris(&socket)?;
        let options = RecorderOptions { block_count: 4096, timeout: TIMEOUT, ..Default::default() };
        let recorder = Recorder::initialize(&attach_uris, options)?;
        self.print_introduction()?;

        let load = recorder
            .start_load(&check::Endpoint::list_writers(&attach_uris), LoadOptions::default())?;
        self.run_faults(&load)?;
        self.record_phase("Old controller resumes", load.stop(TIMEOUT)?)?;

        let spare_uris = list_uris(&self.cluster.config.get_node(SPARE_NODE).nbd_socket)?;
        let load = recorder
            .start_load(&check::Endpoint::list_writers(&spare_uris), LoadOptions::default())?;
        self.wait_for_phase()?;
        self.record_phase("Clients move to a new host", load.finish_phase()?)?;
        self.cluster.apply_store_fault(StoreFault::Restore)?;
        self.wait_until(|demo| Ok(demo.client.get_status()?.store.is_available))?;
        self.record_phase("Store restored", load.stop(TIMEOUT)?)?;

        recorder.read_back(&attach_uris)?;
        let verdict = recorder.lock_history().check();
        if self.is_json {
            let passed = verdict.has_passed();
            let report =
                serde_json::json!({ "passed": passed, "phases": self.phases, "verdict": verdict });
            print_text(format!("{report:#}"))?;
        }
        ensure!(verdict.has_passed(), "verification failed: {verdict}");
        self.print(&format!(
            "\nVerified {} reads and {} writes: linearizable, with no lost write and no error.\n\
             To keep a cluster running, try `qvol dev up`.",
            verdict.read_count, verdict.write_count
        ))
    }

    /// Ends with a phase in progress, in which the paused controller has resumed.
    fn run_faults(&mut self, load: &Load) -> anyhow::Result<()> {
        self.wait_until(Self::are_volumes_healthy)?;
        self.record_phase("Healthy", load.finish_phase()?)?;

        self.cluster.apply_store_fault(StoreFault::Stall)?;
        self.wait_for_phase()?;
        self.record_phase("Store stalled, until the last phase", load.finish_phase()?)?;

        self.cluster.apply_node_action(NodeAction::Kill, &[KILLED_NODE])?;
        self.wait_for_phase()?;
        self.record_phase("Replica host killed", load.finish_phase()?)?;

        self.cluster.apply_node_action(NodeAction::Start, &[KILLED_NODE])?;
        self.wait_until(Self::are_volumes_healthy)?;
        self.record_phase("Replica host restarts, and resyncs", load.finish_phase()?)?;

        let controller = self.client.get_volume(VOLUME_NAMES[0])?.controller;
        let controller = controller.context("the first volume has no controller")?;
        self.cluster.apply_node_action(NodeAction::Pause, &[&controller])?;
        self.wait_until(|demo| {
            let successor = demo.client.get_volume(VOLUME_NAMES[0])?.controller;
            Ok(successor.is_some_and(|name| name != controller))
        })?;
        self.record_phase("Controller paused", load.finish_phase()?)?;

        self.cluster.apply_node_action(NodeAction::Resume, &[&controller])?;
        self.wait_until(Self::are_volumes_healthy)
    }

    fn create_volumes(&self) -> anyhow::Result<()> {
        let request = CreateRequest {
            tenant: None,
            import_marker: None,
            allow_oversize: false,
            generate_names: false,
            names: VOLUME_NAMES.map(String::from).into(),
            size_bytes: VOLUME_BYTES,
            nodes: REPLICA_NODES.map(String::from).into(),
        };
        let outcomes = self.client.create_volumes(&request)?;
        match outcomes.into_iter().find_map(|outcome| outcome.error) {
            Some(error) => Err(error).context("cannot create the volumes"),
            None => Ok(()),
        }
    }

    fn are_volumes_healthy(&self) -> anyhow::Result<bool> {
        let volumes = self.client.list_volumes()?;
        Ok(volumes.len() == VOLUME_NAMES.len()
            && volumes.iter().all(|volume| volume.state == VolumeState::Healthy))
    }

    fn wait_for_phase(&self) -> anyhow::Result<()> {
        self.wait_until(|_| Ok(true))
    }

    /// Waits for [`PHASE_DURATION`], and then until `condition` holds.
    fn wait_until(&self, condition: impl Fn(&Self) -> anyhow::Result<bool>) -> anyhow::Result<()> {
        let start = Instant::now();
        loop {
            ensure!(!self.is_interrupted.load(Ordering::Relaxed), "interrupted");
            if start.elapsed() >= PHASE_DURATION && condition(self)? {
                return Ok(());
            }
            if start.elapsed() >= TIMEOUT {
                bail!("the cluster has not recovered after {TIMEOUT:?}");
            }
            thread::sleep(Duration::from_millis(100));
        }
    }

    /// Prints the phase, and fails unless every volume was written and no client saw an error.
    fn record_phase(&mut self, name: &'static str, phase: PhaseStatistics) -> anyhow::Result<()> {
        let seconds = phase.duration.as_secs_f64();
        let report = PhaseReport {
            name,
            writes_per_second: phase.write_count as f64 / seconds,
            reads_per_second: phase.read_count as f64 / seconds,
            longest_stall_ms: phase.longest_stall.as_secs_f64() * 1e3,
            error_count: phase.errors.values().sum::<u64>() + phase.disconnection_count,
        };
        self.print(&format!(
            "{name:<36} {:>9.0} {:>9.0} {:>11.0} ms {:>7}",
            report.writes_per_second,
            report.reads_per_second,
            report.longest_stall_ms,
            report.error_count
        ))?;
        ensure!(
            report.error_count == 0,
            "clients saw errors or were disconnected: {:?}",
            phase.errors
        );
        ensure!(phase.longest_stall < TIMEOUT, "a request stalled for {:?}", phase.longest_stall);
        ensure!(
            phase.volumes.iter().all(|volume| volume.write_count > 0),
            "a volume acknowledged no write in this phase"
        );
        self.phases.push(report);
        Ok(())
    }

    fn print_introduction(&self) -> anyhow::Result<()> {
        self.print(&format!(
            "{} node processes and the {} store run in {}.\n\
             NBD clients read and write {} volumes of three replicas through `qvol attach`.\n\
             Every write is durable when it is acknowledged, and every reply is recorded.\n\n\
             {:<36} {:>9} {:>9} {:>14} {:>7}",
            self.cluster.config.hosts.len(),
            self.cluster.config.store.to_catalog_config().get_kind(),
            self.cluster.directory.display(),
            VOLUME_NAMES.len(),
            "PHASE",
            "WRITES/S",
            "READS/S",
            "LONGEST STALL",
            "ERRORS",
        ))
    }

    fn print(&self, text: &str) -> anyhow::Result<()> {
        if self.is_json { Ok(()) } else { print_text(text) }
    }
}

fn list_uris(socket: &Path) -> anyhow::Result<Vec<NbdUri>> {
    let endpoint = Endpoint::Unix { path: socket.to_string_lossy().into_owned() };
    let build_uri = |name: &&str| endpoint.format_uri(name).parse().map_err(anyhow::Error::msg);
    VOLUME_NAMES.iter().map(build_uri).collect()
}
