//! Calls to the cluster through the local node. Nothing here touches the store.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    pin::pin,
    sync::{Arc, Mutex, MutexGuard, PoisonError, Weak},
    time::Duration,
};

use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use qvol_catalog::{Catalog, StoreState};
use qvol_core::{
    Call, CallError, CallResult, CatalogCopy, HostCall, HostStatus, NodeClient, NodeId, Reply,
    StatusScope, compute_name_hash,
};
use tokio::{
    sync::{OnceCell, Semaphore},
    time::{Instant, sleep, timeout},
};

use crate::{
    ApiError, ApiResult, BroadcastReport, HostFailure, Liveness, liveness::Witnesses,
    survey::Survey, surveyed_volume::SurveyedVolume,
};

/// A host that has not answered by then is unreachable, which does not show that it is down. Leaves room for `qvol status` to finish
/// within 2 s.
pub(crate) const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// A survey outlasts [`STATUS_TIMEOUT`] while answers arrive at most this far apart: the delay is
/// then this node's own, such as a TLS handshake with each of hundreds of hosts.
const SURVEY_IDLE_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a report waits for a host that is known to be down, in case it has just returned.
const DOWN_HOST_TIMEOUT: Duration = Duration::from_millis(500);
/// The resolution of those timeouts.
const CHECK_INTERVAL: Duration = Duration::from_millis(20);
const MAX_SURVEY_DURATION: Duration = Duration::from_secs(4);
/// How many hosts a survey asks at once. The gateway makes their handshakes between its guests' requests.
const MIN_WINDOW: usize = 16;
/// A silent host leaves the window after this time.
const WINDOW_TIMEOUT: Duration = Duration::from_millis(125);
/// A larger fleet gets a larger window, so that even its last host is asked within 4 s.
const MAX_WINDOW_COUNT: usize = 32;
/// Covers a read of the store, and the time that hosts have to contradict it.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(900);
/// For calls that write to a host's disk.
pub const BROADCAST_TIMEOUT: Duration = Duration::from_secs(3);
/// How long [`Coverage::Majority`] waits for more answers, once the volume is known to serve.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(10);
/// An irreversible command takes a host for down only after this silence, as its peers do.
pub(crate) const DOWN_TIMEOUT: Duration = Duration::from_secs(4);
const BUSY_RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// Which of a volume's hosts a survey waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Coverage {
    AllHosts,
    /// For a caller that then asks the controller, so that a dead member does not delay it.
    Majority,
}

/// Which hosts a survey of all hosts waits for until its timeout.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Awaited {
    AllHosts,
    /// For a report, which no command acts on.
    HostsNotDown,
}

#[derive(Clone, Copy)]
struct ProgressTimes {
    /// When the latest host was first asked.
    last_start: Instant,
    /// Each page of a status counts.
    last_reply: Instant,
}

struct Progress(Mutex<ProgressTimes>);

impl Progress {
    fn new() -> Self {
        let now = Instant::now();
        Self(Mutex::new(ProgressTimes { last_start: now, last_reply: now }))
    }

    fn lock_times(&self) -> MutexGuard<'_, ProgressTimes> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub struct Cluster {
    pub node: Arc<dyn NodeClient>,
    /// Only its health is read.
    pub catalog: Catalog,
    /// Bounds the surveys of many hosts that run at once.
    pub survey_permits: Semaphore,
    /// Leaves some of `survey_permits` to the commands that ask only a few hosts.
    pub full_survey_permits: Semaphore,
    /// By [`Awaited`], the survey of all hosts that has not started yet, if a request waits for one.
    pub next_surveys: [Mutex<Weak<OnceCell<Survey>>>; 2],
}

impl Cluster {
    /// The timeout is enforced here too, so that a stuck event loop cannot hold a request.
    pub async fn call_once(&self, call: Call, timeout: Duration) -> CallResult {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.node.start_call(call, timeout, Box::new(|result| drop(sender.send(result))));
        let result = tokio::time::timeout(timeout, receiver).await;
        result.ok().and_then(Result::ok).unwrap_or(Err(CallError::Timeout))
    }

