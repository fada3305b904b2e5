//! Host maintenance without the store: whether hosts may stop, and live resync limits.

pub mod removals;

use std::{collections::BTreeSet, time::Duration};

use bytesize::ByteSize;
use qvol_catalog::Operation;
use qvol_core::{
    Call, CatalogCopy, DiskMode, HostCall, Member, NodeId, ReplicaCondition, ResyncLimits,
    VolumeCall, VolumeConfig, VolumeState,
};

use crate::{
    cluster::Cluster,
    diagnosis::describe_defect,
    paths::PathFaults,
    service::Service,
    survey::{Survey, follows_restore},
    surveyed_volume::SurveyedVolume,
    *,
};

/// Of the volumes that block a stop only because a replica is behind.
const RECHECK_COUNT: usize = 6;
const RECHECK_INTERVAL: Duration = Duration::from_millis(300);
/// A repeated check asks for the others.
const MAX_ELECTION_COUNT: usize = 512;
/// Covers the 4 s for which the voters still wait.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(6);

pub fn find_host(catalog: &CatalogCopy, name: &str) -> ApiResult<NodeId> {
    qvol_core::validate_name(name).map_err(ApiError::invalid)?;
    Some(NodeId::from_name(name))
        .filter(|node| catalog.hosts.contains_key(node))
        .ok_or_else(|| ApiError::not_found(format!("no host {name:?}; see `qvol host list`")))
}

fn select_hosts(catalog: &CatalogCopy, selection: &HostSelection) -> ApiResult<Vec<NodeId>> {
    // A host whose record is lost must stay removable for as long as a volume names it.
    let named_nodes = selection.nodes.iter().map(|name| {
        let node = NodeId::from_name(name);
        catalog.find_generation(node).map_or_else(|| find_host(catalog, name), |_| Ok(node))
    });
    let mut nodes = named_nodes.collect::<ApiResult<BTreeSet<NodeId>>>()?;
    if let Some(rack) = &selection.rack {
        let mut hosts = catalog.hosts.iter().filter(|(_, host)| host.rack == *rack).peekable();
        if rack.is_empty() || hosts.peek().is_none() {
            return Err(ApiError::not_found(format!("no rack {rack:.80?}; see `qvol host list`")));
        }
        nodes.extend(hosts.map(|(node, _)| *node));
    }
    Ok(nodes.into_iter().collect())
}

/// Asks `nodes`, the hosts between which they relay, and those of the volumes that depend on them.
/// Only if one of `nodes` cannot list its replicas or its relays does it ask all hosts.
async fn survey_dependents(
    service: &Service,
    catalog: CatalogCopy,
    nodes: &[NodeId],
) -> ApiResult<Survey> {
    let cluster = &service.cluster;
    let mut survey = cluster.survey_hosts(catalog, nodes).await;
    if !nodes.iter().all(|node| survey.has_listed_replicas(*node))
        || survey.answers.values().any(|host| host.relayed_nodes.is_none())
    {
        return survey_all_volumes(service, nodes).await;
    }
    let mut asked = BTreeSet::from_iter(nodes.iter().copied());
    let relayed = survey.answers.values().flat_map(|host| &host.relayed_nodes).flatten();
    let mut next = BTreeSet::from_iter(relayed.copied());
    // An old tombstone hides a restored volume until its majority has answered.
    let replicas = survey.answers.values().flat_map(|host| &host.replicas);
    let restored = replicas.flat_map(|it| &it.config).filter(|config| follows_restore(config));
    next.extend(restored.flat_map(|config| config.get_members()).map(|member| member.node));
    loop {
        let paths = PathFaults::new(&survey);
        for volume in survey.list_volumes().iter().filter(|it| depends_on(it, nodes, &paths)) {
            next.extend(list_hosts(&survey.catalog, volume));
        }
        next.retain(|node| survey.catalog.hosts.contains_key(node) && asked.insert(*node));
        if next.is_empty() {
            return Ok(survey);
        }
        let next = Vec::from_iter(std::mem::take(&mut next));
        survey.answers.extend(cluster.survey_hosts(survey.catalog.clone(), &next).await.answers);
    }
}

