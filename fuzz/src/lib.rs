//! Edits valid encodings, so that a fuzzer gets past random ids and checksums.
//!
//! To run a target: `cargo fuzz run --sanitizer none TARGET -- -max_total_time=300 -timeout=10`.

pub mod cluster;

use arbitrary::{Result, Unstructured};

pub const EXTREME_VALUES: [u64; 8] =
    [0, 1 << 20, 1 << 31, u32::MAX as u64, 1 << 43, (1 << 62) - 1, u64::MAX - 1, u64::MAX];

/// Replaces the varint at `start` in the postcard encoding `bytes`.
pub fn replace_integer(bytes: &mut Vec<u8>, start: usize, value: u64) {
    let length = bytes[start..].iter().position(|byte| *byte < 0x80).unwrap_or(0) + 1;
    bytes.splice(start..start + length, postcard::to_stdvec(&value).unwrap());
}

/// Applies one edit from `input` to the postcard encoding `bytes`.
pub fn edit_encoding(bytes: &mut Vec<u8>, input: &mut Unstructured<'_>) -> Result<()> {
    let start = input.choose_index(bytes.len())?;
    match input.int_in_range(0..=3)? {
        0 => bytes[start] = input.arbitrary()?,
        1 => replace_integer(bytes, start, *input.choose(&EXTREME_VALUES)?),
        2 => replace_integer(bytes, start, input.arbitrary()?),
        _ => {
            let end = bytes.len().min(start + input.int_in_range(0..=40)?);
            let inserted_length = input.int_in_range(0..=40)?;
            bytes.splice(start..end, input.bytes(inserted_length)?.iter().copied());
        }
    }
    Ok(())
}
