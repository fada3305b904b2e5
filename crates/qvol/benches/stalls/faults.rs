//! The rows that run on a loaded fleet: what each sets up, and its faults.

use std::{
    collections::BTreeMap,
    fs,
    os::{fd::OwnedFd, unix::net::UnixListener},
    process::Command,
    thread,
    time::{Duration, Instant},
};

use qvol_check::{
    check::{LoadOptions, RecorderOptions},
    client::Reconnect,
};
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    Args, Figures, Row, common::*, fleet::*, injection::Network, loop_disk::LoopDisk,
    pauses::PauseProbe, throttle::DiskThrottle,
};

/// Longer than every timeout after which a member is skipped or a controller replaced.
const FAULT_DURATION: Duration = Duration::from_millis(1300);
/// From this stall on, its volume is printed.
const NOTABLE_STALL: Duration = Duration::from_millis(100);
/// `RestartSec` of `packaging/qvol.service`.
const RESTART_DELAY: Duration = Duration::from_millis(100);
const LINK_RATES_MBIT: [u32; 10] = [4000, 2000, 1000, 500, 250, 100, 50, 20, 5, 1];
const DISK_WRITE_RATES: [u32; 10] = [10_000, 5000, 2000, 1000, 500, 200, 100, 30, 10, 2];
/// The milliseconds for which the node runs, and then is stopped.
const CPU_CYCLES_MS: [(u64, u64); 10] =
    [(1, 1), (1, 2), (1, 4), (1, 9), (1, 19), (1, 49), (1, 99), (50, 50), (25, 75), (10, 90)];

/// The fields are in the order in which they must be dropped.
struct Fleet {
    row: Row,
    nodes: Vec<NodeInfo>,
    /// For each host, if its guests use `qvol attach`.
    attaches: Vec<Attach>,
    /// For each host, if this process holds its socket as systemd does.
    activated_nodes: Vec<(UnixListener, TestProcess)>,
    cluster: TestCluster,
    network: Option<Network>,
    /// These two are for the first hosts.
    throttles: Vec<DiskThrottle>,
    disks: Vec<LoopDisk>,
    /// How many disks each host has had.
    slot_counts: Vec<usize>,
}

pub fn measure_row(args: &Args, row: Row) -> Figures {
    let mut fleet = Fleet::start(row, RACK_COUNT * args.rack_size as usize);
    let guests = fleet.start_guests(args);
    let volume_count = guests.iter().map(|guests| guests.volumes.len()).sum();
    let mut controllers = BTreeMap::new();
    wait_until("the controllers have settled", || {
        controllers = wait_until_healthy(&fleet.cluster, volume_count);
        !fleet.attaches.is_empty()
            || guests.iter().all(|guests| {
                guests.volumes.iter().all(|volume| controllers[volume] == format_node(guests.host))
            })
    });
    thread::sleep(Duration::from_secs(1));
    map_in_parallel(&guests, |guests| guests.load.finish_phase().unwrap());

    let (mut figures, mut write_count, mut seconds) = (Figures::default(), 0, 0.0);
    let pause_probe = PauseProbe::start();
    for index in 0..args.faults as usize {
        // Varies the fault's phase against the nodes' timers.
        thread::sleep(Duration::from_millis(fastrand::u64(..125)));
        let failed_hosts = fleet.run_fault(index);
        // The return and the resyncs count as part of the fault.
        let next_controllers = wait_until_healthy(&fleet.cluster, volume_count);
        let now = Instant::now();
        map_in_parallel(&guests, |guests| guests.wait_for_replies(now));
        let phases = map_in_parallel(&guests, |guests| guests.load.finish_phase().unwrap());
        let (mut stall, mut slowest_name) = (Duration::ZERO, &guests[0].volumes[0]);
        for (guests, phase) in guests.iter().zip(phases) {
            assert!(phase.errors.is_empty(), "requests failed: {phase:?}");
            if failed_hosts.contains(&guests.host) {
                continue;
            }
            assert!(phase.disconnection_count == 0 || row == Row::NodeCrashed, "{phase:?}");
            write_count += phase.write_count;
            seconds += phase.duration.as_secs_f64() / fleet.nodes.len() as f64;
            for (name, volume) in guests.volumes.iter().zip(phase.volumes) {
                if failed_hosts.iter().any(|host| format_node(*host) == controllers[name]) {
                    figures.displaced_stall =
                        figures.displaced_stall.max(Some(volume.longest_stall));
                } else {
                    (stall, slowest_name) = (stall, slowest_name).max((volume.longest_stall, name));
                }
            }
        }
        if stall >= NOTABLE_STALL {
            let controller = &controllers[slowest_name];
            eprintln!("{row:?} {index}: {slowest_name} on {controller} waited {stall:.0?}");
        }
        figures.stalls.push(stall);
        figures.pauses.push(pause_probe.take_longest_pause());
        controllers = next_controllers;
    }
    figures.writes_per_second = Some(write_count as f64 / seconds / fleet.nodes.len() as f64);
    map_in_parallel(guests, Guests::verify_history);
    figures
}

