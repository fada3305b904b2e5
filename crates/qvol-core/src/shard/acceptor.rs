//! One replica: it accepts or rejects requests by epoch.

use std::{ops::Range, sync::Arc, time::Duration};

use super::{
    context::Context,
    disk::{AfterSync, Disk, QueryOwner},
    leases::LeaseState,
    queues::serial_writes::SerialWrites,
    records::{ReplicaRecord, save_record},
    repair::import::ReplicaImport,
    repair::resync::{Resync, ResyncHistory},
    repair::retention::RepairState,
    rollback::{deletions::MissedDeletion, doubt::Doubt},
    snapshots::SentUsage,
};
use crate::{
    BlockContent, BlockRun, Credit, Endpoint, Entry, Epoch, Lease, Location, LogIndex,
    MAX_ENTRY_BLOCKS, Message, NodeId, Progress, Promise, Query, REPLICA_COUNT, RecordKey,
    ReplicaAddress, ReplicaCondition, ReplicaId, ReplicaReply, ReplicaReport, ReplicaRequest,
    Storage, VolumeConfig, Weight, incident::check_invariant, is_valid_range,
};

/// A promise with more data is repeated only once it is known to be lost.
const MAX_REPEATED_TAIL_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, Hash)]
pub(super) struct Replica {
    pub id: ReplicaId,
    pub record: ReplicaRecord,
    pub lease: LeaseState,
    pub doubt: Doubt,
    pub missed_deletion: Option<MissedDeletion>,
    pub durable_complete_index: LogIndex,
    /// See [`crate::ReplicaVersion::refusal_count`].
    pub refusal_count: u64,
    pub resync: Option<Resync>,
    pub resync_history: ResyncHistory,
    pub repair: RepairState,
    pub import: ReplicaImport,
    pub sent_usage: SentUsage,
    /// How often this process has sent the current promise with a large tail.
    large_promise_count: u32,
    reported_commit_index: LogIndex,
    /// Tail entries whose data the start could not read or confirm. A copy that arrives replaces one.
    unreadable_indexes: Vec<LogIndex>,
    /// Entries accepted in this poll. They share one sync and one acknowledgement.
    unacknowledged: Vec<Range<LogIndex>>,
    serial_writes: SerialWrites,
}

impl Replica {
    pub fn new(id: ReplicaId, record: ReplicaRecord, now: Duration) -> Self {
        Self {
            id,
            record,
            lease: LeaseState::new(now),
            doubt: Doubt::for_created_replica(),
            missed_deletion: None,
            durable_complete_index: 0,
            refusal_count: 0,
            resync: None,
            resync_history: ResyncHistory::default(),
            repair: RepairState::default(),
            import: ReplicaImport::default(),
            sent_usage: SentUsage::default(),
            large_promise_count: 0,
            reported_commit_index: 0,
            unreadable_indexes: Vec::new(),
            unacknowledged: Vec::new(),
            serial_writes: SerialWrites::default(),
        }
    }

    pub fn save(&self, disk: &mut Disk<impl Storage>) {
        disk.record_change_count += 1;
        save_record(&mut disk.storage, RecordKey::Replica(self.id), &self.record);
    }

    pub fn is_intact(&self) -> bool {
        self.record.condition == ReplicaCondition::Intact
    }

    /// Whether the replica is intact, or the operator can still declare it so.
    pub fn may_vote_again(&self) -> bool {
        self.is_intact() || self.record.condition == ReplicaCondition::Copied
    }

    /// Returns the replica's own host if its disk was copied or moved here. No request names it here,
    /// and it stays as it is, so that a wrong host name or a swapped disk can be put right.
    pub fn get_foreign_node(&self, context: &Context) -> Option<NodeId> {
        let mut members = self.record.config.as_ref()?.get_members();
        members
            .find(|member| member.replica == self.id && member.node != context.id)
            .map(|member| member.node)
    }

    /// Whether the replica neither votes nor starts a candidacy, in favor of a controller that it hears.
    /// That one may wait for this slow disk without having measured it, and a successor would only
    /// wait for it again.
    pub fn is_deferring_votes(&self, context: &Context, disk: &Disk<impl Storage>) -> bool {
        disk.is_slow(context) && self.lease.is_within_slow_disk_delay(context)
    }

    pub fn has_controller(&self, now: Duration) -> bool {
        self.is_intact() && self.lease.has_controller(now)
    }

