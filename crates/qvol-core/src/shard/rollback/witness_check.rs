//! Holds requests to the replicas until the disk's history has been checked against its witnesses.
//!
//! This is the second line of evidence, for a rollback that the WAL and the marker do not show.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{history::DiskRestart, verdict::disqualify_lost_cohorts};
use crate::shard::{acceptor::Replica, context::Context, disk::Disk, replicas::Replicas};
use crate::{
    DiskMode, Endpoint, Member, Message, NodeId, Part, ReplicaId, ReplicaReply, ReplicaRequest,
    SearchTarget, Slot, Storage, WitnessReport, WitnessedStamp,
    flow::Backoff,
    timing::{LEASE_INTERVAL, from_millis},
};

/// How long a starting node waits for its peers, or for the witnesses that it does not know.
const STARTUP_WAIT: Duration = from_millis(500);
/// How long a voter waits for its volume's other voters if its machine may have been reverted. It
/// keeps a majority's return within its target of 5 s, and leaves a starved host slack for the promised 10 s.
/// If no client needs the volume, the wait lasts until `replace_delay`, which gives up on a host anyway.
const VOTER_WAIT: Duration = Duration::from_secs(4);
/// From then on, a voter that waits refuses pre-votes instead of ignoring them. That ends the other
/// hosts' own queries for the volume.
const REFUSAL_DELAY: Duration = Duration::from_secs(1);
/// A returning voter can grant a pre-vote, or ask for the volume, before it has reported. So a demand
/// for a vote ends the wait only once it has lasted this long. It lapses after a gap of the timeout.
const DEMAND_DELAY: Duration = from_millis(750);
const DEMAND_TIMEOUT: Duration = Duration::from_secs(4);
/// A peer that is silent for this long may have moved a volume to other hosts, so all are asked.
const SEARCH_DELAY: Duration = from_millis(100);
/// Beyond these, a held request is dropped and its sender retries.
const MAX_HELD_BYTES: usize = 16 << 20;
const MAX_HOLD_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Hash)]
struct HeldRequest {
    from: Endpoint,
    message: Message,
    held_at: Duration,
}

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct RollbackCheck {
    /// For each peer whose witness report this incarnation has checked, the slots that it left out.
    unopened_slots: BTreeMap<NodeId, Vec<Slot>>,
    asking: BTreeMap<NodeId, Backoff>,
    /// Peers that the gateway is to ask for their report.
    requests: Vec<NodeId>,
    /// Peers that the start still waits for. No replica answers until this is empty.
    awaited: BTreeSet<NodeId>,
    /// The voters that have not reported yet, see [`VOTER_WAIT`]. Each delays only its own volumes.
    awaited_voters: BTreeSet<Endpoint>,
    /// When each waiting replica got its first and its last prepare, or pre-vote that was not idle.
    demands: BTreeMap<ReplicaId, (Duration, Duration)>,
    /// What to search witnesses of, until that search has started.
    restart: Option<DiskRestart>,
    held: Vec<HeldRequest>,
    held_bytes: usize,
}

impl RollbackCheck {
    pub fn new(
        awaited: BTreeSet<NodeId>,
        awaited_voters: BTreeSet<Endpoint>,
        restart: Option<DiskRestart>,
    ) -> Self {
        Self { awaited, awaited_voters, restart, ..Self::default() }
    }

    /// Whether the replica `id` must not obey `request` yet, since a silent voter may have a write that it has lost.
    pub fn awaits_voter(
        &mut self,
        context: &Context,
        replicas: &mut Replicas,
        id: ReplicaId,
        request: &ReplicaRequest,
    ) -> bool {
        if matches!(request, ReplicaRequest::Prepare)
            && let Some(replica) = replicas.get_mut(&id)
        {
            let voters = replica.list_witnessing_voters();
            let silent =
                voters.filter(|voter| !self.is_checked(context, (*voter).into())).collect();
            replica.doubt.record_prepare(context.now, silent);
        }
        let replica = replicas.get(&id).filter(|_| !self.awaited_voters.is_empty());
        let is_awaited = |voter: Member| self.awaited_voters.contains(&voter.into());
        let Some(replica) = replica.filter(|it| it.list_witnessing_voters().any(is_awaited)) else {
            return false;
        };
        let now = context.now;
        let is_extended = match request {
            // Only a controller can carry out the operator's drain or removal of a disk.
            ReplicaRequest::PreVote { is_idle: true, .. } => {
                let is_leaving = |voter: Member| {
                    let host = context.hosts.get(&voter.node);
                    host.is_some_and(|host| host.get_disk_mode(voter.slot) != DiskMode::Active)
                };
                !replica.record.config.iter().flat_map(|it| &it.voters).copied().any(is_leaving)
            }
            ReplicaRequest::PreVote { .. } | ReplicaRequest::Prepare => {
                let (first_at, last_at) = self.demands.entry(id).or_insert((now, now));
                if now > std::mem::replace(last_at, now) + DEMAND_TIMEOUT {
                    *first_at = now;
                }
                now < *first_at + DEMAND_DELAY
            }
            _ => false,
        };
        now < VOTER_WAIT || (is_extended && !replica.lease.has_served())
    }

    pub fn is_starting(&self) -> bool {
        !self.awaited.is_empty()
    }

    /// Returns the peers whose complete report has been checked.
    pub fn list_checked_peers(&self) -> impl Iterator<Item = NodeId> {
        self.unopened_slots.iter().filter(|(_, slots)| slots.is_empty()).map(|(node, _)| *node)
    }

    pub fn take_requests(&mut self) -> Vec<NodeId> {
        std::mem::take(&mut self.requests)
    }

