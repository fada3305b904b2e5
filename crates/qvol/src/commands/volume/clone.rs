//! `qvol volume clone`.

use qvol_admin::{ApiError, Client, CloneRequest, CreateOutcome};

use super::{batches::NamingArgs, placement::PlacementArgs};
use crate::commands::{
    admin::*,
    image::wait_for_publication,
    snapshot::{SnapshotPath, parse_path},
};

#[derive(clap::Args)]
pub struct CloneArgs {
    /// With SNAPSHOT:ID, a published image suffices, even if VOLUME is down or deleted
    #[arg(value_name = "VOLUME/SNAPSHOT", value_parser = parse_path)]
    snapshot: SnapshotPath,
    #[command(flatten)]
    naming: NamingArgs,
    /// At least the snapshot's size, which is the default
    #[arg(long, value_parser = super::parse_volume_size)]
    size: Option<u64>,
    #[command(flatten)]
    placement: PlacementArgs,
    /// Put a replica on the guest's host, unless that is down, draining or full
    #[arg(long, value_name = "HOST")]
    near: Option<String>,
}

impl CloneArgs {
    pub fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let names = self.naming.list_names()?;
        let mut request = CloneRequest {
            names: Vec::new(),
            generate_names: self.naming.generate_name,
            further_count: names.len() as u32,
            size_bytes: self.size,
            allow_oversize: self.placement.allow_oversize,
            nodes: self.placement.nodes,
            near: self.near,
            tenant: self.placement.tenant,
        };
        let (mut snapshot, mut size_bytes) = (self.snapshot, 0);
        let mut create_clones = |batch: &[String]| {
            loop {
                request.names = batch.to_vec();
                request.further_count = request.further_count.saturating_sub(batch.len() as u32);
                let report = client.clone_snapshot(&snapshot.0, &snapshot.1, &request)?;
                // The name may pass to another snapshot between two requests.
                snapshot = report.publication.subject.to_selectors();
                size_bytes = self.size.unwrap_or(report.publication.subject.size_bytes);
                if report.publication.is_complete {
                    return Ok(report.outcomes);
                }
                // Without names, a request whose answer is lost can be repeated.
                request.further_count += std::mem::take(&mut request.names).len() as u32;
                let advance =
                    || Ok(client.clone_snapshot(&snapshot.0, &snapshot.1, &request)?.publication);
                wait_for_publication(client, report.publication, advance, output)?;
            }
        };
        let outcomes = (self.naming).create_in_batches(client, &names, |batch| {
            create_with_retries(batch, &mut create_clones)
        })?;
        self.naming.report_outcomes(&outcomes, size_bytes, output)
    }
}

/// A holder of the image can fail or fill up during a batch. Only a request that creates no clone gives
/// the image another, so this repeats the refused names for as long as they get fewer.
fn create_with_retries(
    names: &[String],
    mut create_clones: impl FnMut(&[String]) -> anyhow::Result<Vec<CreateOutcome>>,
) -> anyhow::Result<Vec<CreateOutcome>> {
    let (mut outcomes, mut last_count) = (create_clones(names)?, names.len());
    loop {
        let refused = Vec::from_iter(outcomes.iter_mut().filter(|it| it.lacks_holders()));
        if !(1..last_count).contains(&refused.len()) {
            return Ok(outcomes);
        }
        last_count = refused.len();
        match create_clones(&Vec::from_iter(refused.iter().map(|it| it.name.clone()))) {
            Ok(results) => refused.into_iter().zip(results).for_each(|(old, new)| *old = new),
            // The caller must still learn of the clones that exist.
            Err(error) => {
                let cause = error.downcast::<ApiError>();
                let cause = cause.unwrap_or_else(|it| ApiError::unavailable(format!("{it:#}")));
                refused.into_iter().for_each(|outcome| outcome.error = Some(cause.clone()));
                return Ok(outcomes);
            }
        }
    }
}
