//! A request acts on the volume that it names, or on none.

use qvol_admin::{ApiError, ErrorKind, HostSelection, ProblemKind};
use qvol_core::{Call, VolumeCall};
use serde_json::{Value, json};

use crate::{assert_contains, fleet::*, run_command, server::TestServer};

#[track_caller]
fn assert_invalid(server: &TestServer, method: &str, path: &str, body: &Value) {
    let mut request = server.build_admin_request(&format!("/v1/volumes/{path}"));
    request.args(["--request", method, "--header", "content-type: application/json"]);
    let reply = run_command(request.args(["--data", &body.to_string()]));
    let kind = serde_json::from_str::<ApiError>(&reply).map(|error| error.kind).ok();
    assert_eq!(kind, Some(ErrorKind::Invalid), "{method} {path}: {reply}");
}

#[test]
fn request_whose_body_is_for_another_volume_is_refused() {
    let mut fleet = Fleet::new(3);
    let scratch = fleet.add_volume("scratch", [0, 1, 2]).volume;
    let production = fleet.add_volume("production", [0, 1, 2]);
    fleet.remove_controller("production");
    (1..3).for_each(|index| fleet.get_host(index).replicas.clear());
    let server = TestServer::start(fleet);
    let get_json = |path: &str| -> Value {
        let mut request = server.build_admin_request(&format!("/v1/volumes/production/{path}"));
        serde_json::from_str(&run_command(request.arg("--fail"))).unwrap()
    };
    let mut expected = get_json("version");
    expected["version"] = json!(production.version);
    let command = json!({"id": "1", "expected": expected, "action": {"set_limits": {"iops": 100}}});
    let mut recovery = get_json("recovery?without_store=true");

    for (operation, body) in
        [("commands", &command), ("recovery", &recovery), ("abandonment", &get_json("abandonment"))]
    {
        assert_invalid(&server, "POST", &format!("scratch/{operation}"), body);
        assert_invalid(&server, "POST", &format!("production/{operation}?id={scratch}"), body);
    }
    recovery["new_volume_id"] = json!(scratch);
    assert_invalid(&server, "POST", "production/recovery", &recovery);

    let fleet = server.lock_fleet();
    assert_eq!(fleet.list_changes(), []);
    assert!(
        !fleet.calls.iter().any(|call| matches!(call, Call::Volume(_, VolumeCall::Command(_))))
    );
}

#[test]
fn unknown_query_key_is_refused() {
    let mut fleet = Fleet::new(3);
    fleet.add_volume("vm", [0, 1, 2]);
    let server = TestServer::start(fleet);
    assert_invalid(&server, "PUT", "vm/scrub?ID=1", &Value::Null);
    assert_invalid(&server, "DELETE", "vm?volume_id=1", &Value::Null);
    let mut scrub = server.build_admin_request("/v1/volumes/vm/scrub?id=1");
    assert_contains(&run_command(scrub.args(["--request", "PUT"])), "not_found");
    assert_eq!(server.lock_fleet().list_changes(), []);
}

#[test]
fn listed_volume_without_a_majority_is_no_leftover_of_an_older_volume_that_serves() {
    let mut fleet = Fleet::new(7);
    let duplicate = fleet.add_volume("vm", [1, 2, 3]);
    let listed = fleet.add_volume("vm", [4, 5, 6]).volume;
    fleet.duplicates.insert("vm".into(), vec![(&*duplicate).into()]);
    fleet.remove_controller("vm");
    (5..7).for_each(|index| fleet.silence_host(index));
    let server = TestServer::start(fleet);

    let status = server.client.get_status().unwrap();
    let kinds = Vec::from_iter(status.problems.iter().map(|problem| problem.kind));
    assert!(kinds.contains(&ProblemKind::NameConflict), "{kinds:?}");
    assert!(!kinds.contains(&ProblemKind::LeftoverVolume), "{kinds:?}");
    assert_eq!(status.volumes.unavailable, 1);
    let selection = HostSelection { nodes: vec!["host4".into()], rack: None };
    assert!(!server.client.check_stop(&selection).unwrap().is_ok);
    assert_eq!(server.client.get_volume("vm").unwrap().id, listed.to_string());
    let error = server.client.pin_volume(&"vm".into()).unwrap_err();
    assert_contains(&error.message, &duplicate.volume.to_string());
}

#[test]
fn resize_counts_toward_a_quota_beside_another_volume_of_its_name() {
    let (mut fleet, tenant) = (Fleet::new(3), qvol_core::TenantId(1));
    let [_, config] = [(); 2].map(|()| fleet.add_volume("vm", [0, 1, 2]));
    for host in fleet.hosts.values_mut() {
        let replicas = host.replicas.iter_mut().filter_map(|replica| replica.config.as_mut());
        for config in host.volumes.iter_mut().map(|it| &mut it.config).chain(replicas) {
            std::sync::Arc::make_mut(config).tenant = Some(tenant);
        }
    }
    fleet.policy.tenants.entry(tenant).or_default().quota_bytes.value = Some(2 * config.size_bytes);
    let selector = qvol_core::VolumeSelector { name: "vm".into(), id: Some(config.volume) };
    let request =
        qvol_admin::ResizeRequest { size_bytes: 2 * config.size_bytes, allow_oversize: true };
    let error = TestServer::start(fleet).client.resize_volume(&selector, request).unwrap_err();
    assert_contains(&error.message, "exceed its quota");
}
