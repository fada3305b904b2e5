//! Remembers the other volumes that have the name of a volume on this host.
//!
//! While a volume has no majority, its name can go to another, and its hosts may never read that
//! from the store. So they search for the name when their majority returns.

use std::collections::BTreeMap;

use crate::{VolumeId, VolumeLocation};

/// Further rivals are dropped.
const MAX_RIVAL_COUNT: usize = 4096;

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Rivals {
    by_name: BTreeMap<(String, VolumeId), VolumeLocation>,
}

impl Rivals {
    pub fn insert(&mut self, name: &str, location: &VolumeLocation) {
        if self.by_name.len() < MAX_RIVAL_COUNT {
            self.by_name.insert((name.to_owned(), location.volume), location.clone());
        }
    }

    pub fn list_locations(&self, name: &str) -> impl Iterator<Item = &VolumeLocation> {
        let range = (name.to_owned(), VolumeId(0))..=(name.to_owned(), VolumeId(u64::MAX));
        self.by_name.range(range).map(|(_, location)| location)
    }

    pub fn remove_volume(&mut self, volume: VolumeId) {
        self.by_name.retain(|(_, rival), _| *rival != volume);
    }
}
