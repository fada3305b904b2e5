//! What an operator allows a volume.

use std::{fmt, num::NonZeroU64};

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

impl VolumeLimits {
    /// A connection has up to 256 requests pending, and Linux fails one that waits for 30 s.
    pub const MIN_REQUESTS_PER_SECOND: u64 = 10;
    /// A volume has up to 16 MiB of requests pending on a host.
    pub const MIN_BYTES_PER_SECOND: u64 = 1_000_000;

    pub(crate) fn has_rate_limit(&self) -> bool {
        self.requests_per_second.or(self.bytes_per_second).is_some()
    }
}

impl fmt::Display for VolumeLimits {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(rate) = self.requests_per_second {
            write!(formatter, "{rate} IOPS, ")?;
        }
        if let Some(rate) = self.bytes_per_second {
            write!(formatter, "{}/s, ", bytesize::ByteSize(rate.get()))?;
        }
        let prefix = if self.has_rate_limit() { "" } else { "no rate limit, " };
        write!(formatter, "{prefix}weight {}", self.weight.0)
    }
}

/// `None` keeps a value. 0 lifts a limit, or restores the default weight.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LimitsChange {
    pub requests_per_second: Option<u64>,
    pub bytes_per_second: Option<u64>,
    pub weight: Option<u32>,
}

impl LimitsChange {
    /// Whether the change is valid does not depend on `limits`.
    pub fn apply_to(self, limits: VolumeLimits) -> Result<VolumeLimits, String> {
        let change_rate = |new: Option<u64>, old, min_rate, unit| match new {
            Some(rate) if (1..min_rate).contains(&rate) => Err(format!(
                "a limit of {rate} {unit} a second would make a guest's requests time out: use at \
                 least {min_rate}, or 0 for no limit"
            )),
            _ => Ok(new.map_or(old, NonZeroU64::new)),
        };
        Ok(VolumeLimits {
            requests_per_second: change_rate(
                self.requests_per_second,
                limits.requests_per_second,
                VolumeLimits::MIN_REQUESTS_PER_SECOND,
                "requests",
            )?,
            bytes_per_second: change_rate(
                self.bytes_per_second,
                limits.bytes_per_second,
                VolumeLimits::MIN_BYTES_PER_SECOND,
                "bytes",
            )?,
            weight: match self.weight {
                None => limits.weight,
                Some(0) => Weight::default(),
                Some(weight) => weight.try_into()?,
            },
        })
    }
}

/// What a piece stands for of the guest's requests, which its frontend splits and merges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestShare {
    /// The requests whose last piece this is. Block status counts for none.
    pub request_count: u32,
    /// The bytes that the guest reads or writes. A discard has none.
    pub data_bytes: u32,
    /// How long the request had waited at its frontend when this was sent.
    pub age_micros: u32,
}