    pub fn get_weight(&self) -> Weight {
        self.record.config.as_ref().map(|config| config.limits.weight).unwrap_or_default()
    }

    pub fn get_address(&self) -> ReplicaAddress {
        ReplicaAddress { volume: self.record.volume, replica: self.id, epoch: self.record.promised }
    }

    /// Ends the replica's votes and answers.
    pub fn set_condition(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        condition: ReplicaCondition,
    ) {
        // `Diverged` overrides every other condition, because it keeps the data.
        let may_change = self.may_vote_again() || condition == ReplicaCondition::Diverged;
        if !may_change || self.record.condition == condition {
            return;
        }
        let volume = self.record.config.as_ref().map(|config| config.name.as_str());
        tracing::error!(volume, replica = %self.id, ?condition, "the replica stops voting");
        context.counters.replicas_lost += 1;
        context.needs_update = true;
        self.record.condition = condition;
        self.resync = None;
        self.unacknowledged.clear();
        self.save(disk);
        disk.storage.request_sync();
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        from: Endpoint,
        address: ReplicaAddress,
        request: ReplicaRequest,
    ) -> Option<ReplicaReply> {
        // After a rollback, the stored config has lost the fields that this release does not know.
        if self.record.config.as_ref().is_some_and(|it| !context.settings.supports_config(it)) {
            return None;
        }
        let (epoch, promised) = (address.epoch, self.record.promised);
        if let ReplicaRequest::Lease(lease) = &request {
            if !self.lease.accept_lease(epoch, lease.sent_at, context.now) {
                return None;
            }
            self.lease.record_arrival(context, from, epoch, lease);
        }
        if let Some(config) = &self.record.config {
            if let ReplicaRequest::PreVote { handover_from, .. } = request {
                let is_free = !self.lease.is_held(context.now) || handover_from == Some(promised);
                let is_granted = is_free && !self.is_deferring_votes(context, disk);
                return Some(ReplicaReply::PreVote {
                    is_granted,
                    promised,
                    config: config.clone(),
                });
            }
            if epoch < promised && !matches!(request, ReplicaRequest::ReadRetained { .. }) {
                let is_entry = matches!(request, ReplicaRequest::Append { .. });
                context.counters.stale_entries_rejected += u64::from(is_entry);
                return Some(ReplicaReply::Refused { promised, config: config.clone() });
            }
        }
        let is_adopted = self.record.config.as_ref().is_some_and(|own| own.version.epoch == epoch);
        if is_adopted && matches!(request, ReplicaRequest::Lease(_)) {
            self.lease.record_contact(context, promised);
        }
        match request {
            // A pending replica has no vote.
            ReplicaRequest::PreVote { .. } => {}
            // The replica set handles these.
            ReplicaRequest::Verify
            | ReplicaRequest::ReleaseSpace { .. }
            | ReplicaRequest::AskImportTurn => {}
            ReplicaRequest::Prepare => self.handle_prepare(context, disk, from, address),
            ReplicaRequest::RepeatPromise { sent_count } => {
                if (epoch, sent_count) == (promised, self.large_promise_count)
                    && let Some(message) = self.build_promise(context, disk, address)
                {
                    disk.run_after_vote(
                        context,
                        self.record.cohort,
                        AfterSync::Send { to: from, message },
                    );
                }
            }
            // The controller does without this replica, and replaces it if it has a majority.
            ReplicaRequest::Configure(config) if self.is_diverged_from(disk, &config) => {
                self.doubt.record_contradiction(config.version.epoch);
                return Some(ReplicaReply::Lost);
            }
            ReplicaRequest::Configure(config) => {
                self.handle_config(context, disk, address, config);
                // Ahead of the acknowledgement, or the new controller would append entries that
                // this disk refuses, and force another takeover.
                let is_full = disk.storage.get_space().is_full;
                return is_full.then(|| ReplicaReply::Report(self.build_report(context, disk)));
            }
            ReplicaRequest::ReadRetained { token, blocks, version, .. } => {
                let commit_index = self.get_retention()?.commit_index;
                let query = self.build_layer_query(disk, blocks, version);
                self.start_query(context, disk, (from, address), token, commit_index, query);
            }
            // `NeedsConfig` would tell the controller that the replica is intact again.
            _ if !is_adopted && self.doubt.is_contradicted_by(epoch) => {
                return Some(ReplicaReply::Lost);
            }
            _ if !is_adopted => return Some(ReplicaReply::NeedsConfig),
            ReplicaRequest::Lease(lease) => return self.handle_lease(context, disk, *lease),
            _ if request.get_snapshot_sequence() > self.get_snapshot_sequence() => {
                return Some(match request {
                    ReplicaRequest::Scan { token, .. } => ReplicaReply::ScanRefused { token },
                    _ => ReplicaReply::NeedsConfig,
                });
            }
            ReplicaRequest::Append { entry, commit_index, is_space_short, .. } => {
                return self.handle_append(context, disk, entry, commit_index, is_space_short);
            }
            ReplicaRequest::Confirm { round } => return Some(ReplicaReply::Confirmed { round }),
            ReplicaRequest::Query { token, commit_index, query, .. }
            | ReplicaRequest::Scan { token, commit_index, query, .. } => {
                self.start_query(context, disk, (from, address), token, commit_index, query);
            }
            ReplicaRequest::CheckDiscard { token, blocks } => {
                // Without a reply, the controller retransmits the request.
                let is_accepted = crate::is_valid_range(&blocks)
                    && disk.storage.accepts_discard(self.id, blocks)?;
                return Some(ReplicaReply::DiscardChecked { token, is_accepted });
            }
            ReplicaRequest::ListVersions { token, blocks } => {
                self.start_version_query(context, disk, from, address, token, blocks);
            }
            ReplicaRequest::Repair { runs, snapshot_sequence } => {
                let block_count: u64 = runs.iter().map(|run| run.block_count).sum();
                if snapshot_sequence != self.get_snapshot_sequence()
                    || !runs.iter().all(BlockRun::is_well_formed)
                {
                    return None;
                }
                self.record_unconfirmed_blocks(disk, &runs);
                if disk.storage.repair_blocks(self.id, runs).is_ok() {
                    context.counters.blocks_repaired += block_count;
                    disk.storage.request_sync();
                }
            }
        }
        None
    }

