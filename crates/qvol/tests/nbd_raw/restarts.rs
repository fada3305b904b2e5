//! Planned restarts under clients that cannot reconnect.

use std::{fs, os::unix::fs::PermissionsExt, process::Command, time::Duration};

use qvol_nbd::wire::*;

use crate::{
    TRANSPORTS,
    client::{RawClient, Transport, encode_header, encode_write},
    common::{TestCluster, assert_contains, run_failing_command, run_qemu_io, wait_until},
    start_cluster,
};

fn get_pid(cluster: &TestCluster) -> String {
    cluster.get_dev_status()["nodes"][0]["pid"].to_string()
}

#[test]
fn a_restart_keeps_partial_requests_replies_and_handshakes() {
    const READ_BYTES: u32 = 16 << 20;
    let (cluster, node) = start_cluster();
    let pid = get_pid(&cluster);
    for (transport, value) in TRANSPORTS.into_iter().zip(1..) {
        let [mut writer, mut reader] = [(); 2].map(|()| RawClient::open(&node, transport, "disk"));
        assert_eq!(writer.run_request(&encode_write(0, value, READ_BYTES)), 0);
        reader.send_bytes(&encode_header(CMD_READ, 0, READ_BYTES));
        reader.receive_bytes(16 + 100);
        let write = encode_write(READ_BYTES.into(), value, 1 << 20);
        let mut opening = RawClient::connect(&node, transport);
        // The first part ends in the header, and the second in the payload.
        for part in [&write[..10], &write[10..5000]] {
            writer.send_bytes(part);
            cluster.control_nodes("restart", &["node1"]);
        }
        opening.start_handshake("disk");
        writer.send_bytes(&write[5000..]);
        assert_eq!(writer.receive_bytes(16)[4..8], [0; 4]);
        assert!(reader.receive_bytes(READ_BYTES as usize - 100).iter().all(|it| *it == value));
        opening.finish_handshake();
        assert_eq!(opening.read_block(u64::from(READ_BYTES) + (1 << 20) - 4096), value);
        writer.disconnect();
    }
    assert_eq!(get_pid(&cluster), pid);
}

#[test]
fn fio_verifies_its_writes_across_restarts_of_nodes_and_frontends() {
    let (cluster, _) = start_cluster();
    let attach = cluster.start_host_attach("attach", "node2");
    let uris =
        [("tcp", cluster.get_tcp_uri("node1", "tcp")), ("attached", attach.get_uri("attached"))];
    uris.iter().for_each(|(name, _)| cluster.create_volume(name, "64MiB", &[]));
    let options = "--name=verify --ioengine=nbd --rw=randwrite --bsrange=512-128k --iodepth=16 \
        --size=16M --verify=crc32c --verify_fatal=1 --verify_backlog=64 --verify_state_save=0 \
        --time_based --runtime=8 --output-format=json";
    let mut jobs = Vec::new();
    for (name, uri) in uris.into_iter().chain([("disk", cluster.get_uri("node1", "disk"))]) {
        let mut fio = Command::new("fio");
        jobs.push(
            cluster.spawn(name, fio.args(options.split_whitespace()).arg(format!("--uri={uri}"))),
        );
        wait_until("fio writes", || !cluster.show_volume(name)["writer"].is_null());
    }
    while jobs.iter_mut().any(|job| job.is_running()) {
        cluster.run(&["reload", "--force", &attach.process.get_pid().to_string()]);
        cluster.control_nodes("restart", &["node1"]);
    }
    for job in &mut jobs {
        let output = job.wait_for_success();
        let report = &output[output.find('{').unwrap()..];
        let report: serde_json::Value = serde_json::from_str(report).unwrap();
        let get_value = |path: &str| report["jobs"][0].pointer(path).unwrap().as_u64().unwrap();
        let (read_count, write_count) =
            (get_value("/read/total_ios"), get_value("/write/total_ios"));
        let longest_nanos = get_value("/write/lat_ns/max").max(get_value("/read/lat_ns/max"));
        // At the end, fio leaves up to `verify_backlog` plus `iodepth` writes unverified.
        assert!(read_count >= 64 && read_count + 80 >= write_count, "{output}");
        assert!(Duration::from_nanos(longest_nanos) < Duration::from_secs(4), "{output}");
    }
}

