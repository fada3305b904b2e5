//! How the hosts' answers are merged into reports.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use qvol_admin::{ErrorKind, HostState, ProblemKind, ReplicaFault, ReplicaState, VolumeReport};
use qvol_core::*;

use crate::{assert_contains, fleet::*, server::TestServer};

fn list_replica_states(volume: &VolumeReport) -> Vec<ReplicaState> {
    volume.replicas.iter().map(|replica| replica.state).collect()
}

#[test]
fn missing_answers_never_count_as_healthy() {
    use ReplicaState::*;
    let mut fleet = Fleet::new(7);
    fleet.add_volume("all-answer", [0, 1, 2]);
    fleet.add_volume("member-silent", [0, 1, 4]);
    fleet.add_volume("majority-silent", [0, 4, 5]);
    fleet.add_volume("controller-silent", [4, 0, 1]);
    fleet.add_volume("no-controller", [4, 5, 0]);
    fleet.add_volume("only-in-catalog", [4, 5, 6]);
    fleet.add_volume("member-wiped", [0, 1, 3]);
    fleet.remove_controller("no-controller");
    fleet.get_host(3).replicas.clear();
    (4..7).for_each(|index| fleet.silence_host(index));
    let server = TestServer::start(fleet);

    let volumes = server.client.list_volumes().unwrap();
    let actual: Vec<_> =
        volumes.iter().map(|v| (v.name.as_str(), v.state, list_replica_states(v))).collect();
    let expected = [
        ("all-answer", VolumeState::Healthy, vec![Complete; 3]),
        ("controller-silent", VolumeState::Unknown, vec![Unreachable, Complete, Complete]),
        ("majority-silent", VolumeState::Unknown, vec![Complete, Unreachable, Unreachable]),
        ("member-silent", VolumeState::Degraded, vec![Complete, Complete, Unreachable]),
        ("member-wiped", VolumeState::Degraded, vec![Complete, Complete, Stale]),
        ("no-controller", VolumeState::Unavailable, vec![Unreachable, Unreachable, Complete]),
        ("only-in-catalog", VolumeState::Unknown, vec![Unreachable; 3]),
    ];
    assert_eq!(actual, expected);

    let status = server.client.get_status().unwrap();
    let first = &status.problems[0];
    assert_eq!((first.subject.as_str(), first.age_seconds), ("volume no-controller", Some(42)));
    assert_contains(&first.cause, "host4 is unreachable or late, host5 is unreachable or late");
    assert_contains(&first.action, "start host4 or host5");
    assert!(status.problems.iter().any(|problem| problem.kind == ProblemKind::StoreUnavailable));
}

#[test]
fn name_of_two_volumes_is_a_problem() {
    let mut fleet = Fleet::new(6);
    let configs = [[0, 1, 2], [3, 4, 5]].map(|hosts| fleet.add_volume("vm", hosts));
    fleet.add_volume("other", [0, 1, 2]);
    let mut problems = TestServer::start(fleet).client.get_status().unwrap().problems;
    problems.retain(|problem| problem.kind == ProblemKind::NameConflict);
    let [problem] = &problems[..] else { panic!("{problems:?}") };
    assert_contains(&problem.cause, &format!("{} on host0", configs[0].volume));
    assert_contains(&problem.cause, &format!("{} on host3", configs[1].volume));
}

#[test]
fn status_of_a_superseded_controller_is_ignored() {
    let mut fleet = Fleet::new(3);
    let mut config = VolumeConfig::clone(&fleet.add_volume("vm", [0, 1, 2]));
    config.version.epoch = Epoch { number: 6, node: get_node_id(1), ..Epoch::default() };
    let config = Arc::new(config);
    let mut successor = fleet.get_controller("vm").clone();
    (successor.config, successor.state) = (config.clone(), VolumeState::Rebuilding);
    successor.members[0].state = MemberState::Stale;
    fleet.get_host(1).volumes.push(successor);
    let server = TestServer::start(fleet);

    let volume = server.client.get_volume("vm").unwrap();
    assert_eq!((volume.state, volume.epoch), (VolumeState::Rebuilding, 6));
    assert_eq!(volume.controller.as_deref(), Some("host1"));

    // Only a replica's config now tells of the successor.
    server.lock_fleet().get_replica(2, "vm").config = Some(config);
    server.lock_fleet().silence_host(1);
    let volume = server.client.get_volume("vm").unwrap();
    assert_eq!((volume.state, volume.epoch, volume.controller), (VolumeState::Unknown, 6, None));
}

