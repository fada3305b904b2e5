//! The replica role: all replicas of one disk.

mod acceptor;
mod actor;
mod admission;
mod background;
mod commands;
mod comparison;
mod context;
mod credit_pool;
mod disk;
mod disk_queue;
mod divergence;
mod leases;
mod lifecycle;
mod majority_probes;
mod publisher;
mod read_queue;
mod records;
mod resync;
mod retention;
mod rollback_check;
mod scrub;
mod serial_writes;
mod throttle;
mod write_queue;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

pub use self::actor::{Shard, ShardOptions};
pub use self::comparison::VersionList;
pub use self::records::RecordError;
use self::{
    acceptor::Replica,
    background::QueuedScan,
    context::{Context, LatencyKind},
    disk::{AfterSync, Disk, QueryOwner},
    records::{NodeRecord, Records},
    retention::overlay_runs,
    rollback_check::RollbackCheck,
    scrub::Scrubber,
    throttle::{Direction, Throttle},
};
use crate::{
    BlockRun, DiskEvidence, DiskHistory, DiskId, DiskPosition, Endpoint, Message, NodeId,
    QueryResult, ReplicaAddress, ReplicaCondition, ReplicaId, ReplicaReply, ReplicaRequest,
    ReplicaStatus, Storage, StorageError, StorageEvent, VolumeConfig, VolumeId,
    protocol::updates::ReplicaSummary,
    timing::{LEASE_INTERVAL, SLOW_TICK},
};

#[derive(Clone, Debug)]
struct ReplicaSet<S> {
    disk: Disk<S>,
    replicas: BTreeMap<ReplicaId, Replica>,
    /// The last committed config of each volume that left this host. It redirects.
    tombstones: BTreeMap<VolumeId, Arc<VolumeConfig>>,
    rollback_check: RollbackCheck,
    scans: Vec<QueuedScan>,
    throttle: Throttle,
    scrubber: Scrubber,
    /// Replicas that accepted entries in this poll.
    dirty: BTreeSet<ReplicaId>,
    needs_admission: bool,
    /// When the throttle lets the next waiting chunk start.
    next_admission_at: Option<Duration>,
    /// The tombstones that the gateway has not been sent.
    new_tombstones: Vec<Arc<VolumeConfig>>,
}

impl<S: Storage> ReplicaSet<S> {
    /// `start_time` is the wall clock, since 1970.
    pub fn open(
        context: &mut Context,
        mut storage: S,
        start_time: Duration,
        evidence: &DiskEvidence,
    ) -> Result<Self, RecordError> {
        let Records { node: node_record, witnesses, replicas: records, tombstones } =
            Records::load(&storage)?;
        // A crash can separate a replica from its record, at its creation or at its deletion.
        let stored: BTreeSet<ReplicaId> = storage.list_replicas().into_iter().collect();
        for id in stored.iter().filter(|id| !records.contains_key(id)) {
            if storage.get_allocated_bytes(*id) == 0 && storage.get_tail(*id).is_empty() {
                storage.delete_replica(*id);
            } else {
                tracing::error!(replica = %id, "keeping the data of a replica that has no record");
            }
        }
        let node_record = node_record.unwrap_or_else(|| NodeRecord {
            history: DiskHistory::new(DiskId(context.rng.u64(..))),
            ..NodeRecord::default()
        });
        let mut disk = Disk::new(storage, node_record, witnesses);
        // Saved with this start, after which the clean stop no longer counts.
        if evidence.has_clean_stop(&disk.record.history) {
            disk.record.wal_identity = evidence.wal_identity;
        }
        // With a correct clock, a boot after a rollback has a higher number than every lost boot.
        // A wrong clock only makes late evidence disqualify replicas that it could have spared.
        let marker = evidence.find_marker(&disk.record.history);
        let marked_number = marker.map_or(0, |marker| marker.position.boot_number);
        disk.record_boot(context, (start_time.as_millis() as u64).max(marked_number + 1));
        let doubt = evidence.find_doubt(&disk.record.history, disk.record.wal_identity);

        let mut replicas = BTreeMap::new();
        for (id, record) in records {
            let mut replica = Replica::new(id, record, context.now);
            replica.recovered_promise = Some(replica.record.promised);
            // A live controller gets one lease interval to claim the replica.
            if replica.record.promised.node != context.id {
                replica.lease_expiry += LEASE_INTERVAL + SLOW_TICK;
            }
            if replica.record.disk != disk.record.history.get_disk() || !stored.contains(&id) {
                let reason = "the replica's data is missing, or belongs to another disk".to_owned();
                replica.set_condition(context, &mut disk, ReplicaCondition::Lost(reason));
            }
            if let Some(condition) = &doubt {
                replica.set_condition(context, &mut disk, condition.clone());
            }
            replicas.insert(id, replica);
        }
        // The new identity and the next marker erase the evidence, so they follow the doubt.
        disk.record.wal_identity = evidence.wal_identity;
        disk.save_node_record();
        disk.run_after_sync(context, AfterSync::Publish);
        let mut set = Self {
            disk,
            replicas,
            tombstones,
            rollback_check: RollbackCheck::default(),
            scans: Vec::new(),
            throttle: Throttle::default(),
            scrubber: Scrubber::default(),
            dirty: BTreeSet::new(),
            needs_admission: false,
            next_admission_at: None,
            new_tombstones: Vec::new(),
        };
        let configs = set.replicas.values().filter_map(|replica| replica.record.config.as_ref());
        let peers = configs.flat_map(|config| config.list_nodes());
        set.rollback_check = RollbackCheck::new(peers.filter(|node| *node != context.id).collect());
        set.process_completions(context);
        for replica in set.replicas.values_mut() {
            // A damaged replica may have lost the config under which its tail is valid.
            if !replica.is_damaged {
                replica.restore_invariants(context, &mut set.disk);
            }
        }
        Ok(set)
    }

