//! Changes the voters, one at a time: add a learner, resync it, go joint, leave joint.

use std::time::Duration;

use super::{Controller, follower::Follower};
use crate::{
    CallError, Member, MemberState, Message, NodeId, PlacementCandidate, REPLICA_COUNT, ReplicaId,
    RetainedReplica, VolumeConfig, choose_host,
    context::Context,
    protocol::config::has_majority,
    timing::{Backoff, RETRANSMIT_INTERVAL},
};

/// A host that has not made a pending replica within this time is passed over.
const ALLOCATION_TIMEOUT: Duration = Duration::from_secs(3);
/// The pause after every host has refused.
const ALLOCATION_RETRY_DELAY: Duration = Duration::from_secs(5);
/// A learner holds no vote, so it is given up sooner than a voter.
const MAX_LEARNER_ABSENCE: Duration = Duration::from_secs(60);
/// A member must be well for this long to end a spell of trouble, or a flapping one is never replaced.
const MAX_RECOVERY_TIME: Duration = Duration::from_secs(10);
/// Keeps a config small.
const MAX_RETAINED_COUNT: usize = 16;

/// A request to a host for a pending replica.
#[derive(Clone, Debug, Hash)]
struct AllocateReplica {
    node: NodeId,
    outgoing_voter: Option<ReplicaId>,
    token: u64,
    started_at: Duration,
    backoff: Backoff,
    replica: Option<ReplicaId>,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Membership {
    allocation: Option<AllocateReplica>,
    /// Hosts that did not admit a replica in this attempt, with the reason.
    refusals: Vec<(NodeId, String)>,
    retry_at: Duration,
    /// While joint: every entry above this index is committed on a majority of the next voters.
    pub barrier: u64,
    is_aborting: bool,
    /// A retained replica that its host no longer has, or that has diverged.
    pub lost_retained: Option<ReplicaId>,
}

impl Controller {
    pub(super) fn is_changing_members(&self) -> bool {
        self.config.is_joint() || !self.config.learners.is_empty()
    }

    pub(super) fn track_unhealthy_period(&mut self, context: &Context) {
        let recovery_time = MAX_RECOVERY_TIME.min(context.settings.replace_delay / 2);
        for follower in &mut self.followers {
            if !follower.is_reachable(context) || follower.is_full() || !follower.is_following() {
                follower.unhealthy_period.get_or_insert(context.now..context.now).end = context.now;
            } else {
                follower
                    .unhealthy_period
                    .take_if(|spell| context.get_elapsed(spell.end) > recovery_time);
            }
        }
    }

    /// Takes the next step of the change in progress, or starts to replace a voter that needs it.
    pub(super) fn advance_membership(&mut self, context: &mut Context) {
        if !self.is_config_settled() || self.config.is_deleted || !self.has_progress(context) {
            return;
        }
        if let Some(replica) = self.find_obsolete_archive() {
            self.propose_config(context, None, |config| {
                config.epoch_archives.retain(|archive| archive.replica != replica);
            });
        } else if self.config.is_joint() {
            self.advance_joint(context);
        } else if let Some(learner) = self.config.learners.first().copied() {
            self.advance_learner(context, learner);
        } else if self.membership.allocation.is_some() {
            self.advance_allocation(context);
        } else if let Some(retained) = self.find_obsolete_retained() {
            let host = context.directory.get_host_name(retained.member.node);
            let description = format!("released the retained replica on {host}");
            self.propose_config(context, Some(description), |config| {
                config.retained.retain(|other| *other != retained);
            });
        } else {
            self.membership.is_aborting = false;
            self.start_replacement(context);
        }
    }

    /// Returns a replica that has left, or has applied the entries that its archive covers.
    fn find_obsolete_archive(&self) -> Option<ReplicaId> {
        let is_obsolete = |replica: &ReplicaId| match self
            .followers
            .iter()
            .find(|follower| follower.member.replica == *replica)
        {
            Some(follower) => follower.config_version.epoch == self.get_epoch(),
            None => self.config.get_retained(*replica).is_none(),
        };
        self.config.epoch_archives.iter().map(|archive| archive.replica).find(is_obsolete)
    }

    /// Returns a retained replica that is gone, or has no intact block that a voter lacks.
    fn find_obsolete_retained(&self) -> Option<RetainedReplica> {
        let is_obsolete = |retained: &RetainedReplica| {
            let is_repaired = |follower: &Follower| {
                !follower.is_lost
                    && follower.report.is_some_and(|report| {
                        !report.has_corrupt_blocks && report.complete_index >= retained.commit_index
                    })
            };
            self.membership.lost_retained == Some(retained.member.replica)
                || self.followers.iter().all(is_repaired)
        };
        self.config.retained.iter().copied().find(is_obsolete)
    }

