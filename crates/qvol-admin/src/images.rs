//! The reports and routes of images. Nothing here needs the store.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use axum::{
    Json,
    extract::{Path, State},
};
use qvol_core::{
    Call, CallError, HostCall, IMPORT_MARKER, ImageCall, ImageId, ImageOrigin, ImageStatus, NodeId,
    PublishProgress, PublishRequest, REPLICA_COUNT, ReplicaStatus, Reply, ShardState, SnapshotId,
    SnapshotSelector, VolumeId, VolumeSelector,
};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::{
    api::{Body, IdQuery, JsonResult, Name, Options, Selected, Shared},
    cluster::Coverage,
    service::Service,
    snapshot_commands::require_majority,
    snapshots::{SelectedSnapshot, SnapshotParameter},
    survey::Survey,
    surveyed_volume::SurveyedVolume,
    *,
};

/// After this long without the volume's majority, a snapshot with an id is looked up among the images.
const MAJORITY_TIMEOUT: Duration = Duration::from_secs(1);
const HELD_ORIGIN_LIFETIME: Duration = Duration::from_secs(10);
/// The node answers within half a second.
const PUBLISH_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ImageSubject {
    #[schema(value_type = String)]
    pub id: ImageId,
    pub volume: String,
    #[schema(value_type = String)]
    pub volume_id: VolumeId,
    pub snapshot: String,
    #[schema(value_type = String)]
    pub snapshot_id: SnapshotId,
    pub size_bytes: u64,
}

impl ImageSubject {
    pub fn to_selectors(&self) -> (VolumeSelector, SnapshotSelector) {
        let volume = VolumeSelector { name: self.volume.clone(), id: Some(self.volume_id) };
        (volume, SnapshotSelector { name: self.snapshot.clone(), id: Some(self.snapshot_id) })
    }
}

