//! Changes of the voters.

use std::time::Duration;

use qvol_core::{CallError, HostCall, Reply, Settings};

use crate::cluster::*;

/// Starts to replace C with D, and holds back D's report that its resync has finished.
fn hold_complete_learner(cluster: &mut Cluster) -> RuleId {
    let reports = cluster.intercept(
        Action::Hold,
        &[D],
        ANY,
        match_reply!(Report(report) if report.complete_index > 0),
    );
    cluster.start_move(C, D);
    cluster.wait_for_match(reports);
    reports
}

/// Starts to replace C with D, and keeps the change in its joint step.
fn hold_joint_step(cluster: &mut Cluster) {
    let is_durably_complete = match_reply!(Report(report) if report.durable_complete_index > 0);
    cluster.intercept(Action::Drop, &[D], ANY, is_durably_complete);
    cluster.start_move(C, D);
    wait_until_joint(cluster);
}

/// Completes each move `(from, to, resulting voters)` in turn.
pub fn run_moves(cluster: &mut Cluster, moves: &[(NodeIndex, NodeIndex, [NodeIndex; 3])]) {
    for (from, to, voters) in moves {
        cluster.start_move(*from, *to);
        cluster.wait_for_voters(voters);
        cluster.run_for(from_millis(100));
    }
}

fn wait_until_joint(cluster: &mut Cluster) {
    cluster.run_until(TIMEOUT, |world| world.get_config(VOLUME).is_joint());
}

#[test]
fn a_learner_that_is_complete_only_in_memory_does_not_replace_a_voter() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(E);
        cluster.block_resync(&[B]);
        let value = cluster.write_without(&[B], client, X);
        let chunks = cluster.intercept(Action::Hold, ANY, &[D], match_reply!(QueryResult { .. }));
        cluster.start_move(C, D);
        cluster.wait_for_match(chunks);
        cluster.set_disk_stalled(D, true);
        cluster.remove_rules(&[chunks]);

        wait_until_joint(cluster);
        cluster.run_for(from_millis(400));
        assert_eq!(cluster.get_counters(D).resyncs_completed, 1);
        assert_eq!(cluster.list_voters(), [A, B, C]);
        cluster.cut_power(D);
        cluster.cut_power(A);
        cluster.restore_node(D);
        assert_eq!(cluster.read(client, X), value);
    });
}

#[test]
fn a_successor_leaves_joint_only_past_its_cut() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(E);
        let reports = hold_complete_learner(cluster);
        cluster.block_resync(&[B]);
        let resync = cluster.block_resync(&[D]);
        let value = cluster.write_without(&[B, D], client, X);
        cluster.write(client, Y);
        cluster.remove_rules(&[reports]);
        wait_until_joint(cluster);

        cluster.remove_client(client);
        cluster.cut_power(E);
        cluster.run_until(TIMEOUT, |world| world.get_controller(VOLUME) != E);
        cluster.run_for(from_millis(1000));
        assert!(cluster.get_config(VOLUME).is_joint() && cluster.is_stale(D));

        cluster.remove_rules(&[resync]);
        cluster.wait_for_voters(&[A, B, D]);
        cluster.cut_power(A);
        cluster.cut_power(C);
        assert_eq!(cluster.read_via(B, X), value);
    });
}

#[test]
fn an_entry_needs_the_quorum_in_force_when_it_commits() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(E);
        let reports = hold_complete_learner(cluster);
        let match_block = |block| match_request!(Append { entry, .. } if entry.operation.get_blocks().start == block);
        let first_entry = cluster.intercept(Action::Hold, ANY, ANY, match_block(X));
        let second_entry = cluster.intercept(Action::Hold, ANY, &[B, D], match_block(Y));
        let acks = cluster.intercept(Action::Watch, &[A, C], ANY, match_reply!(Ack { .. }));
        let [first, second] = [X, Y].map(|block| cluster.start_write(client, block));
        cluster.run_until(TIMEOUT, |world| world.get_matches(acks).len() == 2);

        cluster.remove_rules(&[reports]);
        wait_until_joint(cluster);
        cluster.remove_rules(&[first_entry]);
        cluster.finish_write(first);
        cluster.check_blocked(second, from_millis(100));
        cluster.remove_rules(&[second_entry]);
        cluster.finish_write(second);
    });
}

#[test]
fn a_write_while_joint_needs_a_majority_of_both_sets_of_voters() {
    for missing in [[B, C], [B, D]] {
        run_scenario(|cluster| {
            let client = cluster.attach_writer(E);
            hold_joint_step(cluster);
            let appends =
                cluster.intercept(Action::Hold, ANY, &missing, match_request!(Append { .. }));
            let write = cluster.start_write(client, X);
            cluster.check_blocked(write, from_millis(100));
            assert!(cluster.get_config(VOLUME).is_joint());
            cluster.remove_rules(&[appends]);
            cluster.finish_write(write);
        });
    }
}

