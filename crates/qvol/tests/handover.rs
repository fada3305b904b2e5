//! `qvol volume handover`, `migrate` and `unfence`, and the libvirt hook, with real clients.

mod common;

use std::{fs, os::unix::fs::PermissionsExt, process::Command};

use common::*;
use serde_json::json;

const VOLUME: &str = "vm";

fn get_uri(cluster: &TestCluster, client_id: &str) -> String {
    format!("{}@{client_id}", cluster.get_tcp_uri("node1", VOLUME))
}

/// Returns once the client is the writer, and leaves it connected.
fn start_writer(cluster: &TestCluster, client_id: &str) -> TestProcess {
    let commands = ["write -P 1 0 4k", "sleep 90000"];
    let process = cluster
        .spawn(client_id, &mut build_qemu_io_command(&get_uri(cluster, client_id), &commands));
    wait_until("the client is the writer", || {
        cluster.show_volume(VOLUME)["writing_clients"] == json!([format!("{client_id}@127.0.0.1")])
    });
    process
}

fn is_write_accepted(cluster: &TestCluster, client_id: &str) -> bool {
    let mut write = build_qemu_io_command(&get_uri(cluster, client_id), &["write -P 2 0 4k"]);
    write.output().unwrap().status.success()
}

#[test]
fn handover_fences_a_tool_and_unfence_lifts_only_the_fence_that_it_names() {
    let cluster = TestCluster::start(&["--nodes", "3"]);
    cluster.create_volume(VOLUME, "64MiB", &[]);
    let _writers = ["first", "second"].map(|client_id| {
        let writer = start_writer(&cluster, client_id);
        cluster.run(&["volume", "handover", VOLUME]);
        writer
    });
    let volume = cluster.show_volume(VOLUME);
    assert_eq!(volume["fenced_clients"], json!(["first@127.0.0.1", "second@127.0.0.1"]));
    assert_eq!(volume["connected_clients"], volume["fenced_clients"]);
    assert_contains(&cluster.run(&["volume", "show", VOLUME]), "second@127.0.0.1");

    for (arguments, expected_error) in [
        ("handover vm --to node1", "unexpected argument"),
        ("unfence vm first third", "no such fenced client"),
    ] {
        let arguments = Vec::from_iter(["volume"].into_iter().chain(arguments.split(' ')));
        assert_contains(&cluster.run_failing(&arguments), expected_error);
    }
    assert!(!is_write_accepted(&cluster, "first") && !is_write_accepted(&cluster, "second"));

    cluster.run(&["volume", "unfence", VOLUME, "first"]);
    assert!(is_write_accepted(&cluster, "first") && !is_write_accepted(&cluster, "second"));
    cluster.run(&["volume", "unfence", VOLUME, "second@127.0.0.1"]);
    assert!(is_write_accepted(&cluster, "second"));
}

/// Runs `qvol volume ARGUMENTS`, and returns the export name that it prints.
fn print_export(cluster: &TestCluster, arguments: &str) -> String {
    let arguments = Vec::from_iter(["volume"].into_iter().chain(arguments.split(' ')));
    cluster.run_json(&arguments)["guest_export"].as_str().unwrap().to_owned()
}

/// Returns once the guest is the writer of `volume`, and leaves it connected.
fn start_guest(cluster: &TestCluster, volume: &str, export: &str) -> TestProcess {
    let uri = cluster.get_uri("node1", export);
    let guest =
        cluster.spawn(volume, &mut build_qemu_io_command(&uri, &["write 0 4k", "sleep 90000"]));
    wait_until("the guest is the writer", || cluster.show_volume(volume)["writer"] == "node1");
    guest
}

fn open_failing(cluster: &TestCluster, export: &str) -> String {
    run_failing_command(&mut build_qemu_io_command(
        &cluster.get_uri("node2", export),
        &["read 0 4k"],
    ))
}

