use super::*;
use crate::wire::Frame;

#[test]
fn simultaneous_dials_keep_each_senders_order_and_content() {
    let cluster = Cluster::new();
    let (mut a, mut b) = (cluster.start_host("a"), cluster.start_host("b"));
    a.learn_address(&b);
    b.learn_address(&a);
    let sizes = [0, 1, 4096, 16_300, 16_384, 70_000, 256 << 10];
    let expected = Vec::from_iter((0..200).map(|n| build_data_message(n, sizes[n as usize % 7])));
    let mut unsent = expected.iter();
    run_until([&mut a, &mut b], |[a, b]| {
        if let Some(message) = unsent.next() {
            a.links.send(b.id, message.clone());
            b.links.send(a.id, message.clone());
        }
        a.list_messages().len() == 200 && b.list_messages().len() == 200
    });
    for node in [&a, &b] {
        assert!(node.list_messages().into_iter().eq(&expected));
        assert_eq!(node.events.len(), 201, "one link-up and the messages");
        assert_eq!(node.get_connection_count(), 2);
        assert_eq!(node.links.get_metrics().queued_bytes, 0);
    }
}

#[test]
fn simultaneous_dials_agree_on_one_connection() {
    let cluster = Cluster::new();
    let (mut a, mut b) = (cluster.start_host("a"), cluster.start_host("b"));
    a.learn_address(&b);
    b.learn_address(&a);
    a.links.send(b.id, build_data_message(1, 10));
    b.links.send(a.id, build_data_message(1, 10));
    run_until([&mut a, &mut b], |[a, b]| a.has_message(b.id, 1) && b.has_message(a.id, 1));
    let is_sender_dialed = |node: &mut TestNode, peer| {
        let link = node
            .links
            .peers
            .get_link(LinkKey { peer: Endpoint::gateway(peer), channel: Channel::Data })
            .unwrap();
        link.sender == link.dialed
    };
    let (a_id, b_id) = (a.id, b.id);
    assert_ne!(is_sender_dialed(&mut a, b_id), is_sender_dialed(&mut b, a_id));
}

#[test]
fn largest_message_is_delivered_and_a_larger_one_is_dropped() {
    let cluster = Cluster::new();
    let (mut a, mut b) = (cluster.start_host("a"), cluster.start_host("b"));
    a.learn_address(&b);
    let largest = build_data_message(2, MAX_MESSAGE_BYTES - 1024);
    a.links.send(b.id, build_data_message(1, MAX_MESSAGE_BYTES + 1));
    a.links.send(b.id, largest.clone());
    run_until([&mut a, &mut b], |[a, b]| b.has_message(a.id, 2));
    assert!(b.list_messages() == [&largest]);
    assert_eq!(a.links.get_metrics().dropped_messages, 1);
}

#[test]
fn messages_of_one_iteration_share_one_record() {
    let cluster = Cluster::new();
    let (mut a, mut b) = (cluster.start_host("a"), cluster.start_host("b"));
    a.learn_address(&b);
    (0..100).for_each(|number| a.links.send(b.id, build_control_message(number)));
    run_until([&mut a, &mut b], |[a, b]| b.has_message(a.id, 99));
    let mut frames = Vec::new();
    for message in (0..100).map(build_control_message) {
        let (from, to, weight) = (Part::Gateway, Part::Gateway, Default::default());
        Frame::Message(Envelope { from, to, message, weight }).write(&mut frames).unwrap();
    }
    assert_eq!(a.links.get_metrics().sent_bytes, frames.len() as u64 + 22);
}

#[test]
fn light_volume_passes_the_backlog_of_a_heavy_one() {
    let cluster = Cluster::new();
    let (mut a, mut b) = (cluster.start_host("a"), cluster.start_host("b"));
    a.learn_address(&b);
    a.links.send(b.id, build_data_message(0, 10));
    run_until([&mut a, &mut b], |[a, b]| b.has_message(a.id, 0));
    // More than the queue holds. The receiver reads none yet, so that the sockets could fill.
    (1..=300).for_each(|number| a.links.send(b.id, build_data_message(number, 256 << 10)));
    (0..100).for_each(|_| _ = a.run_iteration());
    assert!(a.links.get_metrics().dropped_messages > 0);

    let mut light = build_data_message(1000, 4096);
    let Message::ToController(address, _) = &mut light else { unreachable!() };
    address.volume = VolumeId(5);
    a.links.send(b.id, light.clone());
    run_until([&mut a, &mut b], |[a, b]| b.has_message(a.id, 100) && b.has_message(a.id, 1000));
    assert_eq!(b.list_messages().iter().position(|message| **message == light), Some(2));
}

#[test]
fn control_message_is_queued_once_while_its_link_is_down() {
    let cluster = Cluster::new();
    let (mut a, mut b) = (cluster.start_host("a"), cluster.start_host("b"));
    a.learn_address(&b);
    for number in [0, 1, 0, 1, 2] {
        a.links.send(b.id, build_control_message(number));
    }
    run_until([&mut a, &mut b], |[a, b]| b.has_message(a.id, 2));
    assert_eq!(b.links.get_metrics().received_messages, 3);
}

