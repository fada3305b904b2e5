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
    /// The offset in the volume of the block at which a `blocked` import has stopped.
    pub blocked_offset: Option<u64>,
    /// Its disk is short of space, and has none for the next chunk.
    #[serde(default)]
    pub is_waiting_for_space: bool,
    /// It has unconfirmed blocks at or after this offset of the volume. A read of one may wait.
    pub unconfirmed_offset: Option<u64>,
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
            blocked_offset: import.blocked_offset,
            is_waiting_for_space: import.is_waiting_for_space,
            unconfirmed_offset: import.unconfirmed_offset,
        })
    });
    reports.collect()
}

pub(crate) fn diagnose_import(import: &ImportReport) -> Option<Problem> {
    let ImportReport { volume, node, .. } = import;
    let offset = import.blocked_offset.filter(|_| import.state == ImportState::Blocked)?;
    let cause = format!(
        "the import on {node} has stopped at the block at offset {offset}, which is unreadable or \
         corrupt, or differs from another replica's"
    );
    let action = format!(
        "if that lasts, overwrite or discard the block; if another replica has it intact, \
         `qvol volume move {volume} --from {node}` also helps"
    );
    Some(Problem::new(ProblemKind::ImportBlocked, format!("volume {volume}"), cause, action))
}
