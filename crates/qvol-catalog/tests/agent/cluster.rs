//! Real nodes and agents around a [`MemoryStore`], in virtual time.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use qvol_catalog::{records::*, *};
use qvol_core::{
    CatalogCopy, ClientId, CloseKind, ConnectionId, Event, HostInfo, MemoryStorage, Message,
    NodeId, Role, Settings,
};
use qvol_testing::{Node, NodeOptions};

pub const OPERATION_TIMEOUT: Duration = Duration::from_secs(30);

const LATENCY: Duration = Duration::from_millis(1);
/// Tells the test's own calls from the agent's.
const FIRST_TEST_CALL_TOKEN: u64 = 1 << 63;

pub fn get_host_name(index: usize) -> String {
    format!("host{index}")
}

pub fn get_node_id(index: usize) -> NodeId {
    NodeId::from_name(&get_host_name(index))
}

#[derive(Clone, Copy, PartialEq)]
pub enum StoreFault {
    None,
    /// Requests are lost.
    Down,
    /// Reads succeed, and writes are lost.
    RejectingWrites,
    /// Compactions fail, and all else succeeds.
    RefusingCompaction,
    /// Writes are applied, their replies are lost, and the store is then [`StoreFault::Down`].
    DownAfterWrite,
    /// Requests and replies are lost or delayed at random.
    Unreliable,
}

struct Process {
    node: Node<MemoryStorage>,
    agent: Agent,
    start_time: Duration,
}

enum Input {
    Message(NodeId, Message),
    StoreRequest(u64, StoreRequest),
    StoreResult(u64, StoreResult),
}

#[derive(Default)]
pub struct Host {
    /// The host announces this from its next start on.
    pub feature_level: u32,
    /// That of the host's certificate, from its next start on.
    pub generation: u32,
    /// How far the agent's clock is ahead. Set it while the host is stopped.
    pub clock_offset: Duration,
    process: Option<Process>,
    /// The disk of a stopped host.
    pub disk: (MemoryStorage, CatalogCopy),
    start_count: u64,
    /// When the store received each of this host's transactions.
    pub write_times: Vec<Duration>,
}

pub struct Cluster {
    pub now: Duration,
    pub hosts: Vec<Host>,
    pub store: MemoryStore,
    pub store_fault: StoreFault,
    pub rng: fastrand::Rng,
    pub results: BTreeMap<u64, OperationResult>,
    pub listed_entry_count: usize,
    /// Of the requests that have reached the store.
    pub request_count: usize,
    /// How long the store's replies take to reach these hosts.
    pub reply_delays: BTreeMap<usize, Duration>,
    /// The index of each agent, with each host that it has called.
    pub host_calls: BTreeSet<(usize, NodeId)>,
    /// How long the messages of other hosts take to reach these hosts.
    pub message_delays: BTreeMap<usize, Duration>,
    /// These exchange no message with other hosts, and still reach the store.
    pub isolated_hosts: BTreeSet<usize>,
    rack_count: usize,
    settings: Settings,
    call_results: BTreeMap<u64, qvol_core::CallResult>,
    indexes: BTreeMap<NodeId, usize>,
    /// By arrival time and sequence number: the host, its start count when sent, and the input.
    inputs: BTreeMap<(Duration, u64), (usize, u64, Input)>,
    last_token: u64,
}

impl Cluster {
    pub fn new(host_count: usize) -> Self {
        Self::with_options(host_count, host_count, 0)
    }

    pub fn with_options(host_count: usize, rack_count: usize, seed: u64) -> Self {
        Self::with_settings(host_count, rack_count, seed, Settings::default())
    }