    pub fn has_unacknowledged_entries(&self) -> bool {
        !self.unacknowledged.is_empty()
    }

    /// Queues the acknowledgement of the entries accepted since the last call.
    pub fn flush_acks(&mut self, context: &Context, disk: &mut Disk<impl Storage>) {
        if self.has_unacknowledged_entries() {
            self.queue_ack(context, disk);
        }
    }

    fn queue_ack(&mut self, context: &Context, disk: &mut Disk<impl Storage>) {
        let Some(config) = &self.record.config else { return };
        let indexes = std::mem::take(&mut self.unacknowledged);
        let address = self.get_address();
        let action = AfterSync::Ack { address, version: config.version, indexes };
        disk.run_after_vote(context, self.record.cohort, action);
    }

    fn raise_promise(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        epoch: Epoch,
    ) {
        // The accepted entries belong to the old epoch, and must be acknowledged under it.
        self.flush_acks(context, disk);
        disk.writes.release_replica(self.id);
        context.needs_update = true;
        self.record.promised = epoch;
        (self.resync, self.large_promise_count) = (None, 0);
        self.lease.start_epoch(context, epoch);
        self.reset_rechecks();
    }

    fn handle_prepare(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        from: Endpoint,
        address: ReplicaAddress,
    ) {
        if self.record.config.is_none() {
            return;
        }
        let is_fresh = address.epoch > self.record.promised;
        if is_fresh {
            self.raise_promise(context, disk, address.epoch);
            self.save(disk);
        } else if self.lease.is_promise_pending() {
            return;
        }
        let message = match self.large_promise_count {
            0 => self.build_promise(context, disk, address),
            sent_count => {
                self.lease.record_promise_in_transit(context, address.epoch);
                Some(Message::FromReplica(address, ReplicaReply::PromiseSent { sent_count }))
            }
        };
        let Some(message) = message else { return };
        // Only a fresh promise gets a grace period, so a stuck candidate cannot block the others.
        if is_fresh {
            let action = AfterSync::Promise { replica: self.id, to: from, message };
            self.lease.set_promise_pending(disk.run_after_vote(
                context,
                self.record.cohort,
                action,
            ));
        } else {
            disk.run_after_vote(context, self.record.cohort, AfterSync::Send { to: from, message });
        }
    }

