//! The allocator of a disk of 9 TB, against a plain set of addresses.

use rangemap::RangeSet;

use super::*;

const GROUP_COUNT: u64 = 72_000;
const MAX_LOADED_COUNT: usize = 4;
const TARGET: Available = Available { block_count: 1024, empty_region_count: 2 };

/// The pages of the file `space`, by offset.
type SpaceFile = BTreeMap<u64, Buffer>;

fn load_group(allocator: &mut Allocator, file: &SpaceFile, group: u64) {
    if allocator.needs_loading(group) {
        let offset = group::get_group_offset(group, allocator.get_summary(group).get_page().slot);
        assert!(allocator.load_group(group, file.get(&offset).map_or(&[], |page| page)));
    }
}

/// Stores `allocator`, and returns what a restart reads.
fn store_allocator(allocator: &mut Allocator, file: &mut SpaceFile) -> Allocator {
    let arena = &mut Arena::new(0);
    file.extend(std::iter::from_fn(|| allocator.store_next_group(arena)));
    file.extend(allocator.store_sections(arena));
    let mut summaries = Vec::new();
    for (section, stored) in allocator.list_sections().iter().enumerate() {
        let page = &file[&group::get_section_offset(section, stored.slot)];
        assert!(stored.is_matched_by(page));
        summaries.extend_from_slice(group::decode_summaries(page));
    }
    summaries.truncate(GROUP_COUNT as usize);
    Allocator::new(allocator.list_sections().to_vec(), summaries)
}

#[test]
fn paged_allocator_never_gives_out_a_used_block_and_keeps_exact_counts() {
    let (mut rng, mut allocator) = (fastrand::Rng::with_seed(1), Allocator::default());
    let (mut file, mut used, mut extents) = (SpaceFile::new(), RangeSet::new(), Vec::new());
    allocator.extend_groups(GROUP_COUNT);
    for group in (0..GROUP_COUNT).step_by(1999) {
        allocator.set_backed(group * GROUP_REGIONS + 117..(group + 1) * GROUP_REGIONS, true);
    }
    for round in 0..40 {
        let (mut holds, mut hint) = (Vec::new(), None);
        for _ in 0..200 {
            while let Some(group) = allocator.choose_group_to_load(TARGET) {
                load_group(&mut allocator, &file, group);
            }
            let count = rng.u64(1..=64);
            let addresses = match rng.choice(Class::ALL).unwrap() {
                Class::Large => {
                    allocator.allocate_extent(hint, count).map(|start| start..start + count)
                }
                class => allocator.allocate_blocks(class, count),
            };
            if let Some(addresses) = addresses {
                assert!(
                    !used.overlaps(&addresses)
                        && allocator.get_region(addresses.start / REGION_BLOCKS).is_some()
                );
                hint = Some(addresses.end);
                used.insert(addresses.clone());
                allocator.set_used(addresses.clone(), true);
                holds.push(addresses.clone());
                extents.push(addresses);
            }
        }
        rng.shuffle(&mut extents);
        for addresses in extents.drain(..extents.len() / 8) {
            load_group(&mut allocator, &file, addresses.start / GROUP_BLOCKS);
            allocator.set_used(addresses.clone(), false);
            used.remove(addresses.clone());
            holds.push(addresses);
        }
        let restarted = store_allocator(&mut allocator, &mut file);
        holds.into_iter().for_each(|addresses| allocator.release(addresses));
        (0..100).for_each(|_| allocator.evict_group(MAX_LOADED_COUNT, TARGET));
        assert!(allocator.loaded_groups.len() <= 3 * MAX_LOADED_COUNT);
        let used_count: u64 = used.iter().map(|addresses| addresses.end - addresses.start).sum();
        for allocator in [&allocator, &restarted] {
            assert_eq!(
                allocator.get_backed_block_count() - allocator.get_total().block_count,
                used_count
            );
        }
        if round % 3 == 0 {
            allocator = restarted;
        }
    }
}

#[test]
fn pages_of_a_large_disk_get_groups_of_their_own_that_data_takes_last() {
    let mut allocator = Allocator::default();
    allocator.extend_groups(MIN_SEPARATED_GROUP_COUNT);
    allocator.set_backed(0..8 * GROUP_REGIONS, true);
    (0..8).for_each(|group| _ = allocator.load_group(group, &[]));
    let (mut page_groups, mut data_groups) = (BTreeSet::new(), BTreeSet::new());
    for _ in 0..GROUP_REGIONS / 2 {
        let pages = allocator.allocate_blocks(Class::Map, REGION_BLOCKS).unwrap();
        page_groups.insert(pages.start / GROUP_BLOCKS);
        let extents = (0..10).map(|_| allocator.allocate_extent(None, REGION_BLOCKS).unwrap());
        data_groups.extend(extents.map(|address| address / GROUP_BLOCKS));
    }
    assert!(page_groups.len() == 1 && page_groups.is_disjoint(&data_groups), "{page_groups:?}");
    while allocator.allocate_extent(None, REGION_BLOCKS).is_some() {}
    assert_eq!(allocator.get_total().block_count, 0);
}
