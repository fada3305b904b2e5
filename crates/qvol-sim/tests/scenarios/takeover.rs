//! Changes of the controller.

use std::collections::BTreeSet;

use qvol_core::Epoch;

use crate::{cluster::*, writer_role::hand_over};

fn list_epochs(cluster: &Cluster, rule: RuleId) -> BTreeSet<Epoch> {
    let addresses =
        cluster.get_matches(rule).iter().filter_map(|envelope| match envelope.message {
            Message::ToReplica(address, _) => Some(address),
            _ => None,
        });
    addresses.map(|address| address.epoch).collect()
}

/// Moves the controller between `nodes` often enough for the epoch history to be pruned.
fn alternate_controller(cluster: &mut Cluster, nodes: [NodeIndex; 2]) {
    for node in nodes.repeat(10) {
        let client = cluster.attach_writer(node);
        cluster.remove_client(client);
    }
}

/// Leaves a write to X in the tail of A alone, and ends its client.
fn store_write_only_on_a(cluster: &mut Cluster, client: ClientIndex) -> (RequestIndex, RuleId) {
    let appends = cluster.intercept(Action::Drop, ANY, &[B, C], match_request!(Append { .. }));
    let write = cluster.start_write(client, X);
    cluster.run_for(from_millis(10));
    assert_eq!(cluster.get_tail(cluster.get_member(A)).len(), 1);
    cluster.remove_client(client);
    (write, appends)
}

#[test]
fn an_entry_below_the_pruned_history_is_never_applied() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        let (write, appends) = store_write_only_on_a(cluster, client);
        let index = cluster.get_tail(cluster.get_member(A))[0].index;
        cluster.cut_power(A);
        cluster.remove_rules(&[appends]);
        hand_over(cluster);
        alternate_controller(cluster, [B, C]);
        assert_eq!(cluster.get_config(VOLUME).epoch_history.get_epoch(index), None);

        cluster.start_node(A);
        cluster.wait_until_healthy(VOLUME);
        assert!(!cluster.is_applied(write));
        assert_eq!(cluster.read_via(A, X), 0);
    });
}

#[test]
fn the_history_keeps_an_entry_that_a_quorum_still_needs() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        cluster.block_resync(ANY);
        let value = cluster.write_without(&[C], client, X);
        assert_eq!(cluster.get_tail(cluster.get_member(B)).len(), 1);
        cluster.cut_power(B);
        cluster.remove_client(client);
        alternate_controller(cluster, [C, A]);

        assert!(cluster.is_stale(C));
        cluster.cut_power(A);
        cluster.start_node(B);
        assert_eq!(cluster.read_via(C, X), value);
    });
}

#[test]
fn a_promise_stops_the_old_controller_before_the_new_config_arrives() {
    run_scenario(|cluster| {
        let configs = cluster.intercept(Action::Hold, &[E], ANY, match_request!(Configure(_)));
        cluster.set_preferred_controller(F, E);
        let client = cluster.connect(F);
        let first = cluster.start_write(client, X);
        cluster.wait_for_match(configs);
        let second = cluster.start_write(client, Y);
        cluster.check_blocked(second, from_millis(100));
        assert!(cluster.get_counters(B).stale_entries_rejected > 0);

        cluster.remove_rules(&[configs]);
        let values = [first, second].map(|write| cluster.finish_write(write));
        assert_eq!([X, Y].map(|block| cluster.read(client, block)), values);
    });
}

#[test]
fn a_node_that_takes_over_again_on_old_pre_votes_uses_a_new_epoch() {
    run_scenario(|cluster| {
        let invitations = cluster.intercept(Action::Duplicate, &[F], &[E], |message| {
            matches!(message, Message::TakeOver(_))
        });
        let grants = cluster.intercept(Action::Duplicate, ANY, &[E], match_reply!(PreVote { .. }));
        let client = cluster.attach_remote_writer();
        let old_epoch = cluster.get_config(VOLUME).version.epoch;
        let pre_votes = cluster.intercept(Action::Drop, ANY, ANY, match_request!(PreVote { .. }));
        let (write, appends) = store_write_only_on_a(cluster, client);
        cluster.crash(F);
        cluster.partition(&[E], &[A]);
        let isolation = cluster.partition(&[E], &[B, C]);
        cluster.run_for(from_millis(7000));
        assert!(cluster.get_host_status(E).volumes.is_empty(), "the controller has resigned");

        cluster.remove_rules(&[isolation[0], isolation[1], appends, invitations]);
        let prepares = cluster.intercept(Action::Watch, &[E], ANY, match_request!(Prepare));
        cluster.run_for(from_millis(1));
        cluster.remove_rules(&[grants]);
        cluster.wait_for_match(prepares);
        cluster.run_for(from_millis(100));
        cluster.remove_rules(&[pre_votes]);
        hand_over(cluster);
        cluster.attach_writer(E);
        assert!(list_epochs(cluster, prepares).iter().all(|epoch| *epoch > old_epoch));
        assert!(!cluster.is_applied(write));
    });
}

