//! Splits a client's request into pieces that the controller takes, and joins their replies.

use std::{ops::Range, time::Duration};

use bytes::Bytes;

use crate::{
    BLOCK_BYTES, BLOCK_SIZE, BlockData, ConnectionId, IoError, IoReply, IoRequest,
    MAX_ENTRY_BLOCKS, Operation, Patch, ReadKind, RequestShare, Segment, SnapshotId, Write,
};

const MAX_PIECE_BYTES: u64 = MAX_ENTRY_BLOCKS * BLOCK_BYTES;
static ZERO_BLOCK: [u8; BLOCK_SIZE] = [0; BLOCK_SIZE];

#[derive(Clone, Debug, Hash)]
pub(super) struct ReadPiece {
    pub request: u64,
    /// The piece's position among those of its request.
    pub index: usize,
    pub kind: ReadKind,
    pub snapshot: Option<SnapshotId>,
    pub bytes: Range<u64>,
    pub flow: u64,
    pub share: PieceShare,
}

#[derive(Clone, Debug, Hash)]
pub(super) struct WritePiece {
    pub request: u64,
    /// Earlier requests for the same blocks, which were merged into this piece before it started.
    pub superseded: Vec<u64>,
    pub connection: ConnectionId,
    pub blocks: Range<u64>,
    pub write: Write,
    pub share: PieceShare,
}

/// A [`RequestShare`] whose age is not known yet.
#[derive(Clone, Copy, Debug, Hash)]
pub(super) struct PieceShare {
    request_count: u32,
    data_bytes: u32,
    submitted_at: Duration,
}

impl PieceShare {
    /// A request counts with its last piece.
    pub fn new(is_last: bool, data_bytes: u64, submitted_at: Duration) -> Self {
        Self { request_count: is_last.into(), data_bytes: data_bytes as u32, submitted_at }
    }

    pub fn merge_later(&mut self, later: Self) {
        self.request_count = self.request_count.saturating_add(later.request_count);
        self.data_bytes = self.data_bytes.saturating_add(later.data_bytes);
    }

    pub fn to_wire(self, now: Duration) -> RequestShare {
        let age_micros = now.saturating_sub(self.submitted_at).as_micros();
        RequestShare {
            request_count: self.request_count,
            data_bytes: self.data_bytes,
            age_micros: age_micros.try_into().unwrap_or(u32::MAX),
        }
    }
}

/// A client's request, until all its pieces are answered.
#[derive(Clone, Debug, Hash)]
pub(super) struct Request {
    pub connection: ConnectionId,
    pub cookie: u64,
    pub submitted_at: Duration,
    pub unanswered_count: usize,
    /// The data of a read of several pieces, by piece.
    parts: Vec<Vec<Segment>>,
    error: Option<IoError>,
}

impl Request {
    pub fn new(connection: ConnectionId, cookie: u64, submitted_at: Duration) -> Self {
        Self {
            connection,
            cookie,
            submitted_at,
            unanswered_count: 0,
            parts: Vec::new(),
            error: None,
        }
    }

    /// Returns the request's result once its last piece is answered. An error waits for the other
    /// pieces too, so that none of them lands after the client has moved on.
    pub fn finish_piece(
        &mut self,
        index: usize,
        result: Result<IoReply, IoError>,
    ) -> Option<Result<IoReply, IoError>> {
        self.unanswered_count -= 1;
        let is_last = self.unanswered_count == 0;
        let result = match result {
            Ok(IoReply::Data(segments)) if !is_last || !self.parts.is_empty() => {
                self.parts.resize(self.parts.len().max(index + 1), Vec::new());
                self.parts[index] = segments;
                let parts = if is_last { std::mem::take(&mut self.parts) } else { Vec::new() };
                Ok(IoReply::Data(parts.into_iter().flatten().collect()))
            }
            Err(error) => Err(*self.error.get_or_insert(error)),
            result => result,
        };
        is_last.then(|| self.error.map_or(result, Err))
    }
}

/// Returns the bytes that `request` covers, if it is not empty and ends within `size_bytes`.
pub(super) fn check_range(request: &IoRequest, size_bytes: u64) -> Option<Range<u64>> {
    let (offset, length) = match request {
        IoRequest::Write { offset, data } => (*offset, data.len() as u64),
        IoRequest::WriteBlocks { first_block, data } => {
            (first_block.checked_mul(BLOCK_BYTES)?, data.bytes.len() as u64)
        }
        IoRequest::Read { offset, length }
        | IoRequest::Zero { offset, length }
        | IoRequest::Changes { offset, length, .. }
        | IoRequest::Extents { offset, length } => (*offset, *length),
    };
    let end = offset.checked_add(length).filter(|end| length > 0 && *end <= size_bytes)?;
    Some(offset..end)
}

/// Splits `bytes` into ranges that touch at most [`MAX_ENTRY_BLOCKS`] blocks each.
pub(super) fn split_read(mut bytes: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    std::iter::from_fn(move || {
        let start = bytes.start;
        bytes.start = bytes.end.min(start - start % BLOCK_BYTES + MAX_PIECE_BYTES);
        (start < bytes.end).then_some(start..bytes.start)
    })
}

/// Splits a write of `data` at `bytes`, or of zeroes if there is no `data`, into patches of partial
/// blocks and runs of whole ones.
pub(super) fn split_write(bytes: Range<u64>, data: Option<Bytes>) -> impl Iterator<Item = Write> {
    let mut next_offset = bytes.start;
    std::iter::from_fn(move || {
        let offset = next_offset;
        let remaining = bytes.end.checked_sub(offset).filter(|remaining| *remaining > 0)?;
        let is_partial = !offset.is_multiple_of(BLOCK_BYTES) || remaining < BLOCK_BYTES;
        let length = match (is_partial, &data) {
            (true, _) => remaining.min(BLOCK_BYTES - offset % BLOCK_BYTES),
            (false, Some(_)) => (remaining - remaining % BLOCK_BYTES).min(MAX_PIECE_BYTES),
            (false, None) => remaining - remaining % BLOCK_BYTES,
        };
        next_offset += length;
        let start = (offset - bytes.start) as usize;
        let slice = data.as_ref().map(|data| data.slice(start..start + length as usize));
        let first_block = offset / BLOCK_BYTES;
        Some(match (is_partial, slice) {
            (true, Some(bytes)) => Write::Patch(Patch::new(offset, bytes)),
            (true, None) => {
                Write::Patch(Patch::new(offset, Bytes::from_static(&ZERO_BLOCK[..length as usize])))
            }
            (false, Some(bytes)) => {
                Write::Blocks(Operation::Write { first_block, data: BlockData::new(bytes) })
            }
            (false, None) => {
                Write::Blocks(Operation::Zero { first_block, block_count: length / BLOCK_BYTES })
            }
        })
    })
}