    pub fn get_storage(&self) -> &S {
        &self.disk.storage
    }

    pub fn get_storage_mut(&mut self) -> &mut S {
        &mut self.disk.storage
    }

    pub fn into_storage(self) -> S {
        self.disk.storage
    }

    pub fn get_published_position(&self) -> Option<DiskPosition> {
        self.disk.get_published_position()
    }

    pub fn get_boot_number(&self) -> u64 {
        self.disk.record.history.get_boot_number()
    }

    fn find_replicas(&self, volume: VolumeId) -> impl Iterator<Item = &Replica> {
        self.replicas.values().filter(move |replica| replica.record.volume == volume)
    }

    /// Whether the replica's host should try to take its volume over.
    fn is_election_due(&self, context: &Context, replica: &Replica) -> bool {
        !self.rollback_check.is_starting()
            && replica.is_intact()
            && replica.get_retention().is_none()
            && replica.get_foreign_node(context).is_none()
            && !replica.is_promise_pending
            && replica.record.config.is_some()
            && context.now >= replica.lease_expiry + replica.election_delay
            && !replica.is_deferring_votes(context, &self.disk)
    }

    fn run_request(
        &mut self,
        context: &mut Context,
        from: Endpoint,
        address: ReplicaAddress,
        request: ReplicaRequest,
    ) {
        if matches!(request, ReplicaRequest::PreVote { .. }) {
            self.shorten_idle_lease(context, address.volume);
        }
        let is_append = matches!(request, ReplicaRequest::Append { .. });
        let reply = match self.replicas.get_mut(&address.replica) {
            Some(replica) if replica.is_intact() && replica.record.volume == address.volume => {
                if is_append {
                    self.dirty.insert(replica.id);
                }
                let had_resync = replica.resync.is_some();
                let reply = replica.handle_request(context, &mut self.disk, from, address, request);
                self.needs_admission |= !had_resync && replica.resync.is_some();
                reply
            }
            Some(replica) if replica.record.volume == address.volume => {
                replica.handle_request_in_doubt(context, &mut self.disk, from, address, request)
            }
            _ if matches!(request, ReplicaRequest::ReadRetained { .. }) => {
                Some(ReplicaReply::NoCopy)
            }
            _ => Some(ReplicaReply::Lost),
        };
        if let Some(reply) = reply {
            context.send(from, Message::FromReplica(address, reply));
        }
    }

    /// A control connection to `node` broke, so its process has probably ended. A controller that
    /// is still there renews its lease in time.
    pub fn handle_link_down(&mut self, context: &mut Context, node: NodeId) {
        self.stop_awaiting(context, node);
        let expiry = context.now + LEASE_INTERVAL + SLOW_TICK * 2;
        for replica in
            self.replicas.values_mut().filter(|replica| replica.record.promised.node == node)
        {
            replica.lease_expiry = replica.lease_expiry.min(expiry);
        }
    }

    /// Queues the acknowledgements and starts the background work that this poll made due.
    pub fn flush(&mut self, context: &mut Context) {
        self.run_waiting_work(context);
        while let Some(id) = self.dirty.pop_first() {
            if let Some(replica) = self.replicas.get_mut(&id) {
                replica.flush_acks(context, &mut self.disk);
            }
        }
        let limits = self.get_resync_limits(context);
        self.disk.set_min_background_rate(context, limits.min_rate.as_u64());
        self.throttle.adjust_rate(context.now, &mut context.latency_samples, limits);
        self.needs_admission |= self.next_admission_at.take_if(|at| *at <= context.now).is_some();
        if std::mem::take(&mut self.needs_admission) {
            self.admit_resyncs(context);
        }
        self.advance_scrub(context);
        self.disk.reads.start_due_queries(&mut self.disk.storage, context.now);
    }

