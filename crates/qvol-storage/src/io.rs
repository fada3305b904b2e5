//! Tracks the requests in flight. Repeats a read that fails, and confines its error to its pages.

use std::{
    mem,
    ops::{ControlFlow, Deref, DerefMut},
    time::Duration,
};

use qvol_core::{BLOCK_SIZE, ReplicaId};
use slab::Slab;

use crate::{
    Buffer, Disk, DiskError, DiskResult, FileId, PageErrors, Request, Response,
    blocking::{FAILURE_TIMEOUT, LONG_RETRY_DELAYS, MIN_FAILURE_COUNT, SHORT_RETRY_DELAYS},
    flow::{IoClass, IoScheduler, SplitWrite},
    wal::Wal,
};

/// A retry delay of at least this length starts with a *probe*: a read of the WAL, which succeeds
/// unless the whole device is failing.
const MIN_PROBED_DELAY: Duration = Duration::from_secs(1);
/// This many successful probes in a row, each between two failures, rule out an outage of the device.
const MIN_PROBE_COUNT: u32 = 2;

/// Failures of one kind of write, with no success between them.
#[derive(Default)]
pub struct FailureStreak {
    start_time: Duration,
    count: u32,
    /// Sorted. They wait for a stalled WAL whose failures count as permanent.
    unwritable_replicas: Vec<ReplicaId>,
    is_lasting: bool,
}

impl FailureStreak {
    pub fn is_unwritable(&self, replica: ReplicaId) -> bool {
        self.unwritable_replicas.binary_search(&replica).is_ok()
    }

    /// Whether the failures have lasted longer than a device's reset does.
    pub fn is_lasting(&self) -> bool {
        self.is_lasting
    }

    /// Whether there are failures, and they are not lasting yet.
    pub fn is_recent(&self) -> bool {
        self.count > 0 && !self.is_lasting
    }

    /// Returns [`Self::is_lasting`].
    pub fn record_failure(&mut self, now: Duration) -> bool {
        if self.count == 0 {
            self.start_time = now;
        }
        self.count = self.count.saturating_add(1);
        self.is_lasting =
            self.count >= MIN_FAILURE_COUNT && now >= self.start_time + FAILURE_TIMEOUT;
        self.is_lasting
    }

    /// Nothing is lost, so the replicas that wait for the WAL are only unwritable.
    pub fn record_wal_failure(&mut self, now: Duration, wal: &Wal) {
        if self.record_failure(now) {
            self.unwritable_replicas = wal.list_unsynced_replicas();
        }
    }
}

enum ReadStage {
    Reading,
    Probing {
        retry_delay: Duration,
    },
    Sleeping,
    /// Each page is read by itself. Those before `index` are done.
    ReadingPages {
        output: Buffer,
        index: usize,
        errors: PageErrors,
    },
}

/// Decides for how long a read that fails is repeated.
#[derive(Clone, Copy)]
pub struct ReadSubject {
    /// Absent if the read is not for one replica.
    pub replica: Option<ReplicaId>,
    pub is_metadata: bool,
    pub is_write_back: bool,
}

/// Why an engine started a request.
pub trait RequestPurpose {
    /// Matters only for reads and writes.
    fn get_io_class(&self) -> IoClass;
    fn get_read_subject(&self, file: FileId) -> ReadSubject;
}

struct Read {
    subject: ReadSubject,
    file: FileId,
    offset: u64,
    length: usize,
    failure_count: u32,
    /// The successful probes since the last failed one.
    probe_count: u32,
    stage: ReadStage,
}

impl Read {
    /// Returns the next request, or the result.
    /// `is_blocking` says that the writes of other replicas wait for this read.
    fn advance(
        &mut self,
        result: DiskResult,
        may_retry: impl Fn(ReplicaId) -> bool,
        is_blocking: bool,
    ) -> ControlFlow<DiskResult, Request> {
        let (file, offset) = (self.file, self.offset);
        match (&mut self.stage, result) {
            (ReadStage::Sleeping, _) => {
                self.stage = ReadStage::Reading;
                return ControlFlow::Continue(Request::Read {
                    file,
                    offset,
                    buffer: Buffer::new(self.length),
                });
            }
            (ReadStage::Reading, Err(error @ (DiskError::Failed(_) | DiskError::Missing(_)))) => {
                tracing::warn!(reason = %error, offset, "a read failed");
                if error.is_device_failure()
                    && let Some(duration) = self
                        .get_retry_delay()
                        .filter(|_| self.subject.replica.is_none_or(may_retry))
                {
                    self.failure_count += 1;
                    return ControlFlow::Continue(self.start_retry_delay(duration));
                }
                self.start_page_reads();
            }
            (&mut ReadStage::Probing { retry_delay }, result) => {
                self.probe_count = if result.is_ok() { self.probe_count + 1 } else { 0 };
                // A peer repairs an unreadable block, but an unreadable table costs the whole replica.
                let is_final = match self.subject.is_metadata {
                    true => is_blocking && self.probe_count >= MIN_PROBE_COUNT,
                    false => self.probe_count > 0,
                };
                if !is_final {
                    self.stage = ReadStage::Sleeping;
                    return ControlFlow::Continue(Request::Sleep { duration: retry_delay });
                }
                self.start_page_reads();
            }
            (ReadStage::ReadingPages { output, index, .. }, Ok(Response::Data(page))) => {
                output[*index * BLOCK_SIZE..][..BLOCK_SIZE].copy_from_slice(&page);
                *index += 1;
            }
            (
                ReadStage::ReadingPages { index, errors, .. },
                Err(error @ (DiskError::Failed(_) | DiskError::Missing(_))),
            ) => {
                errors.insert(*index, error);
                *index += 1;
            }
            (_, result) => return ControlFlow::Break(result),
        }
        let ReadStage::ReadingPages { output, index, errors } = &mut self.stage else {
            unreachable!("the other stages have returned")
        };
        if *index * BLOCK_SIZE == self.length {
            let response = Response::PartialData(output.split_to(self.length), mem::take(errors));
            return ControlFlow::Break(Ok(response));
        }
        let offset = offset + (*index * BLOCK_SIZE) as u64;
        ControlFlow::Continue(Request::Read { file, offset, buffer: Buffer::new(BLOCK_SIZE) })
    }

