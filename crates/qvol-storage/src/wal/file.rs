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
    Disk, DiskError, FileId, MIN_WAL_BYTES, OpenError, Request, Response,
    blocking::{SectorReader, run_with_retries, sync_file},
    buffer::Arena,
    frame::DecodeError,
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
        let old_bytes = if is_usable { ring.capacity } else { self.file_length };
        // The write-back comes before the WAL shrinks, and can add a table page for each block.
        let write_back_bytes = if is_usable && self.has_dirty_changes { 3 * old_bytes } else { 0 };
        let is_new = ring.capacity == 0 && replayed.state.replicas.is_empty();
        let capacity = match choose_wal_bytes(disk, configured_bytes, old_bytes, write_back_bytes) {
            // The replicas of a lost WAL are needed for repairs, and only a running node can delete them.
            Err(OpenError::NotEnoughSpace { free_bytes, .. }) if !is_new => {
                check_wal_bytes((free_bytes / 2).clamp(MIN_WAL_BYTES, configured_bytes))?
            }
            result => result?,
        };
        if capacity != configured_bytes {
            tracing::warn!(
                capacity,
                configured_bytes,
                "the disk has no room to resize the WAL; free some space and restart the node"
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
    write_back_bytes: u64,
) -> Result<u64, OpenError> {
    if configured_bytes == old_bytes {
        return Ok(old_bytes);
    }
    // The WAL, the reserve file and the reserve.
    let required_bytes = 3 * configured_bytes + write_back_bytes;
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

/// Passes the bytes `range` of the ring, which may wrap, to `consume` with their offset in the file,
/// until that returns false. Returns the unreadable byte ranges.
pub fn read_ring(
    disk: &mut impl Disk,
    ring: Ring,
    mut range: Range<u64>,
    mut consume: impl FnMut(u64, &[u8]) -> Result<bool, OpenError>,
) -> Result<RangeSet<u64>, OpenError> {
    let step = (ring.capacity / 16).next_multiple_of(BLOCK_BYTES).min(2 << 20);
    let (mut arena, mut unreadable_ranges) = (Arena::new(step as usize), RangeSet::new());
    let mut reader = SectorReader::default();
    while !range.is_empty() {
        let offset = range.start % ring.capacity;
        let length = step.min(ring.capacity - offset).min(range.end - range.start);
        let (bytes, parts) =
            reader.read_sectors(disk, FileId::Wal, offset, arena.allocate(length as usize))?;
        unreadable_ranges
            .extend(parts.iter().map(|part| offset + part.start as u64..offset + part.end as u64));
        range.start = if consume(offset, &bytes)? { range.start + length } else { range.end };
    }
    Ok(unreadable_ranges)
}

/// Reads the ring from the checkpoint on, to a little past its last batch. Returns the free ranges of
/// that part that have to be stamped again.
pub fn replay_wal(
    disk: &mut impl Disk,
    ring: Ring,
    replay: &mut Replay<impl ReplicaState>,
) -> Result<RangeSet<u64>, OpenError> {
    let mut scan = RingScan::new(ring, replay.get_head());
    let start = replay.get_head().offset;
    let convert_error = |error: DecodeError| error.for_file(FileId::Wal);
    read_ring(disk, ring, start..start + ring.capacity, |offset, pages| {
        scan.append(offset, pages).map_err(convert_error)?;
        Ok(!scan.is_past_live_part())
    })?;
    scan.finish_frame().map_err(convert_error)?;
    if scan.is_past_live_part() {
        read_ring(disk, ring, start.saturating_sub(BLOCK_BYTES)..start, |offset, page| {
            scan.record_stamps(offset, page);
            Ok(true)
        })?;
    }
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