#[test]
fn the_higher_epoch_wins_over_the_higher_generation() {
    run_scenario(|cluster| {
        // Each takeover that only A stores raises the generation there.
        let configs = cluster.intercept(Action::Drop, &[A], ANY, match_request!(Configure(_)));
        let pre_votes =
            cluster.intercept(Action::Drop, &[B, C], ANY, match_request!(PreVote { .. }));
        for _ in 0..8 {
            cluster.restart(A);
            cluster.run_for(from_millis(2000));
        }
        let old_version = cluster.get_adopted_config(cluster.get_member(A)).unwrap().version;
        cluster.crash(A);
        cluster.remove_rules(&[configs, pre_votes]);

        let client = cluster.attach_writer(B);
        let value = cluster.write(client, X);
        cluster.cut_power(B);
        let version = cluster.get_config(VOLUME).version;
        assert!(version.epoch > old_version.epoch && version.generation < old_version.generation);
        cluster.start_node(A);
        assert_eq!(cluster.read_via(C, X), value);
    });
}

#[test]
fn removed_members_that_return_are_no_quorum() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        cluster.write(client, X);
        for (from, to, voters) in [(C, D, [A, B, D]), (B, E, [A, D, E])] {
            cluster.cut_power(from);
            cluster.start_move(from, to);
            cluster.wait_for_voters(&voters);
            cluster.run_for(from_millis(100));
        }
        let value = cluster.write(client, X);
        [A, D, E].into_iter().for_each(|node| cluster.cut_power(node));
        [B, C].into_iter().for_each(|node| cluster.start_node(node));

        let grants = cluster.intercept(
            Action::Watch,
            ANY,
            ANY,
            match_reply!(PreVote { is_granted: true, .. }),
        );
        let reader = cluster.add_client(C, VOLUME);
        let read = cluster.start_read(reader, X);
        cluster.check_blocked(read, TIMEOUT);
        assert!(!cluster.get_matches(grants).is_empty());
        cluster.restore_all();
        assert_eq!(cluster.finish_read(read), value);
    });
}

#[test]
fn a_recovered_entry_is_invisible_until_a_quorum_has_stored_it() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        let (write, appends) = store_write_only_on_a(cluster, client);
        let pre_votes =
            cluster.intercept(Action::Drop, &[B, C], ANY, match_request!(PreVote { .. }));
        let epoch_count = cluster.count_epochs(VOLUME);
        cluster.restart(A);
        cluster.run_until(TIMEOUT, |world| world.count_epochs(VOLUME) > epoch_count);

        let reader = cluster.add_client(F, VOLUME);
        let read = cluster.start_read(reader, X);
        cluster.check_blocked(read, from_millis(3000));
        cluster.cut_power(A);
        cluster.remove_rules(&[appends, pre_votes]);
        assert_eq!(cluster.finish_read(read), 0);
        assert!(!cluster.is_applied(write));
    });
}

#[test]
fn a_takeover_recovers_no_entry_that_an_earlier_one_cut_off() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        let (write, appends) = store_write_only_on_a(cluster, client);
        cluster.cut_power(A);
        cluster.remove_rules(&[appends]);
        assert_eq!(cluster.read_via(F, X), 0);

        let controller = cluster.get_controller(VOLUME);
        let epoch_count = cluster.count_epochs(VOLUME);
        cluster.cut_power(controller);
        cluster.start_node(A);
        assert_eq!(cluster.read_via(F, X), 0);
        assert_eq!(cluster.count_epochs(VOLUME), epoch_count + 1);
        assert!(!cluster.is_applied(write));
    });
}

#[test]
fn a_controller_that_hears_a_quorum_but_cannot_commit_is_replaced() {
    run_scenario(|cluster| {
        let client = cluster.attach_remote_writer();
        cluster.partition(&[E], &[C]);
        cluster.set_disk_stalled(A, true);
        let reports = cluster.intercept(Action::Watch, &[A], &[E], match_reply!(Report(_)));
        assert!(cluster.time_write(client, X) < from_millis(3000));
        assert!(cluster.get_matches(reports).len() >= 4);
        assert_ne!(cluster.get_controller(VOLUME), E);
    });
}

