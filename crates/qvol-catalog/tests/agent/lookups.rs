//! A name is refused as unknown only with evidence.

use qvol_catalog::MemoryStore;
use qvol_core::{Call, CallError, CallResult, Reply};

use crate::{cluster::*, from_secs};

fn find_volume(cluster: &mut Cluster, index: usize, name: &str) -> CallResult {
    cluster.run_call(index, Call::FindVolume(name.into()))
}

#[track_caller]
fn assert_undetermined(result: CallResult) {
    let Err(CallError::Busy(message)) = result else { panic!("unexpected result {result:?}") };
    assert!(message.contains("cannot determine"), "{message}");
}

/// Returns a cluster whose host 5 is stopped, and has not heard of the volume on hosts 0 to 2.
fn build_cluster_with_outdated_host() -> Cluster {
    let mut cluster = Cluster::new(6);
    cluster.create_volume(0, "other", &[0, 1, 2]).unwrap();
    cluster.run_for(from_secs(5));
    cluster.kill_host(5);
    cluster.create_volume(0, "disk", &[0, 1, 2]).unwrap();
    cluster
}

#[test]
fn unknown_name_is_refused_within_a_second_by_all_hosts_or_by_the_store() {
    for (store_fault, dead_hosts) in [
        (StoreFault::None, &[][..]),
        (StoreFault::Down, &[]),
        (StoreFault::None, &[1]),
        (StoreFault::None, &[0, 1, 2]),
    ] {
        let mut cluster = Cluster::new(6);
        cluster.create_volume(0, "disk", &[]).unwrap();
        cluster.store_fault = store_fault;
        cluster.kill_hosts(dead_hosts.iter().copied());
        let start = cluster.now;
        assert_eq!(find_volume(&mut cluster, 5, "typo"), Err(CallError::NotFound));
        assert!(cluster.now - start < from_secs(1), "dead hosts {dead_hosts:?}");
    }
}

#[test]
fn silent_hosts_leave_a_name_undetermined_while_the_store_is_down() {
    let mut cluster = build_cluster_with_outdated_host();
    cluster.store_fault = StoreFault::Down;
    cluster.kill_hosts(0..3);
    cluster.start_host(5);
    assert_undetermined(find_volume(&mut cluster, 5, "disk"));
}

/// Starts a lookup on host 5, and the volume's hosts 20 s later.
#[track_caller]
fn assert_found_once_hosts_return(mut cluster: Cluster) {
    cluster.kill_hosts(0..3);
    cluster.start_host(5);
    let lookup = cluster.start_call(5, Call::FindVolume("disk".into()));
    cluster.run_for(from_secs(20));
    cluster.start_hosts(0..3);
    assert!(matches!(cluster.wait_for_call(lookup), Ok(Reply::Location(_))));
}

#[test]
fn wiped_store_is_no_evidence_before_its_repair() {
    let mut cluster = build_cluster_with_outdated_host();
    cluster.store = MemoryStore::default();
    cluster.kill_hosts(3..5);
    assert_found_once_hosts_return(cluster);
}

#[test]
fn lookup_waits_for_hosts_that_answer_late() {
    for store_fault in [StoreFault::None, StoreFault::Down] {
        let mut cluster = build_cluster_with_outdated_host();
        cluster.store_fault = store_fault;
        assert_found_once_hosts_return(cluster);
    }
}

#[test]
fn answers_from_before_a_create_do_not_refuse_a_later_lookup() {
    let mut cluster = Cluster::new(6);
    cluster.create_volume(0, "other", &[]).unwrap();
    cluster.run_for(from_secs(5));
    // Host 5 hears nothing from the store, and all hosts but 4 deny the name.
    cluster.reply_delays.insert(5, from_secs(600));
    cluster.kill_host(4);
    let early_lookup = cluster.start_call(5, Call::FindVolume("disk".into()));
    cluster.run_for(from_secs(1));
    cluster.create_volume(0, "disk", &[0, 1, 2]).unwrap();
    let late_lookup = cluster.start_call(5, Call::FindVolume("disk".into()));
    cluster.start_host(4);
    assert_eq!(cluster.wait_for_call(early_lookup), Err(CallError::NotFound));
    assert!(matches!(cluster.wait_for_call(late_lookup), Ok(Reply::Location(_))));
}

#[test]
fn volume_with_an_id_is_not_called_unknown_on_the_word_of_the_store() {
    let mut cluster = build_cluster_with_outdated_host();
    let id = Some(cluster.list_volumes()["disk"].volume);
    cluster.kill_hosts(0..5);
    // As after a restore that no node has noticed.
    let keys = ["catalog/volumes/disk", "status/host0", "status/host1", "status/host2"];
    cluster.write_store(keys.map(|key| (key.into(), None)).into());
    cluster.start_host(5);
    let selector = qvol_core::VolumeSelector { name: "disk".into(), id };
    let lookup = cluster.start_call(5, Call::FindVolume(selector));
    cluster.run_for(from_secs(10));
    cluster.start_hosts(0..3);
    assert!(matches!(cluster.wait_for_call(lookup), Ok(Reply::Location(_))));
}
