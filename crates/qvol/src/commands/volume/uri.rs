//! `qvol volume uri`.

use anyhow::{Context, anyhow};
use qvol_admin::{Client, Endpoint, Export};

use crate::commands::admin::*;

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    /// An NBD URI, for qemu-img, nbdcopy and fio
    Uri,
    /// Options of qemu-system, with reconnection turned on
    Qemu,
    /// A disk element for libvirt 9.2 or later, with reconnection turned on
    Libvirt,
}

#[derive(clap::Args)]
pub struct UriArgs {
    name: String,
    #[arg(long, value_enum, default_value = "uri")]
    format: Format,
    /// Connect to this node [default: the first that answers, which on a host is its own]
    #[arg(long, value_name = "NAME")]
    node: Option<String>,
    /// Use the node's TCP listener instead of its Unix socket
    #[arg(long)]
    tcp: bool,
    /// Use this Unix socket, such as that of `qvol attach`
    #[arg(long, value_name = "PATH", conflicts_with_all = ["node", "tcp"])]
    socket: Option<std::path::PathBuf>,
    /// Name the client, so that it stays fenced if superseded: needed behind a proxy or a shared address
    #[arg(long, value_name = "ID")]
    client_id: Option<String>,
    /// The guest's device in libvirt XML
    #[arg(long, value_name = "DEVICE", default_value = "vda")]
    target: String,
}

#[derive(serde::Serialize)]
struct UriReport {
    uri: String,
    qemu_arguments: [String; 4],
    libvirt_xml: String,
}

impl UriArgs {
    pub fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        if let Some(client_id) = &self.client_id {
            qvol_core::validate_name(client_id).map_err(|error| anyhow!("--client-id: {error}"))?;
        }
        let volume = client.get_volume(&self.name)?.name;
        let endpoint = self.find_endpoint(client)?;
        let export = Export { volume, client_id: self.client_id, endpoint };
        let report = UriReport {
            uri: export.format_uri(),
            qemu_arguments: export.list_qemu_arguments(),
            libvirt_xml: export.format_libvirt_xml(&self.target),
        };
        output.print_report(&report, |report| match self.format {
            Format::Uri => report.uri.clone(),
            Format::Qemu => report.qemu_arguments.each_ref().map(|a| quote_argument(a)).join(" "),
            Format::Libvirt => report.libvirt_xml.clone(),
        })
    }

    fn find_endpoint(&self, client: &Client) -> anyhow::Result<Endpoint> {
        if let Some(socket) = &self.socket {
            let path = std::path::absolute(socket)?.into_os_string().into_string();
            return Ok(Endpoint::Unix {
                path: path.map_err(|_| anyhow!("--socket is not UTF-8"))?,
            });
        }
        let node = self.node.clone().map_or_else(|| client.get_node(), Ok)?;
        let listeners = client.get_nbd_listeners(&node)?;
        match listeners.socket {
            Some(path) if !self.tcp => Ok(Endpoint::Unix { path }),
            _ => listeners.address.as_deref().and_then(Endpoint::parse_tcp).with_context(|| {
                format!("{node} has no TCP listener for NBD; set `nbd_listen` in its config")
            }),
        }
    }
}

/// Quotes only where a shell needs it, so that `qemu-system-x86_64 $(qvol volume uri ...)` works.
fn quote_argument(argument: &str) -> String {
    if argument.chars().all(|next| next.is_ascii_alphanumeric() || "-_.,=/@:+%".contains(next)) {
        argument.to_owned()
    } else {
        format!("'{}'", argument.replace('\'', r"'\''"))
    }
}
