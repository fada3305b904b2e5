//! Acknowledged writes survive stale majorities, power loss and disks that lose state.

use bytesize::ByteSize;
use qvol_core::{Call, HostCall, ReplicaCondition, ResyncLimits, Settings, VolumeId};
use qvol_sim::{MAX_FILL_BYTES, SECTOR_SIZE};

use crate::cluster::*;

/// C misses `missed_bytes`. Then the majority is A and C, and then, before any resync ends, B and C.
fn run_stale_majority(storage: StorageKind, missed_bytes: u64, resync: ResyncLimits) {
    let settings =
        Settings { resync, replace_delay: std::time::Duration::MAX, ..Settings::default() };
    let options = WorldOptions { storage, settings, skips_entry_checks: true, ..build_options() };
    let mut cluster = Cluster::new(options, missed_bytes);
    let client = cluster.attach_writer(F);
    cluster.cut_power(C);
    let fill_sector_count = MAX_FILL_BYTES / SECTOR_SIZE;
    let fill_starts = (0..missed_bytes / SECTOR_SIZE).step_by(fill_sector_count as usize);
    for start in fill_starts.clone() {
        cluster.check_success(client, Access::Fill, start..start + fill_sector_count);
    }

    cluster.cut_power(B);
    cluster.run_for(TIMEOUT);
    cluster.start_node(C);
    let first_stall = cluster.time_write(client, X);
    assert!(first_stall < from_millis(5000));
    cluster.write(client, Y);
    cluster.run_for(from_millis(500));
    assert!(cluster.is_stale(C));

    cluster.wipe_disk(A);
    cluster.start_node(B);
    let second_stall = cluster.time_write(client, Z);
    assert!(second_stall < from_millis(5000));
    // The first blocks of each fill, from the end, where the resync has yet to come.
    for start in fill_starts.collect::<Vec<_>>().into_iter().rev() {
        cluster.check_success(client, Access::Read, start..start + 32);
    }
    assert!(cluster.is_stale(C));
    cluster.check_history();
    println!(
        "{} stale: writable after {first_stall:?}, then {second_stall:?}",
        ByteSize(missed_bytes)
    );
}

#[test]
fn a_majority_with_a_stale_member_serves_every_write() {
    let slow =
        ResyncLimits { max_rate: ByteSize::mib(2), min_rate: ByteSize::mib(2), concurrency: 4 };
    run_stale_majority(StorageKind::Engine, 64 << 20, slow);
    run_stale_majority(StorageKind::Model, 2 << 30, ResyncLimits::default());
}

#[test]
#[ignore = "takes minutes"]
fn a_majority_with_a_member_100_gib_stale_serves_every_write() {
    run_stale_majority(StorageKind::Model, 100 << 30, ResyncLimits::default());
}

#[test]
fn a_controller_crash_plus_the_loss_of_any_replica_loses_no_write() {
    for controller in [A, E] {
        for lost in [A, B, C] {
            run_scenario(|cluster| {
                let client = cluster.attach_writer(controller);
                cluster.block_resync(ANY);
                cluster.set_workload(
                    client,
                    Some(Workload { max_think_time: from_millis(1), ..Workload::default() }),
                );
                // Each remote replica misses writes of its own.
                for (node, block) in [(A, 10), (B, 11), (C, 12)] {
                    if node != controller {
                        cluster.write_without(&[node], client, block);
                    }
                    cluster.run_for(from_millis(20));
                }
                let value = cluster.write(client, 13);
                cluster.cut_power(controller);
                cluster.wipe_disk(lost);
                cluster.remove_client(client);
                cluster.start_node(controller);

                let reader = cluster.connect(F);
                assert_eq!(cluster.read(reader, 13), value);
                cluster.check_success(reader, Access::Read, 0..128);
            });
        }
    }
}

#[test]
fn a_power_loss_of_every_host_loses_no_write_and_no_replica() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(F);
        let voters = cluster.get_config(VOLUME).voters.clone();
        cluster.set_workload(
            client,
            Some(Workload { max_think_time: from_millis(1), ..Workload::default() }),
        );
        for _ in 0..5 {
            cluster.run_for(from_millis(50));
            cluster.list_hosts().for_each(|host| cluster.cut_power(host));
            cluster.restore_all();
            assert!(cluster.time_write(client, 10) < from_millis(5000));
        }
        cluster.stop_workload(client);
        assert_eq!(cluster.get_config(VOLUME).voters, voters);
    });
}

