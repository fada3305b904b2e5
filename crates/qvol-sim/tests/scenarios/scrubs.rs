//! Scrubs that other scrubs, or a brief error, must not end.

use std::time::Duration;

use qvol_core::HostCall;

use crate::cluster::*;

fn start_cluster_with_corrupt_block() -> Cluster {
    let mut cluster = Cluster::new(build_options(), 16 * 4096);
    let client = cluster.attach_writer(A);
    cluster.write(client, X);
    cluster.run_for(from_millis(1000));
    let member = cluster.get_member(B);
    cluster.corrupt_block(member, X);
    cluster
}

#[test]
fn requested_scrubs_of_another_volume_do_not_postpone_the_background_pass() {
    let mut cluster = start_cluster_with_corrupt_block();
    let volume = cluster.create_volumes(4096, &[vec![A, B, C]])[0];
    let id = cluster.get_volume(volume).id;
    for _ in 0..4 {
        cluster.run_for(Duration::from_secs(80));
        cluster.call_host(B, HostCall::StartScrub(id)).unwrap();
    }
    assert_eq!(cluster.get_counters(B).blocks_repaired, 1);
}

#[test]
fn a_requested_scrub_continues_after_the_storage_was_busy() {
    let mut cluster = start_cluster_with_corrupt_block();
    cluster.set_disk_conditions(B, DiskConditions { refuses_queries: true, ..Default::default() });
    let id = cluster.get_volume(VOLUME).id;
    cluster.call_host(B, HostCall::StartScrub(id)).unwrap();
    cluster.run_for(from_millis(2000));
    assert_eq!(cluster.get_counters(B).blocks_repaired, 0);
    cluster.restore_node(B);
    cluster.run_for(from_millis(3000));
    assert_eq!(cluster.get_counters(B).blocks_repaired, 1);
}