    /// Makes a call, and repeats it while its target is busy.
    pub async fn call(&self, call: Call, timeout: Duration) -> CallResult {
        let deadline = Instant::now() + timeout;
        loop {
            let remaining = deadline.saturating_duration_since(Instant::now());
            let result = self.call_once(call.clone(), remaining).await;
            let can_retry = Instant::now() + 4 * BUSY_RETRY_INTERVAL < deadline;
            if !(can_retry && matches!(result, Err(CallError::Busy(_)))) {
                return result;
            }
            sleep(BUSY_RETRY_INTERVAL).await;
        }
    }

    pub async fn get_catalog(&self) -> ApiResult<CatalogCopy> {
        match self.call(Call::GetCatalog, STATUS_TIMEOUT).await {
            Ok(Reply::Catalog(catalog)) => Ok(catalog),
            _ => Err(ApiError::unavailable("the node's event loop does not answer; check its log")),
        }
    }

    pub async fn get_host_status(&self, node: NodeId) -> Option<HostStatus> {
        let call_host = |call| self.call(Call::Host(node, call), STATUS_TIMEOUT);
        HostStatus::fetch_pages(StatusScope::Full, call_host).await.ok().map(|status| *status)
    }

    /// Returns whether one of `nodes` answers within [`DOWN_TIMEOUT`].
    pub async fn wait_for_any_host(&self, nodes: impl IntoIterator<Item = NodeId>) -> bool {
        let call = |node| Call::Host(node, HostCall::GetListing(String::new()));
        FuturesUnordered::from_iter(nodes.into_iter().map(|it| self.call(call(it), DOWN_TIMEOUT)))
            .any(|reply| std::future::ready(reply.is_ok()))
            .await
    }

    pub async fn survey_all(&self) -> ApiResult<Survey> {
        self.survey_all_with(Awaited::AllHosts).await
    }

    /// Asks every known host for its status. Concurrent callers share a survey, but never one that
    /// started before their call.
    pub async fn survey_all_with(&self, awaited: Awaited) -> ApiResult<Survey> {
        let lock_next =
            || self.next_surveys[awaited as usize].lock().unwrap_or_else(PoisonError::into_inner);
        let shared = {
            let mut next = lock_next();
            let shared = next.upgrade().unwrap_or_default();
            *next = Arc::downgrade(&shared);
            shared
        };
        let run_survey = async || {
            let _permit = self.full_survey_permits.acquire().await;
            *lock_next() = Weak::new();
            let catalog = self.get_catalog().await?;
            let nodes: Vec<NodeId> = catalog.hosts.keys().copied().collect();
            ApiResult::Ok(self.survey_hosts_with(catalog, &nodes, awaited).await)
        };
        shared.get_or_try_init(run_survey).await?;
        Ok(Arc::unwrap_or_clone(shared).into_inner().expect("the survey has ended"))
    }

    /// The configs in the answers have no events.
    pub async fn survey_hosts(&self, catalog: CatalogCopy, nodes: &[NodeId]) -> Survey {
        self.survey_hosts_with(catalog, nodes, Awaited::AllHosts).await
    }

    async fn survey_hosts_with(
        &self,
        catalog: CatalogCopy,
        nodes: &[NodeId],
        awaited: Awaited,
    ) -> Survey {
        let progress = &Progress::new();
        let ask_host = |node| async move {
            let call_host = move |call| self.call_in_survey(node, call, progress);
            HostStatus::fetch_pages(StatusScope::Brief, call_host).await.map(|status| *status)
        };
        let is_sufficient = |answers: &BTreeMap<NodeId, HostStatus>| {
            awaited == Awaited::HostsNotDown && {
                let witnesses = Witnesses::new(answers);
                let mut missing = nodes.iter().filter(|node| !answers.contains_key(node));
                missing.all(|node| witnesses.get_liveness(*node) == Liveness::Down)
            }
        };
        let answers = self.collect_answers(nodes, progress, ask_host, is_sufficient).await;
        self.build_survey(catalog, answers)
    }

    fn build_survey(&self, catalog: CatalogCopy, answers: BTreeMap<NodeId, HostStatus>) -> Survey {
        Survey { catalog, is_catalog_current: self.is_catalog_current(), answers }
    }

    /// Whether the node follows a store that is up and repaired.
    pub fn is_catalog_current(&self) -> bool {
        let store = self.catalog.get_health();
        store.state == StoreState::Available && !store.is_repairing && !store.is_sync_deferred
    }

