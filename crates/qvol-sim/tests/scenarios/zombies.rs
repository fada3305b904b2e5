//! A controller that is paused for 20 s with requests in flight, and then resumes.

use std::time::Duration;

use crate::{cluster::*, writer_role::hand_over};

const PAUSE: Duration = from_millis(20_000);

struct Zombie {
    /// To X, whose entry is still in the network, and to Y, which is unread in a socket.
    writes: [RequestIndex; 2],
    appends: RuleId,
    /// What the other hosts send it. It arrives after the zombie has acted on its old requests.
    inbound_traffic: RuleId,
}

fn pause_controller_on_a(cluster: &mut Cluster, client: ClientIndex) -> Zombie {
    let appends = cluster.intercept(Action::Hold, &[A], ANY, match_request!(Append { .. }));
    let in_flight = cluster.start_write(client, X);
    cluster.wait_for_match(appends);
    cluster.set_paused(A, true);
    let inbound_traffic = cluster.cut_one_way(Action::Hold, &[B, C, D, E], &[A]);
    Zombie { writes: [in_flight, cluster.start_write(client, Y)], appends, inbound_traffic }
}

fn resume_zombie(cluster: &mut Cluster, zombie: &Zombie) {
    cluster.remove_rules(&[zombie.appends]);
    cluster.set_paused(A, false);
    cluster.run_for(from_millis(200));
    cluster.remove_rules(&[zombie.inbound_traffic]);
    cluster.run_for(from_millis(2000));
    for node in [B, C] {
        assert!(
            cluster.get_counters(node).stale_entries_rejected >= 2,
            "both stale writes reached n{node}"
        );
    }
}

#[test]
fn a_zombie_does_not_overwrite_its_successor_or_serve_a_stale_read() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(F);
        cluster.write(client, Z);
        let reader = cluster.connect(A);
        let zombie = pause_controller_on_a(cluster, client);
        for write in zombie.writes {
            cluster.finish_write(write);
        }
        assert!(cluster.get_longest_stall() < from_millis(2000));
        let values = [X, Y, Z].map(|block| cluster.write(client, block));
        let reads = [X, Y, Z].map(|block| cluster.start_read(reader, block));
        cluster.run_for(PAUSE);

        resume_zombie(cluster, &zombie);
        assert_eq!(reads.map(|read| cluster.finish_read(read)), values);
        assert_eq!([X, Y, Z].map(|block| cluster.read(client, block)), values);
    });
}

#[test]
fn a_client_that_stays_on_the_zombie_continues() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        let zombie = pause_controller_on_a(cluster, client);
        cluster.run_for(PAUSE);
        assert_ne!(cluster.get_controller(VOLUME), A);

        resume_zombie(cluster, &zombie);
        let values = zombie.writes.map(|write| cluster.finish_write(write));
        assert_eq!([X, Y].map(|block| cluster.read_via(B, block)), values);
        cluster.wait_for_controller(A);
    });
}

/// Returns the superseded client, its successor on B, and what that wrote to X and Y.
fn supersede_client_on_a(cluster: &mut Cluster) -> (ClientIndex, ClientIndex, [Value; 2]) {
    let old_client = cluster.attach_writer(A);
    let zombie = pause_controller_on_a(cluster, old_client);
    hand_over(cluster);
    let client = cluster.attach_writer(B);
    let values = [X, Y].map(|block| cluster.write(client, block));
    cluster.run_for(PAUSE);

    resume_zombie(cluster, &zombie);
    for write in zombie.writes {
        assert_eq!(cluster.wait_for_outcome(write), Outcome::Failed(IoError::NotWriter));
        assert!(!cluster.is_applied(write));
    }
    (old_client, client, values)
}

#[test]
fn a_client_that_was_replaced_elsewhere_gets_errors_on_the_zombie() {
    run_scenario(|cluster| {
        let (old_client, client, values) = supersede_client_on_a(cluster);
        let write = cluster.start_write(old_client, X);
        assert_eq!(cluster.wait_for_outcome(write), Outcome::Failed(IoError::NotWriter));
        assert_eq!([X, Y].map(|block| cluster.read(client, block)), values);
    });
}