#[test]
fn a_delayed_config_from_before_a_replica_joined_does_not_delete_it() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        cluster.write(client, X);
        let old_configs = cluster.intercept(Action::Duplicate, &[A], &[D], |message| {
            matches!(message, Message::Location(location) if location.is_committed && location.config.learners.is_empty())
        });
        cluster.read_via(D, X);
        assert!(!cluster.get_matches(old_configs).is_empty());
        cluster.start_move(C, D);
        cluster.wait_for_voters(&[A, B, D]);

        let member = cluster.get_member(D);
        cluster.remove_rules(&[old_configs]);
        cluster.run_for(from_millis(100));
        assert_eq!(cluster.list_replicas(VOLUME, D), [member]);
    });
}

#[test]
fn a_replica_stays_while_the_config_without_it_is_uncommitted() {
    run_scenario(|cluster| {
        cluster.attach_writer(A);
        let exit = cluster.intercept(Action::Drop, &[A], ANY, match_request!(Configure(config) if config.voters.len() == 3 && config.outgoing_voter.is_none()));
        cluster.start_move(C, D);
        cluster.wait_for_match(exit);
        // No other candidate ends the step, and C has time to ask A whether it is still a member.
        cluster.intercept(Action::Drop, ANY, ANY, match_request!(PreVote { .. }));
        let c_id = cluster.get_node_id(C);
        let locations = cluster.intercept(Action::Watch, &[A], &[C], move |message| {
            matches!(message, Message::Location(location) if location.config.get_members().all(|member| member.node != c_id))
        });
        cluster.wait_for_match(locations);
        cluster.run_for(from_millis(100));
        assert_eq!(cluster.list_replicas(VOLUME, C).len(), 1);
    });
}

#[test]
fn a_delayed_create_does_not_revive_a_wiped_voter() {
    run_scenario(|cluster| {
        let first_config = Box::new((**cluster.list_configs(VOLUME).next().unwrap()).clone());
        let old_replica = cluster.get_member(C).replica;
        let configs = cluster.intercept(Action::Duplicate, ANY, &[C], match_request!(Configure(_)));
        let client = cluster.attach_writer(E);
        cluster.block_resync(&[B]);
        let value = cluster.write_without(&[B], client, X);
        cluster.cut_power(A);
        cluster.wipe_disk(C);
        cluster.start_node(C);

        let create = HostCall::CreateReplica {
            volume: first_config.volume,
            required_bytes: 0,
            is_learner: false,
            image: None,
        };
        assert!(
            matches!(cluster.call_host(C, create), Ok(Reply::Replica(member)) if member.replica != old_replica)
        );
        assert_eq!(
            cluster.call_host(C, HostCall::ActivateVolume(first_config)),
            Err(CallError::NotFound)
        );
        assert!(!cluster.get_matches(configs).is_empty());
        cluster.remove_rules(&[configs]);
        let read = cluster.start_read(client, X);
        cluster.check_blocked(read, from_millis(8000));
        cluster.start_node(A);
        assert_eq!(cluster.finish_read(read), value);
    });
}

#[test]
fn a_joint_config_on_one_replica_blocks_the_old_majority_until_a_member_returns() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        let value = cluster.write(client, X);
        let joint = cluster.intercept(
            Action::Drop,
            &[A],
            ANY,
            match_request!(Configure(config) if config.is_joint()),
        );
        cluster.start_move(C, D);
        cluster.wait_for_match(joint);
        cluster.run_for(from_millis(10));
        cluster.cut_power(B);
        cluster.cut_power(D);
        cluster.remove_rules(&[joint]);

        let write = cluster.start_write(client, Y);
        cluster.check_blocked(write, TIMEOUT);
        cluster.start_node(B);
        cluster.finish_write(write);
        assert_eq!(cluster.read(client, X), value);
    });
}

#[test]
fn an_incomplete_learner_costs_no_availability_and_can_be_aborted() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        let resync = cluster.block_resync(&[D]);
        cluster.start_move(C, D);
        cluster.wait_for_match(resync);
        cluster.run_for(from_millis(2000));
        cluster.cut_power(B);
        cluster.cut_power(D);

        assert!(cluster.time_write(client, X) < from_millis(100));
        assert!(cluster.list_configs(VOLUME).all(|config| !config.is_joint()));
        cluster.call_volume(A, VOLUME, VolumeCall::AbortMove).unwrap();
        assert!(cluster.get_config(VOLUME).learners.is_empty());
    });
}

