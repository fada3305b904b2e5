//! The bytes received from a client, and those queued for it.

use std::{
    collections::VecDeque,
    io::{self, IoSlice, Write},
};

use bytes::{Buf, Bytes, BytesMut};
use serde::{Deserialize, Serialize};

/// Takes 31 writes of 4 KiB in one system call. Pages that no read has reached cost no memory.
pub const INPUT_CAPACITY: usize = 128 << 10;
/// Takes one write of 4 KiB.
const SMALL_INPUT_CAPACITY: usize = 5 << 10;
/// Smaller data is copied, so that many replies leave in one slice and pin no larger buffer.
const MIN_SHARED_BYTES: usize = 32 << 10;
const MAX_WRITE_SLICES: usize = 32;
/// Bounds the time of one system call. A read of 256 KiB fits with its headers.
const MAX_WRITE_BYTES: usize = 288 << 10;

/// Returns `length` zero bytes, or 1 MiB of them if that is less, without allocating.
pub fn get_zeroes(length: u64) -> Bytes {
    static ZEROES: [u8; 1 << 20] = [0; 1 << 20];
    Bytes::from_static(&ZEROES[..length.min(ZEROES.len() as u64) as usize])
}

#[derive(Debug, Default)]
pub struct Input {
    buffer: Vec<u8>,
    consumed_bytes: usize,
    /// Reads little at a time, because further requests would only wait here.
    pub is_throttled: bool,
    /// The payload of a refused option or write that is still to be dropped.
    pub(crate) skip_bytes: u64,
    /// The payload of the current write. Its capacity is its final length.
    pub(crate) payload: Vec<u8>,
    /// Copies of unread payloads, in order, each with the bytes from its start to the end of `buffer`.
    pub(crate) copies: VecDeque<(usize, Bytes)>,
}

impl Input {
    /// Returns a vector with spare capacity. The caller appends received bytes, within that
    /// capacity. The vector grows only if the caller receives without decoding.
    pub fn get_receive_buffer(&mut self) -> &mut Vec<u8> {
        self.copies.clear();
        let missing_bytes = self.payload.capacity() - self.payload.len();
        if missing_bytes >= MIN_SHARED_BYTES && self.get_unread().is_empty() {
            return &mut self.payload;
        }
        self.buffer.drain(..std::mem::take(&mut self.consumed_bytes));
        let capacity = if self.is_throttled { SMALL_INPUT_CAPACITY } else { INPUT_CAPACITY };
        if self.buffer.len() < capacity {
            self.buffer.shrink_to(capacity);
            self.buffer.reserve_exact(capacity - self.buffer.len());
        } else if self.buffer.len() == self.buffer.capacity() {
            self.buffer.reserve_exact(INPUT_CAPACITY);
        }
        &mut self.buffer
    }

    /// Frees the memory that the unread bytes do not need.
    pub fn release_capacity(&mut self) {
        self.buffer.drain(..std::mem::take(&mut self.consumed_bytes));
        self.buffer.shrink_to_fit();
        self.copies = VecDeque::new();
    }

    pub fn get_unread(&self) -> &[u8] {
        &self.buffer[self.consumed_bytes..]
    }

    pub(crate) fn consume(&mut self, length: usize) {
        self.consumed_bytes += length;
    }

    /// Drops unread bytes up to `skip_bytes`, and returns whether none is left to drop.
    pub(crate) fn finish_skip(&mut self) -> bool {
        let length = self.skip_bytes.min(self.get_unread().len() as u64);
        self.consume(length as usize);
        self.skip_bytes -= length;
        self.skip_bytes == 0
    }

    /// Moves unread bytes to the payload, and takes it once it has `length` bytes.
    pub(crate) fn take_payload(&mut self, length: usize) -> Option<Bytes> {
        let unread_bytes = self.get_unread().len();
        while let Some((start, copy)) = self.copies.pop_front_if(|it| it.0 >= unread_bytes) {
            if start == unread_bytes && copy.len() == length && self.payload.is_empty() {
                self.consume(length);
                return Some(copy);
            }
        }
        let missing_bytes = length - self.payload.len();
        self.payload.reserve_exact(missing_bytes);
        let unread = &self.buffer[self.consumed_bytes..];
        let part = &unread[..missing_bytes.min(unread.len())];
        self.payload.extend_from_slice(part);
        self.consumed_bytes += part.len();
        (self.payload.len() == length).then(|| std::mem::take(&mut self.payload).into())
    }
}

#[derive(Debug, Default)]
pub struct Output {
    chunks: VecDeque<Bytes>,
    chunk_bytes: usize,
    /// Follows the chunks.
    pub(crate) tail: BytesMut,
    /// The first bytes of the next reply that [`crate::Session::put_probe`] has already queued.
    pub(crate) probe_bytes: u8,
}

