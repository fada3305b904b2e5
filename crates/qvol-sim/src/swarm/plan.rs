//! Derives a run's cluster, workload and set of faults from its seed.

use std::{ops::Range, time::Duration};

use clap::ValueEnum;
use qvol_core::{BLOCK_BYTES, MAX_VOLUME_BYTES, Settings};
use qvol_storage::EngineOptions;

use crate::{
    Damage, LinkConditions, SECTOR_SIZE, StorageKind, Workload, WorldOptions, from_micros,
    from_millis, random::Draw,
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
    /// The shard's thread stops, or its disk does not open after a restart, while the gateway runs.
    HungShard,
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
    /// Writes a whole region at once, which fills the windows if it is large.
    Burst,
    /// Zeroes as much as one request can.
    LargeZeroing,
    /// The writer hangs up and resends its requests, maybe through another node.
    Reconnect,
    /// The writer exits, and a new one starts.
    ReplaceWriter,
    /// A new writer starts while the old one goes on.
    SecondWriter,
    /// The operator declares a guest's migration, and its destination starts.
    Migration,
    /// A proxy delivers the writes of a connection that its client has replaced.
    LateWrites,
    /// The same for a connection that has never had the writer role.
    LateFirstWrites,
    /// A TCP client loses its network.
    SilentClient,
    Handover,
    /// Of the clients that have exited, whose writes may still be on their way.
    Unfence,
    MoveReplica,
    AbortMove,
    Resize,
    /// Forced or not, and often followed by a new volume of the same name.
    Delete,
    /// Only in runs that allow overlapping losses, as is the next.
    Recover,
    /// A new machine with a new writer joins under the name of a host that only seems dead.
    Namesake,
    PublishCatalog,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// Together with a crash or a power loss, as are the next four.
    Damage(Damage),
    /// Of the whole data directory, in place or as a copy.
    Restore,
    PartialRestore,
    /// An exact copy of the directory, which nothing tells from an old backup.
    UncleanMove,
    Wipe,
    /// The operator vouches for a copy, truthfully.
    DeclareExact,
    CleanMove,
    /// Of the whole machine, markers included.
    Rollback,
    /// Copies every disk, for the restores.
    Backup,
    /// Fails once.
    ReadError,
    SyncError,
    BlockRot,
    LateWitness,
}

/// Every seed draws from these.
const COMMON_DISK_FAULTS: [DiskFault; 9] = [
    DiskFault::Damage(Damage::WalRot),
    DiskFault::Damage(Damage::WalRot),
    DiskFault::Damage(Damage::CheckpointRot),
    DiskFault::Damage(Damage::UnreadableSector),
    DiskFault::ReadError,
    DiskFault::Backup,
    DiskFault::Restore,
    DiskFault::PartialRestore,
    DiskFault::LateWitness,
];
const OPTIONAL_DISK_FAULTS: [DiskFault; 9] = [
    DiskFault::Damage(Damage::TableRot),
    DiskFault::Damage(Damage::Truncation),
    DiskFault::UncleanMove,
    DiskFault::DeclareExact,
    DiskFault::Wipe,
    DiskFault::CleanMove,
    DiskFault::Rollback,
    DiskFault::SyncError,
    DiskFault::BlockRot,
];
/// In blocks: the sizes of a table page and of an extent, and the limits of 32-bit counts of bytes
/// and of sectors.
const BOUNDARIES: [u64; 4] = [1 << 8, 1 << 14, 1 << 20, 1 << 29];

#[derive(Clone, Debug)]
pub struct Plan {
    pub world: WorldOptions,
    pub links: LinkConditions,
    pub volume_count: usize,
    pub volume_bytes: u64,
    /// The ranges of blocks that the clients use, if the volumes are sparse.
    pub regions: Vec<Range<u64>>,
    pub workload: Workload,
    /// For each volume.
    pub reader_count: usize,
    /// The share of the clients that have an ID, mostly with a pinned volume, and of those that use TCP.
    pub guest_percent: u32,
    pub tcp_percent: u32,
    /// Drawn from uniformly, so a repeat is a weight.
    pub faults: Vec<Fault>,
    pub disk_faults: Vec<DiskFault>,
    /// The share of the faults that is drawn from `disk_faults`.
    pub disk_fault_percent: u32,
    /// A disk may lose state before the previous loss is repaired, which can cost a majority.
    pub allows_overlapping_losses: bool,
    pub fault_duration: Duration,
    pub min_fault_gap: Duration,
    pub max_fault_gap: Duration,
    /// Faults that come just after a replica has saved a new config, if one does within the gap.
    pub targeted_fault_percent: u32,
    pub max_outage: Duration,
    /// The chance of a snapshot operation before each fault, and of a further one after each.
    pub snapshot_percent: u32,
    /// The chance of a clone, or of rot in an image, before each fault.
    pub clone_percent: u32,
}

