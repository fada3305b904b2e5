//! Finds the frames' boundaries.

use qvol_core::MAX_MESSAGE_BYTES;

use crate::error::ConnectionError;

const LENGTH_BYTES: usize = size_of::<u32>();
/// Holds a frontend's largest write, report and config. A decoded list takes up to 45 times its
/// encoded size, so a client's frame takes less memory than a host's.
const MAX_FRONTEND_FRAME_BYTES: usize = 1 << 20;

/// Splits a byte stream into frames. It holds memory only while a frame is incomplete.
pub struct FrameDecoder {
    partial_frame: Vec<u8>,
    max_frame_bytes: usize,
}

impl Default for FrameDecoder {
    fn default() -> Self {
        Self::new(true)
    }
}

impl FrameDecoder {
    pub fn new(has_host_certificate: bool) -> Self {
        let max_frame_bytes =
            if has_host_certificate { MAX_MESSAGE_BYTES } else { MAX_FRONTEND_FRAME_BYTES };
        Self { partial_frame: Vec::new(), max_frame_bytes }
    }

    /// Calls `handle_payload` for each frame that `input` completes.
    pub fn decode(
        &mut self,
        mut input: &[u8],
        mut handle_payload: impl FnMut(&[u8]) -> Result<(), ConnectionError>,
    ) -> Result<(), ConnectionError> {
        while !input.is_empty() {
            if self.partial_frame.is_empty()
                && let Some((frame, rest)) = input.split_at_checked(self.get_required_bytes(input)?)
            {
                handle_payload(&frame[LENGTH_BYTES..])?;
                input = rest;
                continue;
            }
            let missing_bytes =
                self.get_required_bytes(&self.partial_frame)? - self.partial_frame.len();
            let (head, rest) = input.split_at(missing_bytes.min(input.len()));
            self.partial_frame.reserve_exact(missing_bytes);
            self.partial_frame.extend_from_slice(head);
            input = rest;
            if self.partial_frame.len() == self.get_required_bytes(&self.partial_frame)? {
                handle_payload(&std::mem::take(&mut self.partial_frame)[LENGTH_BYTES..])?;
            }
        }
        Ok(())
    }

    /// Returns the size of the frame that starts with `prefix`, or of its header if that is incomplete.
    fn get_required_bytes(&self, prefix: &[u8]) -> Result<usize, ConnectionError> {
        let length = prefix.first_chunk().map_or(0, |header| u32::from_le_bytes(*header)) as usize;
        if length > self.max_frame_bytes {
            return Err(ConnectionError::OversizedFrame(length));
        }
        Ok(LENGTH_BYTES + length)
    }
}