#[test]
fn frontends_that_share_a_certificate_get_their_own_replies() {
    let cluster = Cluster::new();
    let mut host = cluster.start_host("host");
    let mut frontends = ["first", "second"].map(|instance| cluster.start_frontend(instance));
    assert_ne!(frontends[0].id, frontends[1].id);
    assert_eq!(frontends[0].id, cluster.start_frontend("first").id);
    for (number, frontend) in (0..).zip(&mut frontends) {
        frontend.learn_address(&host);
        deliver(frontend, &mut host, number);
    }
    for (number, frontend) in (10..).zip(&mut frontends) {
        // The frontend has no control connection, so this must use its data connection.
        host.links.send(frontend.id, build_control_message(number));
        run_until([&mut host, frontend], |[host, frontend]| frontend.has_message(host.id, number));
        assert_eq!(frontend.list_messages().len(), 1);
    }
}

#[test]
fn idle_connection_closes_silently_and_loses_no_crossing_message() {
    let cluster = Cluster::new();
    let (mut a, mut b) = (cluster.start_host("a"), cluster.start_host("b"));
    a.learn_address(&b);
    deliver(&mut a, &mut b, 1);
    a.clock_offset += IDLE_TIMEOUT * 2;
    a.run_iteration();
    b.links.send(a.id, build_data_message(2, 10));
    b.links.flush(Instant::now());
    run_until([&mut a, &mut b], |[a, b]| a.get_connection_count() + b.get_connection_count() == 0);
    assert!(a.has_message(b.id, 2));
    deliver(&mut a, &mut b, 3);
    assert!(!a.has_link_down(b.id) && !b.has_link_down(a.id));
}

#[test]
fn last_message_and_the_hangup_behind_it_are_both_reported() {
    let cluster = Cluster::new();
    let (mut a, mut b) = (cluster.start_host("a"), cluster.start_host("b"));
    a.learn_address(&b);
    deliver(&mut a, &mut b, 1);
    a.links.send(b.id, build_data_message(2, 10));
    a.run_iteration();
    let a_id = a.id;
    drop(a);
    run_until([&mut b], |[b]| b.has_link_down(a_id));
    assert!(b.has_message(a_id, 2));
}

#[test]
fn paused_peers_with_long_queues_leave_room_for_a_healthy_one() {
    check_paused_peers(40, (MAX_LINK_QUEUE_BYTES >> 20) as u64 + 4);
}

#[test]
fn paused_peers_with_short_queues_leave_room_for_a_healthy_one() {
    check_paused_peers(150, 2);
}

fn check_paused_peers(peer_count: u64, message_count: u64) {
    let cluster = Cluster::new();
    let (mut a, mut healthy) = (cluster.start_host("a"), cluster.start_host("healthy"));
    a.learn_address(&healthy);
    let payload = Bytes::from(vec![7; 1 << 20]);
    let paused = Vec::from_iter((0..peer_count).map(|_| bind_port()));
    for (id, (_, address)) in (1..).zip(&paused) {
        a.links.set_addresses([(NodeId(id), address.as_str())]);
        (0..message_count)
            .for_each(|number| a.links.send(NodeId(id), wrap_payload(number, payload.clone())));
        let limit = MAX_TOTAL_QUEUE_BYTES.min(id as usize * MAX_LINK_QUEUE_BYTES);
        assert!(a.links.get_metrics().queued_bytes <= limit as u64);
    }
    (0..12).for_each(|number| a.links.send(healthy.id, wrap_payload(number, payload.clone())));
    run_until([&mut a, &mut healthy], |[_, healthy]| healthy.list_messages().len() == 12);

    a.clock_offset += HANDSHAKE_TIMEOUT;
    run_until([&mut a], |[a]| {
        a.has_link_down(NodeId(peer_count)) && a.links.get_metrics().queued_bytes == 0
    });
}

#[test]
fn storm_of_dials_is_served_in_bounded_steps() {
    let cluster = Cluster::new();
    let mut host = cluster.start_host("host");
    let credentials = cluster.issue(Role::Frontend, "frontend");
    let mut frontends = Vec::from_iter(
        (0..40).map(|index| TestNode::start(credentials.clone(), Some(&index.to_string()), &[])),
    );
    for frontend in &mut frontends {
        frontend.learn_address(&host);
        frontend.links.send(host.id, build_control_message(1));
    }
    let mut previous_count = 0;
    run_until([&mut host], |[host]| {
        frontends.iter_mut().for_each(|frontend| _ = frontend.run_iteration());
        let connections = host.links.connections.iter();
        let count = connections.filter(|(_, connection)| connection.identity.is_some()).count();
        assert!(count <= mem::replace(&mut previous_count, count) + HANDSHAKE_STEPS_PER_ITERATION);
        host.list_messages().len() == 40
    });
}