impl Plan {
    pub fn new(seed: u64) -> Self {
        let mut rng = fastrand::Rng::with_seed(!seed);
        let world = WorldOptions {
            seed,
            host_count: rng.draw_item(&[3, 4, 4, 5, 5, 6]),
            frontend_count: rng.usize(..=2),
            storage: if seed.is_multiple_of(4) || seed % 8 == 2 {
                StorageKind::Engine
            } else {
                StorageKind::Model
            },
            engine: EngineOptions::for_simulation(),
            settings: Settings {
                replace_delay: Duration::from_secs(rng.draw_item(&[2, 5, 600])),
                max_settled_tombstone_count: if seed.is_multiple_of(3) { 0 } else { 2048 },
                ..Settings::default()
            },
            max_thread_delay: rng.draw_item(&[from_micros(20), from_micros(500), from_millis(5)]),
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
        let is_sparse = block_count < BOUNDARIES[0] && rng.draw_percent(25);
        let regions = if is_sparse { draw_regions(&mut rng, block_count) } else { Vec::new() };
        let block_count = regions.last().map_or(block_count, |region| region.end);
        let fault_percent = rng.draw_item(&[15, 30, 60]);
        let first_fault = rng.draw_item(&[Fault::PowerLoss, Fault::Pause, Fault::Partition]);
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
            volume_bytes: block_count * BLOCK_BYTES - rng.draw_item(&[0, SECTOR_SIZE]),
            regions,
            workload: Workload {
                max_think_time: request_gap * workload.queue_depth as u32,
                ..workload
            },
            reader_count: rng.usize(..=2),
            guest_percent: rng.draw_item(&[0, 50, 100, 100]),
            tcp_percent: rng.draw_item(&[0, 50, 100]),
            faults: draw_faults(&mut rng, &[first_fault], Fault::value_variants(), fault_percent),
            disk_faults: draw_faults(
                &mut rng,
                &COMMON_DISK_FAULTS,
                &OPTIONAL_DISK_FAULTS,
                fault_percent,
            ),
            disk_fault_percent: rng.draw_item(&[5, 15, 40]),
            allows_overlapping_losses: rng.draw_percent(25),
            fault_duration: Duration::from_secs(rng.u64(3..=25)),
            min_fault_gap: rng.draw_item(&[from_micros(100), from_millis(20)]),
            max_fault_gap: from_millis(rng.draw_item(&[1000, 2000, 4000])),
            targeted_fault_percent: rng.draw_item(&[0, 30, 80]),
            max_outage: from_millis(rng.draw_item(&[500, 3000, 8000, 25_000])),
            snapshot_percent: 0,
            clone_percent: 0,
        }
    }

    /// As [`Self::new`], and the operator also uses snapshots.
    pub fn with_snapshots(seed: u64) -> Self {
        let snapshot_percent = fastrand::Rng::with_seed(seed).draw_item(&[30, 50, 70]);
        Self { snapshot_percent, ..Self::new(seed) }
    }

    /// As [`Self::with_snapshots`], and the operator also clones them.
    pub fn with_clones(seed: u64) -> Self {
        Self { clone_percent: 25, ..Self::with_snapshots(seed) }
    }
}

/// Returns `common`, and each of `optional` with a chance of `percent` and a random weight.
fn draw_faults<T: Copy>(
    rng: &mut fastrand::Rng,
    common: &[T],
    optional: &[T],
    percent: u32,
) -> Vec<T> {
    let mut faults = common.to_vec();
    for &fault in optional {
        if rng.draw_percent(percent) {
            faults.extend(std::iter::repeat_n(fault, rng.usize(1..=3)));
        }
    }
    faults
}

/// Returns the first blocks of a volume of up to 8 TiB, some around a boundary, and its last ones.
fn draw_regions(rng: &mut fastrand::Rng, length: u64) -> Vec<Range<u64>> {
    let boundary = rng.draw_item(&BOUNDARIES);
    let end = rng.draw_item(&[boundary * 3, MAX_VOLUME_BYTES / BLOCK_BYTES]);
    [0, boundary - 1, end - length].map(|start| start..start + length).into()
}
