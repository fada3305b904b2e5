//! Links that are slower than the clients' demand, so that a request waits longer than any timer.

use std::{cell::Cell, rc::Rc};

use qvol_core::{Channel, ControllerMessage};

use crate::{cluster::*, guests::Guest};

/// Leaves 5 MB/s, so a frontend's window takes 0.8 s.
const SLOWDOWN: u32 = 250;
const REQUEST_BYTES: u64 = 512 << 10;
const REQUEST_COUNT: u64 = 32;

/// Returns a cluster with a full volume, and its writer on F. The controller on E has no replica.
fn start_cluster() -> (Cluster, ClientIndex) {
    let mut options = build_options();
    // A simulated machine has one queue for all connections, so leases wait behind the data too.
    options.settings.failure_timeout = from_millis(2000);
    let mut cluster = Cluster::new(options, REQUEST_COUNT * REQUEST_BYTES);
    let client = cluster.attach_remote_writer();
    transfer_volume(&mut cluster, client, Access::Write, 1);
    cluster.wait_until_healthy(VOLUME);
    (cluster, client)
}

fn transfer_volume(cluster: &mut Cluster, client: ClientIndex, access: Access, depth: usize) {
    let epoch_count = cluster.count_epochs(VOLUME);
    for index in 0..REQUEST_COUNT {
        let sector_count = REQUEST_BYTES / 512;
        cluster.submit(client, access, index * sector_count..(index + 1) * sector_count);
        cluster.run_until(TIMEOUT, |world| world.get_pending_count(client) < depth);
    }
    cluster.stop_workload(client);
    cluster.check_no_request_failed();
    assert_eq!(cluster.count_epochs(VOLUME), epoch_count);
}

/// Counts the bytes of the messages that pass `filter` from now on, in multiples of the volume's size.
fn count_traffic(cluster: &mut Cluster, filter: fn(&Message) -> bool) -> Rc<Cell<f64>> {
    let traffic = Rc::new(Cell::new(0.0));
    let counter = traffic.clone();
    cluster.intercept(Action::Watch, ANY, ANY, move |message| {
        let bytes = if filter(message) { message.estimate_bytes() } else { 0 };
        counter.set(counter.get() + bytes as f64 / (REQUEST_COUNT * REQUEST_BYTES) as f64);
        false
    });
    traffic
}

#[test]
fn a_slow_link_does_not_multiply_the_data_of_reads() {
    for (slow_node, depth) in [(E, 1), (E, 32), (F, 1), (F, 32)] {
        let (mut cluster, client) = start_cluster();
        let from_replicas = count_traffic(&mut cluster, match_reply!(QueryResult { .. }));
        let to_frontend = count_traffic(&mut cluster, |message| {
            matches!(message, Message::ToFrontend(_, ControllerMessage::Reply { .. }))
        });
        cluster.set_receive_slowdown(slow_node, SLOWDOWN);
        transfer_volume(&mut cluster, client, Access::Read, depth);
        let traffic = (from_replicas.get(), to_frontend.get());
        assert!(traffic.0 < 1.3 && traffic.1 < 1.01, "n{slow_node}, depth {depth}: {traffic:?}");
    }
}

#[test]
fn a_write_that_waits_in_a_queue_is_sent_once() {
    let (mut cluster, client) = start_cluster();
    let traffic =
        count_traffic(&mut cluster, |message| matches!(message, Message::ToController(..)));
    cluster.link_conditions.latency[Channel::Data as usize] = from_millis(300);
    transfer_volume(&mut cluster, client, Access::Write, 32);
    assert!(traffic.get() < 1.01, "{}", traffic.get());
}

#[test]
fn the_limit_on_hedges_does_not_leave_large_reads_on_a_paused_member() {
    for member in [A, B, C] {
        let (mut cluster, client) = start_cluster();
        cluster.set_paused(member, true);
        transfer_volume(&mut cluster, client, Access::Read, 8);
        let stall = cluster.get_longest_stall();
        assert!(stall < from_millis(100), "n{member}: {stall:?}");
    }
}

/// 30 tails of 4 MiB take 2 s at 500 Mbit/s.
#[test]
fn large_tails_cause_no_takeover_loop_when_a_majority_returns() {
    const TAIL_BYTES: u64 = 4 << 20;
    // A tail is sent as recovered entries, and again when the frontend repeats its writes. A controller
    // on B must first receive both, and then hands over to A.
    for (first_candidate, max_factor, max_epoch_count) in [(A, 2.5, 2), (B, 6.0, 5)] {
        let options = WorldOptions { host_count: 3, skips_entry_checks: true, ..build_options() };
        let mut cluster = Cluster::new(options, 4096);
        let guests = Guest::start_all(&mut cluster, TAIL_BYTES, &[A; 30]);
        cluster.link_conditions.bytes_per_second = 62_500_000;
        [B, C].into_iter().for_each(|node| cluster.crash(node));
        for guest in &guests {
            cluster.submit(guest.client, Access::Fill, 0..TAIL_BYTES / 512);
        }
        cluster.run_for(from_millis(8000));

        let links = [(A, B), (B, A)]
            .map(|(from, to)| cluster.intercept(Action::Watch, &[from], &[to], |_| true));
        let other = [A + B - first_candidate];
        let rule = cluster.intercept(Action::Drop, &other, ANY, match_request!(PreVote { .. }));
        let is_finished =
            |world: &World| guests.iter().all(|guest| world.get_pending_count(guest.client) == 0);
        cluster.start_node(B);
        cluster.run_for(from_millis(1200));
        cluster.remove_rules(&[rule]);
        cluster.run_until(TIMEOUT - from_millis(1200), is_finished);
        cluster.check_no_request_failed();
        let epoch_count = guests.iter().map(|guest| cluster.count_epochs(guest.volume)).max();
        assert!(epoch_count <= Some(max_epoch_count), "n{first_candidate} first: {epoch_count:?}");
        let envelopes = links.iter().flat_map(|rule| cluster.get_matches(*rule));
        let sent_bytes: usize = envelopes.map(|envelope| envelope.message.estimate_bytes()).sum();
        let factor = sent_bytes as f64 / (guests.len() as u64 * TAIL_BYTES) as f64;
        println!("{factor} at {:?}", cluster.get_time());
        assert!(
            factor < max_factor,
            "n{first_candidate} first: the tails were sent {factor} times"
        );
    }
}
