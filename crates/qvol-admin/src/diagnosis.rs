//! Turns a survey into the status report: what is wrong, since when, why, and what to do.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use qvol_core::{
    CertificateExpiry, ClosedListener, HostStatus, Incident, IncidentKind, REPLICA_COUNT,
    ReplicaCondition, VolumeState,
};

use crate::{
    liveness::Witnesses,
    paths::PathFaults,
    problem_groups::{FailedRacks, list_root_defects},
    survey::Survey,
    *,
};

/// Well below the 30 s after which a guest remounts its disk read-only.
const STALL_THRESHOLD: Duration = Duration::from_secs(5);

pub fn build_status(
    survey: &Survey,
    node: String,
    store: StoreReport,
    own_expiries: &[CertificateExpiry],
    seeds: &[Seed],
) -> StatusReport {
    let volumes = survey.list_volumes();
    let hosts = survey.list_hosts(&volumes);
    let (mut problems, failed_racks) = diagnose_hosts(&hosts, &volumes);
    let mut current = Vec::new();
    for group in survey.group_by_name(&volumes) {
        problems.extend(group.diagnose());
        current.extend(group.volumes.iter().filter(|volume| !group.is_leftover(volume)));
    }
    let mut counts = VolumeCounts { total: current.len(), ..VolumeCounts::default() };
    let mut resyncs = Vec::new();
    let (frontends, witnesses) = (survey.list_frontends(), Witnesses::new(&survey.answers));
    let recovered_names = names::list_recovered_names(&volumes);
    for surveyed in &current {
        let volume = &surveyed.report;
        *match volume.state {
            VolumeState::Healthy => &mut counts.healthy,
            VolumeState::Rebuilding => &mut counts.rebuilding,
            VolumeState::Degraded => &mut counts.degraded,
            VolumeState::Unavailable => &mut counts.unavailable,
            VolumeState::Unknown => &mut counts.unknown,
        } += 1;
        resyncs.extend(volume.replicas.iter().filter_map(|replica| {
            Some(ResyncReport {
                progress: replica.resync?,
                volume: volume.name.clone(),
                node: replica.node.clone(),
                size_bytes: volume.size_bytes,
            })
        }));
        let mut volume_problems = diagnose_volume_in_racks(volume, &failed_racks);
        advise_other_hosts(survey, surveyed, &mut volume_problems);
        names::add_deletion_advice(&mut volume_problems, surveyed, &recovered_names);
        mixed_versions::advise_upgrade(survey, surveyed, &mut volume_problems);
        problems.extend(volume_problems);
        problems
            .extend(writer_reports::diagnose_guest_node(survey, &frontends, &witnesses, surveyed));
    }
    problems.extend(survey.answers.values().flat_map(diagnose_node));
    problems.extend(hosts.iter().filter_map(|host| diagnose_drain(host, &hosts)));
    problems.extend(split_groups::list_split_volumes(survey).into_iter().map(diagnose_split));
    problems.extend(PathFaults::new(survey).diagnose(survey));
    problems.extend(survey.list_disks(&volumes).iter().filter_map(disks::diagnose_drain));
    problems.extend(names::diagnose_missed_deletions(survey, &volumes));
    problems.extend(diagnose_duplicates(survey));
    problems.extend(crate::images::diagnose_images(survey));
    problems.extend(diagnose_suspension(survey));
    problems.extend(diagnose_store(&store));
    problems.extend(hosts.iter().filter_map(risks::diagnose_space));
    problems.extend(risks::diagnose_racks(current.iter().map(|volume| &volume.report), &hosts));
    let isolation = risks::diagnose_isolation(&node, &hosts);
    problems.extend(isolation.or_else(|| risks::diagnose_seeds(survey, &node, seeds)));
    problems.extend(risks::diagnose_certificates(survey, &node, own_expiries));
    problems.extend(risks::diagnose_clocks(survey));
    mixed_versions::diagnose_versions(survey, &mut problems);
    let imports = crate::imports::list_imports(survey);
    problems.extend(imports.iter().filter_map(crate::imports::diagnose_import));
    qualify_actions(&mut problems);
    problems.sort_by_key(|problem| (problem.severity, problem.kind, Reverse(problem.age_seconds)));
    resyncs.sort_by_key(|resync| !resync.progress.is_running);
    let problem_groups = group_problems(&problems);
    StatusReport { node, store, hosts, volumes: counts, resyncs, imports, problems, problem_groups }
}

