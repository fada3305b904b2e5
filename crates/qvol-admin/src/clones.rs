//! Clones a snapshot: gives its image enough holders, and creates volumes on them.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use axum::{Json, extract::State};
use futures_util::{StreamExt, stream::FuturesUnordered};
use qvol_core::{
    Call, HostCall, Image, ImageCall, ImageId, NodeId, PublishProgress, PublishRequest,
    REPLICA_COUNT, Reply, SnapshotSelector, VolumeSelector,
};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::{
    api::{Body, IdQuery, JsonResult, Name, Selected, Shared},
    cluster::STATUS_TIMEOUT,
    host_samples::sample_hosts,
    service::Service,
    snapshots::{SelectedSnapshot, SnapshotParameter},
    tenant_access::Scope,
    *,
};

/// Beyond so many replicas of its clones on each holder, an image gets more in the background.
const REPLICAS_PER_HOLDER: usize = 32;
/// Beyond so many, new clones wait for them.
const MAX_REPLICAS_PER_HOLDER: usize = 128;
const BACKGROUND_TIMEOUT: Duration = Duration::from_secs(3600);
/// Together they outlast the 2 s after which a publication asks each host for its copies again.
const HOLDER_RECHECK_COUNT: usize = 6;
const HOLDER_RECHECK_INTERVAL: Duration = Duration::from_millis(500);
/// How long further sampled hosts have to answer, once enough holders have.
const SAMPLE_GRACE: Duration = Duration::from_millis(20);
const NEAR_HOST_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CloneRequest {
    /// As many as a create takes. Without any, the request only prepares the image.
    pub names: Vec<String>,
    /// Each name is a prefix, which may repeat, and the outcome has the whole name. Needs no store.
    #[serde(default)]
    pub generate_names: bool,
    /// How many more clones the caller is about to create, so that the image gets enough holders.
    #[serde(default)]
    pub further_count: u32,
    /// By default the snapshot's, and never less.
    pub size_bytes: Option<u64>,
    /// Accepts a `size_bytes` above both 256 GiB and ten times the largest disk.
    #[serde(default)]
    pub allow_oversize: bool,
    /// Up to three hosts that each get a replica. The others are placed among the image's holders.
    #[serde(default)]
    pub nodes: Vec<String>,
    /// One more of `nodes`, unless it is down, draining or full.
    pub near: Option<String>,
    /// The tenant that owns the volumes. A tenant's certificate implies its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenant: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CloneReport {
    pub publication: PublicationReport,
    /// Empty while `publication` is not complete. Nothing was created then: repeat the request.
    pub outcomes: Vec<CreateOutcome>,
}

/// The images that this node is copying to more hosts in the background.
#[derive(Default)]
pub struct SpreadingImages(Mutex<BTreeSet<ImageId>>);

impl SpreadingImages {
    fn lock_ids(&self) -> std::sync::MutexGuard<'_, BTreeSet<ImageId>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn count_holders(progress: &PublishProgress) -> usize {
    BTreeSet::from_iter(progress.holders.iter().map(|(node, _)| node)).len()
}

impl Service {
    /// As [`Service::resolve_image`]. A tenant learns nothing about a snapshot that it may not clone.
    async fn resolve_visible_image(
        &self,
        scope: Scope,
        volume: &VolumeSelector,
        snapshot: &SnapshotSelector,
    ) -> ApiResult<PublishRequest> {
        let result = self.resolve_image(volume, snapshot).await;
        let Some(tenant) = scope.0 else { return result };
        let is_visible = match &result {
            Ok(source) => {
                self.cluster.get_catalog().await?.policy.may_clone(tenant, &source.origin)
            }
            Err(_) => self.cluster.find_own_volume(tenant, volume).await.is_ok(),
        };
        if is_visible {
            return result;
        }
        Err(ApiError::not_found(format!(
            "{volume}/{snapshot} is neither this tenant's nor shared, or its hosts did not answer; see `qvol image list`"
        )))
    }

