//! `qvol node` and `qvol attach` as processes: what they refuse, and how systemd runs them.

mod common;

use std::{
    fs,
    net::{TcpListener, TcpStream},
    os::{
        fd::OwnedFd,
        unix::net::{UnixDatagram, UnixListener},
    },
    process::Command,
    time::Duration,
};

use common::*;
use rustix::process::Signal;

/// Returns a command that runs the shell's `setup`, and then `node` as the same process.
fn build_node_command(cluster: &TestCluster, node: &str, setup: &str) -> Command {
    let mut command = Command::new("sh");
    command.args(["-c", &format!("{setup}\nexec \"$0\" \"$@\""), env!("CARGO_BIN_EXE_qvol")]);
    command
        .args(["node", "--require-pin=false", "--credentials"])
        .arg(cluster.get_node(node).credentials_dir);
    command.arg("--config").arg(cluster.get_config_path());
    command
}

#[test]
fn second_node_on_one_data_directory_is_refused() {
    let cluster = TestCluster::start(&["--nodes", "3"]);
    cluster.create_volume("disk", "1MiB", &[]);
    let error = run_failing_command(&mut build_node_command(&cluster, "node1", ""));
    assert_contains(&error, "locked by another qvol node");
    run_qemu_io(&cluster.get_uri("node1", "disk"), &["write -P 1 0 4k", "read -P 1 0 4k"]);
}

#[test]
fn node_never_formats_a_directory_that_failed_to_mount() {
    let cluster = TestCluster::start(&["--nodes", "1"]);
    cluster.control_nodes("kill", &["node1"]);
    cluster.control_nodes("wipe", &["node1"]);
    let data_directory = cluster.get_node("node1").data_dir;
    let check_refusal = |name: &str| {
        let mut node = cluster.spawn(name, &mut build_node_command(&cluster, "node1", ""));
        wait_until("the node is ready", || node.read_log().contains("the node is ready"));
        assert_contains(&node.read_log(), "qvol format");
        assert_contains(&node.read_log(), "mounted");
        node.send_signal(Signal::TERM);
        node.wait_for_success();
    };
    check_refusal("empty");
    fs::remove_dir(&data_directory).expect("the directory is still empty");
    check_refusal("missing");
    assert!(!data_directory.exists());
}

#[test]
fn low_open_files_limit_is_raised_or_refused() {
    let cluster = TestCluster::start(&["--nodes", "1"]);
    cluster.control_nodes("kill", &["node1"]);
    let error = run_failing_command(&mut build_node_command(&cluster, "node1", "ulimit -n 256"));
    assert_contains(&error, "open files is 256");

    let node =
        cluster.spawn("raised", &mut build_node_command(&cluster, "node1", "ulimit -Sn 256"));
    wait_until("the node is ready", || node.read_log().contains("the node is ready"));
    let limits = fs::read_to_string(format!("/proc/{}/limits", node.get_pid())).unwrap();
    let line = limits.lines().find(|line| line.starts_with("Max open files")).unwrap();
    let fields: Vec<_> = line.split_whitespace().collect();
    assert_eq!(fields[3], fields[4], "{line}");
}

#[test]
fn node_of_another_cluster_is_refused() {
    let cluster = TestCluster::start(&["--nodes", "3"]);
    cluster.create_volume("disk", "1MiB", &[]);
    let foreign = TestCluster::start(&["--nodes", "4"]);
    foreign.run_dev(&["down"]);
    let mut config: toml::Table =
        fs::read_to_string(foreign.get_config_path()).unwrap().parse().unwrap();
    config["seeds"] = vec![cluster.get_node("node1").peer_address].into();
    fs::write(foreign.get_config_path(), config.to_string()).unwrap();
    foreign.control_nodes("start", &["node4"]);

    let node = foreign.get_node("node4");
    wait_until("the handshake has failed", || node.read_log().contains("certificate"));
    assert!(!cluster.run(&["host", "list"]).contains("node4"));
    assert!(!foreign.run(&["volume", "list"]).contains("disk"));

    foreign.control_nodes("kill", &["node4"]);
    let mut command = cluster.build_command(&["node", "--credentials"]);
    cluster.control_nodes("kill", &["node1"]);
    command.arg(foreign.get_node("node1").credentials_dir);
    assert_contains(&run_failing_command(&mut command), "names the cluster");
}

#[test]
fn activated_socket_queues_clients_while_the_node_is_down() {
    let cluster = TestCluster::start(&["--nodes", "3", "--store", "etcd"]);
    cluster.create_volume("disk", "1MiB", &[]);
    cluster.run_dev(&["store", "kill"]);
    cluster.control_nodes("kill", &["node1"]);
    let socket_path = cluster.get_node("node1").nbd_socket;
    fs::remove_file(&socket_path).unwrap();
    let listener = UnixListener::bind(&socket_path).unwrap();
    let uri = cluster.get_uri("node1", "disk");

    for command in ["write -P 9 0 4k", "read -P 9 0 4k"] {
        let mut client = cluster.spawn("client", &mut build_qemu_io_command(&uri, &[command]));
        let mut descriptors = [rustix::event::PollFd::new(&listener, rustix::event::PollFlags::IN)];
        rustix::event::poll(&mut descriptors, Some(&WAIT_TIMEOUT.try_into().unwrap())).unwrap();

        let setup = "export LISTEN_PID=$$ LISTEN_FDS=1; exec 3<&0 </dev/null";
        let mut command = build_node_command(&cluster, "node1", setup);
        command.stdin(OwnedFd::from(listener.try_clone().unwrap()));
        let mut node = cluster.spawn("activated", &mut command);
        client.wait_for_success();
        node.send_signal(Signal::TERM);
        node.wait_for_success();
    }
}

