//! A guest never shares its volume, reaches another one, or writes after it was superseded.

use std::{fs, net::TcpListener, os::unix::net::UnixStream, process::Command};

use crate::{common::*, guests::*, injection::require_root};

#[test]
fn second_guest_on_the_same_node_is_refused_until_the_first_has_quit() {
    let cluster = start_cluster(&["writer_wait=1s"]);
    for (index, options) in
        [&["--node", "node1"][..], &["--node", "node1", "--tcp"]].iter().enumerate()
    {
        let mut first = Guest::start(&cluster, &format!("first{index}"), options);
        first.write_block(1);
        assert_start_fails(&cluster, options, "in use");
        first.assert_block(1);
        first.write_block(2);
        first.quit();
        let mut second = Guest::start(&cluster, &format!("second{index}"), options);
        second.write_block(3);
        second.quit();
    }
}

#[test]
fn second_process_with_the_same_options_is_refused_until_the_first_is_killed() {
    let cluster = start_cluster(&[]);
    let options = ["--node", "node1", "--client-id", "vm"];
    let mut first = Guest::start(&cluster, "first", &options);
    first.write_block(1);
    assert_start_fails(&cluster, &options, "in use by process");
    first.write_block(2);
    drop(first);
    Guest::start(&cluster, "second", &options).write_block(3);
}

#[test]
fn idle_guest_keeps_its_volume_through_a_restart_and_never_reaches_its_successor() {
    let cluster = start_cluster(&[]);
    for (node, fault) in [("node1", "stop"), ("node4", "kill")] {
        let mut old = Guest::start(&cluster, &format!("old-{node}"), &["--node", node]);
        old.write_block(1);
        cluster.control_nodes(fault, &[node]);
        cluster.control_nodes("start", &[node]);
        // A writer that has been away for longer than any lease still owns the volume.
        run_qemu_io(&cluster.get_uri(node, "disk"), &["sleep 4000"]);
        assert_contains(&cluster.run_failing(&["volume", "delete", "disk"]), "--force");

        cluster.run(&["volume", "delete", "disk", "--force"]);
        cluster.create_volume("disk", "64MiB", &["node1", "node2", "node3"]);
        run_qemu_io(&cluster.get_uri(node, "disk"), &["write -P 2 0 4k"]);
        old.assert_write_fails("Input/output error");
        run_qemu_io(&cluster.get_uri(node, "disk"), &["read -P 2 0 4k"]);
    }
}

#[test]
fn guest_stays_fenced_after_a_handover_when_its_node_returns_and_its_successors_restarts() {
    let cluster = start_cluster(&[]);
    let mut old = Guest::start(&cluster, "old", &["--node", "node4"]);
    old.write_block(1);
    cluster.control_nodes("kill", &["node4"]);
    cluster.run(&["volume", "handover", "disk"]);
    let mut new = Guest::start(&cluster, "new", &["--node", "node1"]);
    new.write_block(2);

    cluster.control_nodes("kill", &["node1"]);
    cluster.control_nodes("start", &["node4"]);
    old.assert_write_waits();
    cluster.control_nodes("start", &["node1"]);
    new.assert_block(2);
    new.write_block(3);
}

#[test]
fn guest_stays_fenced_when_a_new_machine_has_taken_its_dead_hosts_name() {
    check_replaced_host("kill", "start");
}

#[test]
fn guest_stays_fenced_when_a_new_machine_has_taken_its_paused_hosts_name() {
    check_replaced_host("pause", "resume");
}

fn check_replaced_host(fault: &str, recovery: &str) {
    let cluster = start_cluster(&["writer_wait=3s"]);
    let mut old = Guest::start(&cluster, "old", &["--node", "node4"]);
    old.write_block(1);
    cluster.control_nodes(fault, &["node4"]);
    let replacement = start_replacement_node(&cluster, "node4");
    let options = ["--socket", replacement.socket.to_str().unwrap()];
    assert_start_fails(&cluster, &options, "in use");
    cluster.run(&["volume", "handover", "disk"]);
    let mut new = Guest::start(&cluster, "new", &options);
    new.write_block(2);

    cluster.control_nodes(recovery, &["node4"]);
    wait_until("status reports the two nodes", || {
        cluster.run_json(&["status"])["problems"].to_string().contains("duplicate_node")
    });
    // The refused node closes its connections once.
    run_qemu_io(&cluster.get_uri("node4", "disk"), &["read -P 2 0 4k"]);
    old.assert_write_waits();
    new.assert_block(2);
    new.write_block(3);
    run_qemu_io(&cluster.get_uri("node4", "disk"), &["read -P 3 0 4k"]);

    drop(replacement);
    run_qemu_io(&cluster.get_uri("node1", "disk"), &["read -P 3 0 4k"]);
}

