//! Hosts with shards, each of which has links of its own.

use super::*;

impl TestNode {
    pub(super) fn start_shard(&self, slot: u8) -> Self {
        let (poll, router) = (Poll::new().unwrap(), self.links.get_router().clone());
        let links = Links::for_shard(router, Slot(slot), poll.registry(), 0..1000).unwrap();
        let (address, clock_offset) = (self.address.clone(), Duration::ZERO);
        Self { id: self.id, address, links, poll, events: Vec::new(), clock_offset }
    }

    pub(super) fn get_endpoint(&self) -> Endpoint {
        Endpoint { node: self.id, part: self.links.part }
    }

    pub(super) fn has_message_of(&self, sender: &Self, message: Message) -> bool {
        self.events.contains(&LinkEvent::Message { from: sender.get_endpoint(), message })
    }
}

/// Returns the gateway and two shards of one host, and then those of another.
fn start_hosts(cluster: &Cluster) -> [TestNode; 6] {
    let (mut a, mut b) = (cluster.start_host("a"), cluster.start_host("b"));
    a.learn_address(&b);
    b.learn_address(&a);
    let [a0, a1, b0, b1] = [(&a, 0), (&a, 1), (&b, 0), (&b, 1)].map(|(it, n)| it.start_shard(n));
    [a, a0, a1, b, b0, b1]
}

/// Runs all of `nodes` until `message` has gone from index `from` to index `to`.
#[track_caller]
fn deliver_between(nodes: &mut [TestNode; 6], from: usize, to: usize, message: Message) {
    let endpoint = nodes[to].get_endpoint();
    nodes[from].links.send(endpoint, message.clone());
    nodes[from].links.flush(Instant::now());
    run_until(nodes.each_mut(), |nodes| nodes[to].has_message_of(nodes[from], message.clone()));
}

#[test]
fn control_messages_of_all_endpoints_share_one_connection() {
    let mut nodes = start_hosts(&Cluster::new());
    for (from, to) in (0..36).map(|pair| (pair / 6, pair % 6)) {
        deliver_between(&mut nodes, from, to, build_control_message(1));
    }
    assert_eq!(nodes.each_ref().map(TestNode::get_connection_count), [1, 0, 0, 1, 0, 0]);
    assert!(nodes.iter().all(|node| node.list_messages().len() == 6));

    let [mut a, mut a0, _, b, ..] = nodes;
    let down = LinkEvent::Down { peer: b.id.into(), channel: Channel::Control };
    drop(b);
    run_until([&mut a, &mut a0], |[_, a0]| a0.events.contains(&down));
}

#[test]
fn small_scan_messages_between_different_slots_go_through_the_gateway() {
    let mut nodes = start_hosts(&Cluster::new());
    let address = qvol_core::ReplicaAddress {
        volume: Default::default(),
        replica: Default::default(),
        epoch: Default::default(),
    };
    deliver_between(
        &mut nodes,
        1,
        5,
        Message::ToReplica(address, qvol_core::ReplicaRequest::AskImportTurn),
    );
    assert_eq!(nodes.each_ref().map(TestNode::get_connection_count), [0, 1, 0, 1, 0, 0]);
}

#[test]
fn data_reaches_a_shard_while_its_gateway_is_paused() {
    let mut nodes = start_hosts(&Cluster::new());
    deliver_between(&mut nodes, 0, 5, build_data_message(1, 10));
    deliver_between(&mut nodes, 1, 5, build_data_message(1, 10));
    assert_eq!(nodes.each_ref().map(TestNode::get_connection_count), [1, 1, 0, 0, 0, 2]);

    let [mut a, mut a0, .., mut b1] = nodes;
    let message = build_data_message(2, 1 << 20);
    for node in [&mut a, &mut a0] {
        node.links.send(b1.get_endpoint(), message.clone());
        b1.links.send(node.get_endpoint(), message.clone());
        run_until([node, &mut b1], |[node, b1]| {
            node.has_message_of(b1, message.clone()) && b1.has_message_of(node, message.clone())
        });
    }
}

#[test]
fn paused_shard_holds_bounded_mail_and_a_stopped_one_refuses() {
    let [mut a, _, _, mut b, mut b0, b1] = start_hosts(&Cluster::new());
    let payload = Bytes::from(vec![7; 1 << 20]);
    (0..100).for_each(|n| b.links.send(b0.get_endpoint(), wrap_payload(n, payload.clone())));
    let dropped_count = b.links.get_metrics().dropped_messages as usize;
    assert_eq!(100 - dropped_count, (MAX_MAILBOX_BYTES >> 20) - 1);
    b.links.send(b0.get_endpoint(), build_data_message(0, MAX_MAILBOX_BYTES));
    let LinkMetrics { mailbox_overflows, oversized_messages, .. } = b.links.get_metrics();
    assert_eq!((mailbox_overflows as usize, oversized_messages), (dropped_count, 1));
    a.links.send(b0.get_endpoint(), build_data_message(100, 10));
    deliver(&mut a, &mut b, 1);
    run_until([&mut a, &mut b, &mut b0], |[a, _, b0]| b0.has_message(a.id, 100));
    assert!(!a.has_link_down(b.id));

    let peer = b1.get_endpoint();
    drop(b1);
    a.links.send(peer, build_data_message(2, 10));
    let down = LinkEvent::Down { peer, channel: Channel::Data };
    run_until([&mut a, &mut b], |[a, _]| a.events.contains(&down));
    let mut b1 = b.start_shard(1);
    run_until([&mut a, &mut b, &mut b1], |[a, _, b1]| {
        a.links.send(peer, build_data_message(3, 10));
        b1.has_message(a.id, 3)
    });
}

#[test]
fn shard_dials_back_for_a_host_that_cannot_dial() {
    for from in [0, 1] {
        let mut nodes = start_hosts(&Cluster::new());
        deliver_between(&mut nodes, 3, 0, build_control_message(1));
        let peer = nodes[4].get_endpoint();
        nodes[0].links.set_addresses([(peer.node, "no-port")]);
        deliver_between(&mut nodes, from, 4, build_data_message(2, 10));
        let up = LinkEvent::Up { peer, channel: Channel::Data };
        run_until(nodes.each_mut(), |nodes| nodes[from].events.contains(&up));
    }
}

#[test]
fn restart_of_a_peer_closes_its_connections_to_every_shard() {
    let cluster = Cluster::new();
    let mut nodes = start_hosts(&cluster);
    deliver_between(&mut nodes, 0, 4, build_data_message(1, 10));
    let [mut old, _, _, mut b, mut b0, _] = nodes;
    let mut restarted = cluster.start_host("a");
    restarted.links.get_router().record_disk_birth_time(Duration::from_secs(1));
    restarted.learn_address(&b);
    deliver(&mut restarted, &mut b, 2);
    run_until([&mut b0], |[b0]| b0.get_connection_count() == 0);

    // The old process is alive after all. Only the gateway has a connection to the new one.
    run_until([&mut old, &mut b, &mut b0], |[old, _, b0]| {
        old.links.send(b0.get_endpoint(), build_data_message(3, 10));
        old.links.get_router().was_refused_as_duplicate()
    });
    assert!(!b0.has_message(old.id, 3));
    assert_eq!(b.links.get_router().list_duplicate_peers(Instant::now()), [old.id]);
}