#[test]
fn a_reader_on_the_frontend_of_a_displaced_writer_continues() {
    run_scenario(|cluster| {
        cluster.attach_writer(A);
        let reader = cluster.connect(A);
        let isolation = cluster.partition(&[A], ANY);
        let pending_read = cluster.start_read(reader, Y);
        hand_over(cluster);
        let client = cluster.attach_writer(B);
        let value = cluster.write(client, X);

        cluster.remove_rules(&isolation);
        cluster.finish_read(pending_read);
        cluster.run_for(from_millis(2000));
        assert_eq!(cluster.read(reader, X), value);
    });
}

#[test]
fn a_superseded_client_that_reconnects_and_resends_stays_fenced() {
    run_scenario(|cluster| {
        let (old_client, client, values) = supersede_client_on_a(cluster);
        cluster.remove_client(client);
        [A, B, C].into_iter().for_each(|node| cluster.restart(node));
        for node in [A, B, F] {
            cluster.reconnect_client(old_client, node);
            let write = cluster.start_write(old_client, X);
            assert_eq!(cluster.wait_for_outcome(write), Outcome::Failed(IoError::NotWriter));
        }
        assert_eq!([X, Y].map(|block| cluster.read_via(C, block)), values);
    });
}

#[test]
fn a_client_that_moves_off_the_zombie_is_not_overwritten_by_its_own_old_writes() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        let zombie = pause_controller_on_a(cluster, client);
        cluster.reconnect_client(client, B);
        cluster.run_until(TIMEOUT, |world| world.get_pending_count(client) == 0);
        let values = [X, Y].map(|block| cluster.write(client, block));
        cluster.run_for(PAUSE);

        cluster.remove_rules(&[zombie.appends]);
        cluster.set_paused(A, false);
        cluster.remove_rules(&[zombie.inbound_traffic]);
        cluster.run_for(from_millis(5000));
        assert!(cluster.get_counters(C).stale_entries_rejected > 0);
        assert!(!zombie.writes.iter().any(|write| cluster.is_applied(*write)));
        assert_eq!([X, Y].map(|block| cluster.read(client, block)), values);
    });
}

#[test]
fn a_delayed_write_of_a_displaced_frontend_is_rejected_under_the_same_epoch() {
    run_scenario(|cluster| {
        let old_client = cluster.attach_writer(F);
        let traffic = cluster.cut_one_way(Action::Hold, &[F], ANY);
        for _ in 0..8 {
            cluster.start_write(old_client, Y);
        }
        let write = cluster.start_write(old_client, X);
        let epoch_count = cluster.count_epochs(VOLUME);
        hand_over(cluster);
        let client = cluster.connect(A);
        let value = cluster.write(client, X);

        cluster.remove_rules(&[traffic]);
        assert_eq!(cluster.wait_for_outcome(write), Outcome::Failed(IoError::NotWriter));
        assert_eq!(cluster.read(client, X), value);
        assert!(cluster.get_counters(A).stale_requests_rejected > 0);
        assert_eq!(cluster.count_epochs(VOLUME), epoch_count);
    });
}

#[test]
fn a_confirmation_that_was_requested_before_a_read_does_not_count_for_it() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(F);
        let reader = cluster.connect(A);
        let confirmations =
            cluster.intercept(Action::Hold, ANY, &[A], match_reply!(Confirmed { .. }));
        cluster.start_read(reader, Y);
        cluster.wait_for_match(confirmations);
        let isolation = cluster.partition(&[A], ANY);
        let value = cluster.write(client, X);

        let read = cluster.start_read(reader, X);
        cluster.run_for(from_millis(10));
        assert_eq!(cluster.get_host_status(A).volumes.len(), 1, "A still runs its controller");
        cluster.remove_rules(&[confirmations]);
        cluster.check_blocked(read, from_millis(100));
        cluster.remove_rules(&isolation);
        assert_eq!(cluster.finish_read(read), value);
    });
}