    /// Returns the replies of the `nodes` that answer in time.
    pub async fn ask_hosts(&self, nodes: &[NodeId], call: HostCall) -> BTreeMap<NodeId, Reply> {
        let progress = Progress::new();
        let ask_host = |node| self.call_in_survey(node, call.clone(), &progress);
        self.collect_answers(nodes, &progress, ask_host, |_| false).await
    }

    async fn call_in_survey(
        &self,
        node: NodeId,
        call: HostCall,
        progress: &Progress,
    ) -> CallResult {
        let reply = self.call(Call::Host(node, call), MAX_SURVEY_DURATION).await?;
        progress.lock_times().last_reply = Instant::now();
        Ok(reply)
    }

    /// From [`DOWN_HOST_TIMEOUT`] after its last request, the survey ends early if `is_sufficient`.
    async fn collect_answers<T, F: Future<Output = Result<T, CallError>>>(
        &self,
        nodes: &[NodeId],
        progress: &Progress,
        ask_host: impl Fn(NodeId) -> F,
        is_sufficient: impl Fn(&BTreeMap<NodeId, T>) -> bool,
    ) -> BTreeMap<NodeId, T> {
        let _permit = self.survey_permits.acquire().await;
        progress.lock_times().last_start = Instant::now();
        let window = Semaphore::new(MIN_WINDOW.max(nodes.len() / MAX_WINDOW_COUNT));
        let mut pending = FuturesUnordered::from_iter(nodes.iter().map(|&node| {
            let (window, answer) = (&window, ask_host(node));
            async move {
                let permit = window.acquire().await;
                progress.lock_times().last_start = Instant::now();
                let mut answer = pin!(timeout(MAX_SURVEY_DURATION, answer));
                let early_result = timeout(WINDOW_TIMEOUT, &mut answer).await;
                drop(permit);
                (node, if let Ok(result) = early_result { result } else { answer.await })
            }
        }));
        let (mut answers, mut checked_count) = (BTreeMap::new(), 0);
        loop {
            match timeout(CHECK_INTERVAL, pending.next()).await {
                Ok(Some((node, Ok(Ok(answer))))) => drop(answers.insert(node, answer)),
                Ok(Some(_)) => {}
                Ok(None) => return answers,
                Err(_) => {
                    let ProgressTimes { last_start, last_reply } = *progress.lock_times();
                    let is_over = last_start.elapsed() >= STATUS_TIMEOUT
                        && last_reply.elapsed() >= SURVEY_IDLE_TIMEOUT;
                    let is_check_due = last_start.elapsed() >= DOWN_HOST_TIMEOUT
                        && mem::replace(&mut checked_count, answers.len()) < answers.len();
                    if is_over || (is_check_due && is_sufficient(&answers)) {
                        return answers;
                    }
                }
            }
        }
    }

    /// Asks `first_nodes`, and every node that appears in their configs of the volume `name`.
    /// Their answers list no other name. Also returns the nodes that were asked.
    async fn survey_volume(
        &self,
        catalog: CatalogCopy,
        name: &str,
        first_nodes: &[NodeId],
        coverage: Coverage,
    ) -> (Survey, BTreeSet<NodeId>) {
        let mut answers = BTreeMap::new();
        let mut asked_nodes = BTreeSet::new();
        let mut pending = FuturesUnordered::new();
        let mut named_nodes = first_nodes.to_vec();
        loop {
            for node in named_nodes.drain(..).filter(|node| asked_nodes.insert(*node)) {
                let call = Call::Host(node, HostCall::GetNamedStatus(name.into()));
                pending.push(async move {
                    (node, self.call(call, STATUS_TIMEOUT).await.ok().and_then(to_host_status))
                });
            }
            let next = match tokio::time::timeout(STRAGGLER_TIMEOUT, pending.next()).await {
                Ok(next) => next,
                Err(_) => {
                    let is_sufficient = coverage == Coverage::Majority
                        && (self.build_survey(catalog.clone(), answers.clone()).find_volume(name))
                            .is_ok_and(|it| it.is_serving() && it.report.controller.is_some());
                    if is_sufficient { None } else { pending.next().await }
                }
            };
            match next {
                Some((node, Some(status))) => {
                    named_nodes = list_named_nodes(&status, name);
                    if coverage == Coverage::AllHosts {
                        // Only a client's own node knows its VM name.
                        named_nodes.extend(status.volumes.iter().flat_map(|it| &it.frontends));
                    }
                    named_nodes.retain(|node| catalog.hosts.contains_key(node));
                    answers.insert(node, status);
                }
                Some((_, None)) => {}
                None => return (self.build_survey(catalog, answers), asked_nodes),
            }
        }
    }

