//! Space by cluster, rack and host, the rebalancer's plan, and the limit on a volume's size.

use std::{collections::BTreeMap, sync::Arc};

use axum::{Json, extract::State};
use qvol_catalog::{
    Operation,
    moves::{DiskId, LayoutBuilder, MoveReason, plan_moves},
};
use qvol_core::{HostStatus, VolumeId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::{ApiError, ApiResult, service::Service, survey::Survey, tenant_access::Scope};

/// A volume of this size is accepted on any disks, because tests and demos write little of it.
const MAX_UNCHECKED_SIZE_BYTES: u64 = 256 << 30;
/// Of a larger volume's size to the largest disk's capacity.
const MAX_SIZE_RATIO: u64 = 10;
const MAX_LISTED_MOVE_COUNT: usize = 10_000;

/// Every replica counts, so a volume counts three times.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SpaceReport {
    pub capacity_bytes: u64,
    /// What the replicas and images take.
    pub used_bytes: u64,
    /// The part of `used_bytes` that images take.
    #[serde(default)]
    pub image_bytes: u64,
    pub free_bytes: u64,
    /// What the replicas would take if their volumes were written completely, without snapshots.
    pub provisioned_bytes: u64,
}

impl SpaceReport {
    fn add_host(&mut self, status: &HostStatus) {
        for disk in status.disks.values() {
            self.capacity_bytes += disk.space.capacity_bytes;
            self.used_bytes += disk.allocated_bytes;
            self.image_bytes += disk.images.iter().map(|copy| copy.allocated_bytes).sum::<u64>();
            self.free_bytes += disk.space.free_bytes;
            self.provisioned_bytes += disk.provisioned_bytes;
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct CapacityReport {
    pub cluster: SpaceReport,
    /// By label. Hosts without one are in no rack.
    pub racks: BTreeMap<String, SpaceReport>,
    pub hosts: BTreeMap<String, SpaceReport>,
    /// A tenant's certificate gets only its own entry, and nothing in the other fields.
    #[serde(default)]
    pub tenants: Vec<crate::TenantReport>,
    /// These did not answer, and are in no sum.
    pub unreachable_hosts: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DiskAddress {
    pub host: String,
    pub slot: u8,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MoveReport {
    pub volume: String,
    /// Null if the new replica replaces none.
    pub from: Option<DiskAddress>,
    pub to: DiskAddress,
    pub bytes: u64,
    /// `shared_rack`, `high_fill` or `imbalance`. Null for a move in progress.
    #[schema(value_type = Option<String>)]
    pub reason: Option<MoveReason>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RebalanceReport {
    pub is_paused: bool,
    /// Includes drains, replacements and operators' moves.
    pub running: Vec<MoveReport>,
    /// The first 10,000 moves that would follow if nothing else changed.
    pub planned: Vec<MoveReport>,
}

pub fn build_router() -> OpenApiRouter<Arc<Service>> {
    OpenApiRouter::new()
        .routes(routes!(get_capacity))
        .routes(routes!(get_rebalance))
        .routes(routes!(pause_rebalancing, resume_rebalancing))
}

/// Capacity, and used and provisioned bytes, by cluster, rack, host and tenant.
#[utoipa::path(get, path = "/v1/capacity", responses((status = OK, description = "Success", body = CapacityReport)))]
async fn get_capacity(
    State(service): State<Arc<Service>>,
    scope: Scope,
) -> ApiResult<Json<CapacityReport>> {
    let survey = service.cluster.survey_all().await?;
    let mut report = CapacityReport { tenants: survey.list_tenants(scope), ..<_>::default() };
    if scope.0.is_some() {
        return Ok(Json(report));
    }
    for (node, host) in survey.catalog.hosts.iter() {
        let Some(status) = survey.answers.get(node) else {
            report.unreachable_hosts.push(host.name.clone());
            continue;
        };
        report.cluster.add_host(status);
        report.hosts.entry(host.name.clone()).or_default().add_host(status);
        if !host.rack.is_empty() {
            report.racks.entry(host.rack.clone()).or_default().add_host(status);
        }
    }
    report.unreachable_hosts.sort();
    Ok(Json(report))
}

/// The moves in progress, and those that the rebalancer would make.
#[utoipa::path(get, path = "/v1/rebalance", responses((status = OK, description = "Success", body = RebalanceReport)))]
async fn get_rebalance(State(service): State<Arc<Service>>) -> ApiResult<Json<RebalanceReport>> {
    let survey = service.cluster.survey_all().await?;
    let report = tokio::task::spawn_blocking(move || build_rebalance_report(&survey)).await;
    report.map(Json).map_err(|error| ApiError::unavailable(error.to_string()))
}

fn build_rebalance_report(survey: &Survey) -> RebalanceReport {
    let mut builder = LayoutBuilder::default();
    survey.answers.values().for_each(|status| builder.add_host(status));
    let mut layout = builder.build_layout(&survey.catalog);
    let volumes = survey.answers.values().flat_map(|status| &status.volumes);
    let names = BTreeMap::from_iter(volumes.map(|it| (it.config.volume, &it.config.name)));
    let plan = plan_moves(&mut layout, |_| true, MAX_LISTED_MOVE_COUNT, 0);
    let to_address =
        |(node, slot): DiskId| DiskAddress { host: survey.get_name(node), slot: slot.0 };
    let describe_move = |volume: VolumeId, from: Option<DiskId>, to, reason| MoveReport {
        volume: names[&volume].clone(),
        from: from.map(to_address),
        to: to_address(to),
        bytes: layout.volumes[&volume].used_bytes,
        reason,
    };
    let running =
        layout.changes.iter().map(|(id, (from, to))| describe_move(*id, *from, *to, None));
    let planned =
        plan.iter().map(|it| describe_move(it.volume, Some(it.from), it.to, Some(it.reason)));
    RebalanceReport {
        is_paused: survey.catalog.policy.is_rebalancing_paused.value,
        running: running.collect(),
        planned: planned.collect(),
    }
}

/// Keeps the rebalancer from starting moves. Needs the store.
#[utoipa::path(put, path = "/v1/rebalance/pause", responses((status = OK, description = "Success")))]
async fn pause_rebalancing(State(service): State<Arc<Service>>) -> ApiResult<()> {
    service.execute_intent(Operation::SetRebalancingPaused(true)).await
}

/// Lets the rebalancer start moves again. Needs the store.
#[utoipa::path(delete, path = "/v1/rebalance/pause", responses((status = OK, description = "Success")))]
async fn resume_rebalancing(State(service): State<Arc<Service>>) -> ApiResult<()> {
    service.execute_intent(Operation::SetRebalancingPaused(false)).await
}

impl Service {
    /// Refuses a size that is most likely a wrong unit. A volume cannot shrink.
    pub async fn check_volume_size(&self, size_bytes: u64, allow_oversize: bool) -> ApiResult<()> {
        qvol_core::validate_size(size_bytes).map_err(ApiError::invalid)?;
        if allow_oversize || size_bytes <= MAX_UNCHECKED_SIZE_BYTES {
            return Ok(());
        }
        let survey = self.cluster.survey_all().await?;
        let disks = survey.answers.values().flat_map(|status| status.disks.values());
        let capacity_bytes = disks.map(|disk| disk.space.capacity_bytes).fold(0, u64::max);
        if size_bytes <= capacity_bytes.saturating_mul(MAX_SIZE_RATIO) {
            return Ok(());
        }
        let to_gib = |bytes: u64| bytes as f64 / f64::from(1 << 30);
        Err(ApiError::refused(format!(
            "the size of {:.1} GiB is over {MAX_SIZE_RATIO} times the largest reachable disk, which \
             has {:.1} GiB. Each replica must fit on one disk, and a volume cannot shrink: check \
             the size, or pass --allow-oversize",
            to_gib(size_bytes),
            to_gib(capacity_bytes)
        )))
    }
}
