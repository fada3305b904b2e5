//! The caller's side of a command: read the volume's version, send a compare-and-swap,
//! and learn its outcome. The client runs this. A node runs it only for a request that has no version.

use std::time::Duration;

use qvol_core::{CommandId, ConfigVersion, VolumeId, VolumeSelector};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use utoipa::ToSchema;

use crate::*;

/// Each takeover or membership step between the read and the command costs an attempt.
const MAX_ATTEMPT_COUNT: usize = 8;
/// A client that has just exited is recorded until its frontend has released it.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The state of a volume that a command acts on.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VolumeVersion {
    #[schema(value_type = String)]
    pub id: VolumeId,
    /// The config's version, as a majority has just confirmed. Null if no majority answered.
    #[schema(value_type = Option<Object>)]
    pub version: Option<ConfigVersion>,
    /// The hosts of the members.
    pub nodes: Vec<String>,
    /// A writer is recorded, whether or not it is connected.
    pub has_writer: bool,
    /// Counts the changes of the writer and of the fenced clients.
    pub writer_generation: u64,
    /// A frontend has the volume open.
    pub is_attached: bool,
    /// The highest index that a host which answered knows to be committed.
    pub commit_index: u64,
    /// The epoch and index of the newest write that an answering replica holds, committed or not.
    #[serde(default)]
    pub tail: Option<(u64, u64)>,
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
    Handover(HandoverRequest),
    /// Ends the fences of these clients, which must never run again.
    Unfence(Vec<String>),
    SetLimits(LimitsRequest),
    /// Keeps the command with the same `id` and `expected` from taking effect, and returns its outcome.
    Cancel,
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
    async fn send_command(&self, name: &str, request: &CommandRequest) -> ApiResult<CommandReport>;
    async fn cancel_create(&self, name: &str) -> ApiResult<()>;
}

/// If the command gets no answer, cancels it, which also tells whether it took effect.
async fn decide_command(
    target: &impl CommandTarget,
    name: &str,
    expected: &VolumeVersion,
    action: RequestedAction,
) -> ApiResult<CommandReport> {
    let id = CommandId(fastrand::u64(..));
    let request = CommandRequest { id, expected: expected.clone(), action };
    match target.send_command(name, &request).await {
        Err(error) if error.outcome == Some(Outcome::Unknown) && expected.version.is_some() => {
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
            match decide_command(target, name, &expected, action).await {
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

/// Runs a handover, an unfence or a change of limits, on the volume that the first read found. Repeats
/// the first two only while the writer and the fences are those of that read.
pub(crate) async fn change_volume(
    target: &impl CommandTarget,
    selector: &VolumeSelector,
    action: RequestedAction,
) -> ApiResult<()> {
    let name = &selector.name;
    let (verb, noun) = match action {
        RequestedAction::Unfence(_) => ("unfence clients of", "unfencing"),
        RequestedAction::SetLimits(_) => ("set the limits of", "change of limits"),
        _ => ("hand over", "handover"),
    };
    let first = target.read_version(selector).await?;
    let selector = VolumeSelector { name: name.clone(), id: Some(first.id) };
    let describe = |error: ApiError| {
        let message = match error.outcome {
            Some(Outcome::Unknown) => format!(
                "the outcome is unknown, and the {noun} may take effect now or later: {error}. \
                 See `qvol volume show {name}`"
            ),
            _ => format!("cannot {verb} {name}: {error}"),
        };
        ApiError { message, ..error }.with_outcome(Outcome::Failed)
    };
    let mut expected = first.clone();
    for _ in 0..MAX_ATTEMPT_COUNT {
        if expected.version.is_none() {
            let cause = format!("it has no reachable majority; see `qvol volume show {name}`");
            return Err(describe(ApiError::unavailable(cause)));
        }
        if expected.writer_generation != first.writer_generation
            && !matches!(action, RequestedAction::SetLimits(_))
        {
            break;
        }
        match decide_command(target, name, &expected, action.clone()).await.map_err(describe)? {
            CommandReport { outcome: Outcome::Done, .. } => return Ok(()),
            CommandReport { refusal: Some(reason), .. } => {
                return Err(describe(ApiError::refused(reason)));
            }
            CommandReport { outcome: Outcome::Superseded, .. } => {
                let message = format!(
                    "another command superseded the {noun} of {name}, which may have taken effect \
                     before it, but cannot now; see `qvol volume show {name}`"
                );
                return Err(ApiError::refused(message).with_outcome(Outcome::Superseded));
            }
            _ => expected = target.read_version(&selector).await.map_err(describe)?,
        }
    }
    let cause = format!("its writer or config changed meanwhile; see `qvol volume show {name}`");
    Err(describe(ApiError::refused(cause)))
}

#[cfg(test)]
mod tests;