impl Fleet {
    fn start(row: Row, host_count: usize) -> Self {
        let mut network = matches!(row, Row::HostCutOff | Row::SlowLink).then(Network::enter);
        let disk_count =
            if matches!(row, Row::SlowDisk | Row::DiskFailed) { RACK_COUNT } else { 0 };
        let disks = Vec::from_iter((0..disk_count).map(|_| LoopDisk::create()));
        let mut options = format!("--store etcd --nodes {host_count} --set wal_size=128MiB");
        for host in 0..host_count {
            options += &format!(" --set {}.rack=rack{}", format_node(host), host % RACK_COUNT);
        }
        let cluster = TestCluster::start(&Vec::from_iter(options.split(' ')));
        network.iter_mut().for_each(|network| network.add_cluster(&cluster));
        let mut fleet = Self {
            row,
            nodes: cluster.list_nodes(),
            attaches: Vec::new(),
            activated_nodes: Vec::new(),
            cluster,
            network,
            throttles: Vec::new(),
            disks,
            slot_counts: vec![1; host_count],
        };
        for (node, disk) in fleet.nodes.iter().zip(&fleet.disks) {
            let mount = disk.get_path("inner");
            fleet.cluster.run(&["disk", "add", &node.name, mount.to_str().unwrap()]);
            if row == Row::SlowDisk {
                fleet.cluster.run(&["disk", "remove", &node.name, "0"]);
                fleet.throttles.push(DiskThrottle::create(node.pid.unwrap(), &mount));
            }
        }
        for node in &fleet.nodes {
            let name = format!("attach-{}", node.name);
            match row {
                Row::AttachHostCertificate | Row::AttachReloaded => {
                    fleet.attaches.push(fleet.cluster.start_host_attach(&name, &node.name));
                }
                Row::AttachFrontendCertificate => {
                    fleet.attaches.push(fleet.cluster.start_attach(&name, &[]));
                }
                Row::NodeCrashed => {
                    fleet.cluster.control_nodes("stop", &[&node.name]);
                    _ = fs::remove_file(&node.nbd_socket);
                    let listener = UnixListener::bind(&node.nbd_socket).unwrap();
                    let process = fleet.activate_node(node, &listener);
                    fleet.activated_nodes.push((listener, process));
                }
                _ => {}
            }
        }
        wait_until("every host is up", || {
            let output = fleet.cluster.build_command(&["host", "list", "--json"]).output().unwrap();
            let hosts = serde_json::from_slice::<Vec<serde_json::Value>>(&output.stdout);
            hosts.is_ok_and(|hosts| hosts.iter().all(|host| host["state"] == "up"))
        });
        fleet
    }

    /// Starts `node` with `listener` as the socket that systemd would pass.
    fn activate_node(&self, node: &NodeInfo, listener: &UnixListener) -> TestProcess {
        let script = "export LISTEN_PID=$$ LISTEN_FDS=1; exec \"$@\" 3<&0 </dev/null";
        let mut command = Command::new("sh");
        command.args(["-c", script, "sh", env!("CARGO_BIN_EXE_qvol"), "node", "--config"]);
        command.arg(self.cluster.get_config_path()).arg("--credentials").arg(&node.credentials_dir);
        command
            .env("QVOL_REQUIRE_PIN", "false")
            .stdin(OwnedFd::from(listener.try_clone().unwrap()));
        self.cluster.spawn(&node.name, &mut command)
    }

