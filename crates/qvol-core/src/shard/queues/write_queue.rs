//! Holds entries and resync chunks until it is their turn at the WAL, which cannot reorder.
//!
//! To the protocol, a held request is a delayed message, and a dropped one is lost.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    time::Duration,
};

use rustc_hash::FxHashMap;

use crate::shard::{
    queues::credit_pool::{CreditPool, POOL_BYTES},
    queues::disk_queue::{DiskQueue, Flow, Ticket},
    queues::held_entries::HeldEntries,
    repair::import::ImportChunk,
};
use crate::{
    BLOCK_BYTES, BlockContent, BlockRun, Credit, ENTRY_OVERHEAD_BYTES, Endpoint, ImageChunk,
    LogIndex, Operation, Priority, REQUEST_COST, ReplicaAddress, ReplicaId, ReplicaRequest,
    Storage, WalPosition, Weight,
};

/// Each controller may exceed its credit by one entry. Only hundreds of them at once reach this, or
/// a faulty one. A replica that has an entry here then loses further ones, which are sent again.
const MAX_TOTAL_BYTES: usize = POOL_BYTES * 3 / 2;
/// A storage that is out of capacity fills its device's queue with payloads and deferred work. The
/// delay that this adds is no sign of a slow device, up to twice the storage's own limit for it.
const MAX_DEVICE_QUEUE_TIME: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Hash)]
pub(crate) enum Work {
    /// An entry, or a read that must follow its replica's entries.
    Request {
        from: Endpoint,
        address: ReplicaAddress,
        request: ReplicaRequest,
    },
    Chunk(ReceivedChunk),
    Import(ImportChunk),
    Image {
        token: u64,
        tree: ReplicaId,
        chunk: ImageChunk,
    },
}

/// A source's answer to a resync's request.
#[derive(Clone, Debug, Hash)]
pub(crate) struct ReceivedChunk {
    pub token: u64,
    pub source: ReplicaId,
    pub target: ReplicaId,
    pub is_complete: bool,
    pub runs: Vec<BlockRun>,
    pub next_block: u64,
    /// See [`crate::ReplicaReply::QueryResult`].
    pub snapshot_sequence: Option<u64>,
}

impl Work {
    fn get_entry_index(&self) -> Option<LogIndex> {
        match self {
            Self::Request { request: ReplicaRequest::Append { entry, .. }, .. } => {
                Some(entry.index)
            }
            _ => None,
        }
    }

    /// Returns whether the storage can log the work without waiting for its payload.
    fn stage_data(&self, storage: &mut impl Storage) -> bool {
        match self {
            Self::Request { address, request: ReplicaRequest::Append { entry, .. }, .. } => {
                let Operation::Write { first_block, data } = &entry.operation else { return true };
                storage.stage_data(address.replica, *first_block, data)
            }
            Self::Request { .. } => true,
            Self::Chunk(ReceivedChunk { target, runs, .. })
            | Self::Image { tree: target, chunk: ImageChunk { runs, .. }, .. } => {
                let is_running = |run: &&BlockRun| {
                    matches!(&run.content, BlockContent::Data(data)
                        if !storage.stage_data(*target, run.first_block, data))
                };
                runs.iter().filter(is_running).count() == 0
            }
            Self::Import(chunk) => chunk.stage_data(storage),
        }
    }
}

fn build_copy_ticket(runs: &[BlockRun], now: Duration) -> Ticket {
    let bytes = runs.iter().map(BlockRun::get_payload_bytes).sum::<usize>();
    let cost = bytes as u64 + REQUEST_COST + BLOCK_BYTES * runs.len() as u64;
    Ticket::new(Flow::Background, cost, bytes + ENTRY_OVERHEAD_BYTES, now)
}

