//! The data that clients write. Each sector names its write and its position. The blocks of
//! two writes in three have colliding CRC32Cs.

use std::sync::LazyLock;

use bytes::Bytes;

pub const SECTOR_SIZE: u64 = 512;
const WORD_SIZE: usize = 8;

/// What a sector holds: the number of a write, or 0 for zeroes.
pub type Value = u32;

pub const MAX_FILL_BYTES: u64 = 4 << 20;
/// Its sectors leave out their position, so that all fills share one buffer, and `MemoryStorage`
/// keeps each entry as one range.
pub(crate) const FILL_VALUE: Value = Value::MAX;
pub(crate) static FILL_DATA: LazyLock<Bytes> =
    LazyLock::new(|| encode_sectors(FILL_VALUE, 0..MAX_FILL_BYTES / SECTOR_SIZE));

fn build_word(value: Value, sector: u64) -> [u8; WORD_SIZE] {
    let position = if (1..FILL_VALUE).contains(&value) { sector } else { 0 };
    // Folded, so that an offset that is truncated to 32 bits of sectors shows too.
    let position = position ^ (position >> 32).wrapping_mul(0x9e37_79b9);
    (position << 32 | u64::from(value)).to_le_bytes()
}

fn build_sector(value: Value, sector: u64) -> [u8; SECTOR_SIZE as usize] {
    let mut bytes = [0; SECTOR_SIZE as usize];
    bytes.as_chunks_mut().0.fill(build_word(value, sector));
    qvol_check::add_crc_trailer(&mut bytes, value.into());
    bytes
}

pub(crate) fn encode_sectors(value: Value, sectors: std::ops::Range<u64>) -> Bytes {
    let mut bytes = Vec::with_capacity(((sectors.end - sectors.start) * SECTOR_SIZE) as usize);
    for sector in sectors {
        bytes.extend_from_slice(&build_sector(value, sector));
    }
    bytes.into()
}

/// Returns the value of each sector of `bytes`. Panics on one that is torn or misplaced.
pub(crate) fn decode_sectors(bytes: &[u8], first_sector: u64) -> impl Iterator<Item = Value> {
    bytes.chunks(SECTOR_SIZE as usize).zip(first_sector..).map(|(bytes, sector)| {
        let value = Value::from_le_bytes(*bytes.first_chunk().expect("a sector is not empty"));
        let is_intact = bytes == build_sector(value, sector);
        assert!(is_intact, "sector {sector} holds bytes that no client wrote there");
        value
    })
}
