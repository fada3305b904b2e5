//! The export name of a handshake: `NAME[:VOLUME_ID][@ID]`.

use std::str::FromStr;

use qvol_core::{VolumeSelector, validate_name};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ExportName {
    pub volume: VolumeSelector,
    /// The client's `ID`.
    pub label: Option<String>,
}

impl FromStr for ExportName {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (volume, label) = split_suffix(text, '@');
        let (name, id) = split_suffix(volume, ':');
        [name].into_iter().chain(label).try_for_each(validate_name)?;
        let parse_id = |id: &str| {
            (id.parse().ok().filter(|_| id.len() == 16))
                .ok_or_else(|| format!("invalid volume id {id:.80?}: use 16 hexadecimal digits"))
        };
        let volume = VolumeSelector { name: name.to_owned(), id: id.map(parse_id).transpose()? };
        Ok(Self { volume, label: label.map(str::to_owned) })
    }
}

fn split_suffix(text: &str, separator: char) -> (&str, Option<&str>) {
    text.split_once(separator).map_or((text, None), |(prefix, suffix)| (prefix, Some(suffix)))
}

#[cfg(test)]
mod tests {
    use qvol_core::VolumeId;

    use super::*;

    #[test]
    fn the_volume_id_and_the_client_id_are_optional_and_checked() {
        for (text, id, label) in [
            ("vm", None, None),
            ("vm@a", None, Some("a")),
            ("vm:00000000000000ff", Some(VolumeId(255)), None),
            ("vm:00000000000000ff@a", Some(VolumeId(255)), Some("a")),
        ] {
            let volume = VolumeSelector { name: "vm".into(), id };
            assert_eq!(text.parse(), Ok(ExportName { volume, label: label.map(String::from) }));
        }
        for text in ["", "vm@", "vm:", "vm:ff@a", "vm@a:00000000000000ff", "vm@a@b", ":@"] {
            assert!(text.parse::<ExportName>().is_err(), "{text}");
        }
    }
}
