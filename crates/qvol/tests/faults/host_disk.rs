//! The disk of the guests' own host hangs or dies. Their majorities are elsewhere.

use std::{
    os::unix::{
        fs::symlink,
        net::{UnixDatagram, UnixStream},
    },
    time::Duration,
};

use qvol_check::check::{Endpoint, LoadOptions};
use rustix::{net::sockopt::socket_peercred, process::Signal};

use crate::{
    common::*,
    loop_disk::LoopDisk,
    raw_client::{RawClient, Transport},
    scenario::*,
};

const HOST: &str = "node4";

impl LoopDisk {
    /// Returns a cluster in which [`HOST`] is stopped, and has this disk. The first volume has no
    /// replica there, and the second has one.
    fn start_scenario(&self) -> Scenario {
        let placements: &[&[&str]] = &[&REPLICA_NODES, &["node1", "node2", HOST]];
        let options = ScenarioOptions { node_count: 4, placements, ..ScenarioOptions::default() };
        let scenario = Scenario::start(options);
        scenario.control_nodes("stop", &[HOST]);
        let data_directory = scenario.get_node(HOST).data_dir;
        self.run(&format!("mv '{}' inner/data && sync -f inner", data_directory.display()));
        symlink(self.get_path("inner/data"), data_directory).unwrap();
        scenario
    }
}

/// Starts [`HOST`] as systemd does, and returns the socket of its notifications.
fn spawn_host(scenario: &Scenario) -> (TestProcess, UnixDatagram) {
    // A predecessor must neither feed this node's watchdog nor fill the socket's queue.
    let mut paths = (0..).map(|index| scenario.get_directory().join(format!("notify-{index}")));
    let notify_path = paths.find(|path| !path.exists()).unwrap();
    let socket = UnixDatagram::bind(&notify_path).unwrap();
    let mut command = scenario.build_command(&["node", "--credentials"]);
    command.arg(scenario.get_node(HOST).credentials_dir);
    command.env("NOTIFY_SOCKET", &notify_path).env("WATCHDOG_USEC", "5000000");
    let mut process = scenario.spawn("host", &mut command);
    let nbd_socket = scenario.get_node(HOST).nbd_socket;
    wait_until("the node listens", || {
        assert!(process.is_running(), "{}", process.read_log());
        // The `socket-closer` of a killed predecessor may still hold that one's listener.
        UnixStream::connect(&nbd_socket).is_ok_and(|stream| {
            socket_peercred(stream).unwrap().pid.as_raw_pid() == process.get_pid().cast_signed()
        })
    });
    (process, socket)
}

fn assert_watchdog_is_fed(socket: &UnixDatagram) {
    let mut buffer = [0; 256];
    socket.set_nonblocking(true).unwrap();
    while socket.recv(&mut buffer).is_ok() {}
    socket.set_nonblocking(false).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(5))).unwrap();
    while !buffer.starts_with(b"WATCHDOG=1") {
        socket.recv(&mut buffer).expect("the watchdog is not fed");
    }
}

#[test]
fn hung_disk_stalls_neither_the_guests_of_its_host_nor_the_watchdog() {
    let disk = LoopDisk::create();
    let scenario = disk.start_scenario();
    let (_host, notifications) = spawn_host(&scenario);
    scenario.wait_until_all_healthy();
    let uris = scenario.list_node_uris(HOST);
    // With few tags, submissions soon sleep in the kernel.
    disk.run("echo 4 > /sys/block/$(basename $(findmnt -no SOURCE inner))/queue/nr_requests");
    let options = LoadOptions { block_skew: 0.0, ..build_load_options() };
    let load = scenario.start_load(&Endpoint::list_writers(&uris), options);
    scenario.wait_for_controllers(HOST);
    assert_serving(&load);

    let hang = disk.hang();
    let phase = assert_serving_for(&load, OUTAGE_DURATION);
    eprintln!("longest stall: {:?}", phase.longest_stall);
    assert!(phase.longest_stall < OUTAGE_DURATION / 2, "{phase:?}");
    assert_watchdog_is_fed(&notifications);
    drop(hang);
    scenario.wait_until_all_healthy();
    stop_load(load);
    scenario.control_nodes("kill", &["node1"]);
    scenario.verify_history(HOST);
}

