//! How a client or a command names a volume.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{VolumeConfig, VolumeId};

/// With an `id`, it selects that volume or none, whichever volume has the name by now.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VolumeSelector {
    pub name: String,
    pub id: Option<VolumeId>,
}

impl VolumeSelector {
    pub fn allows_id(&self, volume: VolumeId) -> bool {
        self.id.is_none_or(|id| id == volume)
    }

    pub fn matches_config(&self, config: &VolumeConfig) -> bool {
        config.name == self.name && self.allows_id(config.volume)
    }
}

/// Selects by name alone. It parses no id.
impl From<&str> for VolumeSelector {
    fn from(name: &str) -> Self {
        Self { name: name.to_owned(), id: None }
    }
}

/// `NAME` or `NAME:VOLUME_ID`, as in an export name.
impl fmt::Display for VolumeSelector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.name)?;
        self.id.map_or(Ok(()), |id| write!(formatter, ":{id}"))
    }
}
