//! Counts the checkpointed writes of each table page, so that an older version of a page does not
//! pass as current. Each sector of the page stores the same count.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::table::{EXTENT_PAGES, get_page_bit};

/// The number of checkpoints that have covered a write of one page, modulo 4.
#[derive(Clone, Copy)]
pub struct WriteCount(u8);

impl WriteCount {
    /// Returns what a write-back stores in the page.
    pub fn get_next(self) -> u8 {
        (self.0 + 1) % 4
    }

    /// A write-back that no checkpoint followed may have stored the next count.
    pub fn is_matched_by(self, stored_count: u8) -> bool {
        [self.0, self.get_next()].contains(&stored_count)
    }
}

/// By extent: the bitmaps of the low and of the high bit of each page's [`WriteCount`]. An extent stays
/// after a discard, because its pages stay in the file.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WriteCounts(BTreeMap<u64, [u64; 2]>);

impl WriteCounts {
    pub fn get_count(&self, page: u64) -> WriteCount {
        let bitmaps = self.0.get(&(page / EXTENT_PAGES)).copied().unwrap_or_default();
        let [low, high] = bitmaps.map(|bitmap| u8::from(bitmap & get_page_bit(page) != 0));
        WriteCount(low + 2 * high)
    }

    /// Counts one write of each of `written_pages`, which are bitmaps by extent.
    pub fn add_writes(&mut self, written_pages: &BTreeMap<u64, u64>) {
        for (&extent, &pages) in written_pages {
            let [low, high] = self.0.entry(extent).or_default();
            *high ^= *low & pages;
            *low ^= pages;
        }
    }
}
