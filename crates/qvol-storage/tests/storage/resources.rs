//! Bounds on I/O, space, memory and stalls, in simulated time.

use std::time::Duration;

use qvol_core::{
    BlockContent, BlockRun, ClientId, ClientName, ClientRecord, ConnectionNumber, Epoch, GuestName,
    MAX_CLIENT_COUNT, MAX_FENCE_COUNT, NamespacedPid, Peer, Priority, ProcessId, RecordKey,
    SessionId, Storage, StorageError, UnrecordedReaders, WriterState,
};
use qvol_storage::{
    Disk, EngineOptions, FileId, MIN_NODE_WAL_BYTES, MappedEngine, OpenError, SimulatedDisk,
    SimulatedDiskOptions,
};

use crate::harness::{FIRST, Harness, SECOND, build_data, build_entry, build_write, build_zero};

const MIB: u64 = 1 << 20;

fn create_harness() -> Harness {
    Harness::create(EngineOptions::for_simulation())
}

#[test]
fn tail_larger_than_the_wal_survives_checkpoints_and_a_restart() {
    let options = EngineOptions { min_extent_blocks: u64::MAX, ..EngineOptions::for_simulation() };
    let mut harness = Harness::create(options);
    let tail: Vec<_> =
        (1..=32).map(|index| build_entry(index, build_write(0..64, index))).collect();
    tail.iter().for_each(|entry| harness.append_entry(FIRST, entry.clone()).unwrap());
    (0..20).for_each(|seed| harness.write(SECOND, 0..64, seed));
    assert_eq!(harness.restart(|_| {}).get_tail(FIRST), tail);
}

#[test]
fn stalled_disk_gives_busy_at_a_bounded_backlog_and_then_recovers() {
    let mut harness = create_harness();
    let stall_end = harness.now + Duration::from_secs(5);
    harness.get_disk_mut().stall_until(stall_end);
    let error = (1..).find_map(|index| {
        harness.commit_entries(FIRST, index - 1);
        harness.append_entry(FIRST, build_entry(index, build_write(0..64, index))).err()
    });
    assert_eq!(error, Some(StorageError::Busy));
    assert!(harness.get_backlog_bytes() < 18 * MIB);
    harness.checkpoint();
    harness.write(FIRST, 0..1, 0);
}

#[test]
fn reads_of_recent_writes_and_cached_blocks_complete_at_once() {
    let mut harness = create_harness();
    harness.write(FIRST, 0..1, 1);
    harness.checkpoint();
    harness.assert_data(FIRST, 0..1, 1);
    harness.write(FIRST, 1..2, 1);
    let time = harness.now;
    harness.assert_data(FIRST, 0..2, 1);
    assert_eq!(harness.now, time);
}

#[test]
fn writers_that_outrun_the_write_back_are_slowed_without_a_stall() {
    let mut harness = Harness::create(EngineOptions { wal_bytes: 32 * MIB, ..<_>::default() });
    // At this latency a write-back takes over 200 ms.
    harness.get_disk_mut().set_latency(Duration::from_millis(4), Duration::from_millis(5));
    let (mut rng, mut index) = (fastrand::Rng::with_seed(1), 0);
    let mut longest_sync = Duration::ZERO;
    for _ in 0..100 {
        let start_time = harness.now;
        for _ in 0..256 {
            let block = rng.u64(..1 << 18);
            index += 1;
            if harness.get_capacity(Priority::Bulk) == 0 {
                harness.request_sync();
                harness.run_until(|harness| harness.get_capacity(Priority::Bulk) > 0);
            }
            harness
                .append_entry(FIRST, build_entry(index, build_write(block..block + 1, 0)))
                .unwrap();
        }
        harness.commit_entries(FIRST, index);
        harness.sync();
        longest_sync = longest_sync.max(harness.now - start_time);
    }
    assert!(longest_sync < Duration::from_millis(60), "a sync took {longest_sync:?}");
}

#[test]
fn disk_reports_full_before_it_refuses_and_a_discard_frees_it() {
    let mut harness = create_harness();
    harness.get_disk_mut().set_capacity(12 * MIB);
    harness.run_for(Duration::from_secs(3));
    let mut accepted_while_full = 0;
    for index in 0.. {
        let is_full = harness.get_space().is_full;
        match harness.apply(FIRST, build_write(index * 4..index * 4 + 4, 1)) {
            Ok(()) => accepted_while_full += u32::from(is_full),
            Err(error) => {
                assert_eq!((error, is_full), (StorageError::NoSpace, true));
                break;
            }
        }
    }
    assert!(accepted_while_full > 20);
    harness.assert_data(FIRST, 0..4, 1);
    harness.apply(FIRST, build_zero(0..1024)).unwrap();
    harness.run_until(|harness| !harness.get_space().is_full);
    harness.write(FIRST, 0..4, 2);
    assert_eq!(harness.damaged, []);
}

