//! A block of 0.1.0 that a device has zeroed never replaces the intact copy of a silent voter.

use std::time::Duration;

use qvol_core::Settings;

use crate::cluster::*;

const REPLACE_DELAY: Duration = Duration::from_secs(30);

/// A has zeroed X, B has missed it, and C, which is stopped, has the only intact copy.
fn leave_intact_copy_on_c(cluster: &mut Cluster) -> (ClientIndex, Value) {
    let client = cluster.attach_writer(A);
    let resync = cluster.block_resync(&[B]);
    let value = cluster.write_without(&[B], client, X);
    cluster.run_for(from_millis(500));
    let member = cluster.get_member(A);
    cluster.zero_legacy_block(member, X);
    cluster.run_for(from_millis(500));
    cluster.cut_power(C);
    cluster.remove_rules(&[resync]);
    (client, value)
}

fn wait_until_confirmed(cluster: &mut Cluster) {
    cluster.run_for(from_millis(10_000));
    for node in cluster.list_voters() {
        let member = cluster.get_member(node);
        let run = cluster.inspect_blocks(member, X + 1).remove(X as usize);
        assert!(!run.is_unconfirmed() && !run.is_corrupt(), "node {node} has {run:?}");
    }
}

#[test]
fn a_read_of_a_sole_unconfirmed_copy_waits_for_the_silent_voter() {
    run_scenario(|cluster| {
        let (client, value) = leave_intact_copy_on_c(cluster);
        // B copies the zeroes meanwhile, which makes them no more credible.
        cluster.write(client, Y);
        let read = cluster.start_read(client, X);
        assert!(
            !cluster.try_run_until(from_millis(20_000), |world| world
                .get_request(read)
                .outcome
                .is_some())
        );
        cluster.start_node(C);
        cluster.wait_for_outcome(read);
        assert_eq!(cluster.read(client, X), value);
        wait_until_confirmed(cluster);
    });
}

#[test]
fn a_replaced_voter_is_retained_until_its_copy_has_decided_an_unconfirmed_block() {
    let settings = Settings { replace_delay: REPLACE_DELAY, ..Settings::default() };
    run_scenario_with(WorldOptions { settings, ..build_options() }, |cluster| {
        let outgoing = cluster.get_member(C);
        let (client, value) = leave_intact_copy_on_c(cluster);
        cluster.run_until(REPLACE_DELAY * 2, |world| {
            !world.get_config(VOLUME).has_member(outgoing.replica)
        });
        // All three voters now have the zeroes, from one source.
        cluster.run_for(REPLACE_DELAY);
        cluster.list_voters().into_iter().for_each(|node| cluster.restart(node));
        cluster.run_for(REPLACE_DELAY);
        assert!(cluster.get_config(VOLUME).get_retained(outgoing.replica).is_some());
        cluster.start_node(C);
        cluster.run_until(REPLACE_DELAY, |world| world.get_config(VOLUME).retained.is_empty());
        wait_until_confirmed(cluster);
        assert_eq!(cluster.read(client, X), value);
    });
}
