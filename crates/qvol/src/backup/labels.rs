//! What an export records about itself, in the names of empty qcow2 bitmaps.

use std::{ffi::OsStr, path::Path};

use anyhow::Context;
use qvol_core::SnapshotId;
use twox_hash::XxHash3_64;

use super::qcow2::Qcow2File;

/// Of the file that an export is still writing.
pub const PARTIAL_SUFFIX: &str = ".qvol-partial";

pub fn is_partial_path(path: &Path) -> bool {
    path.as_os_str().as_encoded_bytes().ends_with(PARTIAL_SUFFIX.as_bytes())
}

pub fn hash_file_name(name: &OsStr) -> u64 {
    XxHash3_64::oneshot(name.as_encoded_bytes())
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Labels {
    pub snapshot: Option<SnapshotId>,
    /// Replaces `snapshot` for an incomplete one, which has the id of the original volume's snapshot,
    /// but may lack its writes.
    pub incomplete_snapshot: Option<SnapshotId>,
    pub base: Option<SnapshotId>,
    /// Of the whole disk, with the backing files' data. The first format of exports has none.
    pub checksum: Option<u64>,
    /// The [`hash_file_name`] of the file as it was written, which tells it from its links and copies.
    pub name_hash: Option<u64>,
}

impl Labels {
    /// Returns `None` if `file` is no export.
    pub fn parse(file: &Qcow2File) -> anyhow::Result<Option<Self>> {
        let mut labels = Self::default();
        for text in file.bitmap_names.iter().filter_map(|name| name.strip_prefix("qvol-")) {
            labels.set_label(text).with_context(|| {
                let path = file.path.display();
                format!(
                    "{path} has the unknown label {text:?}: it is damaged, or of a later release"
                )
            })?;
        }
        Ok((labels != Self::default()).then_some(labels))
    }

    fn set_label(&mut self, text: &str) -> Option<()> {
        match text.split_once('-')? {
            ("snapshot", id) => self.snapshot = Some(id.parse().ok()?),
            ("incomplete", id) => self.incomplete_snapshot = Some(id.parse().ok()?),
            ("base", id) => self.base = Some(id.parse().ok()?),
            ("checksum", sum) => self.checksum = Some(u64::from_str_radix(sum, 16).ok()?),
            ("name", hash) => self.name_hash = Some(u64::from_str_radix(hash, 16).ok()?),
            _ => return None,
        }
        Some(())
    }

    pub fn list_bitmap_names(self) -> impl Iterator<Item = String> {
        let names = [
            self.snapshot.map(|id| format!("qvol-snapshot-{id}")),
            self.incomplete_snapshot.map(|id| format!("qvol-incomplete-{id}")),
            self.base.map(|id| format!("qvol-base-{id}")),
            self.checksum.map(|sum| format!("qvol-checksum-{sum:016x}")),
            self.name_hash.map(|hash| format!("qvol-name-{hash:016x}")),
        ];
        names.into_iter().flatten()
    }
}