#[test]
fn an_abort_needs_the_joint_quorum_until_its_config_is_stored() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(E);
        hold_joint_step(cluster);
        cluster.run_for(from_millis(10));

        let exit = cluster.intercept(Action::Hold, &[E], ANY, match_request!(Configure(_)));
        cluster.start_volume_call(E, VOLUME, VolumeCall::AbortMove);
        cluster.wait_for_match(exit);
        let appends = cluster.intercept(Action::Hold, &[E], &[B, D], match_request!(Append { .. }));
        let write = cluster.start_write(client, X);
        cluster.check_blocked(write, from_millis(100));
        cluster.remove_rules(&[exit]);
        cluster.finish_write(write);
        cluster.remove_rules(&[appends]);
        assert_eq!(cluster.list_voters(), [A, B, C]);
    });
}

#[test]
fn a_crash_of_any_node_at_any_step_of_a_move_loses_nothing() {
    for node in [A, B, C, D] {
        for step_count in 1..=3 {
            run_scenario(|cluster| {
                let client = cluster.attach_writer(F);
                cluster.set_workload(client, Some(Workload::default()));
                cluster.run_for(from_millis(200));
                let config_count = cluster.list_configs(VOLUME).count();
                let call = cluster.build_move(C, D);
                cluster.start_volume_call(E, VOLUME, call);
                cluster.run_until(TIMEOUT, |world| {
                    world.list_configs(VOLUME).count() == config_count + step_count
                });
                cluster.cut_power(node);
                cluster.run_for(from_millis(3000));
                cluster.start_node(node);
                cluster.stop_workload(client);
                cluster.wait_for_voters(&[A, B, D]);
                cluster.check_no_request_failed();
            });
        }
    }
}

#[test]
fn a_host_that_stays_down_is_replaced_after_the_delay() {
    let settings = Settings { replace_delay: Duration::from_secs(30), ..Settings::default() };
    run_scenario_with(WorldOptions { settings, ..build_options() }, |cluster| {
        let client = cluster.attach_writer(A);
        cluster.write(client, X);
        cluster.cut_power(C);
        cluster.run_for(from_millis(29_000));
        assert_eq!(cluster.list_voters(), [A, B, C]);
        cluster.run_for(from_millis(5000));
        assert!(!cluster.list_voters().contains(&C));
    });
}

#[test]
fn a_replacement_asks_a_returned_host_before_it_repeats_the_silent_ones() {
    let settings = Settings { replace_delay: Duration::from_secs(5), ..Settings::default() };
    run_scenario_with(WorldOptions { settings, host_count: 8, ..build_options() }, |cluster| {
        let is_allocation = |message: &Message| matches!(message, Message::AllocateReplica { .. });
        let drop_allocations = |host| cluster.intercept(Action::Drop, ANY, &[host], is_allocation);
        let rules = Vec::from_iter((D..8).map(drop_allocations));
        let find_matched =
            |world: &World| rules.iter().copied().find(|rule| !world.get_matches(*rule).is_empty());
        cluster.cut_power(C);
        cluster.run_until(TIMEOUT, |world| find_matched(world).is_some());
        let first_rule = find_matched(cluster).unwrap();
        cluster.run_for(from_millis(4000));
        cluster.remove_rules(&[first_rule]);
        // Five timeouts of 3 s and the pause of 5 s end 16 s from now.
        cluster.run_for(from_millis(18_500));
        assert!(!cluster.list_voters().contains(&C));
    });
}

#[test]
fn a_move_to_a_full_host_is_refused() {
    run_scenario_with(build_options(), |cluster| {
        cluster.attach_writer(E);
        cluster
            .set_disk_conditions(E, DiskConditions { is_full: true, ..DiskConditions::default() });
        let call = cluster.build_move(C, E);
        let result = cluster.call_volume(A, VOLUME, call);
        assert!(
            matches!(&result, Err(CallError::Refused(reason)) if reason.contains("disk space")),
            "{result:?}"
        );
    });
}

#[test]
fn an_attachment_finds_a_volume_that_has_left_every_member_it_can_reach() {
    run_scenario(|cluster| {
        let client = cluster.connect(F);
        let isolation = cluster.partition(&[F], ANY);
        run_moves(cluster, &[(B, D, [A, C, D]), (C, E, [A, D, E])]);
        [A, B, C].into_iter().for_each(|node| cluster.cut_power(node));
        cluster.remove_rules(&isolation);
        assert!(cluster.time_write(client, X) < from_millis(5000));
    });
}

