//! What a start reads: the checkpoint, the WAL, the free space and the roots. It writes nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use qvol_core::{BLOCK_BYTES, BLOCK_SIZE, RecordKey};
use rangemap::RangeSet;

use super::{
    allocator::{
        Allocator,
        group::{
            self, Class, GROUP_BLOCKS, GROUP_REGIONS, GroupSummary, REGION_BLOCKS, SECTION_GROUPS,
        },
        split_addresses,
    },
    archive::Archive,
    check::read_group,
    map::Map,
    overlay::get_placed_addresses,
    replica::Replica,
    run::Address,
    space::{Space, locate_regions},
    store::{Store, StoredLayout, describe_lost_page},
    tails::read_spilled_payloads,
    writers::Writers,
};
use crate::{
    Buffer, DATA_FILE_BLOCKS, Disk, DiskError, EngineOptions, FileId, OpenError,
    blocking::read_sectors,
    buffer::Arena,
    checkpoint_copies::{CheckpointHeader, StoredCheckpoint},
    import::{format_1, load_sparse_payloads, verify_sparse_files},
    memory::MemoryBudget,
    mutation::invalidate_block,
    state::State,
    wal::{
        Ring, Wal,
        file::{OldWal, prepare_replay, replay_wal},
        replay::Replay,
    },
};

const FILE_REGIONS: u64 = DATA_FILE_BLOCKS / REGION_BLOCKS;
/// The groups in memory take this fraction of the size of the table cache.
const GROUP_CACHE_DIVISOR: usize = 16;

pub struct Recovered {
    /// Its `defects` are the damage that no checkpoint records yet.
    pub store: Store,
    pub wal: Wal,
    /// The free bytes of the WAL's file that have to be stamped again. Absent if all has to be.
    pub defective_ranges: Option<RangeSet<u64>>,
    pub checkpoint: Option<StoredCheckpoint>,
    /// What the overlays and the tails hold.
    pub holds: Vec<Range<Address>>,
    pub file_lengths: BTreeMap<FileId, u64>,
}

