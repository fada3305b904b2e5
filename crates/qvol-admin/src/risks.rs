//! Conditions that harm no volume yet, or that limit what this node's report is worth.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::SystemTime,
};

use qvol_core::{REPLICA_COUNT, VolumeState};

use crate::*;

const MIN_FREE_PERCENT: u64 = 10;
/// As in the alert rule QvolCertificateExpiring.
const MIN_CERTIFICATE_DAY_COUNT: u64 = 30;

pub fn diagnose_space(host: &HostReport) -> Option<Problem> {
    let free_percent = host.free_bytes?.checked_div(host.capacity_bytes? / 100)?;
    (free_percent < MIN_FREE_PERCENT && host.state != HostState::Full).then(|| {
        Problem::new(
            ProblemKind::DiskSpaceLow,
            format!("host {}", host.name),
            format!("{free_percent}% of its disk is free"),
            format!("free space, or run `qvol volume move VOLUME --from {}`", host.name),
        )
    })
}

/// Reports the healthy `volumes` with two voters in one rack, if three racks admit replicas.
pub fn diagnose_racks<'a>(
    volumes: impl Iterator<Item = &'a VolumeReport>,
    hosts: &[HostReport],
) -> Vec<Problem> {
    let labelled = hosts.iter().filter(|host| !host.rack.is_empty());
    let usable = labelled.clone().filter(|host| host.state == HostState::Up);
    if BTreeSet::from_iter(usable.map(|host| &host.rack)).len() < REPLICA_COUNT {
        return Vec::new();
    }
    let racks = BTreeMap::from_iter(labelled.map(|host| (&host.name, &host.rack)));
    let problems = volumes.filter(|it| it.state == VolumeState::Healthy).filter_map(|volume| {
        let mut seen_racks = BTreeSet::new();
        let mut placements = volume.replicas.iter().filter_map(|it| racks.get_key_value(&it.node));
        let (node, rack) = placements.find(|(_, rack)| !seen_racks.insert(*rack))?;
        Some(Problem::new(
            ProblemKind::MajorityInOneRack,
            format!("volume {}", volume.name),
            format!("a majority of its replicas is in rack {rack}"),
            format!("run `qvol volume move {} --from {node}`", volume.name),
        ))
    });
    problems.collect()
}

pub fn diagnose_isolation(node: &str, hosts: &[HostReport]) -> Option<Problem> {
    let is_isolated = hosts.iter().all(|it| it.name == node || it.state == HostState::Unreachable);
    (is_isolated && hosts.len() > 1).then(|| {
        Problem::new(
            ProblemKind::NodeIsolated,
            format!("host {node}"),
            "it reaches no other host, so those that it reports as down may be running".into(),
            "if they are, check its network, its clock and the `seeds` in its config".into(),
        )
    })
}

pub fn diagnose_certificate(node: &str, expiry: SystemTime) -> Option<Problem> {
    let day_count = expiry.duration_since(SystemTime::now()).unwrap_or_default().as_secs() / 86_400;
    (day_count < MIN_CERTIFICATE_DAY_COUNT).then(|| {
        Problem::new(
            ProblemKind::CertificateExpiring,
            format!("host {node}"),
            format!(
                "its certificate expires in {day_count} days, and those of other hosts may too"
            ),
            "renew them (runbook: QvolCertificateExpiring)".into(),
        )
    })
}
