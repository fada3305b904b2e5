//! What a node does about a connection that is silent or late.

use super::*;
use crate::{links::paths::ECHO_TIMEOUT, path_monitor::MAX_ONE_WAY_DURATION};

/// A timer that is this late shows a starved thread.
const LATE_STEP: Duration = Duration::from_millis(300);

fn start_connected_pair() -> (TestNode, TestNode) {
    let cluster = Cluster::new();
    let (mut a, mut b) = (cluster.start_host("a"), cluster.start_host("b"));
    a.learn_address(&b);
    a.links.send(b.id, build_control_message(1));
    run_until([&mut a, &mut b], |[a, b]| b.has_message(a.id, 1));
    deliver(&mut a, &mut b, 2);
    (a, b)
}

#[test]
fn connection_that_is_acknowledged_and_never_answered_is_closed() {
    for is_answered in [false, true] {
        let (mut a, mut b) = start_connected_pair();
        for number in 10.. {
            a.clock_offset += LATE_STEP;
            if is_answered {
                deliver(&mut a, &mut b, number);
            } else {
                // As behind a stalled proxy, only a kernel takes the data.
                a.links.send(b.id, build_data_message(number, 10));
                a.run_iteration();
            }
            if a.clock_offset > (MAX_ONE_WAY_DURATION + ECHO_TIMEOUT) * 2 {
                break;
            }
        }
        let link_down = LinkEvent::Down { peer: b.id.into(), channel: Channel::Data };
        assert_eq!(a.events.contains(&link_down), !is_answered);
    }
}

#[test]
fn busy_peer_is_not_impaired() {
    let (mut a, b) = start_connected_pair();
    let end_time = Instant::now() + ECHO_TIMEOUT / 2;
    while Instant::now() < end_time {
        a.links.send(b.id, build_control_message(3));
        a.run_iteration();
        thread::sleep(Duration::from_millis(20));
        assert_eq!(**a.links.get_path_faults(), []);
    }
}

#[test]
fn starved_thread_drops_early_retransmissions() {
    let (mut a, mut b) = start_connected_pair();
    for number in 10..20 {
        a.clock_offset += LATE_STEP;
        deliver(&mut a, &mut b, number);
    }
    for expected_count in 1..=2 {
        let marker = 100 + expected_count as u64;
        [3, 3, 3, marker].into_iter().for_each(|it| a.links.send(b.id, build_control_message(it)));
        run_until([&mut a, &mut b], |[a, b]| b.has_message(a.id, marker));
        let copies = b.list_messages().into_iter().filter(|message| get_number(message) == 3);
        assert_eq!(copies.count(), expected_count);
        a.clock_offset += Duration::from_secs(1);
        a.run_iteration();
    }
}

#[test]
fn probe_tries_the_other_addresses_of_a_name() {
    let cluster = Cluster::new();
    let (mut a, mut b) = (cluster.start_host("a"), cluster.start_host("b"));
    let (_silent_listener, old_address) = bind_port();
    a.links.set_addresses([(b.id, b.address.replace("127.0.0.1", "localhost").as_str())]);
    a.links.router.confirm_address(b.id, old_address.parse().unwrap());
    a.links.report_symptom(b.id, qvol_core::paths::Symptom::Stalled, None);
    run_until([&mut a], |[a]| !a.links.get_path_faults().is_empty());
    run_until([&mut a, &mut b], |[a, _]| a.links.get_path_faults().is_empty());
}

#[test]
fn relay_tries_the_other_addresses_of_a_name() {
    let cluster = Cluster::new();
    let [mut a, mut relay, mut b] = ["a", "relay", "b"].map(|name| cluster.start_host(name));
    a.learn_address(&relay);
    a.links.set_addresses([(b.id, "no-port")]);
    relay.links.set_addresses([(b.id, b.address.replace("127.0.0.1", "localhost").as_str())]);
    let old_address = b.address.replace("127.0.0.1", "127.0.0.9");
    relay.links.router.confirm_address(b.id, old_address.parse().unwrap());
    a.links.merge_route(b.id, PeerRoute { version: 1, owner: Some(b.id), relay: Some(relay.id) });
    run_until([&mut a, &mut relay, &mut b], |[a, _, b]| {
        a.links.send(b.id, build_control_message(1));
        b.has_message(a.id, 1)
    });
}

#[test]
fn late_hello_of_a_former_process_does_not_make_its_successor_a_duplicate() {
    // The incarnations are random, and must not decide.
    for _ in 0..16 {
        let cluster = Cluster::new();
        let [mut a, mut former, mut restarted] = ["a", "b", "b"].map(|it| cluster.start_host(it));
        former.learn_address(&a);
        restarted.learn_address(&a);
        deliver(&mut restarted, &mut a, 1);
        deliver(&mut former, &mut a, 2);
        run_until([&mut a, &mut restarted], |[a, restarted]| {
            assert!(!restarted.links.get_router().was_refused_as_duplicate());
            restarted.links.send(a.id, build_control_message(3));
            a.has_message(restarted.id, 3)
        });
    }
}

#[test]
fn change_of_route_is_reported_although_the_peer_has_already_dialed_the_new_one() {
    let cluster = Cluster::new();
    let (mut a, mut b) = (cluster.start_host("a"), cluster.start_host("b"));
    a.learn_address(&b);
    b.learn_address(&a);
    let key = LinkKey { peer: b.id.into(), channel: Channel::Data };
    // Both dial, and `a` accepts last.
    let listener = a.links.listener.take();
    b.links.send(a.id, build_data_message(1, 10));
    run_until([&mut b], |[b]| b.get_connection_count() == 1);
    deliver(&mut a, &mut b, 2);
    a.links.listener = listener;
    a.links.accept_connections();
    run_until([&mut a, &mut b], |[a, _]| a.links.peers.get_or_insert_link(key).accepted.is_some());

    let route = PeerRoute { version: 1, owner: Some(b.id), relay: Some(NodeId(1)) };
    let accepted = a.links.peers.get_or_insert_link(key).accepted.unwrap();
    a.links.connections[accepted].route = route;
    a.events.clear();
    a.links.merge_route(b.id, route);
    run_until([&mut a], |[a]| a.has_link_up(b.id));
    assert!(a.has_link_down(b.id));
}
