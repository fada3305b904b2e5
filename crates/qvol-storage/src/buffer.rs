//! Memory aligned for direct I/O.

use std::{
    alloc::{self, Layout},
    collections::VecDeque,
    fmt,
    ops::{Deref, DerefMut},
    ptr::{self, NonNull},
    slice,
    sync::Arc,
};

use bytes::Bytes;
use qvol_core::BLOCK_SIZE;
use rustix::mm;

pub const HUGE_PAGE_BYTES: usize = 2 << 20;

/// One zero-initialized allocation. Large ones are mapped: huge pages make direct I/O cheaper to
/// set up, and unmapping returns the memory to the system, which the heap does not guarantee.
struct Allocation {
    pointer: NonNull<u8>,
    layout: Layout,
}

// SAFETY: The allocation is plain memory, and `Buffer` gives each byte of it a single owner.
unsafe impl Send for Allocation {}
// SAFETY: As above.
unsafe impl Sync for Allocation {}

impl Allocation {
    fn new(length: usize) -> Self {
        let layout = Layout::from_size_align(length.max(BLOCK_SIZE), BLOCK_SIZE)
            .expect("buffer lengths are far below isize::MAX");
        let pointer = if length < HUGE_PAGE_BYTES {
            // SAFETY: The layout's size is not zero.
            unsafe { alloc::alloc_zeroed(layout) }
        } else {
            let protection = mm::ProtFlags::READ | mm::ProtFlags::WRITE;
            // SAFETY: The mapping is new, so neither call affects memory in use.
            unsafe {
                mm::mmap_anonymous(ptr::null_mut(), length, protection, mm::MapFlags::PRIVATE)
                    .inspect(|&pointer| _ = mm::madvise(pointer, length, mm::Advice::LinuxHugepage))
                    .map_or(ptr::null_mut(), <*mut _>::cast)
            }
        };
        let pointer = NonNull::new(pointer).unwrap_or_else(|| alloc::handle_alloc_error(layout));
        Self { pointer, layout }
    }
}

impl Drop for Allocation {
    fn drop(&mut self) {
        if self.layout.size() < HUGE_PAGE_BYTES {
            // SAFETY: `new` allocated the pointer with this layout, and no buffer refers to it.
            unsafe { alloc::dealloc(self.pointer.as_ptr(), self.layout) }
        } else {
            // SAFETY: `new` mapped exactly this range, and no buffer refers to it.
            _ = unsafe { mm::munmap(self.pointer.as_ptr().cast(), self.layout.size()) };
        }
    }
}

/// Exclusively owned bytes at an address that is a multiple of 4 KiB.
pub struct Buffer {
    allocation: Arc<Allocation>,
    offset: usize,
    length: usize,
}

impl Buffer {
    /// Allocates `length` zero bytes.
    pub fn new(length: usize) -> Self {
        Self { allocation: Arc::new(Allocation::new(length)), offset: 0, length }
    }

    /// Removes and returns the first `length` bytes, a multiple of 4 KiB.
    pub fn split_to(&mut self, length: usize) -> Self {
        assert!(length <= self.length && length.is_multiple_of(BLOCK_SIZE));
        let front = Self { allocation: self.allocation.clone(), offset: self.offset, length };
        self.offset += length;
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
        unsafe {
            slice::from_raw_parts(self.allocation.pointer.add(self.offset).as_ptr(), self.length)
        }
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: As in `deref`.
        unsafe {
            let start = self.allocation.pointer.add(self.offset);
            slice::from_raw_parts_mut(start.as_ptr(), self.length)
        }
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

/// Carves buffers out of chunks, and reuses a chunk once all of its buffers are dropped.
/// It suits buffers that are dropped in roughly the order of their allocation.
pub struct Arena {
    chunk_bytes: usize,
    remainder: Option<Buffer>,
    chunks: VecDeque<Arc<Allocation>>,
}

impl Arena {
    pub fn new(chunk_bytes: usize) -> Self {
        Self { chunk_bytes, remainder: None, chunks: VecDeque::new() }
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

    /// Returns each chunk to the system as soon as its buffers are dropped.
    pub fn release(&mut self) {
        *self = Self::new(self.chunk_bytes);
    }

    fn take_chunk(&mut self) -> Buffer {
        let free_index = self.chunks.iter_mut().position(|chunk| Arc::get_mut(chunk).is_some());
        let allocation = free_index
            .and_then(|index| self.chunks.remove(index))
            .unwrap_or_else(|| Arc::new(Allocation::new(self.chunk_bytes)));
        self.chunks.push_back(allocation.clone());
        Buffer { allocation, offset: 0, length: self.chunk_bytes }
    }
}