    pub fn submit_io(&mut self, context: &Context) {
        self.disk.submit_io(context);
    }

    pub fn get_deadline(&self) -> Duration {
        [self.next_admission_at, self.scrubber.get_deadline(), self.disk.resume_at]
            .into_iter()
            .flatten()
            .min()
            .unwrap_or(Duration::MAX)
    }

    pub fn tick(&mut self, context: &mut Context) {
        self.needs_admission = true;
        self.tick_rollback_check(context);
    }

    /// Runs about once a second.
    pub fn run_housekeeping(&mut self, context: &mut Context) {
        self.disk.save_witnesses();
        self.delete_expired_pending_replicas(context.now);
        self.recheck_corrupt_blocks(context);
        for replica in self.replicas.values_mut() {
            if replica.has_controller(context.now) && std::mem::take(&mut replica.needs_comparison)
            {
                self.scrubber.request_full_comparison(replica.id);
            }
        }
    }

    /// Handles the storage's events, then the replies whose sync has finished. Returns whether there
    /// were any.
    pub fn process_completions(&mut self, context: &mut Context) -> bool {
        let mut has_completions = false;
        while let Some(event) = self.disk.storage.pop_event() {
            has_completions = true;
            match event {
                StorageEvent::QueryCompleted { token, result } => {
                    self.finish_query(context, token, result)
                }
                StorageEvent::ReplicaDamaged { replica, reason } => {
                    if let Some(replica) = self.replicas.get_mut(&replica) {
                        replica.is_damaged = true;
                        replica.set_condition(
                            context,
                            &mut self.disk,
                            ReplicaCondition::Lost(reason),
                        );
                    }
                }
            }
        }
        let durable_position = self.disk.storage.get_durable_position();
        self.disk.writes.finish_synced_work(durable_position, self.replicas.len(), context.now);
        while let Some((action, started_at)) = self.disk.pop_synced(context) {
            has_completions = true;
            self.run_synced_action(context, action, started_at);
        }
        has_completions
    }

    fn run_synced_action(
        &mut self,
        context: &mut Context,
        action: AfterSync,
        started_at: Duration,
    ) {
        let id = match &action {
            AfterSync::Ack { address, .. }
            | AfterSync::Send { message: Message::FromReplica(address, _), .. } => address.replica,
            AfterSync::Promise { replica, .. } | AfterSync::MarkDurablyComplete { replica, .. } => {
                *replica
            }
            AfterSync::Send { to, message } => return context.send(*to, message.clone()),
            AfterSync::Publish => return,
        };
        let Some(replica) = self.replicas.get_mut(&id).filter(|replica| replica.is_intact()) else {
            return;
        };
        match action {
            AfterSync::Ack { address, version, indexes } => {
                if !indexes.is_empty() {
                    context.record_guest_latency(LatencyKind::Sync, started_at);
                } else if !replica.has_served && address.epoch == replica.record.promised {
                    // The takeover is still under way, and has waited for this disk.
                    let max_expiry = context.now + context.settings.failure_timeout;
                    replica.lease_expiry =
                        max_expiry.min(replica.lease_expiry + context.get_elapsed(started_at));
                    self.disk.wait_for_next_step(context, started_at);
                }
                if let Some(disk_position) = self.disk.get_published_position() {
                    let credit = self.disk.writes.grant_credit(id);
                    let reply = ReplicaReply::Ack { version, indexes, disk_position, credit };
                    context.send(address.epoch, Message::FromReplica(address, reply));
                }
            }
            AfterSync::Promise { to, message, .. } => {
                replica.is_promise_pending = false;
                replica.extend_lease(context);
                self.disk.wait_for_next_step(context, started_at);
                context.send(to, message);
            }
            AfterSync::MarkDurablyComplete { index, .. } => {
                replica.durable_complete_index = index;
                let address = replica.get_address();
                let reply = ReplicaReply::Report(replica.build_report(context, &mut self.disk));
                context.send(address.epoch, Message::FromReplica(address, reply));
            }
            AfterSync::Send { to, message } => context.send(to, message),
            AfterSync::Publish => {}
        }
    }

