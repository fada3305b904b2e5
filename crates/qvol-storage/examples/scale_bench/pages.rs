//! The pages of the maps, compressed so that 55 GB of them fit in memory.

use std::{mem, num::NonZeroU32};

use qvol_core::BLOCK_SIZE;

const WORD_COUNT: usize = BLOCK_SIZE / size_of::<u32>();
/// Two runs of a leaf, in words. A page keeps the second differences at this distance that are not zero.
const STRIDE: usize = 12;
const CHUNK_PAGE_COUNT: usize = 256;

/// The length of a compressed page in words, and its index among the pages of that length.
type Handle = (NonZeroU32, u32);
type Chunk = Box<[Option<Handle>; CHUNK_PAGE_COUNT]>;

/// The compressed pages of one length.
#[derive(Default)]
struct SizeClass {
    words: Vec<u32>,
    free_indexes: Vec<u32>,
}

/// It allocates nothing for a single page, which would fragment the heap that the engine uses.
#[derive(Default)]
pub struct Pages {
    chunks: Vec<Option<Chunk>>,
    /// By length.
    classes: Vec<SizeClass>,
    compressed: Vec<u32>,
}

impl Pages {
    /// A page that was not kept reads as zeroes.
    pub fn read_page(&self, address: u64, output: &mut [u8]) {
        let chunk = self.chunks.get(address as usize / CHUNK_PAGE_COUNT).and_then(Option::as_ref);
        let Some((length, index)) = chunk.and_then(|it| it[address as usize % CHUNK_PAGE_COUNT])
        else {
            return output.fill(0);
        };
        let length = length.get() as usize;
        expand_page(&self.classes[length].words[index as usize * length..][..length], output);
    }

    pub fn write_page(&mut self, address: u64, page: Option<&[u8]>) {
        let (index, handle) =
            (address as usize / CHUNK_PAGE_COUNT, page.map(|it| self.store_page(it)));
        self.chunks.resize_with(self.chunks.len().max(index + 1), || None);
        if handle.is_some() || self.chunks[index].is_some() {
            let chunk = self.chunks[index].get_or_insert_with(|| Box::new([None; _]));
            if let Some((length, index)) =
                mem::replace(&mut chunk[address as usize % CHUNK_PAGE_COUNT], handle)
            {
                self.classes[length.get() as usize].free_indexes.push(index);
            }
        }
    }

    fn store_page(&mut self, page: &[u8]) -> Handle {
        compress_page(page, &mut self.compressed);
        let length = self.compressed.len();
        self.classes.resize_with(self.classes.len().max(length + 1), SizeClass::default);
        let SizeClass { words, free_indexes } = &mut self.classes[length];
        let index = free_indexes.pop().map_or(words.len() / length, |index| index as usize);
        words.resize(words.len().max((index + 1) * length), 0);
        words[index * length..][..length].copy_from_slice(&self.compressed);
        (NonZeroU32::new(length as u32).expect("a page has a header"), index as u32)
    }
}

fn predict_word(words: &[u32], index: usize) -> u32 {
    words[index + STRIDE].wrapping_mul(2).wrapping_sub(words[index])
}

fn compress_page(page: &[u8], output: &mut Vec<u32>) {
    let mut words = [0; WORD_COUNT + 2 * STRIDE];
    for (word, bytes) in words[2 * STRIDE..].iter_mut().zip(page.as_chunks().0) {
        *word = u32::from_le_bytes(*bytes);
    }
    let errors: [u32; WORD_COUNT] =
        std::array::from_fn(|it| words[it + 2 * STRIDE].wrapping_sub(predict_word(&words, it)));
    output.clear();
    let mut end = 0;
    while let Some(skipped_count) = errors[end..].iter().position(|word| *word != 0) {
        let start = end + skipped_count;
        end = start + errors[start..].iter().take_while(|word| **word != 0).count();
        output.push((start << 16 | end) as u32);
        output.extend_from_slice(&errors[start..end]);
    }
}

fn expand_page(mut input: &[u32], page: &mut [u8]) {
    let mut words = [0; WORD_COUNT + 2 * STRIDE];
    while let [header, rest @ ..] = input {
        let indexes = (header >> 16) as usize..(header & 0xffff) as usize;
        let errors;
        (errors, input) = rest.split_at(indexes.len());
        words[2 * STRIDE..][indexes].copy_from_slice(errors);
    }
    for (index, bytes) in page.as_chunks_mut().0.iter_mut().enumerate() {
        let word = words[index + 2 * STRIDE].wrapping_add(predict_word(&words, index));
        (words[index + 2 * STRIDE], *bytes) = (word, word.to_le_bytes());
    }
}
