//! The export name of a handshake. `docs/nbd.md` lists its forms.

use std::str::FromStr;

use qvol_core::{ClientName, SnapshotSelector, VolumeSelector, validate_name};
use qvol_nbd::SNAPSHOT_SEPARATOR;

const FORMS: &str =
    "NAME[:VOLUME_ID][+TAG], NAME@ID, NAME:VOLUME_ID@ID[+N] or NAME[:VOLUME_ID]/SNAPSHOT[:ID]";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExportName {
    pub volume: VolumeSelector,
    pub client: ClientName,
    /// Only of a [`ClientName::Plain`].
    pub tag: Option<String>,
    /// Only of a [`ClientName::Plain`] without a tag.
    pub snapshot: Option<SnapshotSelector>,
}

impl ExportName {
    /// Whether several connections with this name may write together.
    pub fn has_shared_group(&self, is_remote: bool) -> bool {
        self.client == ClientName::Plain && (self.tag.is_some() || !is_remote)
    }
}

impl From<VolumeSelector> for ExportName {
    fn from(volume: VolumeSelector) -> Self {
        Self { volume, client: ClientName::Plain, tag: None, snapshot: None }
    }
}

impl FromStr for ExportName {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        parse_export(text).map_err(|error| format!("the export name must be {FORMS}; {error}"))
    }
}

fn parse_export(text: &str) -> Result<ExportName, String> {
    if let Some((volume, snapshot)) = text.split_once(SNAPSHOT_SEPARATOR) {
        let volume = VolumeSelector::parse(volume)?;
        return Ok(ExportName { snapshot: Some(snapshot.parse()?), ..volume.into() });
    }
    let (volume, guest) = split_suffix(text, '@');
    let (volume, tag) = if guest.is_none() { split_suffix(volume, '+') } else { (volume, None) };
    tag.into_iter().try_for_each(validate_name)?;
    let volume = VolumeSelector::parse(volume)?;
    let client = match guest {
        None => ClientName::Plain,
        Some(guest) if volume.id.is_some() => ClientName::Guest(guest.parse()?),
        Some(id) => validate_name(id).map(|()| ClientName::Proxied(id.to_owned()))?,
    };
    Ok(ExportName { volume, client, tag: tag.map(str::to_owned), snapshot: None })
}

fn split_suffix(text: &str, separator: char) -> (&str, Option<&str>) {
    text.split_once(separator).map_or((text, None), |(prefix, suffix)| (prefix, Some(suffix)))
}

#[cfg(test)]
mod tests {
    use qvol_core::{GuestName, VolumeId};

    use super::*;

    #[test]
    fn each_form_parses() {
        let build_guest = |suffix| ClientName::Guest(GuestName { id: "a".into(), suffix });
        let id = Some(VolumeId(255));
        for (text, id, client, tag) in [
            ("vm", None, ClientName::Plain, None),
            ("vm+job", None, ClientName::Plain, Some("job")),
            ("vm@a", None, ClientName::Proxied("a".into()), None),
            ("vm:00000000000000ff", id, ClientName::Plain, None),
            ("vm:00000000000000ff+7", id, ClientName::Plain, Some("7")),
            ("vm:00000000000000ff@a", id, build_guest(0), None),
            ("vm:00000000000000ff@a+7", id, build_guest(7), None),
        ] {
            let volume = VolumeSelector { name: "vm".into(), id };
            assert_eq!(
                text.parse(),
                Ok(ExportName { volume, client, tag: tag.map(String::from), snapshot: None })
            );
        }
    }

    #[test]
    fn other_names_are_refused() {
        for text in [
            "",
            ":@",
            "vm/",
            "vm/a/b",
            "vm@a/b",
            "vm/a+b",
            "vm/a:ff",
            "vm@",
            "vm:",
            "vm+",
            "vm:ff@a",
            "vm@a@b",
            "vm+a+b",
            "vm+a@b",
            "vm@a+1",
            "vm@a:00000000000000ff",
            "vm+a:00000000000000ff",
            "vm:+0000000000000ff@a",
            "vm:00000000000000ff@a+b",
        ] {
            assert!(text.parse::<ExportName>().is_err(), "{text}");
        }
    }
}
