//! Hundreds of real nodes and catalog agents under load, for the effects that only a fleet shows.
//!
//! [`crate::World`] searches small clusters for violations, and keeps every request to do so. This
//! keeps little, and models what hosts compete for: links, disks, event loops and the store.
//! `docs/scale.md` has the method and the figures.

mod admin;
mod cluster;
mod creation;
mod device;
mod disk;
mod guests;
mod report;
mod scenarios;
mod store;
mod verification;

use clap::builder::RangedU64ValueParser;
pub use report::Report;

const VOLUMES_PER_HOST: usize = 15;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// No fault: latency, and what each host sends and does.
    Steady,
    /// Every host loses power with the store down. The store then returns contended.
    PowerLoss,
    /// A third of the racks return stale, and resync.
    Herd,
    /// A control: `herd` without resync admission.
    UnlimitedHerd,
    /// One rack is lost, and then half of them for longer than `replace_delay`.
    Outage,
    /// A host is lost for good, and its replicas are rebuilt.
    LostHost,
    /// A majority returns with one member 100 GB stale.
    StaleMajority,
}

#[derive(Clone, Debug, clap::Args)]
pub struct FleetOptions {
    /// Each has 15 guests, and each guest a volume of 200 GB.
    #[arg(long, default_value_t = 600, value_parser = RangedU64ValueParser::<usize>::new().range(12..=20_000))]
    pub host_count: usize,
    #[arg(long, default_value_t = 30, value_parser = RangedU64ValueParser::<usize>::new().range(6..))]
    pub rack_count: usize,
    /// Guest writes of 4 KiB a second on each host. The peak load is 2000.
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    pub write_rate: u32,
    /// The MB that each volume holds in `lost-host`. The time for 200 GB is extrapolated.
    #[arg(long, default_value_t = 4000, value_parser = clap::value_parser!(u64).range(100..=200_000))]
    pub rebuild_mb: u64,
    /// The rate of each host's link, in Mbit/s each way.
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u64).range(100..=400_000))]
    pub link_mbit: u64,
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

impl Scenario {
    /// Panics if a guest gets an error or wrong data, or if an acknowledged write is lost.
    pub fn run(self, options: &FleetOptions) -> Report {
        let mut report = Report::default();
        let mut fleet = match self {
            Self::Steady => scenarios::run_steady(options, &mut report),
            Self::PowerLoss => scenarios::run_power_loss(options, &mut report),
            Self::Herd => scenarios::run_herd(options, &mut report, true),
            Self::UnlimitedHerd => scenarios::run_herd(options, &mut report, false),
            Self::Outage => scenarios::run_outage(options, &mut report),
            Self::LostHost => scenarios::run_lost_host(options, &mut report),
            Self::StaleMajority => scenarios::run_stale_majority(options, &mut report),
        };
        report.add_at_least("acknowledged writes verified", fleet.verify_data() as f64, 1.0);
        report
    }
}
