//! What a tenant's certificates can do on each interface.

use std::{fs, path::Path, process::Command, sync::Arc, thread};

use qvol_core::*;
use serde_json::{Value, json};

use crate::{clients::RawFrontend, common::*, roles::send_request, *};

/// A machine that has only the certificates of one tenant.
struct Tenant {
    directory: PathBuf,
}

impl Tenant {
    fn create(cluster: &TestCluster, name: &str, quota: &str) -> Self {
        cluster.run(&["tenant", "create", name, "--quota", quota]);
        let directory = tempfile::tempdir_in(cluster.get_directory()).unwrap().keep();
        fs::copy(cluster.get_config_path(), directory.join("qvol.toml")).unwrap();
        let tenant = Self { directory };
        for role in ["admin", "frontend", "nbd-client"] {
            let path = tenant.get_credentials(role).display().to_string();
            cluster.run(&[
                "cert",
                "issue",
                role,
                "alice",
                "--tenant",
                name,
                "--output-directory",
                &path,
            ]);
        }
        tenant
    }

    fn get_credentials(&self, role: &str) -> PathBuf {
        self.directory.join("credentials").join(role)
    }

    fn build_command(&self, line: &str) -> Command {
        let mut command = build_qvol_command();
        command.arg("--config").arg(self.directory.join("qvol.toml")).args(line.split(' '));
        command
    }

    #[track_caller]
    fn run(&self, line: &str) -> String {
        run_command(&mut self.build_command(line))
    }

    #[track_caller]
    fn run_failing(&self, line: &str) -> String {
        run_failing_command(&mut self.build_command(line))
    }

    fn get_tls_uri(&self, node: &NodeInfo, export: &str) -> String {
        let directory = self.get_credentials("nbd-client");
        format!("nbds://{}/{export}?tls-certificates={}", node.nbd_address, directory.display())
    }

    fn start_attach(&self, cluster: &TestCluster, name: &str) -> Attach {
        cluster.start_attach(
            name,
            &["--credentials", self.get_credentials("frontend").to_str().unwrap()],
        )
    }
}

/// Returns the tenant `red`, which has the volume `own`. `secret` and its snapshot are `blue`'s, and `disk` is nobody's.
fn start_tenants() -> (TestCluster, Tenant) {
    let cluster = start_cluster();
    let red = Tenant::create(&cluster, "red", "16MiB");
    red.run("volume create own --size 4MiB");
    cluster.run(&["tenant", "create", "blue"]);
    cluster.run(&["volume", "create", "secret", "--size", "4MiB", "--tenant", "blue"]);
    run_qemu_io(&cluster.get_uri("node1", "secret"), &["write -P 7 0 4k"]);
    cluster.run(&["snapshot", "create", "secret", "first"]);
    (cluster, red)
}

#[track_caller]
fn assert_reveals_nothing(text: &str) {
    for word in ["secret", "blue", "\"disk\","] {
        assert!(!text.contains(word), "{word} is in {text}");
    }
}

fn build_nbdinfo(uri: &str, option: &str) -> Command {
    let mut command = Command::new("timeout");
    command.args(["60", "nbdinfo", option, uri]);
    command
}

fn get_volume_id(cluster: &TestCluster, name: &str) -> VolumeId {
    cluster.show_volume(name)["id"].as_str().unwrap().parse().unwrap()
}

