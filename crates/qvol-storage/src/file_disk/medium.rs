//! What holds a disk's files, for the ring and the worker threads.

use std::{fs::File, io, sync::Arc};

use super::{
    device::DeviceFiles,
    files::{Files, OpenFile},
};
use crate::{DiskResult, FileId, OpenError, Request};

pub enum Medium {
    Directory(Files),
    Device(DeviceFiles),
}

impl Medium {
    /// Returns the descriptor that keeps other processes out.
    pub fn get_lock_handle(&self) -> &File {
        match self {
            Self::Directory(files) => &files.directory.handle,
            Self::Device(files) => &files.handle,
        }
    }

    pub fn get_open_file(&self, file: FileId) -> Option<Arc<OpenFile>> {
        match self {
            Self::Directory(files) => files.get_open_file(file),
            Self::Device(files) => files.get_open_file(file),
        }
    }

    pub fn execute(&self, request: Request) -> DiskResult {
        match self {
            Self::Directory(files) => files.execute(request),
            Self::Device(files) => files.execute(request),
        }
    }

    pub fn build_error(
        &self,
        path: &std::path::Path,
        action: &'static str,
        cause: io::Error,
    ) -> OpenError {
        match self {
            Self::Directory(files) => files.directory.build_error(action, cause),
            Self::Device(_) => OpenError::Device { path: path.into(), action, cause },
        }
    }
}
