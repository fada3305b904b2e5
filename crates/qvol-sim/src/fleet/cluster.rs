//! The fleet's hosts, their event loops and their links.

use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use qvol_catalog::{Agent, AgentEvent, OperationResult, StoreRequest, StoreResult};
use qvol_core::*;
use qvol_testing::{Node, NodeOptions};

use super::{
    FleetOptions,
    device::Device,
    disk::FleetDisk,
    guests::{Guest, Latencies},
    store::{FleetStore, StoreCondition},
};
use crate::{from_micros, from_millis, input::Input, queue::EventQueue, random::Draw};

pub(super) type HostIndex = usize;

const LINK_LATENCY: Duration = from_micros(50);
/// TCP and TLS.
const HANDSHAKE_TIME: Duration = from_millis(2);
/// The transport's longest backoff, which every failed dial is charged.
const REDIAL_DELAY: Duration = from_millis(1000);
/// The transport's TCP user timeout.
const LINK_TIMEOUT: Duration = from_millis(2000);
/// From the start of a process to its first poll: the budget for the scan of the WAL.
pub(super) const RECOVERY_TIME: Duration = from_millis(1500);
/// The event loop's CPU time for an iteration, for a message, and for a KiB of TLS and checksums.
const POLL_CPU_TIME: Duration = from_micros(3);
const MESSAGE_CPU_TIME: Duration = from_micros(4);
const KIB_CPU_TIME: Duration = Duration::from_nanos(400);
/// Set in the tokens of the simulator's own calls, and clear in the agent's.
pub(super) const OWN_CALL_BIT: u64 = 1 << 63;

/// An input of a host's node, or of its catalog agent.
pub(super) enum Delivery {
    Node(Input),
    StoreResult(u64, StoreResult),
    Operation(qvol_catalog::Operation),
}

impl From<Input> for Delivery {
    fn from(input: Input) -> Self {
        Self::Node(input)
    }
}

pub(super) enum Task {
    Boot(HostIndex),
    Poll(HostIndex),
    /// With the host's boot count, so that nothing reaches a later process.
    Deliver(HostIndex, u32, Delivery),
    Commit {
        host: HostIndex,
        boot_count: u32,
        token: u64,
        request: StoreRequest,
    },
    Write(HostIndex),
}

#[derive(Default)]
struct Link {
    is_up: bool,
    last_arrival: Duration,
    redial_at: Duration,
}

struct Process {
    node: Node<FleetDisk>,
    agent: Agent,
    agent_deadline: Duration,
    inbox: Vec<Delivery>,
    links: BTreeMap<(HostIndex, Channel), Link>,
    booted_at: Duration,
    poll_at: Option<Duration>,
    busy_until: Duration,
}

pub(super) struct Host {
    pub info: HostInfo,
    pub id: NodeId,
    /// When the process last started, or will.
    pub started_at: Duration,
    pub boot_count: u32,
    pub store_write_count: u64,
    process: Option<Box<Process>>,
    /// Present while `process` is not.
    disk: Option<(FleetDisk, CatalogCopy)>,
    egress: Device,
    ingress: Device,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Traffic {
    pub poll_count: u64,
    pub message_count: u64,
    pub resync_bytes: u64,
}

pub(super) struct Fleet {
    pub options: FleetOptions,
    pub queue: EventQueue<Task>,
    pub rng: fastrand::Rng,
    pub hosts: Vec<Host>,
    pub host_indexes: HashMap<NodeId, HostIndex>,
    pub store: FleetStore,
    /// By volume index. Guest `i` runs on host `i % host_count`.
    pub guests: Vec<Guest>,
    pub latencies: Latencies,
    pub is_loaded: bool,
    pub traffic: Traffic,
    pub call_results: BTreeMap<u64, CallResult>,
    pub operation_result: Option<OperationResult>,
    settings: Settings,
}

impl Fleet {
    /// Starts hosts that know each other and have no volume.
    pub fn new(options: &FleetOptions, settings: Settings, store: StoreCondition) -> Self {
        let mut rng = fastrand::Rng::with_seed(options.seed);
        let build_info = |index| {
            HostInfo::new(format!("host{index}"), format!("rack{}", index % options.rack_count))
        };
        let infos: Vec<HostInfo> = (0..options.host_count).map(build_info).collect();
        let catalog = CatalogCopy {
            hosts: BTreeMap::from_iter(infos.iter().map(|info| (info.get_id(), info.clone())))
                .into(),
            ..CatalogCopy::default()
        };
        let build_host = |info: HostInfo| Host {
            id: info.get_id(),
            info,
            started_at: Duration::ZERO,
            boot_count: 0,
            store_write_count: 0,
            process: None,
            disk: Some((FleetDisk::new(rng.u64(..)), catalog.clone())),
            egress: Device::new(options.link_mbit * 125_000),
            ingress: Device::new(options.link_mbit * 125_000),
        };
        let hosts: Vec<Host> = infos.into_iter().map(build_host).collect();
        let mut fleet = Self {
            options: options.clone(),
            queue: EventQueue::new(),
            rng,
            host_indexes: hosts.iter().enumerate().map(|(index, host)| (host.id, index)).collect(),
            hosts,
            store: FleetStore::new(store),
            guests: Vec::new(),
            latencies: Latencies::default(),
            is_loaded: false,
            traffic: Traffic::default(),
            call_results: BTreeMap::new(),
            operation_result: None,
            settings,
        };
        fleet.start_hosts(0..options.host_count, from_millis(1000));
        fleet.run_for(RECOVERY_TIME + from_millis(1000));
        fleet
    }