/// Starts a node called `name` with an empty disk, and with its own addresses and socket.
fn start_replacement_node(cluster: &TestCluster, name: &str) -> Attach {
    let node = cluster.get_node(name);
    let directory = cluster.get_directory();
    let mut config: toml::Table =
        fs::read_to_string(cluster.get_config_path()).unwrap().parse().unwrap();
    let (address, _) = node.peer_address.rsplit_once(':').unwrap();
    let mut listeners = Vec::new();
    for (key, value) in config["hosts"][name].as_table_mut().unwrap() {
        *value = if key.ends_with("_listen") {
            listeners.push(TcpListener::bind((address, 0)).unwrap());
            listeners.last().unwrap().local_addr().unwrap().to_string().into()
        } else {
            format!("new/{key}").into()
        };
    }
    drop(listeners);
    let config_path = directory.join("new.toml");
    fs::write(&config_path, config.to_string()).unwrap();
    let mut command = cluster.build_command(&["node", "--format-if-empty", "--credentials"]);
    command.arg(&node.credentials_dir).env("QVOL_CONFIG", config_path);
    start_server(cluster, &mut command, "new/nbd_socket")
}

fn start_server(cluster: &TestCluster, command: &mut Command, socket_name: &str) -> Attach {
    let socket = cluster.get_directory().join(socket_name);
    let mut process = cluster.spawn("server", command);
    wait_until("the server listens", || {
        assert!(process.is_running(), "{}", process.read_log());
        UnixStream::connect(&socket).is_ok()
    });
    Attach { socket, process }
}

/// Starts `qvol attach` in a new pid namespace, in which no client has a pid.
fn start_container(cluster: &TestCluster) -> Attach {
    let socket = cluster.get_directory().join("attach.sock");
    wait_until("the previous server has exited", || UnixStream::connect(&socket).is_err());
    let mut command = Command::new("unshare");
    command.args(["--pid", "--mount-proc", "--kill-child", env!("CARGO_BIN_EXE_qvol")]);
    command.args(["attach", "--socket"]).arg(socket).env("QVOL_CONFIG", cluster.get_config_path());
    start_server(cluster, &mut command, "attach.sock")
}

#[test]
fn guest_stays_fenced_when_attach_restarts_in_other_pid_namespaces() {
    require_root();
    let cluster = start_cluster(&[]);
    let attach = cluster.start_attach("attach", &[]);
    let options = ["--socket", attach.socket.to_str().unwrap()];
    let mut printed = Guest::start(&cluster, "printed", &options);
    printed.write_block(1);
    cluster.run(&["volume", "handover", "disk"]);
    let plain_options = format!(
        "driver=nbd,server.type=unix,server.path={},export=disk,reconnect-delay=86400",
        options[1]
    );
    let mut plain = Guest::spawn(&cluster, "plain", &["--image-opts", &plain_options]);
    plain.write_block(1);
    drop(attach);
    cluster.run(&["volume", "handover", "disk"]);
    run_qemu_io(&cluster.get_uri("node1", "disk"), &["write -P 2 0 4k"]);

    for _ in 0..2 {
        let container = start_container(&cluster);
        // Time for the server to take a process that it cannot see for dead.
        run_qemu_io(&container.get_uri("disk@reader"), &["sleep 2000"]);
        printed.assert_write_waits();
        plain.assert_write_fails(NOT_PERMITTED);
    }
    run_qemu_io(&cluster.get_uri("node1", "disk"), &["read -P 2 0 4k"]);
}

#[test]
fn attach_in_a_container_serves_a_new_guest_once_the_old_one_has_exited() {
    require_root();
    let cluster = start_cluster(&[]);
    let mut container = start_container(&cluster);
    let socket = container.socket.to_str().unwrap().to_owned();
    let options = ["--socket", &socket];
    let mut old = Guest::start(&cluster, "old", &options);
    old.write_block(1);
    drop(container);
    container = start_container(&cluster);
    assert_start_fails(&cluster, &options, "in use");
    old.write_block(2);
    drop(old);
    Guest::start(&cluster, "new", &options).write_block(3);
    drop(container);
}
