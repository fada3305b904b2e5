//! Walks all maps, to verify the allocator against them. This blocks.

use std::ops::Range;

use qvol_core::BLOCK_SIZE;

use super::{
    allocator::{
        Allocator,
        group::{self, Bitmap, Class, GROUP_BLOCKS, GROUP_REGIONS},
    },
    map::{Map, Subtree, update::Node},
    replica::Replica,
    run::{Address, Run},
    store::Store,
};
use crate::{Buffer, Disk, DiskError, FileId, blocking::read_sectors};

/// How the free space compares with the maps.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SpaceReport {
    pub page_count: u64,
    /// The blocks that the maps and the WAL refer to, pages included.
    pub referenced_block_count: u64,
    pub unreadable_page_count: u64,
    /// Pages that verify, but hold other blocks or versions than their pointers say.
    pub inconsistent_page_count: u64,
    /// Groups whose bitmaps are damaged. All their blocks count as used once they are loaded.
    pub lost_group_count: u64,
    /// Blocks that are used or held although nothing refers to them.
    pub leaked_block_count: u64,
    /// Blocks that are referred to although they are free, or that are referred to twice.
    pub endangered_block_count: u64,
}

impl SpaceReport {
    /// Whether no data is at risk. Damage can leak space, but must not endanger any.
    pub fn is_safe(&self) -> bool {
        self.endangered_block_count == 0 && self.inconsistent_page_count == 0
    }

    pub fn is_clean(&self) -> bool {
        self.is_safe()
            && self.unreadable_page_count + self.lost_group_count + self.leaked_block_count == 0
    }
}

/// Returns the content of the group's slot.
pub fn read_group(
    disk: &mut impl Disk,
    allocator: &Allocator,
    group: u64,
) -> Result<Buffer, DiskError> {
    let offset = group::get_group_offset(group, allocator.get_summary(group).get_page().slot);
    Ok(read_sectors(disk, FileId::Space, offset, Buffer::new(BLOCK_SIZE))?.0)
}

/// The usage that the maps imply.
struct SpaceUsage {
    allocator: Allocator,
    report: SpaceReport,
}

impl SpaceUsage {
    fn new(allocator: &Allocator) -> Self {
        Self { allocator: allocator.to_unused(), report: SpaceReport::default() }
    }

    /// Returns whether `addresses` were free.
    fn hold(&mut self, addresses: Range<Address>, class: Class) -> bool {
        let block_count = addresses.end - addresses.start;
        let is_inside = addresses.end <= self.allocator.get_group_count() * GROUP_BLOCKS;
        let was_free = is_inside && self.allocator.restore_hold(addresses, class);
        self.report.referenced_block_count += block_count;
        self.report.endangered_block_count += if was_free { 0 } else { block_count };
        was_free
    }

    fn mark_used(&mut self, addresses: Range<Address>, class: Class) {
        if self.hold(addresses.clone(), class) {
            self.allocator.set_used(addresses.clone(), true);
            self.allocator.release(addresses);
        }
    }

    /// Visits the tree of `root`, which describes no block from `end_block` on.
    fn visit_tree(
        &mut self,
        disk: &mut impl Disk,
        map: &Map,
        root: Subtree,
        end_block: u64,
    ) -> Result<(), DiskError> {
        let (pointer, Some(id)) = (root.pointer, root.pointer.page) else { return Ok(()) };
        self.report.page_count += id.get_copy_count() as u64;
        self.mark_used(id.get_addresses(), Class::Map);
        let Some(bytes) = map.read_copies(disk, &root, id)?.pop() else {
            self.report.unreadable_page_count += 1;
            return Ok(());
        };
        // The blocks, the highest version and the count of data blocks of each entry.
        let mut entries = Vec::new();
        match Node::decode(root.level, &bytes) {
            Node::Leaf(leaf) => {
                let runs = Vec::from_iter(leaf.decode_runs());
                for run in &runs {
                    entries.push((run.blocks.clone(), run.version, run.get_data_block_count()));
                }
                for addresses in runs.iter().filter_map(Run::get_addresses) {
                    let is_small = addresses.end - addresses.start == 1;
                    self.mark_used(addresses, if is_small { Class::Small } else { Class::Large });
                }
            }
            Node::Interior(children) => {
                let ends = children.iter().skip(1).map(|next| next.first_block).chain([end_block]);
                for (child, end) in children.iter().zip(ends) {
                    entries.push((
                        child.first_block..end,
                        child.max_version,
                        child.data_block_count,
                    ));
                    self.visit_tree(disk, map, root.get_child(*child), end)?;
                }
            }
        }
        let is_inside = |blocks: &Range<u64>| {
            !blocks.is_empty() && pointer.first_block <= blocks.start && blocks.end <= end_block
        };
        let is_consistent = entries.iter().all(|(blocks, ..)| is_inside(blocks))
            && entries.is_sorted_by_key(|(blocks, ..)| blocks.start)
            && entries.iter().map(|entry| entry.1).max() == Some(pointer.max_version)
            && entries.iter().map(|entry| entry.2).sum::<u64>() == pointer.data_block_count;
        self.report.inconsistent_page_count += u64::from(!is_consistent);
        Ok(())
    }