pub fn recover(disk: &mut impl Disk, options: EngineOptions) -> Result<Recovered, OpenError> {
    let file_lengths: BTreeMap<_, _> = disk.list_files()?.into_iter().collect();
    let get_length = |file| file_lengths.get(&file).copied().unwrap_or(0);
    let mut checkpoint = StoredCheckpoint::read(disk, &file_lengths)?;
    let (mut state, layout, header, salt) = match &mut checkpoint {
        Some(stored) => {
            let layout = (stored.get_layout().map(StoredLayout::decode).transpose())
                .map_err(|error| error.for_file(FileId::Checkpoint(0)))?
                .unwrap_or_default();
            (restore_roots(stored.take_state(), &layout), layout, stored.get_header(), stored.salt)
        }
        None => {
            if get_length(FileId::Data(0)) > 0
                || file_lengths.keys().any(|file| file.get_replica().is_some())
            {
                tracing::error!(
                    "both copies of the checkpoint are unreadable; all replicas are lost"
                );
            }
            let (state, layout, header): (_, _, CheckpointHeader) = Default::default();
            (state, layout, header, disk.generate_salt()?)
        }
    };
    let tail_addresses = layout.extensions.tail_addresses.clone();
    read_spilled_payloads(disk, &mut state, &tail_addresses)?;
    let map = Map::new(salt, MemoryBudget::new(options).create_table_cache());
    let mut archive = Archive::new(layout.archive_root);
    let archived = archive.read_tombstones(disk, &map)?;
    let mut records = archived.clone();
    layout.unarchived_ids.iter().for_each(|id| _ = records.remove(&RecordKey::Tombstone(*id)));
    records.append(&mut state.records);
    state.records = records;
    let ring = Ring { capacity: header.wal_bytes, salt };
    let mut replay = Replay::new(state, ring.capacity, header.wal_point);
    let mut defective_ranges = RangeSet::new();
    let is_current_format =
        checkpoint.as_ref().is_none_or(|it| it.format_version != format_1::VERSION);
    if prepare_replay(disk, ring, get_length(FileId::Wal), &mut replay)? {
        match is_current_format {
            true => defective_ranges = replay_wal(disk, ring, &mut replay)?,
            false => format_1::replay_wal(disk, ring, &mut replay)?,
        }
    }
    let mut replayed = replay.finish();
    load_sparse_payloads(disk, &mut replayed.state)?;
    archive.record_differences(&archived, &replayed.state.records);
    let has_dirty_changes = replayed.state.replicas.values().any(Replica::has_overlay);
    let (file_length, checkpointed) = (get_length(FileId::Wal), header.wal_point);
    let old_wal = OldWal { ring, file_length, checkpointed, is_current_format, has_dirty_changes };
    let (wal, keeps_wal) = old_wal.resume(disk, &replayed, options.wal_bytes)?;

    let placed_addresses =
        replayed.state.replicas.values().flat_map(Replica::list_placed_addresses);
    let placed_addresses = Vec::from_iter(placed_addresses.chain(tail_addresses.iter().cloned()));
    let placed_ends =
        placed_addresses.iter().map(|addresses| addresses.end.div_ceil(REGION_BLOCKS));
    let region_count = placed_ends.fold(layout.region_count, u64::max);
    let group_count =
        options.table_cache_bytes as usize / GROUP_CACHE_DIVISOR / size_of::<group::Regions>();
    let mut store = Store {
        state: replayed.state,
        archive,
        map,
        allocator: read_allocator(disk, &layout)?,
        space: Space::new(wal.get_capacity(), group_count, region_count),
        inventory: layout.inventory,
        leaks: <_>::default(),
        fragments: <_>::default(),
        tail_addresses,
        unwritten_addresses: RangeSet::new(),
        io_arena: Arena::for_wal(options.wal_bytes),
        requests: Vec::new(),
        defects: Vec::new(),
        loss_repairs: Vec::new(),
        has_layer_work: false,
        deferred_discard_count: 0,
        is_checkpoint_awaited: false,
        needs_faster_write_back: false,
    };
    if let Some((file, bytes)) = list_missing_bytes(region_count, &file_lengths).next() {
        let Range { start, end } = bytes;
        store.report_disk_defect(&format!(
            "{file} is truncated or is an older copy: it has {start} of {end} bytes"
        ));
    }
    verify_roots(disk, &mut store)?;
    verify_sparse_files(disk, &mut store, &file_lengths)?;
    store.allocator.extend_groups(region_count.div_ceil(GROUP_REGIONS));
    load_groups(disk, &mut store, placed_addresses)?;
    let holds = restore_holds(&mut store);
    store.space.writers = Writers::new(store.state.replicas.len());
    store.update_page_reserve();
    store.update_layer_work();
    let defective_ranges = keeps_wal.then_some(defective_ranges);
    Ok(Recovered { store, wal, defective_ranges, checkpoint, holds, file_lengths })
}

/// Returns the bytes that the data files lack to hold `region_count` regions.
pub fn list_missing_bytes(
    region_count: u64,
    file_lengths: &BTreeMap<FileId, u64>,
) -> impl Iterator<Item = (FileId, Range<u64>)> {
    split_addresses(0..region_count, FILE_REGIONS).filter_map(|(_, regions)| {
        let (file, bytes) = locate_regions(regions);
        let length = file_lengths.get(&file).copied().unwrap_or(0);
        (length < bytes.end).then_some((file, length - length % BLOCK_BYTES..bytes.end))
    })
}

/// Returns the bytes of the backed regions in the data file `index`.
pub fn list_backed_bytes(allocator: &Allocator, index: u8) -> RangeSet<u64> {
    let mut bytes = RangeSet::new();
    let first_group = u64::from(index) * FILE_REGIONS / GROUP_REGIONS;
    for group in
        first_group..allocator.get_group_count().min(first_group + FILE_REGIONS / GROUP_REGIONS)
    {
        let (summary, mut start) = (allocator.get_summary(group), 0);
        while start < GROUP_REGIONS {
            let count = u64::from((summary.backed_regions.get() >> start).trailing_ones());
            let number = group * GROUP_REGIONS + start;
            if count > 0 {
                bytes.insert(locate_regions(number..number + count).1);
            }
            start += count + 1;
        }
    }
    bytes
}

fn restore_roots(mut state: State<Replica>, layout: &StoredLayout) -> State<Replica> {
    for root in &layout.roots {
        state.replicas.entry(root.replica).and_modify(|replica| replica.root = *root);
    }
    for (id, replica) in &mut state.replicas {
        replica.salvaged_number = layout.salvaged_numbers.get(id).copied();
    }
    layout.extensions.restore(&mut state);
    state
}

