//! The status page's search for volumes. It needs no certificate, so it omits guest IDs and clients,
//! and then also tenants' volumes.

use std::sync::Arc;

use axum::{Json, extract::State};
use qvol_core::VolumeState;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::{
    api::{JsonResult, Options, Shared},
    name_mask::IsAnonymous,
    service::Service,
    tenant_access::Scope,
    *,
};

const MAX_MATCH_COUNT: usize = 10;

/// The fields are those of a `VolumeReport`.
#[derive(Clone, Serialize, ToSchema)]
pub struct VolumeSummary {
    name: String,
    tenant: Option<String>,
    size_bytes: u64,
    used_bytes: Option<u64>,
    #[schema(value_type = String)]
    state: VolumeState,
    state_age_seconds: Option<u64>,
    controller: Option<String>,
    writer: Option<String>,
    replicas: Vec<ReplicaReport>,
}

#[derive(Serialize, ToSchema)]
struct VolumeMatches {
    match_count: usize,
    /// At most 10. The volume with exactly that name is first.
    volumes: Vec<VolumeSummary>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct SearchQuery {
    /// A part of the name, in any case.
    search: String,
}

pub(crate) fn build_router() -> OpenApiRouter<Arc<Service>> {
    OpenApiRouter::new().routes(routes!(search_volumes))
}

async fn list_summaries(service: &Service, scope: Scope) -> ApiResult<Vec<VolumeSummary>> {
    let volumes = service.cluster.survey_visible(scope).await?.list_volumes().into_iter();
    let summaries = volumes.map(|volume| volume.report).map(|report| VolumeSummary {
        name: report.name,
        tenant: report.tenant,
        size_bytes: report.size_bytes,
        used_bytes: report.used_bytes,
        state: report.state,
        state_age_seconds: report.state_age_seconds,
        controller: report.controller,
        writer: report.writer,
        replicas: report.replicas,
    });
    Ok(summaries.collect())
}

/// The volumes whose name contains a text, up to a few seconds old. Also on the read-only listener.
#[utoipa::path(get, path = "/v1/status/volumes", params(SearchQuery), responses((status = OK, description = "Success", body = VolumeMatches)))]
async fn search_volumes(
    State(service): Shared,
    scope: Scope,
    IsAnonymous(is_anonymous): IsAnonymous,
    Options(SearchQuery { search }): Options<SearchQuery>,
) -> JsonResult<VolumeMatches> {
    let summaries = list_summaries(&service, scope);
    // The cache holds the volumes of all tenants.
    let summaries = match scope.0 {
        Some(_) => Arc::new(summaries.await?),
        None => service.volume_cache.get_or_build(summaries).await?,
    };
    let text = search.to_lowercase();
    let visible = summaries.iter().filter(|it| !is_anonymous || it.tenant.is_none());
    let mut matches = Vec::from_iter(visible.filter(|it| it.name.to_lowercase().contains(&text)));
    matches.sort_by_key(|volume| volume.name != search);
    let volumes = matches.iter().copied().take(MAX_MATCH_COUNT).cloned().collect();
    Ok(Json(VolumeMatches { match_count: matches.len(), volumes }))
}
