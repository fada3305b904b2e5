//! How other threads reach the event loop.

use std::{
    collections::VecDeque,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use mio::Waker;
use qvol_core::{Call, CallError, CallResult, LoopMetrics, NodeClient, NodeId};

/// Bounds the queued calls, and separately those in progress. A status query calls every host.
pub(crate) const MAX_CALL_COUNT: usize = 16_384;

/// Invokes a caller's function exactly once: with an error if it is dropped without a result.
pub(crate) struct Callback(Option<Box<dyn FnOnce(CallResult) + Send>>);

impl Callback {
    pub fn complete(&mut self, result: CallResult) {
        if let Some(on_result) = self.0.take() {
            on_result(result);
        }
    }
}

impl Drop for Callback {
    fn drop(&mut self) {
        if self.0.is_some() {
            self.complete(Err(CallError::Busy("the node is shutting down".into())));
        }
    }
}

pub(crate) struct QueuedCall {
    pub call: Call,
    pub timeout: Duration,
    pub callback: Callback,
}

#[derive(Default)]
struct Mailbox {
    calls: VecDeque<QueuedCall>,
    is_shutdown_requested: bool,
    is_closed: bool,
    metrics: LoopMetrics,
}

struct Shared {
    node_id: NodeId,
    waker: Waker,
    mailbox: Mutex<Mailbox>,
    iteration_count: AtomicU64,
}

/// Reaches an [`crate::EventLoop`] from any thread. No method waits for the loop.
#[derive(Clone)]
pub struct Handle(Arc<Shared>);

impl Handle {
    pub(crate) fn new(node_id: NodeId, waker: Waker) -> Self {
        let iteration_count = AtomicU64::new(0);
        Self(Arc::new(Shared { node_id, waker, mailbox: Mutex::default(), iteration_count }))
    }

    /// Returns a snapshot that a running loop refreshes about every 100 ms.
    pub fn get_metrics(&self) -> LoopMetrics {
        self.lock_mailbox().metrics.clone()
    }

    /// For the watchdog: grows at least once a second unless the loop is hung.
    pub fn get_iteration_count(&self) -> u64 {
        self.0.iteration_count.load(Ordering::Relaxed)
    }

    /// Makes the loop hand over its controllers and return, within a few seconds.
    pub fn request_shutdown(&self) {
        self.lock_mailbox().is_shutdown_requested = true;
        self.wake_loop();
    }

    pub(crate) fn count_iteration(&self) {
        self.0.iteration_count.store(self.get_iteration_count() + 1, Ordering::Relaxed);
    }

    pub(crate) fn publish_metrics(&self, metrics: LoopMetrics) {
        self.lock_mailbox().metrics = metrics;
    }

    /// Returns the queued calls, and whether a shutdown was requested.
    pub(crate) fn take_requests(&self) -> (VecDeque<QueuedCall>, bool) {
        let mut mailbox = self.lock_mailbox();
        (std::mem::take(&mut mailbox.calls), mailbox.is_shutdown_requested)
    }

    /// Fails the queued calls and all later ones.
    pub(crate) fn close(&self) {
        self.lock_mailbox().is_closed = true;
        drop(self.take_requests());
    }

    fn lock_mailbox(&self) -> MutexGuard<'_, Mailbox> {
        self.0.mailbox.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn wake_loop(&self) {
        if let Err(error) = self.0.waker.wake() {
            tracing::error!(%error, "cannot wake the event loop");
        }
    }
}

impl NodeClient for Handle {
    fn get_node_id(&self) -> NodeId {
        self.0.node_id
    }

    fn start_call(
        &self,
        call: Call,
        timeout: Duration,
        on_result: Box<dyn FnOnce(CallResult) + Send>,
    ) {
        let mut callback = Callback(Some(on_result));
        let mut mailbox = self.lock_mailbox();
        if mailbox.is_closed {
            drop(mailbox);
        } else if mailbox.calls.len() == MAX_CALL_COUNT {
            drop(mailbox);
            callback.complete(Err(build_overload_error()));
        } else {
            mailbox.calls.push_back(QueuedCall { call, timeout, callback });
            let is_first = mailbox.calls.len() == 1;
            drop(mailbox);
            if is_first {
                self.wake_loop();
            }
        }
    }
}

pub(crate) fn build_overload_error() -> CallError {
    CallError::Busy(format!("the node has {MAX_CALL_COUNT} calls pending; try again"))
}
