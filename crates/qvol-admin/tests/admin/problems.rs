//! Status and the metrics report each problem, and only real ones.

use qvol_core::*;
use serde_json::Value;

use crate::{assert_contains, fleet::*, run_command, server::TestServer};

/// Returns the first problem of `kind`, as JSON.
#[track_caller]
fn find_problem(fleet: Fleet, kind: &str) -> String {
    let problems = TestServer::start(fleet).client.get_status().unwrap().problems;
    let mut values = problems.iter().map(|problem| serde_json::json!(problem));
    values.find(|it| it["kind"] == kind).unwrap_or_else(|| panic!("{problems:?}")).to_string()
}

fn scrape_metrics(fleet: Fleet) -> String {
    run_command(&mut TestServer::start(fleet).build_read_only_request("/metrics"))
}

fn build_fleet(hosts: [usize; 3]) -> Fleet {
    let mut fleet = Fleet::new(4);
    fleet.add_volume("vm", hosts);
    fleet
}

#[test]
fn volume_whose_majority_is_full_is_critical() {
    let mut fleet = build_fleet([0, 1, 2]);
    let controller = fleet.get_controller("vm");
    controller.state = VolumeState::Degraded;
    controller.members[1..].iter_mut().for_each(|member| member.state = MemberState::Full);
    assert_contains(&find_problem(fleet, "volume_full"), "critical");
}

#[test]
fn swapped_disks_are_to_be_returned_and_not_recovered() {
    let mut fleet = build_fleet([0, 1, 2]);
    fleet.remove_controller("vm");
    let [first, second] = [1, 2].map(|index| std::mem::take(&mut fleet.get_host(index).replicas));
    (fleet.get_host(1).replicas, fleet.get_host(2).replicas) = (second, first);
    assert_contains(&find_problem(fleet, "volume_unavailable"), "return the data directory");
}

#[test]
fn copy_of_a_data_directory_on_another_host_is_no_fault_of_the_original() {
    for (original, other) in [(2, 3), (3, 2)] {
        let mut fleet = build_fleet([0, 1, original]);
        let mut copy = fleet.get_replica(original, "vm").clone();
        copy.condition = ReplicaCondition::Lost("the disk is from another host".into());
        fleet.get_host(other).replicas.push(copy);
        assert_eq!(
            TestServer::start(fleet).client.list_volumes().unwrap()[0].state,
            VolumeState::Healthy
        );
    }
}

#[test]
fn low_space_isolation_and_a_majority_in_one_rack_are_reported() {
    let mut fleet = Fleet::new(3);
    fleet.get_host(1).space.free_bytes = 1 << 40;
    assert_contains(&find_problem(fleet, "disk_space_low"), "8%");
    let mut fleet = Fleet::new(3);
    (1..3).for_each(|index| fleet.silence_host(index));
    assert_contains(&find_problem(fleet, "node_isolated"), "seeds");
    let mut fleet = Fleet::new(60);
    fleet.add_volume("spread", [1, 21, 41]);
    fleet.add_volume("vm", [1, 2, 41]);
    assert_contains(&find_problem(fleet, "majority_in_one_rack"), "move vm --from host2");
}

#[test]
fn drain_that_only_a_leftover_holds_up_is_blocked() {
    let mut fleet = Fleet::new(7);
    let volume = fleet.add_volume("vm", [1, 2, 3]).volume;
    fleet.remove_controller("vm");
    fleet.abandoned_volumes.insert(volume, "vm".into());
    fleet.add_volume("vm", [4, 5, 6]);
    fleet.policy.set_draining(get_node_id(3), true, 1);
    (2..4).for_each(|index| fleet.silence_host(index));
    assert_contains(&find_problem(fleet, "drain_blocked"), "leftover");
}