#[test]
fn a_writer_that_cannot_reach_the_controller_is_served() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(F);
        let [to_controller, _] = cluster.partition(&[F, C], &[A]);
        assert!(cluster.time_write(client, X) < from_millis(2000));
        assert!(cluster.get_matches(to_controller).iter().any(|envelope| envelope.from == F));
    });
}

#[test]
fn a_reader_that_cannot_reach_the_controller_does_not_move_it() {
    run_scenario(|cluster| {
        let writer = cluster.attach_writer(A);
        let value = cluster.write(writer, X);
        let reader = cluster.connect(F);
        let epoch_count = cluster.count_epochs(VOLUME);
        cluster.partition(&[F, C], &[A]);
        assert_eq!(cluster.read(reader, X), value);
        cluster.run_for(TIMEOUT);
        assert_eq!(cluster.count_epochs(VOLUME), epoch_count);
    });
}

#[test]
fn candidates_do_not_preempt_each_other_while_syncs_are_slow() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(F);
        let prepares = cluster.intercept(Action::Watch, ANY, ANY, match_request!(Prepare));
        for node in [A, B, C] {
            cluster.cut_power(node);
            cluster.set_disk_conditions(
                node,
                DiskConditions { latency: from_millis(600), ..Default::default() },
            );
            cluster.start_node(node);
        }
        cluster.write(client, X);
        let epoch_count = list_epochs(cluster, prepares).len();
        assert!(epoch_count <= 3, "{epoch_count} epochs");
        assert!(
            cluster.get_matches(prepares).len() > 2 * epoch_count,
            "a prepare was retransmitted"
        );
    });
}

#[test]
fn the_controller_prepares_above_the_promise_of_a_failed_candidate() {
    run_scenario(|cluster| {
        let prepares = cluster.intercept(Action::Drop, &[E], &[A, B], match_request!(Prepare));
        let refusals = cluster.intercept(Action::Watch, &[C], &[A], match_reply!(Refused { .. }));
        cluster.set_preferred_controller(F, E);
        let client = cluster.attach_writer(F);
        cluster.wait_for_match(prepares);
        cluster.run_for(from_millis(10));
        cluster.cut_power(E);
        cluster.wait_for_match(refusals);

        cluster.run_for(from_millis(2000));
        assert_eq!(cluster.get_controller(VOLUME), A);
        cluster.cut_power(B);
        assert!(cluster.time_write(client, X) < from_millis(100));
    });
}

#[test]
fn a_replica_votes_promptly_after_a_long_disk_stall() {
    run_scenario(|cluster| {
        // Each copy of the successor's config waits for the disk of B.
        let configs = cluster.intercept(
            Action::Duplicate,
            ANY,
            &[B],
            match_request!(Configure(config) if config.version.epoch.number > 1),
        );
        cluster.intercept(Action::Drop, &[E], &[B], match_request!(Lease(_)));
        cluster.set_disk_stalled(B, true);
        let client = cluster.attach_remote_writer();
        cluster.wait_for_match(configs);
        cluster.remove_rules(&[configs]);
        cluster.run_for(from_millis(20_000));

        cluster.cut_power(E);
        cluster.cut_power(A);
        cluster.set_disk_stalled(B, false);
        assert!(cluster.time_write(client, X) < from_millis(5000));
    });
}

#[test]
fn a_handshake_waits_for_the_committed_size() {
    run_scenario(|cluster| {
        let size_bytes = cluster.get_config(VOLUME).size_bytes * 2;
        cluster.partition(&[C], ANY);
        cluster.call_volume(A, VOLUME, VolumeCall::Resize { size_bytes }).unwrap();
        let client = cluster.add_client(C, VOLUME);
        cluster.run_for(TIMEOUT);
        cluster.restore_all();
        cluster.run_until(TIMEOUT, |world| world.is_connected(client));
        assert_eq!(cluster.get_size(client), Some(size_bytes));
    });
}

