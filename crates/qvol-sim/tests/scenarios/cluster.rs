//! The cluster that every scenario starts from, and the steps that they share.

use std::{
    ops::{Deref, DerefMut, Range},
    time::Duration,
};

pub use qvol_core::{
    Counters, FrontendMessage, IoError, Member, Message, ReplicaReply, ReplicaRequest, VolumeCall,
};
pub use qvol_sim::{
    ANY, Access, Action, ClientIndex, DiskConditions, NodeIndex, Outcome, RequestIndex, RuleId,
    StorageKind, Value, Workload, World, WorldOptions, from_millis,
};
use qvol_sim::{SECTORS_PER_BLOCK, VolumeIndex};

pub const A: NodeIndex = 0;
pub const B: NodeIndex = 1;
pub const C: NodeIndex = 2;
pub const D: NodeIndex = 3;
pub const E: NodeIndex = 4;
pub const F: NodeIndex = 5;
pub const VOLUME: VolumeIndex = 0;
/// Blocks.
pub const X: u64 = 0;
pub const Y: u64 = 1;
pub const Z: u64 = 2;
pub const SCRATCH_BLOCK: u64 = 15;
pub const TIMEOUT: Duration = from_millis(10_000);
/// How long a voter waits for a silent one after a power loss.
pub const VOTER_WAIT: Duration = from_millis(4000);

/// Builds a filter for the requests to replicas that match a pattern.
macro_rules! match_request {
    ($pattern:pat $(if $guard:expr)?) => {
        move |message: &Message| {
            use ReplicaRequest::*;
            matches!(message, Message::ToReplica(_, $pattern) $(if $guard)?)
        }
    };
}

/// Builds a filter for the replies of replicas that match a pattern.
macro_rules! match_reply {
    ($pattern:pat $(if $guard:expr)?) => {
        move |message: &Message| {
            use ReplicaReply::*;
            matches!(message, Message::FromReplica(_, $pattern) $(if $guard)?)
        }
    };
}

pub fn get_sectors(block: u64) -> Range<u64> {
    block * SECTORS_PER_BLOCK..(block + 1) * SECTORS_PER_BLOCK
}

pub struct Cluster {
    world: World,
    pub third_copy_delay: Duration,
}

impl Deref for Cluster {
    type Target = World;

    fn deref(&self) -> &World {
        &self.world
    }
}

impl DerefMut for Cluster {
    fn deref_mut(&mut self) -> &mut World {
        &mut self.world
    }
}

/// Runs `scenario` on both kinds of storage.
pub fn run_scenario(scenario: impl Fn(&mut Cluster)) {
    for storage in [StorageKind::Model, StorageKind::Engine] {
        run_scenario_with(WorldOptions { storage, ..build_options() }, &scenario);
    }
}

/// Runs `scenario` under several seeds, with the third copy sent at once and deferred. Each run must
/// end, once all faults are over, with identical replicas and a linearizable history.
pub fn run_scenario_with(options: WorldOptions, scenario: impl Fn(&mut Cluster)) {
    for third_copy_delay in [Duration::ZERO, options.settings.third_copy_delay] {
        for seed in 0..4 {
            println!("seed {seed} on {:?}, third_copy_delay {third_copy_delay:?}", options.storage);
            let mut options = WorldOptions { seed, ..options.clone() };
            options.settings.third_copy_delay = third_copy_delay;
            let mut cluster = Cluster::new(options, 16 * 4096);
            scenario(&mut cluster);
            cluster.restore_all();
            cluster.check_replicas_are_identical(VOLUME);
            cluster.check_history();
        }
    }
}

pub fn build_options() -> WorldOptions {
    let is_tracing = std::env::var_os("QVOL_SIM_TRACE").is_some();
    WorldOptions { host_count: 5, frontend_count: 1, is_tracing, ..WorldOptions::default() }
}

/// Returns `QVOL_SIM_VARIANT`. Each value above 0 gives every scenario other seeds and another start
/// time, which shows whether it passes only with its own.
fn get_variant() -> u64 {
    std::env::var("QVOL_SIM_VARIANT").map_or(0, |text| text.parse().unwrap())
}

