//! Decides when the write-back gives up on a replica whose files fail.
//!
//! That puts the replica in doubt, so an outage of the whole device must not cause it. But until then
//! the replica holds the checkpoint of all others.

use std::{collections::BTreeMap, mem, time::Duration};

use bytes::Bytes;
use qvol_core::ReplicaId;

use crate::{FileId, Request, io::FailureStreak};

/// An error is the replica's own once one request has failed in this many attempts in a row, if other
/// files worked between them. Sporadic errors of the device hit each attempt somewhere else.
const MIN_LOCAL_ATTEMPT_COUNT: u32 = 4;

const MAX_WRITE_RETRY_COUNT: u32 = 16;
/// A failing device can take seconds for each error.
const WRITE_RETRY_TIMEOUT: Duration = Duration::from_millis(100);

/// Repeats a write at once. Otherwise no attempt with many writes would survive sporadic errors.
/// A direct write without a sync reports no error but its own, so its repetition hides no loss.
pub struct WriteRetry {
    file: FileId,
    offset: u64,
    buffers: Vec<Bytes>,
    failure_count: u32,
    first_failure_time: Option<Duration>,
}

impl WriteRetry {
    pub fn new(request: &Request) -> Option<Self> {
        let Request::Write { file, offset, buffers, is_durable: false } = request else {
            return None;
        };
        Some(Self {
            file: *file,
            offset: *offset,
            buffers: buffers.clone(),
            failure_count: 0,
            first_failure_time: None,
        })
    }

    /// Follows a failure. Returns the request, unless it has failed too often or for too long.
    pub fn try_again(&mut self, now: Duration) -> Option<Request> {
        self.failure_count += 1;
        let deadline = *self.first_failure_time.get_or_insert(now) + WRITE_RETRY_TIMEOUT;
        (self.failure_count <= MAX_WRITE_RETRY_COUNT && now < deadline).then(|| Request::Write {
            file: self.file,
            offset: self.offset,
            buffers: self.buffers.clone(),
            is_durable: false,
        })
    }
}

/// Identifies a request across attempts: its file, if it has one, and its first block.
pub type RequestLocation = (Option<FileId>, u64);

/// The failures since the last write-back that succeeded.
#[derive(Default)]
pub struct WriteBackFailures {
    pub streak: FailureStreak,
    /// Set by the attempt's first error: whether errors have lasted too long for another attempt.
    is_permanent: Option<bool>,
    /// For each request that failed in this attempt, and in the previous one: in how many in a row.
    attempt_counts: [BTreeMap<ReplicaId, BTreeMap<RequestLocation, u32>>; 2],
    /// Whether a write, and a sync, of another file has succeeded since the attempt's first error.
    has_device_worked: [bool; 2],
}

impl WriteBackFailures {
    pub fn start_attempt(&mut self) {
        let last_counts = mem::take(&mut self.attempt_counts[0]);
        let has_device_worked = mem::take(&mut self.has_device_worked) == [true; 2];
        self.attempt_counts[1] = if has_device_worked { last_counts } else { BTreeMap::new() };
        // The last attempt had no such error, for example because it only lacked space.
        if self.is_permanent.take().is_none() {
            self.streak = FailureStreak::default();
        }
    }

    /// Follows a write or a sync of a file of `replica`.
    pub fn record_success(&mut self, replica: ReplicaId, is_sync: bool) {
        if self.attempt_counts.iter().all(|counts| !counts.contains_key(&replica)) {
            self.has_device_worked[usize::from(is_sync)] |= self.is_permanent.is_some();
        }
    }

    /// Follows a write of the WAL.
    pub fn record_device_success(&mut self) {
        self.has_device_worked = [self.is_permanent.is_some(); 2];
    }

    /// Follows a failed write of the WAL or the checkpoint.
    pub fn record_device_failure(&mut self) {
        self.attempt_counts = <_>::default();
    }

    /// The WAL keeps failing too, so the errors so far say nothing about a replica's files.
    pub fn record_device_outage(&mut self) {
        self.streak = FailureStreak::default();
    }

    /// Returns whether to give up on `replica`. `is_blocking` says that other replicas' writes wait.
    pub fn record_failure(
        &mut self,
        replica: ReplicaId,
        location: RequestLocation,
        now: Duration,
        is_blocking: bool,
    ) -> bool {
        let attempt_count = self.attempt_counts[1]
            .get(&replica)
            .and_then(|counts| counts.get(&location))
            .map_or(1, |count| count + 1);
        self.attempt_counts[0].entry(replica).or_default().insert(location, attempt_count);
        *self.is_permanent.get_or_insert_with(|| self.streak.record_failure(now))
            || (is_blocking && attempt_count >= MIN_LOCAL_ATTEMPT_COUNT)
    }
}
