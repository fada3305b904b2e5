//! A phase of each run, on a cluster of its own: paths fail by half, and a guest that still has
//! working routes must be served while the fault lasts.

use std::time::Duration;

use qvol_core::REPLICA_COUNT;

use super::Plan;
use crate::{
    NodeIndex, Outcome, PathDefect, StorageKind, Workload, World, WorldOptions, from_millis,
    random::Draw,
};

/// The promise, for a guest whose own host can run the controller.
const MAX_WAIT: Duration = from_millis(500);
/// A standalone frontend may first have to find a host that can.
const MAX_FRONTEND_WAIT: Duration = from_millis(2000);
const PHASE_DURATION: Duration = from_millis(1000);

pub(super) fn check_progress_on_defective_paths(plan: &Plan) {
    let WorldOptions { seed, host_count, frontend_count, is_tracing, .. } = plan.world;
    let mut world = World::new(WorldOptions {
        seed,
        host_count,
        frontend_count,
        is_tracing,
        storage: StorageKind::Model,
        ..WorldOptions::default()
    });
    world.trace(format_args!("PHASE defective paths, on a new cluster"));
    let mut rng = world.rng.fork();
    world.create_volumes(64 << 10, &[(0..REPLICA_COUNT).collect()]);
    let guest = rng.usize(world.list_nodes());
    let client = world.add_client(guest, 0);
    world.set_workload(client, Some(Workload { queue_depth: 2, ..Workload::default() }));
    world.run_for(PHASE_DURATION + rng.draw_duration(PHASE_DURATION / 4));
    let (start_time, controller) = (world.get_time(), world.get_controller(0));
    let max_wait = if world.list_hosts().contains(&guest) { MAX_WAIT } else { MAX_FRONTEND_WAIT };
    loop {
        draw_defects(&mut world, &mut rng, [guest, controller]);
        if has_working_majority(&world, guest) {
            break;
        }
        world.remove_path_defects();
    }
    world.run_for(max_wait + PHASE_DURATION);

    let now = world.get_time();
    for request in
        world.list_requests().iter().filter(|it| it.finished_at.is_none_or(|at| at > start_time))
    {
        let wait = request.finished_at.unwrap_or(now) - request.submitted_at;
        assert!(wait <= max_wait, "the guest has a working path, and waits {wait:?}");
        assert!(!matches!(request.outcome, Some(Outcome::Failed(_))), "{request:?}");
    }
    world.check_history();
}

/// Most defects are on the paths of `busy_nodes`.
fn draw_defects(world: &mut World, rng: &mut fastrand::Rng, busy_nodes: [NodeIndex; 2]) {
    let defects = [
        PathDefect::Cut,
        PathDefect::BlackHole,
        PathDefect::BlackHole,
        PathDefect::Loss { percent: 5 },
        PathDefect::Delay(from_millis(20)),
    ];
    let defect = rng.draw_item(&defects);
    let node = rng.draw_item(&busy_nodes);
    for from in world.list_nodes() {
        for to in world.list_nodes().filter(|to| *to != from) {
            if rng.draw_percent(if from == node || to == node { 50 } else { 10 }) {
                world.set_path_defect(from, to, defect);
            }
        }
    }
}

/// Whether `guest` reaches a majority, directly or through one host. A standalone frontend needs a
/// controller there, so those members must reach each other too.
fn has_working_majority(world: &World, guest: NodeIndex) -> bool {
    let has_route = |from, to| {
        let is_relay = |relay| world.has_sound_path(from, relay) && world.has_sound_path(relay, to);
        world.list_hosts().any(is_relay)
    };
    [[0, 1], [0, 2], [1, 2]].iter().any(|&[left, right]| {
        has_route(guest, left)
            && has_route(guest, right)
            && (world.list_hosts().contains(&guest) || has_route(left, right))
    })
}