#[test]
fn a_removed_replica_does_not_hide_its_successor_on_the_same_host() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(E);
        let value = cluster.write(client, X);
        // A never hears that it was removed. D hears nothing after it has replaced A.
        cluster
            .intercept(Action::Drop, ANY, &[A], |message| matches!(message, Message::Location(_)));
        let pre_votes = cluster.intercept(Action::Drop, &[A], ANY, match_request!(PreVote { .. }));
        cluster.start_move(A, D);
        cluster.wait_for_voters(&[B, C, D]);
        cluster.run_for(from_millis(3000));
        cluster.cut_power(D);
        cluster.start_move(C, A);
        cluster.wait_for_voters(&[B, D, A]);
        cluster.run_for(from_millis(100));
        assert_eq!(cluster.list_replicas(VOLUME, A).len(), 2);

        [B, C, E].into_iter().for_each(|node| cluster.cut_power(node));
        cluster.remove_rules(&[pre_votes]);
        cluster.start_node(D);
        assert_eq!(cluster.read_via(F, X), value);
    });
}

#[test]
fn a_restarted_host_keeps_a_controller_that_it_gained_by_failover_for_10_s() {
    for (is_restarted, expected_millis) in [(false, 2000..5000), (true, 10_000..11_000)] {
        run_scenario(|cluster| {
            let client = cluster.attach_remote_writer();
            cluster.cut_power(E);
            if is_restarted {
                [A, B, C].into_iter().for_each(|node| cluster.restart(node));
            }
            let start_time = cluster.get_time();
            cluster.write(client, X);
            cluster.start_node(E);
            cluster.run_until(TIMEOUT * 2, |world| world.get_controller(VOLUME) == E);
            let return_millis = (cluster.get_time() - start_time).as_millis();
            assert!(expected_millis.contains(&return_millis), "{return_millis} ms");
        });
    }
}

#[test]
fn late_duplicates_of_a_dead_controllers_leases_do_not_delay_the_takeover() {
    run_scenario(|cluster| {
        cluster.attach_writer(A);
        // A client on another node keeps the volume from becoming idle.
        cluster.connect(F);
        let rule = cluster.intercept(Action::Duplicate, &[A], &[B, C], match_request!(Lease(_)));
        cluster.run_for(from_millis(600));
        assert!(!cluster.get_matches(rule).is_empty());
        cluster.cut_power(A);
        cluster.run_for(from_millis(700));
        cluster.remove_rules(&[rule]);
        cluster.run_until(from_millis(800), |world| world.get_controller(VOLUME) != A);
    });
}

#[test]
fn a_candidate_that_hears_a_stale_voter_first_still_asks_its_own_replica() {
    run_scenario(|cluster| {
        cluster.attach_writer(A);
        cluster.crash(C);
        cluster.start_move(B, D);
        cluster.run_until(TIMEOUT, |world| {
            let config = world.get_config(VOLUME);
            !config.is_joint() && config.voters.iter().any(|it| it.node == world.get_node_id(D))
        });
        cluster.run_for(from_millis(100));
        // Rules do not apply between a gateway and its shard, but this loss does.
        cluster.link_conditions.loss_percent = 50;
        cluster.cut_power(A);
        cluster.cut_power(B);
        // C's config lacks D.
        cluster.start_node(C);
        cluster.run_for(from_millis(4000));
        cluster.link_conditions.loss_percent = 0;
        cluster.run_until(TIMEOUT, |world| world.get_controller(VOLUME) != A);
    });
}

#[test]
fn a_voter_that_missed_the_activation_completes_a_majority() {
    run_scenario(|cluster| {
        let volume =
            cluster.create_volumes_with_fault(16 * 4096, &[vec![A, B, C]], |it| it.crash(C))[0];
        let client = cluster.add_client(A, volume);
        let value = cluster.write(client, X);
        cluster.cut_power(B);
        cluster.run_for(TIMEOUT);
        cluster.start_node(C);
        assert!(cluster.time_write(client, Y) < from_millis(5000));
        assert_eq!(cluster.read(client, X), value);
        cluster.restore_all();
        cluster.check_replicas_are_identical(volume);
    });
}

/// The replica on C hears no controller, as a removed one does. So C asks for pre-votes in vain.
#[test]
fn a_node_whose_own_election_is_refused_accepts_an_invitation() {
    run_scenario(|cluster| {
        cluster.intercept(Action::Drop, &[A], &[C], |it| matches!(it, Message::ToReplica(..)));
        let pre_votes = cluster.intercept(Action::Watch, &[C], &[B], |it| {
            matches!(it, Message::ToReplica(_, ReplicaRequest::PreVote { handover_from: None, .. }))
        });
        cluster.run_until(from_millis(60_000), |world| !world.get_matches(pre_votes).is_empty());
        let client = cluster.connect(C);
        cluster.write(client, X);
        cluster.run_until(from_millis(500), |world| world.get_controller(VOLUME) == C);
        cluster.write(client, X);
    });
}
