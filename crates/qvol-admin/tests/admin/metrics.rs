//! The metrics, and the alert rules and documents that name them.

use std::{collections::BTreeSet, process::Command, time::Duration};

use qvol_core::{AttachmentStatus, ClientRecord, Successor, VolumeState, WriterState};

use crate::{assert_contains, fleet::Fleet, run_command, server::TestServer, usage::build_usage};

const RULES_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/prometheus");
const RULES: &str = include_str!("../../../../packaging/prometheus/alerts.yml");

/// Every metric has a series in the result.
fn scrape_node_with_every_fault() -> String {
    let mut fleet = Fleet::new(3);
    fleet.get_host(0).disks.insert(qvol_core::Slot(0), qvol_core::DiskStatus::default());
    let config = fleet.add_volume("degraded", [0, 1, 2]);
    fleet.get_controller("degraded").state = VolumeState::Degraded;
    fleet.get_controller("degraded").failed_read_count = 2;
    fleet.add_volume("blocked", [0, 1, 2]);
    fleet.get_controller("blocked").state = VolumeState::Unavailable;
    fleet.get_replica(0, "blocked").controller_absence = Some(Duration::from_secs(7));
    fleet.add_volume("doubted", [0, 1, 2]);
    fleet.remove_controller("doubted");
    for index in 0..3 {
        fleet.get_replica(index, "doubted").condition = qvol_core::ReplicaCondition::Copied;
    }
    fleet.add_volume("contended", [0, 1, 2]);
    let controller = fleet.get_controller("contended");
    controller.untagged_writer = Some([192, 0, 2, 3].into());
    let build_record = |client: &str| ClientRecord {
        client: client.parse().unwrap(),
        session: Default::default(),
        machine: Default::default(),
        connection: Default::default(),
    };
    std::sync::Arc::make_mut(&mut controller.config).writer = WriterState {
        guest_id: Some("vm".into()),
        holders: vec![build_record("vm+1@192.0.2.1")],
        successor: Some(Successor { name: "vm+2".parse().unwrap(), record: None }),
        fences: vec![build_record("vm@192.0.2.2"), build_record("vm+1@192.0.2.2")],
        ..WriterState::default()
    };
    fleet.add_volume("fine", [0, 1, 2]);
    fleet.add_volume("busy", [0, 1, 2]);
    fleet.get_controller("busy").usage = Some(build_usage(20, 4096));
    let busy_config = std::sync::Arc::make_mut(&mut fleet.get_controller("busy").config);
    let mut state = serde_json::json!(busy_config.snapshots);
    state["snapshots"] = serde_json::json!([qvol_core::Snapshot {
        id: qvol_core::SnapshotId(1),
        name: "monday".into(),
        config_version: busy_config.version,
        unix_time: 0,
        size_bytes: busy_config.size_bytes,
        cut: 0,
        is_deleted: false,
        is_incomplete: false,
    }]);
    busy_config.snapshots = serde_json::from_value(state).unwrap();
    fleet.get_host(0).certificate_expiries.push(qvol_core::CertificateExpiry {
        role: "etcd-client".into(),
        name: "cert.pem".into(),
        unix_time: 1_800_000_000,
    });
    fleet.get_host(0).attachments.push(AttachmentStatus {
        volume: config.volume,
        name: config.name.clone(),
        connection_count: 1,
        is_writer: false,
        is_displaced: true,
        oldest_request_age: Some(Duration::from_secs(12)),
    });
    run_command(&mut TestServer::start(fleet).build_read_only_request("/metrics"))
}

fn list_metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|next: char| !next.is_ascii_alphanumeric() && next != '_');
    words.filter(|word| word.starts_with("qvol_")).collect()
}

