//! One randomized run: faults, then only a majority, then everything restored.
//!
//! Each seed turns on its own subset of the faults, because a run with all of them mostly tests an
//! unavailable cluster.

mod client_faults;
mod clones;
mod damage;
mod disk_faults;
mod faults;
mod lost_blocks;
mod majority;
mod names;
mod operator;
mod paths;
mod plan;
mod recovery;
mod snapshots;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use qvol_core::{Call, ConnectionId, Member, VolumeConfig};

use self::damage::DamageLog;
pub use self::plan::{DiskFault, Fault, Plan};
use crate::{
    ClientIndex, DiskSnapshot, LinkConditions, NodeIndex, Outcome, RuleId, VolumeIndex, World,
    commands::CommandKind, from_millis, random::Draw,
};

/// The promise: a volume is writable within this time of a majority returning.
const WRITABLE_TIMEOUT: Duration = from_millis(10_000);

/// Ends a fault, or a delay.
enum Repair {
    Node(NodeIndex),
    Rules(Vec<RuleId>),
    Links,
    Connection(ConnectionId),
    Call(Call),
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
    /// The faults that may have destroyed stored data.
    pub loss_count: u64,
    /// The replicas that came into doubt.
    pub doubt_count: u64,
    /// The handovers, deletes and recovers that were reported as done.
    pub command_count: u64,
    pub recovery_count: u64,
    /// The snapshots and the reverts that were committed, and the reads of snapshots.
    pub snapshot_count: u64,
    pub revert_count: u64,
    pub snapshot_read_count: u64,
    pub clone_count: u64,
    /// The migrations whose destination has written.
    pub migration_count: u64,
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
    client_count: usize,
    repairs: Vec<(Duration, Repair)>,
    /// By host.
    backups: BTreeMap<NodeIndex, DiskSnapshot>,
    damage: DamageLog,
    has_rolled_back_markers: bool,
    /// These have lost their majority for good.
    abandoned_volumes: Vec<VolumeIndex>,
    summary: Summary,
}

