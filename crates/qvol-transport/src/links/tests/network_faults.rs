//! Real packet loss and rate caps. Each test runs itself again in a network namespace of its own.

use std::{env, process::Command};

use super::*;

const NAMESPACE_VARIABLE: &str = "QVOL_TEST_IN_NAMESPACE";

/// Returns true in the child process, which has a private loopback interface.
fn enter_network_namespace() -> bool {
    if env::var_os(NAMESPACE_VARIABLE).is_some() {
        run_command("ip link set lo mtu 1500 up");
        return true;
    }
    let build_command = || {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--net"]);
        command
    };
    if !build_command().arg("true").status().is_ok_and(|status| status.success()) {
        eprintln!("skipped: this test needs root or unprivileged user namespaces");
        return false;
    }
    let status = build_command()
        .arg(env::current_exe().unwrap())
        .args(["--exact", "--nocapture", thread::current().name().unwrap()])
        .env(NAMESPACE_VARIABLE, "1")
        .status();
    assert!(status.unwrap().success());
    false
}

fn run_command(command: &str) {
    let mut words = command.split(' ');
    let path = format!("{}:/usr/sbin:/sbin", env::var("PATH").unwrap());
    let status = Command::new(words.next().unwrap()).args(words).env("PATH", path).status();
    assert!(status.is_ok_and(|status| status.success()), "`{command}` failed");
}

#[test]
fn traffic_resumes_after_a_partition_without_tcp_backoff() {
    if !enter_network_namespace() {
        return;
    }
    let cluster = Cluster::new();
    let (mut a, mut b) = (cluster.start_host("a"), cluster.start_host("b"));
    a.learn_address(&b);
    deliver(&mut a, &mut b, 1);

    run_command("nft add table inet partition");
    run_command(
        "nft add chain inet partition input { type filter hook input priority 0; policy drop; }",
    );
    // Plain TCP would retransmit after 6.3 s and next after 12.7 s.
    let heal_time = Instant::now() + Duration::from_secs(7);
    run_until([&mut a, &mut b], |[a, b]| {
        a.links.send(b.id, build_data_message(2, 10));
        thread::sleep(Duration::from_millis(10));
        Instant::now() >= heal_time
    });
    assert!(a.has_link_down(b.id) && !b.has_message(a.id, 2));

    run_command("nft delete table inet partition");
    let start = Instant::now();
    run_until([&mut a, &mut b], |[a, b]| {
        a.links.send(b.id, build_data_message(3, 10));
        thread::sleep(Duration::from_millis(10));
        b.has_message(a.id, 3)
    });
    println!("traffic resumed after {:?}", start.elapsed());
    assert!(start.elapsed() < Duration::from_secs(2));
    // This fails if b still writes to the connection that a gave up.
    deliver(&mut b, &mut a, 4);
}

#[test]
fn rate_capped_link_is_not_closed() {
    if !enter_network_namespace() {
        return;
    }
    run_command("tc qdisc add dev lo root tbf rate 4mbit burst 16kb latency 200ms");
    let cluster = Cluster::new();
    let (mut a, mut b) = (cluster.start_host("a"), cluster.start_host("b"));
    a.learn_address(&b);
    // About 8 s of traffic.
    (0..16).for_each(|number| a.links.send(b.id, build_data_message(number, 256 << 10)));
    run_until([&mut a, &mut b], |[a, b]| b.has_message(a.id, 15) || a.has_link_down(b.id));
    assert_eq!(b.list_messages().len(), 16);
}
