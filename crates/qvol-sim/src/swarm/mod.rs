//! One randomized run: faults, then only a majority, then everything restored.
//!
//! Each seed turns on its own subset of the faults, because a run with all of them mostly tests an
//! unavailable cluster.

mod faults;
mod majority;
mod plan;
mod recovery;

use std::time::Duration;

pub use self::plan::{Fault, Plan};
use crate::{
    ClientIndex, DiskSnapshot, LinkConditions, NodeIndex, Outcome, RuleId, VolumeIndex, World,
    from_millis, random::Draw,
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
    untrusted_replicas: Vec<qvol_core::ReplicaId>,
    state_loss_count: usize,
    corrupt_blocks: Vec<(VolumeIndex, u64)>,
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
            untrusted_replicas: Vec::new(),
            state_loss_count: 0,
            corrupt_blocks: Vec::new(),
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
            if self.rng.draw_percent(self.plan.targeted_fault_percent) {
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
            && !self.untrusted_replicas.contains(&member.replica)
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
