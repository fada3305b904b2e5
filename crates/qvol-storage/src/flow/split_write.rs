//! Writes a large buffer piece by piece, so that other requests can pass between the pieces.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::{FileId, Request};

/// Splitting a write of up to this size would cost more requests and flushes than it saves in delay.
pub const MAX_WRITE_BYTES: u64 = 1 << 20;
const PIECE_BYTES: usize = 256 << 10;

/// What remains of a write.
pub struct SplitWrite {
    file: FileId,
    offset: u64,
    buffers: VecDeque<Bytes>,
    needs_sync: bool,
}

impl SplitWrite {
    /// If `request` is a write of over [`MAX_WRITE_BYTES`], leaves only its first piece in it.
    pub fn split_request(request: &mut Request) -> Option<Self> {
        let Request::Write { file, offset, buffers, is_durable } = request else { return None };
        if buffers.iter().map(|buffer| buffer.len() as u64).sum::<u64>() <= MAX_WRITE_BYTES {
            return None;
        }
        let buffers = std::mem::take(buffers).into();
        let mut write = Self { file: *file, offset: *offset, buffers, needs_sync: *is_durable };
        *request = write.pop_request()?;
        Some(write)
    }

    /// Returns the request that follows the success of the previous one.
    pub fn pop_request(&mut self) -> Option<Request> {
        let (file, offset) = (self.file, self.offset);
        if self.buffers.is_empty() {
            return std::mem::take(&mut self.needs_sync).then_some(Request::Sync { file });
        }
        let (mut buffers, mut length) = (Vec::new(), 0);
        while let Some(buffer) = self.buffers.front_mut().filter(|_| length < PIECE_BYTES) {
            let piece = buffer.split_to(buffer.len().min(PIECE_BYTES - length));
            length += piece.len();
            buffers.push(piece);
            self.buffers.pop_front_if(|buffer| buffer.is_empty());
        }
        self.offset += length as u64;
        Some(Request::Write { file, offset, buffers, is_durable: false })
    }
}