    fn build_promise(
        &mut self,
        context: &Context,
        disk: &Disk<impl Storage>,
        address: ReplicaAddress,
    ) -> Option<Message> {
        let config = self.record.config.clone()?;
        let (commit_index, complete_index) = disk.get_indexes(self.id);
        let witnessed = config
            .get_members()
            .flat_map(|member| {
                let stamps = disk.witnesses.get(member.node).iter();
                stamps.filter(move |it| it.slot == member.slot).map(move |it| (member.node, *it))
            })
            .collect();
        let promise = Promise {
            config,
            commit_index,
            complete_index,
            applied_indexes: (disk.storage.get_progress(self.id).into_iter())
                .flat_map(|progress| progress.applied.iter().cloned())
                .collect(),
            tail: disk.storage.get_tail(self.id),
            cohort_history: (disk.record.history)
                .build_cohort_history(self.record.cohort, self.record.first_boot_number),
            witnessed,
            elapsed_times: (self.lease.get_elapsed_times(context))
                .or_else(|| self.doubt.build_elapsed_times(context.now)),
            needs_all_voters: self.doubt.needs_all_voters(context),
        };
        let message = Message::FromReplica(address, ReplicaReply::Promise(Box::new(promise)));
        if message.estimate_bytes() > MAX_REPEATED_TAIL_BYTES {
            self.large_promise_count = self.large_promise_count.wrapping_add(1);
        }
        Some(message)
    }

    pub fn handle_config(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        address: ReplicaAddress,
        config: Arc<VolumeConfig>,
    ) {
        if config.version.epoch != address.epoch
            || config.volume != address.volume
            || !context.settings.supports_config(&config)
        {
            return;
        }
        let version = config.version;
        let is_unique =
            self.record.config.as_ref().is_none_or(|own| own.version != version || *own == config);
        if !check_invariant!(
            context,
            config.volume,
            is_unique,
            "two configs have the version {version:?}"
        ) {
            return;
        }
        if self.record.config.as_ref().is_none_or(|own| own.version < config.version) {
            if address.epoch > self.record.promised {
                self.raise_promise(context, disk, address.epoch);
            }
            self.adopt_config(context, disk, config);
        }
        self.queue_ack(context, disk);
    }

    pub fn adopt_config(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        config: Arc<VolumeConfig>,
    ) {
        let (version, promised) = (config.version, self.record.promised);
        let old_version = self.record.config.as_ref().map(|own| own.version);
        if !check_invariant!(
            context,
            config.volume,
            old_version < Some(version) && version.epoch <= promised,
            "the config {version:?} would follow {old_version:?} under the promise {promised:?}"
        ) || !check_invariant!(
            context,
            config.volume,
            config.snapshots.build_layers().keeps_live_versions(),
            "the config {version:?} would let a reverted version replace a live one"
        ) {
            return;
        }
        context.needs_update = true;
        if self.has_missed_rollback(disk, &config) {
            self.doubt.request_comparison();
        }
        if self.missed_deletion.take().is_some() {
            // The gateway's route says that the volume is deleted, until it learns a higher version.
            let location =
                Location { config: config.clone(), is_committed: false, has_controller: false };
            context.send(context.id, Message::Location(location));
        }
        self.record.set_config(config);
        self.doubt.clear_contradiction();
        self.save(disk);
        self.restore_invariants(context, disk);
    }

    /// Derives what follows from the config. Also run at start, since a crash may have come between
    /// saving the config and dropping the entries that it invalidates.
    pub fn restore_invariants(&mut self, context: &mut Context, disk: &mut Disk<impl Storage>) {
        let Some(config) = self.record.config.clone() else { return };
        self.unreadable_indexes.clear();
        self.apply_layers(disk);
        self.complete_recovery(disk);
        for entry in disk.storage.get_tail(self.id) {
            if config.find_epoch(entry.index) != Some(entry.epoch) {
                disk.storage.drop_entry(self.id, entry.index);
            } else if !entry.operation.is_well_formed() {
                // If it is committed already, no copy arrives, and its blocks need a repair.
                self.unreadable_indexes.push(entry.index);
                let run = BlockRun { content: BlockContent::Corrupt, ..entry.into() };
                self.record_corrupt_blocks(disk, &[run]);
            } else if entry.operation.is_unconfirmed() {
                self.unreadable_indexes.push(entry.index);
                self.doubt.request_comparison();
            }
        }
        // The second voter's copy has read every page of a recovery's source. A page that stays
        // defective would put the source in doubt, and only two other voters can replace it.
        if config.voters.len() >= if self.record.is_damaged_source { REPLICA_COUNT } else { 2 } {
            disk.storage.end_salvage(self.id);
        }
        // The controller removes an archive once this config is acknowledged.
        for archive in &config.epoch_archives {
            disk.storage.commit_entries(self.id, archive.get_last_index());
        }
        self.lease.set_rank(context, &config, self.id);
    }