#[test]
fn tombstone_outranks_older_reports_and_the_catalog() {
    let mut fleet = Fleet::new(6);
    let deleted = fleet.add_volume("deleted", [0, 1, 2]);
    let old = fleet.add_volume("recreated", [0, 1, 2]);
    let new = fleet.add_volume("recreated", [3, 4, 5]);
    fleet.volumes.insert("recreated".into(), VolumeLocation::from(&*old));
    fleet.get_host(1).deleted_volumes = vec![deleted.volume, old.volume];
    let server = TestServer::start(fleet);

    assert_eq!(server.client.get_volume("deleted").unwrap_err().kind, ErrorKind::NotFound);
    assert_eq!(server.client.get_volume("recreated").unwrap().id, new.volume.to_string());
    assert_eq!(server.client.list_volumes().unwrap().len(), 1);
}

#[test]
fn show_asks_only_the_volumes_nodes_and_follows_a_stale_catalog() {
    let mut fleet = Fleet::new(50);
    let mut config = VolumeConfig::clone(&fleet.add_volume("vm", [10, 11, 12]));
    config.events.push(ConfigEvent {
        unix_time: 1,
        epoch: 5,
        generation: 0,
        description: "moved".into(),
    });
    fleet.get_controller("vm").config = Arc::new(config);
    fleet.volumes.get_mut("vm").unwrap().nodes = [12, 13, 14].map(get_node_id).into();
    let server = TestServer::start(fleet);

    let volume = server.client.get_volume("vm").unwrap();
    assert_eq!(
        (volume.state, volume.events[0].description.as_str()),
        (VolumeState::Healthy, "moved")
    );
    let calls = std::mem::take(&mut server.lock_fleet().calls);
    let asked_nodes: BTreeSet<NodeId> = (calls.iter())
        .filter_map(|call| if let Call::Host(node, _) = call { Some(*node) } else { None })
        .collect();
    assert_eq!(asked_nodes, (10..15).map(get_node_id).collect());

    server.lock_fleet().volumes.clear();
    assert_eq!(server.client.get_volume("vm").unwrap().state, VolumeState::Healthy);
}

#[test]
fn full_and_lost_replicas_are_stale_with_a_fault() {
    let mut fleet = Fleet::new(3);
    fleet.add_volume("vm", [0, 1, 2]);
    fleet.get_controller("vm").members[1].state = MemberState::Full;
    fleet.get_replica(2, "vm").condition = ReplicaCondition::Lost("rolled back".into());

    let volume = TestServer::start(fleet).client.get_volume("vm").unwrap();
    let faults: Vec<_> = volume.replicas.iter().map(|replica| replica.fault).collect();
    assert_eq!(faults, [None, Some(ReplicaFault::Full), Some(ReplicaFault::Lost)]);
    assert_eq!(list_replica_states(&volume)[1..], [ReplicaState::Stale; 2]);
}

#[test]
fn a_member_that_its_controller_counts_as_lost_has_no_fault_once_its_host_reports_it_intact() {
    let mut fleet = Fleet::new(3);
    fleet.add_volume("vm", [0, 1, 2]);
    for index in [1, 2] {
        fleet.get_controller("vm").members[index].state = MemberState::Lost;
    }
    fleet.get_replica(2, "vm").is_rejecting_requests = true;

    let volume = TestServer::start(fleet).client.get_volume("vm").unwrap();
    let faults: Vec<_> = volume.replicas.iter().map(|replica| replica.fault).collect();
    assert_eq!(faults, [None, None, Some(ReplicaFault::Lost)]);
    assert_eq!(list_replica_states(&volume)[1..], [ReplicaState::Stale; 2]);
}

#[test]
fn a_host_that_seldom_answers_is_slow_and_not_to_be_started() {
    let mut fleet = Fleet::new(3);
    fleet.add_volume("vm", [0, 1, 2]);
    let member = &mut fleet.get_controller("vm").members[2];
    (member.state, member.is_slow) = (MemberState::Unreachable, true);
    fleet.silence_host(2);

    let problems = TestServer::start(fleet).client.get_status().unwrap().problems;
    for kind in [ProblemKind::HostSlow, ProblemKind::VolumeDegraded] {
        let problem = problems.iter().find(|problem| problem.kind == kind).unwrap();
        assert_contains(&problem.cause, "slow, not dead");
        assert!(problem.action.starts_with("check"), "{problem:?}");
    }
}

#[test]
fn two_serving_groups_of_one_volume_are_a_problem() {
    let mut fleet = Fleet::new(5);
    let old_config = fleet.add_volume("vm", [0, 1, 2]);
    fleet.add_volume("moved", [3, 4, 0]);
    for index in [3, 4] {
        let replica = fleet.get_replica(index, "moved");
        let config = std::sync::Arc::make_mut(replica.config.as_mut().unwrap());
        (config.volume, config.name) = (old_config.volume, old_config.name.clone());
        replica.volume = old_config.volume;
    }
    let expected = ["on host3, host4", "on host0, host1, host2"];
    let problems = TestServer::start(fleet).client.get_status().unwrap().problems;
    let split =
        problems.iter().find(|problem| problem.kind == ProblemKind::ReplicaDiverged).unwrap();
    assert!(expected.iter().all(|hosts| split.cause.contains(hosts)), "{split:?}");
}

