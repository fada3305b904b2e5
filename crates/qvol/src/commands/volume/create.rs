//! `qvol volume create`.

use anyhow::Context;
use qvol_admin::{
    ApiError, Client, CreateOutcome, CreateRequest, ErrorKind, MAX_CREATE_BATCH, VolumeReport,
    has_unfinished_import,
};

use crate::commands::admin::*;

#[derive(clap::Args)]
pub struct CreateArgs {
    name: String,
    /// Such as 10GiB or 10G. Space is allocated as it is written
    #[arg(long, value_parser = super::parse_volume_size)]
    size: u64,
    /// Accept a size above both 256 GiB and ten times the largest disk
    #[arg(long)]
    allow_oversize: bool,
    /// Put a replica on each of these hosts, and place the others by rack and free space
    #[arg(long, value_name = "A,B,C", value_delimiter = ',')]
    nodes: Vec<String>,
    /// Use NAME as a prefix, append the volume's id and print the name. Needs no store
    #[arg(long, conflicts_with = "if_not_exists")]
    generate_name: bool,
    /// Create NAME-1 to NAME-N, or N volumes with generated names
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=100_000))]
    count: Option<u32>,
    /// Succeed if the volume exists, and has at least this size
    #[arg(long)]
    if_not_exists: bool,
}

impl CreateArgs {
    pub fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let (name, size) = (&self.name, format_size(self.size));
        let Some(count) = self.count else {
            let mut outcomes = self.create_all(client, std::slice::from_ref(name))?;
            let CreateOutcome { name, error } =
                outcomes.pop().context("the reply has no outcome")?;
            if let Some(error) = error {
                return Err(error.into());
            }
            let text = match self.generate_name {
                true => name.clone(),
                false if self.if_not_exists => format!("{name} exists"),
                false => format!("created {name} ({size})"),
            };
            return super::print_change(client, output, &name.as_str().into(), text);
        };
        let names = match self.generate_name {
            true => vec![name.clone(); count as usize],
            false => Vec::from_iter((1..=count).map(|number| format!("{name}-{number}"))),
        };
        let outcomes = self.create_all(client, &names)?;
        let created = outcomes.iter().filter(|outcome| outcome.error.is_none());
        let created_names = Vec::from_iter(created.map(|outcome| outcome.name.as_str()));
        let created_count = created_names.len();
        output.print_report(&outcomes, |_| {
            if self.generate_name {
                return created_names.join("\n");
            }
            format!(
                "created {created_count} of the volumes {name}-1 to {name}-{count} ({size} each)"
            )
        })?;
        if let Some(error) = outcomes.iter().find_map(|outcome| outcome.error.as_ref()) {
            let context =
                format!("{} volumes were not created; the first", names.len() - created_count);
            return Err(anyhow::Error::from(error.clone()).context(context));
        }
        Ok(())
    }

    fn create_all(&self, client: &Client, names: &[String]) -> anyhow::Result<Vec<CreateOutcome>> {
        let validate_name = match self.generate_name {
            true => qvol_core::validate_name,
            false => qvol_core::validate_chosen_name,
        };
        names.iter().try_for_each(|name| validate_name(name)).map_err(ApiError::invalid)?;
        let bar = create_progress_bar(names.len() as u64, "{pos}/{len} volumes")?;
        let mut outcomes: Vec<CreateOutcome> = Vec::new();
        for batch in names.chunks(MAX_CREATE_BATCH) {
            let result = client.create_volumes(&CreateRequest {
                names: batch.to_vec(),
                generate_names: self.generate_name,
                size_bytes: self.size,
                allow_oversize: self.allow_oversize,
                nodes: self.nodes.clone(),
            });
            match result {
                Ok(batch_outcomes) => outcomes.extend(batch_outcomes),
                // Only the output tells the caller the names of the earlier batches.
                Err(error) if self.generate_name && !outcomes.is_empty() => {
                    outcomes.push(CreateOutcome { name: self.name.clone(), error: Some(error) });
                    break;
                }
                Err(error) => return Err(error.into()),
            }
            bar.inc(batch.len() as u64);
            // Each later batch would only wait out the same timeout.
            let mut errors = outcomes.iter().filter_map(|outcome| outcome.error.as_ref());
            if errors.any(|error| error.kind == ErrorKind::Unavailable) {
                break;
            }
        }
        bar.finish_and_clear();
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
            0 => "none of its hosts answers".to_owned(),
            _ if has_unfinished_import(&volume.snapshots) => "its import is unfinished".to_owned(),
            size_bytes if size_bytes < self.size => format!("has only {}", format_size(size_bytes)),
            _ => return Ok(()),
        };
        Err(ApiError::refused(format!("the volume {} exists, but {cause}", volume.name)))
    }
}
