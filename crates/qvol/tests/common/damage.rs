//! Damage to a stopped node's data file.

use std::{fs, path::Path};

const BLOCK_SIZE: usize = 4096;

/// Changes one byte of each block that `is_selected` accepts. It gets the block's index and, for a
/// page of a map, its replica's id.
fn damage_blocks(path: &Path, mut is_selected: impl FnMut(usize, Option<u64>) -> bool) {
    let (mut bytes, mut damaged_count) = (fs::read(path).unwrap(), 0);
    for (index, block) in bytes.chunks_exact_mut(BLOCK_SIZE).enumerate() {
        let replica = u64::from_le_bytes(block[16..24].try_into().unwrap());
        if is_selected(index, block.starts_with(b"qmap").then_some(replica)) {
            block[40] = block[40].wrapping_add(1);
            damaged_count += 1;
        }
    }
    assert!(damaged_count > 0, "no block of {} was selected", path.display());
    fs::write(path, bytes).unwrap();
}

/// Damages all pages of the replicas whose ids `is_selected` accepts.
pub fn damage_map_pages(path: &Path, mut is_selected: impl FnMut(u64) -> bool) {
    damage_blocks(path, |_, replica| replica.is_some_and(&mut is_selected));
}

/// Damages every other block of data, and no page of a map.
pub fn damage_data_blocks(path: &Path) {
    damage_blocks(path, |index, replica| replica.is_none() && index.is_multiple_of(2));
}