#[test]
fn a_cluster_of_three_hosts_heals_a_wiped_disk() {
    run_scenario_with(WorldOptions { host_count: 3, ..build_options() }, |cluster| {
        let client = cluster.attach_writer(A);
        cluster.write(client, X);
        let old = cluster.get_member(C);
        cluster.wipe_disk(C);
        cluster.run_for(TIMEOUT);
        cluster.start_node(C);
        cluster.run_until(from_millis(2000), |world| {
            !world.get_config(VOLUME).has_member(old.replica)
        });
    });
}

/// Rolls C back to before a write that only it and A hold. Returns the client and that write.
fn roll_back_c(cluster: &mut Cluster) -> (ClientIndex, Value) {
    let client = cluster.attach_writer(F);
    let snapshot = cluster.take_snapshot(C).unwrap();
    cluster.block_resync(&[B]);
    let value = cluster.write_without(&[B], client, X);
    cluster.run_for(from_millis(2500));
    cluster.cut_power(A);
    cluster.restore_snapshot(snapshot);
    (client, value)
}

#[test]
fn a_rolled_back_disk_does_not_vote() {
    run_scenario(|cluster| {
        let (client, value) = roll_back_c(cluster);
        cluster.restart(B);
        cluster.start_node(C);
        let read = cluster.start_read(client, X);
        cluster.check_blocked(read, TIMEOUT);
        assert_eq!(cluster.get_counters(C).replicas_lost, 1);
        cluster.start_node(A);
        assert_eq!(cluster.finish_read(read), value);
    });
}

#[test]
fn an_old_machine_that_has_served_nothing_does_not_disqualify_its_successor() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        let old_machine = cluster.take_snapshot(C).unwrap();
        cluster.restart(C);
        cluster.write(client, X);
        cluster.run_for(from_millis(5000));
        let new_machine = cluster.take_snapshot(C).unwrap();

        // The controller refuses the old machine, and B admits it.
        let refusal = cluster.partition(&[A], &[C]);
        let losses = cluster.intercept(Action::Drop, &[C], ANY, match_reply!(Lost));
        cluster.restore_snapshot(old_machine);
        cluster.start_node(C);
        cluster.run_for(from_millis(2500));
        assert_eq!(cluster.get_counters(C).replicas_lost, 1);

        cluster.restore_snapshot(new_machine);
        cluster.remove_rules(&[refusal[0], refusal[1], losses]);
        cluster.start_node(C);
        cluster.run_for(from_millis(2500));
        assert_eq!(cluster.get_counters(C).replicas_lost, 0);
        cluster.cut_power(B);
        assert!(cluster.time_write(client, Y) < from_millis(5000));
    });
}

#[test]
fn an_empty_old_machine_does_not_disqualify_its_successor() {
    let cluster = &mut Cluster::new(build_options(), 16 * 4096);
    cluster.attach_writer(A);
    let old_machine = cluster.take_snapshot(D).unwrap();
    cluster.restart(D);
    cluster.start_move(C, D);
    cluster.wait_for_voters(&[A, B, D]);
    cluster.run_for(from_millis(5000));
    let new_machine = cluster.take_snapshot(D).unwrap();
    cluster.partition(&[A], &[D]);
    for machine in [old_machine, new_machine] {
        cluster.restore_snapshot(machine);
        cluster.start_node(D);
        cluster.run_for(from_millis(2500));
    }
    assert!(cluster.get_counters(D).replicas_lost == 0, "the new machine lost its replica");
}

#[test]
fn a_promise_that_another_member_contradicts_is_void() {
    run_scenario(|cluster| {
        // The candidate on E has witnessed nothing, and C cannot hear from B and D, which have.
        let isolation = cluster.partition(&[C], &[E]);
        cluster.set_preferred_controller(F, E);
        let invitations = cluster
            .intercept(Action::Hold, &[F], &[E], |message| matches!(message, Message::TakeOver(_)));
        let (client, value) = roll_back_c(cluster);
        cluster.partition(&[B, D], &[C]);
        cluster.start_node(C);
        cluster.run_for(VOTER_WAIT + from_millis(2500));
        assert_eq!(cluster.get_counters(C).replicas_lost, 0);

        let promises = cluster.intercept(Action::Watch, &[C], &[E], match_reply!(Promise(_)));
        cluster.remove_rules(&[isolation[0], isolation[1], invitations]);
        cluster.wait_for_match(promises);
        let read = cluster.start_read(client, X);
        cluster.check_blocked(read, from_millis(5000));
        assert_eq!(cluster.get_counters(C).replicas_lost, 1);
        cluster.restore_all();
        assert_eq!(cluster.finish_read(read), value);
    });
}

