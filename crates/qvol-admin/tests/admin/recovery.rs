//! When a recovery is allowed, and which replica it keeps.

use qvol_core::*;

use crate::{assert_contains, fleet::*, server::TestServer};

#[test]
fn recovery_is_refused_while_the_volume_may_have_a_majority() {
    let mut fleet = Fleet::new(6);
    fleet.add_volume("majority-answers", [3, 0, 1]);
    fleet.remove_controller("majority-answers");
    fleet.add_volume("cut-off", [3, 4, 0]);
    fleet.add_volume("no-survivor", [3, 4, 5]);
    (3..6).for_each(|index| fleet.silence_host(index));
    let server = TestServer::start(fleet);

    for (name, expected) in [
        ("majority-answers", "a majority of its replicas answers"),
        ("cut-off", "still hear from a controller"),
        ("no-survivor", "no host that answers has a replica"),
    ] {
        assert_contains(
            &server.client.plan_recovery(&name.into(), None, true).unwrap_err().message,
            expected,
        );
    }
}

#[test]
fn copy_on_a_hung_disk_is_neither_part_of_a_majority_nor_the_survivor() {
    let mut fleet = Fleet::new(5);
    fleet.add_volume("vm", [3, 1, 2]);
    fleet.remove_controller("vm");
    fleet.silence_host(3);
    fleet.get_host(1).shards.insert(Slot(0), ShardState::Hung);
    let plan = TestServer::start(fleet).client.plan_recovery(&"vm".into(), None, true).unwrap();
    assert_eq!((plan.survivor.as_str(), plan.copies.len()), ("host2", 1));
    assert_eq!(plan.lost_nodes, ["host3", "host1"]);
}

fn build_fleet_without_majority() -> Fleet {
    let mut fleet = Fleet::new(5);
    fleet.add_volume("vm", [3, 1, 2]);
    fleet.remove_controller("vm");
    fleet.silence_host(3);
    fleet.get_replica(1, "vm").condition = ReplicaCondition::Lost("WAL damage".into());
    fleet
}

#[test]
fn recovery_shows_every_copy_and_changes_only_the_chosen_one() {
    let mut fleet = build_fleet_without_majority();
    fleet.get_replica(2, "vm").complete_index = COMMIT_INDEX - 30;
    let expected = fleet.get_replica(2, "vm").version;
    let server = TestServer::start(fleet);

    let plan = server.client.plan_recovery(&"vm".into(), None, true).unwrap();
    let copies = plan.copies.iter().map(|copy| (copy.node.as_str(), copy.damage.as_deref()));
    assert_eq!(Vec::from_iter(copies), [("host1", Some("WAL damage")), ("host2", None)]);
    assert!(plan.needs_choice);

    let plan = server.client.plan_recovery(&"vm".into(), Some("host2"), true).unwrap();
    assert_eq!((plan.survivor.as_str(), plan.doubtful_write_count), ("host2", 30));
    assert_eq!((plan.needs_choice, &plan.lost_nodes[..]), (false, &["host3".to_owned()][..]));
    let edited_plan = qvol_admin::RecoveryPlan { survivor: "host1".into(), ..plan.clone() };
    let error = server.client.recover_volume("vm", &edited_plan).unwrap_err();
    assert_contains(&error.message, "changed");
    assert_eq!(server.lock_fleet().list_changes(), []);

    server.client.recover_volume("vm", &plan).unwrap();
    let hints =
        RecoveryHints { config_host: None, min_size_bytes: 200 << 30, allows_single_copy: false };
    let action = ReplicaAction::Recover { new_volume: plan.new_volume_id, hints };
    let call = HostCall::CommandReplica(ReplicaCommand { expected, action, is_cancelled: false });
    assert_eq!(server.lock_fleet().list_changes(), [(get_node_id(2), call)]);
}

#[test]
fn intact_copy_that_is_as_new_as_every_other_needs_no_choice() {
    let server = TestServer::start(build_fleet_without_majority());
    let plan = server.client.plan_recovery(&"vm".into(), None, true).unwrap();
    assert_eq!((plan.survivor.as_str(), plan.needs_choice), ("host2", false));
}

#[test]
fn recovery_needs_the_id_if_another_catalog_disagrees() {
    let other_volume = VolumeLocation::new(VolumeId(7), Vec::new());
    for listing in [StoredName::Absent, StoredName::Present(other_volume)] {
        let mut fleet = build_fleet_without_majority();
        let id = fleet.volumes["vm"].volume;
        fleet.listings.insert(get_node_id(4), listing);
        let server = TestServer::start(fleet);
        let error = server.client.plan_recovery(&"vm".into(), None, true).unwrap_err();
        assert_contains(&error.message, "the catalog of host4");
        let selector = VolumeSelector { name: "vm".into(), id: Some(id) };
        assert_eq!(server.client.plan_recovery(&selector, None, true).unwrap().volume_id, id);
    }
}

#[test]
fn recovery_needs_a_choice_if_the_survivor_may_lack_a_write_below_its_last_index() {
    let add_gap: fn(&mut Fleet) = |fleet| fleet.get_replica(2, "vm").commit_index += 10;
    let add_epoch: fn(&mut Fleet) =
        |fleet| fleet.get_replica(1, "vm").version.config_version.epoch.number += 1;
    for change in [add_gap, add_epoch] {
        let mut fleet = build_fleet_without_majority();
        fleet.get_replica(1, "vm").version.last_index += 2;
        fleet.get_replica(2, "vm").version.last_index += 10;
        change(&mut fleet);
        let plan = TestServer::start(fleet).client.plan_recovery(&"vm".into(), None, true).unwrap();
        assert_eq!((plan.survivor.as_str(), plan.needs_choice), ("host2", true));
    }
}