#[test]
fn every_route_refuses_a_tenant_or_hides_other_volumes() {
    let (cluster, red) = start_tenants();
    cluster.run(&["image", "publish", "secret/first"]);
    let (node, admin) = (cluster.get_node("node1"), red.get_credentials("admin"));
    let document: Value =
        serde_json::from_str(&send_request(&node, &admin, "GET", "/openapi.json").1).unwrap();
    let id = get_volume_id(&cluster, "secret");
    for (path, operations) in document["paths"].as_object().unwrap() {
        for method in operations.as_object().unwrap().keys().map(|key| key.to_uppercase()) {
            let send = |name: &str, query: &str| {
                let path = path.replace("{name}", name).replace("{snapshot}", "first");
                let path = path.replace("{image}", "1").replace("{slot}", "0") + query;
                let (status, body) = send_request(&node, &admin, &method, &path);
                (status, body.replace(name, "NAME"))
            };
            if path.starts_with("/v1/volumes/{name}") {
                for (name, query) in
                    [("secret", ""), ("secret", &format!("?id={id}")), ("disk", "")]
                {
                    let (status, body) = send(name, query);
                    assert!((400..=404).contains(&status), "{method} {path}: {status} {body}");
                    assert_eq!((status, body), send("absent", query), "{method} {path}");
                }
            } else {
                let (status, body) = send("node1", "");
                assert_reveals_nothing(&body);
                let is_absent = status == 404 && path == "/v1/intents/create/{name}";
                assert!(
                    status == 403 || method == "GET" || path == "/v1/volumes" || is_absent,
                    "{method} {path}"
                );
            }
        }
    }
    for node in cluster.list_nodes() {
        let metrics = send_request(&node, &admin, "GET", "/metrics").1;
        assert_contains(&metrics, "qvol_volumes{");
        assert_reveals_nothing(&metrics);
    }
    assert_eq!(send_request(&node, &admin, "GET", "/").0, 200);
    let (search, operator) =
        ("/v1/status/volumes?search=", cluster.get_directory().join("credentials/admin"));
    assert_contains(&send_request(&node, &operator, "GET", search).1, "secret");
    let matches = send_request(&node, &admin, "GET", search).1;
    assert_contains(&matches, "\"match_count\":1,");
    assert_reveals_nothing(&matches);

    // The path names its own volume, and the body another's.
    let version = send_request(
        &node,
        &cluster.get_directory().join("credentials/admin"),
        "GET",
        "/v1/volumes/secret/version",
    )
    .1;
    let request =
        json!({"id": "1", "expected": version.parse::<Value>().unwrap(), "action": "force_delete"});
    assert_contains(
        &post_json(&node, &admin, "/v1/volumes/own/commands", &request),
        "which is not own",
    );
    run_qemu_io(&cluster.get_uri("node1", "secret"), &["read -P 7 0 4k"]);
}

fn post_json(node: &NodeInfo, directory: &Path, path: &str, body: &Value) -> String {
    run_command(roles::build_request(node, directory, "POST", path).args([
        "-H",
        "Content-Type: application/json",
        "-d",
        &body.to_string(),
    ]))
}

#[test]
fn a_tenant_manages_its_volumes_with_and_without_the_store() {
    let (cluster, red) = start_tenants();
    let image = red.directory.join("image.raw");
    fs::write(&image, vec![3; 1 << 20]).unwrap();
    red.run(&format!("volume import imported {} --tcp", image.display()));
    assert_contains(&red.run_failing("volume create secret --size 1MiB"), "already exists");
    assert_contains(
        &red.run_failing("volume create new --size 1MiB --tenant blue"),
        "another tenant",
    );
    assert_contains(&red.run_failing("tenant set red --quota none"), "may not");
    assert_contains(&red.run_failing("volume set own --weight 200"), "may not");
    assert_contains(
        &cluster.get_node("node1").read_log(),
        "role=admin certificate_name=\"alice\" tenant=",
    );

    cluster.run_dev(&["store", "stall"]);
    red.run("snapshot create imported first");
    let clone = red.run("volume clone imported/first copy --generate-name");
    let clone = clone.trim();
    assert_eq!(cluster.show_volume(clone)["tenant"], "red");
    red.run(&format!("volume resize {clone} --size 2MiB"));
    assert_contains(
        &red.run_failing("volume create big --generate-name --size 10MiB"),
        "exceed its quota",
    );
    for line in ["volume list", "snapshot list", "image list", "status --json", "df", "top"] {
        assert_reveals_nothing(&red.run(line));
    }
    let volumes: Value = red.run("volume list --json").parse().unwrap();
    assert_eq!(volumes.as_array().unwrap().len(), 3, "{volumes}");
    assert_contains(&red.run_failing("volume delete secret --force"), "no volume");
    red.run(&format!("volume delete {clone}"));
}

