//! Counts the writes of each table page, so that an older version of a page does not pass as current.
//! Each sector of the page stores the same count, which is higher after a write-back without a checkpoint.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::table::{EXTENT_PAGES, get_page_bit};

/// By extent: for each bit of the pages' counts, lowest first, the bitmap of the pages that have it set.
/// So an extent takes one bitmap for each doubling of its highest count. It stays after a discard,
/// because its pages stay in the file.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WriteCounts(BTreeMap<u64, Vec<u64>>);

impl WriteCounts {
    pub fn get_count(&self, page: u64) -> u32 {
        let bitmaps = self.0.get(&(page / EXTENT_PAGES)).into_iter().flatten().rev();
        bitmaps.fold(0, |count, bitmap| count << 1 | u32::from(bitmap & get_page_bit(page) != 0))
    }

    pub fn set_count(&mut self, page: u64, mut count: u32) {
        let bitmaps = self.0.entry(page / EXTENT_PAGES).or_default();
        let bit_count = (u32::BITS - count.leading_zeros()) as usize;
        bitmaps.reserve_exact(bit_count.saturating_sub(bitmaps.len()));
        bitmaps.resize(bitmaps.len().max(bit_count), 0);
        for bitmap in bitmaps {
            *bitmap = (*bitmap & !get_page_bit(page)) | (u64::from(count & 1) * get_page_bit(page));
            count >>= 1;
        }
    }
}
