//! Long series of creates and policy changes.

use std::{collections::BTreeMap, time::Duration};

use qvol_catalog::{records::*, *};

use crate::{cluster::*, from_secs, operations::build_spec};

#[test]
fn burst_of_small_volumes_spreads_beyond_the_emptiest_hosts() {
    let mut cluster = Cluster::new(24);
    let build_large_spec = |index: usize| {
        let name = format!("large{index}");
        VolumeSpec { size_bytes: 1 << 40, ..build_spec(&name, &[index, index + 1, index + 2]) }
    };
    let specs = (3..24).step_by(3).map(build_large_spec).collect();
    cluster.run_operation(0, Operation::CreateVolumes(specs)).unwrap();
    cluster.run_for(from_secs(5));
    let mut counts = BTreeMap::<_, usize>::new();
    for node in cluster.create_volumes(160).into_iter().flat_map(|it| it.nodes) {
        *counts.entry(node).or_default() += 1;
    }
    assert!(counts.values().all(|count| *count <= 2 * 20), "{counts:?}");
    assert!((0..3).all(|index| counts[&get_node_id(index)] > 30), "{counts:?}");
}

#[test]
fn batch_outlasts_a_host_that_is_too_slow_for_some_seconds() {
    let mut cluster = Cluster::new(3);
    cluster.run_for(from_secs(5));
    let specs = (0..600).map(|index| build_spec(&format!("volume{index}"), &[])).collect();
    let token = cluster.start_operation(0, Operation::CreateVolumes(specs));
    cluster.wait_until("a volume is listed", |cluster| !cluster.list_volumes().is_empty());
    cluster.message_delays.insert(2, from_secs(4));
    cluster.run_for(from_secs(8));
    cluster.message_delays.clear();
    let Ok(OperationReply::Created(results)) = cluster.wait_for_result(token) else { panic!() };
    assert_eq!(results.into_iter().find_map(Result::err), None);
}

#[test]
fn batch_finishes_beside_a_host_that_answers_every_survey_late() {
    let mut cluster = Cluster::new(3);
    cluster.run_for(from_secs(5));
    cluster.message_delays.insert(2, from_secs(1));
    cluster.reply_delays.insert(0, from_secs(1) / 10);
    cluster.create_volumes(500);
}

#[test]
fn batch_of_creates_merges_its_store_requests() {
    let mut cluster = Cluster::new(8);
    cluster.run_for(from_secs(5));
    cluster.kill_hosts([6, 7]);
    cluster.request_count = 0;
    cluster.create_volumes(500);
    assert!(cluster.request_count < 250, "{} requests", cluster.request_count);
}

#[test]
fn policy_changes_on_many_nodes_compact_their_own_history() {
    let mut cluster = Cluster::new(5);
    cluster.run_for(from_secs(5));
    let read_first_changes = |cluster: &mut Cluster, after| {
        let prefix = POLICY_KEY.into();
        cluster.store.execute(StoreRequest::ReadChanges { prefix, after, through: after + 1 })
    };
    let (start_time, mut revisions) = (cluster.now, Vec::new());
    for index in 0..600 {
        let serial = format!("f{index:0199}");
        cluster.run_operation(index % 5, Operation::RevokeCertificate(serial)).unwrap();
        revisions.push(cluster.store.execute(StoreRequest::Get(Vec::new())).unwrap().revision);
    }
    assert!(cluster.now - start_time < Duration::from_secs(50), "the reconciler has compacted");
    assert_eq!(read_first_changes(&mut cluster, revisions[450]), Err(StoreError::Compacted));
    assert!(read_first_changes(&mut cluster, revisions[550]).is_ok());
}