    /// Creates the volumes, kills the store, and starts the loads.
    fn start_guests(&self, args: &Args) -> Vec<Guests> {
        let (cluster, host_count) = (&self.cluster, self.nodes.len());
        let options = LoadOptions {
            connection_count: 1,
            depth: 16,
            read_percent: 20,
            rate: Some(1.25 * f64::from(args.rate)),
            // A guest on a failed host is not measured, so it need not delay the next fault.
            reconnect: if self.row == Row::NodeCrashed { Reconnect::Qemu } else { Reconnect::Fast },
            ..LoadOptions::default()
        };
        let mut groups = map_in_parallel(0..host_count, |host| {
            let volumes = create_volumes(cluster, host, host_count, args.guests as usize);
            (host, volumes, (RecorderOptions { block_count: 512, ..Default::default() }, options))
        });
        if matches!(self.row, Row::BulkWriter | Row::SlowLink | Row::SlowDisk | Row::SlowCpu) {
            // Sequential requests of 1 MiB, without a pause.
            cluster.create_volume("bulk", "1GiB", &["node1", "node2", "node3"]);
            let recorder =
                RecorderOptions { block_count: 128, block_size: 256 << 10, ..Default::default() };
            let (max_request_blocks, is_sequential, read_percent, rate) = (4, true, 5, None);
            let load =
                LoadOptions { max_request_blocks, is_sequential, read_percent, rate, ..options };
            groups.push((0, vec!["bulk".to_owned()], (recorder, load)));
        }
        cluster.run_dev(&["store", "kill"]);
        map_in_parallel(groups, |(host, volumes, options)| {
            let socket =
                self.attaches.get(host).map_or(&self.nodes[host].nbd_socket, |it| &it.socket);
            Guests::start(cluster, host, socket, volumes, options)
        })
    }

    fn control_hosts(&self, action: &str, hosts: &[usize]) {
        let names = Vec::from_iter(hosts.iter().map(|host| self.nodes[*host].name.as_str()));
        self.cluster.control_nodes(action, &names);
    }

    fn interrupt_hosts(&self, action: &str, hosts: &[usize], duration: Duration) {
        self.control_hosts(action, hosts);
        thread::sleep(duration);
        self.control_hosts("start", hosts);
    }

    fn reload_process(&self, pid: impl ToString) {
        assert_eq!(self.cluster.run(&["reload", "--force", &pid.to_string()]), "restarted\n");
    }

