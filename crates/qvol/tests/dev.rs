//! `qvol dev`: the local cluster's life cycle and faults.

mod common;

use std::{
    fs,
    os::unix::{fs::MetadataExt, net::UnixStream},
    path::Path,
    process::Command,
    thread,
    time::Duration,
};

use common::*;

#[test]
fn down_stops_paused_processes_and_up_restores_the_data_and_settings() {
    let cluster = TestCluster::start(&["--nodes", "3", "--store", "etcd", "--racks", "2"]);
    cluster.create_volume("disk", "16MiB", &[]);
    let uri = cluster.get_tcp_uri("node2", "disk");
    run_qemu_io(&uri, &["write -P 7 0 64k"]);
    cluster.control_nodes("pause", &["node1"]);
    cluster.run_dev(&["store", "stall"]);
    assert_eq!(cluster.get_dev_status()["store"]["pids"].as_array().unwrap().len(), 3);

    cluster.run_dev(&["down"]);
    assert!(cluster.list_nodes().iter().all(|node| node.pid.is_none()));
    assert_eq!(cluster.get_dev_status()["store"]["pids"], serde_json::json!([]));

    cluster.run_dev(&["up", "--set", "replace_delay=5s"]);
    run_qemu_io(&uri, &["read -P 7 0 64k"]);
    let settings = &cluster.run_json(&["config", "--node", "node2"])["node"];
    assert_eq!((&settings["replace_delay"], &settings["rack"]), (&"5s".into(), &"rack2".into()));
}

#[test]
fn kill_returns_only_once_a_late_socket_closer_has_closed_the_sockets() {
    let cluster = TestCluster::start(&["--nodes", "3"]);
    let node = cluster.get_node("node1");
    let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", node.pid.unwrap()));
    let closer_pid: i32 = children.unwrap().trim().parse().unwrap();
    let read_stat = || fs::read_to_string(format!("/proc/{closer_pid}/stat")).unwrap();
    wait_until("the closer has started", || read_stat().contains("(socket-closer)"));
    // SIGSTOP would not last: the kernel continues a process group that becomes orphaned.
    let trace_closer = |request| {
        // SAFETY: these requests take no address and no data.
        let result = unsafe { libc::ptrace(request, closer_pid, 0_usize, 0_usize) };
        assert_eq!(result, 0, "ptrace: {}", std::io::Error::last_os_error());
    };
    trace_closer(libc::PTRACE_SEIZE);
    trace_closer(libc::PTRACE_INTERRUPT);
    wait_until("the closer is stopped", || read_stat().contains(") t "));
    thread::scope(|scope| {
        scope.spawn(|| {
            cluster.control_nodes("kill", &["node1"]);
            UnixStream::connect(&node.nbd_socket).unwrap_err();
        });
        thread::sleep(Duration::from_millis(500));
        trace_closer(libc::PTRACE_DETACH);
    });
}

#[test]
fn etcd_serves_only_clients_with_its_certificate() {
    let cluster = TestCluster::start(&["--nodes", "3", "--store", "etcd"]);
    let store = &cluster.get_dev_status()["store"];
    let key_file = Path::new(store["key_file"].as_str().unwrap());
    assert_eq!(fs::metadata(key_file).unwrap().mode() & 0o077, 0);
    let (prefix, port) = store["endpoints"][0].as_str().unwrap().rsplit_once(':').unwrap();
    let port: u16 = port.parse().unwrap();
    // The second is the member's peer port.
    for url in [port, port + 1].map(|port| format!("{prefix}:{port}/version")) {
        let is_served = |url: &str, directory: Option<&Path>| {
            let mut curl = Command::new("curl");
            curl.args(["--fail", "--insecure", "--http1.1", "--noproxy", "*", url]);
            for (option, name) in [("--cert", "cert.pem"), ("--key", "key.pem")] {
                directory.inspect(|directory| _ = curl.arg(option).arg(directory.join(name)));
            }
            curl.output().unwrap().status.success()
        };
        assert!(is_served(&url, key_file.parent()), "{url}");
        assert!(!is_served(&url, None), "{url}");
        assert!(!is_served(&url.replace("https", "http"), None), "{url}");
        assert!(!is_served(&url, Some(&cluster.get_node("node1").credentials_dir)), "{url}");
    }
}

#[test]
fn three_nodes_heal_a_wiped_disk() {
    let cluster = TestCluster::start(&["--nodes", "3"]);
    cluster.create_volume("disk", "16MiB", &[]);
    run_qemu_io(&cluster.get_uri("node1", "disk"), &["write -P 7 0 4M"]);
    for node in ["node1", "node2", "node3"] {
        let generation = cluster.show_volume("disk")["generation"].as_u64();
        cluster.control_nodes("kill", &[node]);
        cluster.control_nodes("wipe", &[node]);
        cluster.control_nodes("start", &[node]);
        wait_until("the replica is replaced", || {
            let volume = cluster.show_volume("disk");
            volume["state"] == "healthy" && volume["generation"].as_u64() > generation
        });
    }
    run_qemu_io(&cluster.get_uri("node1", "disk"), &["read -P 7 0 4M"]);
}

#[test]
fn stalled_store_blocks_creation_until_it_is_restored() {
    let cluster = TestCluster::start(&["--nodes", "3"]);
    cluster.run_dev(&["store", "stall"]);
    assert_contains(&cluster.run_failing(&["volume", "create", "a", "--size", "1MiB"]), "store");
    cluster.run_dev(&["store", "restore"]);
    cluster.create_volume("b", "1MiB", &[]);
}

#[test]
fn invalid_commands_are_refused_and_change_nothing() {
    let cluster = TestCluster::start(&["--nodes", "3"]);
    let status = cluster.get_dev_status();
    let config = fs::read(cluster.get_config_path()).unwrap();
    for (arguments, expected) in [
        (&["node", "wipe", "node1"][..], "node1 is running"),
        (&["node", "kill", "node1", "node9"], "no node \"node9\""),
        (&["store", "kill"], "SQLite"),
        (&["up", "--nodes", "4"], "has 3 nodes"),
        (&["up", "--set", "replace_dealy=5s"], "replace_dealy"),
        (&["up", "--set", "replace_delay"], "KEY=VALUE"),
    ] {
        assert_contains(&run_failing_command(&mut cluster.build_dev_command(arguments)), expected);
    }
    assert_eq!(cluster.get_dev_status(), status);
    assert_eq!(fs::read(cluster.get_config_path()).unwrap(), config);
}

#[test]
fn refuses_the_directory_of_a_real_cluster() {
    let directory = tempfile::tempdir().unwrap();
    run_command(build_qvol_command().args(["init", "--dir"]).arg(directory.path()));
    for arguments in [&["up"][..], &["node", "wipe", "node1"]] {
        let mut command = build_qvol_command();
        command.arg("dev").args(arguments).arg("--dir").arg(directory.path());
        assert_contains(&run_failing_command(&mut command), "--dir");
    }
}

#[test]
fn works_in_a_directory_too_long_for_a_unix_socket() {
    let prefix = format!("qvol test \"{}\" ", "x".repeat(120));
    let directory = tempfile::TempDir::with_prefix(prefix).unwrap();
    let cluster = TestCluster::start_in(directory, &["--nodes", "3"]);
    cluster.create_volume("disk", "1MiB", &[]);
    run_qemu_io(cluster.run(&["volume", "uri", "disk"]).trim(), &["write -P 1 0 4k"]);
    let socket = cluster.get_node("node1").nbd_socket;
    drop(cluster);
    assert!(!socket.parent().is_some_and(Path::exists));
}
