//! One host's catalog logic, as a deterministic state machine.
//!
//! Its parts are `async` functions on a private single-threaded executor. They can wait only for
//! what [`io::Io`] offers, so their behaviour depends on nothing but the inputs and the seed.

mod abandonment;
mod client;
mod commit;
mod context;
mod create;
mod deletion;
mod duplicates;
mod follow;
mod generated_names;
mod host_chooser;
mod intent;
mod intent_driver;
mod io;
mod migration;
pub mod moves;
mod name_owners;
mod names;
mod policy;
mod polling;
mod prefix_reader;
mod probe;
mod reconciler;
mod reporter;
mod survey;
mod surveyed_hosts;
mod sync;
mod tenant_locks;
mod tombstones;
mod volume;
mod volume_index;

use std::{rc::Rc, time::Duration};

use futures::executor::LocalPool;
use qvol_core::{CallResult, NodeId};

use self::context::Context;
pub use self::{io::AgentEvent, tombstones::MAX_STORED_TOMBSTONE_COUNT};
use crate::{Operation, StoreHealth, StoreResult};

/// One iteration of the caller's loop is: [`Agent::set_time`], every input that is ready,
/// [`Agent::poll`], then [`Agent::pop_event`] until it returns `None`. The caller then sleeps until
/// an input or [`Agent::get_deadline`]. The agent has no durable state.
pub struct Agent {
    executor: LocalPool,
    context: Rc<Context>,
}

impl Agent {
    /// `seed` must differ at each start. `now` is monotonic, and is displayed as time since 1970.
    pub fn new(node: NodeId, seed: u64, now: Duration) -> Self {
        let executor = LocalPool::new();
        let context =
            Rc::new(Context::new(node, io::Io::new(seed, now, executor.spawner()).into()));
        // First, so that it reads the cached catalog before a sync replaces that.
        context.spawn(tombstones::remove_stale_listings);
        context.spawn(tombstones::run_settlement);
        context.spawn(tombstones::relist_restored_volumes);
        context.spawn(polling::run_polling);
        context.spawn(names::serve_name_queries);
        context.spawn(moves::run_rebalancer);
        Self { executor, context }
    }

    pub fn set_time(&mut self, now: Duration) {
        self.context.io.now.set(now);
    }

    /// Dates the following intents and volumes. No timer depends on it.
    pub fn set_wall_clock(&mut self, unix_time: u64) {
        let io = &self.context.io;
        io.clock_step_seconds.set(unix_time.wrapping_sub(io.get_time().as_secs()).cast_signed());
    }

    pub fn get_deadline(&self) -> Duration {
        let io = &self.context.io;
        io.timers.get_first_key().map_or(io.get_time(), |(deadline, _)| deadline)
    }

    pub fn poll(&mut self) {
        let io = &self.context.io;
        // Inputs first, so that a result that arrived during a pause is not taken for a timeout.
        self.executor.run_until_stalled();
        while let Some(timer) = io.timers.get_first_key().filter(|timer| timer.0 <= io.get_time()) {
            io.timers.complete(timer, ());
        }
        self.executor.run_until_stalled();
    }

    pub fn pop_event(&mut self) -> Option<AgentEvent> {
        self.context.io.events.borrow_mut().pop_front()
    }

    pub fn handle_store_result(&mut self, token: u64, result: StoreResult) {
        self.context.io.store_requests.complete(token, result);
    }

    pub fn handle_call_result(&mut self, token: u64, result: CallResult) {
        self.context.io.calls.complete(token, result);
    }

    /// `token` is only echoed, in [`AgentEvent::Completed`].
    pub fn start_operation(&mut self, token: u64, operation: Operation, timeout: Duration) {
        self.context.spawn(async move |context| {
            let result = client::run_operation(context, operation, timeout).await;
            context.io.events.borrow_mut().push_back(AgentEvent::Completed { token, result });
        });
    }

    pub fn get_health(&self) -> StoreHealth {
        let io = &self.context.io;
        let mut health = io.health.borrow().clone();
        health.since_unix_time =
            health.since_unix_time.saturating_add_signed(io.clock_step_seconds.get());
        health
    }
}