impl From<&ImageOrigin> for ImageSubject {
    fn from(origin: &ImageOrigin) -> Self {
        Self {
            id: origin.get_id(),
            volume: origin.volume_name.clone(),
            volume_id: origin.volume,
            snapshot: origin.snapshot_name.clone(),
            snapshot_id: origin.snapshot,
            size_bytes: origin.size_bytes,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ImageReport {
    #[serde(flatten)]
    pub subject: ImageSubject,
    /// Every tenant may clone it.
    #[serde(default)]
    pub is_shared: bool,
    /// What one copy takes. Null, as is the hash, until a copy is whole.
    pub data_bytes: Option<u64>,
    pub content_hash: Option<String>,
    /// On the hosts that answered.
    pub copies: Vec<ImageCopyReport>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ImageCopyReport {
    pub host: String,
    pub slot: u8,
    /// The copy is verified and durable, so the disk can take clones.
    pub is_whole: bool,
    /// Of the image's size, zeroes included.
    pub copied_bytes: u64,
    pub allocated_bytes: u64,
    /// They are being repaired from other copies.
    pub corrupt_block_count: u64,
    /// The replicas of clones on this disk.
    pub replica_count: usize,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PublicationRequest {
    /// How many hosts must hold the image. By default, three.
    pub host_count: Option<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PublicationReport {
    #[serde(flatten)]
    pub subject: ImageSubject,
    /// If false, repeat the request with both ids. Copying pauses a few seconds after the last request.
    pub is_complete: bool,
    /// The mean over the requested copies, of the image's size.
    pub copied_bytes: u64,
    /// Those with a whole copy.
    pub hosts: Vec<String>,
}

#[derive(Deserialize, IntoParams)]
struct ImageParameter {
    /// The image's id.
    image: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct DeletionQuery {
    /// Delete only the partial copies, unless another caller still waits for them.
    partial: Option<bool>,
}

/// What recent surveys have found, so that a burst of clones of an unreachable volume costs one.
#[derive(Default)]
pub struct HeldOrigins(Mutex<Vec<(Instant, ImageOrigin)>>);

impl HeldOrigins {
    fn find_origin(&self, is_selected: impl Fn(&ImageOrigin) -> bool) -> Option<ImageOrigin> {
        let mut origins = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        origins.retain(|(found_at, _)| found_at.elapsed() < HELD_ORIGIN_LIFETIME);
        origins.iter().map(|(_, origin)| origin).find(|origin| is_selected(origin)).cloned()
    }

    fn insert_origin(&self, origin: &ImageOrigin) {
        let mut origins = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        origins.retain(|(_, other)| other != origin);
        origins.push((Instant::now(), origin.clone()));
    }
}

impl Survey {
    fn list_image_copies(&self) -> impl Iterator<Item = (NodeId, u8, &ImageStatus)> {
        self.answers.iter().flat_map(|(node, status)| {
            let disks = status.disks.iter();
            disks.flat_map(|(slot, disk)| disk.images.iter().map(|copy| (*node, slot.0, copy)))
        })
    }

    /// Whether `replica` is no clone's, or `node` has a whole copy of its image.
    pub(crate) fn has_image_of(&self, node: NodeId, replica: &ReplicaStatus) -> bool {
        let Some(config) = &replica.config else { return false };
        let slot =
            config.get_members().find(|it| it.replica == replica.replica).map(|it| it.slot.0);
        config.image.as_ref().is_none_or(|image| {
            self.list_image_copies().any(|(holder, own_slot, copy)| {
                holder == node && slot.is_none_or(|it| it == own_slot) && copy.is_copy_of(image)
            })
        })
    }

    /// Returns a clone whose image no disk has whole and intact, except perhaps the disk `slot` of `node`,
    /// or any of its disks. That disk need not have a replica of the clone. The survey must cover all hosts.
    pub(crate) fn find_image_dependent<'a>(
        &self,
        volumes: &'a [SurveyedVolume],
        node: NodeId,
        slot: Option<u8>,
    ) -> Option<&'a str> {
        let is_selected = |holder, own_slot| holder == node && slot.is_none_or(|it| it == own_slot);
        let is_silent = self.answers.get(&node).is_none_or(|host| {
            let mut shards = host.shards.iter().filter(|(own, _)| is_selected(node, own.0));
            shards.any(|(_, state)| *state != ShardState::Running)
        });
        // Whether the best copy of each image is intact. A silent disk may have such a copy.
        let (mut selected_copies, mut other_copies) = (BTreeMap::new(), BTreeMap::new());
        for (holder, own_slot, copy) in self.list_image_copies() {
            let (id, is_intact) = (copy.origin.get_id(), copy.corrupt_block_count == 0);
            if is_selected(holder, own_slot) {
                *selected_copies.entry(id).or_default() |= is_intact;
            } else if let Some(content) = copy.content {
                *other_copies.entry((id, content.hash)).or_default() |= is_intact;
            }
        }
        let is_dependent = |volume: &&SurveyedVolume| {
            volume.config.as_ref().and_then(|it| it.image.as_ref()).is_some_and(|image| {
                let id = image.get_id();
                let selected = if is_silent { Some(&true) } else { selected_copies.get(&id) };
                selected > other_copies.get(&(id, image.content.hash))
            })
        };
        volumes.iter().find(is_dependent).map(|volume| volume.report.name.as_str())
    }
}

/// Reports each image of a clone that has corrupt blocks on every disk that answered. A host that is
/// down may have them intact, and unlike a replica's, its copy is not retained.
pub(crate) fn diagnose_images(survey: &Survey) -> impl Iterator<Item = Problem> {
    let mut copies = BTreeMap::<ImageId, Vec<&ImageStatus>>::new();
    for (.., copy) in survey.list_image_copies().filter(|(.., copy)| copy.content.is_some()) {
        copies.entry(copy.origin.get_id()).or_default().push(copy);
    }
    copies.into_values().filter_map(|copies| {
        let ImageOrigin { volume_name, snapshot_name, .. } = &copies.first()?.origin;
        let is_lost = copies.iter().all(|copy| copy.corrupt_block_count > 0)
            && copies.iter().any(|copy| copy.replica_count > 0);
        is_lost.then(|| {
            Problem::new(
                ProblemKind::DataCorrupt,
                format!("image {volume_name}/{snapshot_name}"),
                "every reachable copy has corrupt blocks, so its clones' reads may fail".into(),
                "start each host that had the image, and remove none, until this clears".into(),
            )
        })
    })
}

impl Service {
    /// Returns the request for one copy of the snapshot's image. Only the volume's majority can say
    /// which snapshot a name means. For a snapshot with an id, a holder of its image suffices.
    pub(crate) async fn resolve_image(
        &self,
        volume: &VolumeSelector,
        snapshot: &SnapshotSelector,
    ) -> ApiResult<PublishRequest> {
        if snapshot.name == IMPORT_MARKER {
            return Err(ApiError::refused(format!("{IMPORT_MARKER} marks an unfinished import")));
        }
        let to_request = |origin, volume_nodes| {
            Ok(PublishRequest {
                origin,
                volume_nodes,
                hosts: Vec::new(),
                host_count: 1,
                accepts_fewer_hosts: false,
            })
        };
        let is_selected = |origin: &ImageOrigin| {
            (&origin.volume_name, &origin.snapshot_name) == (&volume.name, &snapshot.name)
                && snapshot.id == Some(origin.snapshot)
                && volume.id.is_none_or(|id| id == origin.volume)
        };
        if let Some(origin) = self.held_origins.find_origin(is_selected) {
            return to_request(origin, Vec::new());
        }
        // Otherwise all hosts of a fleet would dial the volume's three at once.
        if snapshot.id.is_some()
            && let Some(origin) = self.find_own_image(is_selected).await
        {
            let catalog = self.cluster.get_catalog().await?;
            let listed = catalog.list_locations(&volume.name).find(|it| it.volume == origin.volume);
            return to_request(origin, listed.map_or_else(Vec::new, |it| it.nodes.clone()));
        }
        let mut from_majority = std::pin::pin!(async {
            let (survey, found) =
                self.cluster.select_volume_with(volume, Coverage::Majority).await?;
            let version = require_majority(volume, self.confirm_version(&survey, found).await?.0)?;
            let found = version.select_snapshot(&volume.name, snapshot)?;
            if found.is_incomplete {
                return Err(ApiError::refused(format!(
                    "{volume}/{snapshot} may lack writes since `qvol volume recover`, so it has no \
                     image; check the volume, and create another snapshot"
                )));
            }
            let origin = ImageOrigin {
                volume: found.volume_id,
                snapshot: found.id,
                volume_name: found.volume.clone(),
                snapshot_name: found.name.clone(),
                size_bytes: found.size_bytes,
                tenant: version.tenant_id,
            };
            to_request(origin, self.locate_version(&version).await?.nodes)
        });
        let early_error = match timeout(MAJORITY_TIMEOUT, &mut from_majority).await {
            Ok(Ok(request)) => return Ok(request),
            Ok(Err(error)) => Some(error),
            Err(_) => None,
        };
        if snapshot.id.is_some() {
            let survey = self.cluster.survey_all().await?;
            let whole = survey.list_image_copies().filter(|(.., copy)| copy.content.is_some());
            let origins = whole.map(|(.., copy)| &copy.origin).filter(|origin| is_selected(origin));
            let mut origins = BTreeMap::from_iter(origins.map(|origin| (origin.volume, origin)));
            if origins.len() > 1 {
                return Err(ApiError::refused(format!(
                    "several images are of {volume}/{snapshot}; write the volume as NAME:ID"
                )));
            }
            if let Some((_, origin)) = origins.pop_first() {
                self.held_origins.insert_origin(origin);
                return to_request(origin.clone(), Vec::new());
            }
        }
        match early_error {
            Some(error) => Err(error),
            None => from_majority.await,
        }
    }

    /// Returns the origin of a whole copy on this host that `is_selected`.
    async fn find_own_image(
        &self,
        is_selected: impl Fn(&ImageOrigin) -> bool,
    ) -> Option<ImageOrigin> {
        // No volume has this name, so the status lists no replica.
        let call =
            Call::Host(self.cluster.node.get_node_id(), HostCall::GetNamedStatus(String::new()));
        let Ok(Reply::Host(status)) = self.cluster.call(call, MAJORITY_TIMEOUT).await else {
            return None;
        };
        let copies = status.disks.values().flat_map(|disk| disk.images.iter());
        copies
            .filter(|it| it.content.is_some())
            .map(|it| &it.origin)
            .find(|it| is_selected(it))
            .cloned()
    }

    pub(crate) async fn describe_publication(
        &self,
        request: &PublishRequest,
        progress: &PublishProgress,
    ) -> ApiResult<PublicationReport> {
        let catalog = self.cluster.get_catalog().await?;
        let holders = progress.holders.iter().filter_map(|(node, _)| catalog.hosts.get(node));
        Ok(PublicationReport {
            subject: (&request.origin).into(),
            is_complete: progress.image.is_some(),
            copied_bytes: progress.copied_bytes,
            hosts: BTreeSet::from_iter(holders.map(|host| host.name.clone())).into_iter().collect(),
        })
    }

    /// Advances the publication for at most half a second.
    pub(crate) async fn advance_publication(
        &self,
        request: &PublishRequest,
    ) -> ApiResult<PublishProgress> {
        let ImageOrigin { volume_name, snapshot_name, .. } = &request.origin;
        let operation = format!("publish {volume_name}/{snapshot_name}");
        // A busy call is not repeated here, because each repeat would start the copy over.
        match self.cluster.call_once(Call::PublishImage(request.clone()), PUBLISH_TIMEOUT).await {
            Ok(Reply::Publication(progress)) => Ok(progress),
            Ok(reply) => Err(ApiError::unavailable(format!("the reply {reply:?} has no progress"))),
            Err(CallError::NotFound | CallError::Deleted) => {
                Err(ApiError::not_found(format!("cannot {operation}: the snapshot was deleted")))
            }
            Err(error) => Err(ApiError::from_call(&operation, &error)),
        }
    }
}

pub(crate) fn build_router() -> OpenApiRouter<Arc<Service>> {
    OpenApiRouter::new()
        .routes(routes!(list_images))
        .routes(routes!(delete_image))
        .routes(routes!(publish_image))
}

/// The images, from the hosts' own reports.
#[utoipa::path(get, path = "/v1/images", responses((status = OK, description = "Success", body = Vec<ImageReport>)))]
async fn list_images(
    State(service): Shared,
    scope: tenant_access::Scope,
) -> JsonResult<Vec<ImageReport>> {
    let survey = service.cluster.survey_visible(scope).await?;
    let mut reports = BTreeMap::new();
    for (node, slot, copy) in survey.list_image_copies() {
        let ImageOrigin { volume_name, snapshot_name, .. } = &copy.origin;
        let entry = reports.entry((volume_name, snapshot_name, copy.origin.get_id()));
        let report = entry.or_insert_with(|| ImageReport {
            subject: (&copy.origin).into(),
            is_shared: survey.catalog.policy.is_shared(&copy.origin),
            data_bytes: None,
            content_hash: None,
            copies: Vec::new(),
        });
        if let Some(content) = copy.content {
            report.data_bytes = Some(content.data_bytes);
            report.content_hash = Some(format!("{:016x}", content.hash));
        }
        report.copies.push(ImageCopyReport {
            host: survey.get_name(node),
            slot,
            is_whole: copy.content.is_some(),
            copied_bytes: copy.copied_bytes,
            allocated_bytes: copy.allocated_bytes,
            corrupt_block_count: copy.corrupt_block_count,
            replica_count: copy.replica_count,
        });
    }
    let mut reports = Vec::from_iter(reports.into_values());
    reports.iter_mut().for_each(|it| it.copies.sort_by(|left, right| left.host.cmp(&right.host)));
    Ok(Json(reports))
}

/// Deletes an image on the hosts that answer. Refused while one of them has a clone of it.
#[utoipa::path(delete, path = "/v1/images/{image}", params(ImageParameter, DeletionQuery), responses((status = OK, description = "Success", body = BroadcastReport)))]
async fn delete_image(
    State(service): Shared,
    Path(ImageParameter { image }): Path<ImageParameter>,
    Options(DeletionQuery { partial }): Options<DeletionQuery>,
) -> JsonResult<BroadcastReport> {
    let id: ImageId =
        image.parse().map_err(|_| ApiError::invalid(format!("invalid image id {image:.80?}")))?;
    let survey = service.cluster.survey_all().await?;
    let copies = Vec::from_iter(survey.list_image_copies().filter(|it| it.2.origin.get_id() == id));
    let replica_count: usize = copies.iter().map(|(.., copy)| copy.replica_count).sum();
    let call = match partial {
        Some(true) => ImageCall::Abandon(id),
        _ if copies.is_empty() => {
            return Err(ApiError::not_found(format!("no image {id}; see `qvol image list`")));
        }
        _ if replica_count > 0 => {
            return Err(ApiError::refused(format!(
                "cannot delete the image {id}: {replica_count} replicas of clones need it"
            )));
        }
        _ => ImageCall::Delete(id),
    };
    let nodes = BTreeSet::from_iter(copies.iter().map(|(node, ..)| *node));
    let calls = nodes.into_iter().map(|node| (node, HostCall::Image(call.clone())));
    Ok(Json(service.cluster.broadcast(&survey, calls).await))
}

/// Copies the snapshot's image to more hosts. Answers once they have it, or after half a second.
#[utoipa::path(post, path = "/v1/volumes/{name}/snapshots/{snapshot}/image", params(Name, SnapshotParameter, IdQuery), request_body = PublicationRequest, responses((status = OK, description = "Success", body = PublicationReport)))]
async fn publish_image(
    State(service): Shared,
    Selected(volume): Selected,
    SelectedSnapshot(snapshot): SelectedSnapshot,
    Body(PublicationRequest { host_count }): Body<PublicationRequest>,
) -> JsonResult<PublicationReport> {
    let host_count = host_count.unwrap_or(REPLICA_COUNT);
    if host_count == 0 {
        return Err(ApiError::invalid("host_count must be at least 1"));
    }
    let request = PublishRequest { host_count, ..service.resolve_image(&volume, &snapshot).await? };
    let progress = service.advance_publication(&request).await?;
    service.describe_publication(&request, &progress).await.map(Json)
}
