//! Incompressible data that identifies the write, the volume and the offset that it belongs to.

const INCREMENT: u64 = 0x9e37_79b9_7f4a_7c15;

/// The SplitMix64 finalizer.
pub(crate) fn mix_bits(mut word: u64) -> u64 {
    word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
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
        let mask = mix_bits(self.key ^ offset);
        let mut header = mask.to_le_bytes();
        let header_length = data.len().min(8);
        header[..header_length].copy_from_slice(&data[..header_length]);
        let value = u64::from_le_bytes(header) ^ mask;
        let mut next_word = self.generate_words(offset, value);
        let (words, rest) = data.as_chunks();
        let is_intact =
            words.iter().all(|word| *word == next_word()) && *rest == next_word()[..rest.len()];
        is_intact.then_some(value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