    pub fn holds_entry(&self, disk: &Disk<impl Storage>, entry: &Entry) -> bool {
        disk.storage.get_progress(self.id).is_some_and(|progress| {
            entry.index <= progress.commit_index && progress.applied.contains(&entry.index)
        }) || (disk.storage.get_tail_epoch(self.id, entry.index) == Some(entry.epoch)
            && !self.unreadable_indexes.contains(&entry.index))
    }

    fn handle_append(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        entry: Entry,
        commit_index: LogIndex,
        is_space_short: bool,
    ) -> Option<ReplicaReply> {
        let index = entry.index;
        let VolumeConfig { version, epoch_history: history, snapshots, .. } =
            &**self.record.config.as_ref()?;
        if !history.is_valid(entry.epoch, index) || !entry.operation.is_well_formed() {
            return None;
        }
        let (epoch, promised) = (entry.epoch, self.record.promised);
        let stored_epoch = disk.storage.get_tail_epoch(self.id, index);
        if !check_invariant!(
            context,
            self.record.volume,
            version.epoch == promised && epoch <= promised,
            "entry {index} of {epoch:?} would be stored under the config {version:?} and the promise {promised:?}"
        ) || !check_invariant!(
            context,
            self.record.volume,
            stored_epoch.is_none_or(|stored| stored == epoch),
            "index {index} has valid entries of {stored_epoch:?} and of {epoch:?}"
        ) {
            return None;
        }
        let is_full = entry.operation.get_payload_bytes() > 0 && disk.storage.get_space().is_full;
        if !self.holds_entry(disk, &entry) {
            if is_full {
                // The room for an entry depends on whether it is committed, or is the next to be.
                disk.storage.commit_entries(self.id, commit_index);
            }
            // A refusal would only cost a takeover, which recovers the entry.
            let is_needed_discard = is_space_short && entry.operation.get_payload_bytes() == 0;
            let is_unchecked = snapshots.is_unchecked_entry(epoch, index);
            let result = if epoch == promised && !is_needed_discard && !is_unchecked {
                disk.storage.append_entry(self.id, entry)
            } else {
                disk.storage.append_recovered_entry(self.id, entry)
            };
            if result.is_err() {
                // A shorter tail may make room for the entry's next attempt.
                disk.storage.commit_entries(self.id, commit_index);
                let report = self.build_report(context, disk);
                let report = ReplicaReport {
                    is_stalled: true,
                    is_progressing: false,
                    queued_index: 0,
                    ..report
                };
                return Some(ReplicaReply::Report(report));
            }
            self.unreadable_indexes.retain(|other| *other != index);
            context.counters.entries_stored += 1;
            let is_alone = commit_index.checked_add(1) == Some(index);
            if let Some(deadline) = self.serial_writes.record_write(context.now, is_alone) {
                context.poll_until = deadline;
            }
        }
        disk.storage.commit_entries(self.id, commit_index);
        match self.unacknowledged.last_mut() {
            Some(indexes) if indexes.end == index => indexes.end += 1,
            _ => self.unacknowledged.push(index..index + 1),
        }
        // Ahead of the acknowledgement, whose credit the controller would use for more new data.
        (is_full && !is_space_short).then(|| ReplicaReply::Report(self.build_report(context, disk)))
    }

