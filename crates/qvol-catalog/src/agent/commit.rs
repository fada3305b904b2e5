//! Merges concurrent transactions, so that a batch of creates costs the store few commits.

use std::{
    cell::RefCell,
    collections::{BTreeSet, VecDeque},
    rc::Rc,
};

use futures::{channel::oneshot, future::join_all};

use super::{io::Io, sync::Syncer};
use crate::{
    Guard, MAX_OPERATION_COUNT, MAX_TRANSACTION_BYTES, StoreError, StoreRequest, Transaction,
    records::{CATALOG_PREFIX, build_head_writes},
};

const MAX_WORKER_COUNT: usize = 4;
/// Leaves room for what [`Committer::commit_merged`] adds.
const MAX_MERGED_OPERATION_COUNT: usize = MAX_OPERATION_COUNT - 2;
const MAX_MERGED_BYTES: usize = MAX_TRANSACTION_BYTES / 4;

struct QueuedCommit {
    transaction: Transaction,
    history_guards: [Guard; 2],
    sender: oneshot::Sender<Result<(), StoreError>>,
}

#[derive(Default)]
struct CommitQueue {
    /// At most one for each task.
    queue: VecDeque<QueuedCommit>,
    worker_count: usize,
}

impl CommitQueue {
    /// Takes the longest run of transactions that fit in one and share no key.
    fn take_batch(&mut self) -> Vec<QueuedCommit> {
        self.queue.retain(|queued| !queued.sender.is_canceled());
        let Some(first) = self.queue.front() else { return Vec::new() };
        let (mut guard_count, mut write_count, mut byte_count) = (0, 0, 0);
        let mut used_keys = BTreeSet::new();
        let is_mergeable = |queued: &&QueuedCommit| {
            let Transaction { guards, writes } = &queued.transaction;
            guard_count += guards.len();
            write_count += writes.len();
            byte_count += queued.transaction.get_byte_count();
            let written_keys = writes.iter().map(|(key, _)| key.as_str());
            let keys = BTreeSet::from_iter(guards.iter().map(Guard::get_key).chain(written_keys));
            guard_count.max(write_count) <= MAX_MERGED_OPERATION_COUNT
                && byte_count <= MAX_MERGED_BYTES
                && queued.history_guards == first.history_guards
                && keys.into_iter().all(|key| used_keys.insert(key.to_owned()))
        };
        let count = self.queue.iter().take_while(is_mergeable).count().max(1);
        self.queue.drain(..count).collect()
    }
}

pub(super) struct Committer {
    io: Rc<Io>,
    syncer: Rc<Syncer>,
    commits: RefCell<CommitQueue>,
}

impl Committer {
    pub fn new(io: Rc<Io>, syncer: Rc<Syncer>) -> Self {
        Self { io, syncer, commits: RefCell::default() }
    }

    /// Commits `transaction`, unless the store was wiped or restored since the last poll: that is a
    /// [`StoreError::Conflict`] too.
    pub async fn commit(self: &Rc<Self>, transaction: Transaction) -> Result<(), StoreError> {
        let history_guards = self.syncer.state.borrow().get_history_guards();
        let (sender, receiver) = oneshot::channel();
        {
            let mut commits = self.commits.borrow_mut();
            commits.queue.push_back(QueuedCommit { transaction, history_guards, sender });
            if commits.worker_count < MAX_WORKER_COUNT {
                commits.worker_count += 1;
                self.io.spawn(self, Self::run_worker);
            }
        }
        receiver.await.expect("a worker answers every commit that is still awaited")
    }

    async fn run_worker(self: &Rc<Self>) {
        loop {
            let batch = self.commits.borrow_mut().take_batch();
            if batch.is_empty() {
                self.commits.borrow_mut().worker_count -= 1;
                return;
            }
            let results = match self.commit_merged(&batch).await {
                Err(StoreError::Conflict) if batch.len() > 1 => {
                    join_all(batch.chunks(1).map(|single| self.commit_merged(single))).await
                }
                result => vec![result; batch.len()],
            };
            for (queued, result) in batch.into_iter().zip(results) {
                let _ = queued.sender.send(result);
            }
        }
    }

    async fn commit_merged(&self, batch: &[QueuedCommit]) -> Result<(), StoreError> {
        let mut merged =
            Transaction { guards: batch[0].history_guards.to_vec(), writes: Vec::new() };
        for queued in batch {
            merged.guards.extend_from_slice(&queued.transaction.guards);
            merged.writes.extend_from_slice(&queued.transaction.writes);
        }
        let is_catalog_change =
            merged.writes.iter().any(|(key, _)| key.starts_with(CATALOG_PREFIX));
        if is_catalog_change {
            merged.writes.extend(build_head_writes(self.io.generate_id()));
        }
        let reply = self.io.execute(StoreRequest::Commit(merged)).await?;
        if is_catalog_change {
            self.syncer
                .state
                .borrow_mut()
                .record_own_change(&batch[0].history_guards, reply.revision);
        }
        Ok(())
    }
}
