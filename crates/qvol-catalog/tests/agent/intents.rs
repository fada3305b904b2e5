//! Create, resize, delete and drain.

use std::collections::{BTreeMap, BTreeSet};

use qvol_catalog::*;

use crate::{CONVERGENCE_TIME, cluster::*, from_secs, operations::*};

#[track_caller]
fn assert_error<T: std::fmt::Debug>(
    result: Result<T, IntentError>,
    variant: fn(String) -> IntentError,
    text: &str,
) {
    let error = result.unwrap_err();
    assert_eq!(error, variant(error.to_string()));
    assert!(error.to_string().contains(text), "{error}");
}

#[test]
fn create_in_a_new_cluster_waits_for_no_poll_or_report() {
    let mut cluster = Cluster::new(5);
    let start = cluster.now;
    let location = cluster.create_volume(3, "disk", &[]).unwrap();
    assert!(cluster.now - start < from_secs(1) / 4, "{:?}", cluster.now - start);
    assert_eq!(location.nodes.len(), 3);
    cluster.run_for(from_secs(15));
    cluster.assert_converged();
}

#[test]
fn intent_runs_only_up_to_the_known_format_version() {
    let mut cluster = Cluster::new(4);
    cluster.create_volume(0, "first", &[]).unwrap();
    let versions = [None, Some(records::INTENT_VERSION), Some(records::INTENT_VERSION + 1)];
    for (id, format_version) in (1..).zip(versions) {
        let spec = build_spec(&format!("disk{id}"), &[]);
        let action = records::Action::Create { spec, placement: None };
        let mut text = serde_json::json!({ "id": id, "unix_time": 0, "action": action });
        format_version.inspect(|version| text["format_version"] = (*version).into());
        let key = serde_json::from_value::<records::Intent>(text.clone()).unwrap().get_key();
        cluster.write_store(vec![(key, Some(text.to_string()))]);
    }
    cluster.run_for(from_secs(60));
    assert_eq!(Vec::from_iter(cluster.list_intents().iter().map(|intent| intent.id)), [3]);
    assert_eq!(cluster.list_volumes().len(), 3);
}

#[test]
fn concurrent_creates_of_one_name_have_one_winner() {
    let mut cluster = Cluster::new(5);
    let tokens: Vec<_> =
        (0..10).map(|index| cluster.start_create(index % 5, "disk", &[])).collect();
    let results =
        tokens.into_iter().map(|token| get_single_location(cluster.wait_for_result(token)));
    let (winners, losers): (Vec<_>, Vec<_>) = results.partition(Result::is_ok);
    assert_eq!(winners.len(), 1);
    losers.into_iter().for_each(|loser| assert_error(loser, IntentError::AlreadyExists, "disk"));
    cluster.run_for(from_secs(15));
    cluster.assert_converged();
}

#[test]
fn invalid_requests_are_refused_without_an_intent() {
    let mut cluster = Cluster::new(4);
    cluster.kill_host(3);
    assert_error(cluster.create_volume(0, "a/b", &[]), IntentError::Invalid, "invalid name");
    assert_error(
        cluster.create_volume(0, "disk", &[1, 1]),
        IntentError::Invalid,
        "different hosts",
    );
    assert_error(cluster.create_volume(0, "disk", &[9]), IntentError::Refused, "host9 is unknown");
    assert_error(
        cluster.create_volume(0, "disk", &[3]),
        IntentError::Refused,
        "host3 is unreachable",
    );
    assert_error(cluster.delete_volume(0, "disk", true), IntentError::NotFound, "does not exist");
    assert_error(
        cluster.run_operation(0, Operation::DrainHost("host9".into())),
        IntentError::NotFound,
        "unknown",
    );
    cluster.kill_host(2);
    cluster.run_for(from_secs(5));
    assert_error(
        cluster.create_volume(0, "disk", &[]),
        IntentError::Refused,
        "2 of the 4 known hosts",
    );
    assert_eq!(cluster.list_intents(), []);
}