/// The groups of a section that does not verify are lost.
fn read_allocator(disk: &mut impl Disk, layout: &StoredLayout) -> Result<Allocator, DiskError> {
    let mut summaries = Vec::new();
    for (section, stored) in layout.sections.iter().enumerate() {
        let offset = group::get_section_offset(section, stored.slot);
        let (page, _) = read_sectors(disk, FileId::Space, offset, Buffer::new(BLOCK_SIZE))?;
        if stored.is_matched_by(&page) {
            summaries.extend_from_slice(group::decode_summaries(&page));
        } else {
            tracing::error!(section, "a page of the file `space` is damaged");
            let groups = summaries.len() as u64..(summaries.len() + SECTION_GROUPS) as u64;
            let count_regions = |group| layout.region_count.saturating_sub(group * GROUP_REGIONS);
            summaries.extend(groups.map(count_regions).map(GroupSummary::new_lost));
        }
    }
    summaries.truncate(layout.group_count as usize);
    Ok(Allocator::new(layout.sections.clone(), summaries))
}

/// Every change of a replica writes a new root, so an older copy of a data file shows here.
fn verify_roots(disk: &mut impl Disk, store: &mut Store) -> Result<(), DiskError> {
    for (&replica, state) in &store.state.replicas {
        let Some(id) = state.root.pointer.page else { continue };
        if state.damage.is_some() || state.salvaged_number >= Some(id.number) {
            continue;
        }
        match store.map.read_copies(disk, &state.root, id)?.get(id.get_copy_count() - 1) {
            Some(bytes) => store.map.insert_page(replica, id, bytes),
            None => store.defects.push((replica, describe_lost_page(&state.root))),
        }
    }
    Ok(())
}

/// Loads the groups of `placed_addresses`, and adds the lost groups to the leaked blocks.
fn load_groups(
    disk: &mut impl Disk,
    store: &mut Store,
    placed_addresses: Vec<Range<Address>>,
) -> Result<(), DiskError> {
    let Store { allocator, inventory, .. } = store;
    let summaries = (0..allocator.get_group_count()).map(|group| allocator.get_summary(group));
    let lost_summaries = summaries.filter(|summary| summary.is_lost != 0);
    let lost_count = lost_summaries.map(|it| it.get_backed_region_count() * REGION_BLOCKS).sum();
    inventory.leaked_block_count = inventory.leaked_block_count.max(lost_count);
    let mut lost_groups = BTreeSet::new();
    for (group, addresses) in
        placed_addresses.into_iter().flat_map(|all| split_addresses(all, GROUP_BLOCKS))
    {
        if allocator.needs_loading(group) {
            let page = read_group(disk, allocator, group)?;
            lost_groups.extend((!allocator.load_group(group, &page)).then_some(group));
        }
        // No map refers to them yet.
        if lost_groups.contains(&group) {
            allocator.set_used(addresses.clone(), false);
            allocator.release(addresses);
        }
    }
    Ok(())
}

/// Holds the payloads that the WAL and the checkpoint's tails refer to. One whose blocks are in use
/// shows that the checkpoint is older than the other files, and loses its data.
fn restore_holds(store: &mut Store) -> Vec<Range<Address>> {
    let (mut holds, mut has_conflict) = (Vec::new(), false);
    let mut hold = |addresses: Range<Address>| {
        let was_free = store.allocator.restore_hold(addresses.clone(), Class::Large);
        holds.extend(was_free.then_some(addresses));
        has_conflict |= !was_free;
        was_free
    };
    for replica in store.state.replicas.values_mut() {
        replica.list_overlays_mut().for_each(|overlay| overlay.validate_addresses(&mut hold));
        for (_, change) in replica.tail.values_mut() {
            if get_placed_addresses(change).is_some_and(|addresses| !hold(addresses))
                && let Some(payload) = change.get_payload_mut()
            {
                let mut buffer = Buffer::new(payload.get_length());
                let blocks = buffer.chunks_mut(BLOCK_SIZE).zip(&payload.checksums);
                blocks.for_each(|(block, checksum)| invalidate_block(block, *checksum));
                let bytes = buffer.freeze();
                (payload.placement, payload.bytes, payload.is_damaged) = (None, bytes, true);
            }
        }
    }
    store.tail_addresses.retain(|addresses| {
        let was_free = store.allocator.restore_hold(addresses.clone(), Class::Map);
        has_conflict |= !was_free;
        was_free
    });
    if has_conflict {
        store.report_disk_defect("the checkpoint is older than the WAL");
    }
    holds
}