#[test]
fn a_reload_needs_a_change_a_valid_config_and_a_majority() {
    let (cluster, node) = start_cluster();
    let mut client = RawClient::open(&node, Transport::Unix, "disk");
    let (pid, path) = (get_pid(&cluster), cluster.get_config_path());
    assert_contains(&cluster.run(&["reload", &pid]), "unchanged");
    assert_contains(
        &cluster.run_failing(&["reload", &pid, "--binary", "/bin/true"]),
        "cannot continue",
    );
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("unknown = 1\n{text}")).unwrap();
    assert_contains(&cluster.run_failing(&["reload", &pid]), "invalid config");
    fs::write(&path, format!("# Changed.\n{text}")).unwrap();
    cluster.wait_until_healthy("disk");
    assert_eq!(cluster.run(&["reload", &pid]), "restarted\n");
    client.write_block(0, 1);

    fs::write(&path, text).unwrap();
    cluster.wait_until_healthy("disk");
    cluster.control_nodes("kill", &["node3"]);
    assert_contains(&cluster.run_failing(&["reload", &pid]), "ok-to-stop");
    assert_eq!(client.read_block(0), 1);
}

#[test]
fn a_reload_refuses_a_config_with_which_the_node_would_exit_or_lose_its_clients() {
    let (cluster, node) = start_cluster();
    let mut client = RawClient::open(&node, Transport::Unix, "disk");
    let (pid, path) = (get_pid(&cluster), cluster.get_config_path());
    let text = fs::read_to_string(&path).unwrap();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let other_path = cluster.get_directory().join("other").display().to_string();
    let change_config = |key: &str, value: &str| {
        let mut config: toml::Table = text.parse().unwrap();
        config["hosts"]["node1"].as_table_mut().unwrap().insert(key.into(), value.into());
        fs::write(&path, config.to_string()).unwrap();
    };
    for (key, value) in [
        ("peer_listen", &listener.local_addr().unwrap().to_string()),
        ("nbd_socket", &other_path),
        ("state_directory", &other_path),
    ] {
        change_config(key, value);
        assert_contains(&cluster.run_failing(&["reload", "--force", &pid]), key);
        client.write_block(0, 1);
    }

    // The node itself has `--format-if-empty`.
    change_config("data_directory", &other_path);
    let credentials = node.credentials_dir.to_str().unwrap();
    let error = cluster.run_failing(&["node", "--credentials", credentials, "--check-restart=1"]);
    assert_contains(&error, "missing or not formatted");

    // The binary is older than the directory, as in a rollback.
    fs::write(&path, text).unwrap();
    let format_path = node.data_dir.join("format");
    fs::write(format_path, "qvol data directory, format version 1000\n").unwrap();
    assert_contains(&cluster.run_failing(&["reload", "--force", &pid]), "1000");
    assert_eq!(client.read_block(0), 1);
}

#[test]
fn a_restart_waits_for_the_backlog_of_a_rate_limited_client() {
    const WRITE_COUNT: u8 = 60;
    let (cluster, node) = start_cluster();
    cluster.run(&["volume", "set", "disk", "--iops", "10"]);
    let mut client = RawClient::open(&node, Transport::Unix, "disk");
    let get_offset = |value| u64::from(value) * 4096;
    (1..=WRITE_COUNT).for_each(|it| client.send_bytes(&encode_write(get_offset(it), it, 4096)));
    cluster.control_nodes("restart", &["node1"]);
    (1..=WRITE_COUNT).for_each(|_| assert_eq!(client.receive_bytes(16)[4..8], [0; 4]));
    cluster.run(&["volume", "set", "disk", "--iops", "0"]);
    (1..=WRITE_COUNT).for_each(|it| assert_eq!(client.read_block(get_offset(it)), it));
}

