//! Admits resync chunks at both ends: a few at a time, the most endangered volume first.

use std::time::Duration;

use crate::shard::{
    ReplicaSet, context::Context, disk::QueryOwner, queues::write_queue::ReceivedChunk,
    repair::resync::get_priority, repair::throttle::Direction,
};
use crate::{
    BlockRun, Endpoint, Message, Query, QueryResult, ReplicaAddress, ReplicaReply, ReplicaRequest,
    ResyncRank, Storage,
};

/// A target's request that waits at its source.
#[derive(Clone, Debug, Hash)]
pub(crate) struct QueuedScan {
    from: Endpoint,
    address: ReplicaAddress,
    token: u64,
    rank: ResyncRank,
    next_block: u64,
    request: ReplicaRequest,
}

impl<S: Storage> ReplicaSet<S> {
    /// Queues a [`ReplicaRequest::Scan`]. Past the limit, the least urgent one is refused, which
    /// frees its target to copy from another host.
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
        self.scans.push(QueuedScan { from, address, token, rank, next_block, request });
        self.scans.sort_by_key(|scan| get_priority(scan.rank, scan.next_block));
        if self.scans.len() > self.disk.get_resync_limits(context).concurrency as usize
            && let Some(QueuedScan { from, address, token, .. }) = self.scans.pop()
        {
            context.send(from, Message::FromReplica(address, ReplicaReply::ScanRefused { token }));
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
        let (ReplicaReply::QueryResult { token, .. } | ReplicaReply::ScanRefused { token }) = reply
        else {
            return;
        };
        let Some((reserved_bytes, target)) = self.replicas.values_mut().find_map(|replica| {
            Some((replica.resync.as_ref()?.get_requested_bytes(token)?, replica))
        }) else {
            return;
        };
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
                target: target.id,
                is_complete,
                runs: runs.into_iter().flat_map(BlockRun::into_copies).collect(),
                next_block,
                snapshot_sequence,
            };
            self.disk.writes.push_chunk(chunk, context.now);
        } else if let Some(resync) = &mut target.resync {
            resync.postpone(context);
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
        let running_count = self.disk.queries.values().filter(is_scan).count();
        for _ in 0..concurrency.saturating_sub(running_count).min(self.scans.len()) {
            let available_at = self.throttle.get_available_time(Direction::Outbound);
            if available_at > context.now {
                return Some(available_at);
            }
            let mut scan = self.scans.remove(0);
            if let ReplicaRequest::Scan { query: Query::Changes { max_bytes, .. }, .. } =
                &mut scan.request
            {
                *max_bytes =
                    self.throttle.reserve_chunk(Direction::Outbound, context.now, *max_bytes, 1);
            }
            self.run_request(context, scan.from, scan.address, scan.request);
        }
        None
    }

    /// Returns the time for which a request waits, if only the throttle holds it back.
    fn admit_chunk_requests(
        &mut self,
        context: &mut Context,
        concurrency: usize,
    ) -> Option<Duration> {
        let now = context.now;
        let resyncs = || self.replicas.values().filter_map(|replica| replica.resync.as_ref());
        let running_count = resyncs().filter(|resync| resync.is_running(now)).count();
        if self.disk.is_stalled(context) || self.disk.writes.count_chunks() >= 2 * concurrency {
            return None;
        }
        let mut targets: Vec<_> = self
            .replicas
            .values_mut()
            .filter(|replica| replica.has_controller(now))
            .filter(|replica| replica.resync.as_ref().is_some_and(|resync| resync.is_ready(now)))
            .collect();
        targets.sort_by_key(|replica| replica.get_resync_priority());
        for target in targets.into_iter().take(concurrency.saturating_sub(running_count)) {
            let available_at = self.throttle.get_available_time(Direction::Inbound);
            if available_at > now {
                return Some(available_at);
            }
            target.request_chunk(context, &self.disk, &mut self.throttle);
        }
        None
    }
}