#[test]
fn nbd_serves_only_a_tenants_volumes_over_tls_and_through_attach() {
    let (cluster, red) = start_tenants();
    let node = cluster.get_node("node2");
    let selector = format!("secret:{}", get_volume_id(&cluster, "secret"));
    for name in ["with-store", "without-store"] {
        let attach = red.start_attach(&cluster, name);
        run_qemu_io(&attach.get_uri("own"), &["write -P 9 0 4k", "read -P 9 0 4k"]);
        let builders: [&dyn Fn(&str) -> String; 2] =
            [&|export| red.get_tls_uri(&node, export), &|export| attach.get_uri(export)];
        for build_uri in builders {
            assert_eq!(run_command(&mut build_nbdinfo(&build_uri("own"), "--size")), "4194304\n");
            let list = run_command(&mut build_nbdinfo(&build_uri(""), "--list"));
            assert_contains(&list, "export=\"own\"");
            assert_eq!(list.matches("export=").count(), 1, "{list}");
            for export in
                ["secret", "secret/first", "disk", &selector, &format!("{selector}@guest")]
            {
                let error = run_failing_command(&mut build_nbdinfo(&build_uri(export), "--size"));
                assert_contains(&error, "has no export named");
            }
        }
        if name == "with-store" {
            cluster.run_dev(&["store", "stall"]);
        }
    }
    assert_eq!(cluster.show_volume("secret")["guest_id"], Value::Null);

    // Its frontend follows a failover.
    let attach = red.start_attach(&cluster, "failover");
    run_qemu_io(&attach.get_uri("own"), &["write -P 10 0 4k"]);
    cluster.control_nodes("kill", &[cluster.show_volume("own")["controller"].as_str().unwrap()]);
    run_qemu_io(&attach.get_uri("own"), &["read -P 10 0 4k", "write 4k 4k"]);

    // And it learns of a deletion.
    let selector = format!("own:{}", get_volume_id(&cluster, "own"));
    red.run("volume delete own --force");
    assert_contains(
        &run_failing_command(&mut build_nbdinfo(&attach.get_uri(&selector), "--size")),
        "has no export named",
    );
}

