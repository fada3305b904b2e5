//! Durations with units in the config, for `#[serde(with)]`.

use std::time::Duration;

pub use humantime_serde::serialize;
use serde::{Deserialize, Deserializer, de::Error};

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    let text = String::deserialize(deserializer)?;
    // humantime reads `10M` as ten months.
    let duration = humantime::parse_duration(&text).ok().filter(|_| !text.contains('M'));
    duration.ok_or_else(|| {
        Error::custom(format!("{text:?} is not a duration, such as 500ms, 5s, 10min or 2h"))
    })
}
