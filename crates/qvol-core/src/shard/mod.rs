//! The replica role: all replicas of one disk.

mod absence_checks;
mod acceptor;
mod actor;
mod calls;
mod clones;
mod commands;
mod context;
mod disk;
mod images;
mod leases;
mod majority_probes;
mod publisher;
mod queues;
mod records;
mod repair;
mod replica_table;
mod replicas;
pub(crate) mod rollback;
mod snapshots;
mod space;
mod startup;
mod tombstones;
mod totals;

use std::time::Duration;

pub use self::actor::{Shard, ShardOptions};
pub use self::records::RecordError;
pub use self::repair::{comparison::VersionList, import::ImportChunk};
use self::{
    context::{Context, LatencyKind},
    disk::{AfterSync, Disk, QueryOwner},
    images::ImageWorker,
    repair::background::{QueuedScans, Resyncs},
    repair::confirmation::Confirmer,
    repair::import::Importer,
    repair::retention::overlay_runs,
    repair::scrub::Scrubber,
    repair::throttle::{Direction, Throttle},
    replicas::Replicas,
    startup::open_disk,
};
use crate::{
    BlockRun, DiskEvidence, Endpoint, Message, QueryResult, ReplicaAddress, ReplicaCondition,
    ReplicaId, ReplicaReply, ReplicaRequest, Storage, StorageError, StorageEvent,
};

#[derive(Clone, Debug)]
struct ReplicaSet<S> {
    disk: Disk<S>,
    replicas: Replicas,
    scans: Vec<QueuedScans>,
    resyncs: Resyncs,
    throttle: Throttle,
    scrubber: Scrubber,
    confirmer: Confirmer,
    importer: Importer,
    image_worker: ImageWorker,
    /// Replicas that accepted entries in this poll.
    dirty: Vec<ReplicaId>,
    /// When resyncs, scrubs and imports next have work. Each input of theirs resets it.
    background_at: Duration,
    needs_admission: bool,
    /// When the throttle lets the next waiting chunk start.
    next_admission_at: Option<Duration>,
}

impl<S: Storage> ReplicaSet<S> {
    /// `start_time` is the wall clock, since 1970.
    pub fn open(
        context: &mut Context,
        storage: S,
        start_time: Duration,
        evidence: &DiskEvidence,
    ) -> Result<Self, RecordError> {
        let (disk, replicas, last_stamps) = open_disk(context, storage, start_time, evidence)?;
        let mut set = Self {
            disk,
            replicas,
            scans: Vec::new(),
            resyncs: Resyncs::default(),
            throttle: Throttle::default(),
            scrubber: Scrubber::default(),
            confirmer: Confirmer::default(),
            importer: Importer::default(),
            image_worker: ImageWorker::default(),
            dirty: Vec::new(),
            background_at: Duration::ZERO,
            needs_admission: false,
            next_admission_at: None,
        };
        set.process_completions(context);
        set.disk.images.update_statuses(context, &set.disk.storage);
        rollback::start::finish_start(&mut set.disk, &set.replicas, last_stamps);
        for replica in set.replicas.values_mut() {
            // A damaged replica may have lost the config under which its tail is valid.
            if !replica.doubt.is_damaged() {
                replica.restore_invariants(context, &mut set.disk);
            }
        }
        Ok(set)
    }