#[test]
fn guest_is_declared_cancelled_and_revoked_without_the_store() {
    let cluster = TestCluster::start(&["--nodes", "3", "--store", "etcd"]);
    cluster.create_volume(VOLUME, "64MiB", &[]);
    cluster.run_dev(&["store", "kill"]);
    let source = print_export(&cluster, "uri vm");
    let migrate = format!("migrate vm --from {source}");
    assert_eq!(print_export(&cluster, &migrate), source, "no guest runs yet");
    let _guest = start_guest(&cluster, VOLUME, &source);
    assert_eq!(print_export(&cluster, "uri vm --node node2"), source);

    let destination = print_export(&cluster, &migrate);
    assert_eq!(destination, format!("{source}+1"));
    let name = destination.split_once('@').unwrap().1;
    assert_eq!(cluster.show_volume(VOLUME)["successor"]["name"], name);
    assert_contains(&cluster.run(&["volume", "show", VOLUME]), "successor");
    assert_contains(&cluster.run(&["status"]), "qvol volume migrate vm --cancel");
    cluster.run(&["volume", "migrate", VOLUME, "--cancel"]);
    assert_contains(&open_failing(&cluster, &destination), "in use by process");

    for (arguments, expected_error) in [
        ("migrate vm --cancel", "no migration of vm is declared"),
        ("migrate vm --from vm@guest", "not a guest's export name"),
        (&format!("migrate other --from {source}"), "and not other"),
        (&format!("{migrate}-other"), "another guest's ID"),
        ("uri vm --format qemu --client-id other", "only a guest with the ID"),
        ("handover vm --node node9", "node9"),
    ] {
        let arguments = Vec::from_iter(["volume"].into_iter().chain(arguments.split(' ')));
        assert_contains(&cluster.run_failing(&arguments), expected_error);
    }
    assert_eq!(print_export(&cluster, "uri vm"), source);

    let report = cluster.run_json(&["volume", "handover", VOLUME]);
    assert_eq!((&report["name"], &report["writer"]), (&json!(VOLUME), &json!(null)));
    let next = print_export(&cluster, "uri vm");
    assert!(report["guest_export"] == next && next != source, "{report}");
    assert_contains(&open_failing(&cluster, &source), "revoked");
    run_qemu_io(&cluster.get_uri("node2", &next), &["write 0 4k"]);
}

#[test]
fn status_names_the_tag_that_a_tcp_uri_has() {
    let cluster = TestCluster::start(&["--nodes", "3"]);
    cluster.create_volume(VOLUME, "64MiB", &[]);
    // The first connection writes again after the second has.
    let write_in_turn = |uri: &str| {
        let script = "first, second = nbd.NBD(), nbd.NBD()
for handle in first, second: handle.connect_uri(sys.argv[1])
for handle in first, second, first: handle.pwrite(bytes(4096), 0)";
        let mut python = Command::new("/usr/bin/python3");
        python.args(["-c", &format!("import nbd, sys\n{script}"), uri]).output().unwrap().status
    };
    assert!(write_in_turn(cluster.run(&["volume", "uri", VOLUME, "--tcp"]).trim()).success());
    assert!(!cluster.run(&["status"]).contains("+TAG"));
    assert!(!write_in_turn(&cluster.get_tcp_uri("node1", VOLUME)).success());
    assert_contains(&cluster.run(&["status"]), "vm+TAG");
}

/// The last disk is read-only.
fn build_domain(exports: &[String; 3]) -> String {
    let [root, data, image] = exports;
    format!(
        "<domain>\n <!-- kept -->\n <devices>\n  <disk><source protocol='nbd' name='{root}'><reconnect delay='9'/></source></disk>\
         <disk><source name=\"{data}\" protocol='nbd'/></disk>\
         <disk><source protocol='nbd' name='{image}'/><readonly/></disk></devices>\n</domain>\n"
    )
}

fn create_disks(cluster: &TestCluster) -> [String; 3] {
    ["root", "data", "image"].map(|volume| {
        cluster.create_volume(volume, "1MiB", &[]);
        print_export(cluster, &format!("uri {volume}"))
    })
}

#[test]
fn handover_rewrites_a_domain_or_changes_nothing() {
    let cluster = TestCluster::start(&["--nodes", "3"]);
    let mut exports = create_disks(&cluster);
    let path = cluster.get_directory().join("vm.xml");
    let arguments = ["volume", "handover", "--domain", path.to_str().unwrap()];
    let with_absent_volume =
        [exports[0].clone(), "absent:0000000000000001@vm".into(), exports[2].clone()];
    for (xml, expected_error) in [
        ("<domain>".into(), "not a libvirt domain"),
        ("<domain/>".into(), "no such disk"),
        (build_domain(&with_absent_volume), "absent"),
    ] {
        fs::write(&path, &xml).unwrap();
        assert_contains(&cluster.run_failing(&arguments), expected_error);
        assert_eq!(fs::read_to_string(&path).unwrap(), xml);
        assert_eq!(cluster.show_volume("root")["guest_id"], json!(null));
    }

    fs::write(&path, build_domain(&exports)).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
    for (selection, expected_changes) in
        [(&[][..], [true, true, false]), (&["data"], [false, true, false])]
    {
        cluster.run(&[&arguments, selection].concat());
        let current =
            ["root", "data", "image"].map(|it| print_export(&cluster, &format!("uri {it}")));
        assert_eq!([0, 1, 2].map(|index| current[index] != exports[index]), expected_changes);
        assert_eq!(fs::read_to_string(&path).unwrap(), build_domain(&current));
        exports = current;
    }
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o640);
}

