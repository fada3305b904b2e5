//! One randomized run: faults, then only a majority, then everything restored.
//!
//! Each seed turns on its own subset of the faults, because a run with all of them mostly tests an
//! unavailable cluster.

mod faults;
mod plan;

use std::time::Duration;

use qvol_core::{HostCall, IoError, VolumeConfig};

pub use self::plan::{Fault, Plan};
use crate::{
    Access, ClientIndex, DiskSnapshot, LinkConditions, NodeIndex, Outcome, RuleId,
    SECTORS_PER_BLOCK, VolumeIndex, World, from_millis, random::Draw,
};

/// The promise: a volume is writable within this time of a majority returning.
const WRITABLE_TIMEOUT: Duration = from_millis(10_000);

/// Ends a fault.
enum Repair {
    Node(NodeIndex),
    Rules(Vec<RuleId>),
    Links,
}

/// What a run exercised, to show that seeds pass for a reason.
#[derive(Clone, Copy, Debug, Default)]
pub struct Summary {
    pub digest: u64,
    pub virtual_time: Duration,
    pub fault_count: u64,
    pub write_count: u64,
    pub read_count: u64,
    pub epoch_count: u64,
    pub voter_change_count: u64,
    /// From the return of a majority to the first write. `None` without a majority.
    pub writable_after: Option<Duration>,
}

struct Run {
    world: World,
    plan: Plan,
    rng: fastrand::Rng,
    /// By volume, oldest first.
    writers: Vec<Vec<ClientIndex>>,
    readers: Vec<ClientIndex>,
    repairs: Vec<(Duration, Repair)>,
    snapshot: Option<DiskSnapshot>,
    /// Replicas that may have lost state. Each volume may have one such voter.
    forgetful_replicas: Vec<qvol_core::ReplicaId>,
    forgetful_disk_count: usize,
    rotten_blocks: Vec<(VolumeIndex, u64)>,
    deleted_volume: Option<VolumeIndex>,
    summary: Summary,
}

/// Runs `plan`, and panics if a check fails.
pub fn run_plan(plan: Plan) -> Summary {
    let mut run = Run::new(plan);
    run.inject_faults();
    run.check_majority_is_writable();
    run.check_recovery();
    run.summarize()
}

impl Run {
    fn new(plan: Plan) -> Self {
        let mut world = World::new(plan.world.clone());
        world.trace(format_args!("{plan:?}"));
        let mut rng = world.rng.fork();
        world.link_conditions = plan.links;
        let draw_placement = |_| {
            let mut hosts: Vec<_> = world.list_hosts().collect();
            rng.shuffle(&mut hosts);
            hosts[..qvol_core::REPLICA_COUNT].to_vec()
        };
        let placements: Vec<_> = (0..plan.volume_count).map(draw_placement).collect();
        world.create_volumes(plan.volume_bytes, &placements);
        let mut run = Self {
            writers: vec![Vec::new(); plan.volume_count],
            world,
            plan,
            rng,
            readers: Vec::new(),
            repairs: Vec::new(),
            snapshot: None,
            forgetful_replicas: Vec::new(),
            forgetful_disk_count: 0,
            rotten_blocks: Vec::new(),
            deleted_volume: None,
            summary: Summary::default(),
        };
        for volume in run.world.list_volumes() {
            let node = run.draw_node();
            run.add_writer(node, volume);
            (0..run.plan.reader_count).for_each(|_| run.add_reader(volume));
        }
        run
    }

    fn draw_node(&mut self) -> NodeIndex {
        self.rng.usize(self.world.list_nodes())
    }

    fn add_writer(&mut self, node: NodeIndex, volume: VolumeIndex) {
        let client = self.world.add_client(node, volume);
        self.world.set_workload(client, Some(self.plan.workload.clone()));
        self.writers[volume].push(client);
    }