    /// Runs the fault with this index to its end. Returns the hosts whose guests share their fate.
    fn run_fault(&mut self, index: usize) -> Vec<usize> {
        let host_count = self.nodes.len();
        let host = index % host_count;
        let rack = Vec::from_iter((index % RACK_COUNT..host_count).step_by(RACK_COUNT));
        let action = ["kill", "pause"][index % 2];
        // Each degree of slowness is applied to both of the bulk writer's remote members.
        let (member, degree) = (1 + index % 2, index / 2 % 10);
        match self.row {
            Row::NoFault | Row::BulkWriter => thread::sleep(FAULT_DURATION),
            Row::HostKilled | Row::HostFrozen => {
                let action = if self.row == Row::HostKilled { "kill" } else { "pause" };
                self.interrupt_hosts(action, &[host], FAULT_DURATION);
                return vec![host];
            }
            Row::HostCutOff => {
                // A host that still relays for the previous one would be a second failure.
                let is_ok_to_stop = |host: &usize| {
                    let arguments = ["host", "ok-to-stop", &self.nodes[*host].name];
                    self.cluster.build_command(&arguments).output().unwrap().status.success()
                };
                let mut hosts = (host..).map(|host| host % host_count);
                let mut host = host;
                wait_until("a host relays for no other", || {
                    host = hosts.next().expect("the range is endless");
                    is_ok_to_stop(&host)
                });
                self.disturb_network(|network| network.isolate(&[&self.nodes[host].name]));
                return vec![host];
            }
            Row::RackLost => {
                self.interrupt_hosts(action, &rack, FAULT_DURATION);
                return rack;
            }
            Row::SlowLink => {
                let name = self.nodes[member].name.as_str();
                let pairs = Vec::from_iter(self.nodes.iter().map(|it| (it.name.as_str(), name)));
                let rate = format!("{}mbit", LINK_RATES_MBIT[degree]);
                self.disturb_network(|network| network.cap_packets(&pairs, &rate));
                return vec![member];
            }
            Row::SlowDisk => {
                // The writer's own disk takes its turn too.
                let throttle = &self.throttles[index % RACK_COUNT];
                throttle.set_limit(Some(DISK_WRITE_RATES[degree]));
                thread::sleep(FAULT_DURATION);
                throttle.set_limit(None);
            }
            Row::SlowCpu => {
                let pid = Pid::from_raw(self.nodes[member].pid.unwrap()).unwrap();
                let ((run_ms, stop_ms), start) = (CPU_CYCLES_MS[degree], Instant::now());
                while start.elapsed() < FAULT_DURATION {
                    for (signal, milliseconds) in [(Signal::STOP, stop_ms), (Signal::CONT, run_ms)]
                    {
                        kill_process(pid, signal).unwrap();
                        thread::sleep(Duration::from_millis(milliseconds));
                    }
                }
                return vec![member];
            }
            Row::DiskFailed => {
                let disk = &self.disks[index % RACK_COUNT];
                if index.is_multiple_of(2) {
                    let _hang = disk.hang();
                    thread::sleep(FAULT_DURATION);
                } else {
                    disk.run("xfs_io -x -c 'shutdown -f' inner");
                    thread::sleep(FAULT_DURATION);
                    // A node keeps the files of a dead disk open until it restarts.
                    self.reload_process(self.nodes[index % RACK_COUNT].pid.unwrap());
                    wait_until("the node has closed the disk", || disk.try_run("umount inner"));
                    disk.run("mount -o loop outer/image inner");
                }
            }
            Row::DiskReplaced => {
                let (name, slot) = (&self.nodes[host].name, self.slot_counts[host] - 1);
                let path = self.cluster.get_directory().join(format!("added-{index}"));
                self.cluster.run(&["disk", "add", name, path.to_str().unwrap()]);
                self.cluster.run(&["disk", "drain", name, &slot.to_string()]);
                self.cluster.run(&["disk", "remove", name, &slot.to_string()]);
                self.slot_counts[host] += 1;
            }
            Row::AttachHostCertificate | Row::AttachFrontendCertificate => {
                if index % 4 >= 2 {
                    // A short pause makes a host with many peers overloaded.
                    self.interrupt_hosts("pause", &[host], Duration::from_millis(100));
                    thread::sleep(Duration::from_millis(500));
                }
                self.interrupt_hosts(action, &[host], FAULT_DURATION);
            }
            Row::NodeReloaded => self.reload_process(self.nodes[host].pid.unwrap()),
            Row::RackReloaded => {
                map_in_parallel(rack, |host| self.reload_process(self.nodes[host].pid.unwrap()));
            }
            Row::AttachReloaded => self.reload_process(self.attaches[host].process.get_pid()),
            Row::NodeCrashed => {
                self.activated_nodes[host].1.send_signal(Signal::KILL);
                while self.activated_nodes[host].1.is_running() {
                    thread::sleep(Duration::from_millis(1));
                }
                thread::sleep(RESTART_DELAY);
                let process = self.activate_node(&self.nodes[host], &self.activated_nodes[host].0);
                self.activated_nodes[host].1 = process;
            }
            Row::OneWayFirewall | Row::MajorityReturns | Row::FirstAttach => {
                unreachable!("{:?} needs no fleet", self.row)
            }
        }
        Vec::new()
    }

    fn disturb_network(&self, set_rules: impl FnOnce(&Network)) {
        let network = self.network.as_ref().expect("the row has a network");
        set_rules(network);
        thread::sleep(FAULT_DURATION);
        network.heal();
    }
}
