//! Merges the hosts' answers into one view of each volume and host. No I/O.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    time::Duration,
};

use qvol_core::{
    CatalogCopy, HostInfo, HostStatus, Member, MemberState, NameKind, NodeId, ReplicaCondition,
    ReplicaStatus, ShardState, VolumeConfig, VolumeId, VolumeLocation, VolumeState, VolumeStatus,
};

use crate::{
    frontends::Frontends,
    liveness::{MIN_OUTAGE_DURATION, Witnesses},
    names::NameGroup,
    surveyed_volume::SurveyedVolume,
    writer_reports::{
        describe_clients, describe_successor, format_clients, list_migration_blockers,
    },
    *,
};

/// The local node's cached catalog, and the status of each host that answered.
#[derive(Clone)]
pub struct Survey {
    pub catalog: CatalogCopy,
    /// The node follows a store that is up and repaired.
    pub is_catalog_current: bool,
    pub answers: BTreeMap<NodeId, HostStatus>,
}

/// Everything that the hosts said about one volume.
#[derive(Default)]
struct Evidence<'a> {
    catalog_entry: Option<(&'a String, &'a VolumeLocation)>,
    controller: Option<&'a VolumeStatus>,
    replicas: Vec<&'a ReplicaStatus>,
    /// The replicas that are on another host than their config says.
    misplaced: Vec<&'a ReplicaStatus>,
}

/// The replicas on one host.
#[derive(Clone, Copy, Default)]
struct ReplicaCounts {
    member_count: usize,
    retained_count: usize,
    diverged_count: usize,
    /// These are among the members.
    leftover_count: usize,
}

impl Survey {
    /// Returns the host's name, or the id of a frontend that is not a host.
    pub fn get_name(&self, node: NodeId) -> String {
        self.catalog.hosts.get(&node).map_or_else(|| node.to_string(), |host| host.name.clone())
    }

    /// Whether `node` has answered for all its disks, so that it lacks any replica that it did not list.
    pub(crate) fn has_listed_replicas(&self, node: NodeId) -> bool {
        self.answers.get(&node).is_some_and(HostStatus::has_all_disks)
    }

    /// Returns the hosts that have not answered for all their disks.
    pub(crate) fn list_silent_hosts(&self) -> Vec<NodeId> {
        self.catalog.hosts.keys().copied().filter(|it| !self.has_listed_replicas(*it)).collect()
    }

    /// A host also answers while the disk of `member` is not open or hangs.
    pub(crate) fn has_shard_answered(&self, member: Member) -> bool {
        self.answers.get(&member.node).is_some_and(|host| {
            host.shards.get(&member.slot).is_none_or(|state| *state == ShardState::Running)
        })
    }