#[test]
fn hosts_ignore_a_tenants_messages_about_other_volumes() {
    let (cluster, red) = start_tenants();
    let mut trusted =
        RawFrontend::start(&cluster, &cluster.get_directory().join("credentials/frontend"));
    let [secret, own] = ["secret", "own"].map(|name| {
        trusted.send("node1", Message::Locate(get_volume_id(&cluster, name)));
        trusted.wait_for_answer("node1");
        let Some(Message::Location(location)) =
            trusted.messages.iter().find(|it| matches!(it, Message::Location(_)))
        else {
            panic!("no location of {name} in {:?}", trusted.messages);
        };
        location.config.clone()
    });
    let forged =
        Arc::new(VolumeConfig { name: "own".into(), tenant: own.tenant, ..(*secret).clone() });
    let mut frontend = RawFrontend::start(&cluster, &red.get_credentials("frontend"));
    let id = frontend.links.get_id();
    let clients =
        vec![ConnectedClient { client: "guest@machine".parse().unwrap(), last_connection: None }];
    let report = Arc::new(SessionReport { clients, ..SessionReport::default() });
    let build_report = |config: &VolumeConfig| {
        let session = SessionId { frontend: id, incarnation: Incarnation(1), counter: 1 };
        let address = SessionAddress {
            volume: config.volume,
            epoch: config.version.epoch,
            session,
            writer_generation: 0,
        };
        Message::ToController(
            address,
            FrontendMessage::Report { sequence: 1, report: report.clone() },
        )
    };
    let has_session =
        |name| cluster.show_volume(name)["frontends"].to_string().contains(&id.to_string());
    let mut round_count = 0;
    wait_until("its own volume has the session", || {
        for node in &ALL_NODES[..3] {
            let check = NameCheck {
                name: "secret".into(),
                volume: VolumeId(1),
                created_unix_time: 0,
                predecessors: Vec::new(),
            };
            for message in [
                build_report(&secret),
                Message::TakeOver(forged.clone()),
                Message::FailOver(forged.clone()),
                Message::Locate(secret.volume),
                Message::FindName { name: "secret".into(), token: 1 },
                Message::FindStoredName { name: "secret".into(), token: 2 },
                Message::CheckNames { token: 3, checks: vec![check.clone()] },
                Message::StartNameChecks(vec![check]),
                Message::StartSearch(vec![
                    SearchTarget::Volume(secret.volume),
                    SearchTarget::Name(compute_name_hash("secret")),
                ]),
                Message::GetCatalog { host_digest: 0, volume_digest: Some(0) },
                Message::GetCatalogPage(String::new()),
                build_report(&own),
            ] {
                frontend.send(node, message);
            }
        }
        (0..20).for_each(|_| frontend.run_iteration());
        round_count += 1;
        has_session("own") && round_count >= 10
    });
    assert!(!has_session("secret"));
    assert_eq!(cluster.show_volume("secret")["epoch"], secret.version.epoch.number);
    let received = format!("{:?}", frontend.messages);
    assert_contains(&received, &own.volume.to_string());
    for text in
        [secret.volume.to_string(), get_volume_id(&cluster, "disk").to_string(), "blue".into()]
    {
        assert!(!received.contains(&text), "{text} is in {received}");
    }
}

#[test]
fn a_quota_bounds_concurrent_creates_clones_and_resizes() {
    let (cluster, red) = start_tenants();
    let (nodes, admin) = (&cluster.list_nodes(), &red.get_credentials("admin"));
    thread::scope(|scope| {
        for (index, node) in nodes.iter().cycle().take(9).enumerate() {
            let request = json!({"names": [format!("v{index}")], "size_bytes": 4 << 20, "generate_names": index % 2 == 0});
            scope.spawn(move || post_json(node, admin, "/v1/volumes", &request));
        }
    });
    assert_eq!(cluster.run_json(&["df"])["tenants"][1]["provisioned_bytes"], 16 << 20);
    assert_contains(&red.run_failing("snapshot create own first"), "exceed its quota");
    let request = json!({"name": "first"});
    let response = post_json(&nodes[0], admin, "/v1/volumes/own/snapshots", &request);
    assert_contains(&response, "exceed its quota");
    cluster.run(&["snapshot", "create", "own", "first"]);
    red.run("snapshot create own first --if-not-exists");
    for line in [
        "volume create more --size 512B",
        "volume clone own/first more",
        "volume resize own --size 5MiB",
    ] {
        assert_contains(&red.run_failing(line), "exceed its quota");
    }
    assert_contains(
        &cluster.run_failing(&["volume", "resize", "own", "--size", "5MiB"]),
        "exceed its quota",
    );
    red.run("volume create own --size 4MiB --if-not-exists");
    cluster.run(&["tenant", "set", "red", "--quota", "1GiB"]);
    red.run("volume resize own --size 5MiB");
    let tenants = &cluster.run_json(&["df"])["tenants"];
    assert_eq!(tenants[1]["provisioned_bytes"], (5 + 4 + 3 * 4) << 20, "{tenants}");
}

