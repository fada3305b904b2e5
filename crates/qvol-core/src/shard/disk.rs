//! The storage that a host's replicas share, with the replies that wait for it.

use std::{
    collections::{VecDeque, hash_map::Entry},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use rustc_hash::FxHashMap;

use super::{
    clones::CloneRead,
    context::Context,
    images::Images,
    queues::read_queue::ReadQueue,
    queues::write_queue::WriteQueue,
    records::{NODE_RECORD_VERSION, NodeRecord, save_record},
    repair::scrub::VersionQuery,
    rollback::{cohorts::Cohorts, witnesses::Witnesses},
};
use crate::{
    BlockRun, CohortId, ConfigVersion, DiskMarker, Endpoint, LogIndex, Message, Query, RecordKey,
    ReplicaAddress, ReplicaId, ResyncLimits, ResyncOverride, Storage, VolumeConfig, WalIdentity,
    WalPosition, Weight, protocol::snapshots::SnapshotStateVersion, timing::from_millis,
};

/// Beyond this, a request goes unanswered, and its sender retries or asks another replica.
const MAX_SYNC_WAITERS: usize = 1 << 16;
/// A disk that has not finished a sync for this long gets no resync, and only the entries that a
/// quorum needs.
const STALL_TIMEOUT: Duration = from_millis(500);
/// A disk that makes nothing durable for this many failure timeouts counts as hung, and not as slow.
const HUNG_TIMEOUT_FACTOR: u32 = 5;
/// How long a slow disk stays idle after a step of a takeover. The next step then joins the next sync,
/// instead of arriving just after its start and waiting for two. See `journal/stalls.md`.
const NEXT_STEP_WAIT: Duration = from_millis(50);

/// What to do once every earlier mutation is durable.
#[derive(Clone, Debug, Hash)]
pub(super) enum AfterSync {
    Ack {
        address: ReplicaAddress,
        version: ConfigVersion,
        indexes: Vec<Range<LogIndex>>,
    },
    /// Sends a promise, and starts its grace period.
    Promise {
        replica: ReplicaId,
        to: Endpoint,
        message: Message,
    },
    MarkDurablyComplete {
        replica: ReplicaId,
        index: LogIndex,
    },
    Send {
        to: Endpoint,
        message: Message,
    },
    /// Only lets the marker advance.
    Publish,
}

impl AfterSync {
    /// Returns the last entry that an acknowledgement names.
    fn get_last_entry(&self) -> Option<(ReplicaId, LogIndex)> {
        let Self::Ack { address, indexes, .. } = self else { return None };
        Some((address.replica, indexes.last()?.end - 1))
    }
}

#[derive(Clone, Debug, Hash)]
struct SyncWaiter {
    position: WalPosition,
    started_at: Duration,
    voter: Option<CohortId>,
    action: AfterSync,
}

#[derive(Clone, Debug, Hash)]
pub(super) enum QueryOwner {
    /// `scan_bytes` is the size limit of a resync's chunk, and `None` for a read.
    Peer {
        node: Endpoint,
        address: ReplicaAddress,
        token: u64,
        is_complete: bool,
        scan_bytes: Option<u32>,
        /// At the start of the query.
        snapshots: SnapshotStateVersion,
    },
    /// A controller reads a replica in doubt, as the last source for corrupt blocks.
    Repair {
        node: Endpoint,
        address: ReplicaAddress,
        token: u64,
        config: Arc<VolumeConfig>,
        tail_runs: Vec<BlockRun>,
    },
    /// Another replica's scrubber compares its versions.
    Comparison(VersionQuery),
    Clone(Box<CloneRead>),
    Scrubber,
    Confirmer,
    Importer,
    /// The number tells the queries of images apart.
    Image(u64),
}

#[derive(Clone, Debug)]
pub(super) struct Disk<S> {
    pub storage: S,
    pub record: NodeRecord,
    /// Enters `record` once the first marker is durable, so that a crash until then causes no doubt.
    pub first_wal_identity: Option<WalIdentity>,
    pub witnesses: Witnesses,
    pub cohorts: Cohorts,
    pub images: Images,
    /// Covers what the evidence of a rollback has changed.
    pub verdict_position: WalPosition,
    /// Rises when a replica's record is saved or deleted. What is derived from all records lasts until then.
    pub record_change_count: u64,
    pub writes: WriteQueue,
    pub reads: ReadQueue<QueryOwner>,
    is_start_durable: bool,
    sync_waiters: VecDeque<SyncWaiter>,
    /// For each replica whose entries are among those: the number of such waiters, and the last entry.
    queued_indexes: FxHashMap<ReplicaId, (usize, LogIndex)>,
    /// The position of the last witness record or probe that is not durable, and since when one has waited.
    watched_sync: Option<(WalPosition, Duration)>,
    pub has_failed_probe: bool,
    pub is_pinned: bool,
    /// The storage's durable position, and when it last advanced.
    last_progress: (WalPosition, Duration),
    slow_until: Duration,
    /// No I/O starts before this time.
    pub resume_at: Option<Duration>,
}

impl<S: Storage> Disk<S> {
    pub fn new(storage: S, record: NodeRecord, witnesses: Witnesses) -> Self {
        Self {
            storage,
            record,
            first_wal_identity: None,
            witnesses,
            cohorts: Cohorts::default(),
            images: Images::default(),
            verdict_position: 0,
            record_change_count: 0,
            writes: WriteQueue::default(),
            reads: ReadQueue::default(),
            is_start_durable: false,
            sync_waiters: VecDeque::new(),
            queued_indexes: FxHashMap::default(),
            watched_sync: None,
            has_failed_probe: false,
            is_pinned: false,
            last_progress: Default::default(),
            slow_until: Duration::ZERO,
            resume_at: None,
        }
    }

    pub fn save_node_record(&mut self) {
        self.record.format_version = Some(NODE_RECORD_VERSION);
        self.record.cohorts = Some(self.cohorts.to_stored());
        save_record(&mut self.storage, RecordKey::Node, &self.record);
    }

    pub fn save_witnesses(&mut self, now: Duration) {
        for (node, stamps) in self.witnesses.take_changes() {
            save_record(&mut self.storage, RecordKey::Witness(node), &stamps);
            self.request_watched_sync(now);
        }
    }

    /// Requests a sync that no reply waits for. The disk counts as hung if it does not finish.
    pub fn request_watched_sync(&mut self, now: Duration) {
        let started_at = self.watched_sync.map_or(now, |(_, started_at)| started_at);
        self.watched_sync = Some((self.storage.request_sync(), started_at));
    }

    pub fn get_resync_limits(&self, context: &Context) -> ResyncLimits {
        self.record.resync_limits.unwrap_or(context.settings.resync)
    }

    pub fn get_resync_override(&self) -> ResyncOverride {
        ResyncOverride {
            version: self.record.resync_limits_version,
            limits: self.record.resync_limits,
        }
    }

    pub fn merge_resync_override(&mut self, other: ResyncOverride) {
        let is_valid = other.limits.is_none_or(|limits| limits.validate().is_ok());
        if is_valid && other.is_newer_than(&self.get_resync_override()) {
            self.record.resync_limits_version = other.version;
            self.record.resync_limits = other.limits;
            self.save_node_record();
            self.storage.request_sync();
        }
    }

    pub fn get_marker(&self) -> Option<&DiskMarker> {
        self.is_start_durable.then(|| self.cohorts.get_marker())
    }

    /// Returns false, and drops `action`, if too many are waiting.
    pub fn run_after_sync(&mut self, context: &Context, action: AfterSync) -> bool {
        self.push_waiter(context, None, action)
    }

    /// As [`Self::run_after_sync`], for a state of a member of `cohort` that a quorum may rely on.
    pub fn run_after_vote(
        &mut self,
        context: &Context,
        cohort: CohortId,
        action: AfterSync,
    ) -> bool {
        self.prepare_vote(cohort);
        self.push_waiter(context, Some(cohort), action)
    }

    fn push_waiter(
        &mut self,
        context: &Context,
        voter: Option<CohortId>,
        action: AfterSync,
    ) -> bool {
        let (position, started_at) = (self.storage.request_sync(), context.now);
        let has_room = self.sync_waiters.len() < MAX_SYNC_WAITERS;
        if has_room {
            if let Some((replica, index)) = action.get_last_entry() {
                let (count, last_index) = self.queued_indexes.entry(replica).or_default();
                (*count, *last_index) = (*count + 1, index);
            }
            self.sync_waiters.push_back(SyncWaiter { position, started_at, voter, action });
        }
        has_room
    }

    /// Returns the next action whose sync has finished, with the time at which it was requested.
    pub fn pop_synced(&mut self, context: &Context) -> Option<(AfterSync, Duration)> {
        let durable_position = self.storage.get_durable_position();
        if durable_position != self.last_progress.0 {
            self.last_progress = (durable_position, context.now);
        }
        self.watched_sync.take_if(|(position, _)| *position <= durable_position);
        let waiter =
            self.sync_waiters.pop_front_if(|waiter| waiter.position <= durable_position)?;
        self.is_start_durable = true;
        if let Some((replica, _)) = waiter.action.get_last_entry()
            && let Entry::Occupied(mut entry) = self.queued_indexes.entry(replica)
        {
            entry.get_mut().0 -= 1;
            if entry.get().0 == 0 {
                entry.remove();
            }
        }
        if let Some(cohort) = waiter.voter {
            self.finish_vote(cohort, waiter.position);
        }
        if context.get_elapsed(waiter.started_at) > STALL_TIMEOUT {
            self.slow_until = context.now + context.settings.failure_timeout;
        }
        Some((waiter.action, waiter.started_at))
    }

    /// Follows a durable promise or config that was requested at `started_at`.
    pub fn wait_for_next_step(&mut self, context: &Context, started_at: Duration) {
        if context.get_elapsed(started_at) > STALL_TIMEOUT {
            self.resume_at.get_or_insert(context.now + NEXT_STEP_WAIT);
        }
    }

    pub fn submit_io(&mut self, context: &Context) {
        self.resume_at.take_if(|resume_at| *resume_at <= context.now);
        if self.resume_at.is_none() {
            self.storage.submit();
        }
    }

    pub fn is_stalled(&self, context: &Context) -> bool {
        let waiter = self.sync_waiters.front();
        waiter.is_some_and(|waiter| context.get_elapsed(waiter.started_at) > STALL_TIMEOUT)
    }

    /// The thread need not block for that, because its I/O is asynchronous.
    pub fn is_hung(&self, context: &Context) -> bool {
        self.lacks_progress(context, context.settings.failure_timeout * HUNG_TIMEOUT_FACTOR)
    }

    /// Whether a sync waits, and nothing has become durable for `timeout`.
    fn lacks_progress(&self, context: &Context, timeout: Duration) -> bool {
        let waiter = self.sync_waiters.front().map(|waiter| (waiter.position, waiter.started_at));
        waiter.into_iter().chain(self.watched_sync).any(|(_, started_at)| {
            context.get_elapsed(started_at.max(self.last_progress.1)) > timeout
        })
    }

    /// Returns [`crate::ReplicaReport::queued_index`].
    pub fn find_queued_index(&self, context: &Context, replica: ReplicaId) -> Option<LogIndex> {
        let held_index = self.writes.find_held_indexes(replica).map(|indexes| *indexes.end());
        let index = held_index.or_else(|| Some(self.queued_indexes.get(&replica)?.1));
        index.filter(|_| self.is_progressing(context))
    }

    /// Whether the syncs finish at the disk's recent rate, however low that is.
    pub fn is_progressing(&self, context: &Context) -> bool {
        !self.lacks_progress(context, STALL_TIMEOUT + 2 * self.writes.get_service_time())
    }

    pub fn is_slow(&self, context: &Context) -> bool {
        context.now < self.slow_until
            || self.is_stalled(context)
            || self.writes.get_queue_time(context.now) > STALL_TIMEOUT
    }

    /// On a slow disk, that rate would leave the guests too little.
    pub fn set_min_background_rate(&mut self, context: &Context, bytes_per_second: u64) {
        let rate = if self.is_slow(context) { 0 } else { bytes_per_second };
        self.writes.set_min_background_rate(rate);
        self.reads.set_min_background_rate(rate);
    }

    /// Returns false, and starts nothing, if the replica has too many queries, or has this one.
    pub fn start_query(
        &mut self,
        context: &mut Context,
        replica: ReplicaId,
        weight: Weight,
        query: Query,
        owner: QueryOwner,
    ) -> bool {
        let reader = if let QueryOwner::Clone(read) = &owner { &read.owner } else { &owner };
        let read = match *reader {
            QueryOwner::Peer { address, token, scan_bytes: None, .. } => {
                Some((address.replica, address.epoch, token))
            }
            _ => None,
        };
        self.reads.push_query((owner, replica, query), read, weight, &self.storage, context.now)
    }

    /// Returns the commit index and the complete index of `replica`.
    pub fn get_indexes(&self, replica: ReplicaId) -> (LogIndex, LogIndex) {
        let progress = self.storage.get_progress(replica);
        progress.map_or((0, 0), |progress| (progress.commit_index, progress.get_complete_index()))
    }
}
