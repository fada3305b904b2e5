//! Sizes with units, in the config and on the command line.

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

/// Parses a size with a unit. `K`, `M`, `G` and `T` are powers of 1024, as in `qemu-img`.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let digit_count = text.find(|c: char| !c.is_ascii_digit() && c != '.').unwrap_or(text.len());
    let (number, unit) = text.split_at(digit_count);
    let unit = unit.trim();
    if ["Kb", "Mb", "Gb", "Tb"].contains(&unit) {
        return Err(format!("{unit} may mean bits; write the bytes, as in 10GiB or 10GB"));
    }
    let unit = unit.to_ascii_lowercase();
    let suffix = if ["k", "m", "g", "t", "p"].contains(&unit.as_str()) { "ib" } else { "" };
    match format!("{number}{unit}{suffix}").parse::<ByteSize>() {
        Ok(ByteSize(u64::MAX)) => Err("invalid size: it does not fit in 64 bits".into()),
        Ok(size) if !unit.is_empty() => Ok(size.0),
        _ => Err("expected a number and a unit, such as 10GiB, 10G or 512B".into()),
    }
}

/// A number of bytes that is written with a unit.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
#[serde(try_from = "toml::Value", into = "String")]
pub struct Size(pub u64);

impl TryFrom<toml::Value> for Size {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        match value {
            toml::Value::Integer(0) => Ok(Self(0)),
            _ => parse_size(value.as_str().unwrap_or_default()).map(Self),
        }
    }
}

impl From<Size> for String {
    /// Uses the largest unit that loses nothing.
    fn from(size: Size) -> Self {
        const UNITS: [&str; 5] = ["B", "KiB", "MiB", "GiB", "TiB"];
        let exponent = if size.0 == 0 { 0 } else { size.0.trailing_zeros() as usize / 10 };
        let exponent = exponent.min(UNITS.len() - 1);
        format!("{}{}", size.0 >> (10 * exponent), UNITS[exponent])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_need_a_unit_and_short_units_are_binary() {
        for text in ["10GiB", "10G", "10g", "10 GiB", "10240M"] {
            assert_eq!(parse_size(text), Ok(10 << 30), "{text}");
        }
        assert_eq!(parse_size("1.5K"), Ok(1536));
        assert_eq!(parse_size("10GB"), Ok(10_000_000_000));
        for text in ["", "10", "G", "-1G", "1.2.3G", "10 apples", "1e3G", "١G", "10Gb", "99999999T"]
        {
            assert!(parse_size(text).is_err(), "{text}");
        }
    }
}