    fn visit_replicas(&mut self, disk: &mut impl Disk, store: &Store) -> Result<(), DiskError> {
        let mut replicas = store.list_trees();
        replicas.try_for_each(|replica| self.visit_tree(disk, &store.map, replica.root, u64::MAX))
    }

    fn compare_group(
        &mut self,
        disk: &mut impl Disk,
        actual: &Allocator,
        group: u64,
    ) -> Result<(), DiskError> {
        let (summary, mut stored) = (actual.get_summary(group), None);
        if actual.needs_loading(group) && summary.used_block_count != 0 {
            let page = read_group(disk, actual, group)?;
            stored =
                Some(summary.get_page().is_matched_by(&page).then(|| group::decode_regions(&page)));
        }
        if summary.is_lost != 0 || matches!(stored, Some(None)) {
            self.report.lost_group_count += 1;
            return Ok(());
        }
        let stored = stored.flatten();
        for index in 0..GROUP_REGIONS {
            let number = group * GROUP_REGIONS + index;
            let stored = stored.as_ref().map(|regions| &regions[index as usize]);
            let actual = stored.filter(|_| summary.is_backed(index)).or(actual.get_region(number));
            let [actual, expected] = [actual, self.allocator.get_region(number)]
                .map(|region| region.copied().unwrap_or_default());
            let count_missing = |left: Bitmap, right: Bitmap| left.subtract(right).count_bits();
            let leaked = actual.used.subtract(expected.used);
            self.report.leaked_block_count +=
                leaked.union(actual.held.subtract(expected.get_busy_blocks())).count_bits();
            self.report.endangered_block_count += count_missing(expected.used, actual.used)
                + count_missing(expected.held, actual.held);
        }
        Ok(())
    }
}

/// The result is exact after a start, and when no checkpoint is due. Otherwise, what the next
/// checkpoint frees counts as leaked. No checkpoint may be storing groups.
pub fn check_space(disk: &mut impl Disk, store: &Store) -> Result<SpaceReport, DiskError> {
    let mut usage = SpaceUsage::new(&store.allocator);
    usage.visit_replicas(disk, store)?;
    for &subtree in &store.inventory.garbage {
        usage.visit_tree(disk, &store.map, subtree, u64::MAX)?;
    }
    let placed_addresses = store.state.replicas.values().flat_map(Replica::list_placed_addresses);
    for addresses in placed_addresses.chain(store.tail_addresses.iter().cloned()) {
        usage.hold(addresses, Class::Large);
    }
    for group in 0..store.allocator.get_group_count() {
        usage.compare_group(disk, &store.allocator, group)?;
    }
    Ok(usage.report)
}

/// Each location is a file and an offset in it.
#[cfg(feature = "simulation")]
#[derive(Debug, Default)]
pub struct BlockLocations {
    /// The pages that describe the block, from the root down.
    pub pages: Vec<(FileId, u64)>,
    /// Its stored data, and its newer data that was placed.
    pub data: Vec<(FileId, u64)>,
}

#[cfg(feature = "simulation")]
pub fn locate_block(
    disk: &mut impl Disk,
    store: &Store,
    id: qvol_core::ReplicaId,
    block: u64,
    cut: qvol_core::LogIndex,
) -> BlockLocations {
    use super::map::{leaf::decode_runs, page::find_pointer};
    let locate = |address| {
        let (file, index) = FileId::locate_address(address);
        (file, index * qvol_core::BLOCK_BYTES)
    };
    let (mut locations, blocks) = (BlockLocations::default(), block..block + 1);
    let Some(replica) = store.state.replicas.get(&id) else { return locations };
    let (mut subtree, mut runs) = (replica.root, Vec::new());
    while let Some(id) = subtree.pointer.page {
        locations.pages.push(locate(id.get_addresses().start));
        let Ok(Some(bytes)) = store.map.read_copies(disk, &subtree, id).map(|mut it| it.pop())
        else {
            break;
        };
        if subtree.level == 0 {
            runs.extend(decode_runs(&bytes, id, blocks.clone()));
            break;
        }
        subtree = subtree.get_child(find_pointer(&bytes, block).0);
    }
    let changes = replica.list_overlays().flat_map(|overlay| overlay.list_runs(&blocks));
    runs.extend(changes.map(|run| run.slice(&blocks)));
    let layers = replica.get_layers();
    runs.retain(|run| layers.is_visible(run.version, cut));
    let top_layer = runs.iter().map(|run| layers.locate_version(run.version)).max();
    runs.retain(|run| Some(layers.locate_version(run.version)) == top_layer);
    locations.data.extend(runs.iter().filter_map(Run::get_addresses).map(|all| locate(all.start)));
    let tail = replica
        .tail
        .values()
        .filter(|(_, change)| change.get_blocks().contains(&block) && change.version <= cut);
    locations.data.extend(tail.filter_map(|(_, change)| {
        Some(locate(
            super::overlay::get_placed_addresses(change)?.start + block - change.first_block,
        ))
    }));
    locations
}