fn advise_other_hosts(
    survey: &Survey,
    volume: &surveyed_volume::SurveyedVolume,
    problems: &mut [Problem],
) {
    let names = Vec::from_iter(volume.other_nodes.iter().map(|node| survey.get_name(*node)));
    let outage = problems.iter_mut().find(|it| it.kind == ProblemKind::VolumeUnavailable);
    if let Some(Problem { action, .. }) = outage.filter(|_| !names.is_empty()) {
        *action = format!(
            "start {} with all disks, which may hold a newer replica; otherwise: {action}",
            names.join(" and ")
        );
    }
}

/// Marks the advice that another of `problems` keeps from working.
fn qualify_actions(problems: &mut [Problem]) {
    for (obstacle, advice, remark) in [
        (ProblemKind::StoreUnavailable, "qvol host drain", " (a drain needs the store)"),
        (
            ProblemKind::ReplacementSuspended,
            "wait for replace_delay",
            " (replacement is suspended)",
        ),
    ] {
        if problems.iter().any(|problem| problem.kind == obstacle) {
            let affected = problems.iter_mut().filter(|problem| problem.action.contains(advice));
            affected.for_each(|problem| problem.action += remark);
        }
    }
}

impl Problem {
    pub(crate) fn new(kind: ProblemKind, subject: String, cause: String, action: String) -> Self {
        use ProblemKind::*;
        let severity = match kind {
            VolumeUnavailable | VolumeUnknown | DataCorrupt | RequestStalled | ReplicaDiverged
            | VolumeFull | StateLost | InvariantViolated | NameConflict | DuplicateNode
            | IncompatibleVersion | GuestNodeDown => Severity::Critical,
            HostUnreachable | PathFailing | HostSlow | HostFull | DiskCopied | MarkerUnwritable
            | DiskUnavailable | ListenerClosed | ReplacementSuspended | StoreUnavailable
            | WriterDisplaced | TooManyFences | ReplicaRetained | DrainBlocked | ImportBlocked
            | ImportUnfinished | LeftoverVolume | VolumeDegraded | NodeIsolated | NoLiveSeed
            | DiskSpaceLow | CertificateExpiring | ClockWrong | MajorityInOneRack
            | MigrationBlocked | UntaggedWriter => Severity::Warning,
            VolumeRebuilding | HostDraining | DiskDraining | EmptyHostUnreachable
            | MigrationDeclared => Severity::Info,
        };
        Self { severity, kind, subject, age_seconds: None, cause, shared_cause: None, action }
    }
}

/// Returns what is wrong with one volume.
pub fn diagnose_volume(volume: &VolumeReport) -> Vec<Problem> {
    diagnose_volume_in_racks(volume, &FailedRacks::new())
}

