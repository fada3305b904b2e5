//! Makes a failed flush by another part of the process look like one of the engine's own.
//!
//! The engine then repeats its unsynced writes. As in its `SyncBarrier`, a sync or a durable write
//! succeeds only once the flushes that overlapped it have finished.

use std::{collections::VecDeque, sync::Arc};

use qvol_flush::FlushWatch;
use rustc_hash::FxHashMap;

use crate::{DiskError, DiskResult, Request, Response};

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Sync,
    /// With the watch's failure count at its start.
    DurableWrite(u64),
    /// It syncs, but no write depends on that.
    Other,
}

pub struct ForeignFlushes {
    watch: Arc<FlushWatch>,
    /// By tag.
    running: FxHashMap<usize, Kind>,
    /// They have succeeded. Each has the watch's started count at its completion.
    held: VecDeque<(usize, Kind, u64)>,
    /// The failures that a sync has reported.
    reported_count: u64,
}

impl ForeignFlushes {
    pub fn new(watch: Arc<FlushWatch>) -> Self {
        Self { watch, running: FxHashMap::default(), held: VecDeque::new(), reported_count: 0 }
    }

    pub fn record_start(&mut self, tag: usize, request: &Request) {
        let kind = match request {
            Request::Sync { .. } => Kind::Sync,
            Request::Write { is_durable: true, .. } => {
                Kind::DurableWrite(self.watch.get_failure_count())
            }
            Request::Punch { .. } | Request::Preallocate { .. } | Request::RemoveStep { .. } => {
                Kind::Other
            }
            _ => return,
        };
        self.running.insert(tag, kind);
    }

    /// Returns whether the completion is held until [`Self::pop_completion`] returns `tag`. A failure
    /// is passed on to the other disks of the device, unless `has_moved_file` explains it.
    pub fn record_completion(
        &mut self,
        tag: usize,
        result: &DiskResult,
        has_moved_file: impl FnOnce() -> bool,
    ) -> bool {
        let Some(kind) = self.running.remove(&tag) else { return false };
        let is_write = matches!(kind, Kind::DurableWrite(_));
        if result.as_ref().is_err_and(|it| it.may_be_failed_flush(is_write)) && !has_moved_file() {
            self.watch.report_failure();
        }
        let is_held = result.is_ok() && kind != Kind::Other;
        self.held.extend(is_held.then(|| (tag, kind, self.watch.get_started_count())));
        is_held
    }

    pub fn pop_completion(&mut self) -> Option<(usize, DiskResult)> {
        let (tag, kind, _) = self.held.pop_front_if(|it| self.watch.has_finished(it.2))?;
        let failure_count = self.watch.get_failure_count();
        let known_count = match kind {
            Kind::DurableWrite(count) => count,
            _ => std::mem::replace(&mut self.reported_count, failure_count),
        };
        let result = match failure_count == known_count {
            true => Ok(Response::Done),
            false => Err(DiskError::Failed("another flush of the device has failed".into())),
        };
        Some((tag, result))
    }
}

#[cfg(test)]
mod tests {
    use std::{fs::File, os::unix::fs::FileTypeExt};

    use rustix::fs::{Mode, OFlags};

    use super::*;
    use crate::FileId;

    const SYNC: Request = Request::Sync { file: FileId::Space };
    const WRITE: Request =
        Request::Write { file: FileId::Wal, offset: 0, buffers: Vec::new(), is_durable: true };

    /// Returns whether `request` succeeds, unless it is still held.
    fn complete_request(flushes: &mut ForeignFlushes, request: &Request) -> Option<bool> {
        flushes.record_start(0, request);
        assert!(flushes.record_completion(0, &Ok(Response::Done), || false));
        flushes.pop_completion().map(|(_, result)| result.is_ok())
    }

    /// procfs has no device, so no other test reaches the watch.
    fn create_flushes() -> (Arc<FlushWatch>, ForeignFlushes) {
        let watch = FlushWatch::new(&File::open("/proc").unwrap(), || {}).unwrap();
        (watch.clone(), ForeignFlushes::new(watch))
    }

    #[test]
    fn request_waits_for_an_overlapping_flush_and_fails_with_it() {
        for (request, has_failed) in [(SYNC, false), (SYNC, true), (WRITE, false), (WRITE, true)] {
            let (watch, mut flushes) = create_flushes();
            let number = watch.start_flush();
            assert_eq!(complete_request(&mut flushes, &request), None);
            watch.start_flush();
            watch.finish_flush(number, has_failed);
            assert_eq!(flushes.pop_completion().unwrap().1.is_err(), has_failed);
        }
    }

    #[test]
    fn durable_write_without_space_counts_as_a_failed_flush_for_other_disks() {
        let mut entries = std::fs::read_dir("/dev").unwrap().flatten();
        let device = entries.find(|it| it.file_type().unwrap().is_block_device()).unwrap();
        // Only its device number is used.
        let file =
            File::from(rustix::fs::open(device.path(), OFlags::PATH, Mode::empty()).unwrap());
        let [own, other] = [(); 2].map(|()| FlushWatch::new(&file, || {}).unwrap());
        let mut flushes = ForeignFlushes::new(own);
        flushes.record_start(0, &WRITE);
        flushes.record_completion(0, &Err(DiskError::NoSpace), || false);
        assert_eq!(other.get_failure_count(), 1);
    }

    #[test]
    fn earlier_failure_fails_only_the_next_sync() {
        let (watch, mut flushes) = create_flushes();
        watch.finish_flush(watch.start_flush(), true);
        let results = [WRITE, SYNC, SYNC].map(|it| complete_request(&mut flushes, &it));
        assert_eq!(results, [Some(true), Some(false), Some(true)]);
    }
}