    /// Returns the hosts that must get a replica.
    async fn list_required_hosts(&self, request: &CloneRequest) -> ApiResult<Vec<String>> {
        let (catalog, mut nodes) = (self.cluster.get_catalog().await?, request.nodes.clone());
        let near = request.near.clone().filter(|near| !nodes.contains(near));
        let names = Vec::from_iter(nodes.iter().chain(&near));
        if names.len() > REPLICA_COUNT || BTreeSet::from_iter(&names).len() < names.len() {
            return Err(ApiError::invalid(format!(
                "invalid hosts for a clone: nodes and near may name at most {REPLICA_COUNT} different hosts"
            )));
        }
        for name in names {
            qvol_core::validate_name(name).map_err(ApiError::invalid)?;
            let node = NodeId::from_name(name);
            let problem = match catalog.hosts.contains_key(&node) {
                false => "unknown",
                true if catalog.policy.is_draining(node) && nodes.contains(name) => "draining",
                true => continue,
            };
            return Err(ApiError::refused(format!(
                "cannot place a clone: host {name} is {problem}. See `qvol host list`"
            )));
        }
        if let Some(near) = near.filter(|it| !catalog.policy.is_draining(NodeId::from_name(it))) {
            // No volume has this name, so the status lists no replica.
            let call =
                Call::Host(NodeId::from_name(&near), HostCall::GetNamedStatus(String::new()));
            if let Ok(Reply::Host(status)) = self.cluster.call(call, NEAR_HOST_TIMEOUT).await
                && status.get_load().available_bytes > 0
            {
                nodes.push(near);
            }
        }
        Ok(nodes)
    }

    /// Returns the image's holders among `sample`, if they include `nodes` and can take more clones.
    /// Otherwise the image may need more holders, which takes a publication.
    async fn find_sampled_holders(
        &self,
        source: &PublishRequest,
        nodes: &[String],
        sample: &[NodeId],
    ) -> Option<PublishProgress> {
        let find_image = async |&node: &NodeId| {
            let call = Call::Host(node, HostCall::Image(ImageCall::Find(source.origin.get_id())));
            match self.cluster.call(call, STATUS_TIMEOUT).await {
                Ok(Reply::Images(report)) if !report.admitting_slots.is_empty() => {
                    Some((node, report))
                }
                _ => None,
            }
        };
        let mut reports = FuturesUnordered::from_iter(sample.iter().map(find_image));
        let (mut progress, mut contents, mut lacking_count) =
            (PublishProgress::default(), Vec::new(), 0);
        let has_enough = |progress: &PublishProgress| {
            let is_holder =
                |name: &String| progress.holders.iter().any(|it| it.0 == NodeId::from_name(name));
            nodes.iter().all(is_holder) && count_holders(progress) >= REPLICA_COUNT
        };
        // A dead host in the sample must not delay the clone.
        while let Ok(Some(report)) = timeout(
            if has_enough(&progress) { SAMPLE_GRACE } else { STATUS_TIMEOUT },
            reports.next(),
        )
        .await
        {
            let Some((node, report)) = report else { continue };
            let mut copies =
                report.copies.iter().filter(|it| report.admitting_slots.contains(&it.0));
            match copies.find_map(|(slot, copy)| Some((*slot, copy.content?, copy.replica_count))) {
                Some((slot, content, replica_count)) => {
                    progress.holders.push((node, slot));
                    progress.replica_count += replica_count;
                    contents.push(content);
                }
                None => lacking_count += 1,
            }
        }
        contents.dedup();
        let [content] = contents[..] else { return None };
        let has_room = progress.replica_count < REPLICAS_PER_HOLDER * progress.holders.len();
        (has_enough(&progress) && (has_room || lacking_count == 0)).then(|| PublishProgress {
            image: Some(Image { origin: source.origin.clone(), content }),
            copied_bytes: source.origin.size_bytes,
            ..progress
        })
    }

    /// Advances the publication to `nodes`, and to the holders that `clone_count` more clones need.
    async fn prepare_image(
        self: &Arc<Self>,
        source: &PublishRequest,
        nodes: &[String],
        clone_count: usize,
        min_holder_count: usize,
    ) -> ApiResult<PublishProgress> {
        let mut request = PublishRequest {
            hosts: nodes.iter().map(|name| NodeId::from_name(name)).collect(),
            host_count: min_holder_count,
            accepts_fewer_hosts: true,
            ..source.clone()
        };
        let mut progress = self.advance_publication(&request).await?;
        let replica_count = progress.replica_count + clone_count * REPLICA_COUNT;
        request.host_count = replica_count.div_ceil(MAX_REPLICAS_PER_HOLDER);
        if request.host_count > count_holders(&progress).max(min_holder_count) {
            progress = self.advance_publication(&request).await?;
        }
        request.host_count = replica_count.div_ceil(REPLICAS_PER_HOLDER);
        if progress.image.is_some() && request.host_count > count_holders(&progress) {
            self.start_spreading(PublishRequest { hosts: Vec::new(), ..request });
        }
        Ok(progress)
    }

    /// After a failure, the next clone starts it again.
    fn start_spreading(self: &Arc<Self>, request: PublishRequest) {
        let (service, id) = (self.clone(), request.origin.get_id());
        if !self.spreading_images.lock_ids().insert(id) {
            return;
        }
        tokio::spawn(async move {
            let deadline = Instant::now() + BACKGROUND_TIMEOUT;
            while Instant::now() < deadline
                && service.advance_publication(&request).await.is_ok_and(|it| it.image.is_none())
            {
            }
            service.spreading_images.lock_ids().remove(&id);
        });
    }
}