    fn finish_query(
        &mut self,
        context: &mut Context,
        token: u64,
        result: Result<QueryResult, StorageError>,
    ) {
        if let Ok(QueryResult::Blocks(runs) | QueryResult::Changes { runs, .. }) = &result {
            let corrupt = runs.iter().filter(|run| run.is_corrupt());
            context.counters.corrupt_blocks_found +=
                corrupt.map(|run| run.block_count).sum::<u64>();
        }
        self.disk.reads.finish_query(token, context.now);
        match self.disk.queries.remove(&token) {
            Some(QueryOwner::Peer { node, address, token, is_complete, scan_bytes }) => {
                self.needs_admission |= scan_bytes.is_some();
                let replica =
                    self.replicas.get(&address.replica).filter(|replica| replica.is_intact());
                let (Some(replica), Ok(result)) = (replica, result) else { return };
                if let QueryResult::Changes { runs, .. } = &result {
                    replica.report_corrupt_blocks(context, runs);
                    let bytes = runs.iter().map(BlockRun::get_payload_bytes).sum::<usize>() as u64;
                    context.counters.resync_bytes_sent += bytes;
                    let reserved_bytes = scan_bytes.unwrap_or_default();
                    self.throttle.settle_chunk(
                        Direction::Outbound,
                        context.now,
                        reserved_bytes,
                        bytes,
                    );
                }
                let reply = ReplicaReply::QueryResult { token, is_complete, result };
                context.send(node, Message::FromReplica(address, reply));
            }
            Some(QueryOwner::Repair { node, address, token, config, tail_runs }) => {
                let replica = self.replicas.get(&address.replica);
                let (Some(replica), Ok(QueryResult::Blocks(mut runs))) = (replica, result) else {
                    return;
                };
                replica.mask_diverged_runs(&config, &mut runs);
                let result = QueryResult::Blocks(overlay_runs(&runs, &tail_runs));
                let reply = ReplicaReply::QueryResult { token, is_complete: false, result };
                context.send(node, Message::FromReplica(address, reply));
            }
            Some(QueryOwner::Comparison { node, address, token, first_block, complete_index }) => {
                let Ok(QueryResult::Changes { runs, next_block }) = result else { return };
                if self.replicas.get(&address.replica).is_some_and(Replica::is_intact) {
                    let versions = VersionList::new(first_block..next_block, complete_index, &runs);
                    let reply = ReplicaReply::Versions { token, versions };
                    context.send(node, Message::FromReplica(address, reply));
                }
            }
            Some(QueryOwner::Scrubber) => self.finish_scrub_query(context, result),
            None => {}
        }
    }

    pub fn list_summaries(&self, context: &Context) -> impl Iterator<Item = ReplicaSummary> {
        let has_unreadable_entry = |replica: &Replica| {
            !replica.has_controller(context.now)
                && (self.disk.storage.get_tail(replica.id).iter())
                    .any(|entry| !entry.operation.is_well_formed())
        };
        let to_status = move |replica: &Replica| {
            let (commit_index, complete_index) = self.disk.get_indexes(replica.id);
            ReplicaStatus {
                replica: replica.id,
                volume: replica.record.volume,
                config: replica.record.config.clone(),
                condition: match replica.get_foreign_node(context) {
                    Some(node) => {
                        let host = context.get_host_name(node);
                        ReplicaCondition::Lost(format!("the disk is from host {host}"))
                    }
                    None if replica.is_contradicted && !replica.has_controller(context.now) => {
                        ReplicaCondition::Diverged
                    }
                    // No takeover may be possible, and then `qvol volume recover` must be.
                    None if replica.is_intact() && has_unreadable_entry(replica) => {
                        ReplicaCondition::Lost(
                            "the data of an unapplied write is unreadable".into(),
                        )
                    }
                    None => replica.record.condition.clone(),
                },
                commit_index,
                complete_index,
                version: replica.get_version(context, &self.disk),
                allocated_bytes: self.disk.storage.get_allocated_bytes(replica.id),
                controller_absence: None,
                resync: replica.resync.as_ref().map(|resync| resync.get_status(context.now)),
            }
        };
        self.replicas.values().map(move |replica| ReplicaSummary {
            status: to_status(replica),
            is_intact: replica.is_intact(),
            lease_expiry: (!replica.has_controller(context.now)).then_some(replica.lease_expiry),
            is_election_due: self.is_election_due(context, replica),
            outage_promise: replica.outage_promise,
        })
    }
}

#[cfg(test)]
impl ReplicaSet<crate::MemoryStorage> {
    pub fn has_contradicted_replica(&self) -> bool {
        self.replicas.values().any(|replica| replica.is_contradicted)
    }

    /// Hashes what can influence a reply, and not the WAL positions, tokens or jitter.
    pub fn hash_replica_state(&self, hasher: &mut impl std::hash::Hasher) {
        use std::hash::Hash;
        for (id, replica) in &self.replicas {
            let storage = &self.disk.storage;
            (id, &replica.record, replica.durable_complete_index, replica.resync.is_some())
                .hash(hasher);
            storage.hash_replica(*id, hasher);
        }
    }
}
