//! Turns the agent's inputs and outputs into futures, without doing any I/O.

use std::{
    cell::RefCell,
    collections::{BTreeMap, VecDeque},
    pin::pin,
    time::Duration,
};

use futures::{
    channel::oneshot,
    future::{Either, select},
};
use qvol_core::{Call, CallError, CallResult};

use super::AgentEvent;
use crate::{STORE_TIMEOUT, StoreError, StoreHealth, StoreRequest, StoreResult, health::Access};

/// Added to a call's timeout, which the node itself enforces unless its event loop is stalled.
const CALL_GRACE: Duration = Duration::from_secs(1);

/// Futures that wait for a value, by key. Dropping a future removes its key.
pub(super) struct Waiters<K, T>(RefCell<BTreeMap<K, oneshot::Sender<T>>>);

impl<K: Ord + Copy, T> Waiters<K, T> {
    fn new() -> Self {
        Self(RefCell::default())
    }

    async fn wait(&self, key: K) -> T {
        struct Registration<'a, K: Ord, T>(&'a Waiters<K, T>, K);
        impl<K: Ord, T> Drop for Registration<'_, K, T> {
            fn drop(&mut self) {
                self.0.0.borrow_mut().remove(&self.1);
            }
        }
        let (sender, receiver) = oneshot::channel();
        self.0.borrow_mut().insert(key, sender);
        let _registration = Registration(self, key);
        receiver.await.expect("a sender is removed only to send")
    }

    /// Does nothing if the future has timed out.
    pub(super) fn complete(&self, key: K, value: T) {
        if let Some(sender) = self.0.borrow_mut().remove(&key) {
            let _ = sender.send(value);
        }
    }

    pub(super) fn get_first_key(&self) -> Option<K> {
        self.0.borrow().keys().next().copied()
    }
}

pub(super) struct Io {
    pub now: std::cell::Cell<Duration>,
    pub rng: RefCell<fastrand::Rng>,
    pub health: RefCell<StoreHealth>,
    pub events: RefCell<VecDeque<AgentEvent>>,
    pub timers: Waiters<(Duration, u64), ()>,
    pub store_requests: Waiters<u64, StoreResult>,
    pub calls: Waiters<u64, CallResult>,
    last_token: std::cell::Cell<u64>,
}

impl Io {
    pub fn new(seed: u64, now: Duration) -> Self {
        let health = StoreHealth { since_unix_time: now.as_secs(), ..StoreHealth::default() };
        Self {
            now: now.into(),
            rng: fastrand::Rng::with_seed(seed).into(),
            health: health.into(),
            events: RefCell::default(),
            timers: Waiters::new(),
            store_requests: Waiters::new(),
            calls: Waiters::new(),
            last_token: 0.into(),
        }
    }

    pub fn get_time(&self) -> Duration {
        self.now.get()
    }

    pub fn generate_id(&self) -> u64 {
        self.rng.borrow_mut().u64(..)
    }

    /// Returns a random duration below `limit`.
    pub fn generate_jitter(&self, limit: Duration) -> Duration {
        limit.mul_f64(self.rng.borrow_mut().f64())
    }

    fn allocate_token(&self) -> u64 {
        self.last_token.update(|token| token + 1);
        self.last_token.get()
    }

    pub async fn sleep_until(&self, deadline: Duration) {
        if deadline > self.get_time() {
            self.timers.wait((deadline, self.allocate_token())).await;
        }
    }

    pub async fn sleep(&self, duration: Duration) {
        self.sleep_until(self.get_time() + duration).await;
    }

    /// Returns `None`, and drops `future`, if it is still pending at `deadline`.
    pub async fn run_until<T>(
        &self,
        deadline: Duration,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        match select(pin!(future), pin!(self.sleep_until(deadline))).await {
            Either::Left((value, _)) => Some(value),
            Either::Right(_) => None,
        }
    }

    /// Makes one attempt.
    pub async fn execute(&self, request: StoreRequest) -> StoreResult {
        let token = self.allocate_token();
        let access = match request {
            StoreRequest::Get(_) => Access::Get,
            StoreRequest::Commit(_) => Access::Write,
            _ => Access::Scan,
        };
        self.health.borrow_mut().write_count += u64::from(access == Access::Write);
        self.events.borrow_mut().push_back(AgentEvent::Store { token, request });
        let reply =
            self.run_until(self.get_time() + STORE_TIMEOUT, self.store_requests.wait(token));
        let result = reply.await.unwrap_or_else(|| {
            Err(StoreError::Unavailable(format!("no answer within {STORE_TIMEOUT:?}")))
        });
        self.health.borrow_mut().record_result(self.get_time(), access, &result);
        result
    }

    pub async fn call(&self, call: Call, timeout: Duration) -> CallResult {
        let token = self.allocate_token();
        self.events.borrow_mut().push_back(AgentEvent::Call { token, call, timeout });
        let reply = self.run_until(self.get_time() + timeout + CALL_GRACE, self.calls.wait(token));
        reply.await.unwrap_or(Err(CallError::Timeout))
    }
}

/// Exponential backoff with jitter.
pub(super) struct Backoff {
    delay: Duration,
}

impl Backoff {
    const MAX_DELAY: Duration = Duration::from_secs(4);

    pub fn new() -> Self {
        Self { delay: Duration::from_millis(40) }
    }

    pub fn get_next_delay(&mut self, io: &Io) -> Duration {
        let half = self.delay / 2;
        self.delay = (self.delay * 2).min(Self::MAX_DELAY);
        half + io.generate_jitter(half)
    }

    pub async fn wait(&mut self, io: &Io) {
        io.sleep(self.get_next_delay(io)).await;
    }
}