#[test]
fn host_with_a_hung_disk_can_be_drained() {
    let disk = LoopDisk::create();
    let scenario = disk.start_scenario();
    let _host = spawn_host(&scenario);
    scenario.wait_until_all_healthy();
    scenario.run_dev(&["store", "restore"]);
    let load = scenario.start_writers(&scenario.list_node_uris(HOST));

    let hang = disk.hang();
    let is_hung = || scenario.find_problem("disk_unavailable").is_some();
    wait_until("status reports the disk", is_hung);
    scenario.run(&["host", "drain", HOST]);
    assert!(is_hung(), "the drain waited for the disk");
    assert!(!list_replica_nodes(&scenario.show_volume("disk1")).contains(HOST));
    drop(hang);
    stop_load(load);
    scenario.verify_history(HOST);
}

#[test]
fn reload_with_a_hung_disk_releases_the_guests_for_a_successor() {
    let disk = LoopDisk::create();
    let scenario = disk.start_scenario();
    // The socket is closed, because a full one would block the shutdown's notifications.
    let host = spawn_host(&scenario).0;
    scenario.wait_until_all_healthy();
    let load = scenario.start_writers(&scenario.list_node_uris(HOST));
    let node = scenario.get_node(HOST);
    let client = RawClient::open(&node, Transport::Unix, VOLUME);

    // Declared before the hang, so that it is dropped after it.
    let successor;
    let hang = disk.hang();
    wait_until("status reports the disk", || scenario.find_problem("disk_unavailable").is_some());
    let output = scenario.run(&["reload", "--force", &host.get_pid().to_string()]);
    assert_contains(&output, "a disk hangs");
    client.wait_until_closed();
    wait_until("the peer port is free", || std::net::TcpListener::bind(&node.peer_address).is_ok());
    successor = spawn_host(&scenario);
    assert_serving(&load);
    assert_watchdog_is_fed(&successor.1);
    drop(hang);
    scenario.wait_until_all_healthy();
    stop_load(load);
    scenario.verify_history(HOST);
}

/// Checks that [`HOST`], which has started without its disk, serves and later uses the disk again.
fn check_service_until_repair(
    scenario: &Scenario,
    notifications: &UnixDatagram,
    repair: impl FnOnce(),
) {
    let uris = scenario.list_node_uris(HOST);
    let load = scenario.start_writers(&uris);
    assert_watchdog_is_fed(notifications);
    let problem = scenario.find_problem("disk_unavailable").expect("status is silent");
    assert_eq!(problem["subject"], "host node4");
    let replica = &scenario.show_volume("disk1")["replicas"][2];
    assert_eq!((&replica["node"], &replica["state"]), (&HOST.into(), &"unreachable".into()));
    assert!(replica["fault"].is_null(), "{replica}");
    repair();
    scenario.wait_until_all_healthy();
    assert_eq!(scenario.find_problem("disk_unavailable"), None);
    // A predecessor may have held the metrics port, which the node then retries every second.
    wait_until("every listener is open", || scenario.find_problem("listener_closed").is_none());
    assert_eq!(scenario.get_counter(HOST, "replicas_lost"), 0);
    stop_load(load);
    scenario.control_nodes("kill", &["node1"]);
    scenario.verify_history(HOST);
}

#[test]
fn node_that_starts_on_a_hung_disk_serves_its_guests() {
    let disk = LoopDisk::create();
    let scenario = disk.start_scenario();
    // Declared before the hang, so that it is dropped after it.
    let host;
    let hang = disk.hang();
    host = spawn_host(&scenario);
    check_service_until_repair(&scenario, &host.1, || drop(hang));
}

#[test]
fn node_serves_while_its_predecessor_waits_for_a_hung_disk() {
    let disk = LoopDisk::create();
    let scenario = disk.start_scenario();
    let (mut predecessor, _) = spawn_host(&scenario);
    let load = scenario.start_writers(&scenario.list_node_uris(HOST));
    scenario.wait_until_all_healthy();
    let host;
    let hang = disk.hang();
    assert_serving_for(&load, Duration::from_secs(1));
    stop_load(load);
    predecessor.send_signal(Signal::TERM);
    let nbd_socket = scenario.get_node(HOST).nbd_socket;
    wait_until("the socket is closed", || UnixStream::connect(&nbd_socket).is_err());
    host = spawn_host(&scenario);
    wait_until("the disk is found locked", || host.0.read_log().contains("locked"));
    assert!(predecessor.is_running());
    check_service_until_repair(&scenario, &host.1, || drop(hang));
}

