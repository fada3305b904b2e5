//! Every later version must read the data that a released version wrote.
//!
//! `fixtures/create` made `fixtures/cluster-0.1.0.tar.gz` with qvol 0.1.0: the data directories of
//! three nodes, catalog caches included, and their SQLite catalog. It wrote to one volume, waited
//! for the write-back, wrote again and killed the nodes, so the last writes are only in the WALs. The
//! archive has no credentials; the test creates a CA for the same cluster id.
//!
//! `cluster-format-2.tar.gz` and `cluster-format-3.tar.gz` are the same for commit 63c5d30, in the sparse
//! and the mapped layout. They also hold the state directories, with the markers and catalog caches.
//! `cluster-format-6.tar.gz` and `cluster-format-7.tar.gz` are those of qvol 0.2.0, and
//! `cluster-format-9.tar.gz` is that of commit 011c162.
//!
//! Never regenerate an archive. When a format changes, add one for the new version.

mod common;

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
};

use common::{TestCluster, run_command, run_qemu_io, wait_until};
use qvol_transport::credentials::Authority;
use tempfile::TempDir;

const NODES: [&str; 3] = ["node1", "node2", "node3"];
/// Each run on an archive has the same cluster and disk ids, so runs must not share runtime markers.
const FIXTURE_OPTIONS: [&str; 6] =
    ["--nodes", "3", "--set", "wal_size=2MiB", "--set", "runtime_directory=runtime"];
const VOLUME: &str = "fixture";
const KIB: usize = 1024;
const VOLUME_BYTES: usize = 16 * KIB * KIB;

/// The requests of `fixtures/create` in order, as (byte, offset, length). Byte 0 is a discard.
const FIXTURE_WRITES: [(u8, usize, usize); 10] = [
    // Written back to the block files.
    (0x11, 0, 256 * KIB),
    (0x22, 128 * KIB, 128 * KIB),
    (0x33, 1024 * KIB, 64 * KIB),
    (0, 1040 * KIB, 16 * KIB),
    (0x44, 5000, 1000),
    (0x55, VOLUME_BYTES - 4 * KIB, 4 * KIB),
    // Only in the WAL.
    (0x66, 16 * KIB, 8 * KIB),
    (0x77, 2048 * KIB, 16 * KIB),
    (0, 64 * KIB, 32 * KIB),
    (0x88, 132_000, 700),
];

/// Extracts `archive_name` into a directory in which `qvol dev up` keeps the data and the CA.
fn extract_fixture(archive_name: &str) -> TempDir {
    let directory = TempDir::with_prefix("qvol-test-").unwrap();
    let path = directory.path();
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(archive_name);
    run_command(Command::new("tar").arg("-xzf").arg(archive).current_dir(path));
    File::create(path.join("dev.lock")).unwrap();
    let cluster_id = fs::read_to_string(path.join("nodes/node1/data/cluster-id")).unwrap();
    Authority::create_for_cluster(&path.join("credentials/ca"), cluster_id.trim().parse().unwrap())
        .unwrap();
    directory
}

/// Returns the block tables that no import has removed yet.
fn list_table_files(directory: &Path) -> Vec<PathBuf> {
    let entries = NODES
        .iter()
        .flat_map(|node| fs::read_dir(directory.join(format!("nodes/{node}/data"))).unwrap());
    let paths = entries.map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|extension| extension == "table")).collect()
}

#[track_caller]
fn assert_volume_content(cluster: &TestCluster, node: &str, expected: &[u8]) {
    let path = cluster.get_directory().join("volume.raw");
    run_command(Command::new("nbdcopy").arg(cluster.get_uri(node, VOLUME)).arg(&path));
    let actual = fs::read(path).unwrap();
    assert_eq!(actual.len(), expected.len());
    let wrong_offset = actual.iter().zip(expected).position(|(left, right)| left != right);
    assert_eq!(wrong_offset, None, "wrong byte read through {node}");
}

#[test]
fn data_written_by_version_0_1_0_is_readable_and_writable() {
    check_fixture("cluster-0.1.0.tar.gz", NODES.len());
}

#[test]
fn sparse_data_of_format_2_is_readable_and_writable() {
    check_fixture("cluster-format-2.tar.gz", NODES.len());
}

#[test]
fn mapped_data_of_format_3_is_readable_and_writable() {
    check_fixture("cluster-format-3.tar.gz", 0);
}

#[test]
fn sparse_data_of_version_0_2_0_is_readable_and_writable() {
    check_fixture("cluster-format-6.tar.gz", NODES.len());
}

#[test]
fn mapped_data_of_version_0_2_0_is_readable_and_writable() {
    check_fixture("cluster-format-7.tar.gz", 0);
}

#[test]
fn data_of_commit_011c162_is_readable_and_writable() {
    let cluster = check_fixture("cluster-format-9.tar.gz", 0);
    let label_path = cluster.get_directory().join("nodes/node1/data/disk-label");
    for path in [label_path, cluster.get_cache_directory("node1").join("disks.json")] {
        let record: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        assert_eq!(record["format_version"], 2, "in {}", path.display());
    }
}

