//! Finds the frames' boundaries.

use qvol_core::MAX_MESSAGE_BYTES;

use crate::error::ConnectionError;

const LENGTH_BYTES: usize = size_of::<u32>();

/// Splits a byte stream into frames. It holds memory only while a frame is incomplete.
#[derive(Default)]
pub struct FrameDecoder {
    partial_frame: Vec<u8>,
}

impl FrameDecoder {
    /// Calls `handle_payload` for each frame that `input` completes.
    pub fn decode(
        &mut self,
        mut input: &[u8],
        mut handle_payload: impl FnMut(&[u8]) -> Result<(), ConnectionError>,
    ) -> Result<(), ConnectionError> {
        while !input.is_empty() {
            if self.partial_frame.is_empty()
                && let Some((frame, rest)) = input.split_at_checked(get_required_bytes(input)?)
            {
                handle_payload(&frame[LENGTH_BYTES..])?;
                input = rest;
                continue;
            }
            let missing_bytes = get_required_bytes(&self.partial_frame)? - self.partial_frame.len();
            let (head, rest) = input.split_at(missing_bytes.min(input.len()));
            self.partial_frame.reserve_exact(missing_bytes);
            self.partial_frame.extend_from_slice(head);
            input = rest;
            if self.partial_frame.len() == get_required_bytes(&self.partial_frame)? {
                handle_payload(&std::mem::take(&mut self.partial_frame)[LENGTH_BYTES..])?;
            }
        }
        Ok(())
    }
}

/// Returns the size of the frame that starts with `prefix`, or of its header if that is incomplete.
fn get_required_bytes(prefix: &[u8]) -> Result<usize, ConnectionError> {
    let length = prefix.first_chunk().map_or(0, |header| u32::from_le_bytes(*header)) as usize;
    if length > MAX_MESSAGE_BYTES {
        return Err(ConnectionError::OversizedFrame(length));
    }
    Ok(LENGTH_BYTES + length)
}
