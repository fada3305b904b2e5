//! How clients name an export: as an NBD URI, as QEMU options and as libvirt XML.

use std::{fmt, str::FromStr};

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use qvol_core::{BLOCK_SIZE, GuestName, NodeId, VolumeId, VolumeSelector};
use serde::{Deserialize, Serialize};

/// QEMU holds requests for this long while it reconnects, and fails them afterwards. Its default,
/// 0, would turn every restart of a node into I/O errors.
const RECONNECT_DELAY_SECONDS: u32 = 86_400;
/// Lets a guest start while its host's node is still starting.
const OPEN_TIMEOUT_SECONDS: u32 = 30;
/// The length of virtio-blk's serial number.
const MAX_SERIAL_LENGTH: usize = 20;
const URI_ESCAPES: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~').remove(b'/').remove(b'@');

/// In a path, unlike in a query string, no parser takes `+` for a space.
const EXPORT_ESCAPES: &AsciiSet = &URI_ESCAPES.remove(b'+');

/// Returns a guest ID that is made of the low 48 bits of `bits`.
pub fn format_guest_id(bits: u64) -> String {
    format!("guest-{:012x}", bits % (1 << 48))
}

/// Derived from `original_name`, so that the guest's `/dev/disk/by-id` outlives `volume recover`.
pub fn format_disk_serial(volume_name: &str, original_name: Option<&str>) -> String {
    let name = original_name.unwrap_or(volume_name);
    if name.len() <= MAX_SERIAL_LENGTH { name.into() } else { NodeId::from_name(name).to_string() }
}

/// A guest's export name: `NAME:VOLUME_ID@ID[+N]`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct GuestExport {
    pub volume_name: String,
    pub volume_id: VolumeId,
    pub guest: GuestName,
}

impl GuestExport {
    pub fn to_selector(&self) -> VolumeSelector {
        VolumeSelector { name: self.volume_name.clone(), id: Some(self.volume_id) }
    }
}

impl fmt::Display for GuestExport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}@{}", self.to_selector(), self.guest)
    }
}

impl FromStr for GuestExport {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_parts = || {
            let (volume, guest) = text.split_once('@')?;
            let (name, id) = volume.split_once(':')?;
            qvol_core::validate_name(name).ok()?;
            let (volume_id, guest) = (id.parse().ok()?, guest.parse().ok()?);
            Some(Self { volume_name: name.to_owned(), volume_id, guest })
        };
        parse_parts().ok_or_else(|| {
            format!("{text:.200?} is not a guest's export name, NAME:VOLUME_ID@ID[+N]")
        })
    }
}

impl TryFrom<String> for GuestExport {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<GuestExport> for String {
    fn from(export: GuestExport) -> Self {
        export.to_string()
    }
}

#[derive(Clone, Debug)]
pub enum Endpoint {
    Unix {
        path: String,
    },
    /// An IPv6 `host` has no brackets. `tls_directory` holds the client's certificate.
    Tcp {
        host: String,
        port: u16,
        tls_directory: Option<String>,
    },
}

impl Endpoint {
    /// Parses `HOST:PORT`.
    pub fn parse_tcp(address: &str, tls_directory: Option<String>) -> Option<Self> {
        let (host, port) = address.rsplit_once(':')?;
        let host = host.trim_matches(['[', ']']).into();
        Some(Self::Tcp { host, port: port.parse().ok()?, tls_directory })
    }

    pub fn format_uri(&self, export_name: &str) -> String {
        let encode = |text: &str| utf8_percent_encode(text, URI_ESCAPES).to_string();
        let name = utf8_percent_encode(export_name, EXPORT_ESCAPES);
        match self {
            Self::Unix { path } => format!("nbd+unix:///{name}?socket={}", encode(path)),
            Self::Tcp { host, port, tls_directory } => {
                let host = if host.contains(':') { format!("[{host}]") } else { host.clone() };
                match tls_directory {
                    Some(directory) => {
                        format!(
                            "nbds://{host}:{port}/{name}?tls-certificates={}",
                            encode(directory)
                        )
                    }
                    None => format!("nbd://{host}:{port}/{name}"),
                }
            }
        }
    }

