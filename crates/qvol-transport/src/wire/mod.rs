//! The wire format inside TLS, as `docs/wire.md` specifies it. A frame is a little-endian `u32` length
//! and that many bytes. Each side's first frame is a [`Hello`]. All others are a [`Frame`], and start
//! with its little-endian `u16` kind.

mod broadcasts;
mod compact;
mod decoder;
#[cfg(test)]
mod golden;
mod hello;
#[cfg(test)]
mod tests;

use std::{
    io::{self, Write},
    time::Duration,
};

use bytes::Bytes;
use qvol_core::{
    DecodeBudget, MAX_MESSAGE_BYTES, Message, Part, Weight,
    paths::{PrecheckReply, PrecheckRequest},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub use self::{
    decoder::FrameDecoder,
    hello::{Hello, Purpose, WIRE_VERSIONS},
};
use crate::error::ConnectionError;

/// The kind of every frame that has none in [`compact`]. Its body is CBOR with field names.
const NAMED_KIND: u16 = 0;

/// Names both ends of a message, which need not be those of the connection that carries it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope {
    pub from: Part,
    pub to: Part,
    pub message: Message,
    /// Of the message's volume, for the sender's queue.
    #[serde(skip)]
    pub weight: Weight,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Frame {
    Message(Envelope),
    /// The receiver answers on the same connection, for the sender's window.
    Ping,
    Pong {
        ping_count: usize,
    },
    /// The receiver returns the padding on the same connection. At most one is unanswered.
    EchoRequest(Bytes),
    EchoReply {
        padding: Bytes,
        /// The mean of the thread that answers.
        scheduling_delay: Duration,
    },
    PrecheckRequest(PrecheckRequest),
    PrecheckReply(PrecheckReply),
}

impl Frame {
    pub fn write(&self, output: &mut impl Write) -> Result<(), ConnectionError> {
        if let Some(result) = compact::write_frame(self, output) {
            return result;
        }
        let body = encode_named(self)?;
        write_header(NAMED_KIND, body.len(), output)?;
        Ok(output.write_all(&body)?)
    }

    /// Returns `None` for a frame that only a later release knows.
    pub fn decode(payload: &[u8]) -> Result<Option<Self>, ConnectionError> {
        let (kind, body) = (payload.split_first_chunk())
            .ok_or(ConnectionError::Protocol("malformed frame: it has no kind"))?;
        let budget = DecodeBudget::default();
        let result = match u16::from_le_bytes(*kind) {
            NAMED_KIND => decode_named(body, &budget),
            kind => compact::decode_frame(kind, body, &budget),
        };
        if budget.is_exceeded() {
            return Err(ConnectionError::OversizedLists);
        }
        result
    }
}

fn write_length(length: usize, output: &mut impl Write) -> Result<(), ConnectionError> {
    if length > MAX_MESSAGE_BYTES {
        return Err(ConnectionError::OversizedFrame(length));
    }
    Ok(output.write_all(&(length as u32).to_le_bytes())?)
}

fn write_header(
    kind: u16,
    body_bytes: usize,
    output: &mut impl Write,
) -> Result<(), ConnectionError> {
    write_length(size_of_val(&kind) + body_bytes, output)?;
    Ok(output.write_all(&kind.to_le_bytes())?)
}

fn encode_named(value: &impl Serialize) -> io::Result<Vec<u8>> {
    minicbor_serde::to_vec(value).map_err(io::Error::other)
}

/// Returns `None` if `body` is well-formed CBOR but no `T`, as with a variant of a later release.
fn decode_named<T: DeserializeOwned>(
    body: &[u8],
    budget: &DecodeBudget,
) -> Result<Option<T>, ConnectionError> {
    let mut deserializer = minicbor_serde::Deserializer::new(body);
    let value = budget.deserialize::<T, _>(&mut deserializer);
    let mut decoder = deserializer.into_decoder();
    if let Err(error) = &value {
        tracing::debug!(%error, "cannot decode a frame");
        decoder.set_position(0);
        decoder.skip()?;
    }
    match decoder.position() == body.len() {
        true => Ok(value.ok()),
        false => Err(ConnectionError::Protocol("malformed frame: bytes follow the message")),
    }
}