    /// Whether `copies` of the deleted `volume` stay, because too few of their voters have a tombstone.
    pub(crate) fn is_deletion_unconfirmed<'a>(
        &self,
        volume: VolumeId,
        copies: impl Iterator<Item = &'a ReplicaStatus> + Clone,
    ) -> bool {
        let lacks_tombstone = |voter: Member| {
            self.catalog.policy.is_banned(voter.node, voter.host_generation)
                || (self.answers.get(&voter.node)).is_some_and(|host| {
                    self.has_shard_answered(voter)
                        && !host.deleted_volumes.contains(&volume)
                        && copies.clone().all(|it| it.replica != voter.replica)
                })
        };
        // A report of a controller may just be older than the tombstone.
        let orphans = copies.clone().filter(|it| it.controller_absence.is_some());
        ReplicaStatus::find_undeleted_config(orphans, lacks_tombstone).is_some()
    }

    /// Returns the volumes that are not known to be deleted, sorted by name.
    pub fn list_volumes(&self) -> Vec<SurveyedVolume> {
        self.merge_volumes(|_| true)
    }

    /// Returns every volume called `name` that is not known to be deleted.
    pub fn find_volumes(&self, name: &str) -> Vec<SurveyedVolume> {
        self.merge_volumes(|candidate| candidate == name)
    }

    pub fn find_volume(&self, name: &str) -> ApiResult<SurveyedVolume> {
        let mut volumes = self.merge_volumes(|candidate| candidate == name);
        let group = NameGroup { volumes: &volumes, survey: self };
        let index = group.list_contenders().first().copied();
        index.map(|index| volumes.swap_remove(index)).ok_or_else(|| self.build_lookup_error(name))
    }

    /// `volumes` must be sorted by name.
    pub(crate) fn group_by_name<'a>(
        &'a self,
        volumes: &'a [SurveyedVolume],
    ) -> impl Iterator<Item = NameGroup<'a>> {
        let groups = volumes.chunk_by(|left, right| left.report.name == right.report.name);
        groups.map(|volumes| NameGroup { volumes, survey: self })
    }

    /// A name is unknown only if every host has answered, and they are enough to hold a volume.
    /// A generated name is never reused, so one tombstone of its volume suffices too.
    pub fn build_lookup_error(&self, name: &str) -> ApiError {
        if NameKind::Generated.parse_id(name).is_some_and(|volume| self.is_deleted(volume)) {
            return ApiError::volume_not_found(name);
        }
        let host_count = self.catalog.hosts.len();
        let answer_count = self.answers.values().filter(|host| host.has_all_disks()).count();
        let cause = if answer_count < host_count {
            let missing_count = host_count - answer_count;
            format!("{missing_count} of {host_count} hosts did not answer; see `qvol status`")
        } else if answer_count < qvol_core::REPLICA_COUNT {
            format!("this node knows only {answer_count} hosts; see `qvol host list`")
        } else {
            return ApiError::volume_not_found(name);
        };
        ApiError::unavailable(format!(
            "cannot determine whether volume {name:?} exists: {cause}, and retry"
        ))
    }

    fn merge_volumes(&self, is_selected: impl Fn(&str) -> bool) -> Vec<SurveyedVolume> {
        let mut evidence: HashMap<VolumeId, Evidence<'_>> = HashMap::new();
        let (mut deleted_volumes, mut tombstones) = (HashSet::new(), HashSet::new());
        let duplicates = self.catalog.duplicates.iter().flat_map(|(name, locations)| {
            locations.iter().filter(|it| !it.is_abandoned).map(move |it| (name, it))
        });
        let listings = self.catalog.volumes.iter().chain(duplicates);
        for (name, location) in listings.filter(|(name, _)| is_selected(name)) {
            evidence.entry(location.volume).or_default().catalog_entry = Some((name, location));
        }
        for (node, host) in &self.answers {
            tombstones.extend(host.deleted_volumes.iter().copied());
            for status in host.volumes.iter().filter(|status| is_selected(&status.config.name)) {
                deleted_volumes.extend(status.config.is_deleted.then_some(status.config.volume));
                let controller = &mut evidence.entry(status.config.volume).or_default().controller;
                if controller.is_none_or(|other| other.config.version < status.config.version) {
                    *controller = Some(status);
                }
            }
            for replica in &host.replicas {
                if replica.config.as_ref().is_some_and(|config| is_selected(&config.name)) {
                    let evidence = evidence.entry(replica.volume).or_default();
                    let mut members = replica.config.iter().flat_map(|config| config.get_members());
                    match members.any(|it| it.replica == replica.replica && it.node != *node) {
                        true => evidence.misplaced.push(replica),
                        false => evidence.replicas.push(replica),
                    }
                }
            }
        }
        for (volume, evidence) in &evidence {
            if tombstones.contains(volume) && is_restored(evidence.replicas.iter().copied()) {
                tombstones.remove(volume);
            }
        }
        let (frontends, witnesses) = (self.list_frontends(), Witnesses::new(&self.answers));
        let mut volumes: Vec<SurveyedVolume> = evidence
            .iter()
            .filter(|(volume, _)| !deleted_volumes.contains(volume))
            // A restore may have undone the deletion, and only the operator can remove such replicas.
            .filter(|(volume, evidence)| {
                !tombstones.contains(volume)
                    || self.is_deletion_unconfirmed(**volume, evidence.replicas.iter().copied())
            })
            .filter_map(|(volume, evidence)| {
                let merged = self.merge_volume(evidence, &frontends, &witnesses)?;
                Some(SurveyedVolume { is_deleted: tombstones.contains(volume), ..merged })
            })
            .collect();
        volumes.sort_by(|left, right| {
            (&left.report.name, &left.report.id).cmp(&(&right.report.name, &right.report.id))
        });
        // The cached catalog may list a volume that has lost its name since.
        let mut outdated = HashSet::new();
        for group in self.group_by_name(&volumes) {
            let listings = group.volumes.iter().filter(|volume| volume.config.is_none());
            outdated
                .extend(listings.filter(|it| group.is_leftover(it)).map(|it| it.location.volume));
        }
        volumes.retain(|volume| !outdated.contains(&volume.location.volume));
        volumes
    }

    fn merge_volume(
        &self,
        evidence: &Evidence<'_>,
        standalone_frontends: &Frontends<'_>,
        witnesses: &Witnesses<'_>,
    ) -> Option<SurveyedVolume> {
        let replica_configs = evidence
            .replicas
            .iter()
            .chain(&evidence.misplaced)
            .filter_map(|status| status.config.as_ref());
        let replica_config = replica_configs.max_by_key(|config| config.version);
        // A controller below a replica's epoch has been deposed, whatever it believes.
        let controller = evidence.controller.filter(|status| {
            replica_config.is_none_or(|config| config.version.epoch <= status.config.version.epoch)
        });
        let Some(config) = controller.map(|status| &status.config).or(replica_config) else {
            let (name, entry) = evidence.catalog_entry?;
            return Some(self.describe_unknown(name, entry, witnesses));
        };
        let replicas: Vec<ReplicaReport> = config
            .get_members()
            .map(|member| self.describe_replica(config, member, controller, evidence, witnesses))
            .collect();
        let location = VolumeLocation::from(&**config);
        let observed_state = match controller {
            Some(status) => self.qualify_state(status, &replicas),
            None => infer_state(config, &evidence.replicas),
        };
        let (state, state_age) = match observed_state {
            (VolumeState::Unavailable, _) if self.may_have_incompatible_host(&location) => {
                (VolumeState::Unknown, None)
            }
            other => other,
        };
        let connected_clients = controller.iter().flat_map(|status| &status.connected_clients);
        let frontends = controller.iter().flat_map(|status| &status.frontends);
        let writer = &config.writer;
        let report = VolumeReport {
            name: config.name.clone(),
            id: config.volume.to_string(),
            tenant: config.tenant.map(|id| self.catalog.policy.format_tenant(id)),
            original_name: config.original_name.clone(),
            size_bytes: config.size_bytes,
            used_bytes: replicas.iter().filter_map(|replica| replica.allocated_bytes).max(),
            state,
            state_age_seconds: state_age.map(|age| age.as_secs()),
            epoch: config.version.epoch.number,
            generation: config.version.generation,
            controller: controller.map(|_| self.get_name(config.version.epoch.node)),
            writer: writer.get_holder_session().map(|session| self.get_name(session.frontend)),
            frontends: frontends.map(|node| self.get_name(*node)).collect(),
            writing_clients: format_clients(&writer.holders),
            fenced_clients: format_clients(&writer.fences),
            connected_clients: connected_clients.map(ToString::to_string).collect(),
            clients: describe_clients(
                self,
                standalone_frontends,
                writer,
                controller.map_or(&[], |it| &it.connected_clients),
            ),
            guest_id: writer.guest_id.clone(),
            successor: writer.successor.as_ref().map(|it| describe_successor(self, it)),
            migration_blockers: format_clients(list_migration_blockers(writer)),
            untagged_writer: controller.and_then(|it| it.untagged_writer).map(|it| it.to_string()),
            replicas,
            retained_nodes: config
                .retained
                .iter()
                .map(|it| self.get_name(it.member.node))
                .collect(),
            is_moving: config.is_joint() || !config.learners.is_empty(),
            failed_read_count: controller.map_or(0, |status| status.failed_read_count),
            limits: Some(config.limits.into()),
            usage: controller.and_then(|status| status.usage.as_deref()).map(UsageReport::from),
            image: config.image.as_ref().map(|image| (&image.origin).into()),
            snapshots: SnapshotReport::list_all(config, controller),
            events: Vec::new(),
        };
        let listed = evidence.catalog_entry.filter(|_| controller.is_none());
        let listed =
            listed.iter().flat_map(|(_, it)| it.list_unremoved_nodes(&self.catalog.policy));
        let other_nodes = Vec::from_iter(
            listed
                .filter(|node| !location.nodes.contains(node) && !self.has_listed_replicas(*node)),
        );
        Some(SurveyedVolume {
            location,
            other_nodes,
            config: Some(config.clone()),
            report,
            is_deleted: false,
        })
    }

    /// Lowers the state that a controller reports if members' hosts do not confirm it.
    fn qualify_state(
        &self,
        status: &VolumeStatus,
        replicas: &[ReplicaReport],
    ) -> (VolumeState, Option<Duration>) {
        let has_quorum = status.config.has_quorum(|member| self.has_shard_answered(member));
        let is_incomplete = |replica: &ReplicaReport| replica.state != ReplicaState::Complete;
        match status.state {
            VolumeState::Unavailable => (status.state, Some(status.state_age)),
            _ if !has_quorum => (VolumeState::Unknown, None),
            _ if status.config.voters.len() < status.config.min_write_voter_count.into() => {
                (VolumeState::Unavailable, None)
            }
            VolumeState::Healthy if replicas.iter().any(is_incomplete) => {
                (VolumeState::Degraded, None)
            }
            // A controller takes a member on a hung disk for stale, although nothing resyncs it.
            VolumeState::Rebuilding
                if status.config.outgoing_voter.is_none()
                    && replicas.iter().any(|it| it.state == ReplicaState::Unreachable) =>
            {
                (VolumeState::Degraded, Some(status.state_age))
            }
            state => (state, Some(status.state_age)),
        }
    }

    fn describe_replica(
        &self,
        config: &VolumeConfig,
        member: Member,
        controller: Option<&VolumeStatus>,
        Evidence { replicas, misplaced, .. }: &Evidence<'_>,
        witnesses: &Witnesses<'_>,
    ) -> ReplicaReport {
        let own_status = replicas.iter().find(|status| status.replica == member.replica);
        let member_status = controller
            .and_then(|status| status.members.iter().find(|status| status.member == member));
        let controller_view = member_status.map(|status| status.state);
        let has_answered = self.has_shard_answered(member);
        let is_voter = config.has_voter(member.replica);
        let mut absences = replicas.iter().map(|status| status.controller_absence);
        let may_be_starting =
            !replicas.is_empty() && absences.all(|it| it < Some(MIN_OUTAGE_DURATION));
        let fault = match (own_status.map(|status| &status.condition), controller_view) {
            _ if self.catalog.policy.is_banned(member.node, member.host_generation) => {
                Some(ReplicaFault::Lost)
            }
            _ if !has_answered => None,
            (None, _) if misplaced.iter().any(|it| it.replica == member.replica) => {
                Some(ReplicaFault::Misplaced)
            }
            (Some(ReplicaCondition::Diverged), _) => Some(ReplicaFault::Diverged),
            (Some(ReplicaCondition::Lost(_) | ReplicaCondition::Copied), _) => {
                Some(ReplicaFault::Lost)
            }
            // A controller counts a member as lost until its epoch ends, also once the member is intact.
            (_, Some(MemberState::Lost))
                if own_status.is_none_or(|it| it.is_rejecting_requests) =>
            {
                Some(ReplicaFault::Lost)
            }
            (_, Some(MemberState::Full)) => Some(ReplicaFault::Full),
            // A learner, or a voter of a new volume, may have been created after its host answered.
            (None, None) if is_voter && !may_be_starting => Some(ReplicaFault::Lost),
            _ => None,
        };
        let known_commit_index = replicas.iter().map(|status| status.commit_index).max();
        let disk = self.answers.get(&member.node).and_then(|it| it.disks.get(&member.slot));
        let lacks_image = (config.image.as_ref().zip(disk).filter(|_| has_answered))
            .is_some_and(|(image, disk)| !disk.images.iter().any(|it| it.is_copy_of(image)));
        let resync = own_status.and_then(|status| status.resync).map(|resync| ResyncProgress {
            is_running: resync.is_running,
            scanned_bytes: resync.scanned_bytes,
            copied_bytes: resync.copied_bytes,
        });
        // The copy of a clone's image counts as a part of its resync.
        let image_progress = (config.image.as_ref().zip(disk).filter(|_| lacks_image))
            .and_then(|(image, disk)| disk.images.iter().find(|it| it.origin == image.origin))
            .map(|copy| ResyncProgress {
                is_running: copy.copied_bytes > 0 || resync.is_some_and(|it| it.is_running),
                scanned_bytes: copy.copied_bytes,
                copied_bytes: copy.allocated_bytes + resync.map_or(0, |it| it.copied_bytes),
            });
        let state = match (own_status, controller_view) {
            _ if !has_answered => ReplicaState::Unreachable,
            _ if fault.is_some() || lacks_image => ReplicaState::Stale,
            (None, Some(MemberState::Complete)) => ReplicaState::Stale,
            (_, Some(state)) => state.into(),
            (Some(status), None) if Some(status.complete_index) >= known_commit_index => {
                ReplicaState::Complete
            }
            _ => ReplicaState::Stale,
        };
        ReplicaReport {
            node: self.get_name(member.node),
            slot: Some(member.slot.0),
            role: if is_voter { ReplicaRole::Voter } else { ReplicaRole::Learner },
            state,
            fault,
            liveness: witnesses.get_liveness(member.node),
            is_slow: member_status.is_some_and(|status| status.is_slow),
            is_copied: own_status.is_some_and(|it| it.condition == ReplicaCondition::Copied),
            is_disk_unavailable: !has_answered && self.answers.contains_key(&member.node),
            has_corrupt_blocks: member_status.is_some_and(|status| status.has_corrupt_blocks),
            lacks_image,
            silence_seconds: (member_status.map(|status| status.silence.as_secs()))
                .filter(|seconds| *seconds > 0 && state == ReplicaState::Unreachable),
            allocated_bytes: own_status.map(|status| status.allocated_bytes),
            resync: image_progress.or(resync),
        }
    }

    /// Describes a volume that only the catalog mentions.
    pub(crate) fn describe_unknown(
        &self,
        name: &str,
        location: &VolumeLocation,
        witnesses: &Witnesses<'_>,
    ) -> SurveyedVolume {
        let replicas = location.nodes.iter().map(|node| ReplicaReport {
            node: self.get_name(*node),
            slot: None,
            role: ReplicaRole::Voter,
            state: ReplicaState::Unreachable,
            fault: self.has_listed_replicas(*node).then_some(ReplicaFault::Lost),
            liveness: witnesses.get_liveness(*node),
            is_slow: false,
            is_copied: false,
            is_disk_unavailable: !self.has_listed_replicas(*node)
                && self.answers.contains_key(node),
            has_corrupt_blocks: false,
            lacks_image: false,
            silence_seconds: None,
            allocated_bytes: None,
            resync: None,
        });
        let report = VolumeReport {
            name: name.to_owned(),
            id: location.volume.to_string(),
            tenant: location.tenant.map(|id| self.catalog.policy.format_tenant(id)),
            original_name: None,
            size_bytes: 0,
            used_bytes: None,
            state: VolumeState::Unknown,
            state_age_seconds: None,
            epoch: 0,
            generation: 0,
            controller: None,
            writer: None,
            frontends: Vec::new(),
            writing_clients: Vec::new(),
            fenced_clients: Vec::new(),
            connected_clients: Vec::new(),
            clients: Vec::new(),
            guest_id: None,
            successor: None,
            migration_blockers: Vec::new(),
            untagged_writer: None,
            replicas: replicas.collect(),
            retained_nodes: Vec::new(),
            is_moving: false,
            failed_read_count: 0,
            limits: None,
            usage: None,
            image: None,
            snapshots: Vec::new(),
            events: Vec::new(),
        };
        SurveyedVolume {
            location: location.clone(),
            other_nodes: Vec::new(),
            config: None,
            report,
            is_deleted: false,
        }
    }

    /// Returns every known host, sorted by rack and name.
    pub fn list_hosts(&self, volumes: &[SurveyedVolume]) -> Vec<HostReport> {
        let mut replica_counts: HashMap<NodeId, ReplicaCounts> = HashMap::new();
        for group in self.group_by_name(volumes) {
            for volume in group.volumes {
                for node in volume.list_possible_hosts() {
                    let counts = replica_counts.entry(node).or_default();
                    counts.member_count += 1;
                    counts.leftover_count += usize::from(group.is_leftover(volume));
                }
            }
        }
        let configs = volumes.iter().filter_map(|volume| volume.config.as_ref());
        for retained in configs.clone().flat_map(|config| &config.retained) {
            replica_counts.entry(retained.member.node).or_default().retained_count += 1;
        }
        for (node, host) in &self.answers {
            let diverged = host.replicas.iter().filter(|it| {
                it.condition == ReplicaCondition::Diverged
                    && !configs.clone().any(|config| {
                        config.has_member(it.replica) || config.get_retained(it.replica).is_some()
                    })
            });
            replica_counts.entry(*node).or_default().diverged_count = diverged.count();
        }
        let replicas = volumes.iter().flat_map(|volume| &volume.report.replicas);
        let slow_hosts: HashSet<&String> =
            replicas.filter(|it| it.is_slow).map(|it| &it.node).collect();
        let witnesses = Witnesses::new(&self.answers);
        let mut hosts: Vec<HostReport> = (self.catalog.hosts.iter())
            .map(|(node, host)| {
                let counts = replica_counts.get(node).copied().unwrap_or_default();
                let is_slow = slow_hosts.contains(&host.name);
                let is_draining = self.catalog.policy.is_draining(*node);
                let (status, liveness) = (self.answers.get(node), witnesses.get_liveness(*node));
                describe_host(host, status, liveness, counts, is_slow, is_draining)
            })
            .collect();
        hosts.sort_by(|left, right| (&left.rack, &left.name).cmp(&(&right.rack, &right.name)));
        hosts
    }
}

