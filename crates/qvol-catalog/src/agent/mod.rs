//! One host's catalog logic, as a deterministic state machine.
//!
//! Its parts are `async` functions on a private single-threaded executor. They can wait only for
//! what [`io::Io`] offers, so their behaviour depends on nothing but the inputs and the seed.

mod io;

use std::{rc::Rc, time::Duration};

use futures::executor::LocalPool;
use qvol_core::{Call, CallResult, NodeId};

use crate::{Operation, OperationResult, StoreHealth, StoreRequest, StoreResult};

/// What the caller must do on the agent's behalf.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AgentEvent {
    /// Answer with [`Agent::handle_store_result`]. The agent times out by itself, after
    /// [`STORE_TIMEOUT`](crate::STORE_TIMEOUT), so the request or its result may be lost or late.
    Store { token: u64, request: StoreRequest },
    /// Pass to the local node, and answer with [`Agent::handle_call_result`].
    Call { token: u64, call: Call, timeout: Duration },
    /// Answers [`Agent::start_operation`].
    Completed { token: u64, result: OperationResult },
}

/// One iteration of the caller's loop is: [`Agent::set_time`], every input that is ready,
/// [`Agent::poll`], then [`Agent::pop_event`] until it returns `None`. The caller then sleeps until
/// an input or [`Agent::get_deadline`]. The agent has no durable state.
pub struct Agent {
    executor: LocalPool,
    io: Rc<io::Io>,
}

impl Agent {
    /// `seed` must differ at each start. `now` is monotonic, and is displayed as time since 1970.
    pub fn new(_node: NodeId, seed: u64, now: Duration) -> Self {
        Self { executor: LocalPool::new(), io: Rc::new(io::Io::new(seed, now)) }
    }

    pub fn set_time(&mut self, now: Duration) {
        self.io.now.set(now);
    }

    pub fn get_deadline(&self) -> Duration {
        self.io
            .timers
            .get_first_key()
            .map_or(self.io.get_time() + Duration::from_secs(1), |(deadline, _)| deadline)
    }

    pub fn poll(&mut self) {
        self.executor.run_until_stalled();
    }

    pub fn pop_event(&mut self) -> Option<AgentEvent> {
        self.io.events.borrow_mut().pop_front()
    }

    pub fn handle_store_result(&mut self, token: u64, result: StoreResult) {
        self.io.store_requests.complete(token, result);
    }

    pub fn handle_call_result(&mut self, token: u64, result: CallResult) {
        self.io.calls.complete(token, result);
    }

    /// `token` is only echoed, in [`AgentEvent::Completed`].
    pub fn start_operation(&mut self, token: u64, _operation: Operation, _timeout: Duration) {
        let result = Err(crate::IntentError::Unavailable("not implemented yet".into()));
        self.io.events.borrow_mut().push_back(AgentEvent::Completed { token, result });
    }

    pub fn get_health(&self) -> StoreHealth {
        self.io.health.borrow().clone()
    }
}
