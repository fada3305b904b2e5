use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use qvol_transport::credentials::Role;

use crate::{clients::build_tls_qemu_io, common::*, *};

/// The command prints the body, and then the HTTP status.
pub fn build_request(node: &NodeInfo, directory: &Path, method: &str, path: &str) -> Command {
    let mut curl = Command::new("curl");
    curl.current_dir(directory).args(["--silent", "--noproxy", "*", "-w", "%{http_code}"]);
    curl.args(["--cacert", "ca-cert.pem", "--cert", "cert.pem", "--key", "key.pem", "-X", method]);
    curl.arg(format!("https://{}{path}", node.admin_address));
    curl
}

/// Returns the HTTP status, or 0 if the connection is refused, and the body.
pub fn send_request(node: &NodeInfo, directory: &Path, method: &str, path: &str) -> (u16, String) {
    let output = build_request(node, directory, method, path).output().unwrap();
    let mut body = String::from_utf8(output.stdout).unwrap();
    (body.split_off(body.len() - 3).parse().unwrap(), body)
}

/// Copies a certificate to `destination`, under the file names of both layouts.
fn copy_credentials(source: &Path, destination: &Path) -> PathBuf {
    fs::create_dir_all(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().flatten() {
        let name = entry.file_name().into_string().unwrap().replace("client-", "");
        for name in [format!("client-{name}"), name] {
            fs::copy(entry.path(), destination.join(name)).unwrap();
        }
    }
    destination.to_owned()
}

fn create_credentials(cluster: &TestCluster, role: Role) -> PathBuf {
    let source = match role {
        Role::Host => cluster.get_node("node3").credentials_dir,
        _ => issue_certificate(cluster, role, role.as_str()),
    };
    copy_credentials(&source, &cluster.get_directory().join(format!("{role}-copy")))
}

#[test]
fn only_an_admin_changes_more_than_a_migration_through_the_api() {
    let cluster = start_cluster();
    let node = cluster.get_node("node1");
    let admin = create_credentials(&cluster, Role::Admin);
    let document = send_request(&node, &admin, "GET", "/openapi.json").1;
    let document: serde_json::Value = serde_json::from_str(&document).unwrap();
    for role in [Role::Host, Role::Frontend, Role::Monitor] {
        let directory = create_credentials(&cluster, role);
        let (status, body) =
            send_request(&node, &directory, "DELETE", "/v1/volumes/disk?force=true");
        assert_eq!(status, 403, "{role}");
        assert_contains(&body, r#""kind":"forbidden""#);
        assert_contains(&send_request(&node, &directory, "GET", "/metrics").1, "qvol_build_info");
        for (path, operations) in document["paths"].as_object().unwrap() {
            for method in operations.as_object().unwrap().keys().map(|key| key.to_uppercase()) {
                // The next test checks each action of a command.
                let is_allowed = method == "GET"
                    || path == "/v1/ok-to-stop"
                    || (path.ends_with("/commands") && role != Role::Monitor);
                let status =
                    send_request(&node, &directory, &method, &path.replace("{name}", "disk")).0;
                assert!(
                    status != 0 && (status == 403) != is_allowed,
                    "{role} {method} {path}: {status}"
                );
            }
        }
    }
    let nbd_client = create_credentials(&cluster, Role::NbdClient);
    assert_eq!(send_request(&node, &nbd_client, "GET", "/v1/status").0, 0);
    cluster.wait_until_healthy("disk");
    assert_eq!(send_request(&node, &admin, "PUT", "/v1/volumes/disk/scrub").0, 200);
}

#[test]
fn a_hypervisor_declares_and_cancels_a_migration_and_runs_no_other_command() {
    let cluster = start_cluster();
    let node = cluster.get_node("node1");
    let report = cluster.run_json(&["volume", "handover", "disk"]);
    let export = report["guest_export"].as_str().unwrap();
    let uri = cluster.get_uri("node1", export);
    let _guest = cluster.spawn("guest", &mut build_qemu_io_command(&uri, &["sleep 90000"]));
    wait_until("the guest is the writer", || cluster.show_volume("disk")["writer"] == "node1");
    for role in [Role::Host, Role::Frontend] {
        let machine = cluster.get_directory().join(format!("{role}-machine"));
        let directory = machine.join(format!("credentials/{role}"));
        copy_credentials(&create_credentials(&cluster, role), &directory);
        fs::copy(cluster.get_config_path(), machine.join("qvol.toml")).unwrap();
        for options in [&["--from", export][..], &["--cancel"]] {
            let arguments = [&["volume", "migrate", "disk"], options].concat();
            run_command(
                cluster.build_command(&arguments).env("QVOL_CONFIG", machine.join("qvol.toml")),
            );
        }
        let version = send_request(&node, &directory, "GET", "/v1/volumes/disk/version").1;
        for action in [
            r#""delete""#,
            r#""force_delete""#,
            r#""fence_writer""#,
            r#"{"handover": {}}"#,
            r#"{"unfence": []}"#,
            r#"{"set_limits": {"iops": 100}}"#,
        ] {
            let body = format!(r#"{{"id": "1", "expected": {version}, "action": {action}}}"#);
            let mut curl = build_request(&node, &directory, "POST", "/v1/volumes/disk/commands");
            assert_contains(&run_command(curl.args(["--json", &body])), r#""kind":"forbidden""#);
        }
    }
}

#[test]
fn a_host_reads_status_and_prints_its_own_socket_without_an_admin_certificate() {
    let cluster = start_cluster();
    let (node, machine) = (cluster.get_node("node3"), cluster.get_directory().join("machine"));
    copy_credentials(&node.credentials_dir, &machine.join("credentials/host"));
    fs::copy(cluster.get_config_path(), machine.join("qvol.toml")).unwrap();
    let build_command = |arguments: &[&str]| {
        let mut command = cluster.build_command(arguments);
        command.env("QVOL_CONFIG", machine.join("qvol.toml"));
        command
    };
    assert_contains(&run_command(&mut build_command(&["status"])), "node3");
    let uri = run_command(&mut build_command(&["volume", "uri", "disk"]));
    assert_contains(&uri, node.nbd_socket.to_str().unwrap());
    run_qemu_io(uri.trim(), &["write 0 4k"]);
    let error = run_failing_command(&mut build_command(&["volume", "delete", "disk", "--force"]));
    assert_contains(&error, "a host certificate may not");
    let output = build_command(&["volume", "delete", "disk", "--json"]).output().unwrap();
    let error: serde_json::Value = serde_json::from_slice(&output.stderr).unwrap();
    assert_eq!((error["kind"].as_str(), output.status.code()), (Some("forbidden"), Some(3)));
    cluster.wait_until_healthy("disk");
}

#[test]
fn only_an_nbd_client_certificate_opens_a_volume_over_tls() {
    let cluster = start_cluster();
    for role in Role::ALL {
        let directory = create_credentials(&cluster, role);
        let mut command = build_tls_qemu_io(&cluster.get_node("node1"), &directory, 0);
        let output = command.args(["-c", "write 0 4k"]).output().unwrap();
        assert_eq!(output.status.success(), role == Role::NbdClient, "{role}: {output:?}");
    }
}