impl Cluster {
    /// The controller starts on A.
    pub fn new(options: WorldOptions, size_bytes: u64) -> Self {
        let third_copy_delay = options.settings.third_copy_delay;
        let variant = get_variant();
        let mut world =
            World::new(WorldOptions { seed: options.seed + (variant << 32), ..options });
        world.create_volumes(size_bytes, &[vec![A, B, C]]);
        world.wait_until_healthy(VOLUME);
        if variant > 0 {
            world.run_for(Duration::from_micros(fastrand::Rng::with_seed(variant).u64(..250_000)));
        }
        assert_eq!(world.get_controller(VOLUME), A);
        Self { world, third_copy_delay }
    }

    pub fn restore_all(&mut self) {
        self.remove_all_rules();
        self.list_nodes().for_each(|node| self.restore_node(node));
    }

    pub fn restart(&mut self, node: NodeIndex) {
        self.crash(node);
        self.start_node(node);
    }

    /// Returns a connected client that has not written.
    pub fn connect(&mut self, node: NodeIndex) -> ClientIndex {
        let client = self.add_client(node, VOLUME);
        self.run_until(TIMEOUT, |world| world.is_connected(client));
        client
    }

    /// Returns a client that is the writer. If `node` is a host, the controller has moved there.
    pub fn attach_writer(&mut self, node: NodeIndex) -> ClientIndex {
        let client = self.connect(node);
        self.write(client, SCRATCH_BLOCK);
        if self.list_hosts().contains(&node) {
            self.wait_for_controller(node);
            self.write(client, SCRATCH_BLOCK);
        }
        client
    }

    /// Returns a writer on F, whose controller runs on E, apart from every replica.
    pub fn attach_remote_writer(&mut self) -> ClientIndex {
        self.set_preferred_controller(F, E);
        let client = self.attach_writer(F);
        self.wait_for_controller(E);
        self.write(client, SCRATCH_BLOCK);
        client
    }

    #[track_caller]
    pub fn wait_for_controller(&mut self, node: NodeIndex) {
        self.run_until(TIMEOUT * 7, |world| world.get_controller(VOLUME) == node);
        self.run_for(from_millis(300));
    }

    pub fn start_write(&mut self, client: ClientIndex, block: u64) -> RequestIndex {
        self.submit(client, Access::Write, get_sectors(block))
    }

    pub fn start_read(&mut self, client: ClientIndex, block: u64) -> RequestIndex {
        self.submit(client, Access::Read, get_sectors(block))
    }

    /// Waits for a write to succeed, and returns what it wrote.
    #[track_caller]
    pub fn finish_write(&mut self, request: RequestIndex) -> Value {
        assert_eq!(self.wait_for_outcome(request), Outcome::Written);
        self.get_request(request).value
    }

    #[track_caller]
    pub fn finish_read(&mut self, request: RequestIndex) -> Value {
        match self.wait_for_outcome(request) {
            Outcome::Read(values) if values.iter().all(|value| *value == values[0]) => {
                values[0].unwrap()
            }
            other => panic!("the read returned {other:?}"),
        }
    }

    #[track_caller]
    pub fn write(&mut self, client: ClientIndex, block: u64) -> Value {
        let request = self.start_write(client, block);
        self.finish_write(request)
    }

    #[track_caller]
    pub fn read(&mut self, client: ClientIndex, block: u64) -> Value {
        let request = self.start_read(client, block);
        self.finish_read(request)
    }

    /// Reads `block` through a new connection to `node`.
    #[track_caller]
    pub fn read_via(&mut self, node: NodeIndex, block: u64) -> Value {
        let client = self.add_client(node, VOLUME);
        let value = self.read(client, block);
        self.remove_client(client);
        value
    }

    /// Returns how long the write took.
    #[track_caller]
    pub fn time_write(&mut self, client: ClientIndex, block: u64) -> Duration {
        let start_time = self.get_time();
        self.write(client, block);
        self.get_time() - start_time
    }

    #[track_caller]
    pub fn check_blocked(&mut self, request: RequestIndex, duration: Duration) {
        self.run_for(duration);
        assert_eq!(self.get_request(request).outcome, None);
    }

