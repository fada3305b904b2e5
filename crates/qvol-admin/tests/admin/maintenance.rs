//! `ok-to-stop` and the live resync limits.

use std::collections::BTreeSet;

use qvol_admin::{ErrorKind, HostSelection, ProblemKind, ResyncLimitsRequest};
use qvol_core::{
    Call, DiskMode, HostCall, ImportState, ImportStatus, Member, MemberState, ReplicaId,
    ResyncLimits, ShardState, Slot, VolumeConfig,
};

use crate::{fleet::*, server::TestServer};

fn list_blockers(server: &TestServer, nodes: &[&str], rack: Option<&str>) -> Vec<String> {
    let nodes = nodes.iter().map(|node| node.to_string()).collect();
    let verdict = server.client.check_stop(&HostSelection { nodes, rack: rack.map(Into::into) });
    let verdict = verdict.unwrap();
    assert_eq!(verdict.is_ok, verdict.blockers.is_empty());
    verdict.blockers.into_iter().map(|blocker| blocker.volume).collect()
}

#[test]
fn stop_needs_a_remaining_majority_of_complete_replicas() {
    let mut fleet = Fleet::new(60);
    fleet.add_volume("spread", [1, 21, 41]);
    fleet.add_volume("two-in-rack0", [2, 3, 42]);
    fleet.add_volume("one-stale", [4, 24, 44]);
    fleet.get_controller("one-stale").members[2].state = MemberState::Stale;
    let server = TestServer::start(fleet);

    assert!(list_blockers(&server, &["host1", "host2", "host44"], None).is_empty());
    assert!(list_blockers(&server, &[], Some("rack2")).is_empty());
    assert_eq!(list_blockers(&server, &["host1", "host21"], None), ["spread"]);
    assert_eq!(list_blockers(&server, &[], Some("rack0")), ["one-stale", "two-in-rack0"]);
    server.lock_fleet().silence_host(41);
    assert_eq!(list_blockers(&server, &["host21"], None), ["spread"]);

    let unknown_rack = HostSelection { nodes: Vec::new(), rack: Some("rack9".into()) };
    assert_eq!(server.client.check_stop(&unknown_rack).unwrap_err().kind, ErrorKind::NotFound);
}

#[test]
fn only_voter_without_corrupt_blocks_may_not_stop() {
    let mut fleet = Fleet::new(3);
    for (name, corrupt_count) in [("one", 1), ("two", 2), ("all", 3)] {
        fleet.add_volume(name, [0, 1, 2]);
        let members = &mut fleet.get_controller(name).members[..corrupt_count];
        members.iter_mut().for_each(|member| member.has_corrupt_blocks = true);
    }
    let server = TestServer::start(fleet);

    assert_eq!(list_blockers(&server, &["host2"], None), ["two"]);
    assert!(list_blockers(&server, &["host1"], None).is_empty());
}

#[test]
fn stop_counts_the_voters_that_a_move_leads_to() {
    let mut fleet = Fleet::new(4);
    let mut config = VolumeConfig::clone(&fleet.add_volume("vm", [0, 1, 2]));
    config.learners.push(Member::new(ReplicaId(7), get_node_id(3)));
    config.outgoing_voter = Some(config.voters[2].replica);
    fleet.get_controller("vm").config = config.into();
    let server = TestServer::start(fleet);

    assert_eq!(list_blockers(&server, &["host1", "host3"], None), ["vm"]);
    for nodes in [&["host1"][..], &["host3"], &["host2", "host3"]] {
        assert!(list_blockers(&server, nodes, None).is_empty(), "{nodes:?}");
    }
}

#[test]
fn copy_that_a_recovery_kept_blocks_no_stop() {
    let mut fleet = Fleet::new(7);
    let old_volume = fleet.add_volume("vm", [1, 2, 3]).volume;
    fleet.remove_controller("vm");
    fleet.get_host(2).replicas.clear();
    fleet.get_host(3).replicas.clear();
    let mut config = VolumeConfig::clone(&fleet.add_volume("vm", [3, 4, 5]));
    config.recovered_from = Some(old_volume);
    fleet.get_controller("vm").config = config.into();
    let server = TestServer::start(fleet);

    for host in ["host1", "host3"] {
        assert!(list_blockers(&server, &[host], None).is_empty(), "{host}");
    }
    assert_eq!(list_blockers(&server, &["host3", "host4"], None), ["vm"]);
}

#[test]
fn drain_without_enough_other_hosts_is_reported_as_blocked() {
    let mut fleet = Fleet::new(4);
    fleet.add_volume("vm", [0, 1, 2]);
    fleet.policy.set_draining(get_node_id(2), true, 1);
    let server = TestServer::start(fleet);
    let get_last_problem = || server.client.get_status().unwrap().problems.pop().unwrap().kind;

    assert_eq!(get_last_problem(), ProblemKind::HostDraining);
    server.lock_fleet().policy.set_draining(get_node_id(3), true, 1);
    assert_eq!(get_last_problem(), ProblemKind::DrainBlocked);
}

