//! Memory aligned for direct I/O.

use std::{
    alloc::{self, Layout},
    collections::VecDeque,
    ffi::c_void,
    fmt, mem,
    ops::{Deref, DerefMut},
    ptr::{self, NonNull},
    slice,
    sync::Arc,
    thread::{self, JoinHandle},
};

use bytes::Bytes;
use qvol_core::BLOCK_SIZE;
use rustix::mm::{self, MapFlags, ProtFlags};

use crate::streaming::StreamingWriter;

pub const HUGE_PAGE_BYTES: usize = 2 << 20;
/// An arena that grows keeps up to this many chunks prefaulted, or being prefaulted.
const MAX_SPARE_COUNT: usize = 4;
const PREFAULT_STACK_BYTES: usize = 64 << 10;

/// One zero-initialized allocation. Large ones are mapped: huge pages make direct I/O cheaper to
/// set up, and unmapping returns the memory to the system, which the heap does not guarantee.
struct Allocation {
    pointer: NonNull<u8>,
    layout: Layout,
    /// The start of the mapping that contains the allocation. Null if it is on the heap.
    mapping: *mut c_void,
}

// SAFETY: The allocation is plain memory, and `Buffer` gives each byte of it a single owner.
unsafe impl Send for Allocation {}
// SAFETY: As above.
unsafe impl Sync for Allocation {}

impl Allocation {
    /// Leaves room to align the allocation to a huge page, with unused pages on both sides. Those
    /// keep the kernel from merging two mappings, which would wait for a page fault in either.
    const PADDING_BYTES: usize = HUGE_PAGE_BYTES + BLOCK_SIZE;

    fn new(length: usize) -> Self {
        let layout = Layout::from_size_align(length.max(BLOCK_SIZE), BLOCK_SIZE)
            .expect("buffer lengths are far below isize::MAX");
        let (pointer, mapping) = if length < HUGE_PAGE_BYTES {
            // SAFETY: The layout's size is not zero.
            (unsafe { alloc::alloc_zeroed(layout) }, ptr::null_mut())
        } else {
            Self::map_huge_pages(length).unwrap_or_else(|_| alloc::handle_alloc_error(layout))
        };
        let pointer = NonNull::new(pointer).unwrap_or_else(|| alloc::handle_alloc_error(layout));
        Self { pointer, layout, mapping }
    }

    /// Returns the address of `length` mapped bytes, and that of their mapping.
    fn map_huge_pages(length: usize) -> rustix::io::Result<(*mut u8, *mut c_void)> {
        let (protection, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE);
        // SAFETY: The mapping is new, so neither call affects memory in use.
        unsafe {
            let mapping = mm::mmap_anonymous(
                ptr::null_mut(),
                length + Self::PADDING_BYTES,
                protection,
                flags,
            )?;
            let start = mapping.map_addr(|address| (address + 1).next_multiple_of(HUGE_PAGE_BYTES));
            _ = mm::madvise(start, length, mm::Advice::LinuxHugepage);
            Ok((start.cast(), mapping))
        }
    }

    /// Also takes all page faults. `MADV_POPULATE_WRITE` would block other threads' `mmap` meanwhile.
    fn new_prefaulted(length: usize) -> Self {
        let allocation = Self::new(length);
        for offset in (0..length).step_by(BLOCK_SIZE) {
            // SAFETY: `offset` is inside the allocation, to which nothing else refers yet.
            unsafe { allocation.pointer.add(offset).write_volatile(0) }
        }
        allocation
    }
}

impl Drop for Allocation {
    fn drop(&mut self) {
        if self.mapping.is_null() {
            // SAFETY: `new` allocated the pointer with this layout, and no buffer refers to it.
            unsafe { alloc::dealloc(self.pointer.as_ptr(), self.layout) }
        } else {
            // SAFETY: `new` mapped exactly this range, and no buffer refers to it.
            _ = unsafe { mm::munmap(self.mapping, self.layout.size() + Self::PADDING_BYTES) };
        }
    }
}

/// Exclusively owned bytes at an address that is a multiple of 4 KiB.
pub struct Buffer {
    /// Owns the memory at `start`.
    allocation: Arc<Allocation>,
    start: NonNull<u8>,
    length: usize,
}