    fn add_reader(&mut self, volume: VolumeIndex) {
        let node = self.draw_node();
        let client = self.world.add_client(node, volume);
        let workload = crate::Workload { write_percent: 0, queue_depth: 1, ..self.plan.workload };
        self.world.set_workload(client, Some(workload));
        self.readers.push(client);
    }

    fn list_live_volumes(&self) -> Vec<VolumeIndex> {
        self.world.list_volumes().filter(|volume| Some(*volume) != self.deleted_volume).collect()
    }

    fn inject_faults(&mut self) {
        let end_time = self.world.get_time() + self.plan.fault_duration;
        while self.world.get_time() < end_time {
            let gap = self.rng.draw_scale(self.plan.min_fault_gap, self.plan.max_fault_gap);
            if self.rng.draw_percent(self.plan.aimed_fault_percent) {
                let config_count = self.world.ledger.config_count;
                self.run_until(gap, |world| world.ledger.config_count > config_count);
                let delay = self.rng.draw_duration(self.plan.links.latency[1] * 4);
                self.run_for(delay);
            } else {
                self.run_for(gap);
            }
            let fault = self.rng.draw_item(&self.plan.faults);
            self.inject_fault(fault);
        }
    }

    fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    /// Runs the world until `condition` or `timeout`, and ends the faults whose time is up.
    fn run_until(&mut self, timeout: Duration, condition: impl Fn(&World) -> bool) {
        let end_time = self.world.get_time() + timeout;
        self.repairs.sort_by_key(|(time, _)| std::cmp::Reverse(*time));
        loop {
            let next_time = self.repairs.last().map_or(end_time, |(time, _)| end_time.min(*time));
            self.world.try_run_until(next_time.saturating_sub(self.world.get_time()), &condition);
            match self.repairs.pop_if(|(time, _)| *time <= self.world.get_time()) {
                Some((_, Repair::Node(node))) => self.world.restore_node(node),
                Some((_, Repair::Rules(rules))) => self.world.remove_rules(&rules),
                Some((_, Repair::Links)) => self.world.link_conditions = self.plan.links,
                None => return,
            }
        }
    }

    fn restore_nodes(&mut self, nodes: &[NodeIndex]) {
        self.repairs.clear();
        self.world.link_conditions =
            LinkConditions { latency: self.plan.links.latency, ..Default::default() };
        self.world.remove_all_rules();
        nodes.iter().for_each(|node| self.world.restore_node(*node));
    }

    fn is_voting(&self, member: qvol_core::Member) -> bool {
        self.world.get_adopted_config(member).is_some()
            && self.world.get_tail(member).iter().all(|entry| entry.operation.is_well_formed())
            && !self.forgetful_replicas.contains(&member.replica)
    }

    /// Whether the running replicas are a quorum of the newest config that any of them holds.
    fn has_majority(&self, volume: VolumeIndex) -> bool {
        let replicas =
            self.world.list_hosts().flat_map(|host| self.world.list_replicas(volume, host));
        let configs = replicas.filter_map(|member| self.world.get_adopted_config(member));
        let has_quorum = |config: &VolumeConfig| config.has_quorum(|member| self.is_voting(member));
        configs.max_by_key(|config| config.stamp).is_some_and(|config| has_quorum(config))
            && has_quorum(self.world.get_config(volume))
    }

    /// Whether an unanswered write changes part of a rotten block. It blocks while the intact copy is
    /// unreachable, and so does the next writer.
    fn may_wait_for_intact_copy(&self, volume: VolumeIndex) -> bool {
        self.world.list_requests().iter().any(|request| {
            let is_rotten_patch = |sector: u64| {
                !sector.is_multiple_of(SECTORS_PER_BLOCK)
                    && self.rotten_blocks.contains(&(volume, sector / SECTORS_PER_BLOCK))
            };
            request.volume == self.world.get_volume(volume).id
                && request.access.is_write()
                && matches!(request.outcome, None | Some(Outcome::Abandoned))
                && (is_rotten_patch(request.sectors.start) || is_rotten_patch(request.sectors.end))
        })
    }

