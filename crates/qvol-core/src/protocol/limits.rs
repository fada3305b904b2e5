//! What an operator allows a volume.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

/// A volume's share of a busy disk or link, relative to the other volumes there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub struct Weight(u32);

impl Weight {
    pub const MAX: Self = Self(10_000);

    pub fn get(self) -> u32 {
        self.0
    }
}

impl Default for Weight {
    fn default() -> Self {
        Self(100)
    }
}

impl TryFrom<u32> for Weight {
    type Error = String;

    fn try_from(weight: u32) -> Result<Self, String> {
        let is_valid = (1..=Self::MAX.0).contains(&weight);
        is_valid
            .then_some(Self(weight))
            .ok_or_else(|| format!("invalid weight {weight}: use 1 to {}", Self::MAX.0))
    }
}

impl From<Weight> for u32 {
    fn from(weight: Weight) -> Self {
        weight.0
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VolumeLimits {
    pub requests_per_second: Option<NonZeroU64>,
    pub bytes_per_second: Option<NonZeroU64>,
    pub weight: Weight,
}