    /// Returns `outgoing` if it may hold the only intact copy of a block that `incoming` has copied.
    fn plan_retention(&self, outgoing: Member, incoming: Member) -> Option<RetainedReplica> {
        let is_needed = self.get_follower(incoming)?.report?.has_corrupt_blocks
            && self.config.retained.len() < MAX_RETAINED_COUNT;
        is_needed
            .then_some(RetainedReplica { member: outgoing, commit_index: self.membership.barrier })
    }

    fn is_absent(follower: &Follower, context: &Context, delay: Duration) -> bool {
        follower.unhealthy_period.as_ref().is_some_and(|spell| spell.end - spell.start >= delay)
            && follower.get_state(context) != MemberState::Complete
    }

    fn advance_joint(&mut self, context: &mut Context) {
        let config = self.config.clone();
        let Some(incoming) =
            config.next_voters.iter().find(|member| !config.voters.contains(member))
        else {
            return;
        };
        let host = context.directory.get_host_name(incoming.node);
        let is_past_barrier = |member: Member| {
            let report = self
                .get_follower(member)
                .filter(|follower| !follower.is_lost)
                .and_then(|follower| follower.report);
            report.is_some_and(|report| report.durable_complete_index >= self.membership.barrier)
        };
        let is_incoming_absent = self.get_follower(*incoming).is_none_or(|follower| {
            follower.is_lost
                || Self::is_absent(follower, context, context.settings.failure_timeout * 2)
        });
        if self.membership.is_aborting || is_incoming_absent {
            self.propose_config(context, Some(format!("{host} is a learner again")), |config| {
                config.next_voters.clear();
                config.learners.push(*incoming);
            });
        } else if is_past_barrier(*incoming) && has_majority(&config.next_voters, is_past_barrier) {
            let outgoing = config.voters.iter().find(|member| !config.next_voters.contains(member));
            let retained = outgoing.and_then(|outgoing| self.plan_retention(*outgoing, *incoming));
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
            self.propose_config(context, Some(description), |config| {
                config.voters = std::mem::take(&mut config.next_voters);
                config.retained.extend(retained);
                config.outgoing_voter = None;
            });
        }
    }

    fn advance_learner(&mut self, context: &mut Context, learner: Member) {
        let Some(follower) = self.get_follower(learner) else { return };
        let max_absence =
            MAX_LEARNER_ABSENCE.min(context.settings.replace_delay.max(ALLOCATION_TIMEOUT));
        if self.membership.is_aborting
            || follower.is_lost
            || Self::is_absent(follower, context, max_absence)
        {
            let host = context.directory.get_host_name(learner.node);
            self.membership
                .refusals
                .push((learner.node, format!("the learner on {host} was removed")));
            return self.propose_config(
                context,
                Some(format!("removed the learner on {host}")),
                |config| {
                    config.learners.clear();
                    config.outgoing_voter = None;
                },
            );
        }
        let mut next_voters = self.config.voters.clone();
        next_voters.retain(|member| Some(member.replica) != self.config.outgoing_voter);
        next_voters.push(learner);
        // While joint the volume needs two majorities, so it enters only when it can leave at once.
        let is_complete = |member: Member| {
            self.get_follower(member)
                .is_some_and(|follower| follower.get_state(context) == MemberState::Complete)
        };
        // Without a durable config the learner would have no vote after a power loss.
        let has_config = follower.config_version.epoch == self.get_epoch();
        if has_config && is_complete(learner) && has_majority(&next_voters, is_complete) {
            self.propose_config(context, None, |config| {
                config.learners.clear();
                config.next_voters = next_voters;
            });
        }
    }

    fn start_replacement(&mut self, context: &mut Context) {
        if context.now < self.membership.retry_at {
            return;
        }
        let lost = self.followers.iter().find(|follower| follower.is_lost);
        let absent = || {
            let is_due = |follower: &&Follower| {
                Self::is_absent(follower, context, context.settings.replace_delay)
            };
            self.followers.iter().find(is_due).filter(|_| !context.is_replacement_suspended())
        };
        let outgoing = lost.or_else(absent).map(|follower| follower.member);
        if outgoing.is_none() && self.config.voters.len() >= REPLICA_COUNT {
            // A pending move needs them, or it would ask the same host for ever.
            if self.calls.is_empty() {
                self.membership.refusals.clear();
            }
            return;
        }
        match self.choose_new_host(context, outgoing) {
            Some(node) => self.start_allocation(context, node, outgoing),
            None => {
                self.membership.refusals.clear();
                self.membership.retry_at = context.now + ALLOCATION_RETRY_DELAY;
            }
        }
    }