#[test]
fn listed_volume_whose_hosts_are_down_is_not_hidden_by_a_serving_volume_of_its_name() {
    let mut fleet = Fleet::new(6);
    let abandoned = fleet.add_volume("vm", [0, 1, 2]).volume;
    let listed = fleet.add_volume("vm", [3, 4, 5]).volume;
    (3..6).for_each(|index| fleet.silence_host(index));
    let status = TestServer::start(fleet).client.get_status().unwrap();
    assert_eq!(status.volumes.total, 2);
    let conflict = status.problems.iter().find(|it| it.kind == ProblemKind::NameConflict).unwrap();
    assert!([abandoned, listed].iter().all(|id| conflict.cause.contains(&id.to_string())));
}

#[test]
fn incidents_name_their_volume_and_host() {
    let mut fleet = Fleet::new(3);
    let volume = fleet.add_volume("vm", [0, 1, 2]).volume;
    let kinds = [qvol_core::IncidentKind::StateLost, qvol_core::IncidentKind::InvariantViolated];
    let incidents =
        kinds.map(|kind| qvol_core::Incident { volume, kind, description: "the details".into() });
    fleet.get_host(1).incidents.extend(incidents);

    let mut problems = TestServer::start(fleet).client.get_status().unwrap().problems;
    problems.retain(|problem| problem.kind != ProblemKind::StoreUnavailable);
    let kinds = Vec::from_iter(problems.iter().map(|problem| problem.kind));
    assert_eq!(kinds, [ProblemKind::StateLost, ProblemKind::InvariantViolated]);
    for problem in problems {
        assert_eq!(
            (problem.severity, &*problem.subject),
            (qvol_admin::Severity::Critical, "volume vm")
        );
        assert!(problem.cause.contains("the details") && problem.action.contains("host1"));
    }
}

#[test]
fn large_fleet_with_a_silent_rack_is_counted_exactly() {
    let fleet = Fleet::build_large();
    let is_untouched = |location: &&VolumeLocation| {
        location.nodes.iter().all(|node| !fleet.silent_hosts.contains(node))
    };
    let expected_healthy_count = fleet.volumes.values().filter(is_untouched).count();
    let server = TestServer::start(fleet);

    let status = server.client.get_status().unwrap();
    assert_eq!((status.volumes.total, status.volumes.healthy), (9000, expected_healthy_count));
    let host_problems = status.problems.iter().filter(|p| p.kind == ProblemKind::HostUnreachable);
    let subjects: Vec<&str> = host_problems.map(|problem| problem.subject.as_str()).collect();
    assert_eq!(subjects, ["rack rack7", "host host33", "host host410"]);

    assert_eq!(server.client.list_volumes().unwrap().len(), 9000);
}

#[test]
fn late_host_is_awaited_beside_one_that_is_down() {
    let mut fleet = Fleet::new(4);
    fleet.add_volume("vm", [0, 1, 2]);
    fleet.stop_host(1, Duration::from_secs(60));
    fleet.answer_delays.insert(get_node_id(2), Duration::from_millis(650));

    let hosts = TestServer::start(fleet).client.get_status().unwrap().hosts;
    let unreachable = hosts.iter().filter(|host| host.state == HostState::Unreachable);
    assert_eq!(Vec::from_iter(unreachable.map(|host| host.name.as_str())), ["host1"]);
}

#[test]
fn survey_continues_while_answers_keep_arriving() {
    let mut fleet = Fleet::new(40);
    let delays =
        (0..40).map(|index| (get_node_id(index), Duration::from_millis(40) * index as u32));
    fleet.answer_delays = delays.collect();
    fleet.silence_host(7);

    let hosts = TestServer::start(fleet).client.list_hosts().unwrap();
    let unreachable = hosts.iter().filter(|host| host.state == HostState::Unreachable);
    assert_eq!(Vec::from_iter(unreachable.map(|host| host.name.as_str())), ["host7"]);
}

#[test]
fn unknown_name_is_undetermined_while_a_host_and_the_store_are_silent() {
    let server = TestServer::start(Fleet::new(6));
    assert_eq!(server.client.get_volume("disk").unwrap_err().kind, ErrorKind::NotFound);
    server.lock_fleet().silence_host(3);
    let error = server.client.get_volume("disk").unwrap_err();
    assert_eq!(error.kind, ErrorKind::Unavailable);
    assert!(error.message.contains("1 of 6 hosts did not answer"), "{error}");
}
