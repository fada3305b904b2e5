//! Fills a buffer that the CPU does not read soon, past the CPU's caches.
//!
//! An ordinary store first fetches its cache line, which doubles the time of a batch's copy. See
//! `journal/wal-stamps.md`.

#[cfg(target_arch = "x86_64")]
use std::arch::x86_64::{_mm_loadu_si128, _mm_sfence, _mm_stream_si128};

type Word = [u8; 16];

pub struct StreamingWriter<'a> {
    /// Each is aligned to its size.
    remainder: &'a mut [Word],
}

impl<'a> StreamingWriter<'a> {
    pub fn new(buffer: &'a mut [u8]) -> Self {
        assert!(buffer.as_ptr().addr().is_multiple_of(size_of::<Word>()), "buffer is unaligned");
        Self { remainder: buffer.as_chunks_mut().0 }
    }

    pub fn get_remaining_length(&self) -> usize {
        size_of_val(self.remainder)
    }

    /// Appends `bytes`, whose length is a multiple of 16.
    #[inline(always)]
    pub fn write(&mut self, bytes: &[u8]) {
        let (words, _) = bytes.as_chunks();
        let outputs = self.remainder.split_off_mut(..words.len()).expect("the buffer has room");
        for (output, word) in outputs.iter_mut().zip::<&[Word]>(words) {
            #[cfg(target_arch = "x86_64")]
            // SAFETY: Both refer to 16 bytes, and `output` is aligned. Nothing accesses it again
            // before the fence in `drop`.
            unsafe {
                _mm_stream_si128(output.as_mut_ptr().cast(), _mm_loadu_si128(word.as_ptr().cast()));
            }
            #[cfg(not(target_arch = "x86_64"))]
            output.copy_from_slice(word);
        }
    }
}

#[cfg(target_arch = "x86_64")]
impl Drop for StreamingWriter<'_> {
    fn drop(&mut self) {
        // SAFETY: Every x86-64 processor has this instruction.
        unsafe { _mm_sfence() }
    }
}
