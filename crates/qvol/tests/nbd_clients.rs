//! Stock NBD clients against a real cluster.

mod common;

use std::{fs, os::unix::fs::FileExt, path::Path, process::Command};

use common::{
    TestCluster, WAIT_TIMEOUT, assert_contains, run_command, run_failing_command, run_qemu_io,
    wait_until,
};
use serde_json::{Value, json};

const MIB: u64 = 1 << 20;

fn build_tool_command(arguments: &[&str]) -> Command {
    let mut command = Command::new("timeout");
    command.arg(WAIT_TIMEOUT.as_secs().to_string()).args(arguments);
    command
}

#[track_caller]
fn run_tool(arguments: &[&str]) -> String {
    run_command(&mut build_tool_command(arguments))
}

#[track_caller]
fn run_failing_tool(arguments: &[&str]) -> String {
    run_failing_command(&mut build_tool_command(arguments))
}

#[track_caller]
fn run_json_tool(arguments: &[&str]) -> Value {
    serde_json::from_str(&run_tool(arguments)).unwrap()
}

/// Starts three nodes with one volume, `disk`.
fn start_cluster(size: &str, options: &[&str]) -> TestCluster {
    let cluster = TestCluster::start(&[&["--nodes", "3"], options].concat());
    cluster.create_volume("disk", size, &[]);
    cluster
}

/// Writes a sparse image of 64 MiB and one sector, whose data is unaligned, and returns its path.
fn write_image(directory: &Path, seed: u64) -> String {
    let path = directory.join(format!("image-{seed}.raw"));
    let file = fs::File::create(&path).unwrap();
    file.set_len(64 * MIB + 512).unwrap();
    let mut rng = fastrand::Rng::with_seed(seed);
    for _ in 0..20 {
        let mut data = vec![0; rng.usize(1..2 << 20)];
        rng.fill(&mut data);
        file.write_all_at(&data, rng.u64(..62 * MIB)).unwrap();
    }
    file.write_all_at(b"last", 64 * MIB + 508).unwrap();
    path.to_str().unwrap().into()
}

#[test]
fn nbdinfo_sees_the_features_and_the_list() {
    let cluster = start_cluster("1GiB", &[]);
    cluster.create_volume("other", "1MiB", &[]);
    for (uri, can_multi_conn) in [
        (cluster.get_uri("node1", "disk"), true),
        (cluster.get_uri("node1", "disk@vm-7"), false),
        (cluster.get_tcp_uri("node2", "disk"), false),
        (cluster.get_tcp_uri("node2", "disk+job"), true),
        (cluster.get_tcp_uri("node2", "disk@vm-7"), false),
    ] {
        let info = run_json_tool(&["nbdinfo", "--json", &uri]);
        let export = &info["exports"][0];
        for feature in ["df", "fast_zero", "flush", "fua", "trim", "zero"] {
            assert_eq!(export[format!("can_{feature}")], true, "{feature} in {info}");
        }
        assert_eq!(export["can_multi_conn"], can_multi_conn, "{info}");
        assert_eq!(export["export-size"], 1 << 30);
        assert_eq!(export["block_size_minimum"], 1);
        assert_eq!(export["block_size_maximum"], 32 * MIB);
        assert_eq!(export["contexts"], json!(["base:allocation"]));
    }
    let list = run_json_tool(&["nbdinfo", "--json", "--list", &cluster.get_uri("node3", "")]);
    let exports = list["exports"].as_array().unwrap();
    let names: Vec<_> = exports.iter().map(|export| &export["export-name"]).collect();
    assert_eq!(names, ["disk", "other"]);

    for (name, expected) in [("missing", "qvol volume list"), ("disk@", "NAME@ID"), ("", "NAME@ID")]
    {
        let uri = cluster.get_uri("node1", name);
        assert_contains(&run_failing_tool(&["qemu-img", "info", &uri]), expected);
    }
}

