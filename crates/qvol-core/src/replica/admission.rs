//! Admits resync chunks at both ends: a few at a time, the most endangered volume first.

use super::{
    ReplicaSet,
    disk::QueryOwner,
    resync::{CHUNK_BYTES, Resync, get_priority},
};
use crate::{
    BlockRun, Message, NodeId, Query, QueryResult, ReplicaAddress, ReplicaReply, ReplicaRequest,
    ResyncLimits, Storage, context::Context,
};

/// A target's request that waits at its source.
#[derive(Clone, Debug, Hash)]
pub(super) struct QueuedScan {
    from: NodeId,
    address: ReplicaAddress,
    token: u64,
    complete_copies: u8,
    next_block: u64,
    request: ReplicaRequest,
}

impl<S: Storage> ReplicaSet<S> {
    pub fn get_resync_limits(&self, context: &Context) -> ResyncLimits {
        self.disk.record.resync_limits.unwrap_or(context.settings.resync)
    }

    /// Queues a [`ReplicaRequest::Scan`]. Past the limit, the least urgent one is refused, which
    /// frees its target to copy from another host.
    pub(super) fn queue_scan(
        &mut self,
        context: &mut Context,
        from: NodeId,
        address: ReplicaAddress,
        mut request: ReplicaRequest,
    ) {
        let ReplicaRequest::Scan {
            token,
            complete_copies,
            query: Query::Changes { ref blocks, ref mut max_bytes, .. },
            ..
        } = request
        else {
            return;
        };
        *max_bytes = CHUNK_BYTES.min(*max_bytes);
        let next_block = blocks.start;
        self.scans.push(QueuedScan { from, address, token, complete_copies, next_block, request });
        self.scans.sort_by_key(|scan| get_priority(scan.complete_copies, scan.next_block));
        if self.scans.len() > self.get_resync_limits(context).concurrency as usize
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
        let Some(target) = self.replicas.values_mut().find(|replica| {
            replica.resync.as_ref().is_some_and(|resync| resync.is_waiting_for(token))
        }) else {
            return;
        };
        if let ReplicaReply::QueryResult {
            is_complete,
            result: QueryResult::Changes { runs, next_block },
            ..
        } = reply
        {
            let bytes = runs.iter().map(BlockRun::get_payload_bytes).sum::<usize>() as u64;
            context.counters.resync_bytes_received += bytes;
            self.throttle.charge_inbound(context.now, bytes);
            target.store_chunk(
                context,
                &mut self.disk,
                source.replica,
                is_complete,
                runs,
                next_block,
            );
        } else if let Some(resync) = &mut target.resync {
            resync.postpone(context);
        }
        self.needs_admission = true;
    }

    /// Starts the scans and chunk requests that the limits allow now.
    pub(super) fn admit_resyncs(&mut self, context: &mut Context) {
        let now = context.now;
        let concurrency = self.get_resync_limits(context).concurrency as usize;

        if !self.scans.is_empty() && self.throttle.outbound.is_available(now) {
            let is_scan =
                |owner: &&QueryOwner| matches!(owner, QueryOwner::Peer { is_scan: true, .. });
            let running_count = self.disk.queries.values().filter(is_scan).count();
            let start_count = concurrency.saturating_sub(running_count).min(self.scans.len());
            for scan in self.scans.drain(..start_count).collect::<Vec<_>>() {
                self.run_request(context, scan.from, scan.address, scan.request);
            }
        }

        let resyncs = || self.replicas.values().filter_map(|replica| replica.resync.as_ref());
        let running_count = resyncs().filter(|resync| resync.is_running(now)).count();
        context.needs_fast_tick |= !self.scans.is_empty() || resyncs().next().is_some();
        if !self.throttle.inbound.is_available(now) || self.disk.is_stalled(context) {
            return;
        }
        let mut targets: Vec<_> = self
            .replicas
            .values_mut()
            .filter(|replica| replica.has_controller(now))
            .filter(|replica| replica.resync.as_ref().is_some_and(|resync| resync.is_ready(now)))
            .collect();
        targets.sort_by_key(|replica| replica.resync.as_ref().map(Resync::get_priority));
        for target in targets.into_iter().take(concurrency.saturating_sub(running_count)) {
            target.request_chunk(context, &self.disk);
        }
    }
}