#[test]
fn plain_clients_still_share_the_role_after_a_restart_without_the_disk() {
    let disk = LoopDisk::create();
    let scenario = disk.start_scenario();
    let node = scenario.get_node(HOST);
    let write_from_two_clients = || {
        // After the restart, this process still holds the role when the other one writes.
        run_qemu_io(&scenario.get_uri(HOST, VOLUME), &["write -P 1 0 4k"]);
        let mut client = RawClient::open(&node, Transport::Unix, VOLUME);
        client.write_block(0, 1);
        client
    };
    scenario.control_nodes("start", &[HOST]);
    let _client = write_from_two_clients();
    scenario.control_nodes("kill", &[HOST]);
    disk.run("xfs_io -x -c 'shutdown -f' inner");
    let _host = spawn_host(&scenario);
    write_from_two_clients();
}

#[test]
fn node_that_starts_on_a_dead_disk_serves_its_guests() {
    let disk = LoopDisk::create();
    let scenario = disk.start_scenario();
    disk.run("xfs_io -x -c 'shutdown -f' inner");
    let (_host, notifications) = spawn_host(&scenario);
    check_service_until_repair(&scenario, &notifications, || {
        disk.run("umount --lazy inner && mount -o loop outer/image inner");
    });
}

/// Prints the longest stall of each phase.
#[test]
fn replicas_of_a_hung_or_dead_disk_are_rebuilt_on_the_other_disks_of_its_host() {
    let disks = [(); 2].map(|()| LoopDisk::create());
    let scenario = Scenario::start(ScenarioOptions {
        node_count: 3,
        settings: &["wal_size=48MiB", "replace_delay=2s"],
        placements: &[&REPLICA_NODES[..]; 3],
        ..ScenarioOptions::default()
    });
    let load = scenario.start_writers(&scenario.list_node_uris("node1"));
    let finish_phase = |name| eprintln!("{name}: {:?}", assert_serving(&load).longest_stall);
    let run_disk_command = |arguments: &[&str]| scenario.run(&[&["disk"], arguments].concat());
    let wait_for_slot = |slot: u8| {
        scenario.wait_for_volumes(&format!("node1's replicas are on disk {slot}"), |volume| {
            let mut replicas = volume["replicas"].as_array().unwrap().iter();
            volume["state"] == "healthy"
                && replicas.all(|it| it["node"] != "node1" || it["slot"] == slot)
        });
    };
    eprintln!("no fault: {:?}", assert_serving_for(&load, Duration::from_secs(2)).longest_stall);
    let paths = [
        disks[0].get_path("inner"),
        disks[1].get_path("inner"),
        scenario.get_directory().join("last"),
    ];
    run_disk_command(&["add", "node1", paths[0].to_str().unwrap()]);
    finish_phase("add");
    run_disk_command(&["drain", "node1", "0"]);
    run_disk_command(&["remove", "node1", "0"]);
    finish_phase("drain and remove");

    run_disk_command(&["add", "node1", paths[1].to_str().unwrap()]);
    finish_phase("add");
    let hang = disks[0].hang();
    wait_for_slot(2);
    finish_phase("hang and rebuild");
    wait_until("status names the disk", || {
        let problem = scenario.find_problem("disk_unavailable");
        problem.is_some_and(|it| it["cause"].as_str().unwrap().contains("its disk 1 hangs"))
    });
    run_disk_command(&["remove", "node1", "1"]);
    run_disk_command(&["add", "node1", paths[2].to_str().unwrap()]);
    finish_phase("remove the hung disk, and add");
    drop(hang);

    disks[1].run("xfs_io -x -c 'shutdown -f' inner");
    wait_for_slot(3);
    finish_phase("death and rebuild");
    scenario.control_nodes("kill", &["node2"]);
    stop_load(load);
    scenario.verify_history("node1");
}