#[test]
fn disk_filled_by_another_program_keeps_records_restarts_and_deletes() {
    let mut harness = create_harness();
    (0..32).for_each(|index| harness.write(SECOND, index * 64..(index + 1) * 64, 1));
    let used_bytes = harness.get_disk().get_used_bytes();
    harness.get_disk_mut().set_capacity(used_bytes);
    let build_blocks = |index: u64| index * 32..(index + 1) * 32;
    let accepted_count = (0..100)
        .take_while(|&index| harness.apply(FIRST, build_write(build_blocks(index), 1)).is_ok())
        .count() as u64;
    assert!(accepted_count > 0 && harness.get_space().is_full);
    let mut harness = harness.restart(|_| {});
    // Enough to wrap the WAL several times.
    for byte in 0..200 {
        harness.put_record(RecordKey::Replica(FIRST), vec![byte; 10_000].into());
        harness.sync();
    }
    (0..accepted_count).for_each(|index| harness.assert_data(FIRST, build_blocks(index), 1));
    harness.delete_replica(SECOND);
    harness.run_until(|harness| !harness.get_space().is_full);
    harness.write(FIRST, 0..4, 2);
    assert_eq!(harness.damaged, []);
}

#[test]
fn wal_with_dirty_writes_is_resized_at_the_first_start_that_has_room() {
    let mut harness = create_harness();
    let steps = [(4 * MIB, 12 * MIB, MIB), (4 * MIB, 99 * MIB, 4 * MIB), (MIB, 99 * MIB, MIB)];
    for (index, (wal_bytes, capacity_bytes, expected_bytes)) in (0..).zip(steps) {
        harness.write(FIRST, index * 4..index * 4 + 4, 1);
        let position = harness.get_durable_position();
        harness.options.wal_bytes = wal_bytes;
        harness = harness.restart(|disk| disk.set_capacity(capacity_bytes));
        let files = harness.get_disk_mut().list_files().unwrap();
        assert!(files.contains(&(FileId::Wal, expected_bytes)), "{files:?}");
        assert_eq!(harness.get_durable_position(), position);
        harness.assert_data(FIRST, 0..index * 4 + 4, 1);
    }
    harness.write(FIRST, 12..16, 1);
    harness.restart(|_| {}).assert_data(FIRST, 0..16, 1);
}

#[test]
fn records_of_almost_half_the_wal_do_not_block_it() {
    let mut harness = create_harness();
    for length in (300_000..480_000).step_by(3000) {
        harness.put_record(RecordKey::Replica(FIRST), vec![1; length].into());
        let position = harness.request_sync();
        harness.run_for(Duration::from_millis(200));
        assert!(harness.get_durable_position() >= position, "a record of {length} bytes blocks");
    }
}

#[test]
fn full_disk_takes_overwrites_as_entries_and_as_repairs() {
    let mut harness = create_harness();
    (0..16).for_each(|index| harness.write(FIRST, index * 64..(index + 1) * 64, 1));
    harness.checkpoint();
    let mut harness = harness.restart(|disk| disk.set_capacity(disk.get_used_bytes()));
    let hole =
        (0..).find(|&it| harness.apply(SECOND, build_write(it..it + 1, 1)).is_err()).unwrap();
    // Several times the size of the WAL.
    for seed in 0..64 {
        let blocks = seed % 16 * 64..seed % 16 * 64 + [1, 64, 64][seed as usize % 3];
        while !harness.stage_data(FIRST, blocks.start, &build_data(blocks.clone(), seed)) {
            harness.run_step();
        }
        harness.write(FIRST, blocks.clone(), seed);
        harness.assert_data(FIRST, blocks, seed);
    }
    harness.checkpoint();
    assert!(harness.get_space().is_full);
    assert!(harness.accepts_overwrites());
    for (replica, first_block, expected) in
        [(FIRST, 0, Ok(())), (SECOND, hole, Err(StorageError::NoSpace))]
    {
        harness.read(replica, first_block..first_block + 1);
        let content = BlockContent::Data(build_data(first_block..first_block + 1, 2));
        let run = BlockRun { first_block, block_count: 1, version: 10_000, content };
        assert_eq!(harness.repair_blocks(replica, vec![run]), expected);
    }
}

#[test]
fn too_small_a_disk_or_wal_is_refused() {
    let disk =
        SimulatedDisk::new(0, SimulatedDiskOptions { capacity_bytes: 2 * MIB, ..<_>::default() });
    let result = MappedEngine::open(disk.clone(), EngineOptions::for_simulation());
    assert!(matches!(result, Err(OpenError::NotEnoughSpace { .. })));
    let result = MappedEngine::open(disk, EngineOptions { wal_bytes: 4096, ..<_>::default() });
    assert!(matches!(result, Err(OpenError::WalTooSmall(4096))));
}

