//! Frees leaked blocks in the background: those that are used, although no map refers to them.
//!
//! Damage causes leaks. The blocks below a lost page cannot be freed, and all blocks of a group with
//! a lost bitmap count as used. The collector marks what the current trees refer to, and applies each
//! write-back's changes to its marks too. So the trees may change between any two of its steps.

use std::{collections::BTreeMap, ops::Range};

use qvol_core::{Priority, ReplicaId};

use super::{
    allocator::{
        group::{Bitmap, GROUP_BLOCKS, GROUP_REGIONS, REGION_BLOCKS},
        list_bitmaps,
    },
    map::{
        Map, MissingPage, Subtree,
        leaf::Leaf,
        page::{PageId, find_pointer},
    },
    query::Queries,
    run::Address,
    store::Store,
};
use crate::{mutation::MAX_BLOCK_COUNT, replica_log::Generation};

/// A collection reads all maps, so it starts only once this fraction of the files is leaked.
const LEAK_DIVISOR: u64 = 64;
/// One pass over the maps covers this many groups, whose marks take 60 MiB. That is 1.9 TiB.
const MAX_PASS_GROUP_COUNT: u64 = 16_384;
/// Bounds the time of one step, in leaves or groups, and the reads in flight.
const STEP_COUNT: usize = 16;
/// The groups that one checkpoint stores and keeps in memory.
const MAX_SWEPT_GROUP_COUNT: usize = 2048;

/// One pass over all maps.
struct Pass {
    /// Those that are not swept yet.
    groups: Range<u64>,
    marks: BTreeMap<u64, Box<[Bitmap; GROUP_REGIONS as usize]>>,
    /// The next tree and block to visit. Absent once all are marked.
    cursor: Option<(ReplicaId, u64)>,
    /// The page at the cursor, if the last step did not find it in memory.
    missing_page: Option<PageId>,
}

impl Pass {
    fn new(first_group: u64, store: &Store) -> Self {
        let end = store.allocator.get_group_count().min(first_group + MAX_PASS_GROUP_COUNT);
        let cursor = Some((ReplicaId(0), 0));
        Self { groups: first_group..end, marks: BTreeMap::new(), cursor, missing_page: None }
    }

    fn set_marks(&mut self, addresses: Range<Address>, is_used: bool) {
        let start = addresses.start.max(self.groups.start * GROUP_BLOCKS);
        let end = addresses.end.min(self.groups.end * GROUP_BLOCKS);
        for (number, bits) in (start < end).then(|| list_bitmaps(start..end)).into_iter().flatten()
        {
            let group = self.marks.entry(number / GROUP_REGIONS);
            let marks = &mut group.or_insert_with(|| Box::new([<_>::default(); _]))
                [(number % GROUP_REGIONS) as usize];
            *marks = if is_used { marks.union(bits) } else { marks.subtract(bits) };
        }
    }

    /// Marks the pages from `subtree` down to `block`, and the data of that leaf. Returns its end.
    fn mark_path(
        &mut self,
        map: &mut Map,
        mut subtree: Subtree,
        block: u64,
    ) -> Result<u64, MissingPage> {
        let mut end_block = MAX_BLOCK_COUNT;
        while let Some(id) = subtree.pointer.page {
            let page = MissingPage { subtree, id, end_block };
            let bytes = map.get_page(subtree.replica, id).ok_or(page)?;
            self.set_marks(id.get_addresses(), true);
            if subtree.level == 0 {
                for (blocks, address) in Leaf::from_page(bytes).list_extents() {
                    self.set_marks(address..address + (blocks.end - blocks.start), true);
                }
                break;
            }
            let (child, next_block) = find_pointer(bytes, block);
            (subtree, end_block) = (subtree.get_child(child), next_block.unwrap_or(end_block));
        }
        Ok(end_block)
    }

    /// The cursor waits at a lost page until its replica is deleted or salvaged, because the page may
    /// become readable again.
    fn mark_trees(
        &mut self,
        store: &mut Store,
        queries: &mut Queries,
        (id, block): (ReplicaId, u64),
    ) {
        let roots = store.list_trees().map(|tree| tree.root).filter(|root| root.replica >= id);
        let Some(root) = roots.min_by_key(|root| root.replica) else { return self.cursor = None };
        let mut block = if root.replica == id { block } else { 0 };
        (self.cursor, self.missing_page) = (Some((root.replica, block)), None);
        for _ in 0..STEP_COUNT {
            block = match self.mark_path(&mut store.map, root, block) {
                Ok(end_block) => end_block,
                Err(page) => {
                    self.missing_page.get_or_insert(page.id);
                    if store.map.get_loss(page.id).is_some() {
                        return;
                    }
                    queries.read_page(store, page, Priority::Background);
                    page.end_block
                }
            };
            let is_finished = block >= MAX_BLOCK_COUNT;
            if self.missing_page.is_none() {
                let next_tree = root.replica.0.checked_add(1).map(|next| (ReplicaId(next), 0));
                self.cursor = if is_finished { next_tree } else { Some((root.replica, block)) };
            }
            if is_finished {
                return;
            }
        }
    }

