//! The routes that list and change tenants, and that share images with them.

use std::sync::Arc;

use axum::{Json, extract::State};
use qvol_catalog::Operation;
use qvol_core::TenantId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::{
    api::{Body, IdQuery, JsonResult, Name, Selected, Shared},
    maintenance::removals::StoreAccess,
    service::Service,
    snapshots::{SelectedSnapshot, SnapshotParameter},
    survey::Survey,
    tenant_access::{Scope, build_refusal},
    *,
};

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TenantReport {
    pub name: String,
    #[schema(value_type = u32)]
    pub id: TenantId,
    /// Null is unlimited.
    pub quota_bytes: Option<u64>,
    /// The sum of the sizes of its volumes and their snapshots. A volume counts once, and not while none of its hosts answers.
    pub provisioned_bytes: u64,
    /// The sum over the largest replica of each volume, snapshots included.
    pub used_bytes: u64,
    pub volume_count: usize,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct QuotaRequest {
    /// Null is unlimited.
    pub quota_bytes: Option<u64>,
}

impl Survey {
    /// Returns the tenants in `scope`, by name.
    pub(crate) fn list_tenants(&self, scope: Scope) -> Vec<TenantReport> {
        let tenants =
            self.catalog.policy.list_tenants().filter(|(id, _)| scope.includes(Some(*id)));
        let mut reports = Vec::from_iter(tenants.map(|(id, tenant)| TenantReport {
            name: tenant.name.clone(),
            id,
            quota_bytes: tenant.quota_bytes.value,
            provisioned_bytes: 0,
            used_bytes: 0,
            volume_count: 0,
        }));
        for volume in if reports.is_empty() { Vec::new() } else { self.list_volumes() } {
            if let Ok(index) =
                reports.binary_search_by_key(&volume.location.tenant, |it| Some(it.id))
            {
                let allocations = volume.report.replicas.iter().filter_map(|it| it.allocated_bytes);
                reports[index].used_bytes += allocations.max().unwrap_or(0);
                reports[index].provisioned_bytes += volume.report.size_bytes
                    + tenant_quotas::list_counted_snapshots(&volume.report)
                        .map(|it| it.size_bytes)
                        .sum::<u64>();
                reports[index].volume_count += 1;
            }
        }
        reports.sort_by(|left, right| left.name.cmp(&right.name));
        reports
    }
}

impl Service {
    async fn find_tenant(&self, name: &str) -> ApiResult<TenantId> {
        (self.cluster.get_catalog().await?.policy.find_tenant(name)).ok_or_else(|| {
            ApiError::not_found(format!("no tenant {name:.80?}; see `qvol tenant list`"))
        })
    }

    /// Returns the tenant of the volumes that `scope` creates, given the request's `name` of one.
    pub(crate) async fn select_tenant(
        &self,
        scope: Scope,
        name: Option<&str>,
    ) -> ApiResult<Option<TenantId>> {
        let Some(id) = scope.0 else {
            let Some(name) = name else { return Ok(None) };
            return self.find_tenant(name).await.map(Some);
        };
        let policy = self.cluster.get_catalog().await?.policy;
        match policy.tenants.get(&id).filter(|tenant| !tenant.is_deleted) {
            Some(own) if name.is_none_or(|name| name == own.name) => Ok(Some(id)),
            Some(_) => Err(build_refusal("create a volume for another tenant")),
            None => Err(ApiError::unavailable(
                "this node does not know the certificate's tenant; retry",
            )),
        }
    }

    async fn set_image_shared(
        &self,
        volume: Selected,
        snapshot: SelectedSnapshot,
        is_shared: bool,
    ) -> JsonResult<ImageSubject> {
        let origin = self.resolve_image(&volume.0, &snapshot.0).await?.origin;
        self.execute_intent(Operation::SetImageShared(origin.get_id(), is_shared)).await?;
        Ok(Json((&origin).into()))
    }
}

pub(crate) fn build_router() -> OpenApiRouter<Arc<Service>> {
    OpenApiRouter::new()
        .routes(routes!(list_tenants))
        .routes(routes!(create_tenant, set_quota, delete_tenant))
        .routes(routes!(share_image, unshare_image))
}

/// The tenants, with their quotas and what they have provisioned.
#[utoipa::path(get, path = "/v1/tenants", responses((status = OK, description = "Success", body = Vec<TenantReport>)))]
async fn list_tenants(State(service): Shared, scope: Scope) -> JsonResult<Vec<TenantReport>> {
    Ok(Json(service.cluster.survey_visible(scope).await?.list_tenants(scope)))
}

/// Creates a tenant. Needs the store.
#[utoipa::path(post, path = "/v1/tenants/{name}", params(Name), request_body = QuotaRequest, responses((status = OK, description = "Success")))]
async fn create_tenant(
    State(service): Shared,
    Name { name }: Name,
    Body(QuotaRequest { quota_bytes }): Body<QuotaRequest>,
) -> ApiResult<()> {
    service.execute_intent(Operation::CreateTenant { name, quota_bytes }).await
}

/// Changes a tenant's quota. One below what it has provisioned only stops its growth. Needs the store.
#[utoipa::path(put, path = "/v1/tenants/{name}", params(Name), request_body = QuotaRequest, responses((status = OK, description = "Success")))]
async fn set_quota(
    State(service): Shared,
    Name { name }: Name,
    Body(QuotaRequest { quota_bytes }): Body<QuotaRequest>,
) -> ApiResult<()> {
    let tenant = service.find_tenant(&name).await?;
    service.execute_intent(Operation::SetQuota { tenant, quota_bytes }).await
}

/// Deletes a tenant that has no volumes, and revokes its certificates. Needs the store.
#[utoipa::path(delete, path = "/v1/tenants/{name}", params(Name), responses((status = OK, description = "Success")))]
async fn delete_tenant(State(service): Shared, Name { name }: Name) -> ApiResult<()> {
    let tenant = service.find_tenant(&name).await?;
    let check_empty = async || match service
        .read_provisioning(tenant, false)
        .await?
        .volume_sizes
        .pop_first()
    {
        Some((volume, _)) => Err(ApiError::refused(format!(
            "tenant {name} has the volume {volume}: see `qvol volume list --tenant {name}`, and delete its volumes first"
        ))),
        None => Ok(()),
    };
    check_empty().await?;
    let survey = service.cluster.survey_all().await?;
    let hidden = service
        .list_hidden_volumes(&survey, survey.list_silent_hosts(), StoreAccess::Required)
        .await?;
    if let Some((volume, location)) = hidden.iter().find(|(_, it)| it.tenant == Some(tenant)) {
        return Err(ApiError::refused(format!(
            "tenant {name} has the volume {volume} with the id {}, whose hosts do not answer: start them, and delete it first",
            location.volume
        )));
    }
    // The second check finds a create that has ended, and the quota of 0 undoes one that has not.
    let quota_bytes = service.find_quota(Some(tenant)).await?;
    service.execute_intent(Operation::SetQuota { tenant, quota_bytes: Some(0) }).await?;
    if let Err(error) = check_empty().await {
        service.execute_intent(Operation::SetQuota { tenant, quota_bytes }).await?;
        return Err(error);
    }
    service.execute_intent(Operation::DeleteTenant(tenant)).await
}

/// Lets every tenant clone the snapshot. Needs the store.
#[utoipa::path(put, path = "/v1/volumes/{name}/snapshots/{snapshot}/sharing", params(Name, SnapshotParameter, IdQuery), responses((status = OK, description = "Success", body = ImageSubject)))]
async fn share_image(
    State(service): Shared,
    volume: Selected,
    snapshot: SelectedSnapshot,
) -> JsonResult<ImageSubject> {
    service.set_image_shared(volume, snapshot, true).await
}

/// Ends the sharing. Existing clones keep their data. Needs the store.
#[utoipa::path(delete, path = "/v1/volumes/{name}/snapshots/{snapshot}/sharing", params(Name, SnapshotParameter, IdQuery), responses((status = OK, description = "Success", body = ImageSubject)))]
async fn unshare_image(
    State(service): Shared,
    volume: Selected,
    snapshot: SelectedSnapshot,
) -> JsonResult<ImageSubject> {
    service.set_image_shared(volume, snapshot, false).await
}