    fn choose_new_host(&self, context: &mut Context, outgoing: Option<Member>) -> Option<NodeId> {
        let hosts = &context.directory.get_catalog().hosts;
        let staying: Vec<NodeId> = self
            .config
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
            .and_then(|member| self.get_follower(member))
            .is_some_and(|follower| follower.is_lost);
        let mean_free_bytes = context.peers.get_mean_free_bytes().max(1 << 30);
        let candidates: Vec<PlacementCandidate<'_>> = hosts
            .iter()
            .filter(|(node, host)| {
                // A wiped host has no peers to send heartbeats to, so it only seems to be down.
                let is_outgoing = outgoing.is_some_and(|member| member.node == **node);
                !host.is_draining
                    && !staying.contains(node)
                    && (is_outgoing || !context.peers.is_down(**node, context.now))
                    && !self.membership.refusals.iter().any(|(refuser, _)| refuser == *node)
            })
            .filter_map(|(node, host)| {
                let weight = match outgoing {
                    // A host that lost its replica gets the new one only if there is no better.
                    Some(member) if member.node == *node => is_outgoing_lost.then_some(1)?,
                    _ => context.peers.get_free_bytes(*node).unwrap_or(mean_free_bytes),
                };
                Some(PlacementCandidate { node: *node, rack: &host.rack, weight })
            })
            .collect();
        choose_host(&candidates, &racks, &mut context.rng)
    }

    fn start_allocation(&mut self, context: &mut Context, node: NodeId, outgoing: Option<Member>) {
        self.membership.allocation = Some(AllocateReplica {
            node,
            outgoing_voter: outgoing.map(|member| member.replica),
            token: context.allocate_token(),
            started_at: context.now,
            backoff: Backoff::default(),
            replica: None,
        });
        self.advance_allocation(context);
    }

    fn advance_allocation(&mut self, context: &mut Context) {
        let Some(allocation) = &mut self.membership.allocation else { return };
        let (node, outgoing_voter) = (allocation.node, allocation.outgoing_voter);
        let host = context.directory.get_host_name(node);
        if let Some(replica) = allocation.replica {
            self.membership.allocation = None;
            context.counters.replacements_started += 1;
            self.propose_config(context, Some(format!("added a learner on {host}")), |config| {
                config.learners.push(Member { replica, node });
                config.outgoing_voter = outgoing_voter;
            });
        } else if context.get_elapsed(allocation.started_at) > ALLOCATION_TIMEOUT {
            self.membership.allocation = None;
            self.membership.refusals.push((node, format!("host {host} does not answer")));
        } else if allocation.backoff.try_attempt(context.now, RETRANSMIT_INTERVAL) {
            let reports = self.followers.iter().filter_map(|follower| follower.report);
            let required_bytes = reports.map(|report| report.allocated_bytes).max().unwrap_or(0);
            context.send(
                node,
                Message::AllocateReplica {
                    volume: self.config.volume,
                    token: allocation.token,
                    required_bytes,
                },
            );
        }
    }

    pub fn handle_replica_allocated(&mut self, token: u64, result: Result<ReplicaId, String>) {
        let Some(allocation) =
            self.membership.allocation.as_mut().filter(|allocation| allocation.token == token)
        else {
            return;
        };
        match result {
            Ok(replica) if self.config.has_member(replica) => {}
            Ok(replica) => allocation.replica = Some(replica),
            Err(reason) => {
                self.membership.refusals.push((allocation.node, reason));
                self.membership.allocation = None;
            }
        }
    }

    /// Advances a move call. Returns whether the move has started, or has nothing to do.
    pub(super) fn advance_move(
        &mut self,
        context: &mut Context,
        from: NodeId,
        to: Option<NodeId>,
        is_first: bool,
    ) -> Result<bool, CallError> {
        let config: &VolumeConfig = &self.config;
        let Some(outgoing) = config.voters.iter().find(|member| member.node == from).copied()
        else {
            return Ok(true);
        };
        if self.is_changing_members() {
            let is_requested = config.outgoing_voter == Some(outgoing.replica)
                && to.is_none_or(|to| config.get_members().any(|member| member.node == to));
            let reason = "another membership change is in progress; wait for it, or abort it";
            return is_requested.then_some(true).ok_or_else(|| CallError::Busy(reason.to_owned()));
        }
        if is_first {
            self.membership = Membership::default();
        }
        if self.membership.allocation.is_some() {
            return Ok(false);
        }
        let refusals = &self.membership.refusals;
        let node = match to {
            Some(to) if config.get_members().any(|member| member.node == to) => {
                let host = context.directory.get_host_name(to);
                return Err(CallError::Refused(format!(
                    "host {host} already holds a replica of the volume"
                )));
            }
            Some(to) => Some(to).filter(|to| !refusals.iter().any(|(refuser, _)| refuser == to)),
            None => self.choose_new_host(context, Some(outgoing)),
        };
        let Some(node) = node else {
            let reason = refusals
                .last()
                .map_or("every other host is down, draining or a member", |(_, reason)| reason);
            return Err(CallError::Refused(format!("no host admits the new replica: {reason}")));
        };
        self.start_allocation(context, node, Some(outgoing));
        Ok(false)
    }

    /// Advances an abort call. Returns whether no change is in progress any more.
    pub(super) fn advance_abort(&mut self, context: &mut Context) -> bool {
        self.membership.allocation = None;
        self.membership.is_aborting = self.is_changing_members();
        if self.membership.is_aborting {
            self.advance_membership(context);
        }
        !self.membership.is_aborting
    }
}