#[test]
fn only_volumes_in_use_or_with_a_fault_have_series() {
    let text = scrape_node_with_every_fault();
    assert_contains(&text, r#"qvol_volume_bytes_total{volume="busy",operation="write"} 81920"#);
    assert_contains(&text, r#"qvol_volume_snapshots{volume="busy"} 1.0"#);
    let lines = text.lines().filter(|line| !line.contains(r#"volume="busy""#));
    let volume_series: Vec<&str> = lines.filter(|line| line.contains("volume=")).collect();
    let expected = [
        r#"qvol_volume_unavailable_seconds{volume="blocked"} 90.0"#,
        r#"qvol_volume_degraded_seconds{volume="degraded"} 90.0"#,
        r#"qvol_volume_failed_reads{volume="degraded"} 2.0"#,
        r#"qvol_volume_stall_seconds{volume="degraded"} 12.0"#,
        r#"qvol_volume_writer_displaced{volume="degraded"} 1.0"#,
        r#"qvol_volume_without_voters{volume="doubted"} 1.0"#,
        r#"qvol_volume_fences{volume="contended"} 2.0"#,
        r#"qvol_volume_migration_declared{volume="contended"} 1.0"#,
        r#"qvol_volume_migration_blockers{volume="contended"} 1.0"#,
        r#"qvol_volume_untagged_writer{volume="contended"} 1.0"#,
    ];
    assert_eq!(volume_series, expected);
    assert_contains(&text, r#"qvol_nbd_latency_seconds_bucket{le="0.001",operation="write"} 0"#);
    assert_contains(&text, r#"qvol_nbd_latency_seconds_bucket{le="+Inf",operation="write"}"#);
}

#[test]
fn recovered_volume_is_unavailable_while_its_writes_wait_for_a_voter() {
    for min_write_voter_count in [1, 2] {
        let mut fleet = Fleet::new(3);
        fleet.add_volume("vm", [0, 1, 2]);
        let controller = fleet.get_controller("vm");
        controller.state = VolumeState::Degraded;
        let config = std::sync::Arc::make_mut(&mut controller.config);
        config.voters.truncate(1);
        config.min_write_voter_count = min_write_voter_count;
        let text = run_command(&mut TestServer::start(fleet).build_read_only_request("/metrics"));
        let is_unavailable = text.contains(r#"qvol_volume_unavailable_seconds{volume="vm"} 90.0"#);
        assert_eq!(is_unavailable, min_write_voter_count == 2);
    }
}

#[test]
fn rules_and_manual_name_exactly_the_metrics_that_exist() {
    let text = scrape_node_with_every_fault();
    let samples: Vec<&str> = text.lines().filter(|line| !line.starts_with('#')).collect();
    let samples = samples.join("\n");
    let mut exported = list_metric_names(&samples);
    let named = list_metric_names(RULES);
    assert!(named.len() > 10 && named.is_subset(&exported), "{:?}", named.difference(&exported));

    exported.retain(|name| !name.contains("_latency_seconds_"));
    exported.extend(["qvol_nbd_latency_seconds", "qvol_volume_latency_seconds"]);
    assert_eq!(list_metric_names(include_str!("../../../../docs/metrics.md")), exported);
}

#[test]
fn every_alert_passes_its_unit_test_and_has_a_runbook_section() {
    for arguments in [["check", "rules", "alerts.yml"], ["test", "rules", "alerts.test.yml"]] {
        run_command(Command::new("promtool").args(arguments).current_dir(RULES_DIRECTORY));
    }
    let unit_tests = include_str!("../../../../packaging/prometheus/alerts.test.yml");
    for alert in RULES.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert_contains(unit_tests, &format!("- alertname: {alert}\n"));
        assert_contains(include_str!("../../../../docs/runbook.md"), &format!("### {alert}\n"));
    }
}

#[test]
fn stuck_event_loop_is_a_metric_and_not_a_failed_scrape() {
    let mut fleet = Fleet::new(1);
    fleet.silence_host(0);
    let text = run_command(&mut TestServer::start(fleet).build_read_only_request("/metrics"));
    assert_contains(&text, "qvol_event_loop_up 0\n");
}
