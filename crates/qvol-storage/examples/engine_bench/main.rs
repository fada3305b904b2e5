//! Runs the same load on several engines that share a disk, as the replicas of a volume would.
//! Afterwards each engine is reopened without a shutdown, and its data is verified.
//! The CPU time is the whole machine's, so nothing else may run.
//!
//! `cargo run --release -p qvol-storage --example engine_bench -- DIRECTORY`

mod driver;
mod log_disk;

use std::{path::PathBuf, sync::Barrier, thread, time::Duration};

use clap::Parser;
use hdrhistogram::Histogram;

use self::driver::Driver;

#[derive(Parser)]
#[command(args_override_self = true)]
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
    /// Start with empty volumes.
    #[arg(long)]
    no_prefill: bool,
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

/// Returns the busy time of all CPUs, which includes interrupts and kernel threads.
fn get_machine_cpu_time() -> Duration {
    let text = std::fs::read_to_string("/proc/stat").expect("cannot read /proc/stat");
    let ticks: Vec<u64> =
        text.split_whitespace().skip(1).map_while(|word| word.parse().ok()).collect();
    // User, nice, system, interrupt and soft interrupt time, in units of 10 ms.
    Duration::from_millis(10 * [0, 1, 2, 5, 6].map(|index| ticks[index]).iter().sum::<u64>())
}

/// Each argument is a phase: options and `SWITCH=value` words, added to those of the first argument.
fn main() {
    let texts: Vec<String> = std::env::args().skip(1).collect();
    let split = |text: &str| -> (Vec<String>, Vec<String>) {
        text.split_whitespace()
            .chain(texts[0].split_whitespace().filter(|word| word.contains('=')))
            .map(String::from)
            .partition(|word| word.contains('='))
    };
    let phases: Vec<_> = texts
        .iter()
        .enumerate()
        .map(|(index, text)| {
            let (settings, options) = split(text);
            let base = split(&texts[0]).1;
            let words = [String::new()]
                .into_iter()
                .chain(base)
                .chain(options.into_iter().filter(|_| index > 0));
            (text, settings, Arguments::parse_from(words))
        })
        .collect();
    let apply = |settings: &[String]| {
        qvol_storage::tuning::set_values(&settings.iter().map(String::as_str).collect::<Vec<_>>())
    };
    apply(&phases[0].1);
    let base = &phases[0].2;
    let barrier = &Barrier::new(base.engines);
    let shared = std::sync::Mutex::new(Histogram::<u64>::new(3).unwrap());
    let run_engine = || {
        let directory = tempfile::tempdir_in(&base.directory).expect("cannot create a directory");
        let mut driver = Driver::create(directory.path(), base);
        for (text, settings, arguments) in &phases[1..] {
            driver.arguments = arguments;
            driver.drain();
            barrier.wait();
            apply(settings);
            barrier.wait();
            driver.run_load(Duration::from_secs_f64(arguments.warmup_seconds));
            let start_cpu_time = get_machine_cpu_time();
            let latencies = driver.run_load(Duration::from_secs_f64(arguments.seconds));
            let cpu_time = get_machine_cpu_time() - start_cpu_time;
            *shared.lock().unwrap() += latencies;
            if barrier.wait().is_leader() {
                let mut all = shared.lock().unwrap();
                let rate = all.len() as f64 / base.engines as f64 / arguments.seconds;
                let [p50, p999] =
                    [0.5, 0.999].map(|quantile| all.value_at_quantile(quantile) as f64 / 1e3);
                println!(
                    "{text}: {rate:.0}/s {:.1}us {p50:.2} {p999:.1} {}ms",
                    cpu_time.as_secs_f64() * 1e6 / all.len() as f64,
                    all.max() / 1000
                );
                all.reset();
            }
        }
        let restart_time = driver.restart_and_verify(directory.path());
        if barrier.wait().is_leader() {
            println!("verified; restart {restart_time:.0?}");
        }
    };
    thread::scope(|scope| (0..base.engines).for_each(|_| _ = scope.spawn(run_engine)));
}
