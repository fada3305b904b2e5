//! Changes the voters, one at a time: add a learner, resync it, go joint, leave joint.

use std::{collections::BTreeSet, time::Duration};

use super::{
    absences::Absences,
    replication::{Follower, Group, Replication},
};
use crate::{
    CallError, DiskLoad, DiskMode, INDEPENDENT_SAMPLE_COUNT, Member, Message, NodeId,
    PlacementCandidate, REPLICA_COUNT, ReplicaId, ReplicaRequest, RetainedReplica, Slot,
    SlotFilter, VolumeConfig, choose_host,
    context::Context,
    flow::Backoff,
    protocol::{
        config::has_majority,
        elapsed::{ElapsedTimes, MemberAbsence},
    },
    timing::RETRANSMIT_INTERVAL,
};

/// A host that has not made a pending replica within this time is passed over.
const ALLOCATION_TIMEOUT: Duration = Duration::from_secs(3);
/// The pause after every host has refused.
const ALLOCATION_RETRY_DELAY: Duration = Duration::from_secs(5);
/// A learner holds no vote, so it is given up sooner than a voter.
const MAX_LEARNER_ABSENCE: Duration = Duration::from_secs(60);
/// Keeps a config small. A change that would have to retain one more waits.
const MAX_RETAINED_COUNT: usize = 16;

#[derive(Clone, Copy)]
pub(super) struct MoveRequest {
    pub from: NodeId,
    pub to: Option<NodeId>,
    /// A disk of `to`.
    pub slot: Option<Slot>,
    /// Adds the new replica to [`VolumeConfig::pinned_replicas`].
    pub is_pinned: bool,
}

/// A request to a host for a pending replica.
#[derive(Clone, Debug, Hash)]
struct Allocation {
    node: NodeId,
    outgoing_voter: Option<ReplicaId>,
    slots: SlotFilter,
    is_pinned: bool,
    /// Ends the description of the event. `None` for a requested move.
    cause: Option<String>,
    token: u64,
    started_at: Duration,
    backoff: Backoff,
    member: Option<Member>,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Membership {
    allocation: Option<Allocation>,
    /// Hosts that did not admit a replica in this attempt, with the reason.
    refusals: Vec<(NodeId, String)>,
    /// Hosts that timed out since the last success, least recently first.
    silent_hosts: Vec<NodeId>,
    retry_at: Duration,
    /// While joint: every entry above this index is committed on a majority of the next voters.
    barrier: u64,
    is_aborting: bool,
    absences: Absences,
}

/// Returns the space that a new replica needs. An absent member's last report may predate a discard.
fn get_required_bytes(context: &Context, group: &Group) -> u64 {
    let followers = group.get_followers().iter().filter(|it| it.is_reachable(context));
    followers.filter_map(Follower::get_report).map(|it| it.allocated_bytes).fold(0, u64::max)
}

/// Whether `incoming` gets no vote for lack of its clone's image. If no member has that, as after a
/// recovery, a voter that replaces none costs no copy, and the volume's writes wait for it.
fn must_await_image(group: &Group, incoming: &Follower) -> bool {
    incoming.lacks_image()
        && (group.get_config().outgoing_voter.is_some()
            || !group.get_followers().iter().all(Follower::lacks_image))
}

/// Whether `qvol host remove` has banned the replica of `member`.
pub(super) fn is_removed(context: &Context, member: Member) -> bool {
    context.directory.get_catalog().policy.is_banned(member.node, member.host_generation)
}

fn get_disk_mode(context: &Context, member: Member) -> DiskMode {
    let host = context.directory.get_catalog().hosts.get(&member.node);
    host.map(|host| host.get_disk_mode(member.slot)).unwrap_or_default()
}

/// Whether the host of `member` has another disk for its successor. The two are never in one voter set.
fn has_other_disk(context: &Context, member: Member) -> bool {
    let host = context.directory.get_catalog().hosts.get(&member.node);
    host.is_some_and(|host| host.has_other_disk(member.slot))
}

/// Returns the voters whose disks are draining or removed, and why each is to be replaced.
fn list_leaving_voters(
    context: &Context,
    config: &VolumeConfig,
) -> impl Iterator<Item = (Member, &'static str)> {
    config.voters.iter().filter_map(|voter| match get_disk_mode(context, *voter) {
        DiskMode::Active => None,
        DiskMode::Draining => Some((*voter, "drains its disk")),
        DiskMode::Removed => Some((*voter, "has removed its disk")),
    })
}

/// Asks the lost voters to make room for their successors. `verified` has an intact copy of every block.
pub(super) fn release_lost_voters(context: &mut Context, group: &Group, verified: Option<Member>) {
    let is_complete =
        |member| group.find_follower(member).is_some_and(|it| it.is_complete(context));
    if group.is_settled() && !group.is_changing_members() && verified.is_none_or(is_complete) {
        let request = ReplicaRequest::ReleaseSpace {
            config: group.get_config().clone(),
            required_bytes: get_required_bytes(context, group),
            is_verified: verified.is_some(),
        };
        for lost in group.get_followers().iter().filter(|it| it.is_lost()) {
            group.send_request(context, lost.get_member(), request.clone());
        }
    }
}

pub(super) fn verify_complete_voters(context: &mut Context, group: &Group) {
    let complete = group.get_followers().iter().filter(|it| it.is_complete(context));
    for follower in Vec::from_iter(complete) {
        group.send_request(context, follower.get_member(), ReplicaRequest::Verify);
    }
}

impl Membership {
    pub fn new(context: &Context, inherited: &ElapsedTimes) -> Self {
        Self { absences: Absences::new(&inherited.absences, context.now), ..Self::default() }
    }

