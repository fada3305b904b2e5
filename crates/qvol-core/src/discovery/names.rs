//! The names that contain their volume's id: `PREFIX.K-VOLUME_ID`, where `K` is a [`NameKind`].
//!
//! A create refuses that form and the id is random, so such a name is unique without the store.
//! No volume is selected by the id in a name: a volume of an earlier release may have any name.

use crate::{MAX_NAME_LENGTH, VolumeId, validate_name};

const ID_LENGTH: usize = 16;
const MAX_PREFIX_LENGTH: usize = MAX_NAME_LENGTH - ".r-".len() - ID_LENGTH;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NameKind {
    /// Made by `qvol volume recover`.
    Recovered,
    /// Made from a prefix that the caller chose.
    Generated,
}

impl NameKind {
    fn get_separator(self) -> &'static str {
        match self {
            Self::Recovered => ".r-",
            Self::Generated => ".g-",
        }
    }

    /// Returns the name of `volume`. It replaces any id suffix of `base_name`, and truncates the rest.
    pub fn format_name(self, base_name: &str, volume: VolumeId) -> String {
        let prefix = strip_id_suffix(base_name).unwrap_or(base_name);
        format!("{prefix:.MAX_PREFIX_LENGTH$}{}{volume}", self.get_separator())
    }

    /// Whether `name` has the form of this kind.
    pub fn matches_name(self, name: &str) -> bool {
        strip_id_suffix(name).is_some_and(|it| name[it.len()..].starts_with(self.get_separator()))
    }

    /// Returns the id in `name`, if `name` has the form of this kind.
    pub fn parse_id(self, name: &str) -> Option<VolumeId> {
        self.matches_name(name).then(|| name[name.len() - ID_LENGTH..].parse().ok())?
    }
}

fn strip_id_suffix(name: &str) -> Option<&str> {
    let (rest, id) = name.split_at_checked(name.len().checked_sub(ID_LENGTH)?)?;
    let is_id = id.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'));
    let kinds = [NameKind::Recovered, NameKind::Generated];
    kinds.iter().find_map(|kind| rest.strip_suffix(kind.get_separator())).filter(|_| is_id)
}

/// Checks that a create may give `name` to a new volume.
pub fn validate_chosen_name(name: &str) -> Result<(), String> {
    validate_name(name)?;
    strip_id_suffix(name).map_or(Ok(()), |prefix| {
        Err(format!(
            "invalid name {name:?}: the suffix {:?} is reserved for names that contain their \
             volume's id; choose a name without it",
            &name[prefix.len()..]
        ))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn name_with_an_id_is_valid_and_cannot_be_chosen() {
        let long_name = "x".repeat(MAX_NAME_LENGTH);
        for kind in [NameKind::Recovered, NameKind::Generated] {
            for base_name in ["a", &long_name, "a.r-0123456789abcdef", "a.g-0123456789abcdef"] {
                let name = kind.format_name(base_name, VolumeId(7));
                assert_eq!(validate_name(&name), Ok(()));
                assert!(validate_chosen_name(&name).is_err(), "{name}");
            }
        }
    }

    #[test]
    fn id_suffix_is_replaced_and_the_prefix_is_truncated() {
        let format = |base_name: &str| NameKind::Recovered.format_name(base_name, VolumeId(0xab));
        assert_eq!(format("disk"), "disk.r-00000000000000ab");
        assert_eq!(format("disk.r-0123456789abcdef"), format("disk"));
        assert_eq!(format("disk.g-0123456789abcdef"), format("disk"));
        assert_eq!(format(&"x".repeat(63)), format!("{}.r-00000000000000ab", "x".repeat(44)));
    }

    #[test]
    fn similar_names_can_be_chosen() {
        for name in ["a.r-1", "a.r-0123456789ABCDEF", "a.x-0123456789abcdef", "r-0123456789abcdef"]
        {
            assert_eq!(validate_chosen_name(name), Ok(()));
        }
    }
}
