//! NBD URIs, as the NBD project's `doc/uri.md` defines them, without TLS.

use std::{fmt, fs, path::PathBuf, str::FromStr};

use anyhow::{Context, Result, bail, ensure};
use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};

use crate::client::Reconnect;

const DEFAULT_PORT: u16 = 10809;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Address {
    Unix(PathBuf),
    /// `HOST:PORT`.
    Tcp(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct NbdUri {
    text: String,
    pub(crate) address: Address,
    export_name: String,
}

impl NbdUri {
    /// The default export of the server at `socket`.
    pub fn from_socket(socket: PathBuf) -> Self {
        let text = format!("nbd+unix:///?socket={}", socket.display());
        Self { text, address: Address::Unix(socket), export_name: String::new() }
    }

    /// The export name without its `:VOLUME_ID`, `+TAG` and `@CLIENT_ID`.
    pub fn get_volume_name(&self) -> &str {
        self.export_name.split_once([':', '+', '@']).map_or(&self.export_name, |(name, _)| name)
    }

    pub(crate) fn is_guest(&self) -> bool {
        self.export_name.contains(':') && self.export_name.contains('@')
    }

    /// Returns the name to ask for. A client that reconnects omits its `+TAG`, because the server does
    /// not order the writes of one tag: a late one of a lost connection could replace a newer one.
    pub(crate) fn get_export_name(&self, reconnect: Reconnect) -> &str {
        let name = &self.export_name;
        let has_tag = reconnect != Reconnect::Never && !name.contains('@');
        name.split_once('+').filter(|_| has_tag).map_or(name, |(prefix, _)| prefix)
    }

    /// Whether several connections may write together. Otherwise each would close the others.
    pub(crate) fn has_shared_group(&self, reconnect: Reconnect) -> bool {
        let name = self.get_export_name(reconnect);
        !name.contains('@') && (matches!(self.address, Address::Unix(_)) || name.contains('+'))
    }
}

impl FromStr for NbdUri {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let decode = |part| anyhow::Ok(percent_decode_str(part).decode_utf8()?.into_owned());
        let (scheme, rest) = text.split_once("://").unwrap_or_default();
        let (rest, query) = rest.split_once('?').unwrap_or((rest, ""));
        let (authority, export_name) = rest.split_once('/').unwrap_or((rest, ""));
        let socket = query.split('&').find_map(|parameter| parameter.strip_prefix("socket="));
        let has_port = authority.contains(':') && !authority.ends_with(']');
        let address = match (scheme, socket) {
            ("nbd+unix", Some(path)) if authority.is_empty() => Address::Unix(decode(path)?.into()),
            ("nbd", None) if has_port => Address::Tcp(authority.to_owned()),
            ("nbd", None) if !authority.is_empty() => {
                Address::Tcp(format!("{authority}:{DEFAULT_PORT}"))
            }
            _ => bail!(
                "unsupported URI {text:?}; use nbd+unix:///NAME?socket=PATH or nbd://HOST:PORT/NAME"
            ),
        };
        let export_name = decode(export_name)?;
        ensure!(export_name.len() <= 4096, "the export name exceeds NBD's limit of 4096 bytes");
        Ok(Self { text: text.to_owned(), address, export_name })
    }
}

impl TryFrom<String> for NbdUri {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<NbdUri> for String {
    fn from(uri: NbdUri) -> Self {
        uri.text
    }
}

impl fmt::Display for NbdUri {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.text)
    }
}

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct UriArgs {
    /// One for each volume: nbd+unix:///NAME?socket=PATH or nbd://HOST:PORT/NAME
    #[arg(value_name = "URI")]
    uris: Vec<NbdUri>,
    /// Read more URIs from this file, one on each line
    #[arg(long, value_name = "FILE")]
    uri_file: Option<PathBuf>,
}

impl UriArgs {
    pub fn load_uris(&self) -> Result<Vec<NbdUri>> {
        let mut uris = self.uris.clone();
        if let Some(path) = &self.uri_file {
            let text = fs::read_to_string(path)
                .with_context(|| format!("cannot read --uri-file {}", path.display()))?;
            for line in text.lines().map(str::trim).filter(|line| !line.is_empty()) {
                uris.push(line.parse()?);
            }
        }
        let mut seen = std::collections::HashSet::new();
        if let Some(uri) = uris.iter().find(|uri| !seen.insert(&uri.text)) {
            bail!("{uri} is given twice; give each volume once");
        }
        Ok(uris)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_unix_and_tcp_uris() {
        let tcp = |address: &str| Address::Tcp(address.into());
        for (text, address, export_name) in [
            ("nbd+unix:///a@vm?socket=/x%20y/s", Address::Unix("/x y/s".into()), "a@vm"),
            ("nbd+unix://?socket=s", Address::Unix("s".into()), ""),
            ("nbd://host:1/a", tcp("host:1"), "a"),
            ("nbd://host", tcp("host:10809"), ""),
            ("nbd://[::1]/a%2Fb", tcp("[::1]:10809"), "a/b"),
        ] {
            let uri: NbdUri = text.parse().unwrap();
            assert_eq!((uri.address, uri.export_name.as_str()), (address, export_name));
        }
    }

    #[test]
    fn a_tag_is_used_only_without_reconnections() {
        for (text, reconnect, export_name, has_shared_group) in [
            ("nbd://host/a+job", Reconnect::Never, "a+job", true),
            ("nbd://host/a+job", Reconnect::Fast, "a", false),
            ("nbd://host/a", Reconnect::Never, "a", false),
            ("nbd://host/a:ff@vm+2", Reconnect::Qemu, "a:ff@vm+2", false),
            ("nbd+unix:///a?socket=s", Reconnect::Fast, "a", true),
            ("nbd+unix:///a@vm?socket=s", Reconnect::Never, "a@vm", false),
        ] {
            let uri: NbdUri = text.parse().unwrap();
            assert_eq!(uri.get_volume_name(), "a");
            assert_eq!(uri.get_export_name(reconnect), export_name, "{text}");
            assert_eq!(uri.has_shared_group(reconnect), has_shared_group, "{text}");
        }
    }

    #[test]
    fn rejects_other_uris() {
        for text in ["", "disk", "nbds://host/a", "nbd+unix:///a", "nbd:///a", "nbd://h/%ff"] {
            assert!(text.parse::<NbdUri>().is_err(), "{text}");
        }
    }
}