fn diagnose_volume_in_racks(volume: &VolumeReport, failed_racks: &FailedRacks<'_>) -> Vec<Problem> {
    let name = &volume.name;
    let mut problems = Vec::new();
    if let Some((kind, summary, action)) = diagnose_state(volume) {
        let format_cause = |defects: Vec<String>| {
            let separator = if defects.is_empty() { "" } else { ": " };
            format!("{summary}{separator}{}", defects.join(", "))
        };
        let cause = format_cause(volume.replicas.iter().filter_map(describe_defect).collect());
        let shared_cause = Some(format_cause(list_root_defects(volume, failed_racks)));
        let problem = Problem::new(kind, format!("volume {name}"), cause, action);
        problems.push(Problem { age_seconds: volume.state_age_seconds, shared_cause, ..problem });
    }
    if volume.failed_read_count > 0 {
        problems.push(Problem::new(
            ProblemKind::DataCorrupt,
            format!("volume {name}"),
            format!("{} reads failed because every copy is corrupt", volume.failed_read_count),
            "restore the affected files from a backup; overwriting a block repairs it".into(),
        ));
    }
    if !volume.retained_nodes.is_empty() {
        let nodes = volume.retained_nodes.join(", ");
        problems.push(Problem::new(
            ProblemKind::ReplicaRetained,
            format!("volume {name}"),
            format!("the former replica on {nodes} may have the only intact copy of a block"),
            format!(
                "run {nodes} with its disk until the block is repaired, or overwrite the block. If that \
                 disk is gone for good, pass --discard-last-copies to `qvol disk remove` or `qvol host remove`. \
                 Once the disk is removed, only the overwrite remains"
            ),
        ));
    }
    if has_unfinished_import(&volume.snapshots) && volume.frontends.is_empty() {
        problems.push(Problem::new(
            ProblemKind::ImportUnfinished,
            format!("volume {name}"),
            "its import is unfinished, so no client can open it".into(),
            match volume.writing_clients.is_empty() {
                true => format!("repeat `qvol volume import`, or run `qvol volume delete {name}`"),
                false => format!(
                    "if the import has ended, run `qvol volume delete {name} --force`, and repeat it"
                ),
            },
        ));
    }
    problems.extend(crate::writer_reports::diagnose_writer(volume));
    problems
}

