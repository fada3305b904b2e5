//! The real storage engine on its simulated disk.

use std::{any::Any, time::Duration};

use qvol_core::{BLOCK_BYTES, LogIndex, ReplicaId};
use qvol_storage::{
    EngineOptions, FileId, MappedEngine, SectorDefect, SimulatedDisk, SimulatedDiskOptions,
};

use super::{Backend, Damage, DiskConditions, Image};
use crate::random::Draw;

const FILE_KIND_COUNT: u32 = 4;
/// Tables and blocks. Restored together, they pass every checksum.
const REPLICA_FILE_KINDS: u32 = 0b1100;

fn get_file_kind(file: FileId) -> u32 {
    match file {
        FileId::Wal => 0,
        FileId::Checkpoint(_) | FileId::Reserve => 1,
        FileId::Table(_) | FileId::Space => 2,
        FileId::Blocks(..) | FileId::Data(_) => 3,
    }
}

/// Draws a byte of a recent batch. The last batches and the headers get more than their share.
fn draw_batch_offset(disk: &SimulatedDisk, rng: &mut fastrand::Rng) -> Option<u64> {
    let writes = disk.list_wal_writes();
    let recent_count = rng.draw_item(&[1, 1, 2, 4, usize::MAX]);
    let bytes = rng.choice(&writes[writes.len().saturating_sub(recent_count)..])?;
    let length = (bytes.end - bytes.start).min(rng.draw_item(&[64, 512, u64::MAX, u64::MAX]));
    Some(bytes.start + rng.u64(..length))
}

/// Draws the kind of file first, because the WAL has most of the pages.
fn draw_page(disk: &SimulatedDisk, rng: &mut fastrand::Rng) -> Option<(FileId, u64)> {
    let kind = rng.u32(..FILE_KIND_COUNT);
    if kind == get_file_kind(FileId::Wal) && rng.bool() {
        return Some((FileId::Wal, draw_batch_offset(disk, rng)?));
    }
    let mut pages = disk.list_pages();
    pages.retain(|(file, _)| get_file_kind(*file) == kind);
    rng.choice(pages)
}

/// Whether the checkpoint `file` has an unreadable sector, or metadata that fails its checksum.
fn is_checkpoint_unusable(disk: &SimulatedDisk, file: FileId) -> bool {
    let frame = disk.read_file(file);
    let verify_metadata = || {
        let length = u32::from_le_bytes(*frame.get(12..)?.first_chunk()?) as usize;
        Some(frame[..4] == qvol_core::compute_checksum(frame.get(4..length)?).to_le_bytes())
    };
    disk.has_unreadable_sector(file) || verify_metadata() != Some(true)
}

impl Image for SimulatedDisk {
    fn lose_power(&mut self) {
        SimulatedDisk::lose_power(self);
    }

    fn inject_damage(&mut self, damage: Damage, rng: &mut fastrand::Rng) -> bool {
        match damage {
            Damage::WalRot => {
                if let Some(offset) = draw_batch_offset(self, rng) {
                    match rng.choice(SectorDefect::ALL).filter(|_| rng.bool()) {
                        Some(defect) => self.damage_sector(FileId::Wal, offset, defect),
                        None => self.corrupt_byte(FileId::Wal, offset),
                    }
                }
            }
            Damage::CheckpointRot => {
                let copies = rng.draw_item(&[&[0][..], &[1], &[0, 1]]);
                for copy in copies {
                    self.corrupt_random_bit(|file| file == FileId::Checkpoint(*copy));
                }
                return copies.len() == 2;
            }
            Damage::TableRot => {
                let mut pages = self.list_map_pages();
                pages.extend(
                    self.list_pages().into_iter().filter(|(file, _)| *file == FileId::Space),
                );
                // Many are no longer in use.
                for _ in 0..pages.len().min(4) {
                    let (file, offset) = rng.draw_item(&pages);
                    self.corrupt_byte(file, offset + rng.u64(..BLOCK_BYTES));
                }
            }
            Damage::UnreadableSector => {
                if let Some((file, offset)) = draw_page(self, rng) {
                    let offset = offset - offset % BLOCK_BYTES + rng.u64(..BLOCK_BYTES);
                    self.damage_sector(file, offset, SectorDefect::Unreadable);
                }
            }
            Damage::Truncation => {
                if let Some((file, offset)) = draw_page(self, rng) {
                    self.truncate_file(file, offset - offset % BLOCK_BYTES);
                }
            }
        }
        false
    }

