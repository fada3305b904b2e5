//! Hosts that restart together elect each volume once, on its guest's host.

use crate::cluster::*;

/// Cuts the power of the members and of D, which has the writer, and starts `nodes` again.
fn restart_together(nodes: &[NodeIndex]) -> (Cluster, Value) {
    let mut cluster = Cluster::new(build_options(), 16 * 4096);
    let client = cluster.attach_writer(D);
    let value = cluster.write(client, X);
    [A, B, C, D].into_iter().for_each(|node| cluster.cut_power(node));
    nodes.iter().for_each(|node| cluster.start_node(*node));
    (cluster, value)
}

#[test]
fn guests_host_wins_the_only_election() {
    let (mut cluster, value) = restart_together(&[A, B, C, D]);
    let epoch_count = cluster.count_epochs(VOLUME);
    assert_eq!(cluster.read_via(D, X), value);
    assert_eq!(cluster.get_controller(VOLUME), D);
    cluster.run_for(from_millis(15_000));
    assert_eq!(cluster.count_epochs(VOLUME), epoch_count + 1);
}

#[test]
fn client_on_another_host_does_not_wait_for_the_guests_host() {
    let (mut cluster, value) = restart_together(&[A, B, C]);
    let epoch_count = cluster.count_epochs(VOLUME);
    let client = cluster.add_client(E, VOLUME);
    // The members would wait for 1 s.
    cluster.run_for(from_millis(900));
    assert_eq!(cluster.count_epochs(VOLUME), epoch_count + 1);
    assert_eq!(cluster.read(client, X), value);
}

#[test]
fn members_elect_a_controller_that_nobody_asks_for() {
    let (mut cluster, _) = restart_together(&[A, B, C]);
    let epoch_count = cluster.count_epochs(VOLUME);
    cluster.run_for(from_millis(2000));
    assert_eq!(cluster.count_epochs(VOLUME), epoch_count + 1);
}

#[test]
fn guests_host_stands_again_after_its_controller_has_resigned() {
    let mut cluster = Cluster::new(build_options(), 16 * 4096);
    let client = cluster.attach_writer(D);
    cluster.write(client, X);
    [A, B, C].into_iter().for_each(|node| cluster.cut_power(node));
    cluster.run_for(from_millis(7000));
    let epoch_count = cluster.count_epochs(VOLUME);
    [A, B, C].into_iter().for_each(|node| cluster.start_node(node));
    cluster.write(client, Y);
    cluster.run_for(from_millis(15_000));
    assert_eq!(cluster.get_controller(VOLUME), D);
    assert_eq!(cluster.count_epochs(VOLUME), epoch_count + 1);
}
