//! The reports and routes of snapshots. Nothing here needs the store.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{FromRequestParts, Path, State},
    http::request::Parts,
};
use qvol_core::{
    Call, IMPORT_MARKER, Reply, SnapshotId, SnapshotSelector, VolumeCall, VolumeConfig, VolumeId,
    VolumeSelector, VolumeStatus,
};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::{
    api::{Body, IdQuery, JsonResult, Name, Options, Selected, Shared},
    service::Service,
    snapshot_commands::read_confirmed_version,
    *,
};

/// A page of changes ends after about this many extents, or this much time.
const PAGE_EXTENT_COUNT: usize = 16_384;
const PAGE_DURATION: Duration = Duration::from_secs(1);
/// Covers a takeover.
const CHANGES_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SnapshotReport {
    pub volume: String,
    #[schema(value_type = String)]
    pub volume_id: VolumeId,
    pub name: String,
    #[schema(value_type = String)]
    pub id: SnapshotId,
    pub unix_time: u64,
    /// The volume's size when the snapshot was created.
    pub size_bytes: u64,
    /// The data that it holds and the previous snapshot does not, on one replica. Null until it is
    /// counted, and if the controller did not answer.
    pub written_bytes: Option<u64>,
    /// The replica that the volume was recovered from may have lacked some of its writes.
    pub is_incomplete: bool,
}

impl SnapshotReport {
    /// Returns the snapshots of `config`, oldest first.
    pub(crate) fn list_all(config: &VolumeConfig, status: Option<&VolumeStatus>) -> Vec<Self> {
        let usages = status.iter().flat_map(|status| &status.snapshot_usage);
        let reports = config.snapshots.list_snapshots().map(|snapshot| Self {
            volume: config.name.clone(),
            volume_id: config.volume,
            name: snapshot.name.clone(),
            id: snapshot.id,
            unix_time: snapshot.unix_time,
            size_bytes: snapshot.size_bytes,
            written_bytes: usages
                .clone()
                .find(|it| it.id == snapshot.id)
                .map(|it| it.written_bytes),
            is_incomplete: snapshot.is_incomplete,
        });
        reports.collect()
    }

    pub fn to_selector(&self) -> SnapshotSelector {
        SnapshotSelector { name: self.name.clone(), id: Some(self.id) }
    }