    pub fn get_absences(&self) -> &Absences {
        &self.absences
    }

    /// Returns what a successor continues from.
    pub fn track_absences(&mut self, context: &Context, group: &Group) -> Vec<MemberAbsence> {
        self.absences.update(context, group);
        self.absences.list_elapsed(context, group)
    }

    /// The joint config has just been committed. For a successor the barrier is its cut.
    pub fn enter_joint(&mut self, replication: &Replication) {
        self.barrier = replication.get_log().get_last_index();
    }

    /// Takes the next step of the change in progress, or starts to replace a voter that needs it.
    pub fn advance(
        &mut self,
        context: &mut Context,
        replication: &mut Replication,
        has_calls: bool,
    ) {
        replication.record_removals(context);
        let group = replication.get_group();
        if !group.is_settled()
            || group.get_config().is_deleted
            || !replication.has_progress(context)
        {
            return;
        }
        let reports = group.get_followers().iter().filter_map(Follower::get_report);
        let rollback_count = reports.map(|report| report.rollback_count).fold(0, u32::max);
        if rollback_count > group.get_config().rollbacks.get_count() {
            let description = "went on from a disk that was rolled back".to_owned();
            replication.propose_config(context, Some(description), |config| {
                config.rollbacks.raise_count(rollback_count);
            });
        } else if let Some(replica) = Self::find_obsolete_archive(group) {
            replication.propose_config(context, None, |config| {
                config.epoch_archives.retain(|archive| archive.replica != replica);
            });
        } else if group.get_config().is_joint() {
            self.advance_joint(context, replication);
        } else if let Some(learner) = group.get_config().learners.first().copied() {
            self.advance_learner(context, replication, learner);
        } else if self.allocation.is_some() {
            self.advance_allocation(context, replication);
        } else if let Some(retained) = Self::find_obsolete_retained(context, group) {
            let host = context.directory.get_host_name(retained.member.node);
            let description = format!("released the retained replica on {host}");
            replication.propose_config(context, Some(description), |config| {
                config.retained.retain(|other| *other != retained);
            });
        } else {
            self.is_aborting = false;
            self.start_replacement(context, replication, has_calls);
        }
    }

    /// Returns a replica that has left, or has applied the entries that its archive covers.
    fn find_obsolete_archive(group: &Group) -> Option<ReplicaId> {
        let is_obsolete = |replica: &ReplicaId| match group
            .get_followers()
            .iter()
            .find(|follower| follower.get_member().replica == *replica)
        {
            Some(follower) => follower.get_config_version().epoch == group.get_epoch(),
            None => {
                let config = group.get_config();
                config.get_retained(*replica).is_none()
                    && !config.rollbacks.list_removed_voters().contains(replica)
            }
        };
        group.get_config().epoch_archives.iter().map(|archive| archive.replica).find(is_obsolete)
    }

