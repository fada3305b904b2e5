//! The caller's side of the commands that create, delete and revert to snapshots.

use qvol_core::{IMPORT_MARKER, SnapshotId, SnapshotSelector, VolumeSelector};
use tokio::time::{Instant, sleep};

use crate::{
    commands::{Change, CommandTarget, MAX_ATTEMPT_COUNT, RELEASE_POLL_INTERVAL, RELEASE_TIMEOUT},
    *,
};

/// A create or a deletion also loses an attempt to each reader's handshake and each concurrent snapshot.
const MAX_SNAPSHOT_ATTEMPT_COUNT: usize = 8 * MAX_ATTEMPT_COUNT;

/// Fails unless a majority has confirmed the version, and so its snapshots.
pub(crate) async fn read_confirmed_version(
    target: &impl CommandTarget,
    volume: &VolumeSelector,
) -> ApiResult<VolumeVersion> {
    require_majority(volume, target.read_version(volume).await?)
}

pub(crate) fn require_majority(
    volume: &VolumeSelector,
    version: VolumeVersion,
) -> ApiResult<VolumeVersion> {
    if version.version.is_none() {
        let error = ApiError::lacks_majority(&volume.name);
        let message = format!("cannot read the snapshots of {volume}: {error}");
        return Err(ApiError { message, ..error });
    }
    Ok(version)
}

/// Waits briefly for the release of a client that has just exited.
async fn read_released_version(
    target: &impl CommandTarget,
    volume: &VolumeSelector,
) -> ApiResult<VolumeVersion> {
    let deadline = Instant::now() + RELEASE_TIMEOUT;
    let mut version = read_confirmed_version(target, volume).await?;
    let volume = VolumeSelector { name: volume.name.clone(), id: Some(version.id) };
    while (version.has_writer || version.is_attached) && Instant::now() < deadline {
        sleep(RELEASE_POLL_INTERVAL).await;
        version = read_confirmed_version(target, &volume).await?;
    }
    Ok(version)
}

impl VolumeVersion {
    pub fn select_snapshot(
        &self,
        volume: &str,
        selector: &SnapshotSelector,
    ) -> ApiResult<&SnapshotReport> {
        let is_selected = |snapshot: &&SnapshotReport| {
            snapshot.name == selector.name && selector.id.is_none_or(|id| id == snapshot.id)
        };
        self.snapshots.iter().find(is_selected).ok_or_else(|| {
            ApiError::not_found(format!(
                "no snapshot {volume}/{selector}; see `qvol snapshot list {volume}`"
            ))
        })
    }

    fn find_snapshot(&self, id: SnapshotId) -> Option<&SnapshotReport> {
        self.snapshots.iter().find(|snapshot| snapshot.id == id)
    }
}

pub(crate) async fn create_snapshot(
    target: &impl CommandTarget,
    volume: &VolumeSelector,
    request: &SnapshotRequest,
) -> ApiResult<SnapshotReport> {
    let name = &request.name;
    qvol_core::validate_name(name).map_err(ApiError::invalid)?;
    let change = Change { volume: &volume.name, verb: "create a snapshot of", noun: "snapshot" };
    let mut expected = read_confirmed_version(target, volume).await?;
    let volume = VolumeSelector { name: volume.name.clone(), id: Some(expected.id) };
    for _ in 0..MAX_SNAPSHOT_ATTEMPT_COUNT {
        if has_unfinished_import(&expected.snapshots) {
            return Err(change.describe_error(ApiError::refused("its import is unfinished")));
        }
        let existing = expected.snapshots.iter().find(|snapshot| snapshot.name == *name);
        if let Some(existing) = existing.filter(|_| request.if_not_exists) {
            return Ok(existing.clone());
        }
        let action = RequestedAction::CreateSnapshot { name: name.clone() };
        let command = CommandRequest::new(&expected, action);
        let ids = command.id.list_snapshot_ids(expected.id, expected.version.unwrap_or_default());
        let outcome = change.send_request(target, command).await?;
        expected = read_confirmed_version(target, &volume).await.map_err(|error| {
            let message = format!("{volume}/{name} may exist: {error}");
            match outcome {
                Outcome::Failed => error.with_outcome(outcome),
                _ => ApiError { message, ..error }.with_outcome(outcome),
            }
        })?;
        match ids.into_iter().find_map(|id| expected.find_snapshot(id)) {
            Some(snapshot) => return Ok(snapshot.clone()),
            None if outcome == Outcome::Done => return Err(change.describe_supersession()),
            None => {}
        }
    }
    Err(change.describe_conflict())
}