#[test]
fn an_earlier_removal_is_not_confirmed_without_a_current_catalog() {
    let mut fleet = Fleet::new(3);
    fleet.policy.ban_host(get_node_id(7), 0);
    let error = TestServer::start(fleet).client.remove_host("host7", false).unwrap_err();
    assert_eq!(error.kind, ErrorKind::Unavailable);
    crate::assert_contains(&error.to_string(), "may have joined again");
}

#[test]
fn resync_limits_keep_unset_values_and_report_unreachable_hosts() {
    let mut fleet = Fleet::new(2);
    fleet.silence_host(1);
    let server = TestServer::start(fleet);

    let invalid = ResyncLimitsRequest { min_bytes_per_second: Some(1 << 40), ..Default::default() };
    assert_eq!(server.client.set_resync_limits(&invalid).unwrap_err().kind, ErrorKind::Invalid);
    let valid = ResyncLimitsRequest { concurrency: Some(9), ..Default::default() };
    let report = server.client.set_resync_limits(&valid).unwrap();

    assert_eq!((report.succeeded, report.failed[0].node.as_str()), (vec!["host0".into()], "host1"));
    let limits = ResyncLimits { concurrency: 9, ..ResyncLimits::default() };
    let expected = [(get_node_id(0), HostCall::SetResyncLimits(Some(limits)))];
    assert_eq!(server.lock_fleet().list_changes(), expected);
}

#[test]
fn any_rack_label_that_the_config_allows_selects_its_hosts() {
    let mut fleet = Fleet::new(4);
    fleet.add_volume("vm", [0, 1, 2]);
    for (index, rack) in ["hall 2/row 1", "hall 2/row 1", "", ""].into_iter().enumerate() {
        fleet.get_host(index).host.rack = rack.into();
    }
    let server = TestServer::start(fleet);

    assert_eq!(list_blockers(&server, &[], Some("hall 2/row 1")), ["vm"]);
    let no_label = HostSelection { nodes: Vec::new(), rack: Some(String::new()) };
    assert_eq!(server.client.check_stop(&no_label).unwrap_err().kind, ErrorKind::NotFound);
}

#[test]
fn retained_replica_counts_for_its_host_while_that_is_down() {
    let mut fleet = Fleet::new(5);
    let mut config = VolumeConfig::clone(&fleet.add_volume("vm", [0, 1, 2]));
    let member = Member::new(ReplicaId(7), get_node_id(3));
    config.retained.push(qvol_core::RetainedReplica { member, commit_index: 1 });
    let mut copy = fleet.get_replica(2, "vm").clone();
    (copy.replica, copy.config) = (member.replica, Some(config.clone().into()));
    fleet.get_host(3).replicas.push(copy);
    fleet.get_controller("vm").config = config.into();
    fleet.policy.set_draining(get_node_id(3), true, 1);
    let server = TestServer::start(fleet);
    assert_eq!(list_blockers(&server, &["host3"], None), ["vm"]);

    server.lock_fleet().silence_host(3);
    let status = server.client.get_status().unwrap();
    assert_eq!(status.hosts[3].replica_count, 1);
    assert!(status.problems.iter().any(|problem| problem.kind == ProblemKind::DrainBlocked));
    let problem = status.problems.iter().find(|problem| problem.subject == "volume vm").unwrap();
    crate::assert_contains(&problem.cause, "host3");
}

#[test]
fn diverged_replica_that_was_replaced_counts_for_its_host() {
    let mut fleet = Fleet::new(5);
    fleet.add_volume("vm", [0, 1, 2]);
    let mut copy = fleet.get_replica(2, "vm").clone();
    (copy.replica, copy.condition) = (ReplicaId(7), qvol_core::ReplicaCondition::Diverged);
    fleet.get_host(3).replicas.push(copy);
    fleet.policy.set_draining(get_node_id(3), true, 1);
    let status = TestServer::start(fleet).client.get_status().unwrap();
    assert_eq!(status.hosts[3].replica_count, 1);
    assert!(status.problems.iter().any(|problem| problem.kind == ProblemKind::DrainBlocked));
}

#[test]
fn stop_of_the_relay_between_two_voters_is_refused() {
    let mut fleet = Fleet::new(5);
    fleet.add_volume("vm", [1, 2, 3]);
    fleet.get_controller("vm").members[2].state = MemberState::Unreachable;
    let fault = qvol_core::paths::PathFault { peer: get_node_id(2), relay: Some(get_node_id(4)) };
    fleet.get_host(1).path_faults.push(fault);
    fleet.get_host(4).relayed_nodes = Some(vec![get_node_id(1), get_node_id(2)]);
    let server = TestServer::start(fleet);
    assert_eq!(list_blockers(&server, &["host4"], None), ["vm"]);
    server.lock_fleet().get_host(4).relayed_nodes = None;
    assert_eq!(list_blockers(&server, &["host4"], None), ["vm"]);
    assert!(list_blockers(&server, &["host0"], None).is_empty());
}

