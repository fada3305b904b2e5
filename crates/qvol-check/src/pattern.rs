//! Incompressible data that identifies the write, the volume and the offset that it belongs to.

use std::sync::LazyLock;

use crc_fast::crc32_iscsi;

const SECTOR_SIZE: usize = 512;
const INCREMENT: u64 = 0x9e37_79b9_7f4a_7c15;

/// The SplitMix64 finalizer.
pub(crate) fn mix_bits(mut word: u64) -> u64 {
    word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}

/// Depending on `value`, ends `sector` with its own CRC32C. Then blocks of such sectors have a zero
/// block's CRC32C if `value % 3` is 0, and share another if it is 1.
pub fn add_crc_trailer(sector: &mut [u8; SECTOR_SIZE], value: u64) {
    static ZERO_CRC: LazyLock<u32> = LazyLock::new(|| crc32_iscsi(&[0; SECTOR_SIZE - 4]));
    if let residue @ (0 | 1) = (value % 3) as u32 {
        let (body, trailer) = sector.split_at_mut(SECTOR_SIZE - 4);
        trailer.copy_from_slice(&(crc32_iscsi(body) ^ *ZERO_CRC ^ residue).to_le_bytes());
    }
}

/// The data of one volume in one run.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Pattern {
    key: u64,
}

impl Pattern {
    pub fn new(run_id: u64, volume: usize) -> Self {
        Self { key: mix_bits(run_id ^ mix_bits(volume as u64 + 1)) }
    }

    /// The first word is the masked `value`. The others are pseudorandom.
    fn generate_words(self, offset: u64, value: u64) -> impl FnMut() -> [u8; 8] {
        let mask = mix_bits(self.key ^ offset);
        let (mut word, mut state) = (mask ^ value, mask ^ mix_bits(value));
        move || {
            state = state.wrapping_add(INCREMENT);
            let next = (state ^ (state >> 32)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            std::mem::replace(&mut word, next).to_le_bytes()
        }
    }

    pub fn fill(self, offset: u64, value: u64, data: &mut [u8]) {
        let mut next_word = self.generate_words(offset, value);
        let (words, rest) = data.as_chunks_mut();
        words.iter_mut().for_each(|word| *word = next_word());
        rest.copy_from_slice(&next_word()[..rest.len()]);
    }

    /// The value that `data` was filled with, or `None` if it is torn or foreign. Of data shorter
    /// than 8 bytes, only that many low bytes of the value are known; the others are 0.
    pub fn decode(self, offset: u64, data: &[u8]) -> Option<u64> {
        let value = self.read_value(offset, data);
        let mut next_word = self.generate_words(offset, value);
        let (words, rest) = data.as_chunks();
        let is_intact =
            words.iter().all(|word| *word == next_word()) && *rest == next_word()[..rest.len()];
        is_intact.then_some(value)
    }

    /// As [`Self::fill`], with data that checksums can confuse: CRC32Cs collide, and the value 0
    /// gives zeroes at a quarter of the offsets.
    pub fn fill_colliding(self, offset: u64, value: u64, data: &mut [u8]) {
        if value == 0 && mix_bits(offset).is_multiple_of(4) {
            return data.fill(0);
        }
        self.fill(offset, value, data);
        data.as_chunks_mut().0.iter_mut().for_each(|sector| add_crc_trailer(sector, value));
    }

    /// As [`Self::decode`], for the data of [`Self::fill_colliding`].
    pub fn decode_colliding(self, offset: u64, data: &[u8]) -> Option<u64> {
        let mut expected = vec![0; data.len()];
        [self.read_value(offset, data), 0].into_iter().find(|value| {
            self.fill_colliding(offset, *value, &mut expected);
            expected == data
        })
    }

    fn read_value(self, offset: u64, data: &[u8]) -> u64 {
        let mask = mix_bits(self.key ^ offset);
        let mut header = mask.to_le_bytes();
        let header_length = data.len().min(8);
        header[..header_length].copy_from_slice(&data[..header_length]);
        u64::from_le_bytes(header) ^ mask
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn colliding_blocks_share_their_crc_and_decode_to_their_values() {
        let pattern = Pattern::new(1, 0);
        let checksums = [0, 3, 6, 1, 4, 2].map(|value| {
            let mut block = [1; 4096];
            pattern.fill_colliding(0, value, &mut block);
            assert_eq!(pattern.decode_colliding(0, &block), Some(value));
            assert_eq!(block == [0; 4096], value == 0);
            crc32_iscsi(&block)
        });
        assert!(checksums.chunk_by(|left, right| left == right).map(<[_]>::len).eq([3, 2, 1]));
    }

    #[test]
    fn decodes_only_intact_data_of_the_same_volume_and_offset() {
        let pattern = Pattern::new(1, 0);
        let mut data = [0; 515];
        pattern.fill(4096, 77, &mut data);
        assert_eq!(pattern.decode(4096, &data), Some(77));
        assert_eq!(pattern.decode(4096, &data[..3]), Some(77));
        assert_eq!(pattern.decode(0, &data), None);
        assert_eq!(Pattern::new(1, 1).decode(4096, &data), None);
        assert_eq!(Pattern::new(2, 0).decode(4096, &data), None);
        assert_eq!(pattern.decode(4096, &[0; 512]), None);
        for index in 0..data.len() {
            let mut damaged = data;
            damaged[index] ^= 1;
            assert_eq!(pattern.decode(4096, &damaged), None, "byte {index}");
        }
    }
}
