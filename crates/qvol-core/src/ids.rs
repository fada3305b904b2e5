//! Identifiers. Addresses are only hints; every message names its subject by one of these.

use std::{fmt, num::ParseIntError, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// Defines a 64-bit id that is hexadecimal in text formats, because JavaScript rounds large numbers.
macro_rules! define_id {
    ($(#[$documentation:meta])* $name:ident) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{:016x}", self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl FromStr for $name {
            type Err = ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                u64::from_str_radix(text, 16).map(Self)
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    self.0.to_le_bytes().serialize(serializer)
                }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
                } else {
                    <[u8; 8]>::deserialize(deserializer).map(u64::from_le_bytes).map(Self)
                }
            }
        }
    };
}

define_id!(
    /// Random, made by `qvol init`.
    ClusterId
);
define_id!(
    /// A node or a standalone frontend. Derived from its name, so it survives a wiped disk.
    NodeId
);
define_id!(
    /// Random and never reused. A deleted name comes back under a new id.
    VolumeId
);
define_id!(
    /// Random, made by the replica's host, and never reused.
    ReplicaId
);
define_id!(
    /// Random, made when a node first starts on an empty disk.
    DiskId
);
define_id!(
    /// Random. Names the replicas of one disk that share the evidence of their votes.
    CohortId
);
define_id!(
    /// Tells a host that has restarted from another machine that has joined under its name.
    MachineId
);
define_id!(
    /// Random, made by the caller of a [`crate::Command`].
    CommandId
);
define_id!(
    /// The [`CommandId`] of the command that created the snapshot.
    SnapshotId
);
define_id!(
    /// Derived from the ids of a volume and of its snapshot.
    ImageId
);
define_id!(
    /// Random at each start of a process.
    Incarnation
);

impl NodeId {
    /// Set in the id of a standalone frontend and clear in a host's, so the two never collide.
    pub const FRONTEND_BIT: u64 = 1 << 63;

    /// Returns the id of the host called `name`: the low 63 bits of its CRC-64/NVME.
    pub fn from_name(name: &str) -> Self {
        let checksum = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, name.as_bytes());
        Self(checksum & !Self::FRONTEND_BIT)
    }

    pub fn is_frontend(self) -> bool {
        self.0 & Self::FRONTEND_BIT != 0
    }
}

/// A position in one volume's order of writes. The first write has index 1; 0 means "never written".
pub type LogIndex = u64;

/// No index, epoch number or other counter gets this far, so a higher one is bad input. Refusing
/// it leaves room for all arithmetic.
pub const MAX_COUNTER: u64 = 1 << 62;

/// The authority of one controller over one volume. Compared field by field.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Epoch {
    pub number: u64,
    /// The node that runs the controller.
    pub node: NodeId,
    pub incarnation: Incarnation,
}

/// Orders the configs of one volume: by epoch first, then by generation.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ConfigVersion {
    pub epoch: Epoch,
    pub generation: u64,
}

/// One frontend's use of one volume, shared by its connections to that volume.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct SessionId {
    pub frontend: NodeId,
    pub incarnation: Incarnation,
    pub counter: u64,
}