    pub fn with_settings(
        host_count: usize,
        rack_count: usize,
        seed: u64,
        settings: Settings,
    ) -> Self {
        let mut cluster = Self {
            now: Duration::from_secs(1_000_000),
            hosts: (0..host_count).map(|_| Host::default()).collect(),
            store: MemoryStore::default(),
            store_fault: StoreFault::None,
            rng: fastrand::Rng::with_seed(seed),
            results: BTreeMap::new(),
            listed_entry_count: 0,
            request_count: 0,
            reply_delays: BTreeMap::new(),
            host_calls: BTreeSet::new(),
            message_delays: BTreeMap::new(),
            isolated_hosts: BTreeSet::new(),
            rack_count,
            settings,
            call_results: BTreeMap::new(),
            indexes: (0..host_count).map(|index| (get_node_id(index), index)).collect(),
            inputs: BTreeMap::new(),
            last_token: 0,
        };
        let infos = (0..host_count).map(|index| (get_node_id(index), cluster.build_info(index)));
        let hosts = std::sync::Arc::new(infos.collect());
        for index in 0..host_count {
            cluster.hosts[index].disk.1.hosts = std::sync::Arc::clone(&hosts);
            cluster.start_host(index);
        }
        cluster
    }

    fn build_info(&self, index: usize) -> HostInfo {
        let host = HostInfo::new(get_host_name(index), format!("rack{}", index % self.rack_count));
        let Host { feature_level, generation, .. } = self.hosts[index];
        HostInfo { feature_level, generation, ..host }
    }

    pub fn start_host(&mut self, index: usize) {
        if self.hosts[index].process.is_some() {
            return;
        }
        let (storage, catalog) = std::mem::take(&mut self.hosts[index].disk);
        let options = NodeOptions {
            role: Role::Host(self.build_info(index)),
            settings: self.settings.clone(),
            seed: self.rng.u64(..),
            start_time: self.now,
            catalog,
            evidence: Default::default(),
        };
        let agent = Agent::new(
            get_node_id(index),
            self.rng.u64(..),
            self.now + self.hosts[index].clock_offset,
        );
        let host = &mut self.hosts[index];
        host.process = Some(Process {
            node: Node::new(options, storage).unwrap(),
            agent,
            start_time: self.now,
        });
        host.start_count += 1;
        self.poll_host(index);
    }

    pub fn kill_host(&mut self, index: usize) {
        if let Some(Process { node, .. }) = self.hosts[index].process.take() {
            let catalog = node.get_catalog().clone();
            self.hosts[index].disk = (node.into_storage(), catalog);
        }
    }

    pub fn start_hosts(&mut self, indexes: impl IntoIterator<Item = usize>) {
        indexes.into_iter().for_each(|index| self.start_host(index));
    }

    pub fn kill_hosts(&mut self, indexes: impl IntoIterator<Item = usize>) {
        indexes.into_iter().for_each(|index| self.kill_host(index));
    }

    pub fn wipe_host(&mut self, index: usize) {
        self.kill_host(index);
        self.hosts[index].disk.0 = MemoryStorage::default();
    }

    /// The host must be down.
    pub fn clear_cached_volumes(&mut self, index: usize) {
        let cached = &mut self.hosts[index].disk.1;
        *cached = CatalogCopy { hosts: cached.hosts.clone(), ..CatalogCopy::default() };
    }

    /// The host must be down.
    pub fn remove_cached_volume(&mut self, index: usize, name: &str) {
        self.hosts[index].disk.1.volumes.remove(name);
    }

    pub fn list_running_hosts(&self) -> Vec<usize> {
        (0..self.hosts.len()).filter(|index| self.hosts[*index].process.is_some()).collect()
    }

    fn get_process(&mut self, index: usize) -> &mut Process {
        let clock_offset = self.hosts[index].clock_offset;
        let process = self.hosts[index].process.as_mut().expect("the host is running");
        process.node.set_time(self.now - process.start_time);
        process.agent.set_time(self.now + clock_offset);
        process
    }

    pub fn get_health(&mut self, index: usize) -> StoreHealth {
        self.get_process(index).agent.get_health()
    }