fn check_fixture(archive_name: &str, table_count: usize) -> TestCluster {
    let directory = extract_fixture(archive_name);
    assert_eq!(list_table_files(directory.path()).len(), table_count);
    let mut expected = vec![0; VOLUME_BYTES];
    for (byte, offset, length) in FIXTURE_WRITES {
        expected[offset..][..length].fill(byte);
    }

    let cluster = TestCluster::start_in(directory, &FIXTURE_OPTIONS);
    // Extracting the archive has copied the directories of killed nodes. Each is declared exact while
    // it runs alone, because a majority would replace the third replica.
    cluster.control_nodes("kill", &NODES);
    for node in NODES {
        cluster.control_nodes("start", &[node]);
        cluster.run(&["host", "declare-exact", node]);
        cluster.control_nodes("kill", &[node]);
    }
    cluster.control_nodes("start", &NODES);
    cluster.wait_until_healthy(VOLUME);
    for node in NODES {
        assert_volume_content(&cluster, node, &expected);
    }

    // The cluster rebuilds an unreadable cache, catalog or replica, which would hide the failure.
    for node in cluster.list_nodes() {
        let log = node.read_log();
        for message in [
            "ignoring the catalog cache",
            "the store is new or restored",
            "replica is damaged",
            " replaced ",
        ] {
            assert!(!log.contains(message), "unexpected {message:?} from {}:\n{log}", node.name);
        }
    }
    wait_until("the end of the imports", || list_table_files(cluster.get_directory()).is_empty());

    // An unaligned write merges with a written back block and with a block from the WAL.
    run_qemu_io(&cluster.get_uri("node2", VOLUME), &["write -P 0x99 15000 3000"]);
    expected[15_000..18_000].fill(0x99);
    cluster.control_nodes("kill", &NODES);
    cluster.control_nodes("start", &NODES);
    assert_volume_content(&cluster, "node3", &expected);
    cluster
}

/// The tombstone that version 0.2.0 wrote for a volume on node1 to node3.
const OLD_TOMBSTONE: &str = include_str!("fixtures/tombstone-0.2.0.json");

/// Appends `count` records to the metadata of a checkpoint of version 0.2.0. At 131,072, that version
/// no longer opened the disk.
fn append_tombstones(checkpoint_path: &Path, count: usize) {
    const LENGTH_FIELD: std::ops::Range<usize> = 12..16;
    const PUT_TOMBSTONE: [u8; 2] = [0, 3];
    let mut frame = fs::read(checkpoint_path).unwrap();
    let length = u32::from_le_bytes(frame[LENGTH_FIELD].try_into().unwrap()) as usize;
    let payloads = frame.split_off(length.next_multiple_of(4 * KIB));
    frame.truncate(length);
    let mut rng = fastrand::Rng::with_seed(1);
    for volume in (0..count).map(|_| qvol_core::VolumeId(rng.u64(..))) {
        let record = OLD_TOMBSTONE.replace("000aa35e9de930ab", &volume.to_string());
        frame.extend(PUT_TOMBSTONE);
        frame.extend(volume.0.to_le_bytes());
        frame.extend([record.len() as u8 | 0x80, (record.len() >> 7) as u8]);
        frame.extend(record.as_bytes());
    }
    let length = frame.len() as u32;
    frame[LENGTH_FIELD].copy_from_slice(&length.to_le_bytes());
    let checksum = qvol_core::compute_checksum(&frame[4..]);
    frame[..4].copy_from_slice(&checksum.to_le_bytes());
    frame.resize(frame.len().next_multiple_of(4 * KIB), 0);
    frame.extend(payloads);
    fs::write(checkpoint_path, frame).unwrap();
}

#[test]
fn sparse_disk_with_132_000_tombstones_opens_and_shrinks() {
    check_old_tombstones("cluster-format-6.tar.gz");
}

#[test]
fn mapped_disk_with_132_000_tombstones_opens_and_shrinks() {
    check_old_tombstones("cluster-format-7.tar.gz");
}

fn check_old_tombstones(archive_name: &str) {
    const TOMBSTONE_COUNT: usize = 132_000;
    let directory = extract_fixture(archive_name);
    for name in ["checkpoint-0", "checkpoint-1"] {
        append_tombstones(&directory.path().join("nodes/node1/data").join(name), TOMBSTONE_COUNT);
    }
    let cluster = TestCluster::start_in(directory, &FIXTURE_OPTIONS);
    let has_metrics = |lines: &[&str]| {
        let status = cluster.get_dev_status();
        let url =
            format!("http://{}/metrics", status["nodes"][0]["status_address"].as_str().unwrap());
        let metrics = run_command(Command::new("curl").args(["-s", "--noproxy", "*", &url]));
        lines.iter().all(|line| metrics.contains(line))
    };
    let settled = [
        "qvol_disk_unavailable 0\n",
        "qvol_tombstones{state=\"unsettled\"} 0.0\n",
        "qvol_tombstones{state=\"settled\"} 2048.0\n",
    ];
    common::wait_until("node1 keeps only the newest tombstones", || has_metrics(&settled));

    let node = cluster.get_node("node1");
    let get_metadata = |name| fs::metadata(node.get_storage_path(name)).unwrap();
    common::wait_until("the checkpoints have shrunk", || {
        ["checkpoint-0", "checkpoint-1"].into_iter().all(|name| get_metadata(name).len() < 8 << 20)
    });
    cluster.control_nodes("kill", &["node1"]);
    cluster.control_nodes("start", &["node1"]);
    common::wait_until("node1 has the same tombstones after a restart", || has_metrics(&settled));
}
