//! Runs and replays the simulator's seeds.

use std::process::ExitCode;

use clap::{Parser, ValueEnum};
use qvol_sim::{Failure, FleetOptions, Plan, Scenario, StorageKind, Summary, run_plan, run_seeds};
use rayon::prelude::*;

const BATCH_SIZE: usize = 2000;

/// Simulates qvol clusters under random faults. A seed always gives the same run.
#[derive(Parser)]
enum Command {
    /// Runs a large fleet under load, and prints its figures. Fails if one misses its target.
    Fleet {
        /// By default all, each on one core.
        scenarios: Vec<Scenario>,
        #[command(flatten)]
        options: FleetOptions,
    },
    /// Runs a range of seeds on all cores, or on RAYON_NUM_THREADS.
    Run {
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[arg(long, default_value_t = 1000)]
        seed_count: u64,
        /// By default three seeds in eight run on the engine.
        #[arg(long)]
        storage: Option<Storage>,
        #[command(flatten)]
        features: Features,
    },
    /// Runs one seed, and prints every fault, message and request to standard error.
    Replay {
        seed: u64,
        #[arg(long)]
        storage: Option<Storage>,
        #[command(flatten)]
        features: Features,
    },
}

#[derive(Clone, Copy, clap::Args)]
struct Features {
    /// Also creates, reads, deletes and reverts to snapshots.
    #[arg(long)]
    snapshots: bool,
    /// The same, and clones them.
    #[arg(long)]
    clones: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Storage {
    /// `MemoryStorage`, with latency and the weakest behavior that the crash contract allows.
    Model,
    /// The storage engine, on a simulated disk with torn writes.
    Engine,
}

fn build_plan(seed: u64, storage: Option<Storage>, features: Features, is_tracing: bool) -> Plan {
    let mut plan = match features {
        Features { clones: true, .. } => Plan::with_clones(seed),
        Features { snapshots: true, .. } => Plan::with_snapshots(seed),
        _ => Plan::new(seed),
    };
    if let Some(storage) = storage {
        plan.world.storage = match storage {
            Storage::Model => StorageKind::Model,
            Storage::Engine => StorageKind::Engine,
        };
    }
    plan.world.is_tracing = is_tracing;
    plan
}

fn print_totals(summaries: &[Summary]) {
    let sum = |get_field: fn(&Summary) -> u64| summaries.iter().map(get_field).sum::<u64>();
    println!(
        "{} seeds passed: {} simulated hours, {} faults, {} writes, {} reads, {} epochs, {} changes of voters",
        summaries.len(),
        sum(|summary| summary.virtual_time.as_secs()) / 3600,
        sum(|summary| summary.fault_count),
        sum(|summary| summary.write_count),
        sum(|summary| summary.read_count),
        sum(|summary| summary.epoch_count),
        sum(|summary| summary.voter_change_count),
    );
    println!(
        "{} faults destroyed stored data, and put {} replicas in doubt; {} commands were done, and {} volumes recovered",
        sum(|summary| summary.loss_count),
        sum(|summary| summary.doubt_count),
        sum(|summary| summary.command_count),
        sum(|summary| summary.recovery_count),
    );
    println!(
        "{} snapshots, {} reads of them, {} reverts and {} clones",
        sum(|summary| summary.snapshot_count),
        sum(|summary| summary.snapshot_read_count),
        sum(|summary| summary.revert_count),
        sum(|summary| summary.clone_count),
    );
    let mut delays: Vec<_> =
        summaries.iter().filter_map(|summary| summary.writable_after).collect();
    delays.sort();
    if let Some(max) = delays.last() {
        let (count, median) = (delays.len(), delays[delays.len() / 2]);
        println!(
            "writable after a majority returned, in {count} seeds: median {median:.2?}, maximum {max:.2?}"
        );
    }
}

fn main() -> ExitCode {
    match Command::parse() {
        Command::Fleet { scenarios, options } => {
            let scenarios =
                if scenarios.is_empty() { Scenario::value_variants() } else { &scenarios };
            let has_missed_target = |scenario: &&Scenario| {
                let report = scenario.run(&options);
                println!("{scenario:?}\n{report}");
                report.has_missed_target()
            };
            if scenarios.par_iter().filter(has_missed_target).count() > 0 {
                return ExitCode::FAILURE;
            }
        }
        Command::Replay { seed, storage, features } => {
            print_totals(&[run_plan(build_plan(seed, storage, features, true))])
        }
        Command::Run { first_seed, seed_count, storage, features } => {
            std::panic::set_hook(Box::new(|_| {}));
            let seeds: Vec<u64> = (first_seed..first_seed.saturating_add(seed_count)).collect();
            let mut summaries = Vec::new();
            // In batches, so that failures appear before a long run ends.
            let run_batch =
                |batch| run_seeds(batch, |seed| build_plan(seed, storage, features, false));
            for result in seeds.chunks(BATCH_SIZE).flat_map(run_batch) {
                match result {
                    Ok(summary) => summaries.push(summary),
                    Err(Failure { seed, message }) => {
                        println!("seed {seed} failed: {message:.300?}")
                    }
                }
            }
            print_totals(&summaries);
            if summaries.len() < seeds.len() {
                return ExitCode::FAILURE;
            }
        }
    }
    ExitCode::SUCCESS
}