    /// Returns a retained replica whose host or disk was removed, or that has no intact block that a
    /// voter lacks. A shard that lacks the replica proves nothing: it may have opened another disk.
    fn find_obsolete_retained(context: &Context, group: &Group) -> Option<RetainedReplica> {
        let is_obsolete = |retained: &RetainedReplica| {
            let is_repaired = |follower: &Follower| {
                !follower.is_lost()
                    && follower.get_report().is_some_and(|report| {
                        !report.has_corrupt_blocks && report.complete_index >= retained.commit_index
                    })
            };
            is_removed(context, retained.member) || group.get_followers().iter().all(is_repaired)
        };
        group.get_config().retained.iter().copied().find(is_obsolete)
    }

    /// Returns `outgoing` if it may hold the only intact copy of a block that `incoming` has copied.
    fn plan_retention(
        &self,
        group: &Group,
        outgoing: Member,
        incoming: Member,
    ) -> Option<RetainedReplica> {
        let is_needed = group.find_follower(incoming)?.get_report()?.has_corrupt_blocks;
        is_needed.then_some(RetainedReplica { member: outgoing, commit_index: self.barrier })
    }

    /// Whether the voter that `incoming` replaces would have to be retained, and the config has no room.
    fn lacks_retention_room(group: &Group, incoming: Member) -> bool {
        let (config, report) =
            (group.get_config(), group.find_follower(incoming).and_then(Follower::get_report));
        config.retained.len() >= MAX_RETAINED_COUNT
            && config.outgoing_voter.is_some()
            && report.is_some_and(|report| report.has_corrupt_blocks)
    }

    fn advance_joint(&mut self, context: &mut Context, replication: &mut Replication) {
        let group = replication.get_group();
        let config = group.get_config().clone();
        let Some(incoming) =
            config.next_voters.iter().find(|member| !config.voters.contains(member))
        else {
            return;
        };
        let host = context.directory.get_host_name(incoming.node);
        let is_past_barrier = |member: Member| {
            let report = group
                .find_follower(member)
                .filter(|follower| !follower.is_lost())
                .and_then(|follower| follower.get_report());
            report.is_some_and(|report| report.durable_complete_index >= self.barrier)
        };
        let is_incoming_absent = group.find_follower(*incoming).is_none_or(|follower| {
            follower.is_lost()
                || must_await_image(group, follower)
                || self.absences.is_absent(context, follower, context.settings.failure_timeout * 2)
        });
        if self.is_aborting || is_incoming_absent || Self::lacks_retention_room(group, *incoming) {
            replication.propose_config(
                context,
                Some(format!("{host} is a learner again")),
                |config| {
                    config.next_voters.clear();
                    config.learners.push(*incoming);
                },
            );
        } else if is_past_barrier(*incoming) && has_majority(&config.next_voters, is_past_barrier) {
            let outgoing = config.voters.iter().find(|member| !config.next_voters.contains(member));
            let retained = (outgoing.filter(|it| !is_removed(context, **it)))
                .and_then(|outgoing| self.plan_retention(group, *outgoing, *incoming));
            let description = match outgoing {
                Some(outgoing) if retained.is_some() => format!(
                    "{host} replaced {} as a voter, whose replica is retained to repair corrupt blocks",
                    context.directory.get_host_name(outgoing.node)
                ),
                Some(outgoing) => format!(
                    "{host} replaced {} as a voter",
                    context.directory.get_host_name(outgoing.node)
                ),
                None => format!("{host} became a voter"),
            };
            // One that has adopted this epoch has compared its commits with the history.
            let absent = outgoing.filter(|outgoing| {
                let follower = group.find_follower(**outgoing);
                retained.is_none()
                    && follower.is_some_and(|it| it.get_config_version().epoch != group.get_epoch())
            });
            replication.propose_config(context, Some(description), |config| {
                if let Some(absent) = absent {
                    config.rollbacks.record_removed_voter(absent.replica);
                }
                config.voters = std::mem::take(&mut config.next_voters);
                config.retained.extend(retained);
                config.outgoing_voter = None;
            });
        }
    }

