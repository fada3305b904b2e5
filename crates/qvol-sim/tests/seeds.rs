//! The randomized runs that every change must pass.

use qvol_sim::{Plan, StorageKind, Summary, run_seeds};

const FIXED_SEED_COUNT: u64 = 1500;

fn check_seeds(seeds: &[u64]) -> Vec<Summary> {
    check_plans(seeds, Plan::new)
}

fn check_plans(seeds: &[u64], build_plan: fn(u64) -> Plan) -> Vec<Summary> {
    let results = run_seeds(seeds, build_plan);
    let failures: Vec<_> = results.iter().filter_map(|result| result.as_ref().err()).collect();
    assert!(failures.is_empty(), "replay with `qvol-sim replay SEED`: {failures:#?}");
    results.into_iter().flatten().collect()
}

#[test]
fn fixed_seeds_pass() {
    let summaries = check_seeds(&(0..FIXED_SEED_COUNT).collect::<Vec<_>>());
    let get_mean = |get_field: fn(&Summary) -> u64| {
        summaries.iter().map(get_field).sum::<u64>() as f64 / FIXED_SEED_COUNT as f64
    };
    assert!(get_mean(|summary| summary.write_count) > 100.0);
    assert!(get_mean(|summary| summary.read_count) > 100.0);
    assert!(get_mean(|summary| summary.epoch_count) > 4.0);
    assert!(get_mean(|summary| summary.voter_change_count) > 0.5);
    assert!(get_mean(|summary| summary.doubt_count) > 1.0);
    assert!(get_mean(|summary| summary.command_count) > 0.3);
    assert!(get_mean(|summary| summary.migration_count) > 0.5);
    assert!(get_mean(|summary| summary.recovery_count) > 0.05);
    assert!(get_mean(|summary| summary.writable_after.is_some().into()) > 0.6);
}

#[test]
fn seeds_pass_with_requests_that_wait_for_a_rate_limit() {
    let results = run_seeds(&Vec::from_iter(0..FIXED_SEED_COUNT / 10), |seed| {
        let mut plan = Plan::new(seed);
        plan.world.limits.requests_per_second = [50, 100, 400][seed as usize % 3].try_into().ok();
        plan.world.limits.bytes_per_second = (4 << 20).try_into().ok();
        plan
    });
    let failures = Vec::from_iter(results.iter().filter_map(|result| result.as_ref().err()));
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn seeds_pass_with_snapshots() {
    let summaries = check_plans(&Vec::from_iter(0..FIXED_SEED_COUNT / 4), Plan::with_snapshots);
    let get_mean = |get_field: fn(&Summary) -> u64| {
        summaries.iter().map(get_field).sum::<u64>() as f64 / summaries.len() as f64
    };
    assert!(get_mean(|summary| summary.snapshot_count) > 3.0);
    assert!(get_mean(|summary| summary.revert_count) > 1.0);
    assert!(get_mean(|summary| summary.snapshot_read_count) > 100.0);
}

#[test]
fn seeds_pass_with_clones() {
    let summaries = check_plans(&Vec::from_iter(0..FIXED_SEED_COUNT / 8), Plan::with_clones);
    let clone_count: u64 = summaries.iter().map(|summary| summary.clone_count).sum();
    assert!(clone_count > summaries.len() as u64, "only {clone_count} clones");
}

/// The model repeated a write of the parent after a revert.
#[test]
fn seeds_that_once_failed_with_clones_pass() {
    check_plans(&[383, 743, 1877], Plan::with_clones);
}

/// A start from an older checkpoint brought back the versions of a forgotten range.
#[test]
fn seed_that_once_failed_with_snapshots_passes() {
    check_plans(&[1629], |seed| {
        let mut plan = Plan::with_snapshots(seed);
        plan.world.storage = StorageKind::Engine;
        plan
    });
}

#[test]
fn seeds_that_once_failed_pass() {
    let lines = include_str!("failed_seeds.txt").lines().filter(|line| !line.starts_with('#'));
    let seeds: Vec<u64> =
        lines.flat_map(str::split_whitespace).map(|seed| seed.parse().unwrap()).collect();
    assert!(!check_seeds(&seeds).is_empty());
    // Those that now draw the mapped layout failed on the model.
    let seeds = Vec::from_iter(seeds.into_iter().filter(|seed| seed % 8 == 2));
    check_plans(&seeds, |seed| {
        let mut plan = Plan::new(seed);
        plan.world.storage = StorageKind::Model;
        plan
    });
}

#[test]
fn a_seed_determines_the_run() {
    let seeds: Vec<u64> = (0..40).collect();
    let [mut first, second] = [(); 2]
        .map(|()| check_seeds(&seeds).iter().map(|summary| summary.digest).collect::<Vec<_>>());
    assert_eq!(first, second);
    first.sort_unstable();
    first.dedup();
    assert_eq!(first.len(), seeds.len());
}