    fn start_page_reads(&mut self) {
        let (output, errors) = (Buffer::new(self.length), PageErrors::new());
        self.stage = ReadStage::ReadingPages { output, index: 0, errors };
    }

    fn start_retry_delay(&mut self, duration: Duration) -> Request {
        if duration < MIN_PROBED_DELAY {
            self.stage = ReadStage::Sleeping;
            return Request::Sleep { duration };
        }
        self.stage = ReadStage::Probing { retry_delay: duration };
        Request::Read { file: FileId::Wal, offset: 0, buffer: Buffer::new(BLOCK_SIZE) }
    }

    fn get_retry_delay(&self) -> Option<Duration> {
        SHORT_RETRY_DELAYS.iter().chain(LONG_RETRY_DELAYS).nth(self.failure_count as usize).copied()
    }
}

/// What may follow a request under the same purpose.
enum Continuation {
    Read(Read),
    Write(SplitWrite),
}

pub struct Io<D, P> {
    scheduler: IoScheduler<D>,
    requests: Slab<(P, Option<Continuation>)>,
}

impl<D, P> Deref for Io<D, P> {
    type Target = IoScheduler<D>;

    fn deref(&self) -> &IoScheduler<D> {
        &self.scheduler
    }
}

impl<D, P> DerefMut for Io<D, P> {
    fn deref_mut(&mut self) -> &mut IoScheduler<D> {
        &mut self.scheduler
    }
}

impl<D: Disk, P: RequestPurpose> Io<D, P> {
    pub fn new(disk: D) -> Self {
        Self { scheduler: IoScheduler::new(disk), requests: Slab::new() }
    }

    pub fn into_disk(self) -> D {
        self.scheduler.disk
    }

    pub fn get_request_count(&self) -> usize {
        self.requests.len()
    }

    pub fn start(&mut self, purpose: P, mut request: Request) {
        let class = purpose.get_io_class();
        let continuation = match &request {
            &Request::Read { file, offset, ref buffer } => {
                let (length, stage) = (buffer.len(), ReadStage::Reading);
                let subject = purpose.get_read_subject(file);
                Some(Continuation::Read(Read {
                    subject,
                    file,
                    offset,
                    length,
                    failure_count: 0,
                    probe_count: 0,
                    stage,
                }))
            }
            _ if class >= IoClass::Bulk => {
                SplitWrite::split_request(&mut request).map(Continuation::Write)
            }
            _ => None,
        };
        self.scheduler.start(class, self.requests.insert((purpose, continuation)), request);
    }

    /// A read is repeated only while `may_retry` accepts its replica. While `is_write_back_blocking`, a
    /// read of the write-back is not repeated once probes have shown that its error is local.
    pub fn pop_completion(
        &mut self,
        may_retry: impl Fn(ReplicaId) -> bool,
        is_write_back_blocking: bool,
    ) -> Option<(P, DiskResult)> {
        loop {
            let (tag, result) = self.scheduler.pop_completion()?;
            let step = match &mut self.requests[tag] {
                (_, Some(Continuation::Read(read))) => {
                    let is_blocking = is_write_back_blocking && read.subject.is_write_back;
                    read.advance(result, &may_retry, is_blocking)
                }
                (_, Some(Continuation::Write(write))) if result.is_ok() => {
                    write.pop_request().map_or(ControlFlow::Break(result), ControlFlow::Continue)
                }
                _ => ControlFlow::Break(result),
            };
            match step {
                ControlFlow::Continue(request) => {
                    self.scheduler.start(self.requests[tag].0.get_io_class(), tag, request)
                }
                ControlFlow::Break(result) => return Some((self.requests.remove(tag).0, result)),
            }
        }
    }
}