/// Includes the hosts of the other volumes of its name, which may show it to be a leftover.
fn list_hosts(catalog: &CatalogCopy, volume: &SurveyedVolume) -> Vec<NodeId> {
    let locations = catalog.list_locations(&volume.report.name).chain([&volume.location]);
    let controller = volume.config.iter().map(|config| config.version.epoch.node);
    locations.flat_map(|location| location.nodes.iter().copied()).chain(controller).collect()
}

async fn survey_all_volumes(service: &Service, nodes: &[NodeId]) -> ApiResult<Survey> {
    let cluster = &service.cluster;
    let mut survey = cluster.survey_all().await?;
    // Only the catalog shows a volume whose hosts are all silent, and a majority takes two of them.
    let is_silent = |node: &&NodeId| !survey.answers.contains_key(node);
    if let Some(silent) = nodes.iter().find(is_silent)
        && survey.catalog.hosts.keys().filter(is_silent).count() >= 2
    {
        if service.query_store(Operation::ListIntents).await.is_none()
            || service.catalog.get_health().is_repairing
        {
            return Err(ApiError::unavailable(format!(
                "cannot determine which volumes {} holds, because it did not answer and this node has \
                 no current catalog; see `qvol status`, or ask another node",
                survey.get_name(*silent)
            )));
        }
        survey.catalog = cluster.get_catalog().await?;
    }
    Ok(survey)
}

/// After a reboot, a majority waits for its silent voter until a caller asks for the volume. Asks for
/// those that wait only for `nodes`, and returns whether there are any.
async fn request_elections(cluster: &Cluster, survey: &Survey, nodes: &[NodeId]) -> bool {
    let mut volumes = survey.list_volumes();
    volumes.retain(|volume| {
        let members = volume.config.iter().flat_map(|config| config.get_members());
        let silent = Vec::from_iter(members.filter(|it| !survey.has_shard_answered(*it)));
        volume.report.state == VolumeState::Unavailable
            && volume.report.controller.is_none()
            && volume.report.has_intact_majority()
            && !silent.is_empty()
            && silent.iter().all(|it| nodes.contains(&it.node))
    });
    let calls = volumes.iter().take(MAX_ELECTION_COUNT).map(|volume| {
        cluster.call(Call::Volume(volume.location.clone(), VolumeCall::GetStatus), ELECTION_TIMEOUT)
    });
    !futures_util::future::join_all(calls).await.is_empty()
}

/// Whether `volume` may pass soon, because a replica that runs is only behind.
fn is_catching_up(volume: &SurveyedVolume) -> bool {
    volume.report.replicas.iter().any(|replica| {
        replica.fault.is_none() && (replica.state == ReplicaState::Stale || replica.is_slow)
    })
}

/// Decides whether every volume keeps a majority of complete replicas without the selected hosts.
pub async fn check_stop(service: &Service, selection: &HostSelection) -> ApiResult<StopVerdict> {
    // Its config keeps a retained replica on a removed disk, which `disk add` may bring back.
    let is_removed = |survey: &Survey, member: Member| {
        let status = survey.answers.get(&member.node);
        status.is_some_and(|it| it.host.get_disk_mode(member.slot) == DiskMode::Removed)
    };
    check_stop_with_discards(service, selection, is_removed).await
}