pub(crate) fn build_router() -> OpenApiRouter<Arc<Service>> {
    OpenApiRouter::new().routes(routes!(clone_snapshot))
}

/// Creates clones once enough hosts hold the snapshot's image, and until then copies it for about a second. Needs the store, unless the names are generated.
#[utoipa::path(post, path = "/v1/volumes/{name}/snapshots/{snapshot}/clones", params(Name, SnapshotParameter, IdQuery), request_body = CloneRequest, responses((status = OK, description = "Success", body = CloneReport)))]
async fn clone_snapshot(
    State(service): Shared,
    Selected(volume): Selected,
    SelectedSnapshot(snapshot): SelectedSnapshot,
    scope: Scope,
    Body(request): Body<CloneRequest>,
) -> JsonResult<CloneReport> {
    let source = service.resolve_visible_image(scope, &volume, &snapshot).await?;
    let tenant = service.select_tenant(scope, request.tenant.as_deref()).await?;
    let image_bytes = source.origin.size_bytes;
    let size_bytes = request.size_bytes.unwrap_or(image_bytes);
    if size_bytes < image_bytes {
        return Err(ApiError::invalid(format!(
            "invalid size of {size_bytes} bytes: {volume}/{snapshot} has {image_bytes} bytes, and a \
             clone cannot be smaller"
        )));
    }
    let allow_oversize = request.allow_oversize || size_bytes == image_bytes;
    service.check_volume_size(size_bytes, allow_oversize).await?;

    let mut nodes = service.list_required_hosts(&request).await?;
    // Clones that exceed the quota must not spread the image.
    let max_count = service.find_quota(tenant).await?.map_or(u64::MAX, |quota| quota / size_bytes);
    let clone_count =
        (request.names.len() + request.further_count as usize).min(max_count as usize);
    let catalog = service.cluster.get_catalog().await?;
    let mut sample =
        sample_hosts(&catalog, &nodes, if request.generate_names { clone_count } else { 0 });
    let mut result = match service.find_sampled_holders(&source, &nodes, &sample).await {
        Some(progress) => {
            // The hosts that answered may be in fewer racks than the sample.
            let count_racks = |nodes: &[NodeId]| {
                let racks = nodes.iter().filter_map(|it| Some(&catalog.hosts.get(it)?.rack));
                BTreeSet::from_iter(racks).len().min(REPLICA_COUNT)
            };
            let holders = Vec::from_iter(progress.holders.iter().map(|it| it.0));
            if count_racks(&holders) == count_racks(&sample) {
                sample = holders;
            }
            Ok(progress)
        }
        None => {
            sample.clear();
            service.prepare_image(&source, &nodes, clone_count, REPLICA_COUNT).await
        }
    };
    // The near host may lack the space for the image.
    if result.as_ref().is_err_and(|it| it.kind == ErrorKind::Refused) && nodes != request.nodes {
        nodes = request.nodes;
        result = service.prepare_image(&source, &nodes, clone_count, REPLICA_COUNT).await;
    }
    let mut progress = result?;
    let mut outcomes = Vec::new();
    if let Some(image) = progress.image.clone().filter(|_| !request.names.is_empty()) {
        let request = CreateRequest {
            names: request.names,
            generate_names: request.generate_names,
            size_bytes,
            allow_oversize: true,
            nodes: nodes.clone(),
            tenant: None,
            import_marker: None,
        };
        outcomes =
            service.create_volumes(request, scope, tenant, Some((image.into(), sample))).await?;
    }
    // The publication's view of the holders is seconds old. If one has failed since, another disk takes its place.
    if !outcomes.is_empty() && outcomes.iter().all(CreateOutcome::lacks_holders) {
        let (holder_count, holders) = (count_holders(&progress), progress.holders.clone());
        for _ in 0..HOLDER_RECHECK_COUNT {
            progress =
                service.prepare_image(&source, &nodes, clone_count, holder_count + 1).await?;
            if progress.image.is_none() || progress.holders.iter().any(|it| !holders.contains(it)) {
                (progress.image, outcomes) = (None, Vec::new());
                break;
            }
            tokio::time::sleep(HOLDER_RECHECK_INTERVAL).await;
        }
    }
    let publication = service.describe_publication(&source, &progress).await?;
    Ok(Json(CloneReport { publication, outcomes }))
}

impl CreateOutcome {
    /// Whether the clone was not created, because too few of its image's holders could take it.
    pub fn lacks_holders(&self) -> bool {
        self.error.as_ref().is_some_and(|it| it.message.contains(qvol_catalog::IMAGE_REQUIREMENT))
    }
}
