//! `qvol volume list`.

use qvol_admin::{Client, VolumeReport};

use super::show::format_list;
use crate::commands::admin::*;

#[derive(clap::Args)]
pub struct ListArgs {
    /// Only the volumes whose name starts with this
    #[arg(long)]
    prefix: Option<String>,
    /// Only the volumes that have a replica on this host
    #[arg(long)]
    host: Option<String>,
    /// Only the volumes of this tenant
    #[arg(long, value_name = "NAME")]
    tenant: Option<String>,
    /// Only the volumes in one of these states
    #[arg(long, value_delimiter = ',', value_parser = ["healthy", "rebuilding", "degraded", "unavailable", "unknown"])]
    state: Vec<String>,
}

impl ListArgs {
    pub fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let mut volumes = client.list_volumes()?;
        volumes.retain(|volume| self.includes_volume(volume));
        output.print_report(&volumes, |volumes| format_list(volumes))
    }

    fn includes_volume(&self, volume: &VolumeReport) -> bool {
        self.prefix.as_ref().is_none_or(|prefix| volume.name.starts_with(prefix))
            && self
                .host
                .as_ref()
                .is_none_or(|host| volume.replicas.iter().any(|it| it.node == *host))
            && (self.tenant.is_none() || volume.tenant == self.tenant)
            && (self.state.is_empty() || self.state.contains(&format_variant(volume.state)))
    }
}
