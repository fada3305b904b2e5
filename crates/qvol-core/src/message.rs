//! Messages between nodes. Any may be lost, duplicated, delayed or reordered.

use serde::{Deserialize, Serialize};

/// The connections of a host pair, separate so that bulk data never delays a heartbeat or a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Channel {
    Control,
    Data,
    Resync,
}

/// No valid message is larger than this when encoded.
pub const MAX_MESSAGE_BYTES: usize = 32 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Message {
    Append { entry: crate::Entry },
}

impl Message {
    pub fn get_channel(&self) -> Channel {
        Channel::Data
    }

    /// Returns the approximate encoded size, for queue limits and simulated links.
    pub fn estimate_bytes(&self) -> usize {
        let Self::Append { entry } = self;
        64 + entry.operation.get_payload_bytes()
    }

    /// Whether a standalone frontend may send this message. The others need a node's certificate.
    pub fn is_allowed_from_frontend(&self) -> bool {
        false
    }
}