    /// Returns the arguments that define the TLS credentials for a tool such as `qemu-img`, if it
    /// needs any, and the options of a block node for `export_name`.
    pub fn build_qemu_tool_options(&self, export_name: &str) -> (Vec<String>, serde_json::Value) {
        use serde_json::json;
        let server = match self {
            Self::Unix { path } => json!({ "type": "unix", "path": path }),
            Self::Tcp { host, port, .. } => {
                json!({ "type": "inet", "host": host, "port": port.to_string(), "keep-alive": true })
            }
        };
        let mut node = json!({ "driver": "nbd", "server": server, "export": export_name });
        let Some(directory) = self.get_tls_directory() else { return (Vec::new(), node) };
        node["tls-creds"] = "tls".into();
        let directory = escape_qemu_option(directory);
        (vec![format!("--object=tls-creds-x509,id=tls,endpoint=client,dir={directory}")], node)
    }

    fn get_tls_directory(&self) -> Option<&str> {
        match self {
            Self::Unix { .. } => None,
            Self::Tcp { tls_directory, .. } => tls_directory.as_deref(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bus {
    Virtio,
    /// virtio-scsi. Unlike virtio-blk, it can tell the guest that the disk does not rotate.
    Scsi,
}

/// A guest's disk.
///
/// The device has no write cache, since an answered write is durable, and 4 KiB physical blocks, so
/// that the guest avoids partial blocks. Its logical blocks stay at 512 bytes, on which partition
/// tables and file systems depend.
#[derive(Clone, Debug)]
pub struct GuestDisk {
    pub export: GuestExport,
    /// See [`crate::VolumeReport::original_name`].
    pub original_name: Option<String>,
    pub endpoint: Endpoint,
    pub bus: Bus,
}

impl GuestDisk {
    /// QEMU limits a node name to 31 characters, and a volume's name may be longer.
    fn format_node_name(&self) -> String {
        format!("qvol-{}", NodeId::from_name(&self.export.volume_name))
    }

    fn format_serial(&self) -> String {
        format_disk_serial(&self.export.volume_name, self.original_name.as_deref())
    }

    /// Returns the arguments of `qemu-system-*`. On an error, such as a full cluster or a fenced
    /// writer, QEMU pauses the guest instead of passing the error on.
    pub fn list_qemu_arguments(&self) -> Vec<String> {
        let server = match &self.endpoint {
            Endpoint::Unix { path } => {
                format!("server.type=unix,server.path={}", escape_qemu_option(path))
            }
            // Without keep-alive, QEMU never notices that the server's machine has rebooted.
            Endpoint::Tcp { host, port, .. } => format!(
                "server.type=inet,server.host={},server.port={port},server.keep-alive=on",
                escape_qemu_option(host)
            ),
        };
        self.build_qemu_arguments("-blockdev", &format!("{server},export={}", self.export))
    }

    /// Returns [`Self::list_qemu_arguments`] as one line for a shell.
    ///
    /// `$(...)` splits at spaces and ignores quotes, so a socket path that would need quotes is
    /// percent-encoded in a URI, which only `-drive` accepts.
    pub fn format_qemu_command_line(&self) -> String {
        let arguments = match &self.endpoint {
            Endpoint::Unix { path } if needs_quotes(path) => {
                let uri = self.endpoint.format_uri(&self.export.to_string());
                self.build_qemu_arguments("-drive", &format!("if=none,file={uri}"))
            }
            _ => self.list_qemu_arguments(),
        };
        let quote = |argument: String| match needs_quotes(&argument) {
            true => format!("'{}'", argument.replace('\'', r"'\''")),
            false => argument,
        };
        arguments.into_iter().map(quote).collect::<Vec<_>>().join(" ")
    }

    fn build_qemu_arguments(&self, backend_flag: &str, source: &str) -> Vec<String> {
        let (node_name, serial) = (self.format_node_name(), self.format_serial());
        let tls_directory = self.endpoint.get_tls_directory();
        let tls = tls_directory.map_or(String::new(), |_| format!(",tls-creds={node_name}-tls"));
        let backend = format!(
            "driver=nbd,node-name={node_name},{source}{tls},\
             reconnect-delay={RECONNECT_DELAY_SECONDS},open-timeout={OPEN_TIMEOUT_SECONDS},\
             discard=unmap,detect-zeroes=unmap"
        );
        let properties = format!(
            "drive={node_name},id={node_name}-disk,serial={serial},\
             physical_block_size={BLOCK_SIZE},write-cache=off,werror=stop,rerror=stop"
        );
        let mut options = vec![(backend_flag, backend)];
        match self.bus {
            Bus::Virtio => options.push(("-device", format!("virtio-blk-pci,{properties}"))),
            Bus::Scsi => options.extend([
                ("-device", format!("virtio-scsi-pci,id={node_name}-scsi")),
                ("-device", format!("scsi-hd,bus={node_name}-scsi.0,{properties},rotation_rate=1")),
            ]),
        }
        options.extend(tls_directory.map(escape_qemu_option).map(|directory| {
            (
                "-object",
                format!("tls-creds-x509,id={node_name}-tls,endpoint=client,dir={directory}"),
            )
        }));
        options.into_iter().flat_map(|(flag, value)| [flag.to_owned(), value]).collect()
    }

    /// Returns a `<disk>` element. libvirt before 9.2 rejects one that `has_reconnect`.
    ///
    /// It is not `<shareable/>`, which `virsh migrate --copy-storage-all` skips even if the destination differs.
    pub fn format_libvirt_xml(&self, target_device: &str, has_reconnect: bool) -> String {
        let host = match &self.endpoint {
            Endpoint::Unix { path } => format!("transport='unix' socket='{}'", escape_xml(path)),
            Endpoint::Tcp { host, port, .. } => {
                format!("name='{}' port='{port}'", escape_xml(host))
            }
        };
        let tls = if self.endpoint.get_tls_directory().is_some() { " tls='yes'" } else { "" };
        let reconnect = match has_reconnect {
            true => format!("\n    <reconnect delay='{RECONNECT_DELAY_SECONDS}'/>"),
            false => String::new(),
        };
        let bus = match self.bus {
            Bus::Virtio => "bus='virtio'",
            Bus::Scsi => "bus='scsi' rotation_rate='1'",
        };
        let (name, serial) = (&self.export, self.format_serial());
        let target_device = escape_xml(target_device);
        format!(
            "<disk type='network' device='disk'>
  <driver name='qemu' type='raw' cache='directsync' discard='unmap' detect_zeroes='unmap' error_policy='stop' rerror_policy='stop'/>
  <source protocol='nbd' name='{name}'{tls}>
    <host {host}/>{reconnect}
  </source>
  <blockio logical_block_size='512' physical_block_size='{BLOCK_SIZE}'/>
  <serial>{serial}</serial>
  <target dev='{target_device}' {bus}/>
</disk>"
        )
    }
}

fn needs_quotes(text: &str) -> bool {
    !text.chars().all(|next| next.is_ascii_alphanumeric() || "-_.,=/@:+%?~".contains(next))
}

fn escape_qemu_option(text: &str) -> String {
    text.replace(',', ",,")
}

fn escape_xml(text: &str) -> String {
    let escape = |character: char| match character {
        '&' | '<' | '>' | '\'' | '"' | '\t' | '\n' | '\r' => format!("&#{};", u32::from(character)),
        _ => character.to_string(),
    };
    text.chars().map(escape).collect()
}