#[test]
fn a_restart_keeps_the_largest_requests_and_unread_replies() {
    const LENGTH: u32 = qvol_nbd::MAX_PAYLOAD_BYTES;
    let (cluster, node) = start_cluster();
    for (transport, value) in TRANSPORTS.into_iter().zip(1..) {
        let mut client = RawClient::open(&node, transport, "disk");
        let write = encode_write(0, value, LENGTH);
        // The second part leaves out only the last byte.
        for part in [&write[..write.len() / 2], &write[write.len() / 2..write.len() - 1]] {
            client.send_bytes(part);
            cluster.control_nodes("restart", &["node1"]);
        }
        client.send_bytes(&write[write.len() - 1..]);
        assert_eq!(client.receive_bytes(16)[4..8], [0; 4]);

        // These exceed the memory budget, so the last ones wait undecoded.
        (0..8).for_each(|_| client.send_bytes(&encode_header(CMD_READ, 0, LENGTH)));
        cluster.control_nodes("restart", &["node1", "node1"]);
        let expected = vec![value; LENGTH as usize];
        for _ in 0..8 {
            assert_eq!(client.receive_bytes(16)[4..8], [0; 4]);
            assert!(client.receive_bytes(LENGTH as usize) == expected);
        }
        client.disconnect();
    }
}

#[test]
fn a_tls_client_reconnects_and_loses_no_write() {
    let (cluster, node) = start_cluster();
    let directory = cluster.get_directory().join("tls").display().to_string();
    cluster.run(&[
        "cert",
        "issue",
        "nbd-client",
        "vm",
        "--all-tenants",
        "--output-directory",
        &directory,
    ]);
    let (host, port) = node.nbd_address.split_once(':').unwrap();
    let mut command = Command::new("qemu-io");
    command.arg(format!("--object=tls-creds-x509,id=tls,endpoint=client,dir={directory}"));
    command.arg("--image-opts").arg(format!(
        "driver=nbd,host={host},port={port},export=disk,tls-creds=tls,reconnect-delay=60"
    ));
    for verb in ["write", "read"] {
        for index in 1..64 {
            command.args(["-c", &format!("{verb} -P {index} {index}M 256k"), "-c", "sleep 20"]);
        }
    }
    let mut client = cluster.spawn("tls", &mut command);
    wait_until("qemu-io writes", || !cluster.show_volume("disk")["writer"].is_null());
    cluster.control_nodes("restart", &["node1", "node1"]);
    assert!(!client.wait_for_success().contains("failed"));
    assert_contains(&node.read_log(), "a TLS connection cannot outlast a restart");
}

#[test]
fn a_request_without_a_majority_cancels_the_restart() {
    let (cluster, node) = start_cluster();
    let mut client = RawClient::open(&node, Transport::Unix, "disk");
    client.write_block(0, 1);
    cluster.control_nodes("kill", &["node2", "node3"]);
    client.send_bytes(&encode_write(0, 2, 4096));
    run_failing_command(&mut cluster.build_dev_command(&["node", "restart", "node1"]));
    // The majority now needs the reopened disk of node1.
    cluster.control_nodes("start", &["node2"]);
    assert_eq!(client.receive_bytes(16)[4..8], [0; 4]);
    assert_eq!(client.read_block(0), 2);
}

#[test]
fn a_kill_after_execve_loses_no_write() {
    let (cluster, node) = start_cluster();
    let mut client = RawClient::open(&node, Transport::Unix, "disk");
    client.write_block(0, 7);
    // The write moves the controller, and a reload is refused until every member has answered that.
    cluster.wait_until_healthy("disk");
    let (path, binary) = (cluster.get_directory().join("killed"), env!("CARGO_BIN_EXE_qvol"));
    let script = format!(
        "#!/bin/sh\ncase \"$*\" in *--check-restart*) exec {binary} \"$@\";; esac\nkill -9 $$\n"
    );
    fs::write(&path, script).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o755)).unwrap();
    let error =
        cluster.run_failing(&["reload", &get_pid(&cluster), "--binary", path.to_str().unwrap()]);
    assert_contains(&error, "did not report its restart");
    client.wait_until_closed();
    cluster.control_nodes("kill", &["node1"]);
    cluster.control_nodes("start", &["node1"]);
    run_qemu_io(&cluster.get_uri("node1", "disk"), &["read -P 7 0 4k", "write 0 4k"]);
}