    pub fn get_catalog(&mut self, index: usize) -> CatalogCopy {
        self.get_process(index).node.get_catalog().clone()
    }

    pub fn attach_volume(&mut self, index: usize, name: &str) {
        let client: ClientId = "boot/process,inode=1".parse().unwrap();
        self.get_process(index).node.open_connection(ConnectionId(1), name.into(), client, None);
        self.poll_host(index);
        self.run_for(Duration::from_secs(2));
    }

    /// Starts a write on the connection of [`Self::attach_volume`].
    pub fn write_block(&mut self, index: usize) {
        let request = qvol_core::IoRequest::Write { offset: 0, data: vec![1; 4096].into() };
        self.get_process(index).node.submit_request(ConnectionId(1), 0, request);
        self.poll_host(index);
    }

    pub fn detach_volume(&mut self, index: usize) {
        self.get_process(index).node.close_connection(ConnectionId(1), CloseKind::Disconnected);
        self.poll_host(index);
    }

    /// Makes a call past the catalog, as the admin API does for in-band changes.
    pub fn run_call(&mut self, index: usize, call: qvol_core::Call) -> qvol_core::CallResult {
        let token = self.start_call(index, call);
        self.wait_for_call(token)
    }

    pub fn start_call(&mut self, index: usize, call: qvol_core::Call) -> u64 {
        self.last_token += 1;
        let token = FIRST_TEST_CALL_TOKEN + self.last_token;
        self.get_process(index).node.start_call(token, call, 2 * OPERATION_TIMEOUT);
        self.poll_host(index);
        token
    }

    pub fn wait_for_call(&mut self, token: u64) -> qvol_core::CallResult {
        loop {
            if let Some(result) = self.call_results.remove(&token) {
                return result;
            }
            self.advance(Duration::MAX);
        }
    }

    pub fn start_operation(&mut self, index: usize, operation: Operation) -> u64 {
        self.last_token += 1;
        let token = self.last_token;
        self.get_process(index).agent.start_operation(token, operation, OPERATION_TIMEOUT);
        self.poll_host(index);
        token
    }