#[test]
fn scattered_writes_allocate_only_their_blocks_and_pages() {
    let mut harness = create_harness();
    let empty_bytes = harness.get_disk().get_used_bytes();
    let list_blocks = || (0..600).map(|index| index * 9000..index * 9000 + 1);
    for seed in 0..2 {
        list_blocks().for_each(|blocks| harness.write(FIRST, blocks, seed));
        harness.checkpoint();
        let used_bytes = harness.get_disk().get_used_bytes() - empty_bytes;
        assert!(used_bytes < 600 * (8 << 10) + (32 << 10), "{used_bytes} bytes are used");
    }
    let mut harness = harness.restart(|_| {});
    list_blocks().for_each(|blocks| harness.assert_data(FIRST, blocks, 1));
}

#[test]
fn memory_of_a_burst_shrinks_under_light_load_and_is_freed_when_idle() {
    let mut harness = Harness::create(EngineOptions {
        wal_bytes: 64 * MIB,
        min_extent_blocks: 32,
        ..<_>::default()
    });
    for first_block in (0..8192).step_by(16) {
        harness.write(FIRST, first_block..first_block + 16, 1);
    }
    harness.checkpoint();
    harness.assert_data(FIRST, 0..1, 1);
    let peak_bytes = harness.get_memory_bytes() as u64;
    assert!(peak_bytes >= 24 * MIB, "the burst took only {peak_bytes} bytes");

    for _ in 0..6 {
        harness.write(SECOND, 0..1, 1);
        harness.run_for(Duration::from_secs(5));
    }
    let light_bytes = harness.get_memory_bytes() as u64;
    assert!(light_bytes <= 12 * MIB, "{light_bytes} of {peak_bytes} bytes remain");

    harness.run_for(Duration::from_secs(6));
    assert_eq!(harness.get_memory_bytes(), 0);
    harness.assert_data(FIRST, 0..64, 1);
}

#[test]
fn caches_give_way_to_the_buffers_of_the_node_until_those_shrink() {
    let options = EngineOptions {
        wal_bytes: 4 * MIB,
        table_cache_bytes: 4 * MIB,
        block_cache_bytes: 4 * MIB,
        ..<_>::default()
    };
    let mut harness = Harness::create(options);
    let list_blocks = || (0..1024).map(|page| page * 512..page * 512 + 1);
    for blocks in list_blocks() {
        harness.write(FIRST, blocks.clone(), 1);
        // Each has its own version, so the blocks that are read are in different pages of the map.
        let build_run = |block| build_entry(block, build_zero(block..block + 1)).into();
        let runs = (blocks.end..blocks.start + 512).map(build_run).collect();
        harness.repair_blocks(FIRST, runs).unwrap();
        harness.checkpoint();
    }
    let mut measure_memory = |buffer_bytes| {
        for _ in 0..6 {
            harness.report_buffer_bytes(buffer_bytes);
            harness.run_for(Duration::from_secs(5));
            list_blocks().for_each(|blocks| harness.assert_data(FIRST, blocks, 1));
        }
        harness.get_memory_bytes() as u64 / MIB
    };
    // The buffers take the WAL's share, then the block cache's, then the table cache's.
    assert_eq!([0, 7 << 20, 100 << 20, 0].map(&mut measure_memory), [8, 5, 1, 8]);
}

#[test]
fn large_writes_leave_memory_before_they_are_written_back() {
    let mut harness = Harness::create(EngineOptions { wal_bytes: 128 * MIB, ..<_>::default() });
    let list_blocks = || (0..128).map(|index| index * 64..(index + 1) * 64);
    list_blocks().for_each(|blocks| harness.write(FIRST, blocks, 1));
    assert!(harness.get_backlog_bytes() > 32 * MIB);
    assert!(harness.get_memory_bytes() as u64 <= 12 * MIB);
    list_blocks().for_each(|blocks| harness.assert_data(FIRST, blocks, 1));
}