    fn handle_lease(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        lease: Lease,
    ) -> Option<ReplicaReply> {
        if lease.has_progress {
            context.needs_update |= !self.has_controller(context.now);
            self.doubt.clear_contradiction();
            self.lease.record_progress(context, self.record.promised, &lease);
        } else if lease.is_recovering {
            self.lease.renew_grace_period(context, self.record.promised);
        }
        // The lease has overtaken a config, and its commit index may be past a new cut.
        if lease.snapshot_sequence > self.get_snapshot_sequence() {
            return Some(ReplicaReply::Report(self.build_report(context, disk)));
        }
        // The controller no longer waits for these.
        disk.writes.drop_entries(self.id, lease.commit_index);
        disk.storage.commit_entries(self.id, lease.commit_index);
        let (commit_index, complete_index) = disk.get_indexes(self.id);
        let min_index = lease.commit_index.max(complete_index).max(self.reported_commit_index);
        if !check_invariant!(
            context,
            self.record.volume,
            commit_index >= min_index,
            "the commit index has fallen from {min_index} to {commit_index}"
        ) {
            return None;
        }
        self.reported_commit_index = commit_index;
        if lease.has_progress
            && complete_index >= lease.commit_index
            && self.doubt.record_completeness(self.record.promised)
        {
            self.record.continued_boot_number = disk.record.history.get_boot_number();
            self.save(disk);
        }
        self.follow_resync_order(context, disk, lease);
        let report = self.build_report(context, disk);
        if complete_index == commit_index {
            self.report_snapshot_usage(context, disk);
        }
        let is_joint = self.record.config.as_ref().is_some_and(|config| config.is_joint());
        if (is_joint || self.durable_complete_index < self.get_last_released_index())
            && report.complete_index > self.durable_complete_index
        {
            let index = report.complete_index;
            disk.run_after_vote(
                context,
                self.record.cohort,
                AfterSync::MarkDurablyComplete { replica: self.id, index },
            );
        }
        Some(ReplicaReply::Report(report))
    }

    pub fn build_report(&self, context: &Context, disk: &mut Disk<impl Storage>) -> ReplicaReport {
        let (commit_index, complete_index) = disk.get_indexes(self.id);
        ReplicaReport {
            commit_index,
            complete_index,
            durable_complete_index: self.durable_complete_index,
            allocated_bytes: disk.storage.get_allocated_bytes(self.id),
            is_full: self.is_out_of_space(disk),
            accepts_overwrites: disk.storage.accepts_overwrites(),
            // A stalled member is skipped, which counts towards `replace_delay` even if it is idle.
            is_stalled: disk.is_stalled(context) || disk.is_hung(context),
            is_progressing: disk.is_progressing(context) && !disk.is_hung(context),
            queued_index: disk.find_queued_index(context, self.id).unwrap_or(0),
            credit: Credit {
                queue_time: disk.writes.get_queue_time(context.now),
                ..disk.writes.grant_credit(self.id)
            },
            has_corrupt_blocks: self.has_corrupt_blocks(disk),
            rollback_count: self.record.rollback_count,
            resync_chunk_count: self.resync_history.chunk_count,
            is_importing: self.record.needs_import_comparison
                || !self.record.unconfirmed_blocks.is_empty()
                || disk.storage.get_import_progress(self.id).is_some(),
            lacks_image: self.lacks_image(disk),
            purged_sequence: self.get_purged_sequence(disk),
            discard_credit: disk.storage.get_discard_credit(self.id),
            is_resync_stalled: self.resync_history.is_stalled(),
            gap_length: disk.storage.get_progress(self.id).map_or(0, |progress| {
                let committed = 1..progress.commit_index + 1;
                progress.applied.gaps(&committed).next().map_or(0, |gap| gap.end - gap.start)
            }),
            gaps: disk.storage.get_progress(self.id).map(Progress::list_gaps).unwrap_or_default(),
        }
    }

    fn start_query(
        &self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        (node, address): (Endpoint, ReplicaAddress),
        token: u64,
        commit_index: LogIndex,
        query: Query,
    ) {
        let blocks = &query.get_blocks();
        if !is_valid_range(blocks)
            || (query.is_block_read() && blocks.end - blocks.start > MAX_ENTRY_BLOCKS)
        {
            return;
        }
        disk.storage.commit_entries(self.id, commit_index);
        let is_complete = disk.get_indexes(self.id).1 >= commit_index;
        let scan_bytes =
            if let Query::Changes { max_bytes, .. } = query { Some(max_bytes) } else { None };
        let snapshots = self.get_snapshot_state_version();
        let owner = QueryOwner::Peer { node, address, token, is_complete, scan_bytes, snapshots };
        self.start_read(context, disk, query, owner);
    }

    /// Asks the controller to repair those of `runs` for which `needs_repair` holds.
    pub fn report_corrupt_blocks(
        &self,
        context: &mut Context,
        runs: &[BlockRun],
        needs_repair: fn(&BlockRun) -> bool,
    ) {
        let address = self.get_address();
        for run in runs.iter().filter(|run| needs_repair(run)) {
            let reply = ReplicaReply::Corrupt { blocks: run.get_blocks(), version: run.version };
            context.send(address.epoch, Message::FromReplica(address, reply));
        }
    }
}