/// Returns the kind, summary and action for a volume that is not healthy.
fn diagnose_state(volume: &VolumeReport) -> Option<(ProblemKind, &'static str, String)> {
    let name = &volume.name;
    let list_nodes = |is_selected: fn(&ReplicaReport) -> bool| -> Vec<&str> {
        let replicas = volume.replicas.iter().filter(|replica| is_selected(replica));
        replicas.map(|replica| replica.node.as_str()).collect()
    };
    let unreachable = list_nodes(|r| r.state == ReplicaState::Unreachable && r.fault.is_none());
    let without_disk = list_nodes(|replica| replica.is_disk_unavailable);
    let full = list_nodes(|replica| replica.fault == Some(ReplicaFault::Full));
    let lost = list_nodes(|replica| replica.fault == Some(ReplicaFault::Lost));
    let recover = format!("`qvol volume recover {name}`, which can lose writes");
    let misplaced = list_nodes(|replica| replica.fault == Some(ReplicaFault::Misplaced));
    Some(match volume.state {
        VolumeState::Healthy => return None,
        VolumeState::Degraded | VolumeState::Rebuilding
            if 2 * list_nodes(|it| {
                it.role == ReplicaRole::Voter && it.fault == Some(ReplicaFault::Full)
            })
            .len()
                >= list_nodes(|it| it.role == ReplicaRole::Voter).len() =>
        {
            (
                ProblemKind::VolumeFull,
                "writes that need space fail with ENOSPC",
                format!("free space on {}, and resume its guest", full.join(" or ")),
            )
        }
        VolumeState::Degraded | VolumeState::Rebuilding
            if volume.replicas.iter().all(|replica| replica.lacks_image) =>
        {
            (
                ProblemKind::DataCorrupt,
                "reads of its unwritten blocks may fail",
                "start a host that had the image; see `qvol image list`".into(),
            )
        }
        VolumeState::Rebuilding => (
            ProblemKind::VolumeRebuilding,
            "rebuilding",
            "wait; `qvol host resync-limits` changes the rate".into(),
        ),
        VolumeState::Degraded => {
            let slow = list_nodes(|replica| replica.is_slow);
            let action = match (unreachable.first(), full.first()) {
                (Some(node), _) if without_disk.contains(node) => format!(
                    "check the data and state disks of {node}, wait for replace_delay, or run \
                     `qvol volume move {name} --from {node}`"
                ),
                (Some(node), _) if slow.contains(node) => format!(
                    "check the load of {node}, wait for replace_delay, or run \
                     `qvol volume move {name} --from {node}`"
                ),
                (Some(node), _) if list_nodes(ReplicaReport::may_be_late).contains(node) => {
                    format!("repeat the command; if it lasts, check the node and network of {node}")
                }
                (Some(node), _) => format!(
                    "start {node}, wait for replace_delay, or run \
                     `qvol volume move {name} --from {node}`"
                ),
                (_, Some(node)) => {
                    format!("free space on {node}, or run `qvol volume move {name} --from {node}`")
                }
                _ => "wait for the replacement, which needs a host with free space".into(),
            };
            (ProblemKind::VolumeDegraded, "degraded", action)
        }
        VolumeState::Unavailable
            if volume.controller.is_some()
                && list_nodes(|it| it.role == ReplicaRole::Voter).len() == 1 =>
        {
            (
                ProblemKind::VolumeUnavailable,
                "recovered with one replica, so writes block until it has two",
                "wait for the copy, which needs another host with free space".into(),
            )
        }
        VolumeState::Unavailable => {
            let add_recovery = |action: String, condition| match volume.is_outage_confirmed() {
                true => format!("{action}; {condition}, run {recover}"),
                false => format!("{action}; the outage may be only a pause, so repeat the command"),
            };
            let action = if !misplaced.is_empty() {
                format!("return the data directory of {} to that host", misplaced.join(" or "))
            } else if volume.has_intact_majority()
                && volume.controller.is_none()
                && !unreachable.is_empty()
            {
                let step = if without_disk.is_empty() {
                    "start"
                } else {
                    "check the data and state disks of"
                };
                format!(
                    "{step} {}. A majority answers, so check its links; after a reboot, it also waits \
                     until a client opens the volume",
                    unreachable.join(" or ")
                )
            } else if !without_disk.is_empty() {
                let silent = unreachable.iter().filter(|node| !without_disk.contains(node));
                let action = format!(
                    "check the data and state disks of {}{}",
                    without_disk.join(" and "),
                    silent.map(|node| format!(", or start {node}")).collect::<String>()
                );
                add_recovery(action, "only if their data is gone for good")
            } else if !unreachable.is_empty() {
                add_recovery(format!("start {}", unreachable.join(" or ")), "if gone for good")
            } else if !full.is_empty() {
                format!("free space on {}", full.join(" or "))
            } else if volume.replicas.iter().any(|r| r.fault == Some(ReplicaFault::Diverged)) {
                format!("no majority of the replicas agrees; choose a copy with {recover}")
            } else if lost.len() * 2 >= volume.replicas.len() {
                format!("a majority of the disks lost data; run {recover}")
            } else {
                "if the takeover does not finish in seconds, check the links between its hosts"
                    .into()
            };
            let action = match &list_nodes(|replica| replica.is_copied)[..] {
                [] => action,
                nodes => format!(
                    "run `qvol host declare-exact HOST` for each of {} whose data directory is the \
                     original or an exact copy; otherwise: {action}",
                    nodes.join(", ")
                ),
            };
            (ProblemKind::VolumeUnavailable, "unavailable, requests block", action)
        }
        VolumeState::Unknown => {
            let action = match unreachable.join(", ") {
                nodes if nodes.is_empty() => {
                    "repeat the command; if it lasts, check the links".into()
                }
                nodes => format!("check the node and network of {nodes}"),
            };
            (ProblemKind::VolumeUnknown, "unknown, no controller confirms a majority", action)
        }
    })
}

