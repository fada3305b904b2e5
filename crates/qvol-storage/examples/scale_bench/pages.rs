//! The pages of the maps, compressed so that 55 GB of them fit in memory.

use qvol_core::BLOCK_SIZE;

const WORD_COUNT: usize = BLOCK_SIZE / size_of::<u32>();
/// Two runs of a leaf, in words. A page keeps the second differences at this distance that are not zero.
const STRIDE: usize = 12;
const CHUNK_PAGE_COUNT: usize = 256;

type Chunk = Box<[Option<Box<[u32]>>; CHUNK_PAGE_COUNT]>;

#[derive(Default)]
pub struct Pages(Vec<Option<Chunk>>);

impl Pages {
    /// A page that was not kept reads as zeroes.
    pub fn read_page(&self, address: u64, output: &mut [u8]) {
        let chunk = self.0.get(address as usize / CHUNK_PAGE_COUNT).and_then(Option::as_ref);
        match chunk.and_then(|chunk| chunk[address as usize % CHUNK_PAGE_COUNT].as_ref()) {
            Some(words) => expand_page(words, output),
            None => output.fill(0),
        }
    }

    pub fn write_page(&mut self, address: u64, page: Option<&[u8]>) {
        let index = address as usize / CHUNK_PAGE_COUNT;
        self.0.resize_with(self.0.len().max(index + 1), || None);
        if page.is_some() || self.0[index].is_some() {
            let chunk = self.0[index].get_or_insert_with(|| Box::new([const { None }; _]));
            chunk[address as usize % CHUNK_PAGE_COUNT] = page.map(compress_page);
        }
    }
}

fn predict_word(words: &[u32], index: usize) -> u32 {
    words[index + STRIDE].wrapping_mul(2).wrapping_sub(words[index])
}

fn compress_page(page: &[u8]) -> Box<[u32]> {
    let mut words = [0; WORD_COUNT + 2 * STRIDE];
    for (word, bytes) in words[2 * STRIDE..].iter_mut().zip(page.as_chunks().0) {
        *word = u32::from_le_bytes(*bytes);
    }
    let errors: [u32; WORD_COUNT] =
        std::array::from_fn(|it| words[it + 2 * STRIDE].wrapping_sub(predict_word(&words, it)));
    let (mut output, mut end) = (Vec::new(), 0);
    while let Some(skipped_count) = errors[end..].iter().position(|word| *word != 0) {
        let start = end + skipped_count;
        end = start + errors[start..].iter().take_while(|word| **word != 0).count();
        output.push((start << 16 | end) as u32);
        output.extend_from_slice(&errors[start..end]);
    }
    output.as_slice().into()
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