#[test]
fn placement_spreads_over_racks_and_reachable_hosts() {
    let mut cluster = Cluster::with_options(12, 4, 0);
    cluster.kill_host(11);
    let racks: BTreeMap<_, _> = (0..11).map(|index| (get_node_id(index), index % 4)).collect();
    let locations = cluster.create_volumes(330);
    for location in &locations {
        assert_eq!(BTreeSet::from_iter(location.nodes.iter().map(|node| racks[node])).len(), 3);
    }
    for node in racks.keys() {
        let count = locations.iter().filter(|location| location.nodes.contains(node)).count();
        assert!((70..=115).contains(&count), "{count} replicas; the mean is 90");
    }
    assert!(cluster.hosts[0].write_times.len() < 330, "commits are merged");
    assert!(cluster.create_volume(1, "pinned", &[7]).unwrap().nodes.contains(&get_node_id(7)));
}

#[test]
fn store_failures_say_whether_the_intent_may_be_recorded() {
    let mut cluster = Cluster::new(3);
    cluster.run_for(from_secs(3));
    cluster.store_fault = StoreFault::Down;
    let start = cluster.now;
    assert_error(
        cluster.create_volume(1, "absent", &[]),
        IntentError::Unavailable,
        "store is unavailable",
    );
    assert!(cluster.now - start < from_secs(9));
    assert_eq!(cluster.get_health(1).state, StoreState::Unavailable);

    cluster.store_fault = StoreFault::None;
    cluster.run_for(from_secs(5));
    assert_eq!(cluster.get_health(1).state, StoreState::Available);
    let write_count = cluster.hosts[1].write_times.len();
    let token = cluster.start_create(1, "recorded", &[]);
    cluster.wait_until("the write is sent", |cluster| {
        cluster.get_health(1).write_count as usize > write_count
    });
    cluster.store_fault = StoreFault::DownAfterWrite;
    let result = get_single_location(cluster.wait_for_result(token));
    assert_error(result, IntentError::UnknownOutcome, "may have been recorded");
    cluster.run_for(from_secs(300));
    cluster.store_fault = StoreFault::None;
    cluster.run_for(from_secs(40));
    assert_eq!(Vec::from_iter(cluster.list_volumes().into_keys()), ["recorded"]);
    cluster.assert_converged();
}

#[test]
fn create_survives_the_death_of_its_node_and_the_reconciler_at_each_step() {
    for wait_until_step in [Cluster::wait_until_intent_recorded, Cluster::wait_until_placed] {
        let mut cluster = Cluster::new(6);
        cluster.run_for(from_secs(3));
        let leader = cluster.get_leader();
        let others: Vec<_> = (0..6).filter(|index| *index != leader).collect();
        cluster.start_create(others[0], "disk", &others[1..4]);
        wait_until_step(&mut cluster);
        cluster.kill_host(others[0]);
        cluster.kill_host(leader);
        cluster.run_for(from_secs(45));
        assert!(cluster.list_volumes().contains_key("disk"));
        cluster.assert_converged();
    }
}

#[test]
fn create_starts_again_if_its_pending_replicas_are_wiped() {
    let mut cluster = Cluster::new(4);
    cluster.start_create(0, "disk", &[1, 2, 3]);
    cluster.wait_until_placed();
    for index in 1..4 {
        cluster.wipe_host(index);
        cluster.start_host(index);
    }
    cluster.run_for(CONVERGENCE_TIME);
    assert!(cluster.list_volumes().contains_key("disk"));
    cluster.assert_converged();
}

#[test]
fn resize_grows_and_waits_for_a_majority() {
    let mut cluster = Cluster::new(4);
    cluster.create_volume(0, "disk", &[1, 2, 3]).unwrap();
    let resize =
        |size_bytes| Operation::ResizeVolume { name: "disk".into(), location: None, size_bytes };
    cluster.run_operation(0, resize(2 * SIZE_BYTES)).unwrap();
    assert_eq!(cluster.list_volumes()["disk"].size_bytes, 2 * SIZE_BYTES);
    assert_error(
        cluster.run_operation(0, resize(SIZE_BYTES)),
        IntentError::Refused,
        "cannot shrink",
    );
    assert_eq!(cluster.list_intents(), []);

    cluster.kill_hosts(1..3);
    assert_error(
        cluster.run_operation(0, resize(3 * SIZE_BYTES)),
        IntentError::Pending,
        "majority",
    );
    let Ok(OperationReply::Intents(intents)) = cluster.run_operation(3, Operation::ListIntents)
    else {
        panic!("expected a list of intents");
    };
    assert_eq!((intents.len(), intents[0].kind), (1, IntentKind::Resize));
    cluster.run_for(from_secs(200));
    cluster.start_hosts(1..3);
    cluster.run_for(from_secs(40));
    assert_eq!(cluster.list_volumes()["disk"].size_bytes, 3 * SIZE_BYTES);
    cluster.assert_converged();
}

