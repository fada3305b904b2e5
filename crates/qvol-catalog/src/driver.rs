//! Runs an [`Agent`] on its own thread, against a real store and the node's event loop.

use std::{
    collections::BTreeMap,
    hash::{BuildHasher, RandomState},
    io,
    path::Path,
    sync::Arc,
    time::{Duration, SystemTime},
};

use qvol_core::{CallResult, ClusterId, NodeClient, VolumeLocation};
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::{Instant, sleep_until, timeout},
};

use crate::*;

/// Each DNS lookup of an endpoint takes one, and outlasts its request. Tokio's default is 512.
const MAX_BLOCKING_THREAD_COUNT: usize = 8;
/// Operations in progress; more wait in their callers.
const MAX_ACTIVE_OPERATION_COUNT: usize = 1024;

type Submission = (Operation, Duration, oneshot::Sender<OperationResult>);

enum Completion {
    Store(u64, StoreResult),
    Call(u64, CallResult),
}

/// A handle to the catalog's thread, which ends when the last clone is dropped.
///
/// Each operation returns within about its `timeout`, and within about 8 s if the store is down.
/// See [`Operation`] for what each does. The futures work on any runtime.
#[derive(Clone)]
pub struct Catalog {
    submissions: mpsc::Sender<Submission>,
    health: watch::Receiver<StoreHealth>,
    store_kind: &'static str,
}

impl Catalog {
    /// Starts syncing, reporting and reconciling for a host. Fails only if `config` is invalid; it
    /// does not wait for the store.
    pub fn start(
        config: &StoreConfig,
        cluster: ClusterId,
        cache_directory: Option<&Path>,
        node: Arc<dyn NodeClient>,
    ) -> io::Result<Self> {
        let store = config.open_with_cache(cluster, cache_directory)?.into();
        let runtime = tokio::runtime::Builder::new_current_thread()
            .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
            .enable_all()
            .build()?;
        let (submissions, submission_receiver) = mpsc::channel(1);
        let (health_sender, health) = watch::channel(StoreHealth::default());
        std::thread::Builder::new().name("catalog".into()).spawn(move || {
            runtime.block_on(run_agent(store, node, submission_receiver, health_sender));
        })?;
        Ok(Self { submissions, health, store_kind: config.get_kind() })
    }

    /// Never waits for the store.
    pub fn get_health(&self) -> StoreHealth {
        StoreHealth { kind: self.store_kind.into(), ..self.health.borrow().clone() }
    }

    pub async fn execute(&self, operation: Operation, timeout: Duration) -> OperationResult {
        let (sender, receiver) = oneshot::channel();
        // If this fails, `sender` is dropped and `receiver` reports it.
        let _ = self.submissions.send((operation, timeout, sender)).await;
        receiver.await.map_err(|_| {
            IntentError::UnknownOutcome("the catalog's thread has stopped: restart the node".into())
        })?
    }

    pub async fn create_volumes(
        &self,
        specs: Vec<VolumeSpec>,
        are_names_generated: bool,
        timeout: Duration,
    ) -> Result<Vec<Result<VolumeLocation, IntentError>>, IntentError> {
        let operation = match are_names_generated {
            true => Operation::CreateGeneratedVolumes(specs),
            false => Operation::CreateVolumes(specs),
        };
        match self.execute(operation, timeout).await? {
            OperationReply::Created(results) => Ok(results),
            reply => unreachable!("CreateVolumes returned {reply:?}"),
        }
    }

    pub async fn list_intents(&self, timeout: Duration) -> Result<Vec<PendingIntent>, IntentError> {
        match self.execute(Operation::ListIntents, timeout).await? {
            OperationReply::Intents(intents) => Ok(intents),
            reply => unreachable!("ListIntents returned {reply:?}"),
        }
    }
}

async fn run_agent(
    store: Arc<dyn Store>,
    node: Arc<dyn NodeClient>,
    mut submissions: mpsc::Receiver<Submission>,
    health: watch::Sender<StoreHealth>,
) {
    let start = Instant::now();
    let start_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let seed = RandomState::new().hash_one(start);
    let mut agent = Agent::new(node.get_node_id(), seed, start_time);
    // Bounded by the agent, which limits its requests and calls in flight.
    let (completion_sender, mut completions) = mpsc::unbounded_channel();
    let mut waiters = BTreeMap::<u64, oneshot::Sender<OperationResult>>::new();
    for next_token in 0.. {
        agent.set_time(start_time + start.elapsed());
        agent.set_wall_clock(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs());
        agent.poll();
        while let Some(event) = agent.pop_event() {
            // A failed send means that the receiver no longer needs the result.
            let sender = completion_sender.clone();
            match event {
                AgentEvent::Store { token, request } => {
                    let store = store.clone();
                    tokio::spawn(async move {
                        if let Ok(result) = timeout(STORE_TIMEOUT, store.execute(request)).await {
                            let _ = sender.send(Completion::Store(token, result));
                        }
                    });
                }
                AgentEvent::Call { token, call, timeout } => {
                    let on_result =
                        move |result| drop(sender.send(Completion::Call(token, result)));
                    node.start_call(call, timeout, Box::new(on_result));
                }
                AgentEvent::Completed { token, result } => {
                    if let Some(waiter) = waiters.remove(&token) {
                        let _ = waiter.send(result);
                    }
                }
            }
        }
        health.send_replace(agent.get_health());
        let deadline = start + agent.get_deadline().saturating_sub(start_time);
        let mut completed = Vec::new();
        tokio::select! {
            submission = submissions.recv(), if waiters.len() < MAX_ACTIVE_OPERATION_COUNT => {
                let Some((operation, timeout, waiter)) = submission else { return };
                waiters.insert(next_token, waiter);
                agent.start_operation(next_token, operation, timeout);
            }
            _ = completions.recv_many(&mut completed, usize::MAX) => {}
            () = sleep_until(deadline) => {}
        }
        for completion in completed {
            match completion {
                Completion::Store(token, result) => agent.handle_store_result(token, result),
                Completion::Call(token, result) => agent.handle_call_result(token, result),
            }
        }
    }
}