#[test]
fn a_learner_without_a_durable_config_gets_no_vote() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        let configs = cluster.intercept(Action::Hold, &[A], &[D], match_request!(Configure(_)));
        cluster.wipe_disk(B);
        cluster.run_for(from_millis(2000));
        cluster.start_move(C, D);
        cluster.set_disk_stalled(D, true);
        cluster.remove_rules(&[configs]);
        cluster.run_for(from_millis(1000));
        assert_eq!(cluster.get_counters(D).resyncs_completed, 1);

        cluster.cut_power(D);
        cluster.restart(A);
        assert!(cluster.time_write(client, X) < from_millis(5000));
    });
}

#[test]
fn a_move_keeps_the_voter_with_the_only_intact_copy_until_the_block_is_repaired() {
    run_scenario_with(build_options(), |cluster| {
        let client = cluster.attach_writer(C);
        cluster.block_resync(&[B]);
        let value = cluster.write_without(&[B], client, X);
        cluster.write(client, Y);
        cluster.run_for(from_millis(2000));
        let member = cluster.get_member(A);
        cluster.corrupt_block(member, X);

        let reports = cluster.intercept(Action::Drop, ANY, ANY, match_reply!(Corrupt { .. }));
        cluster.start_move(C, D);
        cluster.wait_for_match(reports);
        cluster.run_for(from_millis(2000));
        cluster.remove_rules(&[reports]);
        cluster.wait_for_voters(&[A, B, D]);
        assert_eq!(cluster.read(client, X), value);
    });
}

#[test]
fn a_removed_replica_is_deleted_although_every_host_that_it_knows_was_wiped() {
    for is_deleted in [false, true] {
        let options = WorldOptions { host_count: 6, ..build_options() };
        let mut cluster = Cluster::new(options, 16 * 4096);
        cluster.cut_power(C);
        run_moves(&mut cluster, &[(C, D, [A, B, D]), (B, E, [A, D, E]), (A, F, [D, E, F])]);
        [A, B].into_iter().for_each(|node| cluster.wipe_disk(node));
        cluster.run_for(TIMEOUT);
        if is_deleted {
            crate::commands::delete_volume(&mut cluster, D);
        }
        cluster.restore_all();
        cluster.wait_until_replica_count(VOLUME, if is_deleted { 0 } else { 3 });
    }
}

#[test]
fn a_restarted_frontend_finds_a_volume_that_has_left_every_host_in_its_catalog() {
    run_scenario(|cluster| {
        cluster.cut_power(F);
        run_moves(cluster, &[(B, D, [A, C, D]), (C, E, [A, D, E])]);
        [A, B, C].into_iter().for_each(|node| cluster.cut_power(node));
        cluster.start_node(F);
        let client = cluster.add_client(F, VOLUME);
        let stall = cluster.time_write(client, X);
        assert!(stall < TIMEOUT, "{stall:?}");
    });
}

fn remove_host(cluster: &mut Cluster, via: NodeIndex, host: NodeIndex) {
    let mut policy = qvol_core::ClusterPolicy::default();
    policy.ban_host(cluster.get_node_id(host), 0);
    cluster.call_host(via, HostCall::MergePolicy(policy.into())).unwrap();
}

#[test]
fn the_replica_of_a_removed_host_is_replaced_at_once() {
    run_scenario_with(WorldOptions { host_count: 4, ..build_options() }, |cluster| {
        let client = cluster.attach_writer(A);
        let value = cluster.write(client, X);
        cluster.cut_power(C);
        remove_host(cluster, B, C);
        cluster.wait_for_voters(&[A, B, D]);
        cluster.cut_power(A);
        assert_eq!(cluster.read_via(D, X), value);
    });
}

#[test]
fn a_policy_reaches_a_host_whose_first_pulls_are_lost() {
    let mut cluster = Cluster::new(WorldOptions { host_count: 4, ..build_options() }, 16 * 4096);
    // C then has no other host to ask at random.
    cluster.cut_power(D);
    cluster.run_for(TIMEOUT);
    let is_reply = |message: &Message| matches!(message, Message::Catalog(_));
    let replies = cluster.intercept(Action::Drop, ANY, &[C], is_reply);
    remove_host(&mut cluster, A, D);
    cluster.run_for(TIMEOUT);
    cluster.remove_rules(&[replies]);
    cluster.run_for(2 * TIMEOUT);
    let token = cluster.start_call(C, qvol_core::Call::GetCatalog);
    let Ok(Reply::Catalog(catalog)) = cluster.wait_for_call(token) else { panic!("no catalog") };
    assert!(catalog.is_removed(cluster.get_node_id(D)));
}
