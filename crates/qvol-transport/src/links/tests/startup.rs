//! Which host of a pair dials while a fleet starts.

use super::*;
use crate::links::dial::{DATA_LINK_DELAY, MIN_HANDSHAKE_BACKLOG, STARTUP_DURATION};

/// A host whose peers accept TCP and never answer. Its clock moves only when a test says so.
struct StartingHost {
    links: Links,
    listener: (TcpListener, String),
    _cluster: Cluster,
}

impl StartingHost {
    /// Starts `handshake_count` handshakes a second before the end of [`STARTUP_DURATION`].
    fn new(handshake_count: usize) -> Self {
        let cluster = Cluster::new();
        let mut links = cluster.start_host("a").links;
        links.flush(links.start_time + STARTUP_DURATION - Duration::from_secs(1));
        let mut host = Self { links, listener: bind_port(), _cluster: cluster };
        for offset in (10..).take(handshake_count) {
            assert!(host.send_and_check_dial(offset, build_control_message(0)));
        }
        host
    }

    /// Sends `message` to the host whose id is `id_offset` above ours. Returns whether that dialed.
    fn send_and_check_dial(&mut self, id_offset: i64, message: Message) -> bool {
        let peer = NodeId(self.links.id.0.strict_add_signed(id_offset));
        let old_count = self.links.connections.len();
        self.links.set_addresses([(peer, self.listener.1.as_str())]);
        self.links.send(peer, message);
        self.links.flush(self.links.now);
        self.links.connections.len() > old_count
    }
}

#[test]
fn backlog_leaves_control_links_to_the_lower_id_until_the_startup_ends() {
    let mut host = StartingHost::new(MIN_HANDSHAKE_BACKLOG);
    assert!(host.send_and_check_dial(1, build_control_message(0)));
    assert!(host.send_and_check_dial(-1, build_data_message(0, 10)));
    assert!(!host.send_and_check_dial(-1, build_control_message(0)));

    let (links, old_count) = (&mut host.links, MIN_HANDSHAKE_BACKLOG + 2);
    while links.connections.len() == old_count {
        links.flush(links.get_deadline());
    }
    assert_eq!(links.connections.len(), old_count + 1);
    let delay = links.now.checked_duration_since(links.start_time + STARTUP_DURATION);
    assert!(delay.is_some_and(|delay| delay <= BACKLOG_MAINTENANCE_INTERVAL), "{delay:?}");
}

#[test]
fn host_without_a_backlog_dials_a_lower_id_at_once() {
    let mut host = StartingHost::new(MIN_HANDSHAKE_BACKLOG - 1);
    assert!(host.send_and_check_dial(-1, build_control_message(0)));
}

#[test]
fn only_the_newest_heartbeat_waits_for_a_handshake() {
    let build_heartbeat = |host_digest| {
        Message::Heartbeat(Box::new(qvol_core::Heartbeat {
            disks: Vec::new(),
            introduction: None,
            host_digest,
            load: Default::default(),
            is_to_peer: true,
            may_skip_next: false,
            is_mass_outage: false,
        }))
    };
    let cluster = Cluster::new();
    let (mut a, mut b) = (cluster.start_host("a"), cluster.start_host("b"));
    a.learn_address(&b);
    let messages = [build_heartbeat(1), build_control_message(7), build_heartbeat(2)];
    messages.iter().for_each(|message| a.links.send(b.id, message.clone()));
    run_until([&mut a, &mut b], |[_, b]| b.list_messages().contains(&&messages[1]));
    assert_eq!(b.list_messages(), [&messages[2], &messages[1]]);
}

/// Returns two overloaded hosts that have just started, and have only their control link.
fn start_overloaded_pair(cluster: &Cluster) -> (TestNode, TestNode) {
    let (mut a, mut b) = (cluster.start_host("a"), cluster.start_host("b"));
    a.learn_address(&b);
    b.learn_address(&a);
    a.links.send(b.id, build_control_message(0));
    run_until([&mut a, &mut b], |[a, b]| b.has_message(a.id, 0));
    a.links.set_overloaded(true);
    b.links.set_overloaded(true);
    (a, b)
}

#[test]
fn overloaded_start_dials_a_data_link_only_for_a_large_message() {
    let cluster = Cluster::new();
    let (mut a, mut b) = start_overloaded_pair(&cluster);
    deliver(&mut a, &mut b, 1);
    deliver(&mut b, &mut a, 2);
    assert_eq!([a.get_connection_count(), b.get_connection_count()], [1, 1]);
    a.links.send(b.id, build_data_message(3, 1 << 20));
    run_until([&mut a, &mut b], |[a, b]| b.has_message(a.id, 3));
    assert_eq!([a.get_connection_count(), b.get_connection_count()], [2, 2]);
}

#[test]
fn overloaded_host_dials_a_data_link_after_its_start() {
    let cluster = Cluster::new();
    let (mut a, mut b) = start_overloaded_pair(&cluster);
    a.links.start_time -= DATA_LINK_DELAY;
    deliver(&mut a, &mut b, 1);
    assert_eq!([a.get_connection_count(), b.get_connection_count()], [2, 2]);
}

#[test]
fn broken_control_link_reports_the_data_link_whose_messages_it_carried() {
    let cluster = Cluster::new();
    let (mut a, mut b) = start_overloaded_pair(&cluster);
    deliver(&mut a, &mut b, 1);
    let down = LinkEvent::Down { peer: b.id.into(), channel: Channel::Data };
    drop(b);
    run_until([&mut a], |[a]| a.events.contains(&down));
}