#[test]
fn refused_delete_never_fires_later() {
    let mut cluster = Cluster::new(4);
    let first = cluster.create_volume(0, "disk", &[]).unwrap();
    cluster.attach_volume(1, "disk");
    assert_error(
        cluster.delete_volume(0, "disk", false),
        IntentError::Refused,
        "attached on host1",
    );
    cluster.detach_volume(1);
    cluster.run_for(CONVERGENCE_TIME);
    assert_eq!(cluster.list_held_volumes()["disk"], BTreeSet::from([first.volume]));

    cluster.delete_volume(2, "disk", false).unwrap();
    assert_ne!(cluster.create_volume(3, "disk", &[]).unwrap().volume, first.volume);
    cluster.attach_volume(1, "disk");
    cluster.delete_volume(0, "disk", true).unwrap();
    cluster.run_for(from_secs(30));
    assert!(cluster.list_volumes().is_empty());
    cluster.assert_converged();
}

#[test]
fn queued_delete_waits_for_a_majority() {
    let mut cluster = Cluster::new(4);
    cluster.create_volume(0, "disk", &[1, 2, 3]).unwrap();
    cluster.kill_hosts(1..3);
    assert_error(cluster.delete_volume(0, "disk", true), IntentError::Pending, "recorded");
    cluster.start_hosts(1..3);
    cluster.run_for(CONVERGENCE_TIME);
    assert!(cluster.list_volumes().is_empty());
    cluster.assert_converged();
}

#[test]
fn forced_delete_frees_the_name_of_a_volume_whose_disks_were_all_wiped() {
    let mut cluster = Cluster::new(4);
    cluster.create_volume(0, "disk", &[1, 2, 3]).unwrap();
    cluster.run_for(from_secs(15));
    (1..4).for_each(|index| cluster.wipe_host(index));
    cluster.start_hosts(1..4);
    cluster.delete_volume(0, "disk", true).unwrap();
    cluster.create_volume(0, "disk", &[]).unwrap();
    cluster.run_for(from_secs(30));
    cluster.assert_converged();
}

#[test]
fn drain_empties_a_host_a_few_volumes_at_a_time() {
    let mut cluster = Cluster::new(5);
    cluster.create_volumes(30);
    cluster.run_operation(1, Operation::DrainHost("host2".into())).unwrap();
    let mut max_move_count = 0;
    cluster.wait_until("the drain ends", |cluster| {
        let replicas = cluster.get_host_status(2).replicas;
        let configs = replicas.iter().filter_map(|replica| replica.config.as_ref());
        max_move_count =
            max_move_count.max(configs.filter(|config| config.outgoing_voter.is_some()).count());
        cluster.list_intents().is_empty()
    });
    assert!((1..=4).contains(&max_move_count), "{max_move_count}");
    assert_eq!(cluster.get_host_status(2).replicas, []);
    assert_error(cluster.create_volume(0, "disk", &[2]), IntentError::Refused, "host2 is draining");
    cluster.run_for(from_secs(30));
    cluster.assert_converged();

    cluster.run_operation(0, Operation::CancelDrain("host2".into())).unwrap();
    cluster.create_volume(0, "disk", &[2]).unwrap();
}

#[test]
fn drain_of_a_dead_host_moves_its_volumes_and_ends_when_it_returns() {
    let mut cluster = Cluster::new(5);
    cluster.create_volumes(10);
    cluster.kill_host(2);
    cluster.run_operation(1, Operation::DrainHost("host2".into())).unwrap();
    cluster.run_for(CONVERGENCE_TIME);
    assert!(cluster.list_volumes().values().all(|record| !record.nodes.contains(&get_node_id(2))));
    cluster.start_host(2);
    cluster.run_for(CONVERGENCE_TIME);
    assert!(cluster.get_catalog(2).policy.is_draining(get_node_id(2)));
    cluster.assert_converged();
}