/// A thread in disk I/O would block `execve`, outlive a kill, and keep its descriptors open.
#[test]
fn only_the_calling_thread_holds_sockets_during_execve() {
    let (cluster, node) = start_cluster();
    let mut client = RawClient::open(&node, Transport::Unix, "disk");
    let pid = get_pid(&cluster);
    let mut command = Command::new("strace");
    command.args(["-p", &pid, "--trace=execve", "--inject=execve:delay_enter=600s"]);
    let strace = cluster.spawn("strace", &mut command);
    wait_until("strace has attached", || strace.read_log().contains("attached"));
    let mut reload =
        cluster.spawn("reload", &mut cluster.build_command(&["reload", "--force", &pid]));
    wait_until("the node calls execve", || strace.read_log().contains("execve("));

    let has_socket = |thread: &fs::DirEntry| {
        let descriptors = fs::read_dir(thread.path().join("fd")).into_iter().flatten().flatten();
        let mut targets = descriptors.filter_map(|it| fs::read_link(it.path()).ok());
        targets.any(|target| target.to_string_lossy().starts_with("socket:"))
    };
    let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    let holders = Vec::from_iter(threads.filter(has_socket).map(|it| it.file_name()));
    assert_eq!(holders, [pid.as_str()]);
    drop(strace);
    reload.wait_for_success();
    client.write_block(0, 1);
}

#[test]
fn status_is_critical_while_a_guests_node_is_down() {
    let (cluster, node) = start_cluster();
    let uri = cluster.run_json(&["volume", "uri", "disk"]);
    let mut guest = RawClient::open(&node, Transport::Unix, uri["guest_export"].as_str().unwrap());
    guest.write_block(0, 1);
    assert_eq!(cluster.find_problem("guest_node_down"), None);
    cluster.control_nodes("kill", &["node1"]);
    wait_until("the problem is reported", || cluster.find_problem("guest_node_down").is_some());
    assert_eq!(cluster.find_problem("guest_node_down").unwrap()["severity"], "critical");
}

#[test]
fn resize_refuses_a_domain_whose_disk_cannot_reconnect() {
    let (cluster, node) = start_cluster();
    let uri = cluster.run_json(&["volume", "uri", "disk"]);
    let (export, socket) = (uri["guest_export"].as_str().unwrap(), node.nbd_socket.display());
    let path = cluster.get_directory().join("virsh");
    for reconnect in ["", "<reconnect delay='0'/>"] {
        let xml = format!(
            "<domain><devices><disk type='network'><source protocol='nbd' name='{export}' index='1'>\
             <host transport='unix' socket='{socket}'/>{reconnect}</source><target dev='vda'/></disk>\
             </devices></domain>"
        );
        fs::write(&path, format!("#!/bin/sh\necho \"{xml}\"\n")).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o755)).unwrap();
        let mut command =
            cluster.build_command(&["volume", "resize", "disk", "--size=1GiB", "--domain=vm"]);
        let error = run_failing_command(command.env("PATH", cluster.get_directory()));
        assert_contains(&error, "has no <reconnect>");
        assert_eq!(cluster.show_volume("disk")["size_bytes"], crate::SIZE);
    }
}

#[test]
fn planned_and_cancelled_restarts_reopen_every_disk() {
    let cluster = TestCluster::start(&["--nodes", "3", "--disks", "2", "--set", "wal_size=12MiB"]);
    let (node, volumes) = (cluster.get_node("node1"), ["a", "b", "c", "d"]);
    let mut clients = volumes.map(|name| {
        cluster.create_volume(name, "4MiB", &[]);
        RawClient::open(&node, Transport::Unix, name)
    });
    cluster.control_nodes("restart", &["node1"]);
    clients.iter_mut().for_each(|client| client.write_block(0, 1));
    volumes.iter().for_each(|name| cluster.wait_until_healthy(name));
    cluster.control_nodes("kill", &["node2", "node3"]);
    clients[0].send_bytes(&encode_write(4096, 2, 4096));
    run_failing_command(&mut cluster.build_dev_command(&["node", "restart", "node1"]));
    // Each majority now needs one of the disks of node1.
    cluster.control_nodes("start", &["node2"]);
    assert_eq!(clients[0].receive_bytes(16)[4..8], [0; 4]);
    clients.iter_mut().for_each(|client| assert_eq!(client.read_block(0), 1));
    assert_eq!(cluster.find_problem("disk_unavailable"), None);
}
