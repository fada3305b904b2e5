//! Reads, writes and syncs of open files through io_uring.

use std::{
    collections::VecDeque,
    io,
    os::fd::{AsRawFd, OwnedFd},
    sync::{
        Arc,
        atomic::{Ordering, fence},
    },
};

use bytes::Bytes;
use io_uring::{IoUring, opcode, squeue, types};
use rustix::io::{Errno, ReadWriteFlags};
use slab::Slab;

use super::{
    convert_error, convert_sync_error,
    medium::Medium,
    open_file::{MAX_IOVEC_COUNT, OpenFile},
    workers::Workers,
};
use crate::{DiskResult, FileId, Request, Response};

const SUBMISSION_QUEUE_LENGTH: u32 = 128;
/// Also the most requests in flight, so the completion queue cannot overflow.
const COMPLETION_QUEUE_LENGTH: u32 = 1024;

/// Owns everything that the kernel may access until the request completes. All of it is on the
/// heap, so moving the operation does not move it.
struct Operation {
    tag: usize,
    request: Request,
    expected_length: usize,
    /// Keeps the descriptor open.
    _open_file: Option<Arc<OpenFile>>,
    iovecs: Vec<libc::iovec>,
    timeout: Option<Box<types::Timespec>>,
}

/// Not `Send`, as the kernel requires: only the thread that created it may use it.
pub struct Ring {
    ring: IoUring,
    operations: Slab<Operation>,
    /// Those that were used. They stay open, so a request for one needs no lock.
    mapped_files: Vec<(FileId, Arc<OpenFile>)>,
    /// Keeps the directory locked while an operation may run.
    files: Arc<dyn Medium>,
}

impl Ring {
    pub fn new(event_fd: &OwnedFd, files: Arc<dyn Medium>) -> io::Result<Self> {
        let mut builder = IoUring::builder();
        builder.setup_cqsize(COMPLETION_QUEUE_LENGTH).setup_coop_taskrun().setup_taskrun_flag();
        // With deferred task work (Linux 6.1), a completion wakes the thread only through `event_fd`.
        let ring = (builder.clone().setup_single_issuer().setup_defer_taskrun())
            .build(SUBMISSION_QUEUE_LENGTH)
            .or_else(|_| builder.build(SUBMISSION_QUEUE_LENGTH))?;
        ring.submitter().register_eventfd(event_fd.as_raw_fd())?;
        // A ring outlives a killed process until its writes finish. Holding the lock that long
        // keeps those writes from landing after the next process has read the files.
        ring.submitter().register_files(&[files.get_lock_handle().as_raw_fd()])?;
        Ok(Self { ring, operations: Slab::new(), mapped_files: Vec::new(), files })
    }

    /// Queues `request`, or returns it if a worker thread has to run it.
    pub fn start(&mut self, tag: usize, request: Request) -> Option<Request> {
        if self.ring.submission().is_full() {
            self.submit();
        }
        let file = match &request {
            Request::Read { file, .. } | Request::Write { file, .. } | Request::Sync { file } => {
                self.get_open_file(*file)
            }
            _ => None,
        };
        let (iovecs, timeout) = (Vec::new(), None);
        let mut operation = Operation {
            tag,
            request,
            expected_length: 0,
            _open_file: file.clone(),
            iovecs,
            timeout,
        };
        if self.operations.len() < COMPLETION_QUEUE_LENGTH as usize
            && let Some(entry) = operation.prepare_entry(file.as_deref())
        {
            let entry = entry.user_data(self.operations.vacant_key() as u64);
            // SAFETY: The operation stays in `operations` until its completion is collected.
            if unsafe { self.ring.submission().push(&entry) }.is_ok() {
                self.operations.insert(operation);
                return None;
            }
        }
        Some(operation.request)
    }

    fn get_open_file(&mut self, file: FileId) -> Option<Arc<OpenFile>> {
        if let Some((_, open_file)) = self.mapped_files.iter().find(|(id, _)| *id == file) {
            return Some(open_file.clone());
        }
        let open_file = self.files.get_open_file(file)?;
        self.mapped_files.extend(file.is_mapped().then(|| (file, open_file.clone())));
        Some(open_file)
    }

    pub fn submit(&mut self) {
        if !self.ring.submission().is_empty() {
            self.enter_kernel();
        }
    }

    /// Submits the queued entries, and has the kernel post some of its pending completions.
    fn enter_kernel(&mut self) {
        if let Err(error) = self.ring.submit() {
            // The entries stay queued for the next call.
            tracing::warn!(%error, "io_uring did not accept requests");
        }
    }

    /// Has the kernel post its pending completions. Every later one signals the eventfd.
    fn post_completions(&mut self) {
        self.ring.completion().disable_eventfd();
        while self.ring.submission().taskrun() {
            let old_count = self.ring.completion().len();
            self.enter_kernel();
            // The kernel can leave the flag set with nothing pending.
            if self.ring.completion().len() == old_count {
                break;
            }
        }
        self.ring.completion().enable_eventfd();
        // A completion that saw the eventfd disabled has set the flag before.
        fence(Ordering::SeqCst);
        if self.ring.submission().taskrun() {
            self.enter_kernel();
        }
    }

