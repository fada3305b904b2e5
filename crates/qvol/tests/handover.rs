//! `qvol volume handover` and `qvol volume unfence`, with real clients.

mod common;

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
fn handover_fences_the_writer_and_lifts_only_the_fence_that_it_names() {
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
        ("handover vm --to node1", "name one with --client: first@127.0.0.1 second@127.0.0.1"),
        ("handover vm --client third", "no such client"),
        ("unfence vm first third", "no such client"),
    ] {
        let arguments = Vec::from_iter(["volume"].into_iter().chain(arguments.split(' ')));
        assert_contains(&cluster.run_failing(&arguments), expected_error);
    }
    assert!(!is_write_accepted(&cluster, "first") && !is_write_accepted(&cluster, "second"));

    cluster.run(&["volume", "handover", VOLUME, "--client", "first"]);
    assert!(is_write_accepted(&cluster, "first") && !is_write_accepted(&cluster, "second"));
    cluster.run(&["volume", "unfence", VOLUME, "second@127.0.0.1"]);
    assert!(is_write_accepted(&cluster, "second"));
}