#[test]
fn a_tenant_clones_a_shared_image_and_nothing_else_of_its_volume() {
    let (cluster, red) = start_tenants();
    assert_contains(
        &red.run_failing("volume clone secret/first copy"),
        "neither this tenant's nor shared",
    );
    assert_contains(
        &red.run_failing("volume clone secret/absent copy"),
        "neither this tenant's nor shared",
    );
    cluster.run(&["image", "share", "secret/first"]);
    assert_contains(&red.run("image list"), "secret/first");
    red.run("volume clone secret/first copy");
    let attach = red.start_attach(&cluster, "attach");
    run_qemu_io(&attach.get_uri("copy"), &["read -P 7 0 4k", "write 0 4k"]);
    red.run_failing("snapshot delete secret/first");
    red.run_failing("image unshare secret/first");
    cluster.run(&["image", "unshare", "secret/first"]);
    red.run_failing("volume clone secret/first second");
    cluster.run(&["volume", "clone", "secret/first", "second"]);
    assert!(cluster.show_volume("second")["tenant"].is_null());
    cluster.run(&["volume", "clone", "secret/first", "third", "--tenant", "blue"]);
    assert_eq!(cluster.show_volume("third")["tenant"], "blue");
    run_qemu_io(&cluster.get_uri("node1", "secret"), &["read -P 7 0 4k"]);
}

