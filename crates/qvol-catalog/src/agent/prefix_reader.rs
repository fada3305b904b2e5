//! Merges simultaneous small reads, so that a batch of creates costs the store few requests.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use futures::{channel::oneshot, future::join_all};

use super::io::Io;
use crate::{Entry, MAX_OPERATION_COUNT, StoreError, StoreRequest};

type Sender = oneshot::Sender<Result<Vec<Entry>, StoreError>>;

pub(super) struct PrefixReader {
    io: Rc<Io>,
    /// By prefix. At most one sender for each task.
    queued: RefCell<BTreeMap<String, Vec<Sender>>>,
}

impl PrefixReader {
    pub fn new(io: Rc<Io>) -> Self {
        Self { io, queued: RefCell::default() }
    }

    /// Returns the entries under `prefix`, read after this call started. The request waits only for
    /// the tasks that are ready to run. No prefix may start with another.
    pub async fn read_prefix(self: &Rc<Self>, prefix: String) -> Result<Vec<Entry>, StoreError> {
        let (sender, receiver) = oneshot::channel();
        if self.queued.borrow().is_empty() {
            self.io.spawn(self, Self::read_queued);
        }
        self.queued.borrow_mut().entry(prefix).or_default().push(sender);
        receiver.await.expect("the spawned task answers every read")
    }

    async fn read_queued(self: &Rc<Self>) {
        let mut reads = Vec::from_iter(self.queued.take());
        let read_batch = async |batch: &mut [(String, Vec<Sender>)]| {
            let prefixes = batch.iter().map(|(prefix, _)| prefix.clone()).collect();
            let result = self.io.execute(StoreRequest::ListPrefixes(prefixes)).await;
            for (prefix, senders) in batch {
                let entries = result.as_ref().map_err(Clone::clone).map(|reply| {
                    let own = reply.entries.iter().filter(|it| it.key.starts_with(&*prefix));
                    Vec::from_iter(own.cloned())
                });
                senders.drain(..).for_each(|sender| _ = sender.send(entries.clone()));
            }
        };
        join_all(reads.chunks_mut(MAX_OPERATION_COUNT).map(read_batch)).await;
    }
}