/// Says what keeps a replica from being complete, if anything does.
pub fn describe_defect(replica: &ReplicaReport) -> Option<String> {
    let defect = match (replica.fault, replica.state, replica.role) {
        (Some(ReplicaFault::Full), ..) => "is full",
        (Some(ReplicaFault::Lost), ..) if replica.is_copied => {
            "may have an old copy of its data directory"
        }
        (Some(ReplicaFault::Lost), ..) => "lost its replica",
        (Some(ReplicaFault::Diverged), ..) => "has diverged",
        (Some(ReplicaFault::Misplaced), ..) => "has its data directory on another host",
        (None, ..) if replica.is_disk_unavailable => "runs but cannot use its data or state disk",
        (None, ReplicaState::Unreachable | ReplicaState::Stale, _) if replica.is_slow => {
            "is slow, not dead"
        }
        (None, ..) if replica.may_be_late() => "is unreachable or late",
        (None, ReplicaState::Unreachable, _) => "is unreachable",
        (None, ..) if replica.lacks_image => "is waiting for its image",
        (None, _, ReplicaRole::Learner) => "is receiving a new replica",
        (None, ReplicaState::Stale, _) => "is stale",
        (None, ReplicaState::Complete, _) => return None,
    };
    Some(format!("{} {defect}", replica.node))
}

/// Reports full and unreachable hosts. A rack that is entirely unreachable is one problem.
fn diagnose_hosts<'a>(
    hosts: &'a [HostReport],
    volumes: &[surveyed_volume::SurveyedVolume],
) -> (Vec<Problem>, FailedRacks<'a>) {
    let mut silences: BTreeMap<&str, Option<u64>> = BTreeMap::new();
    for replica in volumes.iter().flat_map(|volume| &volume.report.replicas) {
        let longest = silences.entry(&replica.node).or_default();
        *longest = replica.silence_seconds.max(*longest);
    }
    let get_silence = |host: &HostReport| {
        silences
            .get(&*host.name)
            .filter(|_| host.state == HostState::Unreachable)
            .and_then(|it| *it)
    };
    let mut failed_racks = FailedRacks::new();
    let mut racks: BTreeMap<&str, Vec<&HostReport>> = BTreeMap::new();
    for host in hosts {
        racks.entry(&host.rack).or_default().push(host);
    }
    let mut problems = Vec::new();
    for (rack, hosts) in racks {
        let is_down = hosts.iter().all(|host| host.state == HostState::Unreachable);
        let is_retired = hosts.iter().all(|host| diagnose_host(host).is_none());
        if is_down && !is_retired && !rack.is_empty() && hosts.len() > 1 {
            let problem = Problem::new(
                ProblemKind::HostUnreachable,
                format!("rack {rack}"),
                format!("none of its {} hosts answers", hosts.len()),
                "check the rack's power and switch".into(),
            );
            let age_seconds = hosts.iter().filter_map(|host| get_silence(host)).min();
            problems.insert(0, Problem { age_seconds, ..problem });
            failed_racks.extend(hosts.iter().map(|host| (host.name.as_str(), rack)));
        } else {
            problems.extend(hosts.into_iter().filter_map(|host| {
                Some(Problem { age_seconds: get_silence(host), ..diagnose_host(host)? })
            }));
        }
    }
    (problems, failed_racks)
}