    pub fn get_time(&self) -> Duration {
        self.queue.get_time()
    }

    pub fn is_running(&self, host: HostIndex) -> bool {
        self.hosts[host].process.is_some()
    }

    pub fn get_disk(&mut self, host: HostIndex) -> &mut FleetDisk {
        self.hosts[host].process.as_mut().expect("the host runs").node.get_storage_mut()
    }

    pub fn count_links(&self, host: HostIndex) -> usize {
        let links = self.hosts[host].process.iter().flat_map(|process| process.links.values());
        links.filter(|link| link.is_up).count()
    }

    /// Starts each process at a random time within `spread`.
    pub fn start_hosts(&mut self, hosts: impl IntoIterator<Item = HostIndex>, spread: Duration) {
        for host in hosts {
            self.hosts[host].started_at = self.get_time() + self.rng.draw_duration(spread);
            self.queue.schedule(self.hosts[host].started_at + RECOVERY_TIME, Task::Boot(host));
        }
    }

    fn boot_host(&mut self, index: HostIndex) {
        let now = self.get_time();
        let host = &mut self.hosts[index];
        let (disk, catalog) = host.disk.take().expect("the host is stopped");
        let options = NodeOptions {
            role: Role::Host(host.info.clone()),
            settings: self.settings.clone(),
            seed: self.rng.u64(..),
            start_time: now,
            catalog,
            evidence: Default::default(),
        };
        host.boot_count += 1;
        host.process = Some(Box::new(Process {
            node: Node::new(options, disk).expect("the records decode"),
            agent: Agent::new(host.id, self.rng.u64(..), now),
            agent_deadline: now,
            inbox: Vec::new(),
            links: BTreeMap::new(),
            booted_at: now,
            poll_at: None,
            busy_until: now,
        }));
        self.poll_host(index);
        self.boot_guests(index);
    }