    fn is_complete(&self, node: NodeId) -> bool {
        self.unopened_slots.get(&node).is_some_and(Vec::is_empty)
    }

    /// Whether the stamps that `sender` itself holds, in memory or on its disk, have been checked.
    fn is_checked(&self, context: &Context, sender: Endpoint) -> bool {
        sender.node == context.id
            || self.unopened_slots.get(&sender.node).is_some_and(|unopened| {
                !unopened.iter().any(|slot| sender.part == Part::Shard(*slot))
            })
    }

    fn ask_witness(&mut self, context: &mut Context, node: NodeId) {
        if self.asking.entry(node).or_default().try_attempt(context.now, LEASE_INTERVAL) {
            self.requests.push(node);
            context.needs_update = true;
        }
    }

    /// Whether `sender`, which would rely on the answer, has said what it saw of this disk.
    pub fn is_open_to(&self, context: &Context, sender: Endpoint) -> bool {
        !self.is_starting() && self.is_checked(context, sender)
    }

    pub fn hold_request(&mut self, context: &mut Context, from: Endpoint, message: Message) {
        if !self.is_checked(context, from) {
            self.ask_witness(context, from.node);
        }
        if self.held_bytes < MAX_HELD_BYTES {
            self.held_bytes += message.estimate_bytes();
            self.held.push(HeldRequest { from, message, held_at: context.now });
        }
    }

    /// Must follow [`check_witnessed_stamps`] of the same `report`.
    pub fn record_report(&mut self, context: &mut Context, from: NodeId, report: WitnessReport) {
        if report.incarnation != Some(context.incarnation) || self.is_complete(from) {
            return;
        }
        self.awaited_voters.retain(|voter| {
            voter.node != from
                || report.unopened_slots.iter().any(|slot| voter.part == Part::Shard(*slot))
        });
        self.unopened_slots.insert(from, report.unopened_slots);
        if self.is_complete(from) {
            self.asking.remove(&from);
            context.needs_update |= self.awaited.remove(&from) && !self.is_starting();
        }
    }

    pub fn tick(&mut self, context: &mut Context, disk: &mut Disk<impl Storage>) {
        let needs_search = self.is_starting() && context.now >= SEARCH_DELAY;
        if let Some(restart) = self.restart.take_if(|_| needs_search) {
            context.send(context.id, Message::StartSearch(vec![SearchTarget::Witnesses(restart)]));
        }
        if context.now >= STARTUP_WAIT {
            self.awaited.clear();
        }
        if context.now >= VOTER_WAIT.max(context.settings.replace_delay) {
            self.awaited_voters.clear();
            self.demands.clear();
        }
        // Later than the first takeover, which may need all voters.
        if self.awaited_voters.is_empty()
            && context.now >= VOTER_WAIT
            && disk.cohorts.reboot_number.take().is_some()
        {
            disk.save_node_record();
        }
        // A voter that returns later sends its own heartbeats.
        let voters =
            self.awaited_voters.iter().filter(|_| context.now < VOTER_WAIT).map(|voter| voter.node);
        for node in BTreeSet::from_iter(voters.chain(self.awaited.iter().copied())) {
            self.ask_witness(context, node);
        }
    }

    /// Returns the held requests that may run now, with their senders, and drops the expired ones.
    pub fn release_requests(&mut self, context: &mut Context) -> Vec<(Endpoint, Message)> {
        let mut released = Vec::new();
        if self.is_starting() {
            return released;
        }
        for held in std::mem::take(&mut self.held) {
            let is_checked = self.is_checked(context, held.from);
            if !is_checked && context.get_elapsed(held.held_at) < MAX_HOLD_TIME {
                self.ask_witness(context, held.from.node);
                self.held.push(held);
                continue;
            }
            self.held_bytes -= held.message.estimate_bytes();
            released.extend(is_checked.then_some((held.from, held.message)));
        }
        released
    }
}

impl Replica {
    /// Returns the answer to `request` while this replica waits for another voter.
    pub fn build_waiting_reply(
        &self,
        context: &Context,
        request: &ReplicaRequest,
    ) -> Option<ReplicaReply> {
        let is_refused =
            context.now >= REFUSAL_DELAY && matches!(request, ReplicaRequest::PreVote { .. });
        let config = self.record.config.clone().filter(|_| is_refused)?;
        Some(ReplicaReply::PreVote { is_granted: false, promised: self.record.promised, config })
    }

    /// Returns the other voters, if this one has a vote that a revert of its machine may have affected.
    pub fn list_witnessing_voters(&self) -> impl Iterator<Item = Member> {
        let has_vote = self.is_intact() && self.doubt.may_be_reverted;
        let config = self.record.config.iter().filter(move |it| has_vote && it.has_voter(self.id));
        let voters = config.flat_map(|config| config.voters.iter().chain(&config.next_voters));
        voters.copied().filter(|voter| voter.replica != self.id)
    }
}

/// Compares the disk's history with the `stamps` that `witness` saw of this host.
pub(crate) fn check_witnessed_stamps(
    context: &mut Context,
    disk: &mut Disk<impl Storage>,
    replicas: &mut Replicas,
    witness: NodeId,
    stamps: &[WitnessedStamp],
) {
    let is_own = |it: &&WitnessedStamp| {
        it.slot == context.slot || disk.cohorts.get_stamp(it.stamp.cohort).is_some()
    };
    let stamps = Vec::from_iter(stamps.iter().filter(is_own).map(|it| it.stamp));
    let source = format!("host {}", context.get_host_name(witness));
    disqualify_lost_cohorts(context, disk, replicas, &stamps, &source);
    stamps.into_iter().for_each(|stamp| disk.cohorts.adopt_stamp(stamp, replicas));
}