    /// Completes a request that the replicas on `missing` never receive.
    #[track_caller]
    pub fn run_without(
        &mut self,
        missing: &[NodeIndex],
        client: ClientIndex,
        access: Access,
        block: u64,
    ) -> Value {
        self.wait_for_third_copies();
        let rule = self.intercept(Action::Drop, ANY, missing, match_request!(Append { .. }));
        let request = self.submit(client, access, get_sectors(block));
        let value = self.finish_write(request);
        if self.get_matches(rule).len() < missing.len() {
            self.wait_for_third_copies();
        }
        assert!(self.get_matches(rule).len() >= missing.len());
        self.remove_rules(&[rule]);
        value
    }

    #[track_caller]
    pub fn write_without(
        &mut self,
        missing: &[NodeIndex],
        client: ClientIndex,
        block: u64,
    ) -> Value {
        self.run_without(missing, client, Access::Write, block)
    }

    /// Keeps the replicas on `targets` stale.
    pub fn block_resync(&mut self, targets: &[NodeIndex]) -> RuleId {
        self.intercept(Action::Drop, targets, ANY, match_request!(Scan { .. }))
    }

    pub fn wait_for_third_copies(&mut self) {
        if !self.third_copy_delay.is_zero() {
            let duration = self.third_copy_delay + from_millis(1);
            self.run_for(duration);
        }
    }

    #[track_caller]
    pub fn wait_for_match(&mut self, rule: RuleId) {
        self.run_until(TIMEOUT, |world| !world.get_matches(rule).is_empty());
    }

    #[track_caller]
    pub fn get_member(&self, node: NodeIndex) -> Member {
        self.list_replicas(VOLUME, node)[0]
    }

    pub fn get_complete_index(&self, node: NodeIndex) -> u64 {
        self.get_progress(self.get_member(node)).unwrap().get_complete_index()
    }

    pub fn is_stale(&self, node: NodeIndex) -> bool {
        self.get_complete_index(node)
            < self.get_progress(self.get_member(node)).unwrap().commit_index
    }

    pub fn get_counters(&mut self, node: NodeIndex) -> Counters {
        self.get_host_status(node).counters
    }

    pub fn list_voters(&self) -> Vec<NodeIndex> {
        let voters = &self.get_config(VOLUME).voters;
        voters.iter().map(|voter| self.get_node_index(voter.node)).collect()
    }

    pub fn build_move(&self, from: NodeIndex, to: NodeIndex) -> VolumeCall {
        VolumeCall::Move { from: self.get_node_id(from), to: Some(self.get_node_id(to)) }
    }

    /// Returns once the learner is in the config.
    #[track_caller]
    pub fn start_move(&mut self, from: NodeIndex, to: NodeIndex) {
        let call = self.build_move(from, to);
        let controller = self.get_controller(VOLUME);
        self.call_volume(controller, VOLUME, call).unwrap();
    }

    #[track_caller]
    pub fn wait_for_voters(&mut self, expected: &[NodeIndex]) {
        let expected: Vec<_> = expected.iter().map(|node| self.get_node_id(*node)).collect();
        self.run_until(TIMEOUT, |world| {
            world
                .get_config(VOLUME)
                .voters
                .iter()
                .map(|voter| voter.node)
                .eq(expected.iter().copied())
        });
    }

    /// Returns the longest that any request has taken or has waited so far.
    pub fn get_longest_stall(&self) -> Duration {
        let requests = self.list_requests().iter();
        requests
            .map(|request| request.finished_at.unwrap_or(self.get_time()) - request.submitted_at)
            .max()
            .unwrap()
    }

    #[track_caller]
    pub fn stop_workload(&mut self, client: ClientIndex) {
        self.set_workload(client, None);
        self.run_until(TIMEOUT, |world| world.get_pending_count(client) == 0);
    }

    #[track_caller]
    pub fn check_no_request_failed(&self) {
        let failed = self
            .list_requests()
            .iter()
            .find(|request| matches!(request.outcome, Some(Outcome::Failed(_))));
        assert!(failed.is_none(), "{failed:?}");
    }
}
