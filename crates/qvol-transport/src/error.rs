use std::{io, time::Duration};

use qvol_core::{NodeId, Part};

use crate::wire::WIRE_VERSIONS;

/// Why a connection ended.
#[derive(Debug, thiserror::Error)]
pub enum ConnectionError {
    #[error("{0}")]
    Io(#[from] io::Error),
    #[error("the peer closed the connection")]
    Closed,
    #[error("the peer replaced the connection; it restarted, or two processes share its id")]
    Replaced,
    #[error("a newer process with the same id is connected; stop one of them")]
    Duplicate,
    #[error("the connection is silent, and one that the same side dialed is dead")]
    Silent,
    #[error("the route to the peer has changed")]
    Rerouted,
    #[error("no handshake within {0:?}")]
    HandshakeTimeout(Duration),
    #[error("no answer to an echo within {0:?}")]
    EchoTimeout(Duration),
    #[error("too many handshakes are pending, and this was the oldest")]
    Evicted,
    #[error("TLS: {0}")]
    Tls(#[from] rustls::Error),
    #[error("{0}")]
    Identity(String),
    #[error("the address now belongs to node {0}")]
    WrongPeer(NodeId),
    #[error("the peer dialed {0:?}, which is not running here")]
    UnknownPart(Part),
    #[error("the peer speaks wire version {peer_version}, but this process speaks {}", WIRE_VERSIONS.end())]
    Version { peer_version: u8 },
    #[error("the peer speaks wire version 4 or earlier, but this process speaks {}", WIRE_VERSIONS.end())]
    LegacyVersion,
    #[error("a frame of {0} bytes exceeds the limit for its sender's role")]
    OversizedFrame(usize),
    #[error("a frame's lists decode to over {} bytes", qvol_core::MAX_DECODED_BYTES)]
    OversizedLists,
    #[error("malformed frame: {0}")]
    MalformedFrame(#[from] postcard::Error),
    #[error("malformed frame: {0}")]
    MalformedCbor(#[from] minicbor::decode::Error),
    #[error("{0}")]
    Protocol(&'static str),
}

impl ConnectionError {
    /// Whether this is an ordinary result of a host or network failure, not a misconfiguration.
    pub fn is_outage(&self) -> bool {
        matches!(
            self,
            Self::Io(_)
                | Self::Closed
                | Self::Silent
                | Self::Rerouted
                | Self::HandshakeTimeout(_)
                | Self::EchoTimeout(_)
                | Self::Evicted
                | Self::UnknownPart(_)
        )
    }

    /// Whether the peer's kernel stopped acknowledging, or the peer stopped answering.
    pub fn is_timeout(&self) -> bool {
        matches!(self, Self::Io(error) if error.kind() == io::ErrorKind::TimedOut)
            || matches!(self, Self::EchoTimeout(_))
    }
}
