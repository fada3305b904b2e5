//! An idle volume renews its leases less often, and no client waits longer for that.

use crate::cluster::*;

const IDLE_MILLISECONDS: u64 = 6000;

#[test]
fn an_idle_volume_sends_a_lease_every_2_s_and_keeps_its_controller() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(E);
        cluster.run_for(from_millis(IDLE_MILLISECONDS));
        let epoch = cluster.get_config(VOLUME).version.epoch;
        let rule = cluster.intercept(Action::Watch, ANY, &[B], match_request!(Lease(_)));
        cluster.run_for(from_millis(20_000));
        assert_eq!(cluster.get_matches(rule).len(), 10);
        cluster.read_via(D, X);
        cluster.run_for(from_millis(IDLE_MILLISECONDS));
        assert!(cluster.time_write(client, X) < from_millis(20));
        assert_eq!(cluster.get_config(VOLUME).version.epoch, epoch);
    });
}

#[test]
fn a_replica_that_froze_while_idle_costs_at_most_100_ms() {
    for delay in (0..4000).step_by(500) {
        run_scenario(|cluster| {
            let client = cluster.attach_writer(E);
            cluster.run_for(from_millis(IDLE_MILLISECONDS));
            cluster.set_paused(A, true);
            cluster.run_for(from_millis(delay));
            assert!(cluster.time_write(client, X) <= from_millis(100));
        });
    }
}

#[test]
fn a_controller_that_froze_while_idle_is_replaced_1_5_s_after_an_open() {
    for delay in (0..2000).step_by(250) {
        run_scenario(|cluster| {
            cluster.run_for(from_millis(IDLE_MILLISECONDS + delay));
            cluster.set_paused(A, true);
            let start = cluster.get_time();
            cluster.read_via(E, X);
            let duration = cluster.get_time() - start;
            assert!(duration <= from_millis(1500), "{duration:?}");
        });
    }
}

#[test]
fn a_remote_frontend_keeps_the_leases_short() {
    run_scenario(|cluster| {
        cluster.attach_remote_writer();
        cluster.run_for(from_millis(IDLE_MILLISECONDS));
        let is_idle = match_request!(Lease(lease) if lease.is_idle);
        let rule = cluster.intercept(Action::Watch, ANY, ANY, is_idle);
        cluster.run_for(from_millis(IDLE_MILLISECONDS));
        assert!(cluster.get_matches(rule).is_empty());
    });
}

#[test]
fn occasional_reads_do_not_hide_a_frozen_member() {
    run_scenario(|cluster| {
        let client = cluster.attach_writer(A);
        cluster.run_for(from_millis(IDLE_MILLISECONDS));
        cluster.set_paused(C, true);
        for _ in 0..5 {
            cluster.read(client, X);
            cluster.run_for(from_millis(800));
        }
        assert_eq!(cluster.get_host_status(A).volumes[0].state, qvol_core::VolumeState::Degraded);
    });
}