#[test]
fn qemu_io_reads_what_it_wrote_at_any_alignment() {
    let cluster = start_cluster("128MiB", &[]);
    run_qemu_io(
        &cluster.get_uri("node1", "disk"),
        &[
            "write -P 1 0 40M",
            "write -P 2 4095 2",
            "write -f -P 3 1000001 33554432",
            "write -z -u 2000003 70001",
            "write -z 3000005 5000007",
            "discard 20M 1M",
            "write -P 4 134217727 1",
            "flush",
        ],
    );
    run_qemu_io(
        &cluster.get_tcp_uri("node2", "disk"),
        &[
            "read -P 1 0 4095",
            "read -P 2 4095 2",
            "read -P 1 4097 995904",
            "read -P 3 1000001 1000002",
            "read -P 0 2000003 70001",
            "read -P 3 2070004 930001",
            "read -P 0 3000005 5000007",
            "read -P 3 8000012 12971508",
            "read -P 0 20M 1M",
            "read -P 3 21M 12534337",
            "read -P 1 34554433 7388607",
            "read -P 0 40M 92274687",
            "read -P 4 134217727 1",
        ],
    );
}

#[test]
fn block_status_never_reports_data_as_a_hole() {
    let cluster = start_cluster("200GiB", &[]);
    let uri = cluster.get_uri("node1", "disk");
    let writes =
        ["write 4097 1", "write 5G 64M", "discard 5G 64M", "write -z 9G 1M", "write 199G 1M"];
    run_qemu_io(&uri, &writes);
    let maps = [
        (run_json_tool(&["nbdinfo", "--json", "--map", &uri]), "offset", "type", json!(0)),
        (run_json_tool(&["qemu-img", "map", "--output=json", &uri]), "start", "data", json!(true)),
    ];
    for (map, offset_key, state_key, data_state) in maps {
        let extents = map.as_array().unwrap().iter();
        let data_ranges: Vec<_> = (extents.filter(|extent| extent[state_key] == data_state))
            .map(|extent| {
                (extent[offset_key].as_u64().unwrap(), extent["length"].as_u64().unwrap())
            })
            .map(|(offset, length)| offset..offset + length)
            .collect();
        for offset in [4097, 9 << 30, 199 << 30, (199 << 30) + MIB - 1] {
            assert!(data_ranges.iter().any(|range| range.contains(&offset)), "{offset} in {map}");
        }
        let data_bytes: u64 = data_ranges.iter().map(|range| range.end - range.start).sum();
        assert!(data_bytes < 64 * MIB, "{map}");
    }
}

#[test]
fn qemu_img_maps_many_short_extents_and_the_long_ones_after_them() {
    let cluster = start_cluster("16GiB", &[]);
    let uri = cluster.get_uri("node1", "disk");
    let short_ranges = (0..200).map(|index| (index * 8192, 4096));
    let expected = Vec::from_iter(short_ranges.chain([(2 * MIB, 8 * MIB), (15 << 30, 4096)]));
    let writes = Vec::from_iter(expected.iter().map(|(at, length)| format!("write {at} {length}")));
    run_qemu_io(&uri, &Vec::from_iter(writes.iter().map(String::as_str)));
    // A replica that lacks a write reports everything as data.
    wait_until("the map is exact", || {
        let map = run_json_tool(&["qemu-img", "map", "--output=json", &uri]);
        let data = map.as_array().unwrap().iter().filter(|extent| extent["data"] == true);
        data.map(|it| (it["start"].as_u64().unwrap(), it["length"].as_u64().unwrap()))
            .eq(expected.iter().copied())
    });
}

#[test]
fn qemu_img_and_nbdcopy_copy_images_in_both_directions() {
    let cluster = start_cluster("67109376B", &[]);
    let attach = cluster.start_attach("attach", &[]);
    let (direct_uri, attach_uri) = (cluster.get_uri("node1", "disk"), attach.get_uri("disk"));
    let copy = cluster.get_directory().join("copy.raw");
    let copy = copy.to_str().unwrap();

    let image = write_image(cluster.get_directory(), 1);
    run_tool(&["qemu-img", "convert", "-n", "-W", "-f", "raw", "-O", "raw", &image, &direct_uri]);
    run_tool(&["nbdcopy", &attach_uri, copy]);
    run_tool(&["cmp", &image, copy]);

    let image = write_image(cluster.get_directory(), 2);
    run_tool(&["nbdcopy", "--connections=4", "--flush", &image, &attach_uri]);
    run_tool(&["qemu-img", "convert", "-f", "raw", "-O", "raw", &direct_uri, copy]);
    run_tool(&["cmp", &image, copy]);
}

