//! The blocking work of a start on the WAL's file: sizing, reading and stamping it.

use std::ops::Range;

use qvol_core::BLOCK_BYTES;
use rangemap::RangeSet;

use super::{
    Ring, Wal, WalPoint,
    replay::{Replay, ReplayedWal},
    scan::RingScan,
    stamp::build_filler,
};
use crate::{
    Buffer, Disk, DiskError, FileId, MIN_WAL_BYTES, OpenError, Request, Response,
    blocking::{SectorReader, run_with_retries, sync_file},
    buffer::Arena,
    replica_log::ReplicaState,
};

/// Returns `wal_bytes` in whole pages.
pub fn check_wal_bytes(wal_bytes: u64) -> Result<u64, OpenError> {
    if wal_bytes < MIN_WAL_BYTES {
        return Err(OpenError::WalTooSmall(wal_bytes));
    }
    Ok(wal_bytes - wal_bytes % BLOCK_BYTES)
}

/// Returns whether the WAL's file, of `file_length` bytes, has a ring to replay.
pub fn prepare_replay(
    disk: &mut impl Disk,
    ring: Ring,
    file_length: u64,
    replay: &mut Replay<impl ReplicaState>,
) -> Result<bool, DiskError> {
    if file_length < ring.capacity {
        replay.record_final_loss("the WAL is missing or truncated");
    } else if ring.capacity > 0 {
        // After a crash of the process alone, what can be read may not be durable.
        return sync_file(disk, FileId::Wal).map(|()| true);
    }
    Ok(false)
}

/// The WAL that a start has replayed.
pub struct OldWal {
    pub ring: Ring,
    pub file_length: u64,
    pub checkpointed: WalPoint,
    pub is_current_format: bool,
    pub has_dirty_changes: bool,
}

impl OldWal {
    /// Returns the WAL of this start, and whether it continues the old one. If not, the caller has to
    /// write a checkpoint and fill the file anew.
    pub fn resume<R>(
        self,
        disk: &mut impl Disk,
        replayed: &ReplayedWal<R>,
        configured_bytes: u64,
    ) -> Result<(Wal, bool), OpenError> {
        let ring = self.ring;
        let is_usable = ring.capacity > 0 && self.is_current_format && !replayed.has_loss;
        let capacity = if is_usable && self.has_dirty_changes {
            ring.capacity
        } else {
            let old_bytes = if is_usable { ring.capacity } else { self.file_length };
            choose_wal_bytes(disk, configured_bytes, old_bytes)?
        };
        if capacity != configured_bytes {
            tracing::warn!(
                capacity,
                configured_bytes,
                "the WAL keeps its size until a later start"
            );
        }
        let start_id = disk.generate_salt()?.max(1);
        if !is_usable || capacity != ring.capacity {
            let point = WalPoint { start_id: 0, ..replayed.head };
            return Ok((Wal::new(Ring { capacity, ..ring }, start_id, point), false));
        }
        let mut wal = Wal::new(ring, start_id, self.checkpointed);
        wal.skip_to(replayed.head, replayed.last_replicas.clone());
        Ok((wal, true))
    }
}

/// Returns `configured_bytes`, or `old_bytes` if there is no room to change the WAL's size.
fn choose_wal_bytes(
    disk: &mut impl Disk,
    configured_bytes: u64,
    old_bytes: u64,
) -> Result<u64, OpenError> {
    if configured_bytes == old_bytes {
        return Ok(old_bytes);
    }
    // The WAL, the reserve file and the reserve.
    let required_bytes = 3 * configured_bytes;
    let free_bytes = match run_with_retries(disk, || Request::MeasureSpace)? {
        Response::Space { free_bytes, .. } => free_bytes + old_bytes,
        _ => 0,
    };
    if free_bytes >= required_bytes {
        Ok(configured_bytes)
    } else if old_bytes >= MIN_WAL_BYTES {
        Ok(old_bytes - old_bytes % BLOCK_BYTES)
    } else {
        Err(OpenError::NotEnoughSpace { free_bytes, required_bytes })
    }
}

/// Passes the ring to `consume` through one small buffer. Returns the unreadable byte ranges.
pub fn read_ring(
    disk: &mut impl Disk,
    ring: Ring,
    mut consume: impl FnMut(&[u8]) -> Result<(), OpenError>,
) -> Result<RangeSet<u64>, OpenError> {
    let step = (ring.capacity / 16).next_multiple_of(BLOCK_BYTES).min(4 << 20);
    let (mut window, mut unreadable_ranges) = (Buffer::new(step as usize), RangeSet::new());
    let mut reader = SectorReader::default();
    for offset in (0..ring.capacity).step_by(step as usize) {
        let buffer = window.split_to(step.min(ring.capacity - offset) as usize);
        let parts;
        (window, parts) = reader.read_sectors(disk, FileId::Wal, offset, buffer)?;
        unreadable_ranges
            .extend(parts.iter().map(|part| offset + part.start as u64..offset + part.end as u64));
        consume(&window)?;
    }
    Ok(unreadable_ranges)
}

/// Returns the free ranges of the file that have to be stamped again.
pub fn replay_wal(
    disk: &mut impl Disk,
    ring: Ring,
    replay: &mut Replay<impl ReplicaState>,
) -> Result<RangeSet<u64>, OpenError> {
    let mut scan = RingScan::new(ring, replay.get_head());
    read_ring(disk, ring, |pages| scan.append(pages).map_err(|error| error.for_file(FileId::Wal)))?;
    scan.replay(replay);
    Ok(scan.list_defective_ranges(replay.get_head()))
}

/// Stamps `ranges` of the WAL's file as free. That also allocates them, so that a later durable
/// write changes no file system metadata.
pub fn write_filler(
    disk: &mut impl Disk,
    ring: Ring,
    ranges: impl IntoIterator<Item = Range<u64>>,
) -> Result<(), DiskError> {
    /// Other users of the disk wait behind each write. See `journal/stall-tails.md`.
    const MAX_WRITE_BYTES: u64 = 256 << 10;
    let (file, step) =
        (FileId::Wal, (ring.capacity / 16).next_multiple_of(BLOCK_BYTES).min(MAX_WRITE_BYTES));
    let mut arena = Arena::new(step as usize);
    for range in ranges {
        // Repeating only a failed sync would not restore the writes that it lost.
        let mut write_range = || {
            for offset in range.clone().step_by(step as usize) {
                let filler =
                    build_filler(offset..range.end.min(offset + step), ring.salt, &mut arena);
                let buffers = vec![filler.freeze()];
                disk.run_blocking(Request::Write { file, offset, buffers, is_durable: false })?;
            }
            disk.run_blocking(Request::Sync { file })
        };
        write_range().or_else(|_| write_range())?;
    }
    Ok(())
}