/// Work that has had its turn, and waits for its payload or for an earlier one of its flow.
#[derive(Clone, Debug, Hash)]
struct StagedWork {
    ticket: Ticket,
    work: Work,
    /// Its own payload is not staged, and will pass through the WAL.
    is_in_window: bool,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct WriteQueue {
    queue: DiskQueue<Work>,
    staged: BTreeMap<Flow, VecDeque<StagedWork>>,
    /// Work in the storage that has no position yet.
    unsubmitted: Vec<Ticket>,
    unsynced: VecDeque<(WalPosition, Ticket)>,
    /// The entries that are queued or staged.
    held_entries: HeldEntries,
    /// Of each replica's last entry in the last sync.
    queue_times: FxHashMap<Flow, Duration>,
    credit_pool: CreditPool,
    replica_count: usize,
    /// See [`Storage::get_max_credit_bytes`].
    max_credit_bytes: Option<u64>,
    /// When the storage last had no capacity.
    saturated_at: Option<Duration>,
    service_time: Duration,
}

impl WriteQueue {
    /// Queues `work` behind all other work of `replica`, unless it is an entry that is held already. Returns
    /// it as [`Self::pop_due_work`] does if it need not wait.
    pub fn push_request(
        &mut self,
        replica: ReplicaId,
        weight: Weight,
        work: Work,
        storage: &mut impl Storage,
        now: Duration,
    ) -> Option<Work> {
        let flow = Flow::Guest(replica);
        if self.queue.get_total_bytes() >= MAX_TOTAL_BYTES && self.queue.get_usage(flow).bytes > 0 {
            return None;
        }
        let mut ticket = Ticket::new(flow, 0, ENTRY_OVERHEAD_BYTES, now);
        if let Work::Request {
            request: ReplicaRequest::Append { entry, commit_index, .. }, ..
        } = &work
        {
            if self.held_entries.contains(replica, entry.index) {
                return None;
            }
            let cost = storage.estimate_cost(replica, &entry.operation);
            ticket = Ticket::new(flow, cost, entry.get_credit_bytes(), now);
            // An entry that was sent after its commit tells nothing about the guest.
            let depth = entry.index.saturating_sub(*commit_index) as usize;
            ticket.guest_depth = (depth > 0).then_some(depth);
        }
        if self.queue.admit(&mut ticket, |priority| storage.get_capacity(priority) > 0) {
            return self.start_work(ticket, work, storage, now);
        }
        self.hold_entry(flow, &work);
        self.queue.enqueue(ticket, weight, work);
        None
    }

    fn hold_entry(&mut self, flow: Flow, work: &Work) {
        if let (Flow::Guest(replica), Some(index)) = (flow, work.get_entry_index()) {
            self.held_entries.insert(replica, index);
        }
    }

    pub fn push_chunk(&mut self, chunk: ReceivedChunk, now: Duration) {
        self.queue.push(build_copy_ticket(&chunk.runs, now), Weight::default(), Work::Chunk(chunk));
    }

    pub fn push_image_chunk(
        &mut self,
        token: u64,
        tree: ReplicaId,
        chunk: ImageChunk,
        now: Duration,
    ) {
        let ticket = build_copy_ticket(&chunk.runs, now);
        self.queue.push(ticket, Weight::default(), Work::Image { token, tree, chunk });
    }

    pub fn push_import(&mut self, chunk: ImportChunk, now: Duration) {
        self.queue.push(
            build_copy_ticket(&chunk.runs, now),
            Weight::default(),
            Work::Import(chunk),
        );
    }

    /// Returns work whose turn has come and that needs no staging, to be passed to `storage` at once.
    pub fn pop_due_work(&mut self, storage: &mut impl Storage, now: Duration) -> Option<Work> {
        loop {
            let (ticket, work) =
                self.queue.pop(now, |priority| storage.get_capacity(priority) > 0)?;
            if let Some(work) = self.start_work(ticket, work, storage, now) {
                return Some(work);
            }
        }
    }

    /// Returns `work`, whose turn has come, unless it has to wait for its payload or for its flow.
    fn start_work(
        &mut self,
        mut ticket: Ticket,
        work: Work,
        storage: &mut impl Storage,
        now: Duration,
    ) -> Option<Work> {
        storage.set_priority(ticket.priority);
        let is_ready = work.stage_data(storage);
        if is_ready {
            let bytes = ticket.bytes;
            self.queue.start_request(&mut ticket, bytes, now);
            if !self.staged.contains_key(&ticket.flow) {
                return Some(self.release_work(ticket, work));
            }
        }
        self.hold_entry(ticket.flow, &work);
        let staged = StagedWork { ticket, work, is_in_window: is_ready };
        self.staged.entry(ticket.flow).or_default().push_back(staged);
        None
    }