// SAFETY: `start` points into `allocation`, at bytes that no other buffer refers to.
unsafe impl Send for Buffer {}
// SAFETY: As above.
unsafe impl Sync for Buffer {}

impl Buffer {
    /// Allocates `length` zero bytes.
    pub fn new(length: usize) -> Self {
        Self::from_allocation(Arc::new(Allocation::new(length)), length)
    }

    /// No other buffer may refer to `allocation`.
    fn from_allocation(allocation: Arc<Allocation>, length: usize) -> Self {
        Self { start: allocation.pointer, allocation, length }
    }

    /// Removes and returns the first `length` bytes, a multiple of 4 KiB.
    pub fn split_to(&mut self, length: usize) -> Self {
        assert!(length <= self.length && length.is_multiple_of(BLOCK_SIZE));
        let front = Self { allocation: self.allocation.clone(), start: self.start, length };
        // SAFETY: `length` is at most the buffer's length.
        self.start = unsafe { self.start.add(length) };
        self.length -= length;
        front
    }

    pub fn freeze(self) -> Bytes {
        Bytes::from_owner(self)
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: The range is initialized, lies in the allocation and overlaps no other buffer.
        unsafe { slice::from_raw_parts(self.start.as_ptr(), self.length) }
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: As in `deref`.
        unsafe { slice::from_raw_parts_mut(self.start.as_ptr(), self.length) }
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl fmt::Debug for Buffer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Buffer({} bytes)", self.length)
    }
}

pub fn get_chunk_bytes(wal_bytes: u64) -> usize {
    (wal_bytes as usize / 32).next_power_of_two().min(HUGE_PAGE_BYTES)
}

/// Carves buffers out of chunks, and reuses a chunk once all of its buffers are dropped.
/// It suits buffers that are dropped in roughly the order of their allocation.
///
/// In a virtual machine the first access to a huge page can take 10 ms, so an arena that grows has
/// threads prefault its next chunks. See `journal/read-path.md`.
pub struct Arena {
    chunk_bytes: usize,
    remainder: Option<Buffer>,
    chunks: VecDeque<Arc<Allocation>>,
    spares: VecDeque<JoinHandle<Allocation>>,
    /// The most chunks that were in use when one was taken, since the last [`Self::trim`].
    peak_chunk_count: usize,
}

impl Arena {
    pub fn new(chunk_bytes: usize) -> Self {
        Self {
            chunk_bytes,
            remainder: None,
            chunks: VecDeque::new(),
            spares: VecDeque::new(),
            peak_chunk_count: 0,
        }
    }

    /// Returns an arena whose chunks suit a WAL of `wal_bytes`.
    pub fn for_wal(wal_bytes: u64) -> Self {
        Self::new(get_chunk_bytes(wal_bytes))
    }

    /// Returns `length` bytes, a multiple of 4 KiB, with arbitrary content.
    pub fn allocate(&mut self, length: usize) -> Buffer {
        if length > self.chunk_bytes {
            return Buffer::new(length);
        }
        let mut remainder = match self.remainder.take().filter(|buffer| buffer.length >= length) {
            Some(remainder) => remainder,
            None => self.take_chunk(),
        };
        let buffer = remainder.split_to(length);
        self.remainder = Some(remainder);
        buffer
    }

    pub fn copy(&mut self, bytes: &[u8]) -> Buffer {
        let mut buffer = self.allocate(bytes.len());
        buffer.copy_from_slice(bytes);
        buffer
    }

    /// As [`Self::copy`], for bytes that stay unread for long, or that only the device reads.
    pub fn copy_uncached(&mut self, bytes: &[u8]) -> Buffer {
        let mut buffer = self.allocate(bytes.len());
        StreamingWriter::new(&mut buffer).write(bytes);
        buffer
    }

    /// Whether allocating a block might have to wait for a chunk that is being prefaulted.
    pub fn is_prefaulting(&self) -> bool {
        self.remainder.as_ref().is_none_or(|remainder| remainder.is_empty())
            && self.spares.front().is_some_and(|spare| !spare.is_finished())
    }

    /// Returns the size of all chunks, whether they are in use or not.
    pub fn get_size_bytes(&self) -> usize {
        (self.chunks.len() + self.spares.len()) * self.chunk_bytes
    }