    fn advance_learner(
        &mut self,
        context: &mut Context,
        replication: &mut Replication,
        learner: Member,
    ) {
        let group = replication.get_group();
        let Some(follower) = group.find_follower(learner) else { return };
        let max_absence = match follower.is_full() {
            // Its host's guests need the space.
            true => ALLOCATION_TIMEOUT,
            false => {
                MAX_LEARNER_ABSENCE.min(context.settings.replace_delay.max(ALLOCATION_TIMEOUT))
            }
        };
        if self.is_aborting
            || follower.is_lost()
            || get_disk_mode(context, learner) != DiskMode::Active
            || self.absences.is_absent(context, follower, max_absence)
            || follower.get_report().is_some_and(|report| report.is_resync_stalled)
            || self.is_replacement_obsolete(context, group)
        {
            let host = context.directory.get_host_name(learner.node);
            self.refusals.push((learner.node, format!("the learner on {host} was removed")));
            return replication.propose_config(
                context,
                Some(format!("removed the learner on {host}")),
                |config| {
                    config.learners.clear();
                    config.outgoing_voter = None;
                },
            );
        }
        if Self::lacks_retention_room(group, learner) {
            let host = context.directory.get_host_name(learner.node);
            let description = format!(
                "the learner on {host} waits until its corrupt blocks are repaired or overwritten, \
                 because {MAX_RETAINED_COUNT} replicas are retained"
            );
            if group.get_config().events.last().is_none_or(|it| it.description != description) {
                replication.propose_config(context, Some(description), |_| {});
            }
            return;
        }
        let outgoing_voter = self.choose_outgoing_voter(context, group, learner);
        if self.must_await_return(context, group, learner, outgoing_voter) {
            return;
        }
        let mut next_voters = group.get_config().voters.clone();
        next_voters.retain(|member| Some(member.replica) != outgoing_voter);
        next_voters.push(learner);
        // While joint the volume needs two majorities, so it enters only when it can leave at once.
        let has_all_writes = |member: Member| {
            group.find_follower(member).is_some_and(|follower| follower.has_all_writes(context))
        };
        // Without a durable config the learner would have no vote after a power loss.
        let has_config = follower.get_config_version().epoch == group.get_epoch();
        let is_ready =
            has_all_writes(learner) && !follower.is_full() && !must_await_image(group, follower);
        if has_config && is_ready && has_majority(&next_voters, has_all_writes) {
            replication.propose_config(context, None, |config| {
                config.learners.clear();
                (config.next_voters, config.outgoing_voter) = (next_voters, outgoing_voter);
            });
        }
    }

    /// Reconsiders whom `learner` replaces, so that no working replica is deleted beside a useless one.
    fn choose_outgoing_voter(
        &self,
        context: &Context,
        group: &Group,
        learner: Member,
    ) -> Option<ReplicaId> {
        let config = group.get_config();
        let planned = config.outgoing_voter?;
        let get_rank = |follower: &&Follower| {
            let Member { node, replica, .. } = follower.get_member();
            let timeout = match config.is_automatic_replacement {
                true => context.settings.failure_timeout,
                false => context.settings.replace_delay,
            };
            let is_dead = !follower.is_reachable(context)
                && self.absences.is_absent(context, follower, timeout);
            (node == learner.node, follower.is_lost(), is_dead, replica == planned)
        };
        let voters = config.voters.iter().filter_map(|voter| group.find_follower(*voter));
        voters.max_by_key(get_rank).map(|follower| follower.get_member().replica)
    }

    /// Whether the unplanned `outgoing_voter` may only be restarting, and its removal would cost a rack.
    fn must_await_return(
        &self,
        context: &Context,
        group: &Group,
        learner: Member,
        outgoing_voter: Option<ReplicaId>,
    ) -> bool {
        let (config, hosts) = (group.get_config(), &context.directory.get_catalog().hosts);
        let count_racks = |outgoing: Option<ReplicaId>| {
            let staying = config.voters.iter().filter(|it| Some(it.replica) != outgoing);
            let racks = staying.chain([&learner]).filter_map(|it| Some(&hosts.get(&it.node)?.rack));
            BTreeSet::from_iter(racks).len()
        };
        let is_replaceable = |follower: &Follower| {
            follower.is_lost()
                || (self.absences.is_absent(context, follower, context.settings.replace_delay)
                    && !context.is_replacement_suspended())
        };
        let mut followers = group.get_followers().iter();
        outgoing_voter != config.outgoing_voter
            && count_racks(outgoing_voter) < count_racks(config.outgoing_voter)
            && followers
                .any(|it| Some(it.get_member().replica) == outgoing_voter && !is_replaceable(it))
    }

