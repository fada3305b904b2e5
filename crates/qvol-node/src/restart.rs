//! The gateway's part in a planned restart: it hands the controllers over, waits for a moment without
//! requests, and saves what the next process needs. `journal/planned-restart.md` has the reasons.

use std::{
    collections::BTreeMap,
    os::fd::OwnedFd,
    sync::{Arc, mpsc},
    time::Duration,
};

use qvol_core::{Gateway, HostInfo, NodeId, RestartToken, SavedFrontend};
use serde::{Deserialize, Serialize};

use crate::{
    Handle, Shards,
    clients::{Clients, SavedClients},
};

const HANDOVER_TIMEOUT: Duration = Duration::from_secs(3);
/// A disk that takes longer to close counts as hung.
const DISK_TIMEOUT: Duration = Duration::from_secs(5);
/// Starts again whenever a piece ends on the oldest request's connection.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// Covers a connection's full queue at the lowest rate limit.
const MAX_DRAIN_TIME: Duration = Duration::from_secs(30);
/// A connection with an older request, as under a rate limit, is drained before the others pause.
pub(crate) const SLOW_REQUEST_AGE: Duration = Duration::from_millis(25);
/// The longest time for which all connections wait for the requests of one.
const PAUSE_TIMEOUT: Duration = Duration::from_millis(40);
const CHECK_INTERVAL: Duration = Duration::from_millis(2);

/// The next and the previous release read this. Add only fields with `#[serde(default)]`.
#[derive(Debug, Serialize, Deserialize)]
pub struct SavedHost {
    /// `qvol attach` has no catalog on disk.
    pub(crate) hosts: Arc<BTreeMap<NodeId, HostInfo>>,
    #[serde(default)]
    pub(crate) policy: Arc<qvol_core::ClusterPolicy>,
    pub(crate) frontend: SavedFrontend,
    pub(crate) clients: SavedClients,
}

/// A host between two processes.
pub struct SuspendedHost {
    pub saved: SavedHost,
    /// One for each connection in `saved`.
    pub sockets: Vec<OwnedFd>,
}

#[derive(Debug, thiserror::Error)]
pub enum RestartError {
    #[error("no other host took the controllers within {HANDOVER_TIMEOUT:?}; see `qvol status`")]
    Handover,
    #[error("a client's request did not end in time; see `qvol status`, and the volumes' limits")]
    Drain,
    #[error("a disk did not close within {DISK_TIMEOUT:?}")]
    HungDisk,
    #[error("the process is stopping, or its peers refuse it as a duplicate")]
    Stopping,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Step {
    HandOver,
    /// Ends the gateway's loop if it succeeds.
    Drain,
}

pub(crate) struct StepRequest {
    step: Step,
    keeps_probes: bool,
    result_sender: mpsc::Sender<Result<(), RestartError>>,
}

/// Makes [`crate::Host::run_until_suspended`] return a [`SuspendedHost`]. Clients are served until the last moment,
/// through the other hosts. `is_quiet` says whether `execve` would wait for no thread, and
/// `keeps_probes` whether the next binary can continue a connection that has been probed.
///
/// After [`RestartError::HungDisk`] the caller must stop the process. After any other error the host
/// serves as before.
pub fn suspend_host(
    gateway: &Handle,
    shards: &Shards,
    keeps_probes: bool,
    is_quiet: impl Fn() -> bool,
) -> Result<(), RestartError> {
    let run_step = |step| {
        let (result_sender, result) = mpsc::channel();
        gateway.request_restart_step(StepRequest { step, keeps_probes, result_sender });
        result.recv().unwrap_or(Err(RestartError::Stopping))
    };
    run_step(Step::HandOver)?;
    tracing::info!("handed the controllers over");
    let suspended = shards.suspend_all(DISK_TIMEOUT, is_quiet).ok_or(RestartError::HungDisk)?;
    tracing::info!("closed the disks");
    run_step(Step::Drain).inspect_err(|error| {
        if !matches!(error, RestartError::Stopping) {
            suspended.into_iter().for_each(|resume| resume(shards));
        }
    })
}

/// A restart in progress, on the gateway's thread.
pub(crate) struct Restart {
    token: RestartToken,
    /// `None` while the disks close.
    request: Option<StepRequest>,
    requested_at: Duration,
    /// Since when all connections are paused.
    paused_at: Option<Duration>,
    /// From [`Gateway::find_oldest_pieces`], at the last check.
    oldest_pieces: Option<(Duration, usize)>,
    /// When `oldest_pieces` last changed.
    progress_at: Duration,
}

pub(crate) enum Progress {
    CheckAt(Duration),
    Failed(RestartError),
    Suspended(Box<SuspendedHost>),
}

impl Restart {
    pub fn start(gateway: &mut Gateway) -> Self {
        let token = gateway.start_restart();
        let (requested_at, progress_at) = Default::default();
        Self {
            token,
            request: None,
            requested_at,
            paused_at: None,
            oldest_pieces: None,
            progress_at,
        }
    }