/// Runs `plan`, and panics if a check fails.
pub fn run_plan(plan: Plan) -> Summary {
    paths::check_progress_on_defective_paths(&plan);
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
        // By the seed itself, so that no other choice of a seed changes.
        for frontend in world.list_nodes().skip(plan.world.host_count) {
            if plan.world.seed >> (3 + frontend - plan.world.host_count) & 1 == 1 {
                world.set_preferred_controller(frontend, frontend);
            }
        }
        let mut rng = world.rng.fork();
        world.link_conditions = plan.links;
        world.history.writes_zeroes_as_data = true;
        let draw_placement = |_| {
            let mut hosts: Vec<_> = world.list_hosts().collect();
            rng.shuffle(&mut hosts);
            hosts[..qvol_core::REPLICA_COUNT].to_vec()
        };
        let placements: Vec<_> = (0..plan.volume_count).map(draw_placement).collect();
        world.create_volumes(plan.volume_bytes, &placements);
        let mut run = Self {
            writers: Vec::new(),
            world,
            plan,
            rng,
            readers: Vec::new(),
            client_count: 0,
            repairs: Vec::new(),
            backups: BTreeMap::new(),
            damage: DamageLog::default(),
            has_rolled_back_markers: false,
            abandoned_volumes: Vec::new(),
            summary: Summary::default(),
        };
        for volume in run.world.list_volumes() {
            run.world.set_regions(volume, run.plan.regions.clone());
        }
        run.add_clients_to_new_volumes();
        if run.plan.clone_percent > 0 {
            run.create_first_clone();
        }
        run.take_backups();
        run
    }

    fn add_clients_to_new_volumes(&mut self) {
        for volume in self.world.list_volumes().skip(self.writers.len()) {
            self.writers.push(Vec::new());
            let node = self.draw_node();
            self.add_writer(node, volume);
            (0..self.plan.reader_count).for_each(|_| self.add_reader(volume));
        }
    }

    /// Draws a volume that is not deleted, and creates one if there is none.
    fn draw_volume(&mut self) -> VolumeIndex {
        self.add_clients_to_new_volumes();
        if self.list_live_volumes().is_empty() {
            self.recreate_volume(0);
        }
        self.rng.draw_item(&self.list_live_volumes())
    }

    fn draw_host(&mut self) -> NodeIndex {
        self.rng.usize(self.world.list_hosts())
    }

    fn draw_node(&mut self) -> NodeIndex {
        self.rng.usize(self.world.list_nodes())
    }

    fn list_live_volumes(&self) -> Vec<VolumeIndex> {
        let is_live = |volume: &VolumeIndex| {
            !self.world.get_config(*volume).is_deleted && !self.abandoned_volumes.contains(volume)
        };
        self.world.list_volumes().filter(is_live).collect()
    }

    fn inject_faults(&mut self) {
        let end_time = self.world.get_time() + self.plan.fault_duration;
        let mut hang_time = Some(end_time - self.rng.draw_duration(self.plan.fault_duration));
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
            if hang_time.take_if(|time| *time <= self.world.get_time()).is_some() {
                self.summary.fault_count += 1;
                self.inject_fault(Fault::HungShard);
            }
            // The next fault often comes before the operation's later configs.
            while self.plan.snapshot_percent > 0
                && self.rng.draw_percent(self.plan.snapshot_percent)
            {
                self.inject_snapshot_operation();
            }
            if self.plan.clone_percent > 0 && self.rng.draw_percent(self.plan.clone_percent) {
                self.inject_clone_operation();
            }
            self.summary.fault_count += 1;
            if self.rng.draw_percent(self.plan.disk_fault_percent) {
                let fault = self.rng.draw_item(&self.plan.disk_faults);
                self.inject_disk_fault(fault);
            } else {
                let fault = self.rng.draw_item(&self.plan.faults);
                self.inject_fault(fault);
            }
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
                Some((_, Repair::Connection(connection))) => {
                    let close_delay = self.rng.draw_scale(from_millis(1), from_millis(5000));
                    self.world.release_connection(connection, close_delay);
                }
                Some((_, Repair::Call(call))) => {
                    let via = self.draw_host();
                    self.world.start_call(via, call);
                }
                None => return,
            }
        }
    }

    /// Ends the faults of `nodes`, and of all links.
    fn restore_nodes(&mut self, nodes: &[NodeIndex]) {
        self.repairs.retain(|(_, repair)| match repair {
            Repair::Node(node) => !nodes.contains(node),
            Repair::Call(_) => true,
            Repair::Rules(_) | Repair::Links | Repair::Connection(_) => false,
        });
        self.world.link_conditions =
            LinkConditions { latency: self.plan.links.latency, ..Default::default() };
        self.world.remove_all_rules();
        self.world.release_all_connections();
        nodes.iter().for_each(|node| self.world.restore_node(*node));
    }

    fn has_unreadable_entry(&self, member: Member) -> bool {
        self.world.get_tail(member).iter().any(|entry| !entry.operation.is_well_formed())
    }

    /// Whether the running replicas that `is_counted` accepts are a quorum of the newest config that
    /// any replica holds, and of the committed one.
    fn has_majority(&self, volume: VolumeIndex, is_counted: impl Fn(Member) -> bool) -> bool {
        let replicas =
            self.world.list_hosts().flat_map(|host| self.world.list_replicas(volume, host));
        let configs = replicas.filter_map(|member| self.world.get_adopted_config(member));
        let has_quorum = |config: &VolumeConfig| {
            config.has_quorum(|member| {
                let adopted = self.world.get_adopted_config(member);
                adopted.is_some_and(|adopted| adopted.volume == config.volume)
                    && !self.has_unreadable_entry(member)
                    && is_counted(member)
            })
        };
        configs.max_by_key(|config| config.version).is_some_and(|config| has_quorum(config))
            && has_quorum(self.world.get_config(volume))
    }

    fn summarize(mut self) -> Summary {
        for request in self.world.list_requests() {
            self.summary.write_count += u64::from(request.outcome == Some(Outcome::Written));
            let is_read = matches!(request.outcome, Some(Outcome::Read(_)));
            self.summary.read_count += u64::from(is_read);
            self.summary.snapshot_read_count += u64::from(is_read && request.snapshot.is_some());
        }
        for command in self.world.history.commands.list_all() {
            let count = u64::from(self.world.ledger.is_committed(command.id));
            match command.kind {
                CommandKind::CreateSnapshot => self.summary.snapshot_count += count,
                CommandKind::Revert(_) => self.summary.revert_count += count,
                _ => {}
            }
        }
        for volume in self.world.list_volumes() {
            self.summary.recovery_count +=
                u64::from(self.world.get_volume(volume).origin.is_some());
            self.summary.epoch_count += self.world.count_epochs(volume) as u64;
            let mut voters: Vec<_> =
                self.world.list_configs(volume).map(|config| &config.voters).collect();
            voters.dedup();
            self.summary.voter_change_count += voters.len() as u64 - 1;
        }
        let history = &self.world.history;
        let writes = history.requests.iter().filter(|it| it.outcome == Some(Outcome::Written));
        let destinations =
            writes.map(|it| it.client).filter(|it| history.get_client(*it).source.is_some());
        self.summary.migration_count = BTreeSet::from_iter(destinations).len() as u64;
        let commands = history.commands.list_all();
        Summary {
            command_count: commands.filter(|command| command.is_done).count() as u64,
            digest: self.world.get_digest(),
            virtual_time: self.world.get_time(),
            loss_count: self.damage.count_losses() as u64,
            doubt_count: self.world.ledger.get_doubts().len() as u64,
            ..self.summary
        }
    }
}