    /// `workers` repeat transfers that were short or interrupted.
    pub fn collect_completions(
        &mut self,
        completions: &mut VecDeque<(usize, DiskResult)>,
        workers: &Workers,
    ) {
        self.post_completions();
        for entry in self.ring.completion() {
            let Operation { tag, request, expected_length, .. } =
                self.operations.remove(entry.user_data() as usize);
            let length = usize::try_from(entry.result())
                .map_err(|_| Errno::from_raw_os_error(-entry.result()));
            let result = match (length, request) {
                (Ok(length), Request::Read { buffer, .. }) if length == expected_length => {
                    Ok(Response::Data(buffer))
                }
                (Ok(length), _) if length == expected_length => Ok(Response::Done),
                (Err(error @ (Errno::NOSPC | Errno::DQUOT)), Request::Sync { file }) => {
                    Err(convert_error(file, convert_sync_error(error.into())))
                }
                (
                    Err(error),
                    Request::Read { file, .. }
                    | Request::Write { file, .. }
                    | Request::Sync { file },
                ) if ![Errno::AGAIN, Errno::INTR, Errno::CANCELED].contains(&error) => {
                    Err(convert_error(file, error.into()))
                }
                (_, Request::Sleep { .. }) => Ok(Response::Done),
                (_, request) => {
                    workers.start(tag, request);
                    continue;
                }
            };
            completions.push_back((tag, result));
        }
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        // A long timer must not make the disk count as hung.
        let timers = self.operations.iter().filter(|(_, it)| it.timeout.is_some());
        for key in Vec::from_iter(timers.map(|(key, _)| key)) {
            let entry = opcode::TimeoutRemove::new(key as u64).build().user_data(u64::MAX);
            self.submit();
            // SAFETY: The entry refers to no memory.
            _ = unsafe { self.ring.submission().push(&entry) };
        }
        // The kernel may still write to the operations' buffers.
        while !self.operations.is_empty() {
            match self.ring.submit_and_wait(1) {
                Ok(_) => self.ring.completion().for_each(|entry| {
                    self.operations.try_remove(entry.user_data() as usize);
                }),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(_) => {
                    return std::mem::forget((
                        std::mem::take(&mut self.operations),
                        self.files.clone(),
                    ));
                }
            }
        }
    }
}

impl Operation {
    fn prepare_entry(&mut self, file: Option<&OpenFile>) -> Option<squeue::Entry> {
        if let Request::Sleep { duration } = self.request {
            let timeout = self.timeout.insert(Box::new(duration.into()));
            return Some(opcode::Timeout::new(&raw const **timeout).build());
        }
        let file = file.filter(|file| !file.has_unsaved_length.load(Ordering::Acquire))?;
        let fd = types::Fd(file.handle.as_raw_fd());
        match &mut self.request {
            Request::Read { offset, buffer, .. } => {
                self.expected_length = buffer.len();
                let is_inside = file.contains(*offset, buffer.len());
                let length = u32::try_from(buffer.len()).ok().filter(|_| is_inside)?;
                Some(
                    opcode::Read::new(fd, buffer.as_mut_ptr(), length)
                        .offset(file.start_offset + *offset)
                        .build(),
                )
            }
            Request::Write { offset, buffers, is_durable, .. } => {
                self.expected_length = buffers.iter().map(Bytes::len).sum();
                let is_inside = file.contains(*offset, self.expected_length);
                let flags = if *is_durable { ReadWriteFlags::DSYNC.bits() } else { 0 };
                if let [bytes] = &buffers[..] {
                    let length = u32::try_from(bytes.len()).ok().filter(|_| is_inside)?;
                    let write = opcode::Write::new(fd, bytes.as_ptr(), length)
                        .offset(file.start_offset + *offset);
                    return Some(write.rw_flags(flags.cast_signed()).build());
                }
                self.iovecs = build_iovecs(buffers);
                (is_inside && self.iovecs.len() <= MAX_IOVEC_COUNT).then(|| {
                    opcode::Writev::new(fd, self.iovecs.as_ptr(), self.iovecs.len() as u32)
                        .offset(file.start_offset + *offset)
                        .rw_flags(flags.cast_signed())
                        .build()
                })
            }
            Request::Sync { .. } => {
                Some(opcode::Fsync::new(fd).flags(types::FsyncFlags::DATASYNC).build())
            }
            _ => None,
        }
    }
}

/// Merges buffers that are adjacent in memory, because the kernel pins each iovec separately.
fn build_iovecs(buffers: &[Bytes]) -> Vec<libc::iovec> {
    buffers
        .chunk_by(|left, right| left.as_ptr_range().end == right.as_ptr())
        .map(|run| libc::iovec {
            iov_base: run[0].as_ptr().cast_mut().cast(),
            iov_len: run.iter().map(Bytes::len).sum(),
        })
        .collect()
}