#[test]
fn fio_verifies_concurrent_writes_of_mixed_sizes() {
    let cluster = start_cluster("64MiB", &[]);
    let uri = format!("--uri={}", cluster.get_uri("node1", "disk"));
    let options = "--name=verify --ioengine=nbd --rw=randwrite --bsrange=512-128k --iodepth=32 \
        --numjobs=4 --thread --size=16M --offset_increment=16M --verify=crc32c --verify_fatal=1 \
        --verify_state_save=0 --group_reporting";
    let output =
        run_command(build_tool_command(&["fio"]).args(options.split_whitespace()).arg(uri));
    assert_contains(&output, "READ: bw=");
}

#[test]
fn attach_serves_only_its_volumes_and_can_be_read_only() {
    let cluster = start_cluster("1MiB", &[]);
    cluster.create_volume("secret", "1MiB", &[]);
    run_qemu_io(&cluster.get_uri("node1", "disk"), &["write -P 9 0 4k"]);
    let attach = cluster.start_attach("attach", &["--volume", "disk", "--read-only"]);
    let uri = attach.get_uri("disk");
    run_tool(&["qemu-io", "-r", "-f", "raw", &uri, "-c", "read -P 9 0 4k"]);
    run_tool(&["nbdinfo", "--is", "read-only", &uri]);
    let error = run_failing_tool(&["qemu-img", "info", &attach.get_uri("secret")]);
    assert_contains(&error, "does not serve");
    let list = run_tool(&["nbdinfo", "--list", &attach.get_uri("")]);
    assert!(list.contains("disk") && !list.contains("secret"), "{list}");
}

#[test]
fn tcp_outside_the_allowed_networks_needs_a_client_certificate() {
    let cluster = start_cluster("64MiB", &["--set", "nbd_allowed_networks=[]"]);
    let plain_uri = cluster.get_tcp_uri("node1", "disk");
    assert_contains(&run_failing_tool(&["qemu-img", "info", &plain_uri]), "client certificate");

    let directory = cluster.get_directory().join("nbd-client");
    let directory_name = directory.to_str().unwrap();
    cluster.run(&[
        "cert",
        "issue",
        "--all-tenants",
        "nbd-client",
        "vm",
        "--output-directory",
        directory_name,
    ]);
    let tls_uri =
        format!("{}?tls-certificates={directory_name}", plain_uri.replace("nbd:", "nbds:"));
    let address = cluster.get_node("node1").nbd_address;
    let (host, port) = address.split_once(':').unwrap();
    let object = format!("tls-creds-x509,id=tls,endpoint=client,dir={directory_name}");
    let options = format!("driver=nbd,host={host},port={port},export=disk,tls-creds=tls");
    let qemu_io = ["qemu-io", "--object", &object, "--image-opts", &options, "-c"];
    run_tool(&[&qemu_io[..], &["write -P 5 1 32M", "-c", "read -P 5 1 32M"]].concat());
    run_qemu_io(&cluster.get_uri("node2", "disk"), &["read -P 5 1 32M"]);
    assert_eq!(run_json_tool(&["nbdinfo", "--json", &tls_uri])["TLS"], true);

    fs::remove_file(directory.join("client-cert.pem")).unwrap();
    fs::remove_file(directory.join("client-key.pem")).unwrap();
    // QEMU reports the TLS alert or a broken pipe, whichever it meets first.
    assert_contains(&run_failing_tool(&[&qemu_io[..], &["read 0 4k"]].concat()), "can't open");
    let node = cluster.get_node("node1");
    common::wait_until("the node logs the cause", || {
        node.read_log().contains("peer sent no certificates")
    });
}
