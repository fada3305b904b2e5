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

/// The state of a disk's files after a request has failed.
#[derive(Clone, Copy, PartialEq)]
pub enum FailureCause {
    MovedFile,
    /// The file system fails each later request without sending it to the device.
    Shutdown,
    Unknown,
}

pub struct ForeignFlushes {
    watch: Arc<FlushWatch>,
    /// By tag. Each has the `is_shut_down` of its start.
    running: FxHashMap<usize, (Kind, bool)>,
    /// The cause of the last failure is [`FailureCause::Shutdown`].
    is_shut_down: bool,
    /// They have succeeded. Each has the watch's started count at its completion.
    held: VecDeque<(usize, Kind, u64)>,
    /// The failures that a sync has reported.
    reported_count: u64,
}

impl ForeignFlushes {
    pub fn new(watch: Arc<FlushWatch>) -> Self {
        let (running, held) = Default::default();
        Self { watch, running, is_shut_down: false, held, reported_count: 0 }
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
        self.running.insert(tag, (kind, self.is_shut_down));
    }

    /// Returns whether the completion is held until [`Self::pop_completion`] returns `tag`. A failure
    /// is passed on to the other disks of the device, unless its cause rules out a failed flush.
    pub fn record_completion(
        &mut self,
        tag: usize,
        result: &DiskResult,
        find_cause: impl FnOnce() -> FailureCause,
    ) -> bool {
        let Some((kind, was_shut_down)) = self.running.remove(&tag) else { return false };
        let is_write = matches!(kind, Kind::DurableWrite(_));
        if result.as_ref().is_err_and(|it| it.may_be_failed_flush(is_write)) {
            let cause = find_cause();
            self.is_shut_down = cause == FailureCause::Shutdown;
            // A request that started before the shutdown may have caused it, by a failed flush.
            if cause == FailureCause::Unknown || (self.is_shut_down && !was_shut_down) {
                self.watch.report_failure();
            }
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
        assert!(flushes.record_completion(0, &Ok(Response::Done), || FailureCause::Unknown));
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
        flushes.record_completion(0, &Err(DiskError::NoSpace), || FailureCause::Unknown);
        assert_eq!(other.get_failure_count(), 1);

        // Only request 2 starts after the shutdown is known.
        let failure = Err(DiskError::Failed("EIO".into()));
        (0..2).for_each(|tag| flushes.record_start(tag, &WRITE));
        flushes.record_completion(0, &failure, || FailureCause::Shutdown);
        flushes.record_start(2, &WRITE);
        (1..3).for_each(|tag| {
            _ = flushes.record_completion(tag, &failure, || FailureCause::Shutdown)
        });
        assert_eq!(other.get_failure_count(), 3);
    }

    #[test]
    fn earlier_failure_fails_only_the_next_sync() {
        let (watch, mut flushes) = create_flushes();
        watch.finish_flush(watch.start_flush(), true);
        let results = [WRITE, SYNC, SYNC].map(|it| complete_request(&mut flushes, &it));
        assert_eq!(results, [Some(true), Some(false), Some(true)]);
    }
}
