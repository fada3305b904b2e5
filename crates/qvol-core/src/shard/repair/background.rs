//! Admits resync chunks at both ends: a few at a time, the most endangered volume first.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use crate::shard::{
    ReplicaSet, context::Context, disk::QueryOwner, queues::write_queue::ReceivedChunk,
    repair::resync::get_priority, repair::scan_ranges::MAX_CHUNK_COUNT,
    repair::throttle::Direction,
};
use crate::{
    BlockRun, Endpoint, Message, Query, QueryResult, ReplicaAddress, ReplicaId, ReplicaReply,
    ReplicaRequest, ResyncRank, Storage,
};

/// The requests of one target that wait at its source.
#[derive(Clone, Debug, Hash)]
pub(crate) struct QueuedScans {
    from: Endpoint,
    address: ReplicaAddress,
    rank: ResyncRank,
    next_block: u64,
    /// With their tokens. Never empty.
    requests: VecDeque<(u64, ReplicaRequest)>,
}

/// Of the resyncs that wait for their turn, a chunk's admission considers at least this many.
const SHORTLIST_LENGTH: usize = 64;

/// The replicas that have a resync. Each set may hold others too.
#[derive(Clone, Debug, Default)]
pub(crate) struct Resyncs {
    all: BTreeSet<ReplicaId>,
    /// Those with a chunk in flight, the most urgent ones, and those that have started since.
    shortlist: BTreeSet<ReplicaId>,
    /// Whether `shortlist` omits one that could request a chunk.
    is_truncated: bool,
    is_expired: bool,
}

impl Resyncs {
    pub fn insert(&mut self, id: ReplicaId) {
        self.all.insert(id);
        self.shortlist.insert(id);
    }

    pub fn expire_shortlist(&mut self) {
        self.is_expired = true;
    }
}

impl<S: Storage> ReplicaSet<S> {
    /// Queues a [`ReplicaRequest::Scan`]. Past the limit, the least urgent target is refused, which
    /// frees it to copy from another host.
    pub(crate) fn queue_scan(
        &mut self,
        context: &mut Context,
        from: Endpoint,
        address: ReplicaAddress,
        request: ReplicaRequest,
    ) {
        let ReplicaRequest::Scan { token, rank, query: Query::Changes { ref blocks, .. }, .. } =
            request
        else {
            return;
        };
        let next_block = blocks.start;
        let index = self.scans.iter().position(|it| (it.from, it.address) == (from, address));
        let mut requests = index.map(|index| self.scans.remove(index).requests).unwrap_or_default();
        // A repeated request to a quorum has a new token.
        let is_same_range = |other: &ReplicaRequest| match other {
            ReplicaRequest::Scan { query, .. } => query.get_blocks().start == next_block,
            _ => false,
        };
        if let Some(position) = requests.iter().position(|(_, other)| is_same_range(other)) {
            requests.remove(position);
            context.send(from, Message::FromReplica(address, ReplicaReply::ScanQueued { token }));
        }
        if requests.len() == MAX_CHUNK_COUNT {
            // The target has given up on it.
            requests.pop_front();
        }
        requests.push_back((token, request));
        self.scans.push(QueuedScans { from, address, rank, next_block, requests });
        self.scans.sort_by_key(|scans| get_priority(scans.rank, scans.next_block));
        if self.scans.len() > self.disk.get_resync_limits(context).concurrency as usize
            && let Some(QueuedScans { from, address, requests, .. }) = self.scans.pop()
        {
            for (token, _) in requests {
                let reply = ReplicaReply::ScanRefused { token };
                context.send(from, Message::FromReplica(address, reply));
            }
        }
        self.needs_admission = true;
    }

    /// Takes a source's answer to a chunk request.
    pub fn handle_scan_reply(
        &mut self,
        context: &mut Context,
        source: ReplicaAddress,
        reply: ReplicaReply,
    ) {
        let (ReplicaReply::QueryResult { token, .. }
        | ReplicaReply::ScanRefused { token }
        | ReplicaReply::ScanQueued { token }) = reply
        else {
            return;
        };
        // Only the answer to a chunk that has timed out may be for a replica outside the shortlist.
        let mut ids = self.resyncs.shortlist.iter().chain(&self.resyncs.all);
        let Some((reserved_bytes, id)) = ids.find_map(|id| {
            let resync = self.replicas.get(id)?.resync.as_ref()?;
            Some((resync.get_requested_bytes(token)?, *id))
        }) else {
            return;
        };
        if let Some(target) = self.replicas.get_mut(&id) {
            target.resync_history.unanswered_count = 0;
        }
        if matches!(reply, ReplicaReply::ScanQueued { .. }) {
            return;
        }
        let mut bytes = 0;
        if let ReplicaReply::QueryResult {
            is_complete,
            result: QueryResult::Changes { runs, next_block },
            snapshot_sequence,
            ..
        } = reply
        {
            bytes = runs.iter().map(BlockRun::get_payload_bytes).sum::<usize>() as u64;
            context.counters.resync_bytes_received += bytes;
            let chunk = ReceivedChunk {
                token,
                source: source.replica,
                target: id,
                is_complete,
                runs: runs.into_iter().flat_map(BlockRun::into_copies).collect(),
                next_block,
                snapshot_sequence,
            };
            self.disk.writes.push_chunk(chunk, context.now);
        } else if let Some(resync) = self.replicas.get_mut(&id).and_then(|it| it.resync.as_mut()) {
            resync.postpone(context, token);
        }
        self.throttle.settle_chunk(Direction::Inbound, context.now, reserved_bytes, bytes);
        self.needs_admission = true;
    }

