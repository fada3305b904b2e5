//! Submits many writes from one thread with Linux AIO, and waits for all of them.
//!
//! A write into a hole blocks while ext4 allocates its blocks, so io_uring starts a kernel thread
//! for each, and those spin on the file's lock. `io_submit` allocates in the calling thread, one
//! write after the other, and still keeps all in flight. See `journal/storage-thin-writes.md`.

use std::{io, os::fd::AsRawFd, ptr};

use bytes::Bytes;
use rustix::io::Errno;

use super::{
    files::{Files, MAX_IOVEC_COUNT},
    ring::build_iovecs,
};
use crate::Request;

pub const MAX_BATCH_WRITE_COUNT: usize = 64;
const IOCB_CMD_PWRITEV: u16 = 8;

/// The kernel's `struct iocb`, which `libc` defines only for glibc.
#[derive(Default)]
#[repr(C)]
struct ControlBlock {
    data: u64,
    key_and_rw_flags: u64,
    opcode: u16,
    priority: i16,
    fd: u32,
    buffer_address: u64,
    buffer_count: u64,
    offset: u64,
    reserved: [u64; 2],
}

/// The kernel's `struct io_event`.
#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Event {
    data: u64,
    control_block_address: u64,
    result: i64,
    second_result: i64,
}

/// An AIO context. No write is in flight between two calls. A killed process waits for its writes
/// before it closes its files, so none lands after the directory's lock is released.
pub struct BatchWriter {
    context: libc::c_ulong,
}

impl BatchWriter {
    pub fn new() -> io::Result<Self> {
        let mut context: libc::c_ulong = 0;
        // SAFETY: The kernel writes only to `context`.
        let result =
            unsafe { libc::syscall(libc::SYS_io_setup, MAX_BATCH_WRITE_COUNT, &raw mut context) };
        if result == 0 { Ok(Self { context }) } else { Err(io::Error::last_os_error()) }
    }

    /// Attempts the writes among `requests` that are not durable and lie inside an open file.
    /// Returns for each request the bytes that were written, or `None` if it was not submitted.
    pub fn write_all(
        &mut self,
        files: &Files,
        requests: &[(usize, Request)],
    ) -> Vec<Option<Result<usize, Errno>>> {
        // These keep the descriptors and the iovecs valid.
        let (mut resources, mut control_blocks) = (Vec::new(), Vec::new());
        for (index, (_, request)) in requests.iter().enumerate().take(MAX_BATCH_WRITE_COUNT) {
            let Request::Write { file, offset, buffers, is_durable: false } = request else {
                continue;
            };
            let length = buffers.iter().map(Bytes::len).sum::<usize>() as u64;
            if let Some(file) = files.get_open_file(*file)
                && offset + length <= file.get_length()
                && buffers.len() <= MAX_IOVEC_COUNT
            {
                let iovecs = build_iovecs(buffers);
                control_blocks.push(ControlBlock {
                    data: index as u64,
                    opcode: IOCB_CMD_PWRITEV,
                    fd: file.handle.as_raw_fd().cast_unsigned(),
                    buffer_address: iovecs.as_ptr().expose_provenance() as u64,
                    buffer_count: iovecs.len() as u64,
                    offset: *offset,
                    ..ControlBlock::default()
                });
                resources.push((file, iovecs));
            }
        }
        let mut pointers: Vec<_> = control_blocks.iter_mut().map(ptr::from_mut).collect();
        // SAFETY: The control blocks refer to `resources` and `requests`, and this function returns
        // only after each submitted write has completed.
        let result = unsafe {
            libc::syscall(libc::SYS_io_submit, self.context, pointers.len(), pointers.as_mut_ptr())
        };
        let mut results = vec![None; requests.len()];
        for Event { data, result, .. } in self.wait_for_events(result.try_into().unwrap_or(0)) {
            let length = result.try_into().map_err(|_| Errno::from_raw_os_error(-result as i32));
            results[data as usize] = Some(length);
        }
        results
    }

    fn wait_for_events(&mut self, event_count: usize) -> Vec<Event> {
        let (mut events, mut received_count) = (vec![Event::default(); event_count], 0);
        while received_count < event_count {
            let remainder = &mut events[received_count..];
            let (count, timeout) = (remainder.len(), ptr::null::<libc::timespec>());
            // SAFETY: The kernel writes at most `count` events to `remainder`.
            let result = unsafe {
                let buffer = remainder.as_mut_ptr();
                libc::syscall(libc::SYS_io_getevents, self.context, count, count, buffer, timeout)
            };
            // With valid arguments the only error is `EINTR`.
            received_count += result.try_into().unwrap_or(0);
        }
        events
    }
}

impl Drop for BatchWriter {
    fn drop(&mut self) {
        // SAFETY: `new` created the context, and it is not used again.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.context) };
    }
}
