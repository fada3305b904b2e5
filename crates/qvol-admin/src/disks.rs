//! The disks of all hosts: their report, and the routes that change them. With one host down, nothing here needs the store.

use std::{collections::HashMap, sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{FromRequestParts, Path, State},
    http::request::Parts,
};
use qvol_core::{
    Call, DiskChange, DiskMode, HostCall, HostStatus, MarkerState, NodeId, Reply, ShardState, Slot,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::{
    api::{Body, Name, Options},
    cluster::Cluster,
    maintenance::find_host,
    maintenance::removals::{RemovalQuery, StoreAccess},
    service::Service,
    survey::Survey,
    surveyed_volume::SurveyedVolume,
    *,
};

/// Long enough to format a disk.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DiskState {
    Up,
    Draining,
    Full,
    /// It is not open yet, or cannot be opened.
    Opening,
    /// It hangs or has failed.
    Failed,
    /// Its host did not answer.
    Unreachable,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HostDiskReport {
    pub host: String,
    /// Identifies the disk on its host, and is never reused.
    pub slot: u8,
    pub state: DiskState,
    pub is_draining: bool,
    /// The replicas that volumes have on the disk or, if that is more, that the disk holds.
    pub replica_count: usize,
    /// Null if the host did not answer.
    pub path: Option<String>,
    /// Why the disk cannot be opened.
    pub error: Option<String>,
    /// This and the other sizes are null unless the disk has been opened.
    pub capacity_bytes: Option<u64>,
    pub used_bytes: Option<u64>,
    pub free_bytes: Option<u64>,
    pub is_pinned: bool,
    /// Identifies this start of the disk.
    pub boot_number: u64,
    /// The replicas that do not vote because the directory was copied without a clean stop.
    pub copied_replica_count: usize,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct DiskFillReport {
    pub slot: u8,
    pub state: DiskState,
    /// Both sizes are null unless the disk has been opened.
    pub capacity_bytes: Option<u64>,
    pub used_bytes: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AddDiskRequest {
    /// The absolute path of an empty directory on the host.
    pub path: String,
}

#[derive(Deserialize, IntoParams)]
struct DiskPath {
    name: String,
    slot: u8,
}

impl<S: Send + Sync> FromRequestParts<S> for DiskPath {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        let result = Path::from_request_parts(parts, state).await;
        result.map(|Path(path)| path).map_err(|error| ApiError::invalid(error.body_text()))
    }
}

impl Survey {
    /// Returns the disks that are not removed, sorted by host and slot.
    pub(crate) fn list_disks(&self, volumes: &[SurveyedVolume]) -> Vec<HostDiskReport> {
        let mut counts: HashMap<(NodeId, Slot), usize> = HashMap::new();
        for config in volumes.iter().filter_map(|volume| volume.config.as_ref()) {
            for member in config.get_members().chain(config.retained.iter().map(|it| it.member)) {
                *counts.entry((member.node, member.slot)).or_default() += 1;
            }
        }
        let mut disks = Vec::new();
        for (node, cached) in self.catalog.hosts.iter() {
            let status = self.answers.get(node);
            let host = status.map_or(cached, |status| &status.host);
            for (slot, mode) in host.disks.iter().filter(|(_, it)| **it != DiskMode::Removed) {
                let member_count = counts.get(&(*node, *slot)).copied().unwrap_or_default();
                let is_draining = *mode == DiskMode::Draining;
                disks.push(describe_disk(&host.name, status, *slot, is_draining, member_count));
            }
        }
        disks.sort_by(|left, right| (&left.host, left.slot).cmp(&(&right.host, right.slot)));
        disks
    }
}

pub(crate) fn list_fill_levels(status: &HostStatus) -> Vec<DiskFillReport> {
    let describe_fill = |slot: &Slot| {
        let is_draining = status.host.disks.get(slot) == Some(&DiskMode::Draining);
        let HostDiskReport { slot, state, capacity_bytes, used_bytes, .. } =
            describe_disk(&status.host.name, Some(status), *slot, is_draining, 0);
        DiskFillReport { slot, state, capacity_bytes, used_bytes }
    };
    status.shards.keys().map(describe_fill).collect()
}

fn describe_disk(
    host: &str,
    status: Option<&HostStatus>,
    slot: Slot,
    is_draining: bool,
    member_count: usize,
) -> HostDiskReport {
    let disk = status.and_then(|status| status.disks.get(&slot));
    let state = match status.and_then(|status| status.shards.get(&slot)) {
        None => DiskState::Unreachable,
        Some(ShardState::Opening) => DiskState::Opening,
        Some(ShardState::Hung) => DiskState::Failed,
        Some(ShardState::Running) if is_draining => DiskState::Draining,
        Some(ShardState::Running) if disk.is_some_and(|it| it.space.is_full) => DiskState::Full,
        Some(ShardState::Running) => DiskState::Up,
    };
    let space = disk.filter(|_| state != DiskState::Opening).map(|disk| disk.space);
    // A failed disk cannot delete the replicas that have been replaced.
    let own_count = disk.filter(|_| state != DiskState::Failed).map_or(0, |it| it.replica_count);
    HostDiskReport {
        host: host.to_owned(),
        slot: slot.0,
        state,
        is_draining,
        replica_count: member_count.max(own_count),
        path: disk.map(|disk| disk.info.path.clone()),
        error: disk.and_then(|disk| disk.info.error.clone()),
        capacity_bytes: space.map(|space| space.capacity_bytes),
        used_bytes: space.map(|space| space.capacity_bytes.saturating_sub(space.free_bytes)),
        free_bytes: space.map(|space| space.free_bytes),
        is_pinned: disk.is_some_and(|disk| disk.is_pinned),
        boot_number: disk.map_or(0, |disk| disk.boot_number),
        copied_replica_count: disk.map_or(0, |disk| disk.copied_replica_count),
    }
}

/// Reports the disks of a host that do not run, and a full one beside others that have space.
pub(crate) fn diagnose_disks(status: &HostStatus) -> Vec<Problem> {
    let host = &status.host.name;
    let diagnose_disk = |(slot, state): (&Slot, &ShardState)| {
        let disk = status.disks.get(slot).cloned().unwrap_or_default();
        let marker = if status.shards.len() == 1 { status.marker } else { disk.marker };
        let path = Some(&disk.info.path).filter(|it| !it.is_empty());
        let path = path.map(|path| format!(" ({path})")).unwrap_or_default();
        let error = disk.info.error.map(|error| format!(": {error}")).unwrap_or_default();
        let defect = match state {
            ShardState::Running if disk.space.is_full && !status.space.is_full => {
                return Some(Problem::new(
                    ProblemKind::HostFull,
                    format!("host {host}"),
                    format!("its disk {slot} is full, so the replicas there miss writes{path}"),
                    format!("free space, or run `qvol volume move VOLUME --from {host}`"),
                ));
            }
            ShardState::Running => return None,
            ShardState::Opening => "is not open yet",
            ShardState::Hung if marker == MarkerState::Unwritable => return None,
            ShardState::Hung => "hangs or has failed",
        };
        let mut action =
            "if this lasts, see its log and the kernel's, and repair or replace the disk"
                .to_owned();
        if status.shards.len() > 1 {
            action += &format!("; `qvol disk drain {host} {slot}` rebuilds its replicas now");
        }
        Some(Problem::new(
            ProblemKind::DiskUnavailable,
            format!("host {host}"),
            format!("its disk {slot} {defect}, so the replicas there do not answer{path}{error}"),
            action,
        ))
    };
    status.shards.iter().filter_map(diagnose_disk).collect()
}

pub(crate) fn diagnose_drain(disk: &HostDiskReport) -> Option<Problem> {
    let HostDiskReport { host, slot, replica_count, .. } = disk;
    (disk.is_draining && *replica_count > 0).then(|| {
        Problem::new(
            ProblemKind::DiskDraining,
            format!("host {host}"),
            format!("its disk {slot} is draining; replicas left: {replica_count}"),
            "wait; each needs a majority, and space on another disk of this host or on another host".into(),
        )
    })
}

pub(crate) fn build_router() -> OpenApiRouter<Arc<Service>> {
    OpenApiRouter::new()
        .routes(routes!(list_disks))
        .routes(routes!(add_disk))
        .routes(routes!(remove_disk))
        .routes(routes!(start_disk_drain, cancel_disk_drain))
}

async fn change_disk(cluster: &Cluster, host: &str, change: DiskChange) -> ApiResult<Reply> {
    let catalog = cluster.get_catalog().await?;
    let node = find_host(&catalog, host)?;
    tracing::info!(host, ?change, "admin request");
    let result = cluster.call(Call::Host(node, HostCall::ChangeDisk(change)), CHANGE_TIMEOUT).await;
    result.map_err(|error| ApiError::from_call(&format!("change the disks of {host}"), &error))
}

async fn set_draining(cluster: &Cluster, path: &DiskPath, is_draining: bool) -> ApiResult<()> {
    let change = DiskChange::SetDraining { slot: Slot(path.slot), is_draining };
    change_disk(cluster, &path.name, change).await.map(drop)
}

/// The disks of all hosts, by host and slot.
#[utoipa::path(get, path = "/v1/disks", responses((status = OK, description = "Success", body = Vec<HostDiskReport>)))]
async fn list_disks(State(service): State<Arc<Service>>) -> ApiResult<Json<Vec<HostDiskReport>>> {
    let survey = service.cluster.survey_all().await?;
    Ok(Json(survey.list_disks(&survey.list_volumes())))
}

/// Formats an empty directory of a running host, adds it to the host's disks, and returns its slot.
#[utoipa::path(post, path = "/v1/hosts/{name}/disks", params(Name), request_body = AddDiskRequest, responses((status = OK, description = "Success", body = u8, content_type = "application/json")))]
async fn add_disk(
    State(service): State<Arc<Service>>,
    host: Name,
    Body(AddDiskRequest { path }): Body<AddDiskRequest>,
) -> ApiResult<Json<u8>> {
    let change = DiskChange::Add { path, request_id: fastrand::u64(..) };
    match change_disk(&service.cluster, &host.name, change).await? {
        Reply::Slot(slot) => Ok(Json(slot.0)),
        _ => Err(ApiError::unavailable("the host returned no slot; see `qvol disk list`")),
    }
}

/// Starts to move every replica off a disk, until its `replica_count` is 0. The disk may have failed.
#[utoipa::path(put, path = "/v1/hosts/{name}/disks/{slot}/drain", params(DiskPath), responses((status = OK, description = "Success")))]
async fn start_disk_drain(State(service): State<Arc<Service>>, path: DiskPath) -> ApiResult<()> {
    set_draining(&service.cluster, &path, true).await
}

/// Ends a drain, so that the disk admits replicas again. The moves in progress are abandoned.
#[utoipa::path(delete, path = "/v1/hosts/{name}/disks/{slot}/drain", params(DiskPath), responses((status = OK, description = "Success")))]
async fn cancel_disk_drain(State(service): State<Arc<Service>>, path: DiskPath) -> ApiResult<()> {
    set_draining(&service.cluster, &path, false).await
}

/// Closes and forgets a disk whose `replica_count` is 0. It deletes no file.
#[utoipa::path(delete, path = "/v1/hosts/{name}/disks/{slot}", params(DiskPath, RemovalQuery), responses((status = OK, description = "Success")))]
async fn remove_disk(
    State(service): State<Arc<Service>>,
    path: DiskPath,
    Options(query): Options<RemovalQuery>,
) -> ApiResult<()> {
    let (cluster, discards_last_copies) =
        (&service.cluster, query.discard_last_copies == Some(true));
    if let Some(disk) = find_empty_disk(&service, &path, discards_last_copies).await?
        && !disk.is_draining
    {
        // A replica may arrive until the drain starts.
        set_draining(cluster, &path, true).await?;
        if let Err(error) = find_empty_disk(&service, &path, discards_last_copies).await {
            _ = set_draining(cluster, &path, false).await;
            return Err(error);
        }
    }
    change_disk(cluster, &path.name, DiskChange::Remove(Slot(path.slot))).await.map(drop)
}

/// Returns `None` if the disk is removed already, and an error unless it is known to be unused.
async fn find_empty_disk(
    service: &Service,
    path: &DiskPath,
    discards_last_copies: bool,
) -> ApiResult<Option<HostDiskReport>> {
    let DiskPath { name, slot } = path;
    let survey = service.cluster.survey_all().await?;
    let node = find_host(&survey.catalog, name)?;
    let volumes = survey.list_volumes_without_retained(|_| discards_last_copies);
    let status = survey.answers.get(&node);
    let status = status
        .ok_or_else(|| ApiError::unavailable(format!("{name} does not answer; start its node")))?;
    if status.host.get_disk_mode(Slot(*slot)) == DiskMode::Removed {
        return Ok(None);
    }
    let mut disks = survey.list_disks(&volumes);
    disks.retain(|disk| disk.host == *name);
    let is_last = disks.len() == 1;
    let disk = (disks.into_iter().find(|disk| disk.slot == *slot)).ok_or_else(|| {
        ApiError::not_found(format!("{name} has no disk {slot}; see `qvol disk list`"))
    })?;
    let unlocated = match disk.state {
        DiskState::Opening | DiskState::Failed => {
            // With the other two replicas silent, only the store can show a volume.
            let silent_count = survey.list_silent_hosts().iter().filter(|it| **it != node).count();
            let access =
                if silent_count < 2 { StoreAccess::Optional } else { StoreAccess::Required };
            service.find_unlocated_volume(&survey, &volumes, node, access).await?
        }
        _ => None,
    };
    let reason = match (disk.replica_count, unlocated) {
        _ if is_last => "is its last one; add another first, or remove the host".to_owned(),
        (0, Some(volume)) => format!("may hold a replica of {volume}"),
        (0, _) => match survey.find_image_dependent(&volumes, node, Some(*slot)) {
            Some(volume) => format!(
                "may have the last copy of the image of {volume}; wait until `qvol image list` \
                 shows another whole and intact copy, or delete that clone"
            ),
            None => return Ok(Some(disk)),
        },
        (count, _) => format!("holds {count} replicas; run `qvol disk drain {name} {slot}` first"),
    };
    Err(ApiError::refused(format!("disk {slot} of {name} {reason}")))
}