    /// Draws a smallest set of hosts that is a quorum of `volume`.
    fn draw_majority(&mut self, volume: VolumeIndex) -> Vec<NodeIndex> {
        let mut hosts: Vec<_> = self.world.list_hosts().collect();
        self.rng.shuffle(&mut hosts);
        let config = self.world.get_config(volume);
        for host in hosts.clone() {
            if config.has_quorum(|member| {
                let index = self.world.get_node_index(member.node);
                index != host
                    && hosts.contains(&index)
                    && !self.forgetful_replicas.contains(&member.replica)
            }) {
                hosts.retain(|other| *other != host);
            }
        }
        hosts
    }

    fn check_majority_is_writable(&mut self) {
        let volume = self.rng.draw_item(&self.list_live_volumes());
        let mut nodes = self.draw_majority(volume);
        nodes.extend(
            self.world.list_nodes().skip(self.plan.world.host_count).filter(|_| self.rng.bool()),
        );
        self.world.trace(format_args!("PHASE only {nodes:?} run, for volume{volume}"));
        for node in self.world.list_nodes().filter(|node| !nodes.contains(node)) {
            if self.rng.bool() { self.world.crash(node) } else { self.world.cut_power(node) }
        }
        self.restore_nodes(&nodes);

        // The latest writer goes on if it can. If it has lost its node or its role, a new one starts.
        let writers = std::mem::take(&mut self.writers[volume]);
        let kept = writers
            .last()
            .copied()
            .filter(|client| nodes.contains(&self.world.get_client_node(*client)));
        writers
            .iter()
            .filter(|client| Some(**client) != kept)
            .for_each(|client| self.world.remove_client(*client));
        let node = self.rng.draw_item(&nodes);
        let mut client = kept.unwrap_or_else(|| self.world.add_client(node, volume));
        let start_time = self.world.get_time();
        loop {
            let request = self.world.submit(client, Access::Write, 0..8);
            let remaining = WRITABLE_TIMEOUT.saturating_sub(self.world.get_time() - start_time);
            self.world
                .try_run_until(remaining, |world| world.get_request(request).outcome.is_some());
            match self.world.get_request(request).outcome {
                Some(Outcome::Written) => {
                    self.summary.writable_after = Some(self.world.get_time() - start_time);
                    break;
                }
                Some(_) => self.world.remove_client(client),
                None => {
                    break assert!(
                        !self.has_majority(volume) || self.may_wait_for_intact_copy(volume),
                        "volume{volume} has a majority, and is not writable"
                    );
                }
            }
            client = self.world.add_client(node, volume);
        }
        self.writers[volume].push(client);
    }

    fn check_recovery(&mut self) {
        self.world.trace(format_args!("PHASE everything runs"));
        self.restore_nodes(&self.world.list_nodes().collect::<Vec<_>>());
        self.run_for(self.plan.max_fault_gap);
        for client in self.writers.concat().into_iter().chain(self.readers.clone()) {
            self.world.remove_client(client);
        }
        for volume in self.list_live_volumes() {
            self.world.wait_until_healthy(volume);
            let node = self.draw_node();
            let client = self.world.add_client(node, volume);
            self.world.check_success(client, Access::Write, 0..1);
            self.world.set_workload(client, Some(self.plan.workload.clone()));
            self.writers[volume] = vec![client];
        }
        self.check_controllers_are_stable();
        for volume in self.list_live_volumes() {
            let client = self.writers[volume][0];
            self.world.set_workload(client, None);
            self.world.run_until(WRITABLE_TIMEOUT, |world| world.get_pending_count(client) == 0);
            // Rot in a block or in its table shows only when the block is read.
            if !self.rotten_blocks.is_empty() || self.plan.faults.contains(&Fault::MetadataRot) {
                self.scrub_volume(volume);
            }
            self.world.check_replicas_are_identical(volume);
        }
        if let Some(volume) = self.deleted_volume
            && self.world.get_config(volume).is_deleted
        {
            self.check_deletion(volume);
        }
        self.check_errors();
        self.world.check_history();
    }

