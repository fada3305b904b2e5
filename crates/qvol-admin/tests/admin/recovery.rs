//! When a recovery is allowed, and which replica it keeps.

use qvol_core::{HostCall, ReplicaCondition};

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
        assert_contains(&server.client.plan_recovery(name).unwrap_err().message, expected);
    }
}

#[test]
fn recovery_keeps_the_intact_survivor_and_tombstones_on_every_reachable_host() {
    let mut fleet = Fleet::new(4);
    let config = fleet.add_volume("vm", [3, 1, 2]);
    fleet.remove_controller("vm");
    fleet.silence_host(3);
    fleet.get_replica(1, "vm").condition = ReplicaCondition::Lost("WAL damage".into());
    fleet.get_replica(2, "vm").complete_index = COMMIT_INDEX - 30;
    let server = TestServer::start(fleet);

    let plan = server.client.plan_recovery("vm").unwrap();
    assert_eq!((plan.survivor.as_str(), plan.doubtful_write_count), ("host2", 30));
    assert_eq!([&plan.discarded_nodes, &plan.lost_nodes], [&["host1"], &["host3"]]);

    // A host that returns between the plan and its confirmation makes the recovery needless.
    server.lock_fleet().silent_hosts.clear();
    assert_contains(&server.client.recover_volume("vm", &plan).unwrap_err().message, "a majority");
    server.lock_fleet().silence_host(3);
    let outdated_plan = qvol_admin::RecoveryPlan { survivor: "host1".into(), ..plan.clone() };
    assert_contains(
        &server.client.recover_volume("vm", &outdated_plan).unwrap_err().message,
        "changed",
    );
    assert_eq!(server.lock_fleet().list_changes(), []);

    let report = server.client.recover_volume("vm", &plan).unwrap();
    let changes = server.lock_fleet().list_changes();
    let new_volume = report.new_volume_id.parse().unwrap();
    let recovery = HostCall::RecoverReplica { replica: config.voters[2].replica, new_volume };
    assert_eq!(changes[0], (get_node_id(2), recovery));
    assert!(changes[1..].iter().all(|(_, call)| *call == HostCall::TombstoneVolume(config.volume)));
    assert_eq!(report.tombstones.succeeded, ["host0", "host1", "host2"]);
}
