//! Runs the gateway on the thread of a host's only shard while both are lightly loaded, so that no
//! wake-up separates them. See `journal/shared-thread.md`.
//!
//! The shard's thread *borrows* the gateway, and *deposits* it for each of its own iterations, since
//! those can wait for the disk. The gateway's own thread takes back a deposit that has grown old.

#[cfg(test)]
mod tests;

use std::{
    io,
    ops::ControlFlow,
    os::fd::AsRawFd,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::{
        Condvar, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use mio::{Interest, Registry, unix::SourceFd};

use crate::{
    event_loop::{Actor, BORROWED_TOKEN, EventLoop},
    load::Load,
};

/// A shard's iteration that takes longer ends the sharing.
const MAX_DEPOSIT_AGE: Duration = Duration::from_millis(2);
/// How often the gateway's thread looks for an old deposit. A guest waits for at most the sum of both.
const CHECK_INTERVAL: Duration = Duration::from_millis(4);
/// After a longer iteration, the shard does not borrow for this many times as long.
const BACKOFF_FACTOR: u32 = 250;
const MAX_BACKOFF: Duration = Duration::from_secs(30);
/// A shard that has not renewed its request for this long may hang. Exceeds a sample of its load.
const MAX_REQUEST_AGE: Duration = Duration::from_millis(30);

/// The limits within which two loops share a thread.
struct Limits {
    /// Of both together. Beyond it, each would often wait for the other.
    max_utilization: f32,
    /// Of each. Below it, the checks cost more wake-ups than the sharing saves.
    min_iterations_per_second: f32,
}

const START_LIMITS: Limits = Limits { max_utilization: 0.55, min_iterations_per_second: 700.0 };
const STOP_LIMITS: Limits = Limits { max_utilization: 0.7, min_iterations_per_second: 300.0 };

impl Limits {
    fn allow_sharing(&self, [first, second]: [Load; 2]) -> bool {
        // Two threads that poll need no wake-up, and serve a serial writer sooner than one.
        !(first.has_polled || second.has_polled)
            && first.utilization + second.utilization <= self.max_utilization
            && first.iterations_per_second.min(second.iterations_per_second)
                >= self.min_iterations_per_second
    }
}

/// A gateway with its loop.
pub(crate) struct Lendable<A> {
    pub event_loop: EventLoop,
    pub actor: A,
    /// Set once the loop has ended. A panic ends it on any thread, since it leaves the state invalid.
    result: Option<thread::Result<io::Result<()>>>,
}

impl<A: Actor> Lendable<A> {
    /// Waits for input if `may_wait`, and then runs one iteration.
    fn run_once(&mut self, may_wait: bool) {
        let run = || {
            let result = match may_wait {
                true => self.event_loop.wait_for_input(self.actor.get_poll_time(), None),
                false => self.event_loop.collect_events(Duration::ZERO),
            };
            match result {
                Ok(()) => self.event_loop.run_iteration(&mut self.actor).break_value().map(Ok),
                Err(error) => Some(Err(error)),
            }
        };
        self.result = catch_unwind(AssertUnwindSafe(run)).transpose();
    }
}

/// Where the gateway passes between its own thread and a shard's.
pub(crate) struct Exchange<A> {
    state: Mutex<State<A>>,
    returned: Condvar,
    /// Spares a shard the lock while the gateway's thread keeps the gateway.
    is_lent: AtomicBool,
    start_limits: Limits,
    stop_limits: Limits,
}

struct State<A> {
    shard_count: usize,
    /// When the shard last asked for the gateway, and its load then.
    request: Option<(Instant, Load)>,
    /// With the time of the deposit, or `None` if it is returned for good.
    deposit: Option<(Box<Lendable<A>>, Option<Instant>)>,
}

impl<A> Default for Exchange<A> {
    fn default() -> Self {
        let state = Mutex::new(State { shard_count: 0, request: None, deposit: None });
        Self {
            state,
            returned: Condvar::new(),
            is_lent: AtomicBool::new(false),
            start_limits: START_LIMITS,
            stop_limits: STOP_LIMITS,
        }
    }
}

impl<A: Actor> Exchange<A> {
    /// Runs `actor` until it ends its loop, then closes the links and returns it.
    pub fn run_gateway(
        &self,
        mut event_loop: EventLoop,
        actor: A,
        wake_shards: impl Fn(),
    ) -> (A, io::Result<()>) {
        event_loop.start();
        let mut gateway = Box::new(Lendable { event_loop, actor, result: None });
        loop {
            gateway.run_once(true);
            if let Some(load) = gateway.event_loop.take_load_sample()
                && gateway.result.is_none()
                && self.accept_request(load)
            {
                self.lock_state().deposit = Some((gateway, Some(Instant::now())));
                self.is_lent.store(true, Relaxed);
                wake_shards();
                gateway = self.wait_for_return();
                self.is_lent.store(false, Relaxed);
            }
            if let Some(result) = gateway.result {
                return (gateway.actor, result.unwrap_or_else(|payload| resume_unwind(payload)));
            }
        }
    }

    fn accept_request(&self, gateway_load: Load) -> bool {
        self.lock_state().request.take().is_some_and(|(requested_at, shard_load)| {
            requested_at.elapsed() < MAX_REQUEST_AGE
                && self.start_limits.allow_sharing([gateway_load, shard_load])
        })
    }

    fn wait_for_return(&self) -> Box<Lendable<A>> {
        let mut state = self.lock_state();
        loop {
            let is_due = |at: Option<Instant>| at.is_none_or(|at| at.elapsed() >= MAX_DEPOSIT_AGE);
            if let Some((gateway, _)) = state.deposit.take_if(|(_, at)| is_due(*at)) {
                return gateway;
            }
            (state, _) = (self.returned.wait_timeout(state, CHECK_INTERVAL))
                .unwrap_or_else(PoisonError::into_inner);
        }
    }

    /// Runs `actor` until it ends its loop, and then closes the links.
    pub fn run_shard(
        &self,
        mut event_loop: EventLoop,
        actor: &mut impl Actor,
        may_borrow: bool,
    ) -> io::Result<()> {
        event_loop.start();
        self.lock_state().shard_count += 1;
        let mut borrower =
            Borrower { exchange: self, gateway: None, registration: None, next_request_time: None };
        while borrower.run_once(&mut event_loop, actor)?.is_continue() {
            if let Some(load) = event_loop.take_load_sample().filter(|_| may_borrow) {
                borrower.apply_load(load);
            }
        }
        Ok(())
    }
}

impl<A> Exchange<A> {
    fn lock_state(&self) -> MutexGuard<'_, State<A>> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A shard's side of the [`Exchange`].
struct Borrower<'a, A> {
    exchange: &'a Exchange<A>,
    gateway: Option<Box<Lendable<A>>>,
    /// The gateway's epoll instance, while the shard's watches it.
    registration: Option<Registry>,
    next_request_time: Option<Instant>,
}

impl<A: Actor> Borrower<'_, A> {
    /// Waits for input, and then runs each of the two that has some.
    fn run_once(
        &mut self,
        event_loop: &mut EventLoop,
        shard: &mut impl Actor,
    ) -> io::Result<ControlFlow<()>> {
        self.update_registration(event_loop.get_registry());
        let borrowed_loop = self.gateway.as_ref().map(|gateway| &gateway.event_loop);
        event_loop.wait_for_input(shard.get_poll_time(), borrowed_loop)?;
        if let Some(gateway) = &mut self.gateway {
            if event_loop.has_event(|token| token == BORROWED_TOKEN) || gateway.event_loop.is_due()
            {
                gateway.run_once(false);
            }
            if gateway.result.is_some() {
                self.return_gateway();
            } else if !event_loop.has_event(|token| token != BORROWED_TOKEN) && !event_loop.is_due()
            {
                return Ok(ControlFlow::Continue(()));
            }
        }
        if let Some(gateway) = self.gateway.take() {
            self.exchange.lock_state().deposit = Some((gateway, Some(Instant::now())));
        }
        let flow = event_loop.run_iteration(shard);
        if self.exchange.is_lent.load(Relaxed) {
            let deposit = self.exchange.lock_state().deposit.take_if(|(_, at)| at.is_some());
            self.gateway = deposit.map(|(gateway, _)| gateway);
        }
        let duration = event_loop.get_iteration_time();
        if duration >= MAX_DEPOSIT_AGE {
            let time = Instant::now() + (duration * BACKOFF_FACTOR).min(MAX_BACKOFF);
            self.next_request_time = self.next_request_time.max(Some(time));
            self.return_gateway();
        }
        Ok(flow)
    }

    /// Watches the gateway's descriptors exactly while it is borrowed.
    fn update_registration(&mut self, registry: &Registry) {
        if let Some(watched) = self.registration.take_if(|_| self.gateway.is_none()) {
            _ = registry.deregister(&mut SourceFd(&watched.as_raw_fd()));
        } else if let (Some(gateway), None) = (&self.gateway, &self.registration) {
            let watched = gateway.event_loop.get_registry().try_clone().and_then(|watched| {
                let source = &mut SourceFd(&watched.as_raw_fd());
                registry.register(source, BORROWED_TOKEN, Interest::READABLE).map(|()| watched)
            });
            match watched {
                Ok(watched) => self.registration = Some(watched),
                // As without a free descriptor.
                Err(_) => self.return_gateway(),
            }
        }
    }

    /// Asks for the gateway, or returns it, after a sample of the shard's `load`.
    fn apply_load(&mut self, load: Load) {
        let (mut state, now) = (self.exchange.lock_state(), Instant::now());
        // With several shards, most messages would still need a wake-up.
        let may_borrow = state.shard_count == 1 && self.next_request_time <= Some(now);
        state.request = (may_borrow && self.gateway.is_none()).then_some((now, load));
        drop(state);
        if let Some(gateway) = &self.gateway
            && !(may_borrow
                && self.exchange.stop_limits.allow_sharing([gateway.event_loop.get_load(), load]))
        {
            self.return_gateway();
        }
    }
}

impl<A> Borrower<'_, A> {
    fn return_gateway(&mut self) {
        let mut state = self.exchange.lock_state();
        state.request = None;
        if let Some(gateway) = self.gateway.take() {
            state.deposit = Some((gateway, None));
            self.exchange.returned.notify_one();
        }
    }
}

impl<A> Drop for Borrower<'_, A> {
    fn drop(&mut self) {
        self.return_gateway();
        self.exchange.lock_state().shard_count -= 1;
    }
}
