//! Starts the planned moves. The reconciler does so for the whole cluster. Every other host does so
//! only for its own disks that are about to fill, one replica at a time, which needs no store.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream};
use qvol_core::{CallError, CatalogCopy, NodeId, VolumeCall, VolumeId, VolumeLocation};

use super::{
    layout::{DiskId, DiskLayout, FILL_PERCENT, Layout, LayoutBuilder},
    planner::{HIGH_FILL, PlannedMove, plan_moves},
};
use crate::agent::{context::Context, io::Failure, reporter::get_min_poll_interval};

const ROUND_INTERVAL: Duration = Duration::from_secs(2);
/// The pause after a survey, for each host in it, while moves run. It is five times as long otherwise.
const SURVEY_DELAY_PER_HOST: Duration = Duration::from_millis(20);
const MAX_CONCURRENT_CALL_COUNT: usize = 64;
/// Into and out of one host, including rebuilds. Half of the resyncs that a host admits at once, so
/// that a rebuild does not wait for the rebalancer.
const MAX_HOST_MOVE_COUNT: usize = 2;
const MAX_CLUSTER_MOVE_COUNT: usize = 256;
/// Some planned moves have to wait for their volume or their hosts.
const MAX_PLANNED_MOVE_COUNT: usize = 4 * MAX_CLUSTER_MOVE_COUNT;
/// Above this a host does not wait for the reconciler, even if the store is up.
const URGENT_FILL: u64 = 90 * FILL_PERCENT;
/// How many of its peers, and how many other hosts, a host asks when it plans for itself.
const LOCAL_SAMPLE_SIZE: usize = 32;
/// How long a disk gets no replica after a move to it has failed.
const FAILED_TARGET_DELAY: Duration = Duration::from_secs(600);
/// The same after a refusal, which has copied nothing.
const REFUSED_TARGET_DELAY: Duration = Duration::from_secs(30);

#[derive(Default)]
struct Rebalancer {
    next_survey_time: Duration,
    /// The targets of the moves that this node has started, until their outcome is known.
    started: BTreeMap<VolumeId, DiskId>,
    /// The disks that get no replica, and until when.
    excluded_targets: BTreeMap<DiskId, Duration>,
}

pub(in crate::agent) async fn run_rebalancer(context: &Rc<Context>) {
    let mut rebalancer = Rebalancer::default();
    loop {
        context.io.sleep(ROUND_INTERVAL).await;
        if context.io.get_time() >= rebalancer.next_survey_time
            && let Err(error) = rebalancer.run_round(context).await
        {
            tracing::debug!(%error, "a round of the rebalancer failed and will be retried");
        }
    }
}

/// Also returns the least pause until the next survey.
async fn survey_layout(
    context: &Context,
    catalog: &CatalogCopy,
    nodes: &BTreeSet<NodeId>,
) -> (Layout, Duration) {
    let (mut builder, mut min_delay) = (LayoutBuilder::default(), Duration::ZERO);
    let calls = stream::iter(nodes).map(|node| context.io.get_partial_status(*node));
    let mut replies = calls.buffer_unordered(MAX_CONCURRENT_CALL_COUNT);
    while let Some(reply) = replies.next().await {
        if let Ok(status) = reply {
            builder.add_host(&status);
            min_delay = min_delay.max(get_min_poll_interval(&status));
        }
    }
    (builder.build_layout(catalog), min_delay)
}

/// Returns the hosts to ask if a disk of this host is above `max_fill`, and otherwise none.
async fn sample_hosts(
    context: &Context,
    catalog: &CatalogCopy,
    max_fill: u64,
    next_survey_time: &mut Duration,
) -> Result<BTreeSet<NodeId>, Failure> {
    let mut status = context.io.get_partial_status(context.node).await?;
    *next_survey_time = context.io.get_time() + get_min_poll_interval(&status);
    if status.disks.values().all(|disk| DiskLayout::new(disk).get_fill() <= max_fill) {
        return Ok(BTreeSet::new());
    }
    let mut rng = context.io.rng.borrow_mut();
    let mut nodes = BTreeSet::from([context.node]);
    nodes.extend(rng.choose_multiple(catalog.hosts.keys(), LOCAL_SAMPLE_SIZE));
    rng.shuffle(&mut status.replicas);
    let mut configs = Vec::from_iter(status.replicas.iter().filter_map(|it| it.config.as_deref()));
    // The survey must show each move that is in progress.
    configs.sort_by_key(|config| config.outgoing_voter.is_none());
    let peers = configs.into_iter().flat_map(|config| {
        config.get_members().map(|it| it.node).chain([config.version.epoch.node])
    });
    nodes.extend(peers.filter(|it| catalog.hosts.contains_key(it)).take(2 * LOCAL_SAMPLE_SIZE));
    Ok(nodes)
}