    fn restore_some_files(&mut self, older: &dyn Image, rng: &mut fastrand::Rng) -> bool {
        let older = (older as &dyn Any).downcast_ref().expect("a world has one kind of storage");
        // Never none of the kinds, nor all.
        let any_mask = rng.u32(1..(1 << FILE_KIND_COUNT) - 1);
        let kind_mask = rng.draw_item(&[any_mask, REPLICA_FILE_KINDS]);
        let is_restored = |file| kind_mask >> get_file_kind(file) & 1 == 1;
        self.restore_files(older, is_restored);
        is_restored(FileId::Wal)
    }

    fn fail_read(&mut self, skip_count: u64) {
        self.fail_next_reads(skip_count, 1 + skip_count % 3);
    }

    fn open(mut self: Box<Self>, options: EngineOptions) -> Box<dyn Backend> {
        self.fail_next_syncs(0);
        // A node that finds damage refuses to start on a full disk, until the operator makes room.
        self.set_capacity(SimulatedDiskOptions::default().capacity_bytes);
        // It also refuses while no checkpoint is readable, until the operator gives them up.
        let checkpoints = [0, 1].map(FileId::Checkpoint);
        if checkpoints.into_iter().any(|file| self.has_unreadable_sector(file))
            && checkpoints.into_iter().all(|file| is_checkpoint_unusable(&self, file))
            && MappedEngine::open(Self::clone(&self), options).is_err()
        {
            checkpoints.into_iter().for_each(|file| self.remove_file(file));
        }
        let mut engine = MappedEngine::open(*self, options).expect("the engine recovers");
        let report = engine.check_space().expect("the disk is readable");
        assert!(report.is_safe(), "the free space contradicts the maps: {report:?}");
        Box::new(engine)
    }
}

impl Backend for MappedEngine<SimulatedDisk> {
    fn get_next_completion(&self) -> Option<Duration> {
        self.get_disk().get_next_deadline()
    }

    fn set_conditions(&mut self, conditions: DiskConditions) {
        let DiskConditions {
            latency, sync_delay, operation_time, costs, is_stalled, is_full, ..
        } = conditions;
        let disk = self.get_disk_mut();
        disk.set_latency(latency, latency * 2);
        disk.set_sync_delay(sync_delay);
        disk.set_operation_time(operation_time);
        disk.set_costs(costs);
        disk.stall_until(if is_stalled { Duration::MAX } else { Duration::ZERO });
        disk.set_capacity(SimulatedDiskOptions::default().capacity_bytes);
        if is_full {
            disk.fill_file_system();
        }
        if conditions.lacks_map_reserve {
            self.exhaust_map_reserve();
        }
    }

    fn corrupt_block_at(&mut self, replica: ReplicaId, block: u64, cut: LogIndex) {
        for (file, offset) in self.locate_block_at(replica, block, cut).data {
            self.get_disk_mut().corrupt_byte(file, offset);
        }
    }

    fn make_table_unreadable(&mut self, replica: ReplicaId) {
        if let Some((file, offset)) = self.locate_block(replica, 0).pages.pop() {
            self.get_disk_mut().make_unreadable(file, offset);
        }
    }

    fn corrupt_map_leaf(&mut self, replica: ReplicaId) {
        if let Some((file, offset)) = self.locate_block(replica, 0).pages.pop() {
            self.get_disk_mut().corrupt_byte(file, offset);
        }
    }

    fn set_sync_failing(&mut self, is_failing: bool) {
        self.get_disk_mut().fail_next_syncs(is_failing.into());
    }

    fn fail_read(&mut self, skip_count: u64) {
        self.get_disk_mut().fail_read(skip_count);
    }

    fn copy_image(&self) -> Box<dyn Image> {
        Box::new(self.get_disk().clone())
    }

    fn into_image(self: Box<Self>) -> Box<dyn Image> {
        let mut disk = self.into_disk();
        disk.kill_process();
        Box::new(disk)
    }
}
