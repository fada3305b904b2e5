//! Encoding of the replies of the transmission phase.

use bytes::{BufMut, Bytes};

use crate::{Output, RequestHeader, Session, contexts::get_bitmap_context_id, wire::*};

/// The most extents in one block status reply. The client asks again for the rest.
pub const MAX_EXTENT_COUNT: usize = 8192;
/// QEMU drops the connection on an error chunk of over 1,000 bytes.
const MAX_MESSAGE_BYTES: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Errno {
    Permission = 1,
    Io = 5,
    Invalid = 22,
    NoSpace = 28,
    NotSupported = 95,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReadSegment {
    Data(Bytes),
    /// This many zero bytes.
    Hole(u64),
}

impl ReadSegment {
    fn get_length(&self) -> u64 {
        match self {
            Self::Data(data) => data.len() as u64,
            Self::Hole(length) => *length,
        }
    }

    fn push_to(self, output: &mut Output) {
        match self {
            Self::Data(data) => output.push_data(data),
            Self::Hole(length) => output.push_zeroes(length),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub length: u64,
    /// Unallocated, and reads as zeroes.
    pub is_hole: bool,
}

impl Session {
    /// Answers any request but a read or a block status.
    pub fn put_success(&self, request: &RequestHeader, output: &mut Output) {
        if output.probe_bytes > 0 && self.has_structured_replies {
            return put_chunk_header(request, REPLY_TYPE_NONE, true, 0, output);
        }
        put_simple_header(request, 0, output);
    }

    /// Queues one more byte of the next reply's magic number, unless none is left. NBD has no other
    /// data that a server may send unasked, and only data makes a proxy notice that its client is gone.
    pub fn put_probe(&self, output: &mut Output) {
        let magic =
            if self.has_structured_replies { STRUCTURED_REPLY_MAGIC } else { SIMPLE_REPLY_MAGIC };
        if let Some(&byte) = magic.to_be_bytes().get(usize::from(output.probe_bytes)) {
            output.tail.put_u8(byte);
            output.probe_bytes += 1;
        }
    }

    pub fn put_error(
        &self,
        request: &RequestHeader,
        errno: Errno,
        text: &str,
        output: &mut Output,
    ) {
        if !self.has_structured_replies {
            return put_simple_header(request, errno as u32, output);
        }
        let text = &text[..text.floor_char_boundary(MAX_MESSAGE_BYTES)];
        put_chunk_header(request, REPLY_TYPE_ERROR, true, 6 + text.len() as u64, output);
        output.tail.put_u32(errno as u32);
        output.tail.put_u16(text.len() as u16);
        output.tail.put_slice(text.as_bytes());
    }

    /// `segments` cover the range of `request` exactly, in order.
    pub fn put_data(
        &self,
        request: &RequestHeader,
        segments: impl IntoIterator<Item = ReadSegment>,
        output: &mut Output,
    ) {
        let segments = segments.into_iter().filter(|segment| segment.get_length() > 0);
        if !self.has_structured_replies {
            put_simple_header(request, 0, output);
        } else if request.flags & CMD_FLAG_DF != 0 {
            put_data_header(request, request.offset, request.length.into(), output);
        } else {
            return put_sparse_data(request, segments, output);
        }
        segments.for_each(|segment| segment.push_to(output));
    }

    /// `extents` cover a non-empty prefix of the range of `request`, in order.
    pub fn put_extents(
        &self,
        request: &RequestHeader,
        extents: impl IntoIterator<Item = Extent>,
        output: &mut Output,
    ) {
        let extents = (extents.into_iter()).map(|extent| {
            (extent.length, if extent.is_hole { STATE_HOLE | STATE_ZERO } else { 0 })
        });
        let is_last = self.bitmap_keys.is_empty();
        put_status_chunk(request, ALLOCATION_CONTEXT_ID, is_last, extents, output);
    }

    /// As [`Session::put_extents`], for the dirty bitmap at `context_index` of
    /// [`Session::list_contexts`]. Each extent is a length, and whether it is dirty.
    pub fn put_dirty_extents(
        &self,
        request: &RequestHeader,
        context_index: usize,
        extents: impl IntoIterator<Item = (u64, bool)>,
        output: &mut Output,
    ) {
        let index = context_index - usize::from(self.has_allocation_context);
        let extents = (extents.into_iter())
            .map(|(length, is_dirty)| (length, if is_dirty { STATE_DIRTY } else { 0 }));
        let is_last = index + 1 == self.bitmap_keys.len();
        put_status_chunk(request, get_bitmap_context_id(index), is_last, extents, output);
    }
}

/// Each extent is a length and its flags.
fn put_status_chunk(
    request: &RequestHeader,
    context_id: u32,
    is_last: bool,
    extents: impl Iterator<Item = (u64, u32)>,
    output: &mut Output,
) {
    let max_count = if request.flags & CMD_FLAG_REQ_ONE != 0 { 1 } else { MAX_EXTENT_COUNT };
    let mut merged: Vec<(u64, u32)> = Vec::new();
    for (length, flags) in extents.filter(|(length, _)| *length > 0) {
        let is_full = merged.len() == max_count;
        match merged.last_mut() {
            Some((last_length, last_flags)) if *last_flags == flags => *last_length += length,
            _ if is_full => break,
            _ => merged.push((length, flags)),
        }
    }
    put_chunk_header(
        request,
        REPLY_TYPE_BLOCK_STATUS,
        is_last,
        4 + 8 * merged.len() as u64,
        output,
    );
    output.tail.put_u32(context_id);
    for (length, flags) in merged {
        output.tail.put_u32(length as u32);
        output.tail.put_u32(flags);
    }
}

/// Sends one chunk for each run of data or of holes, because clients pay system calls per chunk.
fn put_sparse_data(
    request: &RequestHeader,
    segments: impl Iterator<Item = ReadSegment>,
    output: &mut Output,
) {
    let is_hole = |segment: &ReadSegment| matches!(segment, ReadSegment::Hole(_));
    let mut segments = segments.peekable();
    let mut offset = request.offset;
    while let Some(first) = segments.next() {
        let rest: Vec<_> =
            std::iter::from_fn(|| segments.next_if(|next| is_hole(next) == is_hole(&first)))
                .collect();
        let length = first.get_length() + rest.iter().map(ReadSegment::get_length).sum::<u64>();
        if is_hole(&first) {
            let is_last = segments.peek().is_none();
            put_chunk_header(request, REPLY_TYPE_OFFSET_HOLE, is_last, 12, output);
            output.tail.put_u64(offset);
            output.tail.put_u32(length as u32);
        } else {
            put_data_header(request, offset, length, output);
            [first].into_iter().chain(rest).for_each(|segment| segment.push_to(output));
        }
        offset += length;
    }
}

fn put_data_header(request: &RequestHeader, offset: u64, length: u64, output: &mut Output) {
    let is_last = offset + length == request.offset + u64::from(request.length);
    put_chunk_header(request, REPLY_TYPE_OFFSET_DATA, is_last, 8 + length, output);
    output.tail.put_u64(offset);
}

fn put_magic(magic: u32, output: &mut Output) {
    match std::mem::take(&mut output.probe_bytes) {
        0 => output.tail.put_u32(magic),
        sent_bytes => output.tail.extend(magic.to_be_bytes().into_iter().skip(sent_bytes.into())),
    }
}

fn put_simple_header(request: &RequestHeader, errno: u32, output: &mut Output) {
    put_magic(SIMPLE_REPLY_MAGIC, output);
    output.tail.put_u32(errno);
    output.tail.put_u64(request.cookie);
}

fn put_chunk_header(
    request: &RequestHeader,
    reply_type: u16,
    is_last: bool,
    length: u64,
    output: &mut Output,
) {
    put_magic(STRUCTURED_REPLY_MAGIC, output);
    output.tail.put_u16(if is_last { REPLY_FLAG_DONE } else { 0 });
    output.tail.put_u16(reply_type);
    output.tail.put_u64(request.cookie);
    output.tail.put_u32(length as u32);
}