    /// As [`Self::pop_due_work`], for work whose staging has finished.
    pub fn pop_staged_work(&mut self, storage: &mut impl Storage, now: Duration) -> Option<Work> {
        let (flow, staged) = self.staged.iter_mut().find(|(_, staged)| {
            staged.front().is_some_and(|StagedWork { ticket, work, .. }| {
                storage.set_priority(ticket.priority);
                work.stage_data(storage)
            })
        })?;
        let (flow, StagedWork { mut ticket, work, is_in_window }) = (*flow, staged.pop_front()?);
        if staged.is_empty() {
            self.staged.remove(&flow);
        }
        if !is_in_window {
            self.queue.start_request(&mut ticket, ENTRY_OVERHEAD_BYTES, now);
        }
        Some(self.release_work(ticket, work))
    }

    fn release_work(&mut self, ticket: Ticket, work: Work) -> Work {
        if let (Flow::Guest(replica), Some(index)) = (ticket.flow, work.get_entry_index()) {
            self.held_entries.remove(replica, index);
        }
        self.unsubmitted.push(ticket);
        work
    }

    /// Asks for a sync of the work that was returned since the last call.
    pub fn request_sync(&mut self, storage: &mut impl Storage, now: Duration) {
        storage.set_priority(Priority::default());
        self.max_credit_bytes = Some(storage.get_max_credit_bytes());
        if storage.get_capacity(Priority::Bulk) == 0 {
            self.saturated_at = Some(now);
        }
        let delay = self.queue.get_service_time();
        let is_saturated =
            self.saturated_at.is_some_and(|at| now < at + delay + MAX_DEVICE_QUEUE_TIME);
        self.service_time = delay.saturating_sub(MAX_DEVICE_QUEUE_TIME * is_saturated.into());
        if !self.unsubmitted.is_empty() {
            let position = storage.request_sync();
            self.unsynced.extend(self.unsubmitted.drain(..).map(|ticket| (position, ticket)));
        }
    }

    /// Runs in each poll. The shard now has `replica_count` replicas.
    pub fn finish_synced_work(
        &mut self,
        durable_position: WalPosition,
        replica_count: usize,
        now: Duration,
    ) {
        self.replica_count = replica_count;
        self.queue_times.clear();
        while let Some((_, ticket)) =
            self.unsynced.pop_front_if(|(position, _)| *position <= durable_position)
        {
            self.queue_times.insert(ticket.flow, ticket.get_queue_time());
            self.queue.finish_request(ticket, now);
        }
    }

    /// Returns the lowest and the highest index of the entries of `replica` that wait here.
    pub fn find_held_indexes(&self, replica: ReplicaId) -> Option<RangeInclusive<LogIndex>> {
        self.held_entries.find_indexes(replica)
    }

    /// Drops the entries of `replica` through `last_index`.
    pub fn drop_entries(&mut self, replica: ReplicaId, last_index: LogIndex) {
        if self.held_entries.remove_through(replica, last_index) {
            let is_dropped =
                |work: &Work| work.get_entry_index().is_some_and(|it| it <= last_index);
            self.queue.drop_requests(Flow::Guest(replica), is_dropped);
        }
    }

    /// Follows the end of the epoch of `replica`, or of the replica.
    pub fn release_replica(&mut self, replica: ReplicaId) {
        self.drop_entries(replica, LogIndex::MAX);
        self.held_entries.remove_replica(replica);
        self.credit_pool.release_credit(replica);
    }

    /// Returns the credit for a reply of `replica`.
    pub fn grant_credit(&mut self, replica: ReplicaId) -> Credit {
        let flow = Flow::Guest(replica);
        let (used_bytes, queue_time) =
            (self.queue.get_usage(flow).bytes, self.queue_times.get(&flow));
        let is_writing = used_bytes > 0 || queue_time.is_some();
        let bytes =
            self.credit_pool.grant_credit(replica, self.replica_count, used_bytes, is_writing);
        Credit {
            bytes: (bytes as u64).min(self.max_credit_bytes.unwrap_or(u64::MAX)) as u32,
            queue_time: queue_time.copied().unwrap_or_default(),
            service_time: self.service_time,
            total_service_time: self.queue.get_service_time(),
            backlog_count: self.credit_pool.get_backlog_count(),
        }
    }

    pub fn get_service_time(&self) -> Duration {
        self.queue.get_service_time()
    }

    pub fn get_queue_time(&self, now: Duration) -> Duration {
        self.queue.get_queue_time(now)
    }

    pub fn set_min_background_rate(&mut self, bytes_per_second: u64) {
        self.queue.set_min_background_rate(bytes_per_second);
    }

    pub fn count_chunks(&self) -> usize {
        self.queue.get_usage(Flow::Background).request_count
    }
}