/// Whether a restore has undone the deletion of the volume of `copies`. Hosts keep its tombstones until
/// the reconciler runs, which needs the store. Any other majority has just answered before the deletion.
pub(crate) fn is_restored<'a>(copies: impl Iterator<Item = &'a ReplicaStatus> + Clone) -> bool {
    ReplicaStatus::find_live_config(copies).is_some_and(|config| follows_restore(config))
}

/// `declare-exact` raises an epoch's number to the wall clock in milliseconds, which no takeovers reach.
pub(crate) fn follows_restore(config: &VolumeConfig) -> bool {
    const MIN_DECLARED_EPOCH_NUMBER: u64 = 1_000_000_000_000;
    config.version.epoch.number >= MIN_DECLARED_EPOCH_NUMBER
}

/// Returns the state of a volume whose controller did not report. It is unknown while a member
/// still hears from a controller, whose host then merely did not answer this node.
fn infer_state(
    config: &VolumeConfig,
    replicas: &[&ReplicaStatus],
) -> (VolumeState, Option<Duration>) {
    let absences: Vec<Option<Duration>> = replicas
        .iter()
        .filter(|status| status.condition == ReplicaCondition::Intact)
        .filter(|status| config.has_member(status.replica))
        .map(|status| status.controller_absence)
        .collect();
    if absences.contains(&None) {
        (VolumeState::Unknown, None)
    } else {
        (VolumeState::Unavailable, absences.into_iter().flatten().min())
    }
}