#[test]
fn stop_of_silent_hosts_is_refused_without_a_current_catalog() {
    let mut fleet = Fleet::new(4);
    (1..4).for_each(|index| fleet.silence_host(index));
    let selection = HostSelection { nodes: vec!["host2".into(), "host3".into()], rack: None };
    let error = TestServer::start(fleet).client.check_stop(&selection).unwrap_err();
    crate::assert_contains(&error.message, "cannot determine which volumes");
}

#[test]
fn stop_of_the_only_silent_host_needs_no_current_catalog() {
    let mut fleet = Fleet::new(4);
    fleet.add_volume("vm", [1, 2, 3]);
    fleet.silence_host(3);
    assert!(list_blockers(&TestServer::start(fleet), &["host3"], None).is_empty());
}

#[test]
fn stop_needs_that_the_remaining_disks_complete_a_write() {
    let mut fleet = Fleet::new(3);
    fleet.add_volume("vm", [0, 1, 2]);
    fleet.hosts_with_failed_disks.insert(get_node_id(2));
    let server = TestServer::start(fleet);
    assert_eq!(list_blockers(&server, &["host1"], None), ["vm"]);
    assert!(list_blockers(&server, &["host2"], None).is_empty());
}

#[test]
fn finalize_refuses_while_an_outdated_attach_runs() {
    let mut fleet = Fleet::new(3);
    fleet.hosts.values_mut().for_each(|status| status.host.feature_level = 2);
    for (index, instance, seconds) in [(1, "dead:/nbd.sock", 60), (2, "old:/nbd.sock", 1)] {
        let status = qvol_core::FrontendStatus {
            instance: instance.into(),
            feature_level: 1,
            ..<_>::default()
        };
        fleet.get_host(index).frontends.push(qvol_core::ReportedFrontend {
            id: qvol_core::NodeId::for_frontend(None, index as u64),
            silence: std::time::Duration::from_secs(seconds),
            status: status.into(),
        });
    }
    let error = TestServer::start(fleet).client.finalize_upgrade().unwrap_err();
    crate::assert_contains(&error.message, "`qvol attach` on old:/nbd.sock has feature level 1");
}

/// Returns the hosts that have been called, once for each call.
fn list_called_hosts(server: &TestServer) -> Vec<qvol_core::NodeId> {
    let fleet = server.lock_fleet();
    let get_node = |call: &Call| if let Call::Host(node, _) = call { Some(*node) } else { None };
    fleet.calls.iter().filter_map(get_node).collect()
}

#[test]
fn stop_of_a_running_host_involves_only_the_hosts_of_its_volumes() {
    let mut fleet = Fleet::new(600);
    fleet.add_volume("first", [1, 21, 41]);
    fleet.add_volume("second", [22, 42, 1]);
    fleet.add_volume("unrelated", [21, 100, 101]);
    (100..200).for_each(|index| fleet.silence_host(index));
    let server = TestServer::start(fleet);
    assert!(list_blockers(&server, &["host1"], None).is_empty());
    let expected = BTreeSet::from([1, 21, 22, 41, 42].map(get_node_id));
    assert_eq!(BTreeSet::from_iter(list_called_hosts(&server)), expected);
}

#[test]
fn stop_accepts_volumes_that_are_behind_at_different_times() {
    let mut fleet = Fleet::new(5);
    fleet.add_volume("first", [1, 2, 0]);
    fleet.add_volume("second", [3, 4, 0]);
    fleet.get_controller("first").members[1].state = MemberState::Stale;
    let server = TestServer::start(fleet);
    server.lock_fleet().on_first_sync = Some(|fleet| {
        fleet.get_controller("first").members[1].state = MemberState::Complete;
        fleet.get_controller("second").members[1].state = MemberState::Stale;
    });
    assert!(list_blockers(&server, &["host0"], None).is_empty());
    assert_eq!(list_blockers(&server, &["host0"], None), ["second"]);
}

#[test]
fn stop_does_not_count_on_a_disk_that_returns_after_the_syncs() {
    let mut fleet = Fleet::new(3);
    fleet.add_volume("vm", [0, 1, 2]);
    fleet.get_controller("vm").members[1].state = MemberState::Stale;
    fleet.silence_host(2);
    fleet.hosts_with_failed_disks.insert(get_node_id(2));
    let server = TestServer::start(fleet);
    server.lock_fleet().on_first_sync = Some(|fleet| {
        fleet.get_controller("vm").members[1].state = MemberState::Complete;
        fleet.silent_hosts.clear();
    });
    assert_eq!(list_blockers(&server, &["host0"], None), ["vm"]);
}