#[test]
fn drain_needs_enough_other_hosts() {
    let mut cluster = Cluster::new(4);
    cluster.create_volume(0, "disk", &[0, 1, 2]).unwrap();
    cluster.run_operation(1, Operation::DrainHost("host3".into())).unwrap();
    assert_error(
        cluster.run_operation(0, Operation::DrainHost("host2".into())),
        IntentError::Refused,
        "there are 2",
    );
}

#[test]
fn create_waits_for_a_rack_that_has_returned_since_the_last_survey() {
    let mut cluster = Cluster::with_options(6, 3, 0);
    cluster.run_for(from_secs(5));
    let rack = [2, 5];
    cluster.kill_hosts(rack);
    cluster.create_volume(0, "early", &[]).unwrap();
    cluster.run_for(from_secs(10));
    cluster.start_hosts(rack);
    cluster.message_delays.extend(rack.map(|index| (index, from_secs(1) / 10)));
    cluster.run_for(from_secs(5));
    let nodes = cluster.create_volume(0, "late", &[]).unwrap().nodes;
    assert!(rack.iter().any(|index| nodes.contains(&get_node_id(*index))));
}

#[test]
fn clone_whose_image_no_host_has_is_refused_also_as_a_recorded_intent() {
    let origin = qvol_core::ImageOrigin {
        volume: qvol_core::VolumeId(1),
        snapshot: qvol_core::SnapshotId(1),
        volume_name: "base".into(),
        snapshot_name: "golden".into(),
        size_bytes: SIZE_BYTES,
        tenant: None,
    };
    let image = Some(qvol_core::Image { origin, content: Default::default() }.into());
    let spec = VolumeSpec { image, ..build_spec("disk", &[]) };
    let mut cluster = Cluster::new(4);
    let mut create =
        |spec| get_single_location(cluster.run_operation(0, Operation::CreateVolumes(vec![spec])));
    assert_error(create(spec.clone()), IntentError::Refused, "with a copy of its image");
    let small_spec = VolumeSpec { size_bytes: 512, ..spec.clone() };
    assert_error(create(small_spec), IntentError::Invalid, "cannot be smaller");

    let action = records::Action::Create { spec, placement: None };
    let intent = records::Intent {
        id: 1,
        unix_time: 0,
        action,
        history: None,
        last_error: None,
        predecessors: Vec::new(),
        format_version: None,
    };
    cluster.write_store(vec![(intent.get_key(), Some(serde_json::to_string(&intent).unwrap()))]);
    cluster.wait_until("the intent is removed", |cluster| cluster.list_intents().is_empty());
    assert!(cluster.list_volumes().is_empty());
    cluster.create_volume(0, "disk", &[]).unwrap();
}

#[test]
fn a_tenant_cancels_only_its_own_pending_create() {
    let [red, blue] = [1, 2].map(|id| Some(qvol_core::TenantId(id)));
    let mut cluster = Cluster::new(4);
    cluster.run_for(from_secs(3));
    let spec = VolumeSpec { tenant: red, ..build_spec("disk", &[1, 2, 3]) };
    cluster.start_operation(0, Operation::CreateVolumes(vec![spec]));
    cluster.wait_until_intent_recorded();
    cluster.kill_host(3);
    let mut cancel =
        |tenant| cluster.run_operation(0, Operation::CancelCreate("disk".into(), tenant));
    assert_error(cancel(blue), IntentError::NotFound, "does not exist");
    assert_eq!(cancel(red), Ok(OperationReply::Done));
    assert_eq!(cluster.list_intents(), []);
}

#[test]
fn create_waits_for_hosts_that_answer_its_survey_late() {
    let mut cluster = Cluster::new(3);
    cluster.create_volumes(1);
    cluster.run_for(from_secs(30));
    // Longer than a create waits for hosts to qualify, and shorter than a call's timeout.
    cluster.message_delays.extend([1, 2].map(|index| (index, from_secs(14) / 5)));
    let token = cluster.start_create(0, "late", &[]);
    cluster.run_for(from_secs(5) / 2);
    cluster.message_delays.clear();
    get_single_location(cluster.wait_for_result(token)).unwrap();
}