fn build_hook_command(cluster: &TestCluster, call: [&str; 2], xml: &str) -> Command {
    let path = cluster.get_directory().join("input.xml");
    fs::write(&path, xml).unwrap();
    let mut command = cluster.build_command(&["libvirt-hook", "--", "-vm", call[0], call[1], "-"]);
    command.stdin(fs::File::open(path).unwrap());
    command
}

#[test]
fn hook_declares_running_disks_and_cancels_only_its_own_destination() {
    let cluster = TestCluster::start(&["--nodes", "3"]);
    let [root, data, image] = create_disks(&cluster);
    let _guest = start_guest(&cluster, "root", &root);
    let build_xml =
        |suffix| build_domain(&[format!("{root}{suffix}"), data.clone(), image.clone()]);
    let run_hook =
        |call, suffix| run_command(&mut build_hook_command(&cluster, call, &build_xml(suffix)));
    for suffix in ["+1", "+2"] {
        let mut xml = run_hook(["migrate", "begin"], "");
        // Only the declared disk has a new alias.
        let start = xml.find("<alias name='ua-qvol-").unwrap();
        xml.replace_range(start..start + xml[start..].find("/>").unwrap() + 2, "");
        assert_eq!(xml, build_xml(suffix));
    }
    for (suffix, is_cancelled) in [("+1", false), ("+2", true)] {
        assert_eq!(run_hook(["release", "end"], suffix), "");
        assert_eq!(cluster.show_volume("root")["successor"].is_null(), is_cancelled);
    }

    let other_xml =
        "<domain><devices><disk><source protocol='nbd' name='a'/></disk></devices></domain>";
    for (call, xml) in [(["migrate", "begin"], other_xml), (["start", "begin"], &build_xml(""))] {
        let mut hook = build_hook_command(&cluster, call, xml);
        assert_eq!(run_command(hook.env("QVOL_CONFIG", "/nonexistent")), "");
    }
}

#[test]
fn hook_declares_no_reader_of_a_read_only_socket() {
    let cluster = TestCluster::start(&["--nodes", "3"]);
    let [root, ..] = create_disks(&cluster);
    let _guest = start_guest(&cluster, "root", &root);
    let frontends = [("writable", &[][..]), ("read-only", &["--read-only"])]
        .map(|(name, options)| cluster.start_attach(name, options));
    for (frontend, is_declared) in frontends.iter().zip([true, false]) {
        let xml = format!(
            "<domain><devices><disk><source protocol='nbd' name='{root}'>\
             <host transport='unix' socket='{}'/></source><readonly/></disk></devices></domain>",
            frontend.socket.display()
        );
        let output = run_command(&mut build_hook_command(&cluster, ["migrate", "begin"], &xml));
        let expected_export = format!("{root}{}", if is_declared { "+1" } else { "" });
        assert_eq!(output.trim_end(), xml.replace(&root, &expected_export));
    }
}

#[test]
fn hook_replaces_no_connected_destination() {
    let cluster = TestCluster::start(&["--nodes", "3"]);
    let [root, data, image] = create_disks(&cluster);
    let _source = start_guest(&cluster, "root", &root);
    let xml = build_domain(&[root.clone(), data, image]);
    let build_command = || build_hook_command(&cluster, ["migrate", "begin"], &xml);
    assert_contains(&run_command(&mut build_command()), &format!("{root}+1"));
    let uri = cluster.get_uri("node2", &format!("{root}+1"));
    let destination =
        cluster.spawn("destination", &mut build_qemu_io_command(&uri, &["sleep 90000"]));
    wait_until("the destination is connected", || {
        let volume = cluster.show_volume("root");
        let mut clients = volume["clients"].as_array().unwrap().iter();
        clients.any(|it| it["role"] == "successor" && it["is_connected"] == true)
    });
    assert_contains(&run_failing_command(&mut build_command()), "volume migrate root --cancel");
    assert_eq!(cluster.show_volume("root")["fenced_clients"], json!([]));

    drop(destination);
    wait_until("the destination is disconnected", || {
        cluster.show_volume("root")["connected_clients"].as_array().unwrap().len() == 1
    });
    assert_contains(&run_command(&mut build_command()), &format!("{root}+2"));
}
