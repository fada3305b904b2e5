//! One file's bytes behind a descriptor: a whole file of a directory, or a range of a device.

use std::{
    fs::File,
    io::{self, ErrorKind, IoSlice},
    ops::Range,
    sync::{
        Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use bytes::Bytes;
use rustix::{
    fs::{FallocateFlags, fallocate},
    io::{Errno, ReadWriteFlags, pread, pwrite, pwritev2, retry_on_intr},
};

use super::{convert_sync_error, lock};
use crate::SECTOR_SIZE;

/// Linux's `IOV_MAX`.
pub const MAX_IOVEC_COUNT: usize = 1024;

pub struct OpenFile {
    pub handle: File,
    /// Where the file begins in `handle`. It is zero except on a device.
    pub start_offset: u64,
    length: AtomicU64,
    /// A sync of `handle` would not make the length durable. Only a device sets this.
    pub has_unsaved_length: AtomicBool,
    growth_lock: Mutex<()>,
}

impl OpenFile {
    pub fn new(handle: File, start_offset: u64, length: u64) -> Self {
        let (has_unsaved_length, growth_lock) = Default::default();
        Self { handle, start_offset, length: length.into(), has_unsaved_length, growth_lock }
    }

    pub fn record_length(&self, length: u64) {
        self.length.store(length, Ordering::Release);
    }

    pub fn get_length(&self) -> u64 {
        self.length.load(Ordering::Acquire)
    }

    /// Whether the file has `length` bytes at `offset`. On a device, the next file follows its end.
    pub fn contains(&self, offset: u64, length: usize) -> bool {
        offset + length as u64 <= self.get_length()
    }

    /// Whether the file system has shut down, or has become read-only after an error. Requests of zero
    /// bytes reach no device, so only that makes ext4 and XFS fail them.
    pub fn is_shut_down(&self) -> bool {
        pread(&self.handle, &mut [0; 0], 0) == Err(Errno::IO)
            || pwrite(&self.handle, &[], 0) == Err(Errno::ROFS)
    }

    pub fn read(&self, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        offset += self.start_offset;
        while !buffer.is_empty() {
            let length = retry_on_intr(|| pread(&self.handle, &mut *buffer, offset))?;
            buffer = &mut buffer[length..];
            offset += length as u64;
            if length == 0 || !length.is_multiple_of(SECTOR_SIZE) {
                return Err(ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }

    pub fn write(&self, mut offset: u64, buffers: &[Bytes], is_durable: bool) -> io::Result<()> {
        offset += self.start_offset;
        let flags = if is_durable { ReadWriteFlags::DSYNC } else { ReadWriteFlags::empty() };
        let mut slices: Vec<_> = buffers.iter().map(|buffer| IoSlice::new(buffer)).collect();
        let mut remainder = &mut slices[..];
        while !remainder.is_empty() {
            let slices = &remainder[..remainder.len().min(MAX_IOVEC_COUNT)];
            let length = retry_on_intr(|| pwritev2(&self.handle, slices, offset, flags))?;
            if length == 0 {
                return Err(ErrorKind::WriteZero.into());
            }
            offset += length as u64;
            IoSlice::advance_slices(&mut remainder, length);
        }
        Ok(())
    }
}

/// Only for a whole file.
impl OpenFile {
    /// Makes the file at least `length` bytes long.
    pub fn grow(&self, length: u64) -> io::Result<()> {
        let _guard = lock(&self.growth_lock);
        if length > self.get_length() {
            // Another handle may have grown the file while this one was being opened.
            let length = length.max(self.handle.metadata()?.len());
            self.handle.set_len(length)?;
            self.length.store(length, Ordering::Release);
        }
        Ok(())
    }

    pub fn preallocate(&self, bytes: Range<u64>, keeps_length: bool) -> io::Result<()> {
        let (flags, length) = (FallocateFlags::KEEP_SIZE, bytes.end - bytes.start);
        // First, because no punch would free blocks that a crash or an error left past the file's end.
        self.grow(if keeps_length { 0 } else { bytes.end })?;
        retry_on_intr(|| fallocate(&self.handle, flags, bytes.start, length))?;
        self.handle.sync_all().map_err(convert_sync_error)
    }

    pub fn truncate(&self, length: u64) -> io::Result<()> {
        let _guard = lock(&self.growth_lock);
        self.handle.set_len(length)?;
        self.length.store(length, Ordering::Release);
        Ok(())
    }
}
