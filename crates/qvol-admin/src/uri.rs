//! How clients name an export: as an NBD URI, as QEMU options and as libvirt XML.

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

/// QEMU holds requests for this long while it reconnects, and fails them afterwards. Its default,
/// 0, would turn every restart of a node into I/O errors.
const RECONNECT_DELAY_SECONDS: u32 = 86_400;
/// Lets a guest start while its host's node is still starting.
const OPEN_TIMEOUT_SECONDS: u32 = 30;
const URI_ESCAPES: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~').remove(b'/').remove(b'@');

#[derive(Clone, Debug)]
pub enum Endpoint {
    Unix {
        path: String,
    },
    /// An IPv6 `host` has no brackets.
    Tcp {
        host: String,
        port: u16,
    },
}

impl Endpoint {
    /// Parses `HOST:PORT`.
    pub fn parse_tcp(address: &str) -> Option<Self> {
        let (host, port) = address.rsplit_once(':')?;
        Some(Self::Tcp { host: host.trim_matches(['[', ']']).into(), port: port.parse().ok()? })
    }
}

#[derive(Clone, Debug)]
pub struct Export {
    pub volume: String,
    pub client_id: Option<String>,
    pub endpoint: Endpoint,
}

impl Export {
    fn get_export_name(&self) -> String {
        match &self.client_id {
            Some(client_id) => format!("{}@{client_id}", self.volume),
            None => self.volume.clone(),
        }
    }

    pub fn format_uri(&self) -> String {
        let encode = |text: &str| utf8_percent_encode(text, URI_ESCAPES).to_string();
        let name = encode(&self.get_export_name());
        match &self.endpoint {
            Endpoint::Unix { path } => format!("nbd+unix:///{name}?socket={}", encode(path)),
            Endpoint::Tcp { host, port } if host.contains(':') => {
                format!("nbd://[{host}]:{port}/{name}")
            }
            Endpoint::Tcp { host, port } => format!("nbd://{host}:{port}/{name}"),
        }
    }

    /// Returns the arguments of `qemu-system-*` for a virtio disk. On an error, such as a full
    /// cluster or a fenced writer, QEMU pauses the guest instead of passing the error on.
    pub fn list_qemu_arguments(&self) -> [String; 4] {
        let escape = |text: &str| text.replace(',', ",,");
        let server = match &self.endpoint {
            Endpoint::Unix { path } => format!("server.type=unix,server.path={}", escape(path)),
            // Without keep-alive, QEMU never notices that the server's machine has rebooted.
            Endpoint::Tcp { host, port } => format!(
                "server.type=inet,server.host={},server.port={port},server.keep-alive=on",
                escape(host)
            ),
        };
        // QEMU limits a node name to 31 characters, and a volume's name may be longer.
        let node_name = format!("qvol-{}", qvol_core::NodeId::from_name(&self.volume));
        [
            "-blockdev".into(),
            format!(
                "driver=nbd,node-name={node_name},{server},export={},\
                 reconnect-delay={RECONNECT_DELAY_SECONDS},open-timeout={OPEN_TIMEOUT_SECONDS},\
                 discard=unmap",
                escape(&self.get_export_name())
            ),
            "-device".into(),
            format!("virtio-blk-pci,drive={node_name},werror=stop,rerror=stop"),
        ]
    }

    /// Returns a `<disk>` element. `<reconnect>` needs libvirt 9.2.
    pub fn format_libvirt_xml(&self, target_device: &str) -> String {
        let host = match &self.endpoint {
            Endpoint::Unix { path } => format!("transport='unix' socket='{}'", escape_xml(path)),
            Endpoint::Tcp { host, port } => format!("name='{}' port='{port}'", escape_xml(host)),
        };
        let (name, target_device) =
            (escape_xml(&self.get_export_name()), escape_xml(target_device));
        format!(
            "<disk type='network' device='disk'>
  <driver name='qemu' type='raw' cache='none' discard='unmap' error_policy='stop' rerror_policy='stop'/>
  <source protocol='nbd' name='{name}'>
    <host {host}/>
    <reconnect delay='{RECONNECT_DELAY_SECONDS}'/>
  </source>
  <target dev='{target_device}' bus='virtio'/>
</disk>"
        )
    }
}

fn escape_xml(text: &str) -> String {
    let escape = |character: char| match character {
        '&' | '<' | '>' | '\'' | '"' | '\t' | '\n' | '\r' => format!("&#{};", u32::from(character)),
        _ => character.to_string(),
    };
    text.chars().map(escape).collect()
}