/// Without its marker, or reverted to it, a partly imported volume would pass for the image.
fn refuse_import_marker(snapshot: &SnapshotSelector) -> ApiResult<()> {
    if snapshot.name == IMPORT_MARKER {
        return Err(ApiError::refused(format!(
            "{IMPORT_MARKER} marks an unfinished import; wait for `qvol volume import`, repeat it, \
             or delete the volume"
        )));
    }
    Ok(())
}

pub(crate) async fn delete_snapshot(
    target: &impl CommandTarget,
    volume: &VolumeSelector,
    snapshot: &SnapshotSelector,
) -> ApiResult<SnapshotReport> {
    refuse_import_marker(snapshot)?;
    delete_snapshot_or_marker(target, volume, snapshot).await
}

/// Every attempt is for the snapshot that the first read found.
pub(crate) async fn delete_snapshot_or_marker(
    target: &impl CommandTarget,
    volume: &VolumeSelector,
    snapshot: &SnapshotSelector,
) -> ApiResult<SnapshotReport> {
    let change = Change { volume: &volume.name, verb: "delete a snapshot of", noun: "deletion" };
    let mut expected = read_confirmed_version(target, volume).await?;
    let snapshot = expected.select_snapshot(&volume.name, snapshot)?.clone();
    for _ in 0..MAX_SNAPSHOT_ATTEMPT_COUNT {
        let command = CommandRequest::new(&expected, RequestedAction::DeleteSnapshot(snapshot.id));
        let outcome = change.send_request(target, command).await?;
        if outcome == Outcome::Done {
            return Ok(snapshot);
        }
        let result = read_confirmed_version(target, &snapshot.to_volume_selector()).await;
        expected = result.map_err(|error| match outcome {
            Outcome::Superseded => change.describe_supersession(),
            _ => change.describe_error(error),
        })?;
        if expected.find_snapshot(snapshot.id).is_none() {
            return Ok(snapshot);
        }
    }
    Err(change.describe_conflict())
}

/// Is repeated only while the volume has no new write or snapshot, which it would destroy.
pub(crate) async fn revert_to_snapshot(
    target: &impl CommandTarget,
    volume: &VolumeSelector,
    snapshot: &SnapshotSelector,
    options: RevertRequest,
) -> ApiResult<SnapshotReport> {
    refuse_import_marker(snapshot)?;
    let change = Change { volume: &volume.name, verb: "revert", noun: "revert" };
    let first = read_released_version(target, volume).await?;
    let snapshot = first.select_snapshot(&volume.name, snapshot)?.clone();
    let is_equivalent = |version: &VolumeVersion| {
        version.commit_index == first.commit_index
            && version.snapshots.iter().all(|it| first.find_snapshot(it.id).is_some())
    };
    let action = RequestedAction::RevertToSnapshot { snapshot: snapshot.id, options };
    change.run_action(target, &first, action, is_equivalent).await?;
    Ok(snapshot)
}

/// Deletes the volume if it is unused, and `is_disposable` holds for the version that is deleted.
pub(crate) async fn delete_volume_if(
    target: &impl CommandTarget,
    volume: &VolumeSelector,
    is_disposable: impl Fn(&VolumeVersion) -> bool,
) -> ApiResult<()> {
    let change = Change { volume: &volume.name, verb: "replace", noun: "deletion" };
    let first = read_released_version(target, volume).await?;
    if !is_disposable(&first) {
        return Err(ApiError::refused(format!("the volume {volume} already exists")));
    }
    change.run_action(target, &first, RequestedAction::Delete, is_disposable).await
}

/// Whether the volume with these snapshots holds only a part of the image that is being imported.
pub fn has_unfinished_import(snapshots: &[SnapshotReport]) -> bool {
    snapshots.iter().any(|snapshot| snapshot.name == IMPORT_MARKER)
}
