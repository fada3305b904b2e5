//! The wire format inside TLS. A frame is a little-endian `u32` length and that many bytes of
//! postcard. Each side's first frame is a [`Hello`], and all others are [`Envelope`]s.

use std::io::Write;

use bytes::Bytes;
use qvol_core::{
    Channel, Incarnation, MAX_MESSAGE_BYTES, Message, NodeId, Part, Weight, paths::PeerRoute,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::error::ConnectionError;

/// Postcard is positional, so raise this with any change to [`Hello`] or to a message other than a
/// new last variant.
pub const WIRE_VERSION: u32 = 4;
const HEADER_BYTES: usize = 4;

/// Sent by the dialer, and answered by the acceptor once it admits the dialer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The first field in every version.
    pub version: u32,
    pub from: Part,
    pub to: Part,
    pub channel: Channel,
    /// Tells a restarted peer, whose earlier connections are dead, from a second connection.
    pub incarnation: Incarnation,
    /// When the host's disk was formatted, or else the process started, since 1970. It only ranks
    /// two live processes that share an id.
    pub birth_time: std::time::Duration,
    /// When the process started, since 1970. It ranks two processes with the same `birth_time`.
    pub start_time: std::time::Duration,
    /// Present for a standalone frontend.
    pub instance: Option<String>,
    /// From a frontend with a host's certificate, the names of the CAs that it trusts.
    pub trusted_authorities: Vec<String>,
    /// The acceptor closes the connection, because a newer process has the dialer's id. From the dialer:
    /// it has been refused lately, and only asks whether that still holds.
    pub is_refusal: bool,
    pub purpose: Purpose,
    /// From the dialer, the route of this connection. From the acceptor, the newest that it knows.
    pub route: PeerRoute,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    #[default]
    Link,
    /// The acceptor only answers [`Frame::EchoRequest`].
    Probe,
    /// After its hello, the acceptor forwards the socket's bytes to this host's peer port.
    Relay(NodeId),
}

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

#[derive(Debug, Serialize, Deserialize)]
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
        scheduling_delay: std::time::Duration,
    },
}

impl Hello {
    pub fn decode(payload: &[u8]) -> Result<Self, ConnectionError> {
        match postcard::from_bytes(payload)? {
            WIRE_VERSION => decode_payload(payload),
            peer_version => {
                Err(ConnectionError::Version { peer_version, own_version: WIRE_VERSION })
            }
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

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, test_runner::RngSeed};

    use super::*;

    /// Returns the payloads in `stream` when it arrives in chunks, and whether it was all valid.
    fn decode_in_chunks(stream: &[u8], chunk_bytes: usize) -> (Vec<Vec<u8>>, bool) {
        let (mut decoder, mut payloads) = (FrameDecoder::default(), Vec::new());
        let result = stream.chunks(chunk_bytes).try_for_each(|chunk| {
            decoder.decode(chunk, |payload| {
                payloads.push(payload.to_vec());
                Ok(())
            })
        });
        (payloads, result.is_ok())
    }

    #[test]
    fn oversized_frame_is_refused_at_its_header() {
        for chunk_bytes in 1..=4 {
            assert!(decode_in_chunks(&(MAX_MESSAGE_BYTES as u32).to_le_bytes(), chunk_bytes).1);
            assert!(
                !decode_in_chunks(&(MAX_MESSAGE_BYTES as u32 + 1).to_le_bytes(), chunk_bytes).1
            );
        }
    }

    #[test]
    fn other_version_is_reported_whatever_follows_it() {
        assert!(matches!(
            Hello::decode(&[9, 255, 255]),
            Err(ConnectionError::Version { peer_version: 9, .. })
        ));
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            cases: 2000,
            rng_seed: RngSeed::Fixed(1),
            ..ProptestConfig::default()
        })]

        #[test]
        fn frames_survive_any_split(values in vec(vec(any::<u8>(), 0..300), 0..10), chunk_bytes in 1..700usize) {
            let mut stream = Vec::new();
            values.iter().for_each(|value| write_frame(value, &mut stream).unwrap());
            let (payloads, is_valid) = decode_in_chunks(&stream, chunk_bytes);
            prop_assert!(is_valid);
            let decoded = payloads.iter().map(|payload| decode_payload::<Vec<u8>>(payload).unwrap());
            prop_assert_eq!(Vec::from_iter(decoded), values);
        }

        #[test]
        fn arbitrary_bytes_decode_alike_in_any_split(
            stream in vec(prop_oneof![8 => Just(0u8), 2 => 0..8u8, 1 => any::<u8>()], 1..200),
            chunk_bytes in 1..20usize,
        ) {
            prop_assert_eq!(decode_in_chunks(&stream, chunk_bytes), decode_in_chunks(&stream, stream.len()));
        }

        #[test]
        fn arbitrary_payload_is_an_error_or_a_message_that_round_trips(
            variant in 0..20u8,
            body in vec(prop_oneof![3 => 0..4u8, 1 => any::<u8>()], 0..200),
        ) {
            let payload = [&[variant], body.as_slice()].concat();
            if let Ok((message, _)) = postcard::take_from_bytes::<Message>(&payload) {
                let encoded = postcard::to_stdvec(&message).unwrap();
                prop_assert_eq!(decode_payload::<Message>(&encoded).unwrap(), message);
                prop_assert!(decode_payload::<Message>(&encoded[..encoded.len() - 1]).is_err());
            }
        }
    }
}