#[test]
fn flooded_slow_disk_gets_a_short_queue_and_keeps_room_for_records() {
    const LATENCY: Duration = Duration::from_millis(100);
    let mut harness = Harness::create(EngineOptions { wal_bytes: 8 * MIB, ..<_>::default() });
    harness.get_disk_mut().set_latency(LATENCY, LATENCY);
    let (mut rng, mut index) = (fastrand::Rng::with_seed(1), 0);
    for round in 0..200 {
        for _ in 0..64 {
            let block = rng.u64(..1 << 14);
            let entry = build_entry(index + 1, build_write(block..block + 1, 0));
            index += u64::from(harness.has_credit() && harness.append_entry(FIRST, entry).is_ok());
        }
        harness.commit_entries(FIRST, index);
        harness.put_record(RecordKey::Replica(SECOND), vec![round].into());
        let start_time = harness.now;
        harness.sync();
        let elapsed = harness.now - start_time;
        assert!(elapsed <= 3 * LATENCY, "round {round}: a record took {elapsed:?}");
        let request_count = harness.get_disk().get_pending_count();
        assert!(round < 100 || request_count <= 12, "round {round}: {request_count} requests wait");
    }
    assert!(index > 1500, "only {index} writes were accepted");
}

#[test]
fn repairs_on_a_slow_disk_get_only_the_credit_that_entries_leave() {
    let latency = Duration::from_millis(100);
    let mut harness = Harness::create(EngineOptions { wal_bytes: 32 * MIB, ..<_>::default() });
    harness.get_disk_mut().set_latency(latency, latency);
    let last_index = (1..8192).find(|&index| {
        let entry = build_entry(index, build_write(index * 2..index * 2 + 1, 0));
        harness.append_entry(FIRST, entry).unwrap();
        if index % 32 == 0 {
            harness.commit_entries(FIRST, index);
            harness.sync();
        }
        !harness.has_credit()
    });
    assert!(last_index.is_some(), "the credit outlasted the WAL");
    let content = BlockContent::Data(build_data(0..8, 1));
    let runs = vec![BlockRun { first_block: 0, block_count: 8, version: 1, content }];
    assert_eq!(harness.repair_blocks(SECOND, runs.clone()), Err(StorageError::Busy));
    harness.run_for(Duration::from_secs(2));
    assert_eq!(harness.repair_blocks(SECOND, runs), Ok(()));
}

#[test]
fn stuck_wal_ends_the_credit_before_any_write_back() {
    let mut harness = Harness::create(EngineOptions { wal_bytes: 32 * MIB, ..<_>::default() });
    harness.get_disk_mut().set_sync_delay(Duration::from_secs(1));
    for index in 1..=2048 {
        let entry = build_entry(index, build_write(index..index + 1, 0));
        harness.append_entry(FIRST, entry).unwrap();
    }
    assert!(harness.has_credit());
    harness.run_for(Duration::from_millis(200));
    assert!(!harness.has_credit());
    harness.sync();
    assert!(harness.has_credit());
}

/// Returns a record that exceeds a replica's largest: each list of clients is full, with the longest values.
fn build_largest_record() -> Vec<u8> {
    /// `MAX_TOOL_READER_COUNT`, and the successor.
    const READER_COUNT: usize = 33;
    /// `MAX_UNRECORDED_SESSION_COUNT`.
    const SESSION_COUNT: usize = 1024;
    /// The ranges of corrupt blocks, the snapshots and the history take under half of this.
    const OTHER_BYTES: usize = 256 << 10;
    let name = GuestName { id: "n".repeat(63), suffix: u64::MAX };
    let process = ProcessId {
        boot_id: "b".repeat(36),
        pidfs_inode: Some(u64::MAX),
        pid: Some(NamespacedPid { namespace: u64::MAX, number: u32::MAX }),
        start_time: Some(u64::MAX),
    };
    let client = ClientId { name: ClientName::Guest(name), peer: Peer::Process(process) };
    let session = SessionId { counter: u64::MAX, ..<_>::default() };
    let epoch = Epoch { number: u64::MAX, ..<_>::default() };
    let connection = ConnectionNumber { epoch, counter: u64::MAX };
    let record = ClientRecord { client, session, machine: <_>::default(), connection };
    let state = WriterState {
        fences: vec![record; MAX_FENCE_COUNT + MAX_CLIENT_COUNT + READER_COUNT],
        unrecorded_readers: vec![UnrecordedReaders { session, has_id: false }; SESSION_COUNT],
        ..<_>::default()
    };
    [serde_json::to_vec(&state).unwrap(), vec![0; OTHER_BYTES]].concat()
}

#[test]
fn largest_record_does_not_block_the_smallest_wal_of_a_node() {
    let (wal_bytes, record) = (MIN_NODE_WAL_BYTES, build_largest_record());
    let mut harness =
        Harness::create(EngineOptions { wal_bytes, ..EngineOptions::for_simulation() });
    // The shorter ones move the WAL's head, so that the largest meets each part of the ring.
    for length in (1..40).flat_map(|index| [index * record.len() / 40, record.len()]) {
        harness.put_record(RecordKey::Replica(FIRST), record[..length].to_vec().into());
        let position = harness.request_sync();
        harness.run_for(Duration::from_secs(10));
        assert!(harness.get_durable_position() >= position, "{length} bytes block the WAL");
    }
}