fn diagnose_host(host: &HostReport) -> Option<Problem> {
    let name = &host.name;
    let (kind, cause, action) = match host.state {
        // A drained host is expected to be switched off.
        HostState::Unreachable if host.replica_count == 0 && host.is_draining => return None,
        HostState::Unreachable if host.replica_count == 0 => (
            ProblemKind::EmptyHostUnreachable,
            format!("no answer from {}; it holds no replica", host.peer_address),
            "start its node, unless it is retired".into(),
        ),
        HostState::Unreachable | HostState::Up | HostState::Draining if host.is_slow => (
            ProblemKind::HostSlow,
            "slow, not dead: it answers only now and then, or much later than other hosts".into(),
            format!("check its CPU, memory, disk and network, or run `qvol host drain {name}`"),
        ),
        HostState::Unreachable if host.liveness != Liveness::Down => (
            ProblemKind::HostUnreachable,
            format!(
                "no answer from {} in time, but no peer reports a lasting silence",
                host.peer_address
            ),
            "repeat the command; if it lasts, check its node, load and network".into(),
        ),
        HostState::Unreachable => (
            ProblemKind::HostUnreachable,
            format!("no answer from {}; replicas there: {}", host.peer_address, host.replica_count),
            format!("start its node; if it is gone for good, run `qvol host drain {name}`"),
        ),
        HostState::Full => (
            ProblemKind::HostFull,
            "its disk is full, so its replicas miss writes".into(),
            format!("free space, or run `qvol volume move VOLUME --from {name}`"),
        ),
        HostState::Up | HostState::Draining => return None,
    };
    Some(Problem::new(kind, format!("host {name}"), cause, action))
}

/// Reports a drain that is not finished. `hosts` are all hosts.
pub fn diagnose_drain(host: &HostReport, hosts: &[HostReport]) -> Option<Problem> {
    if !host.is_draining || host.replica_count == 0 {
        return None;
    }
    let name = &host.name;
    let usable_count = hosts.iter().filter(|other| other.state == HostState::Up).count();
    let cause = format!("draining; replicas left: {}", host.replica_count);
    let member_count = host
        .replica_count
        .saturating_sub(host.retained_replica_count + host.diverged_replica_count);
    let (kind, cause, action) = if host.diverged_replica_count == host.replica_count {
        (
            ProblemKind::DrainBlocked,
            format!("{cause}, which have diverged and may hold writes that their volumes lack"),
            "keep its disk until they are recovered or deleted (runbook: QvolReplicaDiverged)"
                .into(),
        )
    } else if member_count > 0 && member_count == host.leftover_replica_count {
        (
            ProblemKind::DrainBlocked,
            format!("{cause}, of leftover volumes that have no majority to move them"),
            "delete those volumes as `qvol status` says, if nothing in them is needed".into(),
        )
    } else if member_count == 0 && !host.has_listed_replicas() {
        (
            ProblemKind::DrainBlocked,
            format!("{cause}, which may have the only intact copy of a block"),
            format!("start {name} with its disk, or overwrite those blocks; see `qvol status`"),
        )
    } else if member_count > 0 && usable_count < REPLICA_COUNT {
        (
            ProblemKind::DrainBlocked,
            format!("{cause}, and only {usable_count} hosts admit replicas"),
            format!("add or start a host, or run `qvol host drain {name} --cancel`"),
        )
    } else {
        (ProblemKind::HostDraining, cause, "wait; `qvol status --intents` shows errors".into())
    };
    Some(Problem::new(kind, format!("host {name}"), cause, action))
}

/// Reports what only one node can know: its clients' stalls and its diverged replicas.
fn diagnose_node(status: &HostStatus) -> Vec<Problem> {
    let node = &status.host.name;
    let mut problems: Vec<Problem> =
        disk_copies::diagnose_disk(node, &disk_copies::describe_disk(status))
            .into_iter()
            .map(|(kind, cause, action)| Problem::new(kind, format!("host {node}"), cause, action))
            .collect();
    problems.extend(disks::diagnose_disks(status));
    for ClosedListener { setting, error } in &status.closed_listeners {
        problems.push(Problem::new(
            ProblemKind::ListenerClosed,
            format!("host {node}"),
            error.clone(),
            format!("free that address, or change `{setting}`; the node keeps trying"),
        ));
    }
    for attachment in &status.attachments {
        let name = &attachment.name;
        if attachment.is_displaced {
            problems.push(Problem::new(
                ProblemKind::WriterDisplaced,
                format!("volume {name}"),
                format!("a client on {node} is fenced, by a handover or a migration"),
                "stop that client: its memory may be older than the volume".into(),
            ));
        }
        if let Some(age) = attachment.oldest_request_age.filter(|a| *a >= STALL_THRESHOLD) {
            let problem = Problem::new(
                ProblemKind::RequestStalled,
                format!("volume {name}"),
                format!("a request on {node} is unanswered"),
                format!("check the replicas and the writer in `qvol volume show {name}`"),
            );
            problems.push(Problem { age_seconds: Some(age.as_secs()), ..problem });
        }
    }
    for replica in status.replicas.iter().filter(|r| r.condition == ReplicaCondition::Diverged) {
        let name = replica.config.as_ref().map_or(replica.volume.to_string(), |c| c.name.clone());
        problems.push(Problem::new(
            ProblemKind::ReplicaDiverged,
            format!("volume {name}"),
            format!("the replica on {node} may hold acknowledged writes that the volume lacks"),
            "a disk may have been rolled back; check the guest's data (runbook: QvolReplicaDiverged)".into(),
        ));
    }
    problems.extend(status.incidents.iter().map(|incident| diagnose_incident(status, incident)));
    problems
}