    /// Frees the unmarked blocks of the first group, which is loaded. The write-back may use them at
    /// once, because its checkpoint stores the sweep, and it may have no other blocks.
    fn sweep_group(&mut self, store: &mut Store) {
        let group = self.groups.next().expect("a group is left");
        let marks = self.marks.remove(&group);
        for (index, number) in (group * GROUP_REGIONS..(group + 1) * GROUP_REGIONS).enumerate() {
            let Some(region) = store.allocator.get_region(number) else { continue };
            let leaked =
                region.used.subtract(marks.as_ref().map_or(<_>::default(), |it| it[index]));
            let (kept, base) =
                (Bitmap::from_range(0..REGION_BLOCKS).subtract(leaked), number * REGION_BLOCKS);
            for gap in std::iter::successors(kept.find_gap(0), |last| kept.find_gap(last.end)) {
                store.allocator.set_used(base + gap.start..base + gap.end, false);
                store.allocator.release(base + gap.start..base + gap.end);
            }
        }
    }
}

#[derive(Default)]
pub struct LeakCollector {
    pass: Option<Pass>,
    /// The estimate of the leaked blocks when the collection started.
    initial_leaked_count: u64,
    /// The last generation whose checkpoint stores swept groups, until that is done.
    releasing_generation: Option<Generation>,
}

impl LeakCollector {
    /// Follows the adoption of a tree that has started or ceased to refer to `addresses`.
    pub fn record_usage<'a>(&mut self, usage: impl Iterator<Item = &'a (Range<Address>, bool)>) {
        if let Some(pass) = &mut self.pass {
            usage.for_each(|(addresses, is_used)| pass.set_marks(addresses.clone(), *is_used));
        }
    }

    /// Returns whether a sweep waits for a later checkpoint.
    pub fn record_checkpoint(&mut self, generation: Generation) -> bool {
        self.releasing_generation.take_if(|releasing| *releasing <= generation);
        self.releasing_generation.is_some()
    }

    /// Whether a sweep waits for the checkpoint of the open generation.
    pub fn needs_checkpoint(&self, open_generation: Generation) -> bool {
        self.releasing_generation == Some(open_generation)
    }
}

/// Whether leaked blocks will be freed without any further event.
pub fn is_collecting(store: &Store) -> bool {
    let is_lost = |id| store.map.get_loss(id).is_some();
    store.leaks.releasing_generation.is_some()
        || (store.leaks.pass.as_ref())
            .map_or(is_due(store), |it| !it.missing_page.is_some_and(is_lost))
}

fn is_due(store: &Store) -> bool {
    store.inventory.leaked_block_count > store.allocator.get_backed_block_count() / LEAK_DIVISOR
}

/// Works for a bounded time. Returns whether more work is ready, which waits for no request. No
/// checkpoint may be storing groups.
pub fn collect_leaks(store: &mut Store, queries: &mut Queries) -> bool {
    store.inventory.leaked_block_count += store.allocator.take_leaked_count();
    if store.leaks.pass.is_none() && is_due(store) {
        let block_count = store.inventory.leaked_block_count;
        tracing::warn!(block_count, "reading all maps, to free the blocks that damage has leaked");
        (store.leaks.pass, store.leaks.initial_leaked_count) =
            (Some(Pass::new(0, store)), block_count);
    }
    let Some(mut pass) = store.leaks.pass.take() else { return false };
    let is_ready = match pass.cursor {
        Some(_) if pass.missing_page.is_some_and(|id| queries.is_reading_page(id)) => false,
        Some(cursor) => {
            pass.mark_trees(store, queries, cursor);
            pass.missing_page.is_none()
        }
        None => sweep_groups(&mut pass, store),
    };
    if !pass.groups.is_empty() {
        store.leaks.pass = Some(pass);
    } else if pass.groups.end < store.allocator.get_group_count() {
        store.leaks.pass = Some(Pass::new(pass.groups.end, store));
    } else {
        tracing::info!("the leaked blocks are freed");
        store.inventory.leaked_block_count -= store.leaks.initial_leaked_count;
    }
    is_ready
}

/// Returns whether it did a whole step. The garbage is not marked, so it has to be freed first.
fn sweep_groups(pass: &mut Pass, store: &mut Store) -> bool {
    for _ in 0..STEP_COUNT {
        let Store { space, allocator, requests, inventory, .. } = store;
        if pass.groups.is_empty()
            || !inventory.garbage.is_empty()
            || !space.load_group(allocator, pass.groups.start, requests)
        {
            return false;
        }
        store.leaks.releasing_generation = Some(store.state.generation);
        store.space.has_unrecorded_sweep = true;
        if store.allocator.get_dirty_group_count() >= MAX_SWEPT_GROUP_COUNT {
            return false;
        }
        pass.sweep_group(store);
    }
    true
}