/// As [`check_stop`], but no corrupt block needs a replica that `is_discarded` and does not answer.
async fn check_stop_with_discards(
    service: &Service,
    selection: &HostSelection,
    is_discarded: impl Fn(&Survey, Member) -> bool,
) -> ApiResult<StopVerdict> {
    let list_volumes =
        |survey: &Survey| survey.list_volumes_without_retained(|it| is_discarded(survey, it));
    let cluster = &service.cluster;
    let catalog = cluster.get_catalog().await?;
    let nodes = select_hosts(&catalog, selection)?;
    if nodes.is_empty() {
        return Err(ApiError::invalid("name at least one host, or a rack"));
    }
    let mut survey = survey_dependents(service, catalog.clone(), &nodes).await?;
    if request_elections(cluster, &survey, &nodes).await {
        survey = survey_dependents(service, catalog, &nodes).await?;
    }
    let (volumes, paths) = (list_volumes(&survey), PathFaults::new(&survey));
    // A leftover has no majority to lose, and would block its hosts until it is deleted.
    let mut affected: Vec<&SurveyedVolume> = Vec::new();
    for group in survey.group_by_name(&volumes) {
        affected.extend(
            group
                .volumes
                .iter()
                .filter(|it| !group.is_leftover(it) && depends_on(it, &nodes, &paths)),
        );
    }
    let mut remaining =
        BTreeSet::from_iter(affected.iter().flat_map(|it| &it.location.nodes).copied());
    remaining.retain(|node| !nodes.contains(node));
    // The replicas of a disk that does not run count as unreachable anyway.
    let syncs = Vec::from_iter(remaining.into_iter().filter_map(|node| {
        let host = survey.answers.get(&node)?;
        let slots = Vec::from_iter(host.list_running_slots());
        match host.has_all_disks() {
            true => Some((node, HostCall::SyncDisks)),
            false => (!slots.is_empty()).then_some((node, HostCall::SyncSlots(slots))),
        }
    }));
    let failed_syncs = cluster.broadcast(&survey, syncs.into_iter()).await.failed;
    // A disk that returns during a recheck has not been asked.
    let has_synced = |member: Member| {
        let name = survey.get_name(member.node);
        survey.has_shard_answered(member) && failed_syncs.iter().all(|it| it.node != name)
    };
    // A controller may still count on a host that has just been removed.
    let removed = survey.catalog.policy.hosts.keys().filter(|it| survey.catalog.is_removed(**it));
    let stopping = Vec::from_iter(nodes.iter().chain(removed).copied());
    let find_blocker = |volume: &SurveyedVolume| {
        find_blocker(volume, &stopping, &paths, has_synced)
            .or_else(|| find_unconfirmed_blocker(&survey, volume, &nodes))
            .or_else(|| find_corruption_blocker(volume, &nodes, |it| is_discarded(&survey, it)))
    };
    let mut blocked =
        Vec::from_iter(affected.into_iter().filter_map(|it| Some((it, find_blocker(it)?))));
    // Under load, one of a host's many volumes is always briefly behind. So each may pass at its own time.
    for _ in 0..RECHECK_COUNT {
        if blocked.is_empty() || !blocked.iter().all(|(volume, _)| is_catching_up(volume)) {
            break;
        }
        tokio::time::sleep(RECHECK_INTERVAL).await;
        let hosts = blocked.iter().flat_map(|(volume, _)| list_hosts(&survey.catalog, volume));
        let hosts = Vec::from_iter(
            hosts.filter(|it| survey.catalog.hosts.contains_key(it)).collect::<BTreeSet<_>>(),
        );
        let current = list_volumes(&cluster.survey_hosts(survey.catalog.clone(), &hosts).await);
        // Other members would not have been asked to sync.
        blocked.retain(|(volume, _)| {
            !current.iter().any(|it| it.location == volume.location && find_blocker(it).is_none())
        });
    }
    let blockers = Vec::from_iter(blocked.into_iter().map(|(_, blocker)| blocker));
    let (attached_volumes, diverged_volumes) = list_attached_and_diverged_volumes(&survey, &nodes);
    let names: BTreeSet<String> = nodes.iter().map(|node| survey.get_name(*node)).collect();
    Ok(StopVerdict {
        is_ok: blockers.is_empty(),
        nodes: names.into_iter().collect(),
        blockers,
        attached_volumes: attached_volumes.into_iter().collect(),
        diverged_volumes: diverged_volumes.into_iter().collect(),
    })
}

/// Returns the volumes of which those of `nodes` that answered have a client, and a diverged replica.
fn list_attached_and_diverged_volumes(
    survey: &Survey,
    nodes: &[NodeId],
) -> (BTreeSet<String>, BTreeSet<String>) {
    let hosts = nodes.iter().filter_map(|node| survey.answers.get(node));
    let attached = (hosts.clone().flat_map(|host| &host.attachments))
        .filter(|attachment| attachment.connection_count > 0)
        .map(|attachment| attachment.name.clone());
    let diverged = (hosts.flat_map(|host| &host.replicas))
        .filter(|replica| replica.condition == ReplicaCondition::Diverged)
        .filter_map(|replica| Some(replica.config.as_ref()?.name.clone()));
    (attached.collect(), diverged.collect())
}

