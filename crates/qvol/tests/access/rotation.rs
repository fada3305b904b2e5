//! Certificates that are withdrawn, or expire, while their connections are open.

use std::{fs, thread, time::Duration};

use qvol_transport::credentials::Role;
use rustix::process::{Pid, Signal, kill_process};

use crate::{clients::*, common::*, *};

/// Does what `qvol invite | qvol join` does for each node, and waits until it has reloaded.
fn renew_hosts(cluster: &TestCluster) {
    for node in cluster.list_nodes() {
        let count_reloads = || node.read_log().matches("reloaded").count();
        let reload_count = count_reloads();
        let address = node.nbd_address.split(':').next().unwrap().to_owned();
        open_authority(cluster)
            .issue(Role::Host, &node.name, &[address], &node.credentials_dir)
            .unwrap();
        kill_process(Pid::from_raw(node.pid.unwrap()).unwrap(), Signal::HUP).unwrap();
        wait_until("the node reloads", || count_reloads() > reload_count);
    }
}

/// Starts a step of the rotation, and waits until it names all of `blockers`.
#[track_caller]
fn start_blocked_step(cluster: &TestCluster, step: &str, blockers: &[&str]) -> TestProcess {
    let mut process = cluster.spawn(step, &mut cluster.build_command(&["cert", "rotate-ca", step]));
    wait_until("the step names what it would lock out", || {
        assert!(process.is_running(), "{}", process.read_log());
        blockers.iter().all(|blocker| process.read_log().contains(blocker))
    });
    process
}

#[test]
fn a_rotation_waits_for_what_it_would_lock_out_and_a_guest_restarts_once() {
    let cluster = start_cluster();
    let directory = issue_certificate(&cluster, Role::NbdClient, "vm");
    let old_guest = Guest::start(&cluster, "old", &directory, 60);
    let frontend_directory = issue_certificate(&cluster, Role::Frontend, "tenant");
    let attach =
        cluster.start_attach("attach", &["--credentials", frontend_directory.to_str().unwrap()]);
    let mut command =
        build_qemu_io_command(&attach.get_uri("disk"), &["read 0 4k", "sleep 600000"]);
    let _reader = cluster.spawn("reader", command.arg("-r"));

    cluster.run(&["cert", "rotate-ca", "prepare"]);
    let blockers =
        ["host node2 has old", "nbd-client \"vm\"", "disk open on node1", "frontend \"tenant\""];
    let mut step = start_blocked_step(&cluster, "activate", &blockers);
    renew_hosts(&cluster);
    issue_certificate(&cluster, Role::Frontend, "tenant");
    issue_certificate(&cluster, Role::NbdClient, "vm");
    assert!(step.is_running());
    drop(old_guest);
    step.wait_for_success();
    let mut guest = Guest::start(&cluster, "new", &directory, 60);

    let mut step = start_blocked_step(&cluster, "finish", &["host node2 has old"]);
    renew_hosts(&cluster);
    step.wait_for_success();
    renew_hosts(&cluster);
    cluster.control_nodes("kill", &["node1"]);
    cluster.control_nodes("start", &["node1"]);
    assert!(guest.try_write());
    run_qemu_io(&attach.get_uri("disk"), &["read 0 4k"]);
}

#[test]
fn withdrawing_a_certificate_closes_its_connections() {
    let cluster = start_cluster();
    let node = cluster.get_node("node1");
    let mut guest =
        Guest::start(&cluster, "vm", &issue_certificate(&cluster, Role::NbdClient, "vm"), 0);
    let mut frontend =
        RawFrontend::start(&cluster, &issue_certificate(&cluster, Role::Frontend, "tenant"));
    frontend.wait_for_answer("node1");
    let admin_directory = issue_certificate(&cluster, Role::Admin, "operator");
    for step in ["prepare", "activate"] {
        cluster.run(&["cert", "rotate-ca", step, "--force"]);
        renew_hosts(&cluster);
    }
    assert!(guest.try_write());
    fs::copy(node.credentials_dir.join("ca-cert.pem"), admin_directory.join("ca-cert.pem"))
        .unwrap();
    let mut admin = AdminConnection::open(&node, &admin_directory);
    assert!(admin.is_served());

    cluster.run(&["cert", "rotate-ca", "finish", "--force"]);
    renew_hosts(&cluster);
    wait_until("the admin's connection is closed", || !admin.is_served());
    wait_until("the guest's connection is closed", || !guest.try_write());
    frontend.wait_until_closed();
}

#[test]
fn expiry_closes_admin_and_peer_connections_but_spares_a_running_guest() {
    let cluster = start_cluster();
    let (node, mut authority) = (cluster.get_node("node1"), open_authority(&cluster));
    authority.set_certificate_lifetime(10);
    let issue_short_lived = |role: Role| {
        let directory = cluster.get_directory().join(role.as_str());
        authority.issue(role, "brief", &[], &directory).unwrap();
        directory
    };
    let guest_directory = issue_short_lived(Role::NbdClient);
    let mut guest = Guest::start(&cluster, "vm", &guest_directory, 0);
    let mut frontend = RawFrontend::start(&cluster, &issue_short_lived(Role::Frontend));
    frontend.wait_for_answer("node1");
    let mut admin = AdminConnection::open(&node, &issue_short_lived(Role::Admin));
    assert!(admin.is_served());

    wait_until("the admin's connection is closed", || !admin.is_served());
    frontend.wait_until_closed();
    wait_until("the node warns", || node.read_log().contains("client's certificate has expired"));
    // A renewal of the node's own certificate withdraws nothing.
    renew_hosts(&cluster);
    thread::sleep(Duration::from_secs(2));
    assert!(guest.try_write());
    run_failing_command(build_tls_qemu_io(&node, &guest_directory, 0).args(["-c", "read 0 4k"]));
}
