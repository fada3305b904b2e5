//! Deletes and recoveries that time out, arrive late or run twice, on real processes.

mod common;

use std::{
    fs,
    io::{self, Read, Write},
    net::{TcpListener, TcpStream},
    path::PathBuf,
    process::Command,
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

use common::*;
use serde_json::Value;

const MEMBERS: [&str; 3] = ["node1", "node2", "node3"];
const WRITE_OLD: [&str; 1] = ["write -P 1 0 1M"];
const WRITE_NEW: [&str; 1] = ["write -P 2 0 1M"];
const READ_OLD: [&str; 1] = ["read -P 1 0 1M"];
const READ_NEW: [&str; 1] = ["read -P 2 0 1M"];
/// A request has reached its node by then, and a node that waits for dead hosts has not finished it.
const REQUEST_DELAY: Duration = Duration::from_millis(400);
/// Lets a request that was held back do its harm, if it can.
const SETTLE_TIME: Duration = Duration::from_secs(5);

fn start_cluster(options: &[&str]) -> TestCluster {
    let cluster = TestCluster::start(options);
    cluster.create_volume("vm", "8MiB", &MEMBERS);
    run_qemu_io(&cluster.get_uri("node1", "vm"), &WRITE_OLD);
    wait_until("the writer is released", || cluster.show_volume("vm")["writer"].is_null());
    wait_until_replicated(&cluster, "vm");
    cluster
}

/// A report can call the third replica complete while its last batch is still deferred.
fn wait_until_replicated(cluster: &TestCluster, volume: &str) {
    cluster.wait_until_healthy(volume);
    thread::sleep(Duration::from_millis(500));
}

/// Leaves node3 as the only member.
fn lose_majority(cluster: &TestCluster) {
    cluster.control_nodes("kill", &MEMBERS[..2]);
    cluster.wait_until_state("vm", "unavailable");
}

/// Starts a guest with a client ID, which writes through `node` and stays connected.
fn start_guest(cluster: &TestCluster, node: &str) -> TestProcess {
    let uri = cluster.get_uri(node, "vm@guest");
    let guest =
        cluster.spawn("guest", &mut build_qemu_io_command(&uri, &["write 4M 4k", "sleep 600000"]));
    wait_until("the guest is the writer", || cluster.show_volume("vm")["writer"] == node);
    guest
}

fn list_volume_ids(cluster: &TestCluster) -> Vec<String> {
    let volumes = cluster.run_json(&["volume", "list"]);
    volumes.as_array().unwrap().iter().map(get_id).collect()
}

/// Waits until a recovery of `vm` is listed, and returns the names of all such volumes.
fn list_recovered_names(cluster: &TestCluster) -> Vec<String> {
    let mut names = Vec::new();
    wait_until("a recovered volume is listed", || {
        let volumes = cluster.run_json(&["volume", "list"]);
        names.extend(
            volumes.as_array().unwrap().iter().map(|it| it["name"].as_str().unwrap().into()),
        );
        names.retain(|name: &String| name.starts_with("vm.r-"));
        !names.is_empty()
    });
    names
}

fn get_id(volume: &Value) -> String {
    volume["id"].as_str().unwrap().to_owned()
}

/// Writes a config whose only admin address is `address`, and returns its path.
fn write_client_config(cluster: &TestCluster, address: &str) -> PathBuf {
    let mut config: toml::Table =
        fs::read_to_string(cluster.get_config_path()).unwrap().parse().unwrap();
    config["hosts"].as_table_mut().unwrap().retain(|name, _| name == "node1");
    config["hosts"]["node1"]["admin_listen"] = address.into();
    config["seeds"] = vec![config["hosts"]["node1"]["peer_listen"].clone()].into();
    let path = cluster.get_directory().join("client.toml");
    fs::write(&path, config.to_string()).unwrap();
    path
}

fn build_command_via(cluster: &TestCluster, address: &str, arguments: &[&str]) -> Command {
    let mut command = cluster.build_command(arguments);
    command.env("QVOL_CONFIG", write_client_config(cluster, address));
    command
}

fn build_request(cluster: &TestCluster, node: &str, path: &str) -> Command {
    build_api_request(cluster, node, &format!("/v1/volumes/vm{path}"))
}

/// Returns a curl that prints the body, whatever the status.
fn build_api_request(cluster: &TestCluster, node: &str, path: &str) -> Command {
    let credentials = cluster.get_directory().join("credentials/admin");
    let mut command = Command::new("curl");
    command.args(["--silent", "--show-error", "--noproxy", "*"]);
    for (option, file) in
        [("--cacert", "ca-cert.pem"), ("--cert", "cert.pem"), ("--key", "key.pem")]
    {
        command.arg(option).arg(credentials.join(file));
    }
    command.arg(format!("https://{}{path}", cluster.get_node(node).admin_address));
    command
}

fn fetch_plan(cluster: &TestCluster, node: &str) -> String {
    run_command(&mut build_request(cluster, node, "/recovery"))
}

fn start_recovery(cluster: &TestCluster, node: &str, plan: &str) -> TestProcess {
    let mut request = build_request(cluster, node, "/recovery");
    cluster.spawn(&format!("recovery-{node}"), request.args(["--json", plan]))
}

/// Forwards a number of the clients' TCP segments to a node, and holds back the rest.
struct DelayingProxy {
    address: String,
    state: Arc<Mutex<ProxyState>>,
}

#[derive(Default)]
struct ProxyState {
    credit: usize,
    held: Vec<(TcpStream, Vec<u8>)>,
}

impl DelayingProxy {
    fn start(node_address: String) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let proxy =
            Self { address: listener.local_addr().unwrap().to_string(), state: Arc::default() };
        let state = proxy.state.clone();
        thread::spawn(move || {
            for client in listener.incoming().map(Result::unwrap) {
                let node = TcpStream::connect(&node_address).unwrap();
                let mut replies = (node.try_clone().unwrap(), client.try_clone().unwrap());
                thread::spawn(move || io::copy(&mut replies.0, &mut replies.1));
                let state = state.clone();
                thread::spawn(move || Self::forward_requests(client, node, &state));
            }
        });
        proxy
    }

    fn forward_requests(mut client: TcpStream, mut node: TcpStream, state: &Mutex<ProxyState>) {
        let mut buffer = [0; 1 << 16];
        while let Ok(length @ 1..) = client.read(&mut buffer) {
            let mut state = state.lock().unwrap();
            if state.credit == 0 {
                return state.held.push((node, buffer[..length].to_vec()));
            }
            state.credit -= 1;
            let _ = node.write_all(&buffer[..length]);
        }
    }

    /// Runs `qvol ARGUMENTS` with one more segment each time until it succeeds, and kills it each time
    /// that a segment is held. So each request of the command is left in flight once.
    fn leave_requests_in_flight(&self, cluster: &TestCluster, arguments: &[&str]) {
        for credit in 1.. {
            let held_count = {
                let mut state = self.state.lock().unwrap();
                state.credit = credit;
                state.held.len()
            };
            let mut command = build_command_via(cluster, &self.address, arguments);
            let mut process = cluster.spawn("delayed", &mut command);
            let is_held = || self.state.lock().unwrap().held.len() > held_count;
            wait_until("the command ends or is held", || is_held() || !process.is_running());
            if !process.is_running() {
                return drop(process.wait_for_success());
            }
        }
    }

    fn deliver_held_requests(&self) {
        for (node, bytes) in &mut self.state.lock().unwrap().held {
            let _ = node.write_all(bytes);
        }
        thread::sleep(SETTLE_TIME);
    }
}

