//! The metadata contexts: `base:allocation`, and QEMU's `qemu:dirty-bitmap:NAME`.

use serde::{Deserialize, Serialize};

use crate::wire::{ALLOCATION_CONTEXT, ALLOCATION_CONTEXT_ID, DIRTY_BITMAP_PREFIX};

/// A dirty bitmap that an export offers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bitmap {
    pub name: String,
    /// Also selects it, and is not listed.
    pub alias: String,
    /// Comes back in [`Context::Bitmap`].
    pub key: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Context {
    Allocation,
    Bitmap { key: u64 },
}

/// The queries of one NBD_OPT_LIST_META_CONTEXT or NBD_OPT_SET_META_CONTEXT.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Queries {
    pub is_selection: bool,
    pub texts: Vec<Vec<u8>>,
}

impl Queries {
    fn has_wildcard(&self, prefixes: &[&str]) -> bool {
        let is_prefix = |text: &Vec<u8>| prefixes.iter().any(|prefix| prefix.as_bytes() == text);
        !self.is_selection && (self.texts.is_empty() || self.texts.iter().any(is_prefix))
    }

    pub fn may_match_bitmap(&self) -> bool {
        self.has_wildcard(&[]) || self.texts.iter().any(|text| text.starts_with(b"qemu:"))
    }

    pub fn matches_allocation(&self) -> bool {
        self.has_wildcard(&["base:"]) || self.texts.iter().any(|text| text == ALLOCATION_CONTEXT)
    }

    /// Returns the context name under which the queries ask for `bitmap`.
    pub fn match_bitmap(&self, bitmap: &Bitmap) -> Option<String> {
        let names = [&bitmap.name, &bitmap.alias].map(|it| format!("{DIRTY_BITMAP_PREFIX}{it}"));
        let is_wildcard = self.has_wildcard(&["qemu:", DIRTY_BITMAP_PREFIX]);
        names
            .into_iter()
            .find(|it| is_wildcard || self.texts.iter().any(|text| text == it.as_bytes()))
    }
}

/// Returns the id of the selected bitmap at `index`.
pub(crate) fn get_bitmap_context_id(index: usize) -> u32 {
    ALLOCATION_CONTEXT_ID + 1 + index as u32
}
