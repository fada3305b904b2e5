//! Real packet loss and rate caps. Each test runs itself again in a network namespace of its own.

use std::process::Command;

use qvol_testing::enter_namespace;

use super::*;

/// Returns true in the child process, which has a private loopback interface.
fn enter_network_namespace() -> bool {
    let is_inside = enter_namespace(&["--map-root-user", "--net"]);
    if is_inside {
        run_command("ip link set lo mtu 1500 up");
    }
    is_inside
}

fn run_command(command: &str) {
    let mut words = command.split(' ');
    let status = Command::new(words.next().unwrap()).args(words).status();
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
fn closed_window_does_not_wait_for_a_connection_that_the_peer_has_dropped() {
    if !enter_network_namespace() {
        return;
    }
    // The kernel of `b` acknowledges the whole window, so `a` has nothing to retransmit.
    std::fs::write("/proc/sys/net/ipv4/tcp_rmem", "4096 4194304 4194304").unwrap();
    let cluster = Cluster::new();
    let (mut a, mut b) = (cluster.start_host("a"), cluster.start_host("b"));
    a.learn_address(&b);
    deliver(&mut a, &mut b, 1);
    (2..=4).for_each(|number| a.links.send(b.id, build_data_message(number, 256 << 10)));
    // The path checks that follow a write may write too.
    let end_time = Instant::now() + 5 * qvol_core::paths::STALL_TIMEOUT;
    run_until([&mut a], |_| Instant::now() >= end_time);
    assert!(!a.has_link_down(b.id) && a.links.get_metrics().queued_bytes > 0);

    run_command("nft add table inet partition");
    run_command(
        "nft add chain inet partition input { type filter hook input priority 0; policy drop; }",
    );
    run_until([&mut b], |[b]| b.has_link_down(a.id));
    run_command("nft delete table inet partition");
    let start = Instant::now();
    run_until([&mut a, &mut b], |[a, b]| b.has_message(a.id, 4));
    assert!(start.elapsed() < 3 * MAX_MAINTENANCE_INTERVAL, "{:?}", start.elapsed());
}

#[test]
fn resuming_with_expired_connections_that_have_timed_out_closes_them_all() {
    if !enter_network_namespace() {
        return;
    }
    let (mut a, mut b) = start_host_pair();
    time_request(&mut a, &mut b, build_control_message);
    time_request(&mut a, &mut b, build_small_data_message);
    block_dials_to(&b);
    a.links.send(b.id, build_control_message(1));
    a.links.send(b.id, build_small_data_message(1));
    a.run_iteration();
    a.poll.poll(&mut Events::with_capacity(1), Some(TEST_TIMEOUT)).unwrap();
    thread::sleep(Duration::from_millis(500));
    // The pause began after the wait for events had returned.
    a.links.flush(Instant::now() + IDLE_TIMEOUT);
    assert!(a.links.connections.iter().all(|(_, connection)| !connection.is_established()));
}

/// Drops every packet of the connections that are dialed to `node`.
fn block_dials_to(node: &TestNode) {
    let port = node.address.rsplit_once(':').unwrap().1;
    run_command("nft add table inet firewall");
    run_command("nft add chain inet firewall input { type filter hook input priority 0; }");
    for field in ["sport", "dport"] {
        run_command(&format!("nft add rule inet firewall input tcp {field} {port} drop"));
    }
}

/// Sends a request from `a` every 50 ms, which `b` answers. Returns the time until an answer arrives.
fn time_request(a: &mut TestNode, b: &mut TestNode, build_message: fn(u64) -> Message) -> Duration {
    let start = Instant::now();
    let mut retry_time = start;
    a.events.clear();
    b.events.clear();
    run_until([a, b], |[a, b]| {
        if Instant::now() >= retry_time {
            retry_time += Duration::from_millis(50);
            a.links.send(b.id, build_message(100));
        }
        if b.has_message(a.id, 100) {
            b.events.clear();
            b.links.send(a.id, build_message(101));
        }
        a.has_message(b.id, 101)
    });
    start.elapsed()
}

fn build_small_data_message(number: u64) -> Message {
    build_data_message(number, 10)
}

fn start_host_pair() -> (TestNode, TestNode) {
    let cluster = Cluster::new();
    let (mut a, mut b) = (cluster.start_host("a"), cluster.start_host("b"));
    a.learn_address(&b);
    b.learn_address(&a);
    (a, b)
}

/// Between one TCP timeout of 2 s and two.
const FIREWALL_RECOVERY_LIMIT: Duration = Duration::from_millis(3900);

#[test]
fn one_way_firewall_costs_one_timeout_for_both_ends_and_the_dial() {
    if !enter_network_namespace() {
        return;
    }
    // The direction of the other channel stays open, and carries the request to dial.
    let builders = [build_control_message, build_small_data_message];
    for (build_open, build_cut) in [(builders[0], builders[1]), (builders[1], builders[0])] {
        let (mut a, mut b) = start_host_pair();
        time_request(&mut b, &mut a, build_open);
        time_request(&mut a, &mut b, build_cut);
        block_dials_to(&b);
        let delay = time_request(&mut a, &mut b, build_cut);
        assert!(delay < FIREWALL_RECOVERY_LIMIT, "{delay:?}");
    }
}

#[test]
fn one_way_firewall_costs_one_timeout_for_all_channels() {
    if !enter_network_namespace() {
        return;
    }
    let (mut a, mut b) = start_host_pair();
    time_request(&mut a, &mut b, build_control_message);
    time_request(&mut a, &mut b, build_small_data_message);
    block_dials_to(&b);
    let delay = time_request(&mut b, &mut a, build_control_message)
        + time_request(&mut a, &mut b, build_small_data_message);
    assert!(delay < FIREWALL_RECOVERY_LIMIT, "{delay:?}");
}

#[test]
fn one_way_firewall_costs_one_timeout_after_simultaneous_dials() {
    if !enter_network_namespace() {
        return;
    }
    let (mut a, mut b) = start_host_pair();
    a.links.send(b.id, build_small_data_message(1));
    b.links.send(a.id, build_small_data_message(2));
    run_until([&mut a, &mut b], |[a, b]| {
        [a, b].iter().all(|node| {
            let connections = node.links.connections.iter();
            connections.filter(|(_, connection)| connection.is_established()).count() == 2
        })
    });
    // Timing decides which connection a side writes to. Here both use the one that is cut.
    let link =
        a.links.peers.get_or_insert_link(LinkKey { peer: b.id.into(), channel: Channel::Data });
    link.sender = link.dialed;
    let link =
        b.links.peers.get_or_insert_link(LinkKey { peer: a.id.into(), channel: Channel::Data });
    link.sender = link.accepted;
    block_dials_to(&b);
    let delay = time_request(&mut a, &mut b, build_small_data_message);
    assert!(delay < FIREWALL_RECOVERY_LIMIT, "{delay:?}");
}

#[test]
fn one_way_firewall_costs_one_timeout_for_the_links_of_all_threads() {
    if !enter_network_namespace() {
        return;
    }
    let (mut a, mut b) = start_host_pair();
    let (mut a0, mut b0) = (a.start_shard(0), b.start_shard(0));
    time_request(&mut a, &mut b, build_control_message);
    let mut time_exchange = |b: &mut TestNode, number| {
        let (start, message) = (Instant::now(), build_small_data_message(number));
        run_until([&mut a, &mut a0, b, &mut b0], |[a, a0, b, b0]| {
            thread::sleep(Duration::from_millis(5));
            // The shards' connection carries nothing until the gateways have recovered.
            b.links.send(a.id, build_control_message(number));
            if a.has_message(b.id, number) {
                a0.links.send(b0.get_endpoint(), message.clone());
            }
            b0.has_message_of(a0, message.clone())
        });
        start.elapsed()
    };
    time_exchange(&mut b, 1);
    block_dials_to(&b);
    let delay = time_exchange(&mut b, 2);
    assert!(delay < FIREWALL_RECOVERY_LIMIT, "{delay:?}");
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