    fn start_replacement(
        &mut self,
        context: &mut Context,
        replication: &mut Replication,
        has_calls: bool,
    ) {
        let group = replication.get_group();
        if context.now < self.retry_at || context.replacement_budget == 0 {
            return;
        }
        let replacements = self.list_replacements(context, group);
        if replacements.is_empty() {
            // A pending move needs them, or it would ask the same host for ever.
            if !has_calls {
                self.refusals.clear();
                self.silent_hosts.clear();
            }
            return;
        }
        for (outgoing, reason) in replacements {
            let group = replication.get_group();
            if let Some(node) = self.choose_new_host(context, group, outgoing, true) {
                let cause = outgoing.zip(reason).map(|(member, reason)| {
                    format!(", because {} {reason}", context.directory.get_host_name(member.node))
                });
                let cause = Some(cause.unwrap_or_default());
                context.replacement_budget -= 1;
                return self.start_allocation(context, replication, node, outgoing, cause, None);
            }
            // The lost replica itself may hold the space.
            let lost = outgoing.and_then(|it| group.find_follower(it)).filter(|it| it.is_lost());
            if lost
                .is_some_and(|lost| self.refusals.iter().any(|it| it.0 == lost.get_member().node))
            {
                release_lost_voters(context, group, None);
            }
        }
        self.refusals.clear();
        self.retry_at = context.now + ALLOCATION_RETRY_DELAY;
    }

    /// Returns the voters to replace and why, the most urgent first. `None` is a voter that the volume lacks.
    fn list_replacements(
        &self,
        context: &Context,
        group: &Group,
    ) -> Vec<(Option<Member>, Option<&'static str>)> {
        let config = group.get_config();
        let lost = group.get_followers().iter().filter(|follower| follower.is_lost());
        let absent = self.absences.find_replaceable(context, group);
        let absent = absent.filter(|_| !context.is_replacement_suspended());
        let to_entry = |(member, reason)| (Some(member), Some(reason));
        (lost.map(|follower| (Some(follower.get_member()), None)))
            .chain(absent.map(to_entry))
            .chain((config.voters.len() < REPLICA_COUNT).then_some((None, None)))
            .chain(list_leaving_voters(context, config).map(to_entry))
            .collect()
    }

    /// Whether the cause of an automatic replacement has ended. A new controller knows of no loss or
    /// absence yet, so each voter must have proven to be complete.
    fn is_replacement_obsolete(&self, context: &Context, group: &Group) -> bool {
        let config = group.get_config();
        let has_recovered = |voter: &Member| {
            group.find_follower(*voter).is_some_and(|it| self.absences.has_recovered(context, it))
        };
        config.is_automatic_replacement
            && config.voters.iter().all(has_recovered)
            && self.list_replacements(context, group).is_empty()
    }