    /// Surveys the volume's own nodes or, if neither the cached catalog nor a lookup leads to one
    /// that serves, all hosts.
    pub async fn find_volume(
        &self,
        name: &str,
        coverage: Coverage,
    ) -> ApiResult<(Survey, SurveyedVolume)> {
        qvol_core::validate_name(name).map_err(ApiError::invalid)?;
        let mut catalog = self.get_catalog().await?;
        if !catalog.volumes.contains_key(name) {
            match self.call(Call::FindVolume(name.into()), LOOKUP_TIMEOUT).await {
                Ok(Reply::Location(location)) => {
                    catalog.volumes.insert(name.to_owned(), location);
                }
                Err(CallError::NotFound) if self.is_name_unused(&catalog, name).await => {
                    return Err(ApiError::volume_not_found(name));
                }
                _ => {}
            }
        }
        let locations = catalog.list_locations(name);
        let first_nodes = Vec::from_iter(locations.flat_map(|location| location.nodes.clone()));
        let (mut survey, asked_nodes) =
            self.survey_volume(catalog.clone(), name, &first_nodes, coverage).await;
        if !survey.find_volume(name).is_ok_and(|volume| volume.is_serving()) {
            let other_nodes = catalog.hosts.keys().filter(|node| !asked_nodes.contains(node));
            let other_nodes: Vec<NodeId> = other_nodes.copied().collect();
            survey.answers.extend(self.survey_hosts(catalog.clone(), &other_nodes).await.answers);
            // Only its own hosts' full answers have the volume's events.
            let nodes = survey.find_volume(name)?.location.nodes;
            let nodes = nodes.into_iter().filter(|node| survey.answers.contains_key(node));
            let (full, _) =
                self.survey_volume(catalog, name, &Vec::from_iter(nodes), coverage).await;
            survey.answers.extend(full.answers);
        }
        let volume = survey.find_volume(name)?;
        Ok((survey, volume))
    }

    /// Confirms a lookup's refusal, which may rest on a store that was restored unnoticed. A volume
    /// starts on two hosts that are not draining, so one silent host or disk hides none.
    async fn is_name_unused(&self, catalog: &CatalogCopy, name: &str) -> bool {
        let hosts = catalog.hosts.keys().copied();
        let nodes = Vec::from_iter(hosts.filter(|node| !catalog.policy.is_draining(*node)));
        let call = HostCall::FindReplicas([compute_name_hash(name)].into());
        let replies = self.ask_hosts(&nodes, call).await;
        let complete = replies.values().filter(|reply| matches!(reply, Reply::Replicas(_)));
        complete.count() + 1 >= nodes.len()
            && replies.values().all(|reply| {
                matches!(reply, Reply::Replicas(it) | Reply::PartialReplicas(it) if it.is_empty())
            })
    }

    /// Makes all `calls` at once, and reports their outcomes by host name.
    pub async fn broadcast(
        &self,
        survey: &Survey,
        calls: impl Iterator<Item = (NodeId, HostCall)>,
    ) -> BroadcastReport {
        let mut results = join_all(calls.map(|(node, call)| async move {
            (survey.get_name(node), self.call(Call::Host(node, call), BROADCAST_TIMEOUT).await)
        }))
        .await;
        results.sort_by(|left, right| left.0.cmp(&right.0));
        let mut report = BroadcastReport::default();
        for (node, result) in results {
            match result {
                Ok(_) => report.succeeded.push(node),
                Err(error) => report.failed.push(HostFailure { node, error: error.to_string() }),
            }
        }
        report
    }
}

fn to_host_status(reply: Reply) -> Option<HostStatus> {
    if let Reply::Host(status) = reply { Some(*status) } else { None }
}

/// Returns the members and controllers in the configs of the volume `name` that `status` holds.
fn list_named_nodes(status: &HostStatus, name: &str) -> Vec<NodeId> {
    let replica_configs = status.replicas.iter().filter_map(|replica| replica.config.as_ref());
    replica_configs
        .chain(status.volumes.iter().map(|controlled| &controlled.config))
        .filter(|config| config.name == name)
        .flat_map(|config| {
            config.get_members().map(|member| member.node).chain([config.version.epoch.node])
        })
        .collect()
}