fn diagnose_duplicates(survey: &Survey) -> impl Iterator<Item = Problem> {
    let names = survey.answers.values().flat_map(|status| &status.duplicate_peers);
    BTreeSet::from_iter(names).into_iter().map(|name| {
        Problem::new(
            ProblemKind::DuplicateNode,
            format!("host {name}"),
            "two running processes have this name, and the older one is refused".into(),
            "stop the one that was replaced; the other hosts' logs have its address".into(),
        )
    })
}

fn diagnose_split((name, groups): (String, Vec<String>)) -> Problem {
    Problem::new(
        ProblemKind::ReplicaDiverged,
        format!("volume {name}"),
        format!("separate groups of replicas serve it, on {}", groups.join(" and on ")),
        "disks were rolled back; stop its guests now (runbook: QvolReplicaDiverged)".into(),
    )
}

fn diagnose_incident(status: &HostStatus, incident: &Incident) -> Problem {
    let (node, Incident { volume, kind, description }) = (&status.host.name, incident);
    let mut configs = status.replicas.iter().filter_map(|replica| replica.config.as_ref());
    let config = configs.find(|config| config.volume == *volume);
    let subject = format!("volume {}", config.map_or(volume.to_string(), |c| c.name.clone()));
    match kind {
        IncidentKind::InvariantViolated => Problem::new(
            ProblemKind::InvariantViolated,
            subject,
            format!("{node} has stopped its replica and controller: {description}"),
            format!("this is a bug: report it with the log of {node}, then restart that node"),
        ),
        IncidentKind::StateLost => Problem::new(
            ProblemKind::StateLost,
            subject,
            format!("{description}; reads may have returned old data"),
            format!("check the guest's data, then restart {node} to clear this problem"),
        ),
    }
}

fn diagnose_suspension(survey: &Survey) -> Option<Problem> {
    let host_count = survey.answers.values().filter(|host| host.is_replacement_suspended).count();
    (host_count > 0).then(|| {
        Problem::new(
            ProblemKind::ReplacementSuspended,
            "cluster".into(),
            format!(
                "{host_count} hosts replace no absent replica, because too many of their peers are \
                 down, or were within replace_delay"
            ),
            match survey.answers.len() < survey.catalog.hosts.len() {
                true => "start any host that is down, or replace replicas with `qvol volume move`",
                false => "wait; all hosts are up, so this ends within replace_delay",
            }
            .into(),
        )
    })
}

fn diagnose_store(store: &StoreReport) -> Option<Problem> {
    (!store.is_available).then(|| Problem {
        age_seconds: store.state_age_seconds,
        ..Problem::new(
            ProblemKind::StoreUnavailable,
            "store".into(),
            store.error.clone().unwrap_or_else(|| "no answer yet".into()),
            format!(
                "repair {}; volumes serve, but drains and creates of chosen names fail",
                store.kind
            ),
        )
    })
}
