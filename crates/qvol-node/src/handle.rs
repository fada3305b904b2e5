//! How other threads reach the gateway.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    net::TcpListener,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use mio::Waker;
use qvol_core::{
    Call, CallError, CallResult, CertificateExpiry, ClosedListener, LoopMetrics, NodeClient, NodeId,
};

use crate::restart::StepRequest;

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
pub(crate) struct Requests {
    pub calls: VecDeque<QueuedCall>,
    pub restart_step: Option<StepRequest>,
    pub nbd_listener: Option<TcpListener>,
    pub certificate_expiries: Option<Vec<CertificateExpiry>>,
    /// All of them, by setting.
    pub closed_listeners: BTreeMap<String, ClosedListener>,
}

#[derive(Default)]
struct Mailbox {
    requests: Requests,
    is_closed: bool,
    metrics: LoopMetrics,
}

struct Shared {
    node_id: NodeId,
    waker: Waker,
    mailbox: Mutex<Mailbox>,
    iteration_count: AtomicU64,
    is_duplicate: AtomicBool,
    is_shutdown_requested: AtomicBool,
}

/// Reaches the gateway of a [`crate::Host`] from any thread. No method waits for the loop.
#[derive(Clone)]
pub struct Handle(Arc<Shared>);

impl Handle {
    pub(crate) fn new(node_id: NodeId, waker: Waker) -> Self {
        let iteration_count = AtomicU64::new(0);
        Self(Arc::new(Shared {
            node_id,
            waker,
            mailbox: Mutex::default(),
            iteration_count,
            is_duplicate: AtomicBool::new(false),
            is_shutdown_requested: AtomicBool::new(false),
        }))
    }

    /// Returns a snapshot that a running loop refreshes about every 100 ms.
    pub fn get_metrics(&self) -> LoopMetrics {
        self.lock_mailbox().metrics.clone()
    }

    /// For the watchdog: grows at least once a second unless the gateway's thread is hung.
    pub fn get_iteration_count(&self) -> u64 {
        self.0.iteration_count.load(Ordering::Relaxed)
    }

    /// Makes the loop hand over its controllers and return, within a few seconds.
    pub fn request_shutdown(&self) {
        self.0.is_shutdown_requested.store(true, Ordering::SeqCst);
        self.wake_loop();
    }

    pub fn is_shutdown_requested(&self) -> bool {
        self.0.is_shutdown_requested.load(Ordering::SeqCst)
    }

    /// Drops `request` if the gateway is gone.
    pub(crate) fn request_restart_step(&self, request: StepRequest) {
        let mut mailbox = self.lock_mailbox();
        mailbox.requests.restart_step = (!mailbox.is_closed).then_some(request);
        drop(mailbox);
        self.wake_loop();
    }

    /// Serves NBD on a TCP listener that could not be opened at the start.
    pub fn add_nbd_listener(&self, listener: TcpListener) {
        self.lock_mailbox().requests.nbd_listener = Some(listener);
        self.wake_loop();
    }

    /// Makes the status report why the listener of `setting` cannot be opened, or stop doing so.
    pub fn set_listener_error(&self, setting: &str, error: Option<String>) {
        let listeners = &mut self.lock_mailbox().requests.closed_listeners;
        match error {
            Some(error) => {
                listeners.insert(setting.into(), ClosedListener { setting: setting.into(), error })
            }
            None => listeners.remove(setting),
        };
        self.wake_loop();
    }

    /// Sets the certificates that the status reports.
    pub fn set_certificate_expiries(&self, expiries: Vec<CertificateExpiry>) {
        self.lock_mailbox().requests.certificate_expiries = Some(expiries);
        self.wake_loop();
    }

    pub(crate) fn count_iteration(&self) {
        self.0.iteration_count.store(self.get_iteration_count() + 1, Ordering::Relaxed);
    }

    pub(crate) fn set_duplicate(&self, is_duplicate: bool) {
        self.0.is_duplicate.store(is_duplicate, Ordering::Relaxed);
    }

    pub(crate) fn publish_metrics(&self, metrics: LoopMetrics) {
        self.lock_mailbox().metrics = metrics;
    }

    pub(crate) fn take_requests(&self) -> Requests {
        let requests = &mut self.lock_mailbox().requests;
        let closed_listeners = requests.closed_listeners.clone();
        mem::replace(requests, Requests { closed_listeners, ..Requests::default() })
    }

    /// Fails the queued calls and all later ones.
    pub(crate) fn close(&self) {
        self.lock_mailbox().is_closed = true;
        drop(self.take_requests());
    }

    fn lock_mailbox(&self) -> MutexGuard<'_, Mailbox> {
        self.0.mailbox.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn wake_loop(&self) {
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
        } else if mailbox.requests.calls.len() == MAX_CALL_COUNT {
            drop(mailbox);
            callback.complete(Err(build_overload_error()));
        } else {
            mailbox.requests.calls.push_back(QueuedCall { call, timeout, callback });
            let is_first = mailbox.requests.calls.len() == 1;
            drop(mailbox);
            if is_first {
                self.wake_loop();
            }
        }
    }
}

/// For the catalog's agent. Its calls fail while the peers refuse this process as a duplicate, or it would
/// publish this address, and a restarted peer would dial the wrong process.
pub struct CatalogHandle(pub Handle);

impl NodeClient for CatalogHandle {
    fn get_node_id(&self) -> NodeId {
        self.0.get_node_id()
    }

    fn start_call(
        &self,
        call: Call,
        timeout: Duration,
        on_result: Box<dyn FnOnce(CallResult) + Send>,
    ) {
        let Self(handle) = self;
        if handle.0.is_duplicate.load(Ordering::Relaxed) {
            return on_result(Err(CallError::Busy("a newer process has this node's name".into())));
        }
        handle.start_call(call, timeout, on_result);
    }
}

pub(crate) fn build_overload_error() -> CallError {
    CallError::Busy(format!("the node has {MAX_CALL_COUNT} calls pending; try again"))
}
