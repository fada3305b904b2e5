//! Scrubs that other scrubs, or a brief error, must not end.

use std::time::Duration;

use qvol_core::{HostCall, IoError};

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

#[test]
fn failed_reads_clear_once_their_corrupt_block_is_overwritten() {
    let mut cluster = start_cluster_with_corrupt_block();
    for member in [A, C].map(|node| cluster.get_member(node)) {
        cluster.corrupt_block(member, X);
    }
    let client = cluster.attach_writer(A);
    let request = cluster.submit(client, Access::Read, 0..get_sectors(15).end);
    assert_eq!(cluster.wait_for_outcome(request), Outcome::Failed(IoError::Corrupt));
    assert_eq!(cluster.get_volume_status(A, VOLUME).unwrap().failed_read_count, 1);
    cluster.write(client, X);
    assert_eq!(cluster.get_volume_status(A, VOLUME).unwrap().failed_read_count, 0);
}

#[test]
fn a_requested_scrub_keeps_its_minimum_rate_on_disks_with_a_high_latency() {
    const SIZE_BYTES: u64 = 16 << 20;
    let mut cluster = Cluster::new(build_options(), SIZE_BYTES);
    let client = cluster.attach_writer(A);
    crate::rebuilds::fill_volume(&mut cluster, client, SIZE_BYTES);
    cluster.wait_until_healthy(VOLUME);
    for node in [A, B, C] {
        let conditions = DiskConditions { latency: from_millis(15), ..Default::default() };
        cluster.set_disk_conditions(node, conditions);
    }
    let id = cluster.get_volume(VOLUME).id;
    cluster.call_host(A, HostCall::StartScrub(id)).unwrap();
    cluster.run_for(from_millis(1200));
    assert_eq!(cluster.get_counters(A).scrubbed_bytes, SIZE_BYTES);
}
