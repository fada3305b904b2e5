//! Holds requests to the replicas until the disk's history has been checked against its witnesses.
//!
//! This is the second line of evidence, for a rollback that the WAL and the marker do not show.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{ReplicaSet, acceptor::Replica, disk::AfterSync};
use crate::{
    DiskPosition, Heartbeat, Incarnation, IncidentKind, Message, NodeId, ReplicaAddress,
    ReplicaCondition, ReplicaRequest, Storage,
    context::Context,
    timing::{Backoff, LEASE_INTERVAL, from_millis},
};

/// How long a starting node waits for peers that neither answer nor refuse the connection. The wait
/// only raises the chance of finding such a rollback early. No guarantee depends on it.
const STARTUP_WAIT: Duration = from_millis(500);
/// Beyond these, a held request is dropped and its sender retries.
const MAX_HELD_BYTES: usize = 16 << 20;
const MAX_HOLD_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Hash)]
struct HeldRequest {
    from: NodeId,
    message: Message,
    held_at: Duration,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct RollbackCheck {
    /// Peers whose witness report this incarnation has checked.
    checked: BTreeSet<NodeId>,
    asking: BTreeMap<NodeId, Backoff>,
    /// Peers that the start still waits for. No replica answers until this is empty.
    awaited: BTreeSet<NodeId>,
    held: Vec<HeldRequest>,
    held_bytes: usize,
}

impl RollbackCheck {
    pub fn new(awaited: BTreeSet<NodeId>) -> Self {
        Self { awaited, ..Self::default() }
    }

    pub fn is_starting(&self) -> bool {
        !self.awaited.is_empty()
    }
}

impl<S: Storage> ReplicaSet<S> {
    /// Passes the request on, or holds it until `from`, which would rely on the answer, has said
    /// what it saw of this disk.
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        from: NodeId,
        address: ReplicaAddress,
        request: ReplicaRequest,
    ) {
        let is_checked = from == context.id || self.rollback_check.checked.contains(&from);
        if is_checked && !self.rollback_check.is_starting() {
            return match request {
                ReplicaRequest::Scan { .. } => self.queue_scan(context, from, address, request),
                ReplicaRequest::Append { entry, commit_index } => {
                    self.admit_entry(context, from, address, entry, commit_index);
                }
                _ => self.run_request(context, from, address, request),
            };
        }
        if !is_checked {
            self.ask_witness(context, from);
        }
        let message = Message::ToReplica(address, request);
        if self.rollback_check.held_bytes < MAX_HELD_BYTES {
            self.rollback_check.held_bytes += message.estimate_bytes();
            self.rollback_check.held.push(HeldRequest { from, message, held_at: context.now });
        }
    }

    fn ask_witness(&mut self, context: &mut Context, node: NodeId) {
        if self
            .rollback_check
            .asking
            .entry(node)
            .or_default()
            .try_attempt(context.now, LEASE_INTERVAL)
        {
            self.send_heartbeat(context, node);
        }
    }

    pub fn send_heartbeat(&self, context: &mut Context, node: NodeId) {
        let own_host = context.directory.get_own_host();
        let heartbeat = Heartbeat {
            incarnation: context.incarnation,
            disk_position: self.disk.get_published_position(),
            introduction: own_host
                .filter(|_| !self.rollback_check.checked.contains(&node))
                .cloned(),
            host_digest: context.directory.get_host_digest(),
            is_to_peer: context.peers.contains(node),
            free_bytes: self.disk.storage.get_space().free_bytes,
        };
        context.send(node, Message::Heartbeat(Box::new(heartbeat)));
    }

    pub fn handle_heartbeat(&mut self, context: &mut Context, from: NodeId, heartbeat: &Heartbeat) {
        let is_checked = heartbeat.introduction.is_none();
        if !is_checked {
            let positions = self.disk.witnesses.get(from).to_vec();
            let incarnation = Some(heartbeat.incarnation);
            context.send(from, Message::WitnessReport { incarnation, positions });
        }
        if let Some(position) = heartbeat.disk_position {
            self.disk.witnesses.record(from, position, is_checked);
        }
    }

    pub fn record_witness(&mut self, node: NodeId, position: DiskPosition) {
        self.disk.witnesses.record(node, position, false);
    }