    /// Starts the scans and chunk requests that the limits allow now.
    pub(crate) fn admit_resyncs(&mut self, context: &mut Context) {
        let concurrency = self.disk.get_resync_limits(context).concurrency as usize;
        let scan_at = self.admit_scans(context, concurrency);
        let request_at = self.admit_chunk_requests(context, concurrency);
        self.next_admission_at = scan_at.into_iter().chain(request_at).min();
    }

    /// Returns the time for which a scan waits, if only the throttle holds it back.
    fn admit_scans(&mut self, context: &mut Context, concurrency: usize) -> Option<Duration> {
        if self.scans.is_empty() {
            return None;
        }
        let is_scan =
            |owner: &&QueryOwner| matches!(owner, QueryOwner::Peer { scan_bytes: Some(_), .. });
        let running_count = self.disk.reads.list_owners().filter(is_scan).count();
        for _ in 0..concurrency.saturating_sub(running_count) {
            let QueuedScans { from, address, rank, requests, .. } = self.scans.first_mut()?;
            let available_at = self.throttle.get_available_time(Direction::Outbound);
            if available_at > context.now {
                return Some(available_at);
            }
            let (from, address, (_, mut request)) = (*from, *address, requests.pop_front()?);
            self.throttle.record_resync(context.now, rank.kind);
            self.scans.retain(|scans| !scans.requests.is_empty());
            if let ReplicaRequest::Scan { query: Query::Changes { max_bytes, .. }, .. } =
                &mut request
            {
                *max_bytes =
                    self.throttle.reserve_chunk(Direction::Outbound, context.now, *max_bytes, 1);
            }
            self.run_request(context, from, address, request);
        }
        None
    }

    /// Returns each of `ids` that has chunks in flight or may request one, with their number. The most
    /// urgent is first.
    fn rank_resyncs(&self, ids: &BTreeSet<ReplicaId>, now: Duration) -> Vec<(ReplicaId, usize)> {
        let mut active = Vec::from_iter(ids.iter().filter_map(|id| {
            let replica = self.replicas.get(id)?;
            let resync = replica.resync.as_ref()?;
            let chunk_count = resync.count_chunks(now);
            (chunk_count > 0 || (replica.has_controller(now) && resync.is_ready(now)))
                .then(|| (replica.get_resync_priority(), *id, chunk_count))
        }));
        active.sort_unstable();
        active.into_iter().map(|(_, id, chunk_count)| (id, chunk_count)).collect()
    }

    /// As [`Self::rank_resyncs`], with at least the first `min_count` of all. With many resyncs, it visits
    /// all only once in a tick, or when it has used up the shortlist.
    fn select_resyncs(&mut self, min_count: usize, now: Duration) -> Vec<(ReplicaId, usize)> {
        let Resyncs { all, shortlist, is_truncated, is_expired } = &self.resyncs;
        if all.len() > SHORTLIST_LENGTH && !is_expired {
            let active = self.rank_resyncs(shortlist, now);
            if active.len() >= min_count || !is_truncated {
                return active;
            }
        }
        self.resyncs.all.retain(|id| self.replicas.get(id).is_some_and(|it| it.resync.is_some()));
        let mut active = self.rank_resyncs(&self.resyncs.all, now);
        let kept_count = active.len().min(min_count + SHORTLIST_LENGTH);
        let omitted = active.extract_if(kept_count.., |(_, chunk_count)| *chunk_count == 0);
        (self.resyncs.is_truncated, self.resyncs.is_expired) = (omitted.count() > 0, false);
        self.resyncs.shortlist = active.iter().map(|(id, _)| *id).collect();
        active
    }

    /// Returns the time for which a request waits, if only the throttle holds it back.
    fn admit_chunk_requests(
        &mut self,
        context: &mut Context,
        concurrency: usize,
    ) -> Option<Duration> {
        let now = context.now;
        if self.disk.is_stalled(context) || self.disk.writes.count_chunks() >= 2 * concurrency {
            return None;
        }
        let targets = self.select_resyncs(concurrency, now);
        let mut running_count: usize = targets.iter().map(|(_, chunk_count)| chunk_count).sum();
        // One that a more urgent resync displaces gets no further chunk.
        for (id, _) in targets.into_iter().take(concurrency) {
            // Each may have one chunk, so that a slow source does not hold up the others.
            while let Some(target) = self.replicas.get_mut(&id).filter(|it| it.has_controller(now))
                && let Some(resync) = target.resync.as_ref().filter(|it| it.is_ready(now))
                && (running_count < concurrency || resync.count_chunks(now) == 0)
            {
                let available_at = self.throttle.get_available_time(Direction::Inbound);
                if available_at > now {
                    return Some(available_at);
                }
                if !target.request_chunk(context, &self.disk, &mut self.throttle) {
                    break;
                }
                running_count += 1;
            }
        }
        None
    }
}
