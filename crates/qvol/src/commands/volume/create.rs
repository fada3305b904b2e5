//! `qvol volume create`.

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
    /// Create NAME-1 to NAME-N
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
            if let Some(error) = outcomes.pop().and_then(|outcome| outcome.error) {
                return Err(error.into());
            }
            return super::print_change(
                client,
                output,
                &name.as_str().into(),
                if self.if_not_exists {
                    format!("{name} exists")
                } else {
                    format!("created {name} ({size})")
                },
            );
        };
        let names: Vec<String> = (1..=count).map(|number| format!("{name}-{number}")).collect();
        let outcomes = self.create_all(client, &names)?;
        let created_count = outcomes.iter().filter(|outcome| outcome.error.is_none()).count();
        output.print_report(&outcomes, |_| {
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
        for name in names {
            qvol_core::validate_chosen_name(name).map_err(ApiError::invalid)?;
        }
        let bar = create_progress_bar(names.len() as u64, "{pos}/{len} volumes")?;
        let mut outcomes: Vec<CreateOutcome> = Vec::new();
        for batch in names.chunks(MAX_CREATE_BATCH) {
            outcomes.extend(client.create_volumes(&CreateRequest {
                names: batch.to_vec(),
                size_bytes: self.size,
                allow_oversize: self.allow_oversize,
                nodes: self.nodes.clone(),
            })?);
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