    pub fn start_step(&mut self, request: StepRequest, now: Duration) {
        (self.request, self.requested_at, self.progress_at) = (Some(request), now, now);
    }

    pub fn cancel(mut self, error: RestartError, gateway: &mut Gateway, clients: &mut Clients) {
        gateway.cancel_restart(self.token);
        clients.resume_connections();
        self.finish_step(Err(error));
    }

    fn finish_step(&mut self, result: Result<(), RestartError>) {
        self.request.take().map(|request| request.result_sender.send(result));
    }

    /// Call this at the end of an iteration, when the replies have been sent.
    pub fn advance(
        &mut self,
        gateway: &mut Gateway,
        clients: &mut Clients,
        now: Duration,
    ) -> Progress {
        let elapsed = now - self.requested_at;
        match self.request.as_ref().map(|request| request.step) {
            None => return Progress::CheckAt(Duration::MAX),
            Some(Step::HandOver) if gateway.has_handed_over() => self.finish_step(Ok(())),
            Some(Step::HandOver) if elapsed > HANDOVER_TIMEOUT => {
                return Progress::Failed(RestartError::Handover);
            }
            Some(Step::HandOver) => {}
            Some(Step::Drain) if gateway.is_quiescent() => {
                let keeps_probes = self.request.as_ref().is_some_and(|it| it.keeps_probes);
                let (clients, sockets) = clients.save(gateway, keeps_probes);
                let (hosts, frontend) =
                    (gateway.get_catalog().hosts.clone(), gateway.save_frontend());
                self.finish_step(Ok(()));
                let policy = gateway.get_catalog().policy.clone();
                let saved = SavedHost { hosts, policy, frontend, clients };
                return Progress::Suspended(Box::new(SuspendedHost { saved, sockets }));
            }
            Some(Step::Drain)
                if now > self.progress_at + DRAIN_TIMEOUT || elapsed > MAX_DRAIN_TIME =>
            {
                return Progress::Failed(RestartError::Drain);
            }
            Some(Step::Drain) => self.pause_connections(gateway, clients, now),
        }
        Progress::CheckAt(now + CHECK_INTERVAL)
    }

    /// Pauses the slowest connections first, and all others only once those and the closed ones are idle.
    fn pause_connections(&mut self, gateway: &Gateway, clients: &mut Clients, now: Duration) {
        let oldest_pieces = gateway.find_oldest_pieces();
        // The requests of closed connections have no start time here, and may be the ones that are stuck.
        if std::mem::replace(&mut self.oldest_pieces, oldest_pieces) != oldest_pieces
            && !gateway.has_orphaned_writes()
        {
            self.progress_at = now;
        }
        // A paused connection waits for the others, so one late request must not tie it to a long backlog.
        let oldest_age = clients.find_oldest_start().map_or(Duration::ZERO, |at| now - at);
        let slow_age = SLOW_REQUEST_AGE.max(oldest_age / 2);
        if self.paused_at.take_if(|at| now > *at + PAUSE_TIMEOUT).is_some() {
            clients.pause_connections(now, |_, oldest_start| oldest_start.is_some());
        } else if self.paused_at.is_some()
            || (clients.pause_connections(now, |pause, oldest_start| match pause {
                // It waits for about as long as it has drained, so that similar backlogs end together.
                Some(it) => now - it.busy_at <= it.busy_at - it.started_at + PAUSE_TIMEOUT,
                None => oldest_start.is_some_and(|at| now > at + slow_age),
            }) && !gateway.has_orphaned_writes())
        {
            self.paused_at.get_or_insert(now);
            clients.pause_connections(now, |_, _| true);
        }
    }
}
