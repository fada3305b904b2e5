//! An engine opens and reads a disk whose WAL frames are edited, with or without a valid checksum,
//! and whose sectors are damaged.
#![no_main]

use std::time::Duration;

use arbitrary::{Result, Unstructured};
use qvol_core::*;
use qvol_storage::{
    EngineOptions, FileId, MappedEngine, OpenError, SectorDefect, SimulatedDisk,
    SimulatedDiskOptions,
};

const REPLICA: ReplicaId = ReplicaId(1);
/// The layout of a frame's prefix.
const CHECKSUM: std::ops::Range<usize> = 0..4;
const METADATA_LENGTH: std::ops::Range<usize> = 12..16;

thread_local! {
    static ORIGINAL: SimulatedDisk = build_disk();
}

fn run_steps(engine: &mut MappedEngine<SimulatedDisk>, now: &mut Duration, step_count: usize) {
    for _ in 0..step_count {
        engine.submit();
        let deadline = engine.get_disk().get_next_deadline().unwrap_or(*now);
        *now = deadline.clamp(*now, *now + Duration::from_millis(50));
        engine.complete(*now);
        while engine.pop_event().is_some() {}
    }
}

fn build_disk() -> SimulatedDisk {
    let options = EngineOptions::for_simulation();
    let disk = SimulatedDisk::new(1, SimulatedDiskOptions::default());
    let (mut engine, mut now) = (MappedEngine::open(disk, options).unwrap(), Duration::ZERO);
    engine.create_replica(REPLICA).unwrap();
    for index in 1..=6 {
        let data = BlockData::new(vec![index as u8; BLOCK_SIZE].into());
        let operation = match index % 3 {
            0 => Operation::Zero { first_block: 1, block_count: 2 },
            _ => Operation::Write { first_block: index, data },
        };
        engine.append_entry(REPLICA, Entry { epoch: Epoch::default(), index, operation }).unwrap();
        engine.commit_entries(REPLICA, index - 1);
        let position = engine.request_sync();
        while engine.get_durable_position() < position {
            run_steps(&mut engine, &mut now, 1);
        }
    }
    let mut disk = engine.into_disk();
    disk.kill_process();
    assert!(disk.list_wal_writes().len() >= 6);
    disk
}

fn edit_frame(frame: &mut Vec<u8>, input: &mut Unstructured<'_>) -> Result<()> {
    let length = u32::from_le_bytes(frame[METADATA_LENGTH].try_into().unwrap()) as usize;
    let mut metadata = frame[..length.min(frame.len())].to_vec();
    for _ in 0..input.int_in_range(1..=4)? {
        qvol_fuzz::edit_encoding(&mut metadata, input)?;
    }
    if input.ratio(7, 8)? && metadata.len() >= METADATA_LENGTH.end {
        let length = metadata.len() as u32;
        metadata[METADATA_LENGTH].copy_from_slice(&length.to_le_bytes());
        let checksum = compute_checksum(&metadata[CHECKSUM.end..]);
        metadata[CHECKSUM].copy_from_slice(&checksum.to_le_bytes());
    }
    frame.splice(..metadata.len().min(frame.len()), metadata);
    Ok(())
}

fn damage_batch(disk: &mut SimulatedDisk, input: &mut Unstructured<'_>) -> Result<()> {
    let batch = input.choose(&disk.list_wal_writes())?.clone();
    if input.ratio(1, 4)? {
        let offset = input.int_in_range(batch.start..=batch.end)?;
        disk.damage_sector(FileId::Wal, offset, *input.choose(&SectorDefect::ALL)?);
    } else {
        disk.edit_wal_batch(batch, |frame| _ = edit_frame(frame, input));
    }
    Ok(())
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let mut input = Unstructured::new(&data[..data.len().min(256)]);
    let mut disk = ORIGINAL.with(SimulatedDisk::clone);
    while !input.is_empty() && damage_batch(&mut disk, &mut input).is_ok() {}
    let mut engine = match MappedEngine::open(disk, EngineOptions::for_simulation()) {
        Err(OpenError::Undecodable { .. }) => return,
        result => result.unwrap(),
    };
    engine.start_query(0, REPLICA, Query::Blocks(0..8));
    run_steps(&mut engine, &mut Duration::default(), 40);
});
