//! Sends each request to its queue, or past all queues. See `docs/flow-control.md`.

use crate::shard::{ReplicaSet, context::Context, queues::write_queue::Work};
use crate::{Endpoint, ReplicaAddress, ReplicaRequest, Storage};

impl<S: Storage> ReplicaSet<S> {
    pub(crate) fn admit_request(
        &mut self,
        context: &mut Context,
        from: Endpoint,
        address: ReplicaAddress,
        request: ReplicaRequest,
    ) {
        if matches!(request, ReplicaRequest::Scan { .. }) {
            return self.queue_scan(context, from, address, request);
        }
        let disk = &mut self.disk;
        let replica = self.replicas.get(&address.replica).filter(|replica| {
            replica.get_address() == address
                && match &request {
                    // A takeover serves nothing before its recovered entries are stored.
                    ReplicaRequest::Append { entry, .. } => {
                        entry.epoch == address.epoch && !replica.holds_entry(disk, entry)
                    }
                    // Ahead of a committed entry, it would find the replica incomplete.
                    ReplicaRequest::Query { commit_index, .. } => (disk.writes)
                        .find_held_indexes(replica.id)
                        .is_some_and(|indexes| indexes.start() <= commit_index),
                    _ => false,
                }
        });
        let Some(replica) = replica else {
            return self.run_request(context, from, address, request);
        };
        let work = Work::Request { from, address, request };
        let (id, weight) = (replica.id, replica.get_weight());
        match disk.writes.push_request(id, weight, work, &mut disk.storage, context.now) {
            Some(work) => self.run_work(context, work),
            None => self.run_due_work(context),
        }
    }

    /// Gives the storage all queued and staged work that it may have now.
    pub(crate) fn run_waiting_work(&mut self, context: &mut Context) {
        while let Some(work) = self.disk.writes.pop_staged_work(&mut self.disk.storage, context.now)
        {
            self.run_work(context, work);
        }
        self.run_due_work(context);
        self.disk.writes.request_sync(&mut self.disk.storage, context.now);
    }

    fn run_due_work(&mut self, context: &mut Context) {
        while let Some(work) = self.disk.writes.pop_due_work(&mut self.disk.storage, context.now) {
            self.run_work(context, work);
        }
    }

    fn run_work(&mut self, context: &mut Context, work: Work) {
        if !matches!(work, Work::Request { .. }) {
            self.wake_background();
        }
        match work {
            Work::Request { from, address, request } => {
                self.run_request(context, from, address, request)
            }
            Work::Chunk(chunk) => {
                if let Some(target) = self.replicas.get_mut(&chunk.target) {
                    target.store_chunk(context, &mut self.disk, chunk);
                }
                self.needs_admission = true;
            }
            Work::Image { token, chunk, .. } => {
                self.image_worker.store_chunk(context, &mut self.disk, token, chunk)
            }
            Work::Import(chunk) => {
                self.importer.store_chunk(context, &mut self.disk, &mut self.replicas, chunk)
            }
        }
    }
}
