//! The real storage engine on its simulated disk.

use std::time::Duration;

use qvol_core::{BLOCK_SIZE, ReplicaId};
use qvol_storage::{Engine, EngineOptions, FileId, Side, SimulatedDisk, SimulatedDiskOptions};

use super::{Backend, DiskConditions, Image};

impl Image for SimulatedDisk {
    fn lose_power(&mut self) {
        SimulatedDisk::lose_power(self);
    }

    fn corrupt_metadata(&mut self) {
        // The WAL has most of the pages, so the other files would otherwise rarely be hit.
        let kind = self.get_written_bytes() / BLOCK_SIZE as u64 % 3;
        self.corrupt_random_bit(|file| {
            matches!(
                (kind, file),
                (0, FileId::Wal) | (1, FileId::Checkpoint(_)) | (2, FileId::Table(_))
            )
        });
    }

    fn open(mut self: Box<Self>, options: EngineOptions) -> Box<dyn Backend> {
        self.fail_next_syncs(0);
        Box::new(Engine::open(*self, options).expect("the engine recovers"))
    }
}

impl Backend for Engine<SimulatedDisk> {
    fn get_next_completion(&self) -> Option<Duration> {
        self.get_disk().get_next_deadline()
    }

    fn set_conditions(&mut self, conditions: DiskConditions) {
        let DiskConditions { latency, sync_delay, operation_time, is_stalled, is_full } =
            conditions;
        let disk = self.get_disk_mut();
        disk.set_latency(latency, latency * 2);
        disk.set_sync_delay(sync_delay);
        disk.set_operation_time(operation_time);
        disk.stall_until(if is_stalled { Duration::MAX } else { Duration::ZERO });
        disk.set_capacity(match is_full {
            true => disk.get_used_bytes(),
            false => SimulatedDiskOptions::default().capacity_bytes,
        });
    }

    fn corrupt_block(&mut self, replica: ReplicaId, block: u64) {
        for side in Side::BOTH {
            self.get_disk_mut()
                .corrupt_byte(FileId::Blocks(replica, side), block * BLOCK_SIZE as u64);
        }
    }

    fn set_sync_failing(&mut self, is_failing: bool) {
        self.get_disk_mut().fail_next_syncs(is_failing.into());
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