#[test]
fn node_is_ready_without_the_store_and_feeds_the_watchdog_only_while_its_loop_runs() {
    let cluster = TestCluster::start(&["--nodes", "1"]);
    cluster.run_dev(&["store", "stall"]);
    cluster.control_nodes("kill", &["node1"]);
    let notify_path = cluster.get_directory().join("notify");
    let notify_socket = UnixDatagram::bind(&notify_path).unwrap();
    let receive_message = |timeout| {
        notify_socket.set_read_timeout(Some(timeout)).unwrap();
        let mut buffer = [0; 256];
        let length = notify_socket.recv(&mut buffer).ok()?;
        Some(String::from_utf8_lossy(&buffer[..length]).into_owned())
    };
    let mut command = build_node_command(&cluster, "node1", "");
    command.env("NOTIFY_SOCKET", &notify_path).env("WATCHDOG_USEC", "800000");
    let node = cluster.spawn("watched", &mut command);
    wait_until("the node is ready", || receive_message(WAIT_TIMEOUT).unwrap().contains("READY=1"));
    assert_contains(&receive_message(WAIT_TIMEOUT).unwrap(), "WATCHDOG=1");

    // Unlike SIGSTOP, ptrace stops the event loop's thread alone.
    let trace_main_thread = |request| {
        // SAFETY: these requests take no address and no data.
        let result = unsafe { libc::ptrace(request, node.get_pid(), 0_usize, 0_usize) };
        assert_eq!(result, 0, "ptrace: {}", std::io::Error::last_os_error());
    };
    trace_main_thread(libc::PTRACE_SEIZE);
    trace_main_thread(libc::PTRACE_INTERRUPT);
    wait_until("the watchdog is no longer fed", || {
        receive_message(Duration::from_secs(2)).is_none()
    });
    trace_main_thread(libc::PTRACE_DETACH);
    assert_contains(&receive_message(WAIT_TIMEOUT).unwrap(), "WATCHDOG=1");
}

#[test]
fn node_serves_without_its_optional_listeners_and_opens_them_later() {
    let cluster = TestCluster::start(&["--nodes", "3"]);
    cluster.create_volume("disk", "1MiB", &[]);
    cluster.control_nodes("stop", &["node3"]);
    let node = &cluster.get_dev_status()["nodes"][2];
    let listeners = ["admin", "nbd", "status"].map(|name| {
        let address = node[format!("{name}_address")].as_str().unwrap();
        (name, address, TcpListener::bind(address).unwrap())
    });
    let mut process = cluster.spawn("blocked", &mut build_node_command(&cluster, "node3", ""));
    wait_until("the node is ready", || {
        assert!(process.is_running(), "{}", process.read_log());
        process.read_log().contains("the node is ready")
    });
    run_qemu_io(&cluster.get_uri("node3", "disk"), &["write -P 1 0 4k"]);

    // node1 answers, and has asked node3.
    for (name, address, listener) in listeners {
        let problem = cluster.find_problem("listener_closed").unwrap();
        assert_contains(problem["cause"].as_str().unwrap(), &format!("`{name}_listen`"));
        drop(listener);
        wait_until("the listener is open", || {
            cluster.find_problem("listener_closed").is_none_or(|it| it["cause"] != problem["cause"])
        });
        TcpStream::connect(address).unwrap();
    }
    run_qemu_io(&cluster.get_tcp_uri("node3", "disk"), &["read -P 1 0 4k"]);
}

#[test]
fn catalog_in_the_data_directory_is_imported() {
    let cluster = TestCluster::start(&["--nodes", "3"]);
    cluster.create_volume("disk", "1MiB", &[]);
    let path = cluster.get_cache_directory("node1").join("catalog");
    let has_volume = || fs::read(&path).is_ok_and(|it| it.windows(4).any(|it| it == b"disk"));
    wait_until("the catalog is saved", has_volume);
    cluster.run_dev(&["store", "stall"]);
    cluster.control_nodes("kill", &ALL_NODES[..3]);
    fs::rename(&path, cluster.get_node("node1").data_dir.join("catalog")).unwrap();
    cluster.control_nodes("start", &["node1"]);
    assert!(has_volume());
    assert_contains(&cluster.run(&["host", "list"]), "node3");
}

#[test]
fn attach_replaces_only_a_dead_socket_and_serves_without_its_preferred_node() {
    let cluster = TestCluster::start(&["--nodes", "3"]);
    cluster.create_volume("disk", "1MiB", &[]);
    let attach = cluster.start_attach("attach", &[]);
    let socket = attach.socket.to_str().unwrap().to_owned();
    assert_contains(&cluster.run_failing(&["attach", "--socket", &socket]), "another process");
    let config_path = cluster.get_config_path();
    let error = cluster.run_failing(&["attach", "--socket", config_path.to_str().unwrap()]);
    assert_contains(&error, "not a socket");

    drop(attach);
    let attach = cluster.start_attach("attach", &["--node", "node9"]);
    wait_until("the unknown node is logged", || {
        attach.process.read_log().contains("no known host")
    });
    run_qemu_io(&attach.get_uri("disk"), &["write -P 1 0 4k"]);
}