    /// Every replica must go. Only if no host knows of the deletion any more, which takes two disks
    /// that forget, is the store's tombstone applied as the catalog agent would.
    fn check_deletion(&mut self, volume: VolumeIndex) {
        let id = self.world.get_volume(volume).id;
        let is_known = self
            .world
            .list_hosts()
            .any(|host| self.world.get_host_status(host).deleted_volumes.contains(&id));
        if !is_known && self.forgetful_disk_count >= 2 {
            for host in self.world.list_hosts() {
                let result = self.world.call_host(host, HostCall::TombstoneVolume(id));
                assert!(result.is_ok(), "the tombstone call returned {result:?}");
            }
        }
        self.world.wait_until_replica_count(volume, 0);
    }

    /// Without faults, a controller moves at most once, to its writer's node.
    fn check_controllers_are_stable(&mut self) {
        // The clients that have just left may still have an invitation in flight.
        self.run_for(from_millis(200));
        let volumes = self.list_live_volumes();
        let epoch_counts: Vec<_> =
            volumes.iter().map(|volume| self.world.count_epochs(*volume)).collect();
        self.run_for(from_millis(3000));
        for (volume, old_count) in volumes.into_iter().zip(epoch_counts) {
            let takeover_count = self.world.count_epochs(volume) - old_count;
            assert!(
                takeover_count <= 1,
                "volume{volume} had {takeover_count} takeovers without a fault"
            );
        }
    }

    fn scrub_volume(&mut self, volume: VolumeIndex) {
        self.world.wait_until_healthy(volume);
        for member in self.world.get_config(volume).voters.clone() {
            let call = HostCall::StartScrub(self.world.get_volume(volume).id);
            let result = self.world.call_host(self.world.get_node_index(member.node), call);
            // Damaged metadata may have come to light since the volume was healthy.
            assert!(result.is_ok() || !self.is_voting(member), "the scrub returned {result:?}");
        }
        self.run_for(from_millis(1000));
    }

    /// A transient condition blocks a request. Only these faults may fail one.
    fn check_errors(&self) {
        let has_fault =
            |faults: &[Fault]| faults.iter().any(|fault| self.plan.faults.contains(fault));
        let deleted_id = self.deleted_volume.map(|volume| self.world.get_volume(volume).id);
        for (index, request) in self.world.list_requests().iter().enumerate() {
            let Some(Outcome::Failed(error)) = request.outcome else { continue };
            let is_expected = match error {
                IoError::NotWriter => has_fault(&[
                    Fault::Reconnect,
                    Fault::ReplaceWriter,
                    Fault::SecondWriter,
                    Fault::Handover,
                ]),
                IoError::NoSpace => has_fault(&[Fault::FullDisk]),
                IoError::Deleted => Some(request.volume) == deleted_id,
                IoError::Corrupt | IoError::OutOfRange => false,
            };
            assert!(is_expected, "request {index} failed with {error:?}");
        }
    }

    fn summarize(mut self) -> Summary {
        for request in self.world.list_requests() {
            self.summary.write_count += u64::from(request.outcome == Some(Outcome::Written));
            self.summary.read_count += u64::from(matches!(request.outcome, Some(Outcome::Read(_))));
        }
        for volume in self.world.list_volumes() {
            self.summary.epoch_count += self.world.count_epochs(volume) as u64;
            let mut voters: Vec<_> =
                self.world.list_configs(volume).map(|config| &config.voters).collect();
            voters.dedup();
            self.summary.voter_change_count += voters.len() as u64 - 1;
        }
        Summary {
            digest: self.world.get_digest(),
            virtual_time: self.world.get_time(),
            ..self.summary
        }
    }
}