#[test]
fn late_requests_do_not_reach_a_new_volume_of_the_same_name() {
    let cluster = start_cluster(&[]);
    let proxy = DelayingProxy::start(cluster.get_node("node5").admin_address);
    for arguments in [
        "volume resize vm --size 16MiB",
        "volume move vm --from node3 --no-wait",
        "volume delete vm",
    ] {
        proxy.leave_requests_in_flight(&cluster, &Vec::from_iter(arguments.split(' ')));
    }
    cluster.create_volume("vm", "8MiB", &MEMBERS);
    run_qemu_io(&cluster.get_uri("node1", "vm"), &WRITE_NEW);
    proxy.deliver_held_requests();

    let volume = cluster.show_volume("vm");
    assert_eq!(volume["size_bytes"], 8 << 20);
    assert_eq!(list_replica_nodes(&volume), MEMBERS.into());
    run_qemu_io(&cluster.get_uri("node4", "vm"), &READ_NEW);
}

#[test]
fn delete_that_fails_without_a_majority_never_fires_later() {
    let cluster = start_cluster(&[]);
    let address = cluster.get_node("node1").admin_address;
    let mut delete = build_command_via(&cluster, &address, &["volume", "delete", "vm"]);
    cluster.control_nodes("kill", &MEMBERS[1..]);
    let error = run_failing_command(&mut delete);
    let intents = run_command(&mut build_api_request(&cluster, "node1", "/v1/intents"));
    // Only with node1, which holds whatever the delete has proposed, is there a majority.
    cluster.control_nodes("start", &["node2"]);
    thread::sleep(SETTLE_TIME);
    run_qemu_io(&cluster.get_uri("node1", "vm"), &READ_OLD);
    ["no reachable majority", "--force"].into_iter().for_each(|text| assert_contains(&error, text));
    assert_eq!(intents, "[]");
}

