//! The caller's side of the commands that change who may write: handover, migration and unfence.

use std::time::{Duration, Instant};

use qvol_core::{GuestName, NodeId, VolumeSelector};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    commands::{Change, CommandTarget, MAX_ATTEMPT_COUNT},
    *,
};

/// How long a destination that has just exited may keep its record.
const EXIT_PROOF_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// What a `migrate` command on `expected` declares.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MigrationPlan {
    pub expected: VolumeVersion,
    /// The destination's export name. It equals the source's if no guest runs with that name, and
    /// the migration then needs no command.
    #[schema(value_type = String)]
    pub guest_export: GuestExport,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HandoverReport {
    /// The export name of the next guest.
    #[schema(value_type = String)]
    pub guest_export: GuestExport,
}

/// Returns the ID that `request` sets if it is a handover. The caller cannot choose it, and no
/// version occurs twice, so not even a reused command id brings a revoked ID back.
pub(crate) fn derive_guest_id(request: &CommandRequest) -> String {
    let input = serde_json::json!([request.id, request.expected.id, request.expected.version]);
    format_guest_id(NodeId::from_name(&input.to_string()).0)
}

/// Is repeated only while the volume has the guest ID of the first read, so that it never revokes the
/// options that a concurrent handover has printed.
pub(crate) async fn hand_over_volume(
    target: &impl CommandTarget,
    selector: &VolumeSelector,
) -> ApiResult<GuestExport> {
    let change = Change { volume: &selector.name, verb: "hand over", noun: "handover" };
    let first = target.read_version(selector).await?;
    let mut expected = first.clone();
    for _ in 0..MAX_ATTEMPT_COUNT {
        let request = CommandRequest::new(&expected, RequestedAction::Handover(HandoverRequest {}));
        let guest = GuestName { id: derive_guest_id(&request), suffix: 0 };
        let export = GuestExport { volume_name: selector.name.clone(), volume_id: first.id, guest };
        let outcome = change.send_request(target, request).await?;
        if outcome == Outcome::Done {
            return Ok(export);
        }
        let next = change.read_next_version(target, &first).await;
        let next_id = next.as_ref().ok().filter(|it| it.version.is_some()).map(|it| &it.guest_id);
        match next_id {
            Some(Some(id)) if *id == export.guest.id => return Ok(export),
            Some(id) if *id == first.guest_id => {}
            _ if outcome == Outcome::Superseded => return Err(change.describe_supersession()),
            Some(_) => break,
            None => {}
        }
        expected = next?;
    }
    Err(change.describe_conflict())
}

/// Returns the destination's export name. Each attempt has a new plan, which checks `source` again,
/// and replaces any destination that an earlier attempt has declared. An attempt takes effect only on
/// the version that `check_version` has accepted, and a destination's handshake changes that version.
pub(crate) async fn declare_migration(
    target: &impl CommandTarget,
    source: &GuestExport,
    check_version: impl AsyncFn(&VolumeVersion) -> ApiResult<()>,
) -> ApiResult<GuestExport> {
    let change = Change { volume: &source.volume_name, verb: "migrate", noun: "declaration" };
    for _ in 0..MAX_ATTEMPT_COUNT {
        let plan = target.plan_migration(source).await;
        let MigrationPlan { expected, guest_export } =
            plan.map_err(|error| change.describe_error(error))?;
        check_version(&expected).await.map_err(|error| change.describe_error(error))?;
        let action = RequestedAction::Migrate { source: source.guest.to_string() };
        let request = CommandRequest::new(&expected, action);
        if guest_export == *source || change.send_request(target, request).await? == Outcome::Done {
            return Ok(guest_export);
        }
    }
    Err(change.describe_conflict())
}

/// Fails if a declaration on `version` would fence a destination. Its record counts, and not its
/// connection: an incoming QEMU reconnects only at the switchover. A destination with the name of `source`
/// would fence the writer instead, so it must be connected, and the writer disconnected.
pub(crate) async fn check_no_other_destination(
    source: &GuestExport,
    version: &VolumeVersion,
    read_volume: impl AsyncFn() -> ApiResult<VolumeReport>,
) -> ApiResult<()> {
    let Some(successor) = &version.successor else { return Ok(()) };
    let has_sources_name = *successor == source.guest.to_string();
    let deadline = Instant::now() + EXIT_PROOF_TIMEOUT;
    let is_safe = |volume: VolumeReport| {
        let has_migrated = has_sources_name
            && volume.has_connected_client(ClientRole::Successor)
            && !volume.has_connected_client(ClientRole::Writer);
        // Without the controller's answer, the config can be older than `version`.
        volume.controller.is_some() && (has_migrated || !volume.has_recorded_successor())
    };
    while !is_safe(read_volume().await?) {
        if Instant::now() >= deadline {
            let remedy = match has_sources_name {
                true => format!(
                    "If the guest already runs as {source}, repeat the migration after its next \
                     write on that disk. Only if"
                ),
                false => "If".into(),
            };
            return Err(ApiError::refused(format!(
                "the destination of another migration may still run. {remedy} that migration has \
                 failed, run `qvol volume migrate {} --cancel`",
                source.volume_name
            )));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Fences the declared destination, and returns its name. Returns `None` if none is declared, or if
/// its name is not `destination`.
pub(crate) async fn cancel_migration(
    target: &impl CommandTarget,
    selector: &VolumeSelector,
    destination: Option<&GuestName>,
) -> ApiResult<Option<String>> {
    let change =
        Change { volume: &selector.name, verb: "cancel the migration of", noun: "cancellation" };
    let first = target.read_version(selector).await?;
    let is_selected = |name: &String| destination.is_none_or(|it| it.to_string() == *name);
    if first.version.is_some() && !first.successor.as_ref().is_some_and(is_selected) {
        return Ok(None);
    }
    let is_equivalent = |version: &VolumeVersion| version.successor == first.successor;
    change.run_action(target, &first, RequestedAction::CancelMigration, is_equivalent).await?;
    Ok(first.successor)
}

/// Is repeated only while the fences are those of the first read.
pub(crate) async fn unfence_clients(
    target: &impl CommandTarget,
    selector: &VolumeSelector,
    clients: Vec<String>,
) -> ApiResult<()> {
    let change = Change { volume: &selector.name, verb: "unfence clients of", noun: "unfencing" };
    let first = target.read_version(selector).await?;
    let is_equivalent =
        |version: &VolumeVersion| version.writer_generation == first.writer_generation;
    change.run_action(target, &first, RequestedAction::Unfence(clients), is_equivalent).await
}
