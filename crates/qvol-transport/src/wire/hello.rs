//! Each side's first frame: its newest and its oldest wire version, a byte each, and then CBOR.
//!
//! Every release reads the first byte as the peer's version, so both ends can name a mismatch.

use std::{io::Write, ops::RangeInclusive, time::Duration};

use qvol_core::{Channel, DecodeBudget, Incarnation, NodeId, Part, paths::PeerRoute};
use serde::{Deserialize, Serialize};

use super::{decode_named, encode_named, write_length};
use crate::error::ConnectionError;

/// The versions that this release speaks. `docs/wire.md` says which changes need a new one.
pub const WIRE_VERSIONS: RangeInclusive<u8> = 5..=5;
/// Earlier hellos have no second version byte.
const FIRST_VERSION_WITH_RANGE: u8 = 5;

/// Sent by the dialer, and answered by the acceptor once it admits the dialer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    pub from: Part,
    pub to: Part,
    pub channel: Channel,
    /// Tells a restarted peer, whose earlier connections are dead, from a second connection.
    pub incarnation: Incarnation,
    /// When the host's disk was formatted, or else the process started, since 1970. It only ranks
    /// two live processes that share an id.
    pub birth_time: Duration,
    /// When the process started, since 1970. It ranks two processes with the same `birth_time`.
    pub start_time: Duration,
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
    /// The acceptor only answers [`super::Frame::EchoRequest`].
    Probe,
    /// After its hello, the acceptor forwards the socket's bytes to this host's peer port.
    Relay(NodeId),
}

impl Hello {
    pub fn write(
        &self,
        versions: RangeInclusive<u8>,
        output: &mut impl Write,
    ) -> Result<(), ConnectionError> {
        let payload = [&[*versions.end(), *versions.start()], &encode_named(self)?[..]].concat();
        write_length(payload.len(), output)?;
        Ok(output.write_all(&payload)?)
    }

    pub fn decode(payload: &[u8]) -> Result<Self, ConnectionError> {
        let [newest, oldest, body @ ..] = payload else {
            return Err(ConnectionError::Protocol("malformed frame: the hello has no versions"));
        };
        let oldest = if *newest < FIRST_VERSION_WITH_RANGE { newest } else { oldest };
        if newest < WIRE_VERSIONS.start() || oldest > WIRE_VERSIONS.end() {
            return Err(ConnectionError::Version { peer_version: *newest });
        }
        decode_named(body, &DecodeBudget::default())?
            .ok_or(ConnectionError::Protocol("the first frame is not a hello"))
    }

    #[cfg(test)]
    pub(crate) fn for_test(instance: Option<&str>) -> Self {
        Self {
            from: Part::Gateway,
            to: Part::Gateway,
            channel: Channel::Data,
            incarnation: Incarnation(1),
            birth_time: Duration::ZERO,
            start_time: Duration::ZERO,
            instance: instance.map(str::to_owned),
            trusted_authorities: Vec::new(),
            is_refusal: false,
            purpose: Purpose::Link,
            route: PeerRoute::default(),
        }
    }
}