/// Whether one of `nodes` may have a member or a retained replica of `volume`, or relays its data.
fn depends_on(volume: &SurveyedVolume, nodes: &[NodeId], paths: &PathFaults) -> bool {
    let members = &volume.location.nodes;
    let retained = volume.config.iter().flat_map(|config| &config.retained);
    let mut senders = members.iter().chain(volume.config.iter().map(|it| &it.version.epoch.node));
    (volume.list_possible_hosts().chain(retained.map(|it| it.member.node)))
        .any(|node| nodes.contains(&node))
        || senders.any(|from| {
            members
                .iter()
                .any(|to| paths.has_route(*from, *to, &[]) && !paths.has_route(*from, *to, nodes))
        })
}

/// A stale replica would keep the volume writable, but some blocks would be left with one copy.
fn find_blocker(
    volume: &SurveyedVolume,
    stopping: &[NodeId],
    paths: &PathFaults,
    has_synced: impl Fn(Member) -> bool,
) -> Option<StopBlocker> {
    let report = &volume.report;
    let cause = match (&volume.config, report.state) {
        (None, _) | (_, VolumeState::Unknown) => "its state is unknown".to_owned(),
        (_, VolumeState::Unavailable) => "it is unavailable".to_owned(),
        (Some(config), _)
            if config.retained.iter().any(|it| stopping.contains(&it.member.node)) =>
        {
            format!(
                "the former replica on {} may have the only intact copy of a block",
                report.retained_nodes.join(", ")
            )
        }
        (Some(config), _) => {
            let replicas = || config.get_members().zip(&report.replicas);
            let can_take_data = |member: Member| {
                let voters = config.voters.iter().map(|voter| voter.node);
                (voters.chain([config.version.epoch.node]).filter(|node| !stopping.contains(node)))
                    .all(|node| paths.has_route(node, member.node, stopping))
            };
            let stays_complete = |voter: Member| {
                !stopping.contains(&voter.node)
                    && can_take_data(voter)
                    && has_synced(voter)
                    && replicas().any(|(member, replica)| {
                        member == voter && replica.state == ReplicaState::Complete
                    })
            };
            // A learner that is copying now is complete by the time that it votes.
            let stays_in_next_config = |voter: Member| {
                stays_complete(voter)
                    || (config.learners.contains(&voter) && !stopping.contains(&voter.node))
            };
            if config.has_quorum(stays_complete)
                && predict_next_config(config).has_quorum(stays_in_next_config)
            {
                return None;
            }
            let causes = replicas().filter_map(|(member, replica)| {
                let stops = stopping.contains(&member.node);
                stops
                    .then(|| format!("{} stops", replica.node))
                    .or_else(|| describe_defect(replica))
                    .or_else(|| {
                        (!has_synced(member)).then(|| {
                            format!("the disk of {} did not complete a write", replica.node)
                        })
                    })
                    .or_else(|| {
                        (!can_take_data(member))
                            .then(|| format!("{} is on a failing path", replica.node))
                    })
            });
            causes.collect::<Vec<_>>().join(", ")
        }
    };
    Some(StopBlocker { volume: report.name.clone(), cause })
}

/// If each remaining voter has a corrupt block, it may be the same one. Only a voter without any is
/// known to repair it, so a block that is corrupt everywhere does not block the stop for ever.
fn find_corruption_blocker(
    volume: &SurveyedVolume,
    stopping: &[NodeId],
    is_discarded: impl Fn(Member) -> bool,
) -> Option<StopBlocker> {
    let replicas = volume.config.as_ref()?.get_members().zip(&volume.report.replicas);
    let (stopped, remaining): (Vec<_>, Vec<_>) = replicas
        .filter(|(_, it)| it.role == ReplicaRole::Voter && !it.has_corrupt_blocks)
        .partition(|(member, _)| stopping.contains(&member.node));
    if remaining.iter().any(|(_, it)| it.state == ReplicaState::Complete) {
        return None;
    }
    // A voter that is stale, in doubt or silent may have the block too.
    let (_, intact) = stopped.iter().find(|(member, it)| match it.state {
        ReplicaState::Unreachable => it.fault.is_none() && !is_discarded(*member),
        _ => it.allocated_bytes.is_some() && it.fault != Some(ReplicaFault::Diverged),
    })?;
    Some(StopBlocker {
        volume: volume.report.name.clone(),
        cause: format!(
            "{} may have the only intact copy of a block until it is repaired",
            intact.node
        ),
    })
}