#[test]
fn a_rolled_back_disk_asks_its_peers_before_it_confirms_an_old_epoch() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(F);
        let reader = cluster.connect(A);
        let snapshot = cluster.take_snapshot(C).unwrap();
        cluster.partition(&[A], &[B, D, E, F]);
        let isolation = cluster.partition(&[A], &[C]);
        let value = cluster.write(client, X);
        cluster.run_for(from_millis(1100));
        assert_eq!(cluster.get_host_status(A).volumes.len(), 1, "A still runs its controller");

        cluster.restore_snapshot(snapshot);
        let evidence = cluster.cut_one_way(Action::Hold, &[B, D, E], &[C]);
        cluster.remove_rules(&isolation);
        cluster.start_node(C);
        let read = cluster.start_read(reader, X);
        cluster.check_blocked(read, from_millis(400));
        cluster.remove_rules(&[evidence]);
        cluster.check_blocked(read, from_millis(1000));
        cluster.restore_all();
        assert_eq!(cluster.finish_read(read), value);
    });
}

#[test]
fn the_acknowledgement_of_a_replica_that_is_then_lost_does_not_count() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(E);
        let [to_a, to_b] = [A, B].map(|node| {
            cluster.intercept(Action::Hold, ANY, &[node], match_request!(Append { .. }))
        });
        let acks = cluster.intercept(Action::Watch, &[C], ANY, match_reply!(Ack { .. }));
        let losses = cluster.intercept(Action::Watch, &[C], ANY, match_reply!(Lost));
        let write = cluster.start_write(client, X);
        cluster.wait_for_match(acks);
        cluster.wipe_disk(C);
        cluster.start_node(C);
        cluster.wait_for_match(losses);

        cluster.remove_rules(&[to_a]);
        cluster.check_blocked(write, from_millis(20));
        cluster.remove_rules(&[to_b]);
        cluster.finish_write(write);
    });
}

/// Rolls D back past `start_count` starts and a cohort that only E has witnessed, and then moves a
/// replica to D.
/// Returns the rule that holds E's evidence.
fn create_replica_after_rollback(cluster: &mut Cluster, start_count: usize) -> RuleId {
    let snapshot = cluster.take_snapshot(D).unwrap();
    let isolation = cluster.partition(&[D], &[A, B, C]);
    let witnessed = cluster.intercept(Action::Watch, &[D], &[E], |message| matches!(message, Message::Heartbeat(heartbeat) if heartbeat.disks.iter().any(|disk| !disk.stamps.is_empty())));
    for _ in 0..start_count {
        cluster.restart(D);
        cluster.run_for(from_millis(10));
    }
    let call = HostCall::CreateReplica {
        volume: VolumeId(1000),
        required_bytes: 0,
        is_learner: false,
        image: None,
    };
    cluster.call_host(D, call).unwrap();
    connect_e_to_d(cluster);
    cluster.wait_for_match(witnessed);
    cluster.run_for(from_millis(10));
    cluster.remove_rules(&isolation);

    let evidence = cluster.intercept(Action::Hold, &[E], &[D], |message| {
        matches!(message, Message::WitnessReport { .. })
    });
    cluster.restore_snapshot(snapshot);
    cluster.start_node(D);
    cluster.start_move(C, D);
    cluster.wait_for_voters(&[A, B, D]);
    evidence
}

fn connect_e_to_d(cluster: &mut Cluster) {
    let call = Call::Host(cluster.get_node_id(D), HostCall::GetStatus);
    cluster.start_call(E, call);
}

fn deliver_evidence(cluster: &mut Cluster, evidence: RuleId) {
    connect_e_to_d(cluster);
    cluster.wait_for_match(evidence);
    cluster.remove_rules(&[evidence]);
    cluster.run_for(from_millis(100));
}

