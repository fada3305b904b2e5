//! The wire format inside TLS. A frame is a little-endian `u32` length and that many bytes of
//! postcard. Each side's first frame is a [`Hello`], and all others are `qvol_core::Message`s.

use std::io::Write;

use qvol_core::{Channel, Incarnation, MAX_MESSAGE_BYTES};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::error::ConnectionError;

/// Postcard is positional, so raise this with any change to [`Hello`] or to a message other than a
/// new last variant.
pub const WIRE_VERSION: u32 = 1;
const HEADER_BYTES: usize = 4;

/// Sent by the dialer, and answered by the acceptor once it admits the dialer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The first field in every version.
    pub version: u32,
    pub channel: Channel,
    /// Tells a restarted peer, whose earlier connections are dead, from a second connection.
    pub incarnation: Incarnation,
    /// Present for a standalone frontend.
    pub instance: Option<String>,
}

impl Hello {
    pub fn decode(payload: &[u8]) -> Result<Self, ConnectionError> {
        match postcard::from_bytes(payload)? {
            WIRE_VERSION => decode_payload(payload),
            version => Err(ConnectionError::Version(version)),
        }
    }
}

pub fn decode_payload<T: DeserializeOwned>(payload: &[u8]) -> Result<T, ConnectionError> {
    match postcard::take_from_bytes(payload)? {
        (value, []) => Ok(value),
        _ => Err(ConnectionError::Protocol("malformed frame: bytes follow the message")),
    }
}

pub fn write_frame(value: &impl Serialize, output: &mut impl Write) -> Result<(), ConnectionError> {
    let length = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())?;
    if length > MAX_MESSAGE_BYTES {
        return Err(ConnectionError::OversizedFrame(length));
    }
    output.write_all(&(length as u32).to_le_bytes())?;
    postcard::to_io(value, output)?;
    Ok(())
}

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
                handle_payload(&frame[HEADER_BYTES..])?;
                input = rest;
                continue;
            }
            let missing_bytes = get_required_bytes(&self.partial_frame)? - self.partial_frame.len();
            let (head, rest) = input.split_at(missing_bytes.min(input.len()));
            self.partial_frame.reserve_exact(missing_bytes);
            self.partial_frame.extend_from_slice(head);
            input = rest;
            if self.partial_frame.len() == get_required_bytes(&self.partial_frame)? {
                handle_payload(&std::mem::take(&mut self.partial_frame)[HEADER_BYTES..])?;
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
    Ok(HEADER_BYTES + length)
}
