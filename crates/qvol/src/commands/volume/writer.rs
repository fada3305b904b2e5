//! `qvol volume handover` and `qvol volume unfence`.

use std::collections::BTreeSet;

use anyhow::bail;
use qvol_admin::{Client, HandoverRequest, VolumeReport};
use qvol_core::ClientId;

use super::{SelectorArgs, print_change};
use crate::commands::admin::Output;

#[derive(clap::Args)]
pub struct HandoverArgs {
    #[command(flatten)]
    volume: SelectorArgs,
    /// Let only this node write next. Its only guest becomes the writer, even if it is fenced
    #[arg(long, value_name = "NODE")]
    to: Option<String>,
    /// Make this client the writer, even if it is fenced: its ID, or its name in `qvol volume show`.
    /// A fenced guest's cache lacks what others have written since
    #[arg(long)]
    client: Option<String>,
}

impl HandoverArgs {
    pub fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let (name, selector) = (&self.volume.name, client.pin_volume(&self.volume.to_selector())?);
        let find_successor = |text: &str| {
            let volume = client.get_selected_volume(&selector)?;
            let VolumeReport { writing_clients, fenced_clients, connected_clients, .. } = volume;
            find_client(name, text, &[writing_clients, fenced_clients, connected_clients].concat())
        };
        let successor = self.client.as_deref().map(find_successor).transpose()?;
        let text = match (&successor, &self.to) {
            (Some(successor), _) => format!("client {successor} is the writer of {name}"),
            (None, Some(node)) => format!("handed {name} over to {node}"),
            (None, None) => {
                format!("{name} has no writer; any client that is not fenced may write")
            }
        };
        client.hand_over_volume(&selector, HandoverRequest { to: self.to, client: successor })?;
        print_change(client, output, &selector, text)
    }
}

#[derive(clap::Args)]
pub struct UnfenceArgs {
    #[command(flatten)]
    volume: SelectorArgs,
    /// Each one's ID, or its name in `qvol volume show`. One that still runs could corrupt the volume
    #[arg(required = true, value_name = "CLIENT")]
    clients: Vec<String>,
}

impl UnfenceArgs {
    pub fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let (name, selector) = (&self.volume.name, client.pin_volume(&self.volume.to_selector())?);
        let fenced_clients = client.get_selected_volume(&selector)?.fenced_clients;
        let clients = self.clients.iter().map(|text| find_client(name, text, &fenced_clients));
        let clients = clients.collect::<anyhow::Result<Vec<_>>>()?;
        let text = format!("unfenced on {name}: {}", clients.join(" "));
        client.unfence_clients(&selector, clients)?;
        print_change(client, output, &selector, text)
    }
}

/// Returns the one of `candidates` that is `text`, or whose ID is.
fn find_client(volume: &str, text: &str, candidates: &[String]) -> anyhow::Result<String> {
    let is_match = |candidate: &&str| {
        *candidate == text
            || candidate.parse::<ClientId>().is_ok_and(|client| client.get_label() == Some(text))
    };
    let matches: BTreeSet<_> = candidates.iter().map(String::as_str).filter(is_match).collect();
    match Vec::from_iter(matches)[..] {
        [client] => Ok(client.to_owned()),
        [] => bail!("{volume} has no such client as {text:?}; see `qvol volume show {volume}`"),
        ref several => bail!("several clients have the ID {text}; name one: {}", several.join(" ")),
    }
}