    fn run_request(
        &mut self,
        context: &mut Context,
        from: Endpoint,
        address: ReplicaAddress,
        request: ReplicaRequest,
    ) {
        if matches!(request, ReplicaRequest::PreVote { .. }) {
            self.replicas.shorten_idle_lease(context, address.volume);
            if self.replicas.get(&address.replica).is_some_and(|it| it.is_pending(address.volume)) {
                // It can vote once it has the candidate's config.
                context.send(from, Message::Locate(address.volume));
            }
        }
        match &request {
            ReplicaRequest::ReleaseSpace { config, required_bytes, is_verified } => {
                let Self { replicas, disk, .. } = self;
                if replicas.can_release_space(
                    context,
                    disk,
                    address.replica,
                    config,
                    *required_bytes,
                ) {
                    if *is_verified {
                        replicas.release_space(context, disk, address.replica, config);
                    } else {
                        context.send(
                            from,
                            Message::FromReplica(address, ReplicaReply::CanReleaseSpace),
                        );
                    }
                }
                return;
            }
            ReplicaRequest::Verify => {
                if let Some(replica) = self.replicas.get(&address.replica)
                    && replica.is_intact()
                    && replica.get_address() == address
                    && !replica.has_corrupt_blocks(&self.disk)
                {
                    self.scrubber.request_verification(replica.id);
                    self.wake_background();
                }
                return;
            }
            ReplicaRequest::AskImportTurn => {
                let replica = self.replicas.get(&address.replica);
                let has_passed = replica.is_none_or(|it| !it.holds_import_turn(&self.disk));
                let reply = ReplicaReply::ImportTurn { has_passed };
                return context.send(from, Message::FromReplica(address, reply));
            }
            // It vouches for no block. A confirmation then goes through the controller.
            ReplicaRequest::ListVersions { token, blocks }
                if self.replicas.get(&address.replica).is_none_or(|it| !it.is_intact()) =>
            {
                let versions = VersionList::new(blocks.clone(), 0, &[]);
                let reference = crate::ImportReference::Unverified;
                let reply = ReplicaReply::Versions { token: *token, versions, reference };
                return context.send(from, Message::FromReplica(address, reply));
            }
            _ => {}
        }
        let is_append = matches!(request, ReplicaRequest::Append { .. });
        // The controller counts this member as lost, because it is or was unwritable.
        let is_counted_as_lost = matches!(&request, ReplicaRequest::ReadRetained { config, .. }
            if config.has_member(address.replica));
        let reply = match self.replicas.get_mut(&address.replica) {
            Some(replica)
                if replica.is_intact()
                    && !is_counted_as_lost
                    && replica.record.volume == address.volume =>
            {
                if is_append && !replica.has_unacknowledged_entries() {
                    self.dirty.push(replica.id);
                }
                let had_resync = replica.resync.is_some();
                let reply = replica.handle_request(context, &mut self.disk, from, address, request);
                if !had_resync && replica.resync.is_some() {
                    self.resyncs.insert(replica.id);
                    self.needs_admission = true;
                }
                match reply {
                    // A controller with a majority replaces the replica. Otherwise it outlasts the outage.
                    Some(ReplicaReply::Report(_) | ReplicaReply::NeedsConfig)
                        if self.disk.storage.is_unwritable(replica.id) =>
                    {
                        Some(ReplicaReply::Lost)
                    }
                    _ => reply,
                }
            }
            Some(replica) if replica.record.volume == address.volume => {
                replica.handle_request_in_doubt(context, &mut self.disk, from, address, request)
            }
            _ if matches!(request, ReplicaRequest::ReadRetained { .. }) => {
                // This host's own disk may still have the replica, which a read then waits for.
                let is_foreign_disk =
                    self.replicas.update_totals(context, &self.disk).foreign_count > 0;
                Some(if is_foreign_disk { ReplicaReply::Lost } else { ReplicaReply::NoCopy })
            }
            _ => Some(ReplicaReply::Lost),
        };
        if let Some(reply) = reply {
            context.send(from, Message::FromReplica(address, reply));
        }
    }

    /// Queues the acknowledgements and starts the background work that this poll made due.
    pub fn flush(&mut self, context: &mut Context) {
        self.run_waiting_work(context);
        self.dirty.sort_unstable();
        for id in self.dirty.drain(..) {
            if let Some(replica) = self.replicas.get_mut(&id) {
                replica.flush_acks(context, &mut self.disk);
            }
        }
        if self.needs_admission || context.now >= self.background_at {
            self.run_background(context);
        }
        self.image_worker.advance(context, &mut self.disk, &mut self.throttle);
        self.disk.reads.start_due_queries(&mut self.disk.storage, context.now);
    }

    fn wake_background(&mut self) {
        self.background_at = Duration::ZERO;
    }

    fn run_background(&mut self, context: &mut Context) {
        let limits = self.disk.get_resync_limits(context);
        self.disk.set_min_background_rate(context, limits.min_rate.as_u64());
        self.throttle.adjust_rate(context.now, &mut context.latency_samples, limits);
        if self.image_worker.take_turn(context.now) {
            self.image_worker.advance(context, &mut self.disk, &mut self.throttle);
        }
        self.needs_admission |= self.next_admission_at.take_if(|at| *at <= context.now).is_some();
        if std::mem::take(&mut self.needs_admission) {
            self.admit_resyncs(context);
        }
        self.scrubber.advance(context, &mut self.disk, &self.replicas);
        self.confirmer.advance(context, &mut self.disk, &mut self.replicas);
        self.importer.advance(context, &mut self.disk, &mut self.replicas, &self.throttle);
        let deadlines = [
            self.next_admission_at,
            self.scrubber.get_deadline(),
            self.importer.get_deadline(&self.throttle),
        ];
        self.background_at = deadlines.into_iter().flatten().fold(Duration::MAX, Duration::min);
    }