#[test]
fn volume_whose_guest_lost_its_node_is_deleted_only_by_force() {
    let cluster = start_cluster(&[]);
    let _guest = start_guest(&cluster, "node4");
    cluster.control_nodes("kill", &["node4"]);
    wait_until("no frontend has the volume open", || {
        let volume = cluster.show_volume("vm");
        volume["state"] == "healthy" && volume["frontends"] == Value::Array(Vec::new())
    });
    assert_contains(&cluster.run_failing(&["volume", "delete", "vm"]), "--force");
    run_qemu_io(&cluster.get_uri("node1", "vm"), &READ_OLD);
    cluster.run(&["volume", "delete", "vm", "--force"]);
    assert!(list_volume_ids(&cluster).is_empty());
}

#[test]
fn api_deletes_by_name_alone_and_checks_an_id() {
    let cluster = start_cluster(&[]);
    let delete =
        |query| run_command(build_request(&cluster, "node4", query).args(["-X", "DELETE"]));
    assert_contains(&delete("?id=0000000000000007"), "not_found");
    run_qemu_io(&cluster.get_uri("node4", "vm"), &WRITE_NEW);
    assert_eq!(delete(""), "");
    assert!(list_volume_ids(&cluster).is_empty());
}

#[test]
fn recovery_whose_survivor_paused_does_not_fire_once_the_majority_is_back() {
    let cluster = start_cluster(&[]);
    let old_ids = list_volume_ids(&cluster);
    lose_majority(&cluster);
    let mut recovery = start_recovery(&cluster, "node4", &fetch_plan(&cluster, "node4"));
    thread::sleep(REQUEST_DELAY);
    cluster.control_nodes("pause", &["node3"]);
    let error = recovery.wait_for_success();
    cluster.control_nodes("start", &MEMBERS[..2]);
    run_qemu_io(&cluster.get_uri("node1", "vm"), &WRITE_NEW);
    cluster.control_nodes("resume", &["node3"]);
    thread::sleep(SETTLE_TIME);

    for node in ALL_NODES {
        run_qemu_io(&cluster.get_uri(node, "vm"), &READ_NEW);
    }
    assert_eq!(list_volume_ids(&cluster), old_ids);
    assert_contains(&error, r#""outcome":"unknown""#);
}

#[test]
fn one_of_two_concurrent_recoveries_wins() {
    let cluster = start_cluster(&[]);
    lose_majority(&cluster);
    cluster.control_nodes("wipe", &MEMBERS[..2]);
    let plans = ["node4", "node5"].map(|node| (node, fetch_plan(&cluster, node)));
    let recoveries = plans.map(|(node, plan)| start_recovery(&cluster, node, &plan));
    thread::sleep(REQUEST_DELAY);
    cluster.control_nodes("pause", &["node3"]);
    thread::sleep(Duration::from_millis(1500));
    cluster.control_nodes("resume", &["node3"]);
    let replies = recoveries.map(|mut recovery| recovery.wait_for_success());
    let success_count = replies.iter().filter(|reply| reply.contains("new_volume_id")).count();
    assert_eq!(success_count, 1, "{replies:?}");
    assert!(replies.iter().any(|reply| reply.contains(r#""outcome":"failed""#)), "{replies:?}");

    let [name] = &list_recovered_names(&cluster).try_into().unwrap();
    cluster.wait_until_healthy(name);
    cluster.control_nodes("kill", &ALL_NODES[2..]);
    cluster.control_nodes("start", &["node4"]);
    thread::sleep(SETTLE_TIME);
    cluster.control_nodes("start", &["node3", "node5"]);
    run_qemu_io(&cluster.get_uri("node4", name), &READ_OLD);
}

#[test]
fn recovery_whose_node_paused_does_not_undo_the_repeated_one() {
    let cluster = start_cluster(&["--nodes", "6"]);
    lose_majority(&cluster);
    let plans = ["node6", "node5"].map(|node| fetch_plan(&cluster, node));
    let mut late_recovery = start_recovery(&cluster, "node6", &plans[0]);
    thread::sleep(REQUEST_DELAY);
    cluster.control_nodes("pause", &["node6"]);
    // This fails if the first request had left its node, and wins.
    cluster.build_command(&["volume", "recover", "vm", "--yes"]).output().unwrap();
    let [name] = &list_recovered_names(&cluster).try_into().unwrap();
    wait_until_replicated(&cluster, name);
    // The source misses the write and is slow to catch up, so a second recovery would lose it.
    cluster.run(&["host", "resync-limits", "node3", "--max-rate", "64KiB"]);
    cluster.control_nodes("kill", &["node3"]);
    run_qemu_io(&cluster.get_uri("node4", name), &["write -P 2 0 8M"]);
    thread::sleep(SETTLE_TIME);
    cluster.control_nodes("start", &["node3"]);
    cluster.control_nodes("resume", &["node6"]);
    late_recovery.wait_for_success();
    thread::sleep(SETTLE_TIME);
    run_qemu_io(&cluster.get_uri("node5", name), &["read -P 2 0 8M"]);
    cluster.run(&["host", "resync-limits", "node3", "--reset"]);
    let late_reply = start_recovery(&cluster, "node5", &plans[1]).wait_for_success();

    cluster.wait_until_healthy(name);
    run_qemu_io(&cluster.get_uri("node6", name), &READ_NEW);
    assert_eq!(list_recovered_names(&cluster), [name.as_str()]);
    assert_contains(&late_reply, r#""outcome":"failed""#);
}

#[test]
fn leftover_of_a_deleted_volume_is_not_recovered() {
    let cluster = start_cluster(&["--nodes", "6"]);
    cluster.control_nodes("kill", &["node3"]);
    cluster.run(&["volume", "delete", "vm"]);
    cluster.create_volume("vm", "8MiB", &["node4", "node5", "node6"]);
    run_qemu_io(&cluster.get_uri("node4", "vm"), &WRITE_NEW);
    cluster.run_dev(&["store", "stall"]);
    cluster.control_nodes("kill", &["node1", "node2", "node4", "node5", "node6"]);
    // The restart makes the new volume's hosts forget that they saw the deletion.
    cluster.control_nodes("start", &["node4", "node5", "node6", "node3"]);
    thread::sleep(SETTLE_TIME);

    let address = cluster.get_node("node3").admin_address;
    let mut recover = build_command_via(&cluster, &address, &["volume", "recover", "vm", "--yes"]);
    run_failing_command(&mut recover);
    run_qemu_io(&cluster.get_uri("node4", "vm"), &READ_NEW);
}

#[test]
fn operator_chooses_among_copies_and_the_other_stays_until_it_is_deleted() {
    let cluster = start_cluster(&[]);
    let old_id = get_id(&cluster.show_volume("vm"));
    cluster.control_nodes("kill", &["node3"]);
    run_qemu_io(&cluster.get_uri("node1", "vm"), &WRITE_NEW);
    wait_until("the writer is released", || cluster.show_volume("vm")["writer"].is_null());
    cluster.control_nodes("kill", &MEMBERS[..2]);
    // The only copy of the new write is in doubt, and the intact copy is stale.
    let directory = cluster.get_node("node1").data_dir;
    let original = directory.with_extension("original");
    fs::rename(&directory, &original).unwrap();
    run_command(Command::new("cp").args(["-aT", "--sparse=always"]).args([&original, &directory]));
    cluster.control_nodes("start", &["node1", "node3"]);
    cluster.wait_until_state("vm", "unavailable");

    let error = cluster.run_failing(&["volume", "recover", "vm", "--yes"]);
    for expected in ["node1", "in doubt", "node3", "intact", "--from HOST"] {
        assert_contains(&error, expected);
    }
    let name = cluster.recover_volume("vm", &["--from", "node1"]);
    run_qemu_io(&cluster.get_uri("node4", &name), &READ_NEW);
    let plan = cluster.run_json(&["volume", "recover", "vm", "--id", &old_id, "--dry-run"]);
    assert_eq!(plan["survivor"], "node3");
    assert!(list_volume_ids(&cluster).contains(&old_id));

    cluster.run(&["volume", "delete", "vm", "--id", &old_id, "--without-majority"]);
    wait_until("only the new volume is listed", || list_volume_ids(&cluster).len() == 1);
    run_qemu_io(&cluster.get_uri("node3", &name), &READ_NEW);
}

#[test]
fn old_majority_that_returns_keeps_its_name_and_its_data() {
    let cluster = start_cluster(&[]);
    let old_id = get_id(&cluster.show_volume("vm"));
    lose_majority(&cluster);
    let name = &cluster.recover_volume("vm", &[]);
    run_qemu_io(&cluster.get_uri("node4", name), &WRITE_NEW);
    cluster.control_nodes("start", &MEMBERS[..2]);
    run_qemu_io(&cluster.get_uri("node1", "vm"), &READ_OLD);
    run_qemu_io(&cluster.get_uri("node1", name), &READ_NEW);

    let arguments = ["volume", "delete", "vm", "--id", &old_id, "--without-majority"];
    assert_contains(&cluster.run_failing(&arguments), "a majority of its replicas answers");
    cluster.run(&["volume", "delete", name]);
    assert_eq!(list_volume_ids(&cluster), [old_id]);
    run_qemu_io(&cluster.get_uri("node4", "vm"), &READ_OLD);
}

#[test]
fn guest_of_the_old_volume_cannot_write_to_the_recovered_one() {
    let cluster = start_cluster(&[]);
    let _guest = start_guest(&cluster, "node1");
    wait_until_replicated(&cluster, "vm");
    lose_majority(&cluster);
    let name = cluster.recover_volume("vm", &[]);
    let mut write = build_qemu_io_command(&cluster.get_uri("node4", "vm@guest"), &WRITE_NEW);
    let mut old_guest = cluster.spawn("old-guest", &mut write);
    thread::sleep(SETTLE_TIME);
    assert!(old_guest.is_running());
    run_qemu_io(&cluster.get_uri("node4", &name), &READ_OLD);
    run_qemu_io(&cluster.get_uri("node5", &format!("{name}@successor")), &WRITE_NEW);
}

#[test]
fn name_of_a_volume_whose_hosts_are_gone_is_freed_only_when_they_return_empty() {
    let cluster = start_cluster(&["--nodes", "6"]);
    let id = get_id(&cluster.show_volume("vm"));
    cluster.control_nodes("kill", &MEMBERS);
    assert_contains(&cluster.run_failing(&["volume", "delete", "vm"]), "--without-majority");
    cluster.run(&["volume", "delete", "vm", "--id", &id, "--without-majority"]);
    wait_until("no node lists the volume", || list_volume_ids(&cluster).is_empty());
    assert_contains(
        &cluster.run_failing(&["volume", "create", "vm", "--size", "8MiB"]),
        "reserved",
    );
    assert_contains(&cluster.run_failing(&["volume", "delete", "vm"]), "stays reserved");
    for action in ["wipe", "start"] {
        cluster.control_nodes(action, &MEMBERS);
    }
    wait_until("the name is free", || {
        cluster.build_command(&["volume", "delete", "vm"]).output().unwrap().status.success()
    });
    cluster.create_volume("vm", "8MiB", &[]);
    run_qemu_io(&cluster.get_uri("node4", "vm"), &["read -P 0 0 1M"]);
}

#[test]
fn neither_name_of_a_recovery_is_reused_while_the_old_hosts_stay_off() {
    let cluster = start_cluster(&[]);
    let old_id = get_id(&cluster.show_volume("vm"));
    lose_majority(&cluster);
    let name = &cluster.recover_volume("vm", &[]);
    cluster.wait_until_healthy(name);
    cluster.run(&["volume", "delete", "vm", "--id", &old_id, "--without-majority"]);
    run_qemu_io(&cluster.get_uri("node4", name), &READ_OLD);
    cluster.run(&["volume", "delete", name]);
    for name in ["vm", name] {
        assert_contains(
            &cluster.run_failing(&["volume", "create", name, "--size", "8MiB"]),
            "reserved",
        );
    }
}

#[test]
fn voter_and_learner_of_a_move_may_not_stop_together() {
    let cluster = start_cluster(&[]);
    run_qemu_io(&cluster.get_uri("node1", "vm"), &["write 0 8M"]);
    wait_until_replicated(&cluster, "vm");
    cluster.run(&["host", "resync-limits", "--max-rate", "64KiB"]);
    cluster.run(&["volume", "move", "vm", "--from", "node3", "--to", "node4", "--no-wait"]);
    cluster.run_failing(&["host", "ok-to-stop", "node2", "node4"]);
    cluster.run(&["host", "ok-to-stop", "node4"]);
    assert_eq!(cluster.show_volume("vm")["is_moving"], true);
}

#[test]
fn name_of_a_recovered_volume_that_is_down_does_not_select_the_old_volume() {
    let cluster = start_cluster(&[]);
    lose_majority(&cluster);
    let name = &cluster.recover_volume("vm", &[]);
    cluster.wait_until_healthy(name);
    cluster.control_nodes("start", &MEMBERS[..2]);
    let old_uri = cluster.get_uri("node1", "vm");
    run_qemu_io(&old_uri, &READ_OLD);
    thread::sleep(SETTLE_TIME);
    cluster.control_nodes("kill", &ALL_NODES[2..]);
    run_qemu_io(&old_uri, &READ_OLD);

    cluster.run_failing(&["volume", "delete", name]);
    run_qemu_io(&old_uri, &READ_OLD);
}

#[test]
fn recovery_that_times_out_is_cancelled_for_good() {
    let cluster = start_cluster(&[]);
    let old_ids = list_volume_ids(&cluster);
    lose_majority(&cluster);
    let server = cluster.get_node("node4");
    let arguments = ["volume", "recover", "vm", "--yes"];
    let mut command = build_command_via(&cluster, &server.admin_address, &arguments);
    let mut recovery = cluster.spawn("recovery", &mut command);
    wait_until("the recovery is sent", || server.read_log().contains("is_cancelled=false"));
    cluster.control_nodes("pause", &["node3"]);
    wait_until("the cancellation is sent", || server.read_log().contains("is_cancelled=true"));
    cluster.control_nodes("resume", &["node3"]);

    assert!(!recovery.wait_for_exit().success());
    assert_contains(&recovery.read_log(), "nothing was changed");
    thread::sleep(SETTLE_TIME);
    assert_eq!(list_volume_ids(&cluster), old_ids);
    run_qemu_io(&cluster.get_uri("node4", &cluster.recover_volume("vm", &[])), &READ_OLD);
}

#[test]
fn late_abandonment_leaves_the_name_to_a_volume_whose_hosts_have_returned() {
    let cluster = start_cluster(&["--nodes", "6"]);
    cluster.control_nodes("kill", &MEMBERS);
    let plan = run_command(&mut build_request(&cluster, "node4", "/abandonment"));
    cluster.control_nodes("start", &MEMBERS);
    run_qemu_io(&cluster.get_uri("node4", "vm"), &WRITE_NEW);

    let reply =
        run_command(build_request(&cluster, "node4", "/abandonment").args(["--json", &plan]));
    assert_contains(&cluster.run_failing(&["volume", "create", "vm", "--size", "8MiB"]), "exists");
    assert_contains(&reply, r#""outcome":"failed""#);
    run_qemu_io(&cluster.get_uri("node5", "vm"), &READ_NEW);
}

#[test]
fn abandonment_that_times_out_is_reported_as_unknown() {
    let cluster = start_cluster(&[]);
    let id = get_id(&cluster.show_volume("vm"));
    lose_majority(&cluster);
    let server = cluster.get_node("node4");
    let arguments = ["volume", "delete", "vm", "--id", &id, "--without-majority"];
    let mut command = build_command_via(&cluster, &server.admin_address, &arguments);
    let mut delete = cluster.spawn("delete", &mut command);
    wait_until("the delete is sent", || server.read_log().contains("without its majority"));
    cluster.control_nodes("pause", &["node3"]);

    assert!(!delete.wait_for_exit().success());
    assert_contains(&delete.read_log(), "the outcome is unknown");
}