    fn choose_new_host(
        &self,
        context: &mut Context,
        group: &Group,
        outgoing: Option<Member>,
        allows_other_disk: bool,
    ) -> Option<NodeId> {
        let hosts = &context.directory.get_catalog().hosts;
        let staying: Vec<NodeId> = group
            .get_config()
            .voters
            .iter()
            .filter(|member| Some(**member) != outgoing)
            .map(|member| member.node)
            .collect();
        let racks: Vec<&str> = staying
            .iter()
            .filter_map(|node| hosts.get(node))
            .map(|host| host.rack.as_str())
            .collect();
        let is_outgoing_lost = outgoing
            .and_then(|member| group.find_follower(member))
            .is_some_and(|follower| follower.is_lost());
        let is_other_disk_usable = outgoing.is_some_and(|member| {
            allows_other_disk
                && has_other_disk(context, member)
                && !context.peers.is_down(member.node, context.now)
        });
        let estimated_load = context.peers.estimate_load();
        let mut candidates: Vec<PlacementCandidate<'_>> = hosts
            .iter()
            .filter(|(node, _)| {
                // A wiped host has no peers to send heartbeats to, so it only seems to be down.
                let is_outgoing = outgoing.is_some_and(|member| member.node == **node);
                !context.directory.get_catalog().policy.is_draining(**node)
                    && !staying.contains(node)
                    && (is_outgoing || !context.peers.is_down(**node, context.now))
                    && !self.refusals.iter().any(|(refuser, _)| refuser == *node)
            })
            .filter_map(|(node, host)| {
                let load = match outgoing {
                    // A host that lost its replica gets the new one only if there is no better.
                    Some(member) if member.node == *node && !is_other_disk_usable => {
                        is_outgoing_lost.then_some(DiskLoad::default())?
                    }
                    _ => context.peers.get_load(*node).unwrap_or(estimated_load),
                };
                Some(PlacementCandidate { node: *node, rack: &host.rack, load })
            })
            .collect();
        // Each dead host costs a timeout, so a further attempt keeps the order of the last.
        let get_rank = |node| self.silent_hosts.iter().position(|silent| *silent == node);
        let first_rank = candidates.iter().map(|it| get_rank(it.node)).min()?;
        candidates.retain(|it| get_rank(it.node) == first_rank);
        // Any other host would first have to copy the clone's whole image.
        let image = group.get_config().image.as_ref().map(|image| image.get_id());
        let is_preferred = |it: &PlacementCandidate<'_>| {
            image.is_some_and(|id| context.image_holders.contains(&(id, it.node)))
                && outgoing.is_none_or(|member| member.node != it.node)
                && (it.rack.is_empty() || !racks.contains(&it.rack))
        };
        if candidates.iter().any(is_preferred) {
            candidates.retain(is_preferred);
        }
        let size_bytes = group.get_config().size_bytes;
        choose_host(&candidates, &racks, size_bytes, INDEPENDENT_SAMPLE_COUNT, &mut context.rng)
    }

    fn start_allocation(
        &mut self,
        context: &mut Context,
        replication: &mut Replication,
        node: NodeId,
        outgoing: Option<Member>,
        cause: Option<String>,
        request: Option<MoveRequest>,
    ) {
        // The disk of a lost replica works, and may be the only one with room.
        let is_lost =
            |it: &Member| replication.get_group().find_follower(*it).is_some_and(Follower::is_lost);
        let excluded = outgoing.filter(|it| it.node == node && !is_lost(it));
        let required = request.and_then(|request| request.slot).map(SlotFilter::Only);
        self.allocation = Some(Allocation {
            slots: required.or(excluded.map(|it| SlotFilter::Except(it.slot))).unwrap_or_default(),
            is_pinned: request.is_some_and(|request| request.is_pinned),
            cause,
            node,
            outgoing_voter: outgoing.map(|member| member.replica),
            token: context.allocate_token(),
            started_at: context.now,
            backoff: Backoff::default(),
            member: None,
        });
        self.advance_allocation(context, replication);
    }

    fn advance_allocation(&mut self, context: &mut Context, replication: &mut Replication) {
        let group = replication.get_group();
        let Some(allocation) = &mut self.allocation else { return };
        let (node, outgoing_voter) = (allocation.node, allocation.outgoing_voter);
        let host = context.directory.get_host_name(node);
        if let Some(member) = allocation.member {
            let (cause, is_pinned) = (allocation.cause.take(), allocation.is_pinned);
            let description =
                format!("added a learner on {host}{}", cause.as_deref().unwrap_or_default());
            self.allocation = None;
            self.silent_hosts.clear();
            context.counters.replacements_started += 1;
            replication.propose_config(context, Some(description), |config| {
                config.learners.push(member);
                config
                    .pinned_replicas
                    .retain(|id| config.voters.iter().any(|it| it.replica == *id));
                config.pinned_replicas.extend(is_pinned.then_some(member.replica));
                config.outgoing_voter = outgoing_voter;
                config.is_automatic_replacement = cause.is_some();
            });
        } else if context.get_elapsed(allocation.started_at) > ALLOCATION_TIMEOUT {
            self.allocation = None;
            self.silent_hosts.retain(|silent| *silent != node);
            self.silent_hosts.push(node);
            self.refusals.push((node, format!("host {host} does not answer")));
        } else if allocation.backoff.try_attempt(context.now, RETRANSMIT_INTERVAL) {
            let required_bytes = get_required_bytes(context, group);
            context.send(
                node,
                Message::AllocateReplica {
                    volume: group.get_config().volume,
                    token: allocation.token,
                    slots: allocation.slots,
                    required_bytes,
                    image: group.get_config().image.clone(),
                },
            );
        }
    }

