//! Who may call what, bad requests, and how the client finds a node.

use qvol_admin::Client;
use qvol_transport::credentials::Role;

use crate::{assert_contains, fleet::Fleet, run_command, server::*};

#[test]
fn api_needs_an_admin_certificate_of_this_cluster() {
    let (server, other) = (TestServer::start(Fleet::new(1)), TestServer::start(Fleet::new(1)));
    assert_eq!(run_command(&mut server.build_admin_request("/v1/node")), "\"host0\"");

    let anonymous = server.build_anonymous_request("/v1/node").output().unwrap();
    assert!(!anonymous.status.success() && anonymous.stdout.is_empty(), "{anonymous:?}");
    let credentials = issue_credentials(&other.directory, Role::Admin);
    let client = Client::new(vec![server.address.clone()], credentials.build_client_config());
    assert_contains(&client.unwrap().get_node().unwrap_err().message, "no node answers");
}

#[test]
fn read_only_listener_serves_only_its_documented_operations() {
    let server = TestServer::start(Fleet::new(1));
    let document = run_command(&mut server.build_admin_request("/openapi.json"));
    let document: serde_json::Value = serde_json::from_str(&document).unwrap();
    let manual = include_str!("../../../../docs/api.md");

    let mut served = Vec::new();
    for (path, operations) in document["paths"].as_object().unwrap() {
        for method in operations.as_object().unwrap().keys().map(|method| method.to_uppercase()) {
            let success = &operations[method.to_lowercase()]["responses"]["200"];
            assert!(success["description"].is_string(), "OpenAPI requires one: {method} {path}");
            let operation = format!("{method} {path}");
            assert_contains(manual, &format!("`{operation}`"));
            let mut request = server.build_read_only_request(&path.replace("{name}", "vm"));
            request.args(["-X", &method, "-o", "/dev/null", "-w", "%{http_code}"]);
            served.extend((run_command(&mut request) != "404").then_some(operation));
        }
    }
    served.sort();
    assert_eq!(
        served,
        ["GET /metrics", "GET /v1/latency", "GET /v1/status/recent", "GET /v1/status/volumes"]
    );

    for reference in document.to_string().split("#/components/schemas/").skip(1) {
        let name = reference.split('"').next().unwrap();
        assert!(document["components"]["schemas"][name].is_object(), "no schema {name}");
    }
}

#[test]
fn bad_requests_get_a_json_error_and_change_nothing() {
    let mut fleet = Fleet::new(4);
    fleet.add_volume("vm", [0, 1, 2]);
    let server = TestServer::start(fleet);
    for (method, path, body, expected_kind) in [
        ("GET", "/v1/volumes/a%20b", "", "invalid"),
        ("GET", "/v1/volumes/absent", "", "not_found"),
        ("DELETE", "/v1/volumes/vm?force=maybe", "", "invalid"),
        ("POST", "/v1/volumes", "{", "invalid"),
        ("POST", "/v1/volumes", r#"{"names":[],"size_bytes":512}"#, "invalid"),
        ("PUT", "/v1/volumes/vm/size", r#"{"size_bytes":-1}"#, "invalid"),
        ("PUT", "/v1/volumes/vm/move", r#"{"from":"host1","too":"host3"}"#, "invalid"),
        ("PUT", "/v1/volumes/vm/move", r#"{"from":"host1","to":"host9"}"#, "not_found"),
        ("PUT", "/v1/volumes/vm/move", r#"{"from":"host3"}"#, "refused"),
        ("POST", "/v1/volumes/vm/handover", r#"{"to":"abc"}"#, "invalid"),
        ("GET", "/v1/volumes/vm/migration?source=guest", "", "invalid"),
        ("GET", "/v1/volumes/vm/migration?id=00000000000000ff&source=guest+1", "", "invalid"),
        ("PUT", "/v1/volumes/vm/limits", "{}", "invalid"),
        ("PUT", "/v1/volumes/vm/limits", r#"{"iops":1}"#, "invalid"),
        ("PUT", "/v1/volumes/vm/limits", r#"{"iops":100,"bandwidth":1}"#, "invalid"),
        ("GET", "/v1/top?sort=name", "", "invalid"),
        ("POST", "/v1/ok-to-stop", "{}", "invalid"),
        ("PUT", "/v1/resync-limits", "{}", "invalid"),
    ] {
        let response =
            run_command(server.build_admin_request(path).args(["-X", method, "--json", body]));
        assert_contains(&response, &format!(r#""kind":"{expected_kind}""#));
    }
    let fleet = server.lock_fleet();
    assert_eq!(fleet.list_changes(), []);
    assert!(!fleet.calls.iter().any(|call| matches!(call, qvol_core::Call::Volume(..))));
}

#[test]
fn client_passes_paused_nodes_and_stuck_event_loops() {
    let server = TestServer::start(Fleet::new(1));
    let tls_config = issue_credentials(&server.directory, Role::Admin).build_client_config();
    let (_paused_listeners, mut addresses): (Vec<_>, Vec<_>) =
        (0..100).map(|_| bind_listener()).unzip();
    addresses.push(server.address.clone());
    assert_eq!(Client::new(addresses, tls_config).unwrap().get_node().unwrap(), "host0");

    server.lock_fleet().silence_host(0);
    assert_contains(&server.client.get_status().unwrap_err().message, "event loop does not answer");
}
