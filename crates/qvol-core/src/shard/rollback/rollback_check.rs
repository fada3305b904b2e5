//! Holds requests to the replicas until the disk's history has been checked against its witnesses.
//!
//! This is the second line of evidence, for a rollback that the WAL and the marker do not show.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::shard::{
    acceptor::Replica,
    context::Context,
    disk::{AfterSync, Disk},
    repair::scrub::Scrubber,
    replicas::Replicas,
};
use crate::{
    DiskPosition, Endpoint, IncidentKind, Message, NodeId, Part, ReplicaCondition, SearchTarget,
    Slot, Storage, WitnessReport,
    flow::Backoff,
    timing::{LEASE_INTERVAL, from_millis},
    witness::DiskRestart,
};

/// How long a starting node waits for its peers, or for the witnesses that it does not know.
const STARTUP_WAIT: Duration = from_millis(500);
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
    /// What to search witnesses of, until that search has started.
    restart: Option<DiskRestart>,
    held: Vec<HeldRequest>,
    held_bytes: usize,
    has_served: bool,
}

impl RollbackCheck {
    pub fn new(awaited: BTreeSet<NodeId>, restart: Option<DiskRestart>) -> Self {
        // A disk without peers gets no request, but witnesses still follow its history.
        Self { has_served: awaited.is_empty(), awaited, restart, ..Self::default() }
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

    /// Whether the positions that `sender` itself holds, in memory or on its disk, have been checked.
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

    /// Whether a quorum may have relied on this boot. Until then, witnesses get no position of it, which
    /// would disqualify a newer copy of this disk.
    pub fn has_served(&self) -> bool {
        self.has_served
    }

    /// Call this before `replica` gets a request from `sender`.
    pub fn record_request(&mut self, context: &mut Context, sender: NodeId, replica: &Replica) {
        if self.has_served || !replica.is_intact() {
            return;
        }
        // An old machine that no member admits still runs its own elections.
        let members = replica.record.config.iter().flat_map(|config| config.get_members());
        let mut peers = members.map(|it| it.node).filter(|node| *node != context.id).peekable();
        self.has_served = sender != context.id
            || peers.peek().is_none()
            || peers.any(|node| self.unopened_slots.contains_key(&node));
        context.needs_update |= self.has_served;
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

    /// Must follow [`check_positions`] of the same `report`.
    pub fn record_report(&mut self, context: &mut Context, from: NodeId, report: WitnessReport) {
        if report.incarnation != Some(context.incarnation) || self.is_complete(from) {
            return;
        }
        self.unopened_slots.insert(from, report.unopened_slots);
        if self.is_complete(from) {
            self.asking.remove(&from);
            context.needs_update |= self.awaited.remove(&from) && !self.is_starting();
        }
    }

    pub fn tick(&mut self, context: &mut Context) {
        let needs_search = self.is_starting() && context.now >= SEARCH_DELAY;
        if let Some(restart) = self.restart.take_if(|_| needs_search) {
            context.send(context.id, Message::StartSearch(vec![SearchTarget::Witnesses(restart)]));
        }
        if context.now >= STARTUP_WAIT {
            self.awaited.clear();
        }
        for node in self.awaited.clone() {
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

/// Compares the disk's history with the `positions` that `witness` saw of it.
pub(crate) fn check_positions(
    context: &mut Context,
    disk: &mut Disk<impl Storage>,
    replicas: &mut Replicas,
    scrubber: &mut Scrubber,
    witness: NodeId,
    positions: &[DiskPosition],
) {
    let lost = positions.iter().filter(|position| disk.record.history.is_contradicted_by(position));
    if let Some(boot_number) = lost.map(|position| position.boot_number).max() {
        handle_rollback(context, disk, replicas, scrubber, witness, boot_number);
    }
}

/// Disqualifies the replicas that may have existed in the boot `lost_boot_number`, whose state
/// `witness` saw and the disk lacks. Witnesses repeat their evidence, so this is idempotent.
///
/// A replica keeps its vote if the volume has already continued from the rolled-back state. Its
/// removal would restore no write, and the majority that still agrees may need it.
fn handle_rollback(
    context: &mut Context,
    disk: &mut Disk<impl Storage>,
    replicas: &mut Replicas,
    scrubber: &mut Scrubber,
    witness: NodeId,
    lost_boot_number: u64,
) {
    let is_affected = |replica: &Replica| {
        replica.may_vote_again() && replica.record.boot_number <= lost_boot_number
    };
    if lost_boot_number < disk.record.history.get_boot_number()
        && !replicas.values().any(is_affected)
    {
        return;
    }
    disk.cancel_sync_waiters();
    context.needs_update = true;
    let host = context.get_host_name(witness);
    let own_host = context.get_host_name(context.id);
    for replica in replicas.values_mut() {
        replica.lease.set_promise_pending(false);
        if !is_affected(replica) || !replica.doubt.may_be_rolled_back() {
            continue;
        }
        if replica.record.continued_boot_number > lost_boot_number {
            let description = format!(
                "the disk of {own_host} was rolled back, and its replica counted in a majority before {host} showed that"
            );
            context.incidents.record(replica.record.volume, IncidentKind::StateLost, description);
            scrubber.request_full_comparison(replica.id);
            if let Some(config) = &replica.record.config {
                replica.record.rollback_count = config.rollbacks.get_count().saturating_add(1);
            }
        } else {
            let reason = format!("the disk lacks writes that host {host} saw");
            replica.set_condition(context, disk, ReplicaCondition::Lost(reason));
        }
    }
    // The witness drops its evidence at the next position, which waits until the above is durable.
    disk.record_boot(context, lost_boot_number + 1);
    disk.run_after_sync(context, AfterSync::Publish);
    for replica in replicas.values_mut().filter(|replica| is_affected(replica)) {
        replica.record.boot_number = disk.record.history.get_boot_number();
        replica.save(disk);
        disk.storage.request_sync();
    }
}
