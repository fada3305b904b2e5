//! Detects that another process has unlinked an open file of the data directory.

use std::{
    sync::{Arc, Weak},
    time::SystemTime,
};

use super::files::Files;

pub struct UnlinkWatch {
    /// A strong reference would keep the directory locked.
    files: Weak<Files>,
    /// The directory's modification time before the last scan.
    modification_time: Option<SystemTime>,
    has_unlinked_file: bool,
}

impl UnlinkWatch {
    pub(super) fn new(files: &Arc<Files>) -> Self {
        Self { files: Arc::downgrade(files), modification_time: None, has_unlinked_file: false }
    }

    /// Like [`Self::scan_files`], but costs one `fstat` while the directory's entries are unchanged.
    pub fn poll_unlinked(&mut self) -> bool {
        let Some(files) = self.files.upgrade() else { return false };
        let time = files.directory.handle.metadata().and_then(|it| it.modified()).ok();
        let is_modified = std::mem::replace(&mut self.modification_time, time) != time;
        (is_modified || self.has_unlinked_file) && self.scan_files()
    }

    /// Returns whether an open file is unlinked. Costs one `fstat` for each open file.
    pub fn scan_files(&mut self) -> bool {
        let file = self.files.upgrade().and_then(|files| files.find_unlinked_file());
        if let Some(file) = file.filter(|_| !self.has_unlinked_file) {
            tracing::error!(
                %file,
                "an open file was deleted, replaced or moved out of `data_directory`; stop the \
                 node, move the files back, and start it"
            );
        }
        self.has_unlinked_file = file.is_some();
        self.has_unlinked_file
    }
}