/// A read of an unconfirmed block compares first-hand copies, so it may need any voter that still runs.
/// A complete voter without an import has only confirmed blocks.
fn find_unconfirmed_blocker(
    survey: &Survey,
    volume: &SurveyedVolume,
    stopping: &[NodeId],
) -> Option<StopBlocker> {
    let config = volume.config.as_ref()?;
    let find_copy = |voter: &Member| {
        let mut replicas = survey.answers.get(&voter.node)?.list_running_replicas();
        Some((voter.node, replicas.find(|it| it.replica == voter.replica)?.import))
    };
    let (stopped, remaining): (Vec<_>, Vec<_>) =
        config.voters.iter().filter_map(find_copy).partition(|(node, _)| stopping.contains(node));
    let (node, _) = remaining
        .iter()
        .find(|(_, import)| import.is_some_and(|it| it.unconfirmed_offset.is_some()))?;
    (!stopped.is_empty() && remaining.iter().all(|(_, import)| import.is_some())).then(|| {
        StopBlocker {
            volume: volume.report.name.clone(),
            cause: format!(
                "{} has unconfirmed blocks, whose reads may need every voter until the imports in \
                 `qvol status` end",
                survey.get_name(*node)
            ),
        }
    })
}

/// Returns the joint config that the learner, if there is one, leads to.
fn predict_next_config(config: &VolumeConfig) -> VolumeConfig {
    let mut next = config.clone();
    if !config.learners.is_empty() {
        let is_staying = |voter: &&Member| Some(voter.replica) != config.outgoing_voter;
        let staying = config.voters.iter().filter(is_staying);
        next.next_voters = staying.chain(&config.learners).copied().collect();
    }
    next
}

/// Changes no host unless the new limits are valid on every selected host that answers.
pub async fn set_resync_limits(
    cluster: &Cluster,
    request: &ResyncLimitsRequest,
) -> ApiResult<BroadcastReport> {
    let has_limit = request.concurrency.is_some()
        || request.max_bytes_per_second.is_some()
        || request.min_bytes_per_second.is_some();
    if request.reset == has_limit {
        return Err(ApiError::invalid("give either `reset` or at least one limit"));
    }
    let catalog = cluster.get_catalog().await?;
    let mut nodes = select_hosts(&catalog, &request.hosts)?;
    if nodes.is_empty() {
        nodes.extend(catalog.hosts.keys());
    }
    let survey = cluster.survey_hosts(catalog, &nodes).await;
    let mut calls = Vec::new();
    for (node, host) in &survey.answers {
        let limits = has_limit.then(|| merge_limits(host.resync_limits, request)).transpose()?;
        calls.push((*node, HostCall::SetResyncLimits(limits)));
    }
    let mut report = cluster.broadcast(&survey, calls.into_iter()).await;
    let unreachable_nodes = nodes.iter().filter(|node| !survey.answers.contains_key(node));
    report.failed.extend(
        unreachable_nodes
            .map(|node| HostFailure { node: survey.get_name(*node), error: "unreachable".into() }),
    );
    Ok(report)
}

fn merge_limits(current: ResyncLimits, request: &ResyncLimitsRequest) -> ApiResult<ResyncLimits> {
    let concurrency = request.concurrency.unwrap_or(current.concurrency);
    let max_rate = request.max_bytes_per_second.map_or(current.max_rate, ByteSize);
    // Lowering only the maximum lowers the floor with it.
    let min_rate = request.min_bytes_per_second.map_or(current.min_rate.min(max_rate), ByteSize);
    let limits = ResyncLimits { concurrency, max_rate, min_rate };
    limits.validate().map(|()| limits).map_err(ApiError::invalid)
}
