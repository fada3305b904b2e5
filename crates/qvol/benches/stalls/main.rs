//! Measures the longest stall that a client sees under each fault, on local clusters with real etcd.
//!
//! `cargo bench -p qvol --bench stalls -- --help`
#![allow(dead_code, reason = "the benchmark uses a part of the fault suite's modules")]

#[path = "../../tests/common/mod.rs"]
mod common;
mod faults;
mod fleet;
#[path = "../../tests/faults/injection.rs"]
mod injection;
#[path = "../../tests/faults/loop_disk.rs"]
mod loop_disk;
mod outages;
mod pauses;
#[path = "../../tests/faults/scenario.rs"]
mod scenario;
mod throttle;

use std::{
    process::ExitCode,
    sync::Mutex,
    thread,
    time::{Duration, Instant},
};

use clap::{Parser, ValueEnum};

#[derive(Parser)]
struct Args {
    /// The rows to measure [default: all]
    #[arg(value_enum)]
    rows: Vec<Row>,
    /// Faults for each row
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    faults: u32,
    /// Rows that run at once, each on its own cluster. They share this machine's cores and TMPDIR
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    parallel: u32,
    /// Hosts in each of the three racks
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u32).range(1..))]
    rack_size: u32,
    /// Guests on each host, each with one volume
    #[arg(long, default_value_t = 15, value_parser = clap::value_parser!(u32).range(1..))]
    guests: u32,
    /// Writes a second of each host's guests, of 4 or 8 KiB. A quarter as many reads are added
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// What the member of `majority-returns` has missed, in MiB
    #[arg(long, default_value_t = 512, value_parser = clap::value_parser!(u32).range(64..=960))]
    stale_mib: u32,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
enum Row {
    /// The control: stalls that the machine causes by itself
    NoFault,
    HostKilled,
    HostFrozen,
    HostCutOff,
    /// All hosts of a rack are killed or frozen
    RackLost,
    /// The control of the three slow rows
    BulkWriter,
    /// Under a bulk writer, from 4 Gbit/s to 1 Mbit/s
    SlowLink,
    /// Under a bulk writer, from 10,000 writes a second to 2
    SlowDisk,
    /// Under a bulk writer, from a half of the time to a hundredth
    SlowCpu,
    /// One of a host's two disks hangs or dies
    DiskFailed,
    /// A disk is added, and the host's other one is drained and removed
    DiskReplaced,
    /// A node is killed or frozen. `qvol attach` runs the controllers
    AttachHostCertificate,
    /// A node is killed or frozen, with its controllers
    AttachFrontendCertificate,
    NodeReloaded,
    /// All nodes of a rack at once
    RackReloaded,
    AttachReloaded,
    /// It restarts as under the package's units
    NodeCrashed,
    /// On four hosts: the controller's node cannot be dialed
    OneWayFirewall,
    /// On four hosts: until the first write after a stale member's start
    MajorityReturns,
    /// On four hosts: until the first write on a host that never saw the volume
    FirstAttach,
}

impl Row {
    fn get_name(self) -> String {
        self.to_possible_value().expect("no row is skipped").get_name().to_owned()
    }

    fn needs_root(self) -> bool {
        use Row::*;
        matches!(self, HostCutOff | SlowLink | SlowDisk | DiskFailed | OneWayFirewall)
    }
}

/// The figures of a row whose history has been checked.
#[derive(Default)]
struct Figures {
    /// The longest wait of any measured guest, for each fault.
    stalls: Vec<Duration>,
    /// The machine's longest pause of a core, for each fault.
    pauses: Vec<Duration>,
    /// The longest wait of a guest whose controller an earlier fault had moved to the failed host.
    displaced_stall: Option<Duration>,
    /// The mean over the hosts with measured guests.
    writes_per_second: Option<f64>,
}

/// Returns the table's row, and whether its data was verified or it was skipped.
fn measure_row(args: &Args, row: Row) -> (String, bool) {
    let (name, start) = (row.get_name(), Instant::now());
    if row.needs_root() && !rustix::process::geteuid().is_root() {
        return (format!("| {name} | skipped: needs root |"), true);
    }
    // On its own thread, because the row may enter a namespace or panic.
    let result = thread::scope(|scope| {
        let measure = || match row {
            Row::OneWayFirewall | Row::MajorityReturns | Row::FirstAttach => {
                Figures { stalls: outages::measure_row(args, row), ..Figures::default() }
            }
            _ => faults::measure_row(args, row),
        };
        thread::Builder::new().name(name.clone()).spawn_scoped(scope, measure).unwrap().join()
    });
    let Ok(figures) = result else { return (format!("| {name} | FAILED; see above |"), false) };
    let mut stalls_ms = Vec::from_iter(figures.stalls.iter().map(Duration::as_millis));
    let pauses_ms = Vec::from_iter(figures.pauses.iter().map(Duration::as_millis));
    let seconds = start.elapsed().as_secs();
    eprintln!("{name}, {seconds} s: stalls {stalls_ms:?}, pauses {pauses_ms:?}");
    let pause = pauses_ms.iter().max().map_or(String::new(), u128::to_string);
    stalls_ms.sort_unstable();
    let (median, worst) = (stalls_ms[stalls_ms.len() / 2], stalls_ms[stalls_ms.len() - 1]);
    let displaced = figures.displaced_stall.map_or(String::new(), |it| it.as_millis().to_string());
    let rate = figures.writes_per_second.map_or(String::new(), |rate| format!("{rate:.0}"));
    (format!("| {name} | {worst} | {median} | {pause} | {displaced} | {rate} |"), true)
}

fn main() -> ExitCode {
    let args = Args::parse();
    let rows = if args.rows.is_empty() { Row::value_variants() } else { &args.rows };
    let (queue, results) = (Mutex::new(rows.iter().rev()), Mutex::new(Vec::new()));
    thread::scope(|scope| {
        for _ in 0..args.parallel {
            scope.spawn(|| {
                for &row in std::iter::from_fn(|| queue.lock().unwrap().next()) {
                    let result = measure_row(&args, row);
                    results.lock().unwrap().push((row, result));
                }
            });
        }
    });
    let mut results = results.into_inner().unwrap();
    results.sort();
    let Args { rack_size, guests, faults, .. } = args;
    println!(
        "{} hosts with {guests} guests each, {faults} faults a row, store down\n",
        3 * rack_size
    );
    println!(
        "| Row | Worst, ms | Median | A core's longest pause | Displaced controller | Writes/s a host |"
    );
    println!("|---|---|---|---|---|---|");
    results.iter().for_each(|(_, (line, _))| println!("{line}"));
    ExitCode::from(u8::from(results.iter().any(|(_, (_, is_verified))| !is_verified)))
}
