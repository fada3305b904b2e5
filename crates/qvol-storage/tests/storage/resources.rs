//! Bounds on I/O, space, memory and stalls, in simulated time.

use std::time::Duration;

use qvol_core::{
    BlockContent, BlockRun, Extent, Priority, Query, QueryResult, RecordKey, ReplicaId, Storage,
    StorageError,
};
use qvol_storage::{
    Disk, EngineOptions, FileId, Layout, OpenError, SimulatedDisk, SimulatedDiskOptions,
};
use rangemap::RangeSet;

use crate::harness::{
    FIRST, Harness, SECOND, build_data, build_entry, build_write, build_zero, open_engine,
    repeat_on_mapped_layout,
};

const MIB: u64 = 1 << 20;

fn create_harness() -> Harness {
    Harness::create(EngineOptions::for_simulation())
}

#[test]
fn tail_larger_than_the_wal_survives_checkpoints_and_a_restart() {
    let options = EngineOptions { min_bypass_blocks: u64::MAX, ..EngineOptions::for_simulation() };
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
fn large_writes_are_written_once_and_free_their_old_space() {
    let options = EngineOptions { wal_bytes: 16 * MIB, ..EngineOptions::default() };
    let mut harness = Harness::create(options);
    let (old_used, old_written) =
        (harness.get_disk().get_used_bytes(), harness.get_disk().get_written_bytes());
    for seed in 0..3 {
        (0..128).for_each(|index| harness.write(FIRST, index * 64..(index + 1) * 64, seed));
    }
    harness.checkpoint();
    assert!(harness.get_disk().get_written_bytes() - old_written < 3 * 33 * MIB);
    assert!(harness.get_disk().get_used_bytes() - old_used < 33 * MIB);
    assert_eq!(harness.get_allocated_bytes(FIRST), 32 * MIB);
    harness.restart(|_| {}).assert_data(FIRST, 100..164, 2);
}

#[test]
fn discard_of_200_gb_frees_space_and_neither_it_nor_queries_scan() {
    const BLOCK_COUNT: u64 = 200 << 18;
    let mut harness = create_harness();
    let empty_bytes = harness.get_disk().get_used_bytes();
    (0..50).for_each(|index| harness.write(FIRST, index << 20..(index << 20) + 64, index));
    harness.checkpoint();
    let mut harness = harness.restart(|_| {});
    let (old_read, old_written) =
        (harness.get_disk().get_read_bytes(), harness.get_disk().get_written_bytes());

    let build_query = |excluded_versions| Query::Changes {
        blocks: 0..BLOCK_COUNT,
        excluded_versions: RangeSet::from_iter([excluded_versions]),
        max_bytes: 1 << 20,
        omits_data: false,
    };
    let unchanged = QueryResult::Changes { runs: Vec::new(), next_block: BLOCK_COUNT };
    assert_eq!(harness.run_query(FIRST, build_query(1..51)), Ok(unchanged));
    harness.apply(FIRST, build_zero(0..BLOCK_COUNT)).unwrap();
    harness.checkpoint();
    let content = BlockContent::Zero;
    let runs = vec![BlockRun { first_block: 0, block_count: BLOCK_COUNT, version: 51, content }];
    let discarded = QueryResult::Changes { runs, next_block: BLOCK_COUNT };
    assert_eq!(harness.run_query(FIRST, build_query(1..51)), Ok(discarded));
    let extents = QueryResult::Extents(vec![Extent { length: 200 << 30, is_zero: true }]);
    assert_eq!(harness.run_query(FIRST, Query::Extents(0..BLOCK_COUNT)), Ok(extents));

    assert_eq!(harness.get_allocated_bytes(FIRST), 0);
    assert_eq!(harness.get_disk().get_read_bytes(), old_read);
    assert!(harness.get_disk().get_written_bytes() - old_written < 64 << 10);
    assert!(harness.get_disk().get_used_bytes() - empty_bytes < 256 << 10);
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
fn discard_without_a_reserve_frees_as_many_blocks_as_it_takes_table_pages() {
    let mut harness = create_harness();
    // Table page 1 has one data block, and page 65, in the next extent, has two.
    harness.write(FIRST, 256..257, 1);
    harness.write(FIRST, 65 * 256..65 * 256 + 2, 1);
    harness.run_for(Duration::from_secs(60));
    let used_bytes = harness.get_disk().get_used_bytes();
    harness.get_disk_mut().set_capacity(used_bytes);
    harness.run_for(Duration::from_secs(3));
    assert_eq!(harness.apply(FIRST, build_zero(255..513)), Err(StorageError::NoSpace));
    harness.assert_data(FIRST, 256..257, 1);
    for blocks in [256..257, 256..513, 65 * 256 - 1..66 * 256 + 1] {
        assert_eq!(harness.apply(FIRST, build_zero(blocks.clone())), Ok(()), "blocks={blocks:?}");
    }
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
fn full_disk_accepts_writes_before_all_deleted_files_are_removed() {
    let mut harness = create_harness();
    let replicas: Vec<_> = (10..210).map(ReplicaId).collect();
    for &replica in &replicas {
        harness.create_replica(replica).unwrap();
        harness.write(replica, 0..16, 1);
    }
    harness.checkpoint();
    let used_bytes = harness.get_disk().get_used_bytes();
    harness.get_disk_mut().set_capacity(used_bytes);
    harness.write(FIRST, 0..32, 1);
    harness.run_until(|harness| harness.get_disk().get_used_bytes() < used_bytes);
    assert!(harness.get_space().is_full);

    // The 600 removals take 30 s, and the space is measured every 2 s.
    harness.get_disk_mut().set_latency(Duration::from_millis(50), Duration::from_millis(50));
    replicas.iter().for_each(|&replica| harness.delete_replica(replica));
    harness.run_until(|harness| !harness.get_space().is_full);
    assert!(harness.get_disk().get_used_bytes() > used_bytes / 2);
    harness.write(FIRST, 0..4, 2);
    assert_eq!(harness.damaged, []);
}

#[test]
fn two_thousand_replicas_are_created_without_files_and_all_work() {
    let mut harness = create_harness();
    let replicas: Vec<_> = (10..2010).map(ReplicaId).collect();
    replicas.iter().for_each(|&replica| harness.create_replica(replica).unwrap());
    harness.sync();
    assert!(harness.get_disk().get_used_bytes() < 3 * MIB);
    replicas.iter().for_each(|&replica| harness.write(replica, 5..6, replica.0));
    let mut harness = harness.restart(|_| {});
    replicas.iter().for_each(|&replica| harness.assert_data(replica, 5..6, replica.0));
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
    // Longer tails than these would outgrow the mapped layout's checkpoint.
    assert_eq!(harness.accepts_overwrites(), harness.get_layout() == Layout::Sparse);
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
    let result = open_engine(disk.clone(), EngineOptions::for_simulation());
    assert!(matches!(result, Err(OpenError::NotEnoughSpace { .. })));
    let result = open_engine(disk, EngineOptions { wal_bytes: 4096, ..<_>::default() });
    assert!(matches!(result, Err(OpenError::WalTooSmall(4096))));
}

#[test]
fn punching_holds_up_no_checkpoint_and_resumes_after_a_restart() {
    let mut harness = create_harness();
    (0..200).for_each(|index| harness.write(FIRST, index << 14..(index << 14) + 64, index));
    harness.checkpoint();
    let full_bytes = harness.get_disk().get_used_bytes();
    harness.apply(FIRST, build_zero(0..200 << 14)).unwrap();
    harness.run_until(|harness| harness.get_backlog_bytes() == 0);
    assert!(harness.get_disk().get_used_bytes() > full_bytes / 2);

    let mut harness = harness.restart(|_| {});
    let last_extent = 199 << 14;
    harness.write(FIRST, last_extent..last_extent + 64, 1);
    harness.checkpoint();
    assert!(harness.get_disk().get_used_bytes() < 4 * MIB);
    harness.assert_data(FIRST, last_extent..last_extent + 64, 1);
}

#[test]
fn punches_beside_small_writes_are_small() {
    let mut harness = Harness::create(EngineOptions { wal_bytes: 4 * MIB, ..<_>::default() });
    (0..64).for_each(|index| harness.write(FIRST, index * 64..(index + 1) * 64, 1));
    harness.checkpoint();
    harness.apply(FIRST, build_zero(0..64 * 64)).unwrap();
    let full_bytes = harness.get_disk().get_used_bytes();
    let mut used_bytes = full_bytes;
    for seed in 0..2000 {
        harness.write(FIRST, 1 << 20..(1 << 20) + 1, seed);
        harness.run_for(Duration::from_millis(1));
        let previous_bytes =
            std::mem::replace(&mut used_bytes, harness.get_disk().get_used_bytes());
        assert!(previous_bytes < used_bytes + 4 * MIB, "from {previous_bytes} to {used_bytes}");
    }
    assert!(full_bytes - used_bytes > 12 * MIB);
}

#[test]
fn many_small_discards_are_all_punched() {
    let mut harness = Harness::create(EngineOptions { wal_bytes: 128 * MIB, ..<_>::default() });
    (0..512).for_each(|index| harness.write(FIRST, index * 64..(index + 1) * 64, 1));
    harness.checkpoint();
    let full_bytes = harness.get_disk().get_used_bytes();
    (0..16_384)
        .for_each(|index| harness.apply(FIRST, build_zero(2 * index..2 * index + 1)).unwrap());
    harness.checkpoint();
    assert!(full_bytes - harness.get_disk().get_used_bytes() > 63 * MIB);
    harness.assert_data(FIRST, 32_767..32_768, 1);
}

#[test]
fn write_back_that_runs_out_of_space_is_repeated_once_space_is_freed() {
    let mut harness = create_harness();
    (0..40).for_each(|index| harness.write(FIRST, index << 12..(index << 12) + 1, index));
    harness.get_disk_mut().set_capacity(0);
    harness.run_for(Duration::from_secs(10));
    assert!(harness.get_space().is_full && harness.get_backlog_bytes() > 0);
    assert_eq!(harness.apply(FIRST, build_write(1..2, 0)), Err(StorageError::NoSpace));
    assert!(!harness.accepts_overwrites());

    harness.get_disk_mut().set_capacity(64 * MIB);
    harness.checkpoint();
    harness.run_until(|harness| !harness.get_space().is_full);
    assert_eq!(harness.damaged, []);
    let mut harness = harness.restart(|_| {});
    (0..40).for_each(|index| harness.assert_data(FIRST, index << 12..(index << 12) + 1, index));
}

#[test]
fn scattered_writes_allocate_only_their_blocks_and_table_pages() {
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
fn stream_of_large_writes_defers_a_bounded_amount_of_punching() {
    let (wal_bytes, max_deferred_punch_bytes) = (4 * MIB, 8 * MIB);
    let mut harness =
        Harness::create(EngineOptions { wal_bytes, max_deferred_punch_bytes, ..<_>::default() });
    let mut max_used_bytes = 0;
    for seed in 0..2 {
        for index in 0..128 {
            harness.write(FIRST, index * 64..(index + 1) * 64, seed);
            max_used_bytes = harness.get_disk().get_used_bytes().max(max_used_bytes);
        }
    }
    harness.checkpoint();
    let excess_bytes = max_used_bytes - harness.get_disk().get_used_bytes();
    assert!((8 * MIB..=12 * MIB).contains(&excess_bytes), "{excess_bytes} bytes were unused");
}

#[test]
fn power_loss_restores_no_punched_space_that_a_checkpoint_has_dropped() {
    let mut harness = create_harness();
    let replicas: Vec<_> = (10..18).map(ReplicaId).collect();
    for &replica in &replicas {
        harness.create_replica(replica).unwrap();
        harness.write(replica, 0..64, 1);
    }
    harness.checkpoint();
    replicas.iter().for_each(|&replica| harness.apply(replica, build_zero(0..64)).unwrap());
    harness.checkpoint();
    harness.write(FIRST, 0..1, 1);
    harness.checkpoint();
    let used_bytes = harness.get_disk().get_used_bytes();
    assert_eq!(harness.restart(|_| {}).get_disk().get_used_bytes(), used_bytes);
}

#[test]
fn memory_of_a_burst_shrinks_under_light_load_and_is_freed_when_idle() {
    let mut harness = Harness::create(EngineOptions { wal_bytes: 64 * MIB, ..<_>::default() });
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
fn sequential_reads_load_the_table_ahead() {
    const PAGE_BLOCKS: u64 = 256;
    let mut harness = create_harness();
    (0..100).for_each(|page| harness.write(FIRST, page * PAGE_BLOCKS..page * PAGE_BLOCKS + 1, 1));
    harness.checkpoint();
    let mut harness = harness.restart(|_| {});
    harness.run_for(Duration::from_secs(1));
    let mut waiting_read_count = 0;
    for page in 0..100 {
        // These blocks are holes, so a read waits only for the table.
        let start_time = harness.now;
        harness.read(FIRST, page * PAGE_BLOCKS + 64..page * PAGE_BLOCKS + 128);
        waiting_read_count += u32::from(harness.now > start_time);
        harness.run_for(Duration::from_millis(10));
    }
    assert!((1..=10).contains(&waiting_read_count), "{waiting_read_count} reads waited");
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
    let list_blocks = || (0..1024).map(|page| page * 256..page * 256 + 1);
    list_blocks().for_each(|blocks| harness.write(FIRST, blocks, 1));
    harness.checkpoint();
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

/// An expected failure. See `journal/bug-large-record-deadlocked-small-wal.md`.
#[test]
#[should_panic(expected = "the WAL is blocked")]
fn record_of_over_half_the_wal_does_not_block_it() {
    let mut harness = Harness::create(EngineOptions::for_simulation());
    for kib_count in [500, 560] {
        harness.put_record(qvol_core::RecordKey::Replica(FIRST), vec![0; kib_count << 10].into());
        let position = harness.request_sync();
        harness.run_for(Duration::from_secs(10));
        assert!(harness.get_durable_position() >= position, "the WAL is blocked");
    }
}

repeat_on_mapped_layout! {
    tail_larger_than_the_wal_survives_checkpoints_and_a_restart,
    stalled_disk_gives_busy_at_a_bounded_backlog_and_then_recovers,
    reads_of_recent_writes_and_cached_blocks_complete_at_once,
    writers_that_outrun_the_write_back_are_slowed_without_a_stall,
    disk_reports_full_before_it_refuses_and_a_discard_frees_it,
    disk_filled_by_another_program_keeps_records_restarts_and_deletes,
    wal_with_dirty_writes_is_resized_at_the_first_start_that_has_room,
    records_of_almost_half_the_wal_do_not_block_it,
    full_disk_takes_overwrites_as_entries_and_as_repairs,
    too_small_a_disk_or_wal_is_refused,
    memory_of_a_burst_shrinks_under_light_load_and_is_freed_when_idle,
    large_writes_leave_memory_before_they_are_written_back,
    flooded_slow_disk_gets_a_short_queue_and_keeps_room_for_records,
    repairs_on_a_slow_disk_get_only_the_credit_that_entries_leave,
    stuck_wal_ends_the_credit_before_any_write_back,
}