#[test]
fn command_needs_the_id_if_the_listed_volume_is_down_and_another_serves() {
    let mut fleet = Fleet::new(7);
    let serving = fleet.add_volume("vm", [1, 2, 3]).volume;
    let listed = fleet.add_volume("vm", [4, 5, 6]).volume;
    (4..7).for_each(|index| fleet.silence_host(index));
    let server = TestServer::start(fleet);

    let error = server.client.pin_volume(&"vm".into()).unwrap_err();
    [serving, listed].iter().for_each(|id| assert_contains(&error.message, &id.to_string()));
    for id in [serving, listed] {
        let selector = VolumeSelector { name: "vm".into(), id: Some(id) };
        assert_eq!(server.client.pin_volume(&selector).unwrap().id, Some(id));
    }
}

#[test]
fn recovery_is_refused_by_default_while_the_store_cannot_rule_out_a_deletion() {
    let server = TestServer::start(build_fleet_without_majority());
    let error = server.client.plan_recovery(&"vm".into(), None, false).unwrap_err();
    assert_contains(&error.message, "--without-store");
}

#[test]
fn recovery_plan_names_the_host_with_the_newest_config() {
    let mut fleet = build_fleet_without_majority();
    let config = std::sync::Arc::make_mut(fleet.get_replica(1, "vm").config.as_mut().unwrap());
    (config.version.generation, config.size_bytes) = (9, 300 << 30);
    let plan =
        TestServer::start(fleet).client.plan_recovery(&"vm".into(), Some("host2"), true).unwrap();
    assert_eq!((plan.config_node.as_deref(), plan.size_bytes), (Some("host1"), 300 << 30));
}

#[test]
fn diverged_copy_is_chosen_beside_its_replacement_on_the_same_host() {
    let mut fleet = Fleet::new(4);
    fleet.add_volume("vm", [3, 1, 2]);
    let mut diverged = fleet.get_replica(1, "vm").clone();
    (diverged.replica, diverged.version.replica) = (ReplicaId(7), ReplicaId(7));
    (diverged.condition, diverged.complete_index) = (ReplicaCondition::Diverged, 5);
    fleet.get_host(1).replicas.push(diverged);
    let server = TestServer::start(fleet);
    let choose_source = |from: &str| {
        let plan = server.client.plan_recovery(&"vm".into(), Some(from), true);
        plan.map(|plan| plan.copies[0].version.replica)
    };
    assert_eq!(choose_source("host1").unwrap(), ReplicaId(7));

    server.lock_fleet().remove_controller("vm");
    (2..4).for_each(|index| server.lock_fleet().get_host(index).replicas.clear());
    let id = ReplicaId(7).to_string();
    assert_contains(&choose_source("host1").unwrap_err().message, &id);
    assert_eq!(choose_source(&id).unwrap(), ReplicaId(7));
}

#[test]
fn host_that_is_2_s_late_in_a_new_outage_prevents_a_recovery() {
    let mut fleet = Fleet::new(5);
    fleet.add_volume("vm", [3, 1, 2]);
    fleet.remove_controller("vm");
    fleet.silence_host(3);
    fleet.get_replica(1, "vm").controller_absence = Some(std::time::Duration::ZERO);
    fleet.answer_delays.insert(get_node_id(2), std::time::Duration::from_secs(2));
    let server = TestServer::start(fleet);
    let client = &server.client;
    let error = client.plan_recovery(&"vm".into(), None, true).unwrap_err();
    assert_contains(&error.message, "answers late");
    assert!(client.plan_abandonment(&"vm".into()).is_err());
}

/// Adds a healthy volume on `hosts` that was recovered from `source`, and returns its name.
fn add_recovered_volume(fleet: &mut Fleet, source: VolumeId, hosts: [usize; 3]) -> String {
    let mut config = VolumeConfig::clone(&fleet.add_volume("new", hosts));
    let name = NameKind::Recovered.format_name("vm", config.volume);
    (config.name, config.recovered_from) = (name.clone(), Some(source));
    config.original_name = Some("vm".into());
    let config = std::sync::Arc::new(config);
    fleet.get_controller("new").config = config.clone();
    hosts
        .into_iter()
        .for_each(|index| fleet.get_replica(index, "new").config = Some(config.clone()));
    let location = fleet.volumes.remove("new").unwrap();
    fleet.volumes.insert(name.clone(), location);
    name
}

#[test]
fn abandonment_spares_a_second_recovery_whose_source_is_no_longer_listed() {
    let mut fleet = build_fleet_without_majority();
    let name = add_recovered_volume(&mut fleet, VolumeId(7), [0, 1, 4]);
    let server = TestServer::start(fleet);
    server.client.plan_abandonment(&"vm".into()).unwrap();

    server.lock_fleet().get_controller(&name).members[0].has_corrupt_blocks = true;
    assert_contains(&server.client.plan_abandonment(&"vm".into()).unwrap_err().message, &name);
}

#[test]
fn abandonment_ignores_the_recovery_of_another_name_with_its_prefix() {
    let mut fleet = build_fleet_without_majority();
    let name = add_recovered_volume(&mut fleet, VolumeId(7), [0, 1, 4]);
    let controller = fleet.get_controller(&name);
    controller.members[0].has_corrupt_blocks = true;
    let original_name = NameKind::Generated.format_name("vm", VolumeId(7));
    std::sync::Arc::make_mut(&mut controller.config).original_name = Some(original_name);
    TestServer::start(fleet).client.plan_abandonment(&"vm".into()).unwrap();
}
