//! The senders and receivers of messages.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Epoch, Member, NodeId};

/// Numbers the shards of one host. The first data directory has slot 0.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Slot(pub u8);

/// One of the state machines of a process. Each has its own thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Part {
    Gateway,
    Shard(Slot),
}

/// The address of a gateway or of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Endpoint {
    pub node: NodeId,
    pub part: Part,
}

impl Endpoint {
    pub const fn gateway(node: NodeId) -> Self {
        Self { node, part: Part::Gateway }
    }

    pub const fn shard(node: NodeId, slot: Slot) -> Self {
        Self { node, part: Part::Shard(slot) }
    }
}

/// A node's own address is that of its gateway.
impl From<NodeId> for Endpoint {
    fn from(node: NodeId) -> Self {
        Self::gateway(node)
    }
}

/// The gateway that runs the epoch's candidate or controller.
impl From<Epoch> for Endpoint {
    fn from(epoch: Epoch) -> Self {
        Self::gateway(epoch.node)
    }
}

impl From<Member> for Endpoint {
    fn from(member: Member) -> Self {
        Self::shard(member.node, member.slot)
    }
}

impl fmt::Display for Slot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.part {
            Part::Gateway => self.node.fmt(formatter),
            Part::Shard(slot) => write!(formatter, "{}/{slot}", self.node),
        }
    }
}