    pub fn get_deadline(&self) -> Duration {
        let deadlines =
            [self.image_worker.get_deadline(), self.disk.resume_at, self.disk.reads.get_deadline()];
        deadlines.into_iter().flatten().fold(self.background_at, Duration::min)
    }

    pub fn tick(&mut self, context: &Context) {
        self.needs_admission = true;
        self.resyncs.expire_shortlist();
        self.confirmer.tick(self.replicas.update_totals(context, &self.disk).unconfirmed_count > 0);
        self.importer.tick();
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
                    self.image_worker.handle_damage(context, &mut self.disk, replica, &reason);
                    if let Some(replica) = self.replicas.get_mut(&replica) {
                        replica.doubt.record_damage();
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
                } else if !replica.lease.has_served() && address.epoch == replica.record.promised {
                    // The takeover is still under way, and has waited for this disk.
                    replica.lease.extend(context, address.epoch, context.get_elapsed(started_at));
                    self.disk.wait_for_next_step(context, started_at);
                }
                if let Some(stamp) = self.disk.cohorts.get_stamp(replica.record.cohort) {
                    let credit = self.disk.writes.grant_credit(id);
                    let reply = ReplicaReply::Ack { version, indexes, stamp, credit };
                    context.send(address.epoch, Message::FromReplica(address, reply));
                }
            }
            AfterSync::Promise { to, message, .. } => {
                replica.lease.finish_promise(context, replica.record.promised);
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
        let (owner, result) = match self.disk.reads.finish_query(token, context.now) {
            Some(QueryOwner::Clone(read)) => match read.advance(context, &mut self.disk, result) {
                Some((owner, result)) => (Some(owner), result),
                None => return,
            },
            owner => (owner, result),
        };
        if !matches!(owner, Some(QueryOwner::Peer { scan_bytes: None, .. })) {
            self.wake_background();
        }
        match owner {
            Some(QueryOwner::Peer { node, address, token, is_complete, scan_bytes, snapshots }) => {
                self.needs_admission |= scan_bytes.is_some();
                let replica =
                    self.replicas.get_mut(&address.replica).filter(|replica| replica.is_intact());
                let (Some(replica), Ok(result)) = (replica, result) else { return };
                replica.record_source_defects(&mut self.disk);
                if let QueryResult::Blocks(runs) = &result {
                    // The controller's repair may fail, and its successor must learn of them too.
                    replica.record_repairs(&mut self.disk, 0..0, runs);
                }
                if let QueryResult::Changes { runs, .. } = &result {
                    replica.report_corrupt_blocks(context, runs, BlockRun::is_corrupt);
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
                let snapshot_sequence = match scan_bytes {
                    Some(_) => replica.find_result_sequence(snapshots),
                    None => replica.find_read_sequence(address.epoch, snapshots),
                };
                let reply =
                    ReplicaReply::QueryResult { token, is_complete, result, snapshot_sequence };
                context.send(node, Message::FromReplica(address, reply));
            }
            Some(QueryOwner::Repair { node, address, token, config, tail_runs }) => {
                let replica = self.replicas.get(&address.replica);
                let (Some(replica), Ok(QueryResult::Blocks(mut runs))) = (replica, result) else {
                    return;
                };
                replica.mask_diverged_runs(&config, &mut runs);
                let result = QueryResult::Blocks(overlay_runs(&runs, &tail_runs));
                let reply = ReplicaReply::QueryResult {
                    token,
                    is_complete: false,
                    result,
                    snapshot_sequence: None,
                };
                context.send(node, Message::FromReplica(address, reply));
            }
            Some(QueryOwner::Comparison(query)) => {
                if let Ok(QueryResult::Changes { runs, next_block }) = result {
                    query.send_reply(context, &self.disk, &self.replicas, &runs, next_block);
                }
            }
            Some(QueryOwner::Scrubber) => {
                self.scrubber.finish_query(context, &mut self.disk, &mut self.replicas, result)
            }
            Some(QueryOwner::Confirmer) => {
                self.confirmer.finish_query(context, &mut self.disk, &mut self.replicas, result)
            }
            Some(QueryOwner::Image(key)) => {
                let Self { image_worker, disk, throttle, .. } = self;
                image_worker.finish_query(context, disk, throttle, key, result)
            }
            Some(QueryOwner::Importer) => {
                let Self { importer, disk, replicas, throttle, .. } = self;
                importer.finish_query(context, disk, replicas, throttle, result)
            }
            Some(QueryOwner::Clone(_)) | None => {}
        }
    }
}
