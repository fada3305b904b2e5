//! Links whose batches are written by I/O threads.

use super::*;

/// Returns two connected hosts. Both count as saturated.
fn start_saturated_pair(cluster: &Cluster) -> (TestNode, TestNode) {
    let (mut a, mut b) = (cluster.start_host("a"), cluster.start_host("b"));
    a.learn_address(&b);
    b.learn_address(&a);
    deliver(&mut a, &mut b, 0);
    for node in [&mut a, &mut b] {
        node.links.set_saturated(true);
        node.events.clear();
    }
    (a, b)
}

/// Sends `message`, and returns the connection whose task has it.
fn start_task(sender: &mut TestNode, receiver: NodeId, message: Message) -> usize {
    sender.links.send(receiver, message);
    sender.links.flush(Instant::now());
    let [index] = sender.links.writing_connections[..] else { panic!("no task has started") };
    index
}

#[test]
fn tasks_and_direct_writes_keep_order_and_content() {
    let cluster = Cluster::new();
    let (mut a, mut b) = start_saturated_pair(&cluster);
    // The largest fills the socket.
    let sizes = [1, 70_000, 4096, 10, 256 << 10, 16_384, 0, 8 << 20];
    let expected = Vec::from_iter((0..24).map(|n| build_data_message(n, sizes[n as usize % 8])));
    let (mut unsent, mut has_had_task) = (expected.iter(), false);
    run_until([&mut a, &mut b], |[a, b]| {
        has_had_task |= !a.links.writing_connections.is_empty();
        if let Some(message) = unsent.next() {
            a.links.send(b.id, message.clone());
            b.links.send(a.id, message.clone());
        }
        a.events.len() == 24 && b.events.len() == 24
    });
    assert!(has_had_task);
    for node in [&a, &b] {
        assert!(node.list_messages().into_iter().eq(&expected));
        assert_eq!(node.links.get_metrics().failed_connections, 0);
    }
}

#[test]
fn echo_waits_for_the_task_and_is_answered() {
    let cluster = Cluster::new();
    let (mut a, mut b) = start_saturated_pair(&cluster);
    let index = start_task(&mut a, b.id, build_data_message(1, 64 << 10));
    let connection = &mut a.links.connections[index];
    connection.monitor.record_echo_request(false, Instant::now());
    connection.stream.write_echo_request(0).unwrap();
    run_until([&mut a, &mut b], |[a, b]| {
        b.has_message(a.id, 1)
            && a.links.connections[index].monitor.get_pending_echo_time().is_none()
    });
    assert_eq!(a.links.get_metrics().failed_connections, 0);
}

#[test]
fn link_redials_after_its_connection_closed_during_a_task() {
    let cluster = Cluster::new();
    let (mut a, mut b) = start_saturated_pair(&cluster);
    let index = start_task(&mut a, b.id, build_data_message(1, 64 << 10));
    a.links.close_connection(index, Some(ConnectionError::Closed));
    run_until([&mut a, &mut b], |[a, b]| b.has_link_down(a.id));
    let message = build_data_message(2, 64 << 10);
    a.links.send(b.id, message.clone());
    run_until([&mut a, &mut b], |[a, b]| b.has_message(a.id, 2));
    assert_eq!(b.list_messages().last(), Some(&&message));
}