    /// The hosts' guests stop too. Their peers notice only by timeout.
    pub fn cut_power(&mut self, hosts: impl IntoIterator<Item = HostIndex>) {
        for index in hosts {
            let Some(process) = self.hosts[index].process.take() else { continue };
            for &(peer, channel) in process.links.keys() {
                if let Some(link) = self.get_link(peer, index, channel).filter(|link| link.is_up) {
                    link.is_up = false;
                    let input = Input::LinkDown(self.hosts[index].id, channel);
                    self.schedule_input(self.get_time() + LINK_TIMEOUT, peer, input);
                }
            }
            let catalog = process.node.get_catalog().clone();
            let mut disk = process.node.into_storage();
            disk.cut_power();
            self.hosts[index].disk = Some((disk, catalog));
            self.stop_guests(index);
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let deadline = self.get_time() + duration;
        while let Some(task) = self.queue.pop_until(deadline) {
            let now = self.get_time();
            match task {
                Task::Boot(host) => self.boot_host(host),
                Task::Write(host) => self.generate_write(host),
                Task::Poll(host) => {
                    let process = self.hosts[host].process.as_mut();
                    if process.and_then(|it| it.poll_at.take_if(|time| *time == now)).is_some() {
                        self.poll_host(host);
                    }
                }
                Task::Deliver(host, boot_count, input) => {
                    if self.hosts[host].boot_count == boot_count
                        && let Some(process) = &mut self.hosts[host].process
                    {
                        process.inbox.push(input);
                        self.poll_host(host);
                    }
                }
                Task::Commit { host, boot_count, token, request } => {
                    let input = Delivery::StoreResult(token, self.store.memory.execute(request));
                    self.queue.schedule(now + LINK_LATENCY, Task::Deliver(host, boot_count, input));
                }
            }
        }
    }

    /// Checks `condition` every `interval`, and returns how long it took to hold.
    #[track_caller]
    pub fn wait_until(
        &mut self,
        interval: Duration,
        timeout: Duration,
        mut condition: impl FnMut(&mut Self) -> bool,
    ) -> Duration {
        let start_time = self.get_time();
        while !condition(self) {
            assert!(self.get_time() - start_time < timeout, "timeout after {timeout:?}");
            self.run_for(interval);
        }
        self.get_time() - start_time
    }

    pub fn schedule_input(&mut self, time: Duration, host: HostIndex, input: impl Into<Delivery>) {
        self.queue.schedule(time, Task::Deliver(host, self.hosts[host].boot_count, input.into()));
    }

    fn schedule_poll(&mut self, host: HostIndex, time: Duration) {
        let Some(process) = &mut self.hosts[host].process else { return };
        let time = time.max(process.busy_until);
        if process.poll_at.is_none_or(|scheduled| time < scheduled) {
            process.poll_at = Some(time);
            self.queue.schedule(time, Task::Poll(host));
        }
    }

    /// Runs one iteration of the event loop, as soon as the last one has ended.
    fn poll_host(&mut self, index: HostIndex) {
        let now = self.get_time();
        let Some(process) = &mut self.hosts[index].process else { return };
        if now < process.busy_until {
            return self.schedule_poll(index, now);
        }
        self.traffic.poll_count += 1;
        let Process { node, agent, agent_deadline, inbox, booted_at, .. } = &mut **process;
        node.get_storage_mut().now = now;
        node.set_time(now - *booted_at);
        let mut end_time = now + POLL_CPU_TIME;
        for input in inbox.drain(..) {
            match input {
                Delivery::Node(input) => {
                    end_time += match &input {
                        Input::Message { message, .. } => get_cpu_time(message.estimate_bytes()),
                        Input::Request(..) => get_cpu_time(BLOCK_SIZE),
                        _ => Duration::ZERO,
                    };
                    match input {
                        Input::Message { from, message, .. } => {
                            node.handle_message(from.node, message)
                        }
                        Input::LinkDown(peer, channel) => node.handle_link_down(peer, channel),
                        _ => input.deliver_to(node),
                    }
                }
                Delivery::StoreResult(token, result) => {
                    agent.handle_store_result(token, result);
                    *agent_deadline = now;
                }
                Delivery::Operation(operation) => {
                    agent.start_operation(0, operation, Duration::from_secs(600));
                    *agent_deadline = now;
                }
            }
        }
        let mut store_requests = Vec::new();
        if *agent_deadline <= now {
            agent.set_time(now);
            agent.poll();
            while let Some(event) = agent.pop_event() {
                match event {
                    AgentEvent::Store { token, request } => store_requests.push((token, request)),
                    AgentEvent::Call { token, call, timeout } => {
                        node.start_call(token, call, timeout)
                    }
                    AgentEvent::Completed { result, .. } => self.operation_result = Some(result),
                }
            }
            *agent_deadline = agent.get_deadline().max(now + from_millis(1));
        }
        node.poll();

        while let Some(event) = self.get_process(index).node.pop_event() {
            match event {
                Event::Send { to, message } => {
                    end_time += get_cpu_time(message.estimate_bytes());
                    self.send_message(end_time, index, self.host_indexes[&to.node], message);
                }
                Event::Opened { connection, result } => {
                    self.handle_opened(connection, result.map(|opened| opened.size_bytes))
                }
                Event::Completed { connection, cookie, result } => {
                    end_time += MESSAGE_CPU_TIME;
                    self.handle_completed(end_time, connection, cookie, result);
                }
                Event::CallCompleted { token, result } if token & OWN_CALL_BIT != 0 => {
                    self.call_results.insert(token, result);
                }
                Event::CallCompleted { token, result } => {
                    let process = self.get_process(index);
                    process.agent.handle_call_result(token, result);
                    process.agent_deadline = now;
                }
                Event::CatalogChanged => {}
                Event::CheckClients(check) => {
                    let input = Input::AnswerCheckByBoot(check, self.get_boot_id(index));
                    self.schedule_input(end_time, index, input)
                }
                Event::CheckSocket { connection } => {
                    self.schedule_input(end_time, index, Input::ConfirmSocket(connection))
                }
                Event::Close { .. } | Event::Refused { .. } => {
                    unreachable!("{event:?} for a guest without an ID")
                }
            }
        }
        for (token, request) in store_requests {
            self.send_store_request(index, token, request);
        }
        let process = self.get_process(index);
        process.busy_until = end_time;
        let deadline = process.agent_deadline.min(process.booted_at + process.node.get_deadline());
        let completion = process.node.get_storage().get_next_completion();
        self.schedule_poll(index, completion.map_or(deadline, |time| time.min(deadline)));
    }

    fn get_process(&mut self, host: HostIndex) -> &mut Process {
        self.hosts[host].process.as_mut().expect("the host runs")
    }

    fn send_store_request(&mut self, host: HostIndex, token: u64, request: StoreRequest) {
        let (now, boot_count) = (self.get_time(), self.hosts[host].boot_count);
        if let StoreRequest::Commit(_) = request {
            self.hosts[host].store_write_count += 1;
            if let Some(time) = self.store.queue_write(now) {
                self.queue.schedule(time, Task::Commit { host, boot_count, token, request });
            }
        } else if let Some((time, result)) = self.store.read(now, request) {
            self.schedule_input(time, host, Delivery::StoreResult(token, result));
        }
    }

    fn get_link(
        &mut self,
        host: HostIndex,
        peer: HostIndex,
        channel: Channel,
    ) -> Option<&mut Link> {
        Some(self.hosts[host].process.as_mut()?.links.entry((peer, channel)).or_default())
    }

    fn send_message(&mut self, now: Duration, from: HostIndex, to: HostIndex, message: Message) {
        let (channel, bytes) = (message.get_channel(), message.estimate_bytes());
        let is_peer_running = self.is_running(to);
        let link = self.get_link(from, to, channel).expect("the sender runs");
        if !link.is_up {
            if now < link.redial_at {
                return;
            } else if !is_peer_running {
                link.redial_at = now + REDIAL_DELAY;
                return;
            }
            for (host, peer) in [(from, to), (to, from)] {
                let last_arrival = now + HANDSHAKE_TIME;
                *self.get_link(host, peer, channel).expect("both ends run") =
                    Link { is_up: true, last_arrival, redial_at: now };
                self.schedule_input(
                    last_arrival,
                    host,
                    Input::LinkUp(self.hosts[peer].id, channel),
                );
            }
        }
        self.traffic.message_count += 1;
        self.traffic.resync_bytes += if channel == Channel::Resync { bytes as u64 } else { 0 };
        let sent_at = self.hosts[from].egress.start_transfer(now, bytes);
        let arrival = self.hosts[to].ingress.start_transfer(now, bytes).max(sent_at) + LINK_LATENCY;
        let link = self.get_link(from, to, channel).expect("the sender runs");
        link.last_arrival = link.last_arrival.max(arrival);
        let arrival = link.last_arrival;
        let from = self.hosts[from].id.into();
        self.schedule_input(
            arrival,
            to,
            Input::Message { from, to: qvol_core::Part::Gateway, message },
        );
    }
}

fn get_cpu_time(message_bytes: usize) -> Duration {
    MESSAGE_CPU_TIME + KIB_CPU_TIME * (message_bytes / 1024) as u32
}
