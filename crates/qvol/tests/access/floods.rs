//! Silent connections, to nodes that the test has started on loopback.

use std::{
    net::TcpStream,
    process::Command,
    time::{Duration, Instant},
};

use qvol_transport::credentials::Role;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::{clients::*, common::*, *};

/// Half of the time after which a node closes a silent connection anyway.
const MAX_DELAY: Duration = Duration::from_secs(5);

/// Asserts that `connect` returns in time while `count` silent connections to `address` are open.
#[track_caller]
fn assert_served_during_flood(address: &str, count: usize, connect: impl FnOnce()) {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let _sockets = Vec::from_iter((0..count).map(|_| TcpStream::connect(address).unwrap()));
    let start = Instant::now();
    connect();
    assert!(start.elapsed() < MAX_DELAY, "served after {:?}", start.elapsed());
}

#[test]
fn silent_connections_do_not_lock_out_admins() {
    let cluster = start_cluster();
    let (node, directory) =
        (cluster.get_node("node1"), issue_certificate(&cluster, Role::Admin, "a"));
    let mut established = AdminConnection::open(&node, &directory);
    assert!(established.is_served());
    assert_served_during_flood(&node.admin_address, 1300, || {
        assert!(established.is_served());
        assert!(AdminConnection::open(&node, &directory).is_served());
    });
}

#[test]
fn silent_connections_do_not_lock_out_scrapes() {
    let cluster = start_cluster();
    let config = std::fs::read_to_string(cluster.get_config_path()).unwrap();
    let config: toml::Table = config.parse().unwrap();
    let address = config["hosts"]["node1"]["status_listen"].as_str().unwrap();
    assert_served_during_flood(address, 1300, || {
        let mut curl = Command::new("curl");
        curl.args(["--silent", "--noproxy", "*", "--max-time", "20"]);
        assert_contains(&run_command(curl.arg(format!("{address}/metrics"))), "qvol_build_info");
    });
}

#[test]
fn silent_connections_do_not_lock_out_nbd_clients() {
    let cluster = start_cluster();
    let directory = issue_certificate(&cluster, Role::NbdClient, "vm");
    let (node, mut established) =
        (cluster.get_node("node1"), Guest::start(&cluster, "vm", &directory, 0));
    assert_served_during_flood(&node.nbd_address, 5000, || {
        run_command(build_tls_qemu_io(&node, &directory, 0).args(["-c", "read 0 4k"]));
        assert!(established.try_write());
    });
}
