//! Table entries that the checkpoint holds in place of the table file.
//!
//! Scattered overwrites change most pages of an extent in every generation. Listing their entries
//! takes far fewer bytes than the pages, which then are written in only one of several sweeps.

use std::collections::BTreeMap;

use qvol_core::LogIndex;
use serde::{Deserialize, Serialize};

use crate::{
    overlay::Content,
    table::{PAGE_BLOCKS, TablePage},
};

/// The new version and checksum of a block that was overwritten on its side.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PatchEntry {
    pub block: u64,
    pub version: LogIndex,
    pub checksum: u32,
}

/// By extent index, oldest entry first.
pub type TablePatches = BTreeMap<u64, Vec<PatchEntry>>;

/// Applies `entries` to `table_page`, which was read from page `page` of the file.
pub fn apply_patch(entries: &[PatchEntry], page: u64, table_page: &mut TablePage) {
    for entry in entries.iter().filter(|entry| entry.block / PAGE_BLOCKS == page) {
        let mut block = table_page.get_block(entry.block);
        // After a crash the page can be newer than the checkpoint.
        if let Content::Data { checksum, .. } = &mut block.content
            && block.version <= entry.version
        {
            (block.version, *checksum) = (entry.version, entry.checksum);
            table_page.set_block(entry.block, &block);
        }
    }
}
