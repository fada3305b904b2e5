//! What `qvol volume create` and `qvol volume clone` share: the new names, and their outcomes.

use qvol_admin::{ApiError, Client, CreateOutcome, ErrorKind, MAX_CREATE_BATCH};

use crate::commands::admin::*;

#[derive(clap::Args)]
pub struct NamingArgs {
    pub name: String,
    /// Use NAME as a prefix, append the volume's id and print the name. Needs no store
    #[arg(long)]
    pub generate_name: bool,
    /// Create NAME-1 to NAME-N, or N volumes with generated names
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=100_000))]
    pub count: Option<u32>,
}

impl NamingArgs {
    pub fn list_names(&self) -> Result<Vec<String>, ApiError> {
        let name = &self.name;
        let names = match self.count {
            Some(count) if !self.generate_name => {
                Vec::from_iter((1..=count).map(|number| format!("{name}-{number}")))
            }
            count => vec![name.clone(); count.unwrap_or(1) as usize],
        };
        let validate_name = match self.generate_name {
            true => qvol_core::validate_name,
            false => qvol_core::validate_chosen_name,
        };
        names.iter().try_for_each(|name| validate_name(name)).map_err(ApiError::invalid)?;
        Ok(names)
    }

    pub fn create_in_batches(
        &self,
        client: &Client,
        names: &[String],
        mut create_batch: impl FnMut(&[String]) -> anyhow::Result<Vec<CreateOutcome>>,
    ) -> anyhow::Result<Vec<CreateOutcome>> {
        let bar = create_progress_bar(names.len() as u64, "{pos}/{len} volumes")?;
        let mut outcomes: Vec<CreateOutcome> = Vec::new();
        let mut remaining = names;
        while !remaining.is_empty() {
            // Each batch may go to another node, of another release.
            let batch_size = match remaining.len() {
                count @ ..=MAX_CREATE_BATCH => count,
                count => count.min(client.get_max_create_batch()),
            };
            let batch;
            (batch, remaining) = remaining.split_at(batch_size);
            match create_batch(batch) {
                Ok(batch_outcomes) => outcomes.extend(batch_outcomes),
                // Only the output tells the caller the names of the earlier batches.
                Err(error) if self.generate_name && !outcomes.is_empty() => {
                    let to_api_error = |error| ApiError::unavailable(format!("{error:#}"));
                    let error = Some(error.downcast().unwrap_or_else(to_api_error));
                    outcomes.push(CreateOutcome { name: self.name.clone(), error });
                    break;
                }
                Err(error) => return Err(error),
            }
            bar.inc(batch.len() as u64);
            // Each later batch would only wait out the same timeout.
            let mut errors = outcomes.iter().filter_map(|outcome| outcome.error.as_ref());
            if errors.any(|error| error.kind == ErrorKind::Unavailable) {
                break;
            }
        }
        bar.finish_and_clear();
        Ok(outcomes)
    }

    /// Prints the outcomes, as an array in JSON, and fails unless every volume was created.
    pub fn report_outcomes(
        &self,
        outcomes: &[CreateOutcome],
        size_bytes: u64,
        output: Output,
    ) -> anyhow::Result<()> {
        let first_error = outcomes.iter().find_map(|outcome| outcome.error.clone());
        if let (None, Some(error)) = (self.count, &first_error) {
            return Err(error.clone().into());
        }
        let (name, size) = (&self.name, format_size(size_bytes));
        let created = outcomes.iter().filter(|outcome| outcome.error.is_none());
        let created_names = Vec::from_iter(created.map(|outcome| outcome.name.as_str()));
        let created_count = created_names.len();
        output.print_report(&outcomes, |_| match self.count {
            _ if self.generate_name => created_names.join("\n"),
            Some(count) => format!(
                "created {created_count} of the volumes {name}-1 to {name}-{count} ({size} each)"
            ),
            None => format!("created {name} ({size})"),
        })?;
        let Some(error) = first_error else { return Ok(()) };
        let missing_count = self.count.unwrap_or(1) as usize - created_count;
        Err(anyhow::Error::from(error)
            .context(format!("{missing_count} volumes were not created; the first")))
    }
}
