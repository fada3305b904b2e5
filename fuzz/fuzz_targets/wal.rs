//! An engine opens and reads a disk whose WAL frames are edited, with or without a valid checksum.
#![no_main]

use std::time::Duration;

use arbitrary::{Result, Unstructured};
use qvol_core::*;
use qvol_storage::{
    Buffer, Disk, Engine, EngineOptions, FileId, Request, Response, SimulatedDisk,
    SimulatedDiskOptions,
};

const REPLICA: ReplicaId = ReplicaId(1);
/// The layout of a frame's prefix.
const CHECKSUM: std::ops::Range<usize> = 0..4;
const MAGIC: std::ops::Range<usize> = 4..8;
const METADATA_LENGTH: std::ops::Range<usize> = 12..16;

thread_local! {
    /// A disk, and the offset and metadata of each frame in its WAL.
    static ORIGINAL: (SimulatedDisk, Vec<(u64, Vec<u8>)>) = build_disk();
}

fn run_steps(engine: &mut Engine<SimulatedDisk>, now: &mut Duration, step_count: usize) {
    for _ in 0..step_count {
        engine.submit();
        let deadline = engine.get_disk().get_next_deadline().unwrap_or(*now);
        *now = deadline.clamp(*now, *now + Duration::from_millis(50));
        engine.complete(*now);
        while engine.pop_event().is_some() {}
    }
}

fn build_disk() -> (SimulatedDisk, Vec<(u64, Vec<u8>)>) {
    let options = EngineOptions::for_simulation();
    let disk = SimulatedDisk::new(1, SimulatedDiskOptions::default());
    let (mut engine, mut now) = (Engine::open(disk, options).unwrap(), Duration::ZERO);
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
    let buffer = Buffer::new(options.wal_bytes as usize);
    let request = Request::Read { file: FileId::Wal, offset: 0, buffer };
    let Ok(Response::Data(wal)) = disk.run_blocking(request) else {
        panic!("the WAL is unreadable")
    };
    let blocks = wal.chunks(BLOCK_SIZE).zip((0..).step_by(BLOCK_SIZE));
    let frames = blocks.filter(|(block, _)| block[MAGIC] == *b"qvol").map(|(block, offset)| {
        let length = u32::from_le_bytes(block[METADATA_LENGTH].try_into().unwrap());
        (offset, block[..length as usize].to_vec())
    });
    let frames: Vec<_> = frames.collect();
    assert!(frames.len() >= 6);
    (disk, frames)
}

fn edit_frame(disk: &mut SimulatedDisk, input: &mut Unstructured<'_>) -> Result<()> {
    let (offset, mut metadata) = ORIGINAL.with(|(_, frames)| input.choose(frames).cloned())?;
    for _ in 0..input.int_in_range(1..=4)? {
        qvol_fuzz::edit_encoding(&mut metadata, input)?;
    }
    if input.ratio(7, 8)? && metadata.len() >= METADATA_LENGTH.end {
        let length = metadata.len() as u32;
        metadata[METADATA_LENGTH].copy_from_slice(&length.to_le_bytes());
        let checksum = compute_checksum(&metadata[CHECKSUM.end..]);
        metadata[CHECKSUM].copy_from_slice(&checksum.to_le_bytes());
    }
    metadata.resize(BLOCK_SIZE, 0);
    let mut buffer = Buffer::new(BLOCK_SIZE);
    buffer.copy_from_slice(&metadata);
    let buffers = vec![buffer.freeze()];
    disk.run_blocking(Request::Write { file: FileId::Wal, offset, buffers, is_durable: true })
        .unwrap();
    Ok(())
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let mut input = Unstructured::new(&data[..data.len().min(256)]);
    let mut disk = ORIGINAL.with(|(disk, _)| disk.clone());
    while !input.is_empty() && edit_frame(&mut disk, &mut input).is_ok() {}
    let mut engine = Engine::open(disk, EngineOptions::for_simulation()).unwrap();
    engine.start_query(0, REPLICA, Query::Blocks(0..8));
    run_steps(&mut engine, &mut Duration::default(), 40);
});