    pub fn get_witnessed(&self, node: NodeId) -> &[DiskPosition] {
        self.disk.witnesses.get(node)
    }

    pub fn handle_witness_report(
        &mut self,
        context: &mut Context,
        from: NodeId,
        incarnation: Option<Incarnation>,
        positions: &[DiskPosition],
    ) {
        let history = &self.disk.record.history;
        let lost = positions.iter().filter(|position| history.is_contradicted_by(position));
        if let Some(boot_number) = lost.map(|position| position.boot_number).max() {
            self.handle_rollback(context, from, boot_number);
        }
        if incarnation == Some(context.incarnation) && self.rollback_check.checked.insert(from) {
            self.rollback_check.asking.remove(&from);
            self.rollback_check.awaited.remove(&from);
            self.release_held_requests(context);
        }
    }

    /// Disqualifies the replicas that may have existed in the boot `lost_boot_number`, whose state
    /// `witness` saw and the disk lacks. Witnesses repeat their evidence, so this is idempotent.
    ///
    /// A replica keeps its vote if the volume has already continued from the rolled-back state. Its
    /// removal would restore no write, and the majority that still agrees may need it.
    fn handle_rollback(&mut self, context: &mut Context, witness: NodeId, lost_boot_number: u64) {
        let is_affected = |replica: &Replica| {
            replica.may_vote_again() && replica.record.boot_number <= lost_boot_number
        };
        if lost_boot_number < self.disk.record.history.get_boot_number()
            && !self.replicas.values().any(is_affected)
        {
            return;
        }
        self.disk.cancel_sync_waiters();
        let host = context.directory.get_host_name(witness);
        let own_host = context.directory.get_host_name(context.id);
        for replica in self.replicas.values_mut() {
            replica.is_promise_pending = false;
            if !is_affected(replica) || replica.is_new {
                continue;
            }
            if replica.record.continued_boot_number > lost_boot_number {
                let description = format!(
                    "the disk of {own_host} was rolled back, and its replica counted in a majority before {host} showed that"
                );
                context.incidents.record(
                    replica.record.volume,
                    IncidentKind::StateLost,
                    description,
                );
                self.scrubber.request_full_comparison(replica.id);
                if let Some(config) = &replica.record.config {
                    replica.record.rollback_count = config.rollbacks.get_count().saturating_add(1);
                }
            } else {
                let reason = format!("the disk lacks writes that host {host} saw");
                replica.set_condition(context, &mut self.disk, ReplicaCondition::Lost(reason));
            }
        }
        // The witness drops its evidence at the next position, which waits until the above is durable.
        self.disk.record_boot(context, lost_boot_number + 1);
        self.disk.run_after_sync(context, AfterSync::Publish);
        for replica in self.replicas.values_mut().filter(|replica| is_affected(replica)) {
            replica.record.boot_number = self.disk.record.history.get_boot_number();
            replica.save(&mut self.disk);
            self.disk.storage.request_sync();
        }
    }

    /// The start need not wait for `node`, because it is down.
    pub(super) fn stop_awaiting(&mut self, context: &mut Context, node: NodeId) {
        if self.rollback_check.awaited.remove(&node) {
            self.release_held_requests(context);
        }
    }

    pub(super) fn tick_rollback_check(&mut self, context: &mut Context) {
        if context.now >= STARTUP_WAIT {
            self.rollback_check.awaited.clear();
        }
        for node in self.rollback_check.awaited.clone() {
            self.ask_witness(context, node);
        }
        self.release_held_requests(context);
    }

    fn release_held_requests(&mut self, context: &mut Context) {
        if self.rollback_check.is_starting() {
            return;
        }
        for held in std::mem::take(&mut self.rollback_check.held) {
            let is_checked =
                held.from == context.id || self.rollback_check.checked.contains(&held.from);
            if !is_checked && context.get_elapsed(held.held_at) < MAX_HOLD_TIME {
                self.ask_witness(context, held.from);
                self.rollback_check.held.push(held);
                continue;
            }
            self.rollback_check.held_bytes -= held.message.estimate_bytes();
            if is_checked && let Message::ToReplica(address, request) = held.message {
                self.handle_request(context, held.from, address, request);
            }
        }
    }
}
