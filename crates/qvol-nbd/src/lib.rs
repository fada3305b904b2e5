//! The server side of the NBD protocol, with no I/O.
//!
//! A connection owns an [`Input`] and an [`Output`]. A [`Handshake`] consumes the first and fills
//! the second until it yields a [`Session`], which decodes requests and encodes their replies.
#![forbid(unsafe_code)]

mod buffers;
mod contexts;
mod handshake;
mod reply;
mod request;
pub mod wire;

pub use buffers::{INPUT_CAPACITY, Input, Output, SavedBuffers, get_zeroes};
pub use contexts::{Bitmap, Context};
pub use handshake::{Export, Handshake, HandshakeEvent, Refusal, SNAPSHOT_SEPARATOR, TlsPolicy};
pub use reply::{Errno, Extent, ReadSegment};
pub use request::{Command, Decoded, Request, RequestHeader, Session};

/// The largest read or write, in bytes.
pub const MAX_PAYLOAD_BYTES: u32 = 32 << 20;

/// A violation after which the connection can only be closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolError {
    #[error("the client flags are {0:#x}; the server requires the fixed newstyle handshake")]
    ClientFlags(u32),
    #[error("the option magic is {0:#x}, not IHAVEOPT")]
    OptionMagic(u64),
    #[error("the request magic is {0:#x}, not NBD_REQUEST_MAGIC")]
    RequestMagic(u32),
    #[error("NBD_OPT_EXPORT_NAME was refused, and that option has no error reply")]
    ExportNameRefused,
    #[error("the client sent plaintext after NBD_OPT_STARTTLS")]
    PlaintextAfterStartTls,
}