    pub fn handle_allocation(
        &mut self,
        config: &VolumeConfig,
        token: u64,
        result: Result<Member, String>,
    ) {
        let Some(allocation) =
            self.allocation.as_mut().filter(|allocation| allocation.token == token)
        else {
            return;
        };
        match result {
            Ok(member) if config.has_member(member.replica) => {}
            Ok(member) => allocation.member = Some(member),
            Err(reason) => {
                self.refusals.push((allocation.node, reason));
                self.allocation = None;
            }
        }
    }

    /// Advances a move call. Returns whether the move has started, or has nothing to do.
    pub fn advance_move(
        &mut self,
        context: &mut Context,
        replication: &mut Replication,
        request: MoveRequest,
        is_first: bool,
    ) -> Result<bool, CallError> {
        let MoveRequest { from, to, .. } = request;
        let group = replication.get_group();
        let config = group.get_config();
        let Some(outgoing) = config.voters.iter().find(|member| member.node == from).copied()
        else {
            return Ok(true);
        };
        if group.is_changing_members() {
            let changes_disk =
                config.get_members().any(|it| it.node == from && it.slot != outgoing.slot);
            let is_requested = config.outgoing_voter == Some(outgoing.replica)
                && changes_disk == (to == Some(from))
                && to.is_none_or(|to| config.get_members().any(|member| member.node == to));
            let reason = "another membership change is in progress; wait for it, or abort it";
            return is_requested.then_some(true).ok_or_else(|| CallError::Busy(reason.to_owned()));
        }
        if is_first {
            *self = Self { absences: std::mem::take(&mut self.absences), ..Self::default() };
        }
        if self.allocation.is_some() {
            return Ok(false);
        }
        let refusals = &self.refusals;
        let node = match to {
            Some(to)
                if config.get_members().any(|member| member.node == to)
                    && !(to == from && has_other_disk(context, outgoing)) =>
            {
                let host = context.directory.get_host_name(to);
                return Err(CallError::Refused(format!(
                    "host {host} already holds a replica of the volume"
                )));
            }
            Some(to) => Some(to).filter(|to| !refusals.iter().any(|(refuser, _)| refuser == to)),
            None => self.choose_new_host(context, group, Some(outgoing), false),
        };
        let Some(node) = node else {
            let reason = refusals
                .last()
                .map_or("every other host is down, draining or a member", |(_, reason)| reason);
            return Err(CallError::Refused(format!("no host admits the new replica: {reason}")));
        };
        self.start_allocation(context, replication, node, Some(outgoing), None, Some(request));
        Ok(false)
    }

    /// Advances an abort call. Returns whether no change is in progress any more.
    pub fn advance_abort(&mut self, context: &mut Context, replication: &mut Replication) -> bool {
        let group = replication.get_group();
        self.allocation = None;
        self.is_aborting = group.is_changing_members();
        if self.is_aborting {
            self.advance(context, replication, true);
        }
        !self.is_aborting
    }

    /// Hashes what decides a step, and not the timers.
    #[cfg(test)]
    pub fn hash_protocol_state(
        &self,
        context: &Context,
        group: &Group,
        hasher: &mut impl std::hash::Hasher,
    ) {
        use std::hash::Hash;
        let barrier = Some(self.barrier).filter(|_| group.get_config().is_joint());
        barrier.hash(hasher);
        for follower in group.get_followers().iter().filter(|_| group.is_changing_members()) {
            let durable_index = follower.get_report().map(|report| report.durable_complete_index);
            (follower.is_complete(context), barrier.is_some() && durable_index >= barrier)
                .hash(hasher);
        }
    }
}
