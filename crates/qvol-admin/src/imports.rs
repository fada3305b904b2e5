//! Reports the replicas that still have data in an earlier release's format.

use qvol_core::ImportState;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Problem, ProblemKind, survey::Survey};

/// A replica that an earlier release wrote, and that is not fully converted.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ImportReport {
    pub volume: String,
    pub node: String,
    /// `waiting`, `copying`, `comparing`, `blocked` or `confirming`.
    #[schema(value_type = String)]
    pub state: ImportState,
    /// An estimate of the data that is still in the earlier release's files.
    pub remaining_bytes: u64,
}

pub(crate) fn list_imports(survey: &Survey) -> Vec<ImportReport> {
    let replicas = (survey.answers.iter())
        .flat_map(|(node, host)| host.replicas.iter().map(move |replica| (*node, replica)));
    let reports = replicas.filter_map(|(node, replica)| {
        let (import, config) = replica.import.zip(replica.config.as_ref())?;
        Some(ImportReport {
            volume: config.name.clone(),
            node: survey.get_name(node),
            state: import.state,
            remaining_bytes: import.remaining_bytes,
        })
    });
    reports.collect()
}

pub(crate) fn diagnose_import(import: &ImportReport) -> Option<Problem> {
    let ImportReport { volume, node, state, .. } = import;
    let cause = format!(
        "the import on {node} has stopped at a block that is unreadable or corrupt, or that \
         differs from another replica's"
    );
    let action = format!(
        "if that lasts, overwrite the block, or run `qvol volume move {volume} --from {node}`"
    );
    (*state == ImportState::Blocked).then(|| {
        Problem::new(ProblemKind::ImportBlocked, format!("volume {volume}"), cause, action)
    })
}