#[test]
fn hung_disk_degrades_its_volumes_and_shows_in_the_metrics() {
    let build_hung_fleet = || {
        let mut fleet = build_fleet([0, 1, 2]);
        fleet.get_host(0).shards.insert(Slot(0), ShardState::Hung);
        let controller = fleet.get_controller("vm");
        (controller.state, controller.members[0].state) =
            (VolumeState::Rebuilding, MemberState::Stale);
        fleet
    };
    assert_contains(&find_problem(build_hung_fleet(), "volume_degraded"), "host0");
    let text = scrape_metrics(build_hung_fleet());
    assert_contains(&text, "qvol_disk_unavailable 1\n");
    assert_contains(&text, r#"qvol_volume_degraded_seconds{volume="vm"} 90"#);
}

#[test]
fn volume_without_an_intact_voter_shows_in_the_metrics() {
    let mut fleet = build_fleet([0, 1, 2]);
    fleet.remove_controller("vm");
    (0..3).for_each(|index| fleet.get_replica(index, "vm").condition = ReplicaCondition::Copied);
    assert_contains(&scrape_metrics(fleet), r#"qvol_volume_without_voters{volume="vm"} 1"#);
}

#[test]
fn leftover_reports_no_outage_under_the_name_of_its_successor() {
    let mut fleet = build_fleet([0, 1, 2]);
    fleet.remove_controller("vm");
    fleet.abandoned_volumes.insert(fleet.volumes["vm"].volume, "vm".into());
    fleet.add_volume("vm", [1, 2, 3]);
    assert!(!scrape_metrics(fleet).contains(r#"volume="vm""#));
}

#[test]
fn move_of_a_learner_is_refused() {
    let mut fleet = build_fleet([0, 1, 2]);
    let config = std::sync::Arc::make_mut(&mut fleet.get_controller("vm").config);
    config.learners.push(Member::new(ReplicaId(7), get_node_id(3)));
    let request = qvol_admin::MoveRequest { from: "host3".into(), to: None };
    let error = TestServer::start(fleet).client.start_move(&"vm".into(), &request).unwrap_err();
    assert_eq!(error.kind, qvol_admin::ErrorKind::Refused);
}

#[test]
fn errors_of_the_router_have_a_kind() {
    let server = TestServer::start(Fleet::new(3));
    for (method, path, expected_kind) in [
        ("GET", "/v1/volume", "not_found"),
        ("POST", "/v1/volumes/vm/size", "invalid"),
        ("PUT", "/v1/hosts/%ff/drain", "invalid"),
    ] {
        let reply = run_command(server.build_admin_request(path).args(["--request", method]));
        assert_eq!(serde_json::from_str::<Value>(&reply).unwrap()["kind"], expected_kind);
    }
}

#[test]
fn wrong_clock_is_blamed_on_its_host() {
    for (offset, expected) in [(-90, "90 s behind"), (90, "90 s ahead")] {
        let mut fleet = Fleet::new(3);
        let time = &mut fleet.get_host(2).unix_time;
        *time = time.wrapping_add_signed(offset);
        let problem = find_problem(fleet, "clock_wrong");
        assert_contains(&problem, "host host2");
        assert_contains(&problem, expected);
    }
}

#[test]
fn scrape_of_a_healthy_cluster_asks_one_other_host() {
    let mut fleet = Fleet::new(4);
    fleet.add_volume("own", [0, 1, 2]);
    fleet.add_volume("other", [1, 2, 3]);
    let server = TestServer::start(fleet);
    run_command(&mut server.build_read_only_request("/metrics"));
    let calls = server.lock_fleet().calls.clone();
    let is_remote = |call: &&Call| matches!(call, Call::Host(node, _) if *node != get_node_id(0));
    assert_eq!(calls.iter().filter(is_remote).count(), 1, "{calls:?}");
}

#[test]
fn rack_that_was_drained_and_stopped_is_no_problem() {
    let mut fleet = Fleet::new(22);
    for index in 20..22 {
        fleet.policy.set_draining(get_node_id(index), true, 1);
        fleet.silence_host(index);
    }
    let problems = TestServer::start(fleet).client.get_status().unwrap().problems;
    assert!(problems.iter().all(|it| it.subject == "store"), "{problems:?}");
}

#[test]
fn source_of_a_recovery_is_unavailable_until_it_is_deleted() {
    let mut fleet = Fleet::new(7);
    let source = fleet.add_volume("vm", [1, 2, 3]).volume;
    fleet.remove_controller("vm");
    (2..4).for_each(|index| fleet.silence_host(index));
    let name = "vm.r-0000000000000007";
    fleet.add_volume(name, [4, 5, 6]);
    std::sync::Arc::make_mut(&mut fleet.get_controller(name).config).recovered_from = Some(source);
    let problem = find_problem(fleet, "volume_unavailable");
    assert_contains(&problem, &format!("recovered as {name}"));
    assert_contains(&problem, &format!("`qvol volume delete vm --id {source} --without-majority`"));
}

#[test]
fn clone_whose_image_no_replica_has_is_corrupt() {
    let mut fleet = build_fleet([0, 1, 2]);
    let origin = ImageOrigin {
        volume: VolumeId(1),
        snapshot: SnapshotId(1),
        volume_name: "base".into(),
        snapshot_name: "golden".into(),
        size_bytes: 512,
        tenant: None,
    };
    let image = Image { origin, content: ImageContent::default() };
    std::sync::Arc::make_mut(&mut fleet.get_controller("vm").config).image = Some(image.into());
    for index in 0..3 {
        fleet.get_host(index).disks.entry(Slot(0)).or_default();
    }
    assert_contains(&find_problem(fleet, "data_corrupt"), "is waiting for its image");
}

#[test]
fn volumes_of_a_dead_host_or_rack_are_one_group_with_the_time_since_the_failure() {
    let mut fleet = Fleet::build_large();
    let volumes = fleet.hosts.values_mut().flat_map(|host| &mut host.volumes);
    for status in volumes.flat_map(|volume| &mut volume.members) {
        if status.member.node == get_node_id(33) {
            status.silence = std::time::Duration::from_secs(75);
        }
    }
    let status = TestServer::start(fleet).client.get_status().unwrap();
    let groups = &status.problem_groups;
    assert_eq!(groups.iter().map(|it| it.problem_count).sum::<usize>(), status.problems.len());
    assert!(status.problems.len() > 900 && groups.len() < 20, "{groups:#?}");
    let count_problems = |cause: &str| {
        let matching = groups.iter().filter(|it| it.oldest.cause == cause);
        Vec::from_iter(matching.map(|it| it.problem_count))
    };
    assert!(
        matches!(count_problems("degraded: host33 is unreachable")[..], [(20..)]),
        "{groups:#?}"
    );
    assert!(matches!(count_problems("degraded: rack rack7 is unreachable")[..], [(500..)]));
    let host = groups.iter().find(|it| it.subjects == ["host host33"]).unwrap();
    assert_eq!(host.oldest.age_seconds, Some(75));
}

#[test]
fn read_only_listener_reports_a_tenants_corrupt_image_only_by_its_id() {
    let mut fleet = Fleet::new(3);
    let origin = ImageOrigin {
        volume: VolumeId(1),
        snapshot: SnapshotId(1),
        volume_name: "secret".into(),
        snapshot_name: "golden".into(),
        size_bytes: 512,
        tenant: Some(TenantId(1)),
    };
    let id = origin.get_id();
    let disk = fleet.get_host(1).disks.entry(Slot(0)).or_default();
    std::sync::Arc::make_mut(&mut disk.images).push(ImageStatus {
        origin,
        content: Some(ImageContent::default()),
        copied_bytes: 512,
        allocated_bytes: 4096,
        corrupt_block_count: 1,
        replica_count: 1,
    });
    let server = TestServer::start(fleet);
    let problems = server.client.get_status().unwrap().problems;
    assert!(problems.iter().any(|it| it.subject == "image secret/golden"), "{problems:?}");
    let text = run_command(&mut server.build_read_only_request("/v1/status/recent"));
    assert!(!text.contains("secret") && !text.contains("golden"), "{text}");
    assert_contains(&text, &format!("image {id}"));
}

#[test]
fn voters_that_a_new_volume_lacks_are_lost_only_after_10_s() {
    for (seconds, is_lost) in [(None, false), (Some(1), false), (Some(10), true)] {
        let mut fleet = build_fleet([0, 1, 2]);
        fleet.remove_controller("vm");
        fleet.get_replica(0, "vm").controller_absence = seconds.map(std::time::Duration::from_secs);
        (1..3).for_each(|index| fleet.get_host(index).replicas.clear());
        let problems = TestServer::start(fleet).client.get_status().unwrap().problems;
        for command in ["volume recover", "--without-majority"] {
            let is_advised = problems.iter().any(|it| it.action.contains(command));
            assert_eq!(is_advised, is_lost, "{problems:?}");
        }
    }
}

#[test]
fn unfinished_import_with_a_recorded_writer_needs_a_forced_delete() {
    let mut fleet = build_fleet([0, 1, 2]);
    let config = std::sync::Arc::make_mut(&mut fleet.get_controller("vm").config);
    config.add_import_marker(SnapshotId(1));
    let mut report = TestServer::start(fleet).client.list_volumes().unwrap().remove(0);
    let is_force_advised = |report: &qvol_admin::VolumeReport| {
        qvol_admin::diagnose_volume(report)[0].action.contains("delete vm --force")
    };
    assert!(!is_force_advised(&report));
    report.writing_clients.push("importer".into());
    assert!(is_force_advised(&report));
}

#[test]
fn majority_beside_a_failed_disk_gets_no_advice_to_delete_or_to_start_the_host() {
    let mut fleet = build_fleet([0, 1, 2]);
    fleet.remove_controller("vm");
    fleet.get_host(2).replicas.clear();
    fleet.get_host(2).shards.insert(Slot(0), ShardState::Opening);
    let problem = find_problem(fleet, "volume_unavailable");
    assert_contains(&problem, "check the data and state disks of host2");
    assert!(!problem.contains("qvol volume"), "{problem}");
}