    /// Frees the unused chunks beyond the most that were in use at once since the last call.
    pub fn trim(&mut self) {
        let peak_count = mem::take(&mut self.peak_chunk_count);
        if peak_count < self.chunks.len() {
            self.spares.clear();
        }
        self.free_unused_chunks(self.chunks.len().saturating_sub(peak_count) * self.chunk_bytes);
    }

    /// Frees up to `max_bytes` in chunks that hold no buffer, and returns how much that was.
    pub fn free_unused_chunks(&mut self, max_bytes: usize) -> usize {
        let mut freed_bytes = 0;
        self.chunks.retain(|chunk| {
            let is_freed =
                freed_bytes + self.chunk_bytes <= max_bytes && Arc::strong_count(chunk) == 1;
            freed_bytes += usize::from(is_freed) * self.chunk_bytes;
            !is_freed
        });
        freed_bytes
    }

    /// Also abandons the rest of the current chunk.
    pub fn release_unused_chunks(&mut self) {
        (self.remainder, self.peak_chunk_count) = (None, 0);
        self.trim();
    }

    /// Returns each chunk to the system as soon as its buffers are dropped.
    pub fn release(&mut self) {
        *self = Self::new(self.chunk_bytes);
    }

    fn take_chunk(&mut self) -> Buffer {
        // The chunk that is taken counts as used.
        let (mut free_index, mut used_count) = (None, 1);
        for (index, chunk) in self.chunks.iter_mut().enumerate() {
            if free_index.is_none() && Arc::get_mut(chunk).is_some() {
                free_index = Some(index);
            } else {
                used_count += usize::from(Arc::strong_count(chunk) > 1);
            }
        }
        let allocation = free_index
            .and_then(|index| self.chunks.remove(index))
            .unwrap_or_else(|| Arc::new(self.create_chunk()));
        self.chunks.push_back(allocation.clone());
        self.peak_chunk_count = self.peak_chunk_count.max(used_count);
        Buffer::from_allocation(allocation, self.chunk_bytes)
    }

    fn create_chunk(&mut self) -> Allocation {
        let (spare, length) = (self.spares.pop_front(), self.chunk_bytes);
        // The two chunks that a scrub needs get no spare.
        let spare_count = self.chunks.len().saturating_sub(1).min(MAX_SPARE_COUNT);
        while length >= HUGE_PAGE_BYTES
            && self.spares.len() < spare_count
            && let Ok(thread) = thread::Builder::new()
                .name("qvol-prefault".into())
                .stack_size(PREFAULT_STACK_BYTES)
                .spawn(move || Allocation::new_prefaulted(length))
        {
            self.spares.push_back(thread);
        }
        spare.and_then(|thread| thread.join().ok()).unwrap_or_else(|| Allocation::new(length))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefaulted_chunks_are_aligned_and_distinct() {
        let mut arena = Arena::new(HUGE_PAGE_BYTES);
        let buffers: Vec<_> =
            (1..=8).map(|value| arena.copy(&vec![value; HUGE_PAGE_BYTES])).collect();
        assert_eq!(arena.get_size_bytes(), (8 + MAX_SPARE_COUNT) * HUGE_PAGE_BYTES);
        for (buffer, value) in buffers.iter().zip(1..) {
            assert!(buffer.as_ptr().addr().is_multiple_of(HUGE_PAGE_BYTES));
            assert!(buffer.iter().all(|byte| *byte == value));
        }
    }

    #[test]
    fn trimming_keeps_as_many_chunks_as_were_recently_in_use_at_once() {
        let mut arena = Arena::new(BLOCK_SIZE);
        let mut burst: Vec<_> = (0..100).map(|_| arena.allocate(BLOCK_SIZE)).collect();
        burst.truncate(3);
        arena.trim();
        assert_eq!(arena.get_size_bytes(), 100 * BLOCK_SIZE);
        for _ in 0..200 {
            drop(Vec::from_iter((0..5).map(|_| arena.allocate(BLOCK_SIZE))));
        }
        arena.trim();
        assert_eq!(arena.get_size_bytes(), (3 + 5) * BLOCK_SIZE);
    }
}
