//! Runs the same load on several engines that share a disk, as the replicas of a volume would.
//! Afterwards each engine is reopened without a shutdown, and its data is verified.
//!
//! `cargo run --release -p qvol-storage --example engine_bench -- DIRECTORY`

mod driver;

use std::{path::PathBuf, sync::Barrier, thread, time::Duration};

use clap::Parser;
use hdrhistogram::Histogram;
use rustix::time::{ClockId, clock_gettime};

use self::driver::Driver;

#[derive(Parser)]
struct Arguments {
    /// An existing directory on the disk to test. The data is removed afterwards.
    directory: PathBuf,
    #[arg(long, default_value_t = 3)]
    engines: usize,
    #[arg(long, default_value_t = 8)]
    volumes: u64,
    #[arg(long, default_value_t = 1024)]
    volume_mib: u64,
    #[arg(long, default_value_t = 256)]
    wal_mib: u64,
    #[arg(long, default_value_t = 128)]
    table_cache_mib: u64,
    /// See `EngineOptions`.
    #[arg(long, default_value_t = qvol_storage::EngineOptions::default().min_append_rate)]
    min_append_rate: u64,
    /// Afterwards, read all volumes in order: at once, and again when nothing is left to rewrite.
    #[arg(long)]
    read_back: bool,
    /// Requests in flight on each engine.
    #[arg(long, default_value_t = 256)]
    depth: usize,
    /// Blocks of 4 KiB in each request.
    #[arg(long, default_value_t = 1)]
    blocks: u64,
    /// The skew of the blocks within a volume; 0 is uniform.
    #[arg(long, default_value_t = 0.0)]
    zipf: f64,
    #[arg(long)]
    sequential: bool,
    #[arg(long)]
    read: bool,
    /// Discard every other request's blocks, in order.
    #[arg(long)]
    discard: bool,
    /// Add a volume that writes 4 KiB at depth 1, 10 ms after its last write.
    #[arg(long)]
    light: bool,
    /// Start with empty volumes.
    #[arg(long)]
    no_prefill: bool,
    /// Fill the volumes with single blocks in a scattered order, as a clone's guest does.
    #[arg(long)]
    scattered_prefill: bool,
    /// Overwrite this many blocks of each volume after filling it, with this skew.
    #[arg(long, default_value_t = 0)]
    aging_writes: u64,
    #[arg(long, default_value_t = 0.0)]
    aging_zipf: f64,
    /// After filling each volume, take this many snapshots, each followed by `--snapshot-writes`.
    #[arg(long, default_value_t = 0)]
    snapshots: usize,
    /// The single blocks that are overwritten in each volume after each snapshot.
    #[arg(long, default_value_t = 10_000)]
    snapshot_writes: u64,
    /// Delete all snapshots when the measurement starts.
    #[arg(long, requires = "snapshots")]
    release: bool,
    /// The limit of each engine's files.
    #[arg(long)]
    capacity_mib: Option<u64>,
    /// First fill the capacity, and then discard all but a random quarter of it, in pieces of this
    /// many blocks. Old snapshots leave such free space.
    #[arg(long, requires = "capacity_mib")]
    pinned_blocks: Option<u64>,
    /// Send large writes through the WAL too.
    #[arg(long)]
    no_bypass: bool,
    /// Use worker threads instead of io_uring.
    #[arg(long)]
    threads: bool,
    /// Not measured, so that the WAL and the caches reach their steady state.
    #[arg(long, default_value_t = 2.0)]
    warmup_seconds: f64,
    #[arg(long, default_value_t = 8.0)]
    seconds: f64,
}

/// Includes the kernel's workers of io_uring, but no interrupts.
fn get_process_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("the time is positive")
}

fn main() {
    let arguments = &Arguments::parse();
    let barrier = &Barrier::new(arguments.engines);
    let run_engine = || {
        let directory =
            tempfile::tempdir_in(&arguments.directory).expect("cannot create a directory");
        let mut driver = Driver::create(directory.path(), arguments);
        barrier.wait();
        driver.run_load(Duration::from_secs_f64(arguments.warmup_seconds));
        if arguments.release {
            driver.release_snapshots();
        }
        let start_cpu_time = get_process_cpu_time();
        let latencies = driver.run_load(Duration::from_secs_f64(arguments.seconds));
        let cpu_time = get_process_cpu_time() - start_cpu_time;
        barrier.wait();
        for waits in [false, true].into_iter().filter(|_| arguments.read_back) {
            let wait_time = driver.finish_writes(waits);
            barrier.wait();
            let rate = driver.measure_sequential_reads();
            if barrier.wait().is_leader() {
                println!("sequential reads after {wait_time:.1?}: {rate:.0} MiB/s for each engine");
            }
        }
        let restart_time = driver.restart_and_verify(directory.path());
        (latencies, cpu_time, restart_time)
    };
    let results: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> = (0..arguments.engines).map(|_| scope.spawn(run_engine)).collect();
        threads.into_iter().map(|thread| thread.join().expect("an engine failed")).collect()
    });

    let latencies: Histogram<u64> = results.iter().map(|result| result.0.heavy.clone()).sum();
    let rate = latencies.len() as f64 / arguments.engines as f64 / arguments.seconds;
    println!(
        "per engine: {rate:.0} requests/s, {:.0} MiB/s, {:.1} us CPU/request; latency p50 {} p99 {} \
         p99.9 {} max {} us; longest call {:.1?}; restart {:.0?}; verified",
        rate * arguments.blocks as f64 / 256.0,
        results[0].1.as_secs_f64() * 1e6 / latencies.len() as f64,
        latencies.value_at_quantile(0.5),
        latencies.value_at_quantile(0.99),
        latencies.value_at_quantile(0.999),
        latencies.max(),
        results.iter().map(|result| result.0.longest_call).max().unwrap_or_default(),
        results.iter().map(|result| result.2).max().unwrap_or_default(),
    );
    if arguments.release {
        match results.iter().map(|result| result.0.release_time).collect::<Option<Vec<_>>>() {
            Some(times) => println!("release: {times:.1?}"),
            None => println!("release: not finished"),
        }
    }
    if arguments.light {
        let latencies: Histogram<u64> = results.iter().map(|result| result.0.light.clone()).sum();
        let [p50, p99, max] =
            [0.5, 0.99, 1.0].map(|quantile| latencies.value_at_quantile(quantile));
        println!("light writer: latency p50 {p50} p99 {p99} max {max} us");
    }
}