    pub fn to_volume_selector(&self) -> VolumeSelector {
        VolumeSelector { name: self.volume.clone(), id: Some(self.volume_id) }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SnapshotRequest {
    pub name: String,
    /// Return the snapshot that has this name, if there is one.
    #[serde(default)]
    pub if_not_exists: bool,
}

impl SnapshotRequest {
    /// Refuses the name that only `qvol volume import` may use.
    pub fn check_name(&self) -> ApiResult<()> {
        if self.name == IMPORT_MARKER {
            return Err(ApiError::invalid(format!("the name {IMPORT_MARKER} is reserved")));
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RevertRequest {
    /// Delete the later snapshots. Without this, the revert is refused if there are any.
    #[serde(default)]
    pub delete_newer: bool,
    /// Ignore the tools that read the volume through a host that no longer answers.
    #[serde(default)]
    pub force: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChangedExtent {
    pub offset: u64,
    pub length: u64,
    /// If true, the extent reads as zeroes in the later snapshot.
    pub is_zero: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct ChangePage {
    pub extents: Vec<ChangedExtent>,
    /// The `offset` of the next page. Null on the last page.
    pub next_offset: Option<u64>,
}

impl ChangedExtent {
    /// Appends this extent to `extents`, or extends the last one if it is adjacent and alike.
    pub fn append_to(self, extents: &mut Vec<Self>) {
        match extents.last_mut() {
            Some(last)
                if (last.offset + last.length, last.is_zero) == (self.offset, self.is_zero) =>
            {
                last.length += self.length
            }
            _ => extents.push(self),
        }
    }
}

#[derive(Deserialize, IntoParams)]
pub(crate) struct SnapshotParameter {
    /// `NAME`, or `NAME:ID` to select that snapshot or none.
    snapshot: String,
}

pub(crate) struct SelectedSnapshot(pub SnapshotSelector);

impl<S: Send + Sync> FromRequestParts<S> for SelectedSnapshot {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        let path = Path::<SnapshotParameter>::from_request_parts(parts, state).await;
        let path = path.map_err(|error| ApiError::invalid(error.body_text()))?;
        path.snapshot.parse().map(Self).map_err(ApiError::invalid)
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct ChangesQuery {
    /// The earlier snapshot: `NAME` or `NAME:ID`. Give both ids when you read several pages.
    from: String,
    /// The previous page's `next_offset`.
    offset: Option<u64>,
}

pub(crate) fn build_router() -> OpenApiRouter<Arc<Service>> {
    OpenApiRouter::new()
        .routes(routes!(list_all_snapshots))
        .routes(routes!(list_snapshots, create_snapshot))
        .routes(routes!(delete_snapshot))
        .routes(routes!(revert_to_snapshot))
        .routes(routes!(list_changes))
}

/// The snapshots of all volumes, from the hosts' own reports.
#[utoipa::path(get, path = "/v1/snapshots", responses((status = OK, description = "Success", body = Vec<SnapshotReport>)))]
async fn list_all_snapshots(
    State(service): Shared,
    scope: tenant_access::Scope,
) -> JsonResult<Vec<SnapshotReport>> {
    let volumes = service.cluster.survey_visible(scope).await?.list_volumes();
    Ok(Json(volumes.into_iter().flat_map(|volume| volume.report.snapshots).collect()))
}

/// A volume's snapshots, oldest first, as a majority confirms them.
#[utoipa::path(get, path = "/v1/volumes/{name}/snapshots", params(Name, IdQuery), responses((status = OK, description = "Success", body = Vec<SnapshotReport>)))]
async fn list_snapshots(
    State(service): Shared,
    Selected(volume): Selected,
) -> JsonResult<Vec<SnapshotReport>> {
    Ok(Json(read_confirmed_version(&*service, &volume).await?.snapshots))
}

/// Creates a snapshot, which holds every write that was answered before the request.
#[utoipa::path(post, path = "/v1/volumes/{name}/snapshots", params(Name, IdQuery), request_body = SnapshotRequest, responses((status = OK, description = "Success", body = SnapshotReport)))]
async fn create_snapshot(
    State(service): Shared,
    scope: tenant_access::Scope,
    Selected(volume): Selected,
    Body(request): Body<SnapshotRequest>,
) -> JsonResult<SnapshotReport> {
    request.check_name()?;
    let permit = service.check_snapshot_quota(scope, &volume.name, &request.name).await?;
    let create =
        async move { snapshot_commands::create_snapshot(&*service, &volume, &request).await };
    permit.run_operation(create).await.map(Json)
}

/// Deletes a snapshot. Its readers get errors, and its space is freed in the background.
#[utoipa::path(delete, path = "/v1/volumes/{name}/snapshots/{snapshot}", params(Name, SnapshotParameter, IdQuery), responses((status = OK, description = "Success", body = SnapshotReport)))]
async fn delete_snapshot(
    State(service): Shared,
    Selected(volume): Selected,
    SelectedSnapshot(snapshot): SelectedSnapshot,
) -> JsonResult<SnapshotReport> {
    snapshot_commands::delete_snapshot(&*service, &volume, &snapshot).await.map(Json)
}

/// Reads the volume's version, and then undoes every write after the snapshot. Refused while in use.
#[utoipa::path(post, path = "/v1/volumes/{name}/snapshots/{snapshot}/revert", params(Name, SnapshotParameter, IdQuery), request_body = RevertRequest, responses((status = OK, description = "Success", body = SnapshotReport)))]
async fn revert_to_snapshot(
    State(service): Shared,
    Selected(volume): Selected,
    SelectedSnapshot(snapshot): SelectedSnapshot,
    Body(options): Body<RevertRequest>,
) -> JsonResult<SnapshotReport> {
    snapshot_commands::revert_to_snapshot(&*service, &volume, &snapshot, options).await.map(Json)
}

/// One page of the extents that were written or discarded between an earlier snapshot and this one.
#[utoipa::path(get, path = "/v1/volumes/{name}/snapshots/{snapshot}/changes", params(Name, SnapshotParameter, IdQuery, ChangesQuery), responses((status = OK, description = "Success", body = ChangePage)))]
async fn list_changes(
    State(service): Shared,
    Selected(volume): Selected,
    SelectedSnapshot(snapshot): SelectedSnapshot,
    Options(query): Options<ChangesQuery>,
) -> JsonResult<ChangePage> {
    let base = query.from.parse().map_err(ApiError::invalid)?;
    let version = read_confirmed_version(&*service, &volume).await?;
    let snapshot = version.select_snapshot(&volume.name, &snapshot)?;
    let base = version.select_snapshot(&volume.name, &base)?;
    let location = service.locate_version(&version).await?;
    let operation = format!("compare {}/{} with {}", volume.name, snapshot.name, base.name);
    let (mut extents, mut offset) = (Vec::new(), query.offset.unwrap_or(0));
    let deadline = Instant::now() + PAGE_DURATION;
    while offset < snapshot.size_bytes
        && extents.len() < PAGE_EXTENT_COUNT
        && Instant::now() < deadline
    {
        let call = VolumeCall::ListChanges { snapshot: snapshot.id, base: base.id, offset };
        let result = service.cluster.call(Call::Volume(location.clone(), call), CHANGES_TIMEOUT);
        let reply = result.await.map_err(|error| ApiError {
            outcome: None,
            message: format!("cannot {operation}: {error}"),
            ..ApiError::from_call(&operation, &error)
        })?;
        let Reply::Changes(changes) = reply else {
            return Err(ApiError::unavailable(format!("the reply {reply:?} lists no changes")));
        };
        for change in changes {
            if change.is_changed {
                ChangedExtent { offset, length: change.length, is_zero: change.is_zero }
                    .append_to(&mut extents);
            }
            offset += change.length;
        }
    }
    Ok(Json(ChangePage { extents, next_offset: (offset < snapshot.size_bytes).then_some(offset) }))
}
