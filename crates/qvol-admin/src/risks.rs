//! Conditions that harm no volume yet, or that limit what this node's report is worth.

use std::collections::{BTreeMap, BTreeSet};

use qvol_core::{CertificateExpiry, REPLICA_COUNT, VolumeState};

use crate::{latency::get_unix_time, survey::Survey, *};

const MIN_FREE_PERCENT: u64 = 10;
/// As in the alert rule QvolCertificateExpiring.
const MIN_CERTIFICATE_DAY_COUNT: u64 = 30;
/// Far above the duration of a survey.
const MAX_CLOCK_OFFSET_SECONDS: u64 = 60;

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
            "it reaches no other host, so those that it reports as unreachable may be running"
                .into(),
            "if they are, check its network, its clock and the `seeds` in its config".into(),
        )
    })
}

/// A seed that names no known or removed host may be an alias of a live one, and counts as live.
pub fn diagnose_seeds(survey: &Survey, node: &str, seeds: &[Seed]) -> Option<Problem> {
    let catalog = &survey.catalog;
    let is_down = |seed: &Seed| {
        let mut hosts = catalog
            .hosts
            .iter()
            .filter(|(id, host)| **id == seed.node || host.peer_address == seed.address)
            .peekable();
        match hosts.peek() {
            Some(_) => hosts
                .all(|(id, _)| !survey.answers.contains_key(id) || catalog.policy.is_draining(*id)),
            None => catalog.is_removed(seed.node),
        }
    };
    (!seeds.is_empty() && seeds.iter().all(is_down)).then(|| {
        Problem::new(
            ProblemKind::NoLiveSeed,
            format!("host {node}"),
            "each of its `seeds` is removed, draining or silent, so a new host or a command may not find the cluster".into(),
            "start one, or list hosts that stay in `seeds` on every machine".into(),
        )
    })
}

/// Reports each certificate once, however many hosts see it. `own_expiries` are those of the answering
/// `node`, which include the caller's.
pub fn diagnose_certificates(
    survey: &Survey,
    node: &str,
    own_expiries: &[CertificateExpiry],
) -> Vec<Problem> {
    let reported = survey.answers.values().map(|it| (&*it.host.name, &*it.certificate_expiries));
    let reported = reported.chain([(node, own_expiries)]);
    let mut expiries =
        Vec::from_iter(reported.flat_map(|(host, all)| all.iter().map(move |it| (it, host))));
    expiries.sort_by_key(|(it, host)| (&it.role, &it.name, it.unix_time, *host));
    expiries.dedup_by_key(|(it, _)| (&it.role, &it.name));
    let problems =
        expiries.into_iter().filter_map(|(CertificateExpiry { role, name, unix_time }, host)| {
            let state = match unix_time.checked_sub(get_unix_time()).map(|seconds| seconds / 86_400)
            {
                Some(MIN_CERTIFICATE_DAY_COUNT..) => return None,
                Some(day_count) => format!("expires in {day_count} days"),
                None => "has expired".into(),
            };
            Some(Problem::new(
                ProblemKind::CertificateExpiring,
                format!("host {host}"),
                format!("the {role} certificate {name:?} {state}"),
                "renew it (runbook: QvolCertificateExpiring)".into(),
            ))
        });
    problems.collect()
}

/// Compares each host's clock with the median of those that answered.
pub fn diagnose_clocks(survey: &Survey) -> Vec<Problem> {
    let mut hosts = Vec::from_iter(survey.answers.values());
    hosts.sort_by_key(|host| host.unix_time);
    let Some(median) = hosts.get(hosts.len() / 2) else { return Vec::new() };
    let problems = hosts.iter().filter_map(|host| {
        let seconds = host.unix_time.abs_diff(median.unix_time);
        let direction = if host.unix_time < median.unix_time { "behind" } else { "ahead of" };
        (seconds > MAX_CLOCK_OFFSET_SECONDS).then(|| {
            Problem::new(
                ProblemKind::ClockWrong,
                format!("host {}", host.host.name),
                format!(
                    "its clock is {seconds} s {direction} that of {}, the median",
                    median.host.name
                ),
                "check NTP there; a clock that is far ahead refuses valid certificates".into(),
            )
        })
    });
    problems.collect()
}
