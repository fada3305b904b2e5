//! The caller's side of a command: read the volume's version, send a compare-and-swap,
//! and learn its outcome. The client runs this. A node runs it only for a request that has no version.

use std::time::Duration;

use qvol_core::{CommandId, ConfigVersion, SnapshotId, VolumeId, VolumeSelector};
use qvol_transport::credentials::Permission;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use utoipa::ToSchema;

use crate::*;

/// Each takeover, membership step or guest's handshake between the read and the command costs an attempt.
pub(crate) const MAX_ATTEMPT_COUNT: usize = 8;
/// A client that has just exited is recorded until its frontend has released it.
pub(crate) const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The state of a volume that a command acts on.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VolumeVersion {
    #[schema(value_type = String)]
    pub id: VolumeId,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u32>)]
    pub tenant_id: Option<qvol_core::TenantId>,
    /// The config's version, as a majority has just confirmed. Null if no majority answered.
    #[schema(value_type = Option<Object>)]
    pub version: Option<ConfigVersion>,
    /// The hosts of the members.
    pub nodes: Vec<String>,
    /// A writer is recorded, whether or not it is connected.
    pub has_writer: bool,
    /// Counts the changes of the writer, of its connection and of the fenced clients.
    pub writer_generation: u64,
    /// The ID that guests must have. Null until a guest writes or migrates, or a handover.
    #[serde(default)]
    pub guest_id: Option<String>,
    /// The `ID+N` of a declared migration's destination.
    #[serde(default)]
    pub successor: Option<String>,
    /// A frontend has the volume open.
    pub is_attached: bool,
    /// The highest index that a host which answered knows to be committed.
    pub commit_index: u64,
    /// The epoch and index of the newest write that an answering replica holds, committed or not.
    #[serde(default)]
    pub tail: Option<(u64, u64)>,
    /// Oldest first. Empty if no majority answered.
    #[serde(default)]
    pub snapshots: Vec<SnapshotReport>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CommandRequest {
    /// Random: up to 16 hexadecimal digits.
    #[schema(value_type = String)]
    pub id: CommandId,
    pub expected: VolumeVersion,
    pub action: RequestedAction,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RequestedAction {
    /// Refused if a writer is recorded or a frontend has the volume open.
    Delete,
    FenceWriter,
    /// Refused if a writer is recorded. Without a `version` it waits in the store for a majority, and
    /// is dropped if the volume has a write past `commit_index`.
    ForceDelete,
    /// Replaces `guest_id`, which revokes every guest's options, and frees the writer role.
    Handover(HandoverRequest),
    /// Declares the destination that the migration's plan names.
    Migrate {
        /// The `ID[+N]` at the end of the source's export name.
        source: String,
    },
    /// Fences the declared destination.
    CancelMigration,
    /// Ends the fences of these clients, which must never run again.
    Unfence(Vec<String>),
    SetLimits(LimitsRequest),
    /// The snapshot's id is that of the command.
    CreateSnapshot {
        name: String,
    },
    #[schema(value_type = String)]
    DeleteSnapshot(SnapshotId),
    RevertToSnapshot {
        #[schema(value_type = String)]
        snapshot: SnapshotId,
        options: RevertRequest,
    },
    /// Keeps the command with the same `id` and `expected` from taking effect, and returns its outcome.
    Cancel,
}

impl RequestedAction {
    /// The limits protect other tenants, so only the operator changes them.
    pub(crate) fn is_allowed_for_tenant(&self) -> bool {
        use RequestedAction::*;
        match self {
            Delete | FenceWriter | ForceDelete | Handover(_) | Migrate { .. } | CancelMigration => {
                true
            }
            Unfence(_)
            | CreateSnapshot { .. }
            | DeleteSnapshot(_)
            | RevertToSnapshot { .. }
            | Cancel => true,
            SetLimits(_) => false,
        }
    }

    pub(crate) fn get_permission(&self) -> Permission {
        match self {
            Self::Migrate { .. } | Self::CancelMigration | Self::Cancel => {
                Permission::DeclareMigration
            }
            _ => Permission::Administer,
        }
    }
}

impl CommandRequest {
    pub(crate) fn new(expected: &VolumeVersion, action: RequestedAction) -> Self {
        Self { id: CommandId(fastrand::u64(..)), expected: expected.clone(), action }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CommandReport {
    /// `done`, `failed` or `superseded`.
    pub outcome: Outcome,
    /// Why the expected state does not allow the command. Null if it failed because the state changed.
    pub refusal: Option<String>,
}

impl From<qvol_core::CommandOutcome> for CommandReport {
    fn from(outcome: qvol_core::CommandOutcome) -> Self {
        use qvol_core::CommandOutcome::*;
        let (outcome, refusal) = match outcome {
            Done => (Outcome::Done, None),
            Failed => (Outcome::Failed, None),
            Refused(reason) => (Outcome::Failed, Some(reason)),
            Superseded => (Outcome::Superseded, None),
        };
        Self { outcome, refusal }
    }
}

/// The API's operations, over HTTP or within the node.
pub(crate) trait CommandTarget {
    async fn read_version(&self, selector: &VolumeSelector) -> ApiResult<VolumeVersion>;
    async fn plan_migration(&self, source: &GuestExport) -> ApiResult<MigrationPlan>;
    async fn send_command(&self, name: &str, request: &CommandRequest) -> ApiResult<CommandReport>;
    async fn cancel_create(&self, name: &str) -> ApiResult<()>;
}

/// If the command gets no answer, cancels it, which also tells whether it took effect.
pub(crate) async fn decide_command(
    target: &impl CommandTarget,
    name: &str,
    request: CommandRequest,
) -> ApiResult<CommandReport> {
    let has_version = request.expected.version.is_some();
    match target.send_command(name, &request).await {
        Err(error) if error.outcome == Some(Outcome::Unknown) && has_version => {
            let cancel = CommandRequest { action: RequestedAction::Cancel, ..request };
            target.send_command(name, &cancel).await.map_err(|cancel_error| {
                if cancel_error.kind == ErrorKind::NotFound { cancel_error } else { error }
            })
        }
        result => result,
    }
}

/// Every attempt is for the volume that the first read found.
pub(crate) async fn delete_volume(
    target: &impl CommandTarget,
    selector: &VolumeSelector,
    is_forced: bool,
) -> ApiResult<()> {
    let name = &selector.name;
    let mut expected = match target.read_version(selector).await {
        Ok(version) => version,
        // A create that is still pending has no volume.
        Err(error) if selector.id.is_none() && error.kind != ErrorKind::Refused => {
            return target.cancel_create(name).await.map_err(|cancel_error| {
                if cancel_error.kind == ErrorKind::Refused { cancel_error } else { error }
            });
        }
        Err(error) => return Err(error),
    };
    let id = expected.id;
    let selector = VolumeSelector { name: name.clone(), id: Some(id) };
    let release_deadline = Instant::now() + RELEASE_TIMEOUT;
    let (mut attempt_count, mut has_fenced) = (0, false);
    let fail = |error: ApiError, has_fenced| {
        let fence_notice = if has_fenced { ". Its writer was fenced" } else { "" };
        let message = format!("cannot delete {name}: {error}{fence_notice}");
        Err(ApiError { message, ..error }.with_outcome(Outcome::Failed))
    };
    while attempt_count < MAX_ATTEMPT_COUNT {
        let is_in_use = expected.has_writer || expected.is_attached;
        let action = match (is_forced, expected.version) {
            (true, Some(_)) if expected.has_writer => Some(RequestedAction::FenceWriter),
            (true, _) => Some(RequestedAction::ForceDelete),
            (false, Some(_)) if is_in_use && Instant::now() < release_deadline => None,
            (false, Some(_)) => Some(RequestedAction::Delete),
            (false, None) => {
                let cause = format!(
                    "it has no reachable majority, so it may be in use. Retry, or pass --force to \
                     delete it when a majority returns. If none will, pass --id {id} \
                     --without-majority"
                );
                return fail(ApiError::unavailable(cause), has_fenced);
            }
        };
        if let Some(action) = action {
            attempt_count += 1;
            let is_fence = matches!(action, RequestedAction::FenceWriter);
            match decide_command(target, name, CommandRequest::new(&expected, action)).await {
                Ok(CommandReport { outcome: Outcome::Done, .. }) if is_fence => has_fenced = true,
                Ok(CommandReport { outcome: Outcome::Done, .. }) => return Ok(()),
                Ok(CommandReport { refusal: Some(reason), .. }) if !is_forced => {
                    let cause = format!("{reason}. Stop its clients, or pass --force");
                    return fail(ApiError::refused(cause), has_fenced);
                }
                Ok(_) => {}
                Err(error) if error.kind == ErrorKind::NotFound => return Ok(()),
                Err(error) if error.outcome == Some(Outcome::Unknown) => {
                    let effect = if is_fence { "the writer of" } else { "volume" };
                    let verb = if is_fence { "fenced" } else { "deleted" };
                    let message = format!(
                        "the outcome is unknown, and {effect} {name} may be {verb} now or later: \
                         {error}. Repeat the command with --id {id}"
                    );
                    return Err(ApiError { message, ..error });
                }
                Err(error) if error.outcome == Some(Outcome::Pending) => {
                    let message = format!(
                        "{error}. It is dropped if {name} has a write past index {}, the last \
                         known. If no majority will return, pass --id {id} --without-majority",
                        expected.commit_index
                    );
                    return Err(ApiError { message, ..error });
                }
                Err(error) => return fail(error, has_fenced),
            }
        } else {
            sleep(RELEASE_POLL_INTERVAL).await;
        }
        expected = match target.read_version(&selector).await {
            Ok(version) => version,
            Err(error) if error.kind == ErrorKind::NotFound => return Ok(()),
            Err(error) => return fail(error, has_fenced),
        };
    }
    fail(ApiError::refused("its config keeps changing. Stop its clients, and retry"), has_fenced)
}

/// Names a command in error messages.
#[derive(Clone, Copy)]
pub(crate) struct Change<'a> {
    pub volume: &'a str,
    /// Completes "cannot ... NAME".
    pub verb: &'static str,
    pub noun: &'static str,
}

impl Change<'_> {
    pub fn describe_error(self, error: ApiError) -> ApiError {
        let Self { volume, verb, noun } = self;
        let message = match error.outcome {
            Some(Outcome::Unknown) => format!(
                "the outcome is unknown, and the {noun} may take effect now or later: {error}. \
                 See `qvol volume show {volume}`"
            ),
            _ => format!("cannot {verb} {volume}: {error}"),
        };
        ApiError { message, ..error }.with_outcome(Outcome::Failed)
    }

    pub fn describe_conflict(self) -> ApiError {
        let cause = "its writer or config changed meanwhile";
        let cause = format!("{cause}; see `qvol volume show {}`", self.volume);
        self.describe_error(ApiError::refused(cause))
    }

    pub fn describe_supersession(self) -> ApiError {
        let Self { volume, noun, .. } = self;
        let message = format!(
            "another command superseded the {noun} of {volume}, which may have taken effect \
             before it, but cannot now; see `qvol volume show {volume}`"
        );
        ApiError::refused(message).with_outcome(Outcome::Superseded)
    }

    /// Returns `Done`, `Superseded`, or `Failed` if the volume has left the expected version.
    pub async fn send_request(
        self,
        target: &impl CommandTarget,
        request: CommandRequest,
    ) -> ApiResult<Outcome> {
        let result = match request.expected.version {
            Some(_) => decide_command(target, self.volume, request).await,
            None => Err(ApiError::lacks_majority(self.volume)),
        };
        match result.map_err(|error| self.describe_error(error))? {
            CommandReport { refusal: Some(reason), .. } => {
                Err(self.describe_error(ApiError::refused(reason)))
            }
            CommandReport { outcome, .. } => Ok(outcome),
        }
    }

    /// Reads the version that follows `previous`, of the same volume whichever has the name by now.
    pub async fn read_next_version(
        self,
        target: &impl CommandTarget,
        previous: &VolumeVersion,
    ) -> ApiResult<VolumeVersion> {
        let selector = VolumeSelector { name: self.volume.to_owned(), id: Some(previous.id) };
        target.read_version(&selector).await.map_err(|error| self.describe_error(error))
    }

    /// Runs `action` on `first`, and repeats it on each later version that `is_equivalent` to that.
    pub async fn run_action(
        self,
        target: &impl CommandTarget,
        first: &VolumeVersion,
        action: RequestedAction,
        is_equivalent: impl Fn(&VolumeVersion) -> bool,
    ) -> ApiResult<()> {
        let mut expected = first.clone();
        for _ in 0..MAX_ATTEMPT_COUNT {
            match self.send_request(target, CommandRequest::new(&expected, action.clone())).await? {
                Outcome::Done => return Ok(()),
                Outcome::Superseded => return Err(self.describe_supersession()),
                _ => expected = self.read_next_version(target, first).await?,
            }
            if expected.version.is_some() && !is_equivalent(&expected) {
                break;
            }
        }
        Err(self.describe_conflict())
    }
}

pub(crate) async fn set_limits(
    target: &impl CommandTarget,
    selector: &VolumeSelector,
    request: LimitsRequest,
) -> ApiResult<()> {
    let change =
        Change { volume: &selector.name, verb: "set the limits of", noun: "change of limits" };
    let first = target.read_version(selector).await?;
    change.run_action(target, &first, RequestedAction::SetLimits(request), |_| true).await
}

#[cfg(test)]
mod tests;