impl Rebalancer {
    async fn run_round(&mut self, context: &Rc<Context>) -> Result<(), Failure> {
        let catalog = context.io.get_local_catalog().await?;
        if catalog.policy.is_rebalancing_paused.value {
            return Ok(());
        }
        let is_store_down = context.io.health.borrow().is_unavailable();
        let is_global = !is_store_down && context.syncer.state.borrow().is_leader();
        let nodes = match is_global {
            true => catalog.hosts.keys().copied().collect(),
            false => {
                let max_fill = if is_store_down { HIGH_FILL } else { URGENT_FILL };
                sample_hosts(context, &catalog, max_fill, &mut self.next_survey_time).await?
            }
        };
        if nodes.is_empty() {
            return Ok(());
        }
        let (mut layout, min_delay) = survey_layout(context, &catalog, &nodes).await;
        self.exclude_failed_targets(&mut layout, context.io.get_time());
        let locations = BTreeMap::from_iter(layout.volumes.iter().map(|(&volume, it)| {
            (volume, VolumeLocation::new(volume, it.replicas.iter().map(|it| it.disk.0).collect()))
        }));
        let moves = match is_global {
            true => {
                let plan = plan_moves(&mut layout, |_| true, MAX_PLANNED_MOVE_COUNT, 0);
                select_startable_moves(&layout, plan)
            }
            false => plan_own_move(context, &mut layout),
        };
        let is_idle = moves.is_empty() && self.started.is_empty();
        // The survey may have waited for dead hosts.
        if !moves.is_empty()
            && !context.io.get_local_catalog().await?.policy.is_rebalancing_paused.value
        {
            self.start_moves(context, &moves, &locations).await;
        }
        let delay = SURVEY_DELAY_PER_HOST * nodes.len() as u32 * if is_idle { 5 } else { 1 };
        self.next_survey_time = context.io.get_time() + delay.max(min_delay);
        Ok(())
    }

    /// Without this, a target that answers surveys and cannot take data would be tried for ever.
    fn exclude_failed_targets(&mut self, layout: &mut Layout, now: Duration) {
        for (id, to) in self.started.extract_if(.., |id, _| !layout.changes.contains_key(id)) {
            let volume = layout.volumes.get(&id);
            if volume.is_some_and(|volume| volume.replicas.iter().all(|it| it.disk != to)) {
                self.excluded_targets.insert(to, now + FAILED_TARGET_DELAY);
            }
        }
        self.excluded_targets.retain(|_, end| now < *end);
        for id in self.excluded_targets.keys() {
            layout.disks.entry(*id).and_modify(|disk| disk.max_used_bytes = 0);
        }
    }

    async fn start_moves(
        &mut self,
        context: &Context,
        moves: &[PlannedMove],
        locations: &BTreeMap<VolumeId, VolumeLocation>,
    ) {
        let calls = moves.iter().map(|&PlannedMove { volume, from, to, .. }| {
            let call = VolumeCall::Relocate { from: from.0, to: Some(to.0), slot: Some(to.1) };
            context.io.call_volume(&locations[&volume], call)
        });
        for (planned, result) in moves.iter().zip(join_all(calls).await) {
            let PlannedMove { volume, to, reason, .. } = *planned;
            match result {
                // Another move may have taken the replica since the survey.
                Ok(status) if status.config.get_members().all(|it| it.node != to.0) => {}
                Ok(status) => {
                    tracing::info!(
                        volume = status.config.name,
                        ?reason,
                        "the rebalancer moves a replica"
                    );
                    self.started.insert(volume, to);
                }
                Err(CallError::Refused(_) | CallError::Timeout) => {
                    self.excluded_targets.insert(to, context.io.get_time() + REFUSED_TARGET_DELAY);
                }
                Err(_) => {}
            }
        }
    }
}

/// Each host has its own sample and seed, so that hosts which fill together choose different targets.
fn plan_own_move(context: &Context, layout: &mut Layout) -> Vec<PlannedMove> {
    let leaving = BTreeSet::from_iter(layout.changes.values().filter_map(|(from, _)| *from));
    let sources = BTreeSet::from_iter(layout.disks.iter().filter_map(|(id, disk)| {
        (id.0 == context.node && disk.get_fill() > HIGH_FILL && !leaving.contains(id))
            .then_some(*id)
    }));
    for id in layout.changes.keys() {
        layout.volumes.entry(*id).and_modify(|volume| volume.is_movable = false);
    }
    let plan = plan_moves(layout, |id| sources.contains(&id), 1, context.io.generate_id());
    select_startable_moves(layout, plan)
}

/// Returns the first move of each volume that has none in progress, within the limits on moves.
fn select_startable_moves(layout: &Layout, mut plan: Vec<PlannedMove>) -> Vec<PlannedMove> {
    let mut counts = BTreeMap::<NodeId, usize>::new();
    let running = layout.changes.values().flat_map(|(from, to)| from.iter().chain([to]));
    running.for_each(|disk| *counts.entry(disk.0).or_default() += 1);
    let mut seen_volumes = BTreeSet::from_iter(layout.changes.keys().copied());
    plan.retain(|planned| {
        let nodes = [planned.from.0, planned.to.0];
        let is_startable = seen_volumes.insert(planned.volume)
            && nodes.iter().all(|node| counts.get(node) < Some(&MAX_HOST_MOVE_COUNT));
        if is_startable {
            nodes.iter().for_each(|node| *counts.entry(*node).or_default() += 1);
        }
        is_startable
    });
    plan.truncate(MAX_CLUSTER_MOVE_COUNT.saturating_sub(layout.changes.len()));
    plan
}