fn describe_host(
    cached: &HostInfo,
    status: Option<&HostStatus>,
    liveness: Liveness,
    counts: ReplicaCounts,
    is_slow: bool,
    is_draining: bool,
) -> HostReport {
    let host = status.map_or(cached, |status| &status.host);
    HostReport {
        name: host.name.clone(),
        rack: host.rack.clone(),
        state: match status {
            None => HostState::Unreachable,
            Some(status) if status.space.is_full => HostState::Full,
            Some(_) if is_draining => HostState::Draining,
            Some(_) => HostState::Up,
        },
        liveness,
        is_draining,
        release: host.release.clone(),
        is_slow,
        peer_address: host.peer_address.clone(),
        admin_address: host.admin_address.clone(),
        nbd_socket: host.nbd_socket.clone(),
        nbd_address: host.nbd_address.clone(),
        replica_count: counts.member_count + counts.retained_count + counts.diverged_count,
        retained_replica_count: counts.retained_count,
        diverged_replica_count: counts.diverged_count,
        leftover_replica_count: counts.leftover_count,
        controller_count: status.map_or(0, |status| {
            status.volumes.iter().filter(|it| !it.config.version.epoch.node.is_frontend()).count()
        }),
        uptime_seconds: status.map(|status| status.uptime.as_secs()),
        capacity_bytes: status.map(|status| status.space.capacity_bytes),
        free_bytes: status.map(|status| status.space.free_bytes),
        disk: status.map(disk_copies::describe_disk),
        disks: status.map(disks::list_fill_levels).unwrap_or_default(),
        resync_limits: status.map(|status| ResyncLimitsReport {
            concurrency: status.resync_limits.concurrency,
            max_bytes_per_second: status.resync_limits.max_rate.0,
            min_bytes_per_second: status.resync_limits.min_rate.0,
        }),
    }
}
