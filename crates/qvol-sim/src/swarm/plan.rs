//! Derives a run's cluster, workload and set of faults from its seed.

use std::time::Duration;

use clap::ValueEnum;
use qvol_core::{BLOCK_SIZE, Settings};

use crate::{
    LinkConditions, SECTOR_SIZE, StorageKind, Workload, WorldOptions, from_micros, from_millis,
    random::Draw,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Fault {
    Crash,
    PowerLoss,
    /// Of several hosts at once, or of all.
    MassPowerLoss,
    Shutdown,
    Pause,
    CpuStarvation,
    SlowDisk,
    StalledDisk,
    FullDisk,
    Isolation,
    /// Between random sets of nodes, which need not cover the cluster, and maybe one way.
    Partition,
    /// Of one kind of message, or one channel.
    SelectiveLoss,
    /// Leaves holes in the replicas.
    LostEntries,
    /// Keeps the replicas stale.
    BlockedResync,
    Flapping,
    LinkReset,
    /// Loss, duplication, reordering and a low bandwidth on every link.
    BadLinks,
    Wipe,
    Rollback,
    SyncError,
    /// One bit of the WAL, a checkpoint or a block table, while the host is off.
    MetadataRot,
    BitRot,
    /// Writes the whole volume at once, which fills the windows if the volume is large.
    Burst,
    /// The writer hangs up and resends its requests, maybe through another node.
    Reconnect,
    /// The writer exits, and a new one starts.
    ReplaceWriter,
    /// A new writer starts while the old one goes on.
    SecondWriter,
    Handover,
    MoveReplica,
    AbortMove,
    Resize,
    Delete,
    PublishCatalog,
}

impl Fault {
    fn loses_state(self) -> bool {
        matches!(self, Self::Wipe | Self::Rollback | Self::SyncError | Self::MetadataRot)
    }
}

#[derive(Clone, Debug)]
pub struct Plan {
    pub world: WorldOptions,
    pub links: LinkConditions,
    pub volume_count: usize,
    pub volume_bytes: u64,
    pub workload: Workload,
    /// For each volume.
    pub reader_count: usize,
    /// Drawn from uniformly, so a repeat is a weight.
    pub faults: Vec<Fault>,
    pub fault_duration: Duration,
    pub min_fault_gap: Duration,
    pub max_fault_gap: Duration,
    /// Faults that come just after a replica has saved a new config, if one does within the gap.
    pub targeted_fault_percent: u32,
    pub max_outage: Duration,
}

impl Plan {
    pub fn new(seed: u64) -> Self {
        let mut rng = fastrand::Rng::with_seed(!seed);
        let world = WorldOptions {
            seed,
            host_count: rng.draw_item(&[3, 4, 4, 5, 5, 6]),
            frontend_count: rng.usize(..=2),
            storage: if seed.is_multiple_of(4) { StorageKind::Engine } else { StorageKind::Model },
            settings: Settings {
                replace_delay: Duration::from_secs(rng.draw_item(&[2, 5, 600])),
                ..Settings::default()
            },
            ..WorldOptions::default()
        };
        let max_latency = rng.draw_item(&[from_micros(100), from_millis(1), from_millis(10)]);
        let links = LinkConditions {
            latency: [(); 3].map(|()| rng.draw_scale(from_micros(20), max_latency)),
            jitter: rng.draw_duration(max_latency),
            ..LinkConditions::default()
        };
        let has_large_requests = rng.draw_percent(10);
        let hot_block_count = rng.draw_item(&[1, 3, 8, 24]);
        let block_count = if has_large_requests {
            rng.draw_item(&[160, 160, 160, 3200])
        } else {
            hot_block_count + 2
        };
        let workload = Workload {
            queue_depth: rng.draw_item(&[1, 2, 4, 8]),
            max_think_time: Duration::ZERO,
            write_percent: rng.draw_item(&[30, 50, 80]),
            sparse_percent: rng.draw_item(&[0, 10, 30]),
            unaligned_percent: rng.draw_item(&[0, 20, 80]),
            large_percent: if has_large_requests { 3 } else { 0 },
            hot_block_count,
        };
        let request_gap = from_millis(rng.draw_item(&[20, 50, 200]));
        Self {
            world,
            links,
            volume_count: rng.draw_item(&[1, 1, 1, 2, 3]),
            volume_bytes: block_count * BLOCK_SIZE as u64 - rng.draw_item(&[0, SECTOR_SIZE]),
            workload: Workload {
                max_think_time: request_gap * workload.queue_depth as u32,
                ..workload
            },
            reader_count: rng.usize(..=2),
            faults: draw_faults(&mut rng),
            fault_duration: Duration::from_secs(rng.u64(3..=25)),
            min_fault_gap: rng.draw_item(&[from_micros(100), from_millis(20)]),
            max_fault_gap: from_millis(rng.draw_item(&[1000, 2000, 4000])),
            targeted_fault_percent: rng.draw_item(&[0, 30, 80]),
            max_outage: from_millis(rng.draw_item(&[500, 3000, 8000, 25_000])),
        }
    }
}

fn draw_faults(rng: &mut fastrand::Rng) -> Vec<Fault> {
    let percent = rng.draw_item(&[15, 30, 60]);
    let mut faults = vec![rng.draw_item(&[Fault::PowerLoss, Fault::Pause, Fault::Partition])];
    for &fault in Fault::value_variants() {
        if rng.draw_percent(percent) {
            faults.extend(std::iter::repeat_n(fault, rng.usize(1..=3)));
        }
    }
    // Together these can destroy both copies of an acknowledged write.
    if faults.contains(&Fault::BitRot) {
        let keeps_bit_rot = rng.bool();
        faults.retain(
            |fault| if keeps_bit_rot { !fault.loses_state() } else { *fault != Fault::BitRot },
        );
    }
    faults
}