    pub fn wait_for_result(&mut self, token: u64) -> OperationResult {
        self.wait_until("the operation completes", |cluster| cluster.results.contains_key(&token));
        self.results.remove(&token).unwrap()
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.advance(end);
        }
    }

    #[track_caller]
    pub fn wait_until(&mut self, description: &str, mut condition: impl FnMut(&mut Self) -> bool) {
        let deadline = self.now + Duration::from_secs(120);
        while !condition(self) {
            assert!(self.now < deadline, "timeout: {description}; {:?}", self.list_intents());
            self.advance(deadline);
        }
    }

    fn advance(&mut self, limit: Duration) {
        let get_deadline = |host: &Host| {
            let process = host.process.as_ref()?;
            Some(
                (process.start_time + process.node.get_deadline())
                    .min(process.agent.get_deadline().saturating_sub(host.clock_offset)),
            )
        };
        let deadlines: Vec<_> = self.hosts.iter().map(get_deadline).collect();
        let next_input = self.inputs.keys().next().map(|(time, _)| *time);
        let next_time =
            deadlines.iter().flatten().copied().chain(next_input).fold(limit, Duration::min);
        self.now = next_time.max(self.now + LATENCY);
        let is_due = |index: &usize| deadlines[*index].is_some_and(|deadline| deadline <= self.now);
        let mut due: BTreeSet<_> = (0..self.hosts.len()).filter(is_due).collect();
        while let Some(entry) = self.inputs.first_entry().filter(|entry| entry.key().0 <= self.now)
        {
            let (index, start_count, input) = entry.remove();
            let host = &self.hosts[index];
            match input {
                Input::StoreRequest(token, request) => {
                    self.serve_request(index, start_count, token, request)
                }
                _ if host.process.is_none() || host.start_count != start_count => {}
                Input::Message(from, message) => {
                    self.get_process(index).node.handle_message(from, message)
                }
                Input::StoreResult(token, result) => {
                    self.get_process(index).agent.handle_store_result(token, result)
                }
            }
            due.extend(self.hosts[index].process.as_ref().map(|_| index));
        }
        due.into_iter().for_each(|index| self.poll_host(index));
    }

    fn serve_request(&mut self, index: usize, start_count: u64, token: u64, request: StoreRequest) {
        self.request_count += 1;
        let is_write = matches!(request, StoreRequest::Commit(_));
        let is_list =
            matches!(&request, StoreRequest::List { prefix, .. } if prefix == CATALOG_PREFIX);
        self.hosts[index].write_times.extend(is_write.then_some(self.now));
        if self.store_fault == StoreFault::Down
            || (self.store_fault == StoreFault::RejectingWrites && is_write)
        {
            return;
        }
        if self.store_fault == StoreFault::RefusingCompaction
            && matches!(request, StoreRequest::Compact(_))
        {
            let error = StoreError::Unavailable("permission denied".into());
            return self.send_input(index, start_count, Input::StoreResult(token, Err(error)));
        }
        let result = self.store.execute(request);
        assert!(!matches!(result, Err(StoreError::Unavailable(_))), "{result:?}");
        if let (true, Ok(reply)) = (is_list, &result) {
            self.listed_entry_count += reply.entries.len();
        }
        if self.store_fault == StoreFault::DownAfterWrite && is_write {
            self.store_fault = StoreFault::Down;
        } else {
            self.send_input(index, start_count, Input::StoreResult(token, result));
        }
    }

    fn send_input(&mut self, index: usize, start_count: u64, input: Input) {
        let delay = match input {
            Input::Message(from, _) if from != get_node_id(index) => {
                if [index, self.indexes[&from]].iter().any(|it| self.isolated_hosts.contains(it)) {
                    return;
                }
                self.message_delays.get(&index)
            }
            Input::StoreResult(..) => self.reply_delays.get(&index),
            _ => None,
        };
        let mut delay = delay.copied().unwrap_or(LATENCY);
        if self.store_fault == StoreFault::Unreliable && !matches!(input, Input::Message(..)) {
            match self.rng.u32(..100) {
                0..4 => return,
                4..10 => delay = Duration::from_millis(self.rng.u64(1..8000)),
                _ => {}
            }
        }
        self.last_token += 1;
        self.inputs.insert((self.now + delay, self.last_token), (index, start_count, input));
    }

    fn poll_host(&mut self, index: usize) {
        let mut has_local_input = true;
        while std::mem::take(&mut has_local_input) {
            self.get_process(index).agent.poll();
            while let Some(event) = self.get_process(index).agent.pop_event() {
                match event {
                    AgentEvent::Store { token, request } => {
                        self.send_input(
                            index,
                            self.hosts[index].start_count,
                            Input::StoreRequest(token, request),
                        );
                    }
                    AgentEvent::Call { token, call, timeout } => {
                        if let qvol_core::Call::Host(node, _) = &call {
                            self.host_calls.insert((index, *node));
                        }
                        self.get_process(index).node.start_call(token, call, timeout)
                    }
                    AgentEvent::Completed { token, result } => {
                        drop(self.results.insert(token, result))
                    }
                }
            }
            self.get_process(index).node.poll();
            while let Some(event) = self.get_process(index).node.pop_event() {
                match event {
                    Event::Send { to, message } => {
                        let target = self.indexes[&to.node];
                        let input = Input::Message(get_node_id(index), message);
                        self.send_input(target, self.hosts[target].start_count, input);
                    }
                    Event::CallCompleted { token: token @ FIRST_TEST_CALL_TOKEN.., result } => {
                        self.call_results.insert(token, result);
                    }
                    Event::CallCompleted { token, result } => {
                        self.get_process(index).agent.handle_call_result(token, result);
                        has_local_input = true;
                    }
                    _ => {}
                }
            }
        }
    }
}