/// host4 has replaced host3, and only the outdated replica on host3 answers.
fn build_fleet_with_outdated_replica() -> Fleet {
    let mut fleet = Fleet::new(6);
    fleet.add_volume("vm", [1, 2, 3]);
    fleet.remove_controller("vm");
    [1, 2].into_iter().for_each(|index| fleet.silence_host(index));
    fleet
}

#[test]
fn host_that_only_the_catalog_names_may_hold_the_newest_replica() {
    let mut fleet = build_fleet_with_outdated_replica();
    fleet.volumes.get_mut("vm").unwrap().nodes[2] = get_node_id(4);
    fleet.silence_host(4);
    let server = TestServer::start(fleet);
    let status = server.client.get_status().unwrap();
    assert_eq!(status.hosts[4].replica_count, 1);
    let problem = status.problems.iter().find(|problem| problem.subject == "volume vm").unwrap();
    crate::assert_contains(&problem.action, "start host4");
    let plan = server.client.plan_recovery(&"vm".into(), None, true).unwrap();
    assert_eq!(plan.lost_nodes, ["host1", "host2", "host4"]);
}

#[test]
fn silent_disk_is_not_removed_while_any_volume_lacks_its_majority() {
    let mut fleet = build_fleet_with_outdated_replica();
    let host = fleet.get_host(4);
    for (slot, state) in [(Slot(0), ShardState::Running), (Slot(1), ShardState::Opening)] {
        host.host.disks.insert(slot, DiskMode::Active);
        host.shards.insert(slot, state);
    }
    let error = TestServer::start(fleet).client.remove_disk("host4", 1, false).unwrap_err();
    crate::assert_contains(&error.message, "may hold a replica of vm");
}

#[test]
fn stop_is_refused_while_the_remaining_voters_need_it_to_confirm_blocks() {
    let mut fleet = Fleet::new(4);
    fleet.add_volume("vm", [1, 2, 3]);
    let import = Some(ImportStatus {
        state: ImportState::Confirming,
        remaining_bytes: 0,
        blocked_offset: None,
        is_waiting_for_space: false,
        unconfirmed_offset: Some(0),
    });
    [1, 3].into_iter().for_each(|index| fleet.get_replica(index, "vm").import = import);
    let server = TestServer::start(fleet);
    assert_eq!(list_blockers(&server, &["host2"], None), ["vm"]);
    assert!(list_blockers(&server, &["host1"], None).is_empty());
}

#[test]
fn concurrent_reports_share_their_surveys() {
    const REQUEST_COUNT: usize = 24;
    let mut fleet = Fleet::new(4);
    fleet.silence_host(3);
    let server = TestServer::start(fleet);
    std::thread::scope(|scope| {
        for _ in 0..REQUEST_COUNT {
            scope.spawn(|| server.client.list_hosts().unwrap());
        }
    });
    let survey_count = list_called_hosts(&server).len() / 4;
    assert!(survey_count <= REQUEST_COUNT / 2, "{survey_count}");
}

#[test]
fn restored_volume_counts_beside_a_tombstone_of_its_earlier_deletion() {
    let mut fleet = Fleet::new(4);
    let mut config = VolumeConfig::clone(&fleet.add_volume("vm", [0, 1, 2]));
    config.version.epoch.number = 1_800_000_000_000;
    fleet.get_host(2).deleted_volumes.push(config.volume);
    fleet.get_controller("vm").config = config.clone().into();
    (0..3).for_each(|index| fleet.get_replica(index, "vm").config = Some(config.clone().into()));
    let server = TestServer::start(fleet);

    assert_eq!(server.client.list_volumes().unwrap().len(), 1);
    assert!(list_blockers(&server, &["host2"], None).is_empty());
    server.lock_fleet().silence_host(1);
    assert_eq!(list_blockers(&server, &["host2"], None), ["vm"]);
}

#[test]
fn host_removal_does_not_discard_a_retained_replica_that_answers() {
    let mut fleet = Fleet::new(4);
    let mut config = VolumeConfig::clone(&fleet.add_volume("vm", [0, 1, 2]));
    let member = Member::new(ReplicaId(7), get_node_id(3));
    config.retained.push(qvol_core::RetainedReplica { member, commit_index: COMMIT_INDEX });
    fleet.get_controller("vm").config = config.clone().into();
    let mut copy = fleet.get_replica(2, "vm").clone();
    (copy.replica, copy.config) = (member.replica, Some(config.into()));
    fleet.get_host(3).replicas.push(copy);
    let error = TestServer::start(fleet).client.remove_host("host3", true).unwrap_err();
    crate::assert_contains(&error.message, "only intact copy");
}