#[test]
fn a_recovered_volume_keeps_its_tenant() {
    let (cluster, red) = start_tenants();
    cluster.control_nodes("kill", &["node2", "node3"]);
    cluster.wait_until_state("own", "unavailable");
    let name = cluster.recover_volume("own", &[]);
    assert_contains(&red.run(&format!("volume show {name} --json")), r#""tenant": "red""#);
}

#[test]
fn a_tenant_that_is_created_again_does_not_revive_its_certificates() {
    let (cluster, old) = start_tenants();
    assert_contains(&cluster.run_failing(&["tenant", "create", "red"]), "already exists");
    assert_contains(&cluster.run_failing(&["tenant", "delete", "red"]), "has the volume own");
    old.run("volume delete own");
    cluster.run(&["tenant", "delete", "red"]);
    let new = Tenant::create(&cluster, "red", "none");
    new.run("volume create own --size 4MiB");
    let node = cluster.get_node("node1");
    run_command(&mut build_nbdinfo(&new.get_tls_uri(&node, "own"), "--size"));
    run_failing_command(&mut build_nbdinfo(&old.get_tls_uri(&node, "own"), "--size"));
    assert_eq!(send_request(&node, &old.get_credentials("admin"), "GET", "/v1/volumes").0, 0);
    assert_contains(&cluster.run(&["cert", "list"]), "red (deleted)");
}

#[test]
fn an_import_marker_counts_toward_a_quota_unless_its_volume_had_one_sector() {
    let (cluster, red) = start_tenants();
    let image = red.directory.join("image.raw");
    fs::write(&image, vec![3; 12 << 20]).unwrap();
    red.run(&format!("volume import imported {} --tcp", image.display()));

    let (node, admin) = (cluster.get_node("node1"), red.get_credentials("admin"));
    let create_marker = |id: &str| {
        let version = send_request(&node, &admin, "GET", "/v1/volumes/own/version").1;
        let action = json!({"create_snapshot": {"name": IMPORT_MARKER}});
        let request =
            json!({"id": id, "expected": version.parse::<Value>().unwrap(), "action": action});
        post_json(&node, &admin, "/v1/volumes/own/commands", &request)
    };
    assert_contains(&create_marker("1"), "exceed its quota");
    cluster.run(&["tenant", "set", "red", "--quota", "20MiB"]);
    let response = create_marker("2");
    assert_eq!(
        cluster.run_json(&["df"])["tenants"][1]["provisioned_bytes"],
        20 << 20,
        "{response}"
    );
    assert_contains(&red.run_failing("volume create more --size 512B"), "exceed its quota");
}

fn build_resize(node: &NodeInfo, directory: &Path, name: &str, size_bytes: u64) -> Command {
    let mut command =
        roles::build_request(node, directory, "PUT", &format!("/v1/volumes/{name}/size"));
    let body = json!({"size_bytes": size_bytes}).to_string();
    command.args(["-H", "Content-Type: application/json", "-d", &body]);
    command
}

#[test]
fn two_nodes_do_not_both_grant_the_rest_of_a_quota() {
    let (cluster, red) = start_tenants();
    red.run("volume create second --size 4MiB");
    let admin = red.get_credentials("admin");
    let resizes = [("node1", "own"), ("node2", "second")]
        .map(|(node, name)| build_resize(&cluster.get_node(node), &admin, name, 12 << 20));
    // A silent host puts a second between each node's reading of the sizes and its resize.
    cluster.control_nodes("pause", &["node3"]);
    let responses = thread::scope(|scope| {
        let threads = resizes.map(|mut resize| scope.spawn(move || run_command(&mut resize)));
        threads.map(|thread| thread.join().unwrap()).concat()
    });
    cluster.control_nodes("resume", &["node3"]);
    assert_eq!(responses.matches("exceed its quota").count(), 1, "{responses}");
    assert_eq!(cluster.run_json(&["df"])["tenants"][1]["provisioned_bytes"], 16 << 20);
}

#[test]
fn a_node_that_dies_with_a_tenants_lock_only_delays_the_next_request() {
    let (cluster, red) = start_tenants();
    let (node, admin) = (cluster.get_node("node1"), red.get_credentials("admin"));
    // A silent host keeps each survey, and with it the lock, for a second.
    cluster.control_nodes("pause", &["node3"]);
    let _resize = cluster.spawn("resize", &mut build_resize(&node, &admin, "own", 8 << 20));
    let store = qvol_catalog::StoreConfig::Sqlite {
        path: cluster.get_directory().join("store/catalog.db"),
    };
    let store = store.open(open_authority(&cluster).get_cluster_id()).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let is_locked = || {
        let prefix = qvol_catalog::records::TENANT_LOCK_PREFIX.into();
        let request =
            qvol_catalog::StoreRequest::List { prefix, after_key: String::new(), limit: 1 };
        !runtime.block_on(store.execute(request)).unwrap().entries.is_empty()
    };
    wait_until("node1 has the lock", is_locked);
    cluster.control_nodes("kill", &["node1"]);
    cluster.control_nodes("resume", &["node3"]);
    red.run("volume resize own --size 9MiB");
    wait_until("the lock is free", || !is_locked());
}

#[test]
fn a_tenant_is_served_by_a_controller_in_another_attach_and_across_reloads() {
    let (cluster, red) = start_tenants();
    let host_attach = cluster.start_host_attach("host", "node1");
    let attach = red.start_attach(&cluster, "tenant");
    let spawn_client = |name: &str, uri: &str, commands: &[&str]| {
        cluster.spawn(name, &mut build_qemu_io_command(uri, commands))
    };
    let _writers = ["own", "secret"].map(|name| {
        let writer =
            spawn_client(name, &host_attach.get_uri(name), &["write -P 5 0 4k", "sleep 600000"]);
        wait_until("the controller is in the attach", || {
            cluster.show_volume(name)["controller"]
                .as_str()
                .is_some_and(|it| !ALL_NODES.contains(&it))
        });
        writer
    });
    for _ in 0..2 {
        let mut reader = Command::new("timeout");
        run_command(reader.args([
            "60",
            "qemu-io",
            "-r",
            "-f",
            "raw",
            "-c",
            "read -P 5 0 4k",
            &attach.get_uri("own"),
        ]));
        let error = run_failing_command(&mut build_nbdinfo(&attach.get_uri("secret"), "--size"));
        assert_contains(&error, "has no export named");
        for pid in [attach.process.get_pid(), cluster.get_node("node2").pid.unwrap() as u32] {
            cluster.run(&["reload", "--force", &pid.to_string()]);
        }
    }
}

#[test]
fn tenants_outlast_a_move_and_a_wiped_store() {
    let cluster = TestCluster::start(&["--nodes", "4"]);
    let red = Tenant::create(&cluster, "red", "8MiB");
    red.run("volume create own --size 4MiB --nodes node1,node2,node3");
    cluster.create_volume("secret", "4MiB", &[]);
    cluster.run(&["volume", "move", "own", "--from", "node1", "--to", "node4"]);
    cluster.run_dev(&["down"]);
    for entry in fs::read_dir(cluster.get_directory().join("store")).unwrap() {
        fs::remove_file(entry.unwrap().path()).unwrap();
    }
    cluster.run_dev(&["up"]);
    let attach = red.start_attach(&cluster, "attach");
    run_qemu_io(&attach.get_uri("own"), &["write -P 9 0 4k", "read -P 9 0 4k"]);
    run_failing_command(&mut build_nbdinfo(&attach.get_uri("secret"), "--size"));
    assert_reveals_nothing(&red.run("volume list"));
    red.run("volume create second --size 4MiB");
    assert_contains(&red.run_failing("volume create third --size 4MiB"), "exceed its quota");
    for node in cluster.list_nodes() {
        // The status page shows this response.
        let admin = red.get_credentials("admin");
        let (status, body) = send_request(&node, &admin, "GET", "/v1/status/recent");
        assert_eq!(status, 200);
        assert_reveals_nothing(&body);
    }
}

#[test]
fn the_listener_without_certificates_reports_a_tenants_volume_only_by_its_id() {
    let (cluster, _) = start_tenants();
    let (id, status) = (get_volume_id(&cluster, "secret").to_string(), cluster.get_dev_status());
    let address = status["nodes"][0]["status_address"].as_str().unwrap();
    let fetch_text = |path: &str| {
        let url = format!("http://{address}{path}");
        run_command(Command::new("curl").args(["-sSf", "--noproxy", "*", &url]))
    };
    cluster.control_nodes("kill", &["node2", "node3"]);
    for (path, label) in [("/metrics", "volume=\"disk\""), ("/v1/status/recent", "volume disk")] {
        wait_until("the outage is reported", || {
            let text = fetch_text(path);
            assert!(!text.contains("secret"), "{text}");
            text.contains(&id) && text.contains(label)
        });
    }
    let matches: Value = fetch_text("/v1/status/volumes?search=").parse().unwrap();
    assert_eq!(
        (&matches["match_count"], &matches["volumes"][0]["name"]),
        (&json!(1), &json!("disk"))
    );
    let admin = cluster.get_directory().join("credentials/admin");
    for path in ["/metrics", "/v1/status/recent", "/v1/status/volumes?search="] {
        assert_contains(&send_request(&cluster.get_node("node1"), &admin, "GET", path).1, "secret");
    }
}

#[test]
fn a_create_and_a_deletion_of_its_tenant_do_not_both_succeed() {
    let cluster = TestCluster::start(&["--nodes", "4"]);
    // A silent host puts a second between a survey and its effect.
    cluster.control_nodes("pause", &["node4"]);
    for (index, quota) in ["none", "1GiB"].into_iter().cycle().take(6).enumerate() {
        let name = format!("t{index}");
        cluster.run(&["tenant", "create", &name, "--quota", quota]);
        let mut delete = cluster.build_command(&["tenant", "delete", &name]);
        let mut create = cluster.build_command(&["volume", "create", &name, "--size", "4MiB"]);
        create.args(["--tenant", &name, "--nodes", "node1,node2,node3"]);
        let (is_deleted, is_created) = thread::scope(|scope| {
            let deletion = scope.spawn(|| delete.output().unwrap().status.success());
            thread::sleep(std::time::Duration::from_millis(600) * (index as u32 / 2));
            let is_created = create.output().unwrap().status.success();
            (deletion.join().unwrap(), is_created)
        });
        let volumes = cluster.run_json(&["volume", "list", "--prefix", &name]);
        assert!(!(is_deleted && is_created), "{volumes}");
        assert_eq!(volumes.as_array().unwrap().len(), usize::from(is_created), "{volumes}");
        let tenants = cluster.run_json(&["tenant", "list"]);
        let tenant = tenants.as_array().unwrap().iter().find(|it| it["name"] == name);
        let expected = (!is_deleted).then(|| json!((quota != "none").then_some(1 << 30)));
        assert_eq!(tenant.map(|it| it["quota_bytes"].clone()), expected);
    }
}
