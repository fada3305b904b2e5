//! How a client or a command names a volume.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{SnapshotSelector, VolumeConfig, VolumeId, validate_name};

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

impl VolumeSelector {
    /// Parses `NAME` or `NAME:VOLUME_ID`.
    pub fn parse(text: &str) -> Result<Self, String> {
        parse_name_and_id(text, "volume").map(|(name, id)| Self { name, id })
    }
}

impl FromStr for SnapshotSelector {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        parse_name_and_id(text, "snapshot").map(|(name, id)| Self { name, id })
    }
}

fn parse_name_and_id<T: FromStr>(text: &str, noun: &str) -> Result<(String, Option<T>), String> {
    let (name, id) = text.split_once(':').map_or((text, None), |(name, id)| (name, Some(id)));
    validate_name(name)?;
    let parse_id = |id: &str| {
        (id.parse().ok().filter(|_| id.len() == 16 && !id.starts_with('+')))
            .ok_or_else(|| format!("invalid {noun} id {id:.80?}: use 16 hexadecimal digits"))
    };
    Ok((name.to_owned(), id.map(parse_id).transpose()?))
}