#[test]
fn late_evidence_of_a_rollback_spares_a_replica_that_was_created_after_it() {
    for (start_count, is_restarted) in [(1, false), (1, true), (5, true)] {
        run_scenario(|cluster| {
            cluster.attach_writer(A);
            let evidence = create_replica_after_rollback(cluster, start_count);
            if is_restarted {
                cluster.restart(D);
            }
            deliver_evidence(cluster, evidence);
            assert_eq!(cluster.get_counters(D).replicas_lost, 0);
            cluster.restart(D);
            assert_eq!(cluster.get_counters(D).replicas_lost, 0);
        });
    }
}

#[test]
fn evidence_of_an_earlier_rollback_does_not_hide_a_later_one() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        let evidence = create_replica_after_rollback(cluster, 1);
        let snapshot = cluster.take_snapshot(D).unwrap();
        let acks = cluster.intercept(
            Action::Watch,
            &[D],
            &[A],
            match_reply!(Ack { indexes, .. } if !indexes.is_empty()),
        );
        cluster.write(client, X);
        cluster.wait_for_match(acks);
        cluster.run_for(from_millis(10));
        let isolation = cluster.partition(&[D], &[A, B, C]);
        cluster.restore_snapshot(snapshot);
        cluster.start_node(D);
        deliver_evidence(cluster, evidence);
        cluster.remove_rules(&isolation);
        cluster.run_for(from_millis(3000));
        assert_eq!(cluster.get_counters(D).replicas_lost, 1);
    });
}

#[test]
fn a_replica_whose_sync_lost_an_entry_does_not_acknowledge_it() {
    run_scenario_with(build_options(), |cluster| {
        let client = cluster.attach_writer(A);
        let old = cluster.get_member(C);
        cluster.cut_power(B);
        cluster.set_sync_failing(C, true);
        let write = cluster.start_write(client, X);
        cluster.check_blocked(write, from_millis(3000));
        cluster.start_node(B);
        cluster.finish_write(write);
        cluster.run_until(TIMEOUT, |world| !world.get_config(VOLUME).has_member(old.replica));
    });
}

#[test]
fn a_rotten_block_in_a_tail_entry_costs_neither_the_write_nor_the_replica() {
    let options = WorldOptions { storage: StorageKind::Engine, ..build_options() };
    let mut cluster = Cluster::new(options, 64 * 4096);
    let client = cluster.attach_writer(F);
    let voters = cluster.get_config(VOLUME).voters.clone();
    // Only A and C get the write, which is large enough to bypass the WAL.
    let appends = cluster.intercept(Action::Drop, ANY, &[B], match_request!(Append { .. }));
    cluster.run_for(from_millis(4000));
    let write = cluster.submit(client, Access::Write, 0..get_sectors(63).end);
    let value = cluster.finish_write(write);
    let member = cluster.get_member(C);
    cluster.corrupt_block(member, X);
    cluster.cut_power(A);
    cluster.restart(C);
    cluster.remove_rules(&[appends]);
    assert!(!cluster.get_tail(member)[0].operation.is_well_formed());

    let read = cluster.start_read(client, Y);
    cluster.check_blocked(read, TIMEOUT);
    let condition = cluster.get_host_status(C).replicas.remove(0).condition;
    assert!(matches!(condition, ReplicaCondition::Lost(_)), "{condition:?}");
    cluster.start_node(A);
    assert_eq!([cluster.finish_read(read), cluster.read(client, X)], [value; 2]);
    cluster.wait_until_healthy(VOLUME);
    assert_eq!(cluster.get_config(VOLUME).voters, voters);
}

#[test]
fn writes_fail_only_while_a_majority_is_full() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        let full = DiskConditions { is_full: true, ..DiskConditions::default() };
        cluster.set_disk_conditions(B, full);
        cluster.run_for(from_millis(3000));
        let value = cluster.write(client, X);

        cluster.set_disk_conditions(C, full);
        cluster.run_for(from_millis(3000));
        let write = cluster.start_write(client, Y);
        assert_eq!(cluster.wait_for_outcome(write), Outcome::Failed(IoError::NoSpace));
        cluster.restart(A);
        assert_eq!(cluster.read(client, X), value);
        cluster.check_success(client, Access::Zero, get_sectors(X));

        cluster.restore_node(C);
        cluster.run_for(from_millis(3000));
        cluster.write(client, Y);
    });
}