impl Output {
    pub fn has_probe(&self) -> bool {
        self.probe_bytes > 0
    }

    pub fn len(&self) -> usize {
        self.chunk_bytes + self.tail.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Frees the memory of earlier replies, unless some are unsent.
    pub fn release_capacity(&mut self) {
        if self.is_empty() {
            (self.chunks, self.tail) = Default::default();
        }
    }

    /// Calls `writer` once, and returns whether it took all the bytes offered.
    pub fn write_to(&mut self, writer: &mut impl Write) -> io::Result<bool> {
        let mut slices = [IoSlice::new(&[]); MAX_WRITE_SLICES];
        let parts = self.chunks.iter().map(|chunk| &chunk[..]).chain([&self.tail[..]]);
        let (mut slice_count, mut offered_bytes) = (0, 0);
        for (slice, part) in slices.iter_mut().zip(parts) {
            let part = &part[..part.len().min(MAX_WRITE_BYTES - offered_bytes)];
            *slice = IoSlice::new(part);
            slice_count += 1;
            offered_bytes += part.len();
            if offered_bytes == MAX_WRITE_BYTES {
                break;
            }
        }
        let written_bytes = match &slices[..slice_count] {
            [slice] => writer.write(slice)?,
            slices => writer.write_vectored(slices)?,
        };
        self.advance(written_bytes);
        Ok(written_bytes == offered_bytes)
    }

    fn advance(&mut self, mut length: usize) {
        while let Some(chunk) = self.chunks.front_mut() {
            let part_length = length.min(chunk.len());
            chunk.advance(part_length);
            self.chunk_bytes -= part_length;
            length -= part_length;
            if !chunk.is_empty() {
                return;
            }
            self.chunks.pop_front();
        }
        self.tail.advance(length);
        if self.tail.is_empty() && self.tail.try_reclaim(8 * INPUT_CAPACITY) {
            // Return the memory of a burst.
            self.tail = BytesMut::new();
        }
    }

    pub(crate) fn push_data(&mut self, data: Bytes) {
        if data.len() < MIN_SHARED_BYTES {
            self.tail.extend_from_slice(&data);
            return;
        }
        for chunk in [self.tail.split().freeze(), data] {
            if !chunk.is_empty() {
                self.chunk_bytes += chunk.len();
                self.chunks.push_back(chunk);
            }
        }
    }

    pub(crate) fn push_zeroes(&mut self, mut length: u64) {
        while length > 0 {
            let zeroes = get_zeroes(length);
            length -= zeroes.len() as u64;
            self.push_data(zeroes);
        }
    }
}

/// An [`Input`] and an [`Output`] across a planned restart.
#[derive(Debug, Serialize, Deserialize)]
pub struct SavedBuffers {
    unread: Bytes,
    skip_bytes: u64,
    payload: Bytes,
    unsent: Vec<Bytes>,
    #[serde(default)]
    probe_bytes: u8,
}

impl SavedBuffers {
    pub fn new(input: Input, output: Output) -> Self {
        Self {
            unread: Bytes::copy_from_slice(input.get_unread()),
            skip_bytes: input.skip_bytes,
            payload: input.payload.into(),
            probe_bytes: output.probe_bytes,
            unsent: output.chunks.into_iter().chain([output.tail.freeze()]).collect(),
        }
    }

    /// Decode before receiving, which gives an incomplete payload its capacity.
    pub fn restore(self) -> (Input, Output) {
        let (buffer, payload) = (self.unread.to_vec(), self.payload.to_vec());
        let mut output = Output { probe_bytes: self.probe_bytes, ..Output::default() };
        self.unsent.into_iter().for_each(|data| output.push_data(data));
        (Input { buffer, payload, skip_bytes: self.skip_bytes, ..Input::default() }, output)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn released_buffers_keep_only_their_pending_bytes() {
        let mut input = Input::default();
        input.get_receive_buffer().extend_from_slice(&[1; INPUT_CAPACITY]);
        input.consume(INPUT_CAPACITY - 10);
        input.release_capacity();
        assert_eq!((input.get_unread(), input.buffer.capacity()), (&[1; 10][..], 10));
        input.is_throttled = true;
        assert_eq!(input.get_receive_buffer().capacity(), SMALL_INPUT_CAPACITY);

        let mut output = Output::default();
        (0..128).for_each(|_| output.push_zeroes(4096));
        output.release_capacity();
        assert_eq!(output.len(), 128 * 4096);
        for unsent_bytes in [128 * 4096 - MAX_WRITE_BYTES, 0] {
            assert!(output.write_to(&mut io::sink()).unwrap());
            assert_eq!(output.len(), unsent_bytes);
        }
        output.release_capacity();
        assert!(!output.tail.try_reclaim(1));
    }
}
