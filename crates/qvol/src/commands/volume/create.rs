//! `qvol volume create`.

use anyhow::Context;
use qvol_admin::{
    ApiError, Client, CreateOutcome, CreateRequest, ErrorKind, VolumeReport, has_unfinished_import,
};

use super::{batches::NamingArgs, placement::PlacementArgs};
use crate::commands::admin::*;

#[derive(clap::Args)]
pub struct CreateArgs {
    #[command(flatten)]
    naming: NamingArgs,
    /// Such as 10GiB or 10G. Space is allocated as it is written
    #[arg(long, value_parser = super::parse_volume_size)]
    size: u64,
    #[command(flatten)]
    placement: PlacementArgs,
    /// Succeed if the volume exists, and has at least this size
    #[arg(long, conflicts_with = "generate_name")]
    if_not_exists: bool,
}

impl CreateArgs {
    pub fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let mut outcomes = self.create_all(client)?;
        if self.naming.count.is_some() {
            return self.naming.report_outcomes(&outcomes, self.size, output);
        }
        let CreateOutcome { name, error } = outcomes.pop().context("the reply has no outcome")?;
        if let Some(error) = error {
            return Err(error.into());
        }
        let text = match self.naming.generate_name {
            true => name.clone(),
            false if self.if_not_exists => format!("{name} exists"),
            false => format!("created {name} ({})", format_size(self.size)),
        };
        super::print_change(client, output, &name.as_str().into(), text)
    }

    fn create_all(&self, client: &Client) -> anyhow::Result<Vec<CreateOutcome>> {
        let mut outcomes =
            self.naming.create_in_batches(client, &self.naming.list_names()?, |batch| {
                Ok(client.create_volumes(&CreateRequest {
                    generate_names: self.naming.generate_name,
                    ..self.placement.build_request(batch, self.size)
                })?)
            })?;
        let is_refused =
            |error: &mut ApiError| self.if_not_exists && error.kind == ErrorKind::Refused;
        for CreateOutcome { name, error } in &mut outcomes {
            if let Some(refusal) = error.take_if(is_refused) {
                *error = client
                    .get_volume(name)
                    .map_or(Some(refusal), |it| self.check_existing(&it).err());
            }
        }
        Ok(outcomes)
    }

    fn check_existing(&self, volume: &VolumeReport) -> Result<(), ApiError> {
        let cause = match volume.size_bytes {
            _ if self.placement.tenant.is_some() && volume.tenant != self.placement.tenant => {
                "is not that tenant's".to_owned()
            }
            0 => "none of its hosts answers".to_owned(),
            _ if has_unfinished_import(&volume.snapshots) => "its import is unfinished".to_owned(),
            size_bytes if size_bytes < self.size => format!("has only {}", format_size(size_bytes)),
            _ => return Ok(()),
        };
        Err(ApiError::refused(format!("the volume {} exists, but {cause}", volume.name)))
    }
}
