//! Confines a tenant's certificate to its own volumes. A route that is not classified here is refused.

use std::{collections::HashSet, convert::Infallible};

use axum::{
    extract::{FromRequestParts, MatchedPath, Request, State},
    http::{Method, request::Parts},
    middleware::Next,
    response::Response,
};
use qvol_core::{CatalogCopy, HostStatus, TenantId, VolumeId, VolumeSelector};
use qvol_transport::credentials::Identity;

use crate::{
    api::{Selected, Shared},
    cluster::{Awaited, Cluster, Coverage},
    survey::Survey,
    *,
};

/// The caller's tenant. `None` sees the whole cluster, as does the read-only listener.
#[derive(Clone, Copy)]
pub struct Scope(pub Option<TenantId>);

impl<S: Send + Sync> FromRequestParts<S> for Scope {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(Self(parts.extensions.get::<Identity>().and_then(|identity| identity.tenant)))
    }
}

impl Scope {
    pub fn includes(self, owner: Option<TenantId>) -> bool {
        self.0.is_none() || self.0 == owner
    }
}

enum Access {
    /// The route says nothing about volumes, or its handler applies the [`Scope`].
    Open,
    /// The path names a volume, which must be the tenant's.
    OwnVolume,
}

fn classify_route(method: &Method, route: &str) -> Option<Access> {
    let method = if method == Method::HEAD { "GET" } else { method.as_str() };
    let Some(suffix) = route.strip_prefix("/v1/volumes/{name}") else {
        let is_open = matches!(
            (method, route),
            ("GET", "/" | "/status.css" | "/status.js" | "/openapi.json" | "/metrics")
                | ("GET", "/v1/node" | "/v1/hosts/{name}/nbd" | "/v1/capacity" | "/v1/tenants")
                | ("GET", "/v1/status" | "/v1/status/recent" | "/v1/latency" | "/v1/top")
                | ("GET", "/v1/status/volumes")
                | ("GET", "/v1/volumes" | "/v1/snapshots" | "/v1/images")
                | ("POST", "/v1/volumes")
                | ("DELETE", "/v1/intents/create/{name}")
        );
        return is_open.then_some(Access::Open);
    };
    match (method, suffix) {
        ("POST", "/snapshots/{snapshot}/clones") => Some(Access::Open),
        (
            "GET",
            "" | "/version" | "/migration" | "/snapshots" | "/snapshots/{snapshot}/changes",
        )
        | ("POST", "/commands" | "/reconnect" | "/handover")
        | ("POST", "/snapshots" | "/snapshots/{snapshot}/revert")
        | ("PUT", "/size")
        | ("DELETE", "" | "/snapshots/{snapshot}") => Some(Access::OwnVolume),
        _ => None,
    }
}

/// Middleware around every route. It adds the checked volume's id to the request, because the name
/// may pass to another tenant's volume before the handler resolves it.
pub async fn confine_tenant(
    State(service): Shared,
    scope: Scope,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let Some(tenant) = scope.0 else { return Ok(next.run(request).await) };
    let (mut parts, body) = request.into_parts();
    let route = parts.extensions.get::<MatchedPath>();
    match route.and_then(|route| classify_route(&parts.method, route.as_str())) {
        None => return Err(build_refusal(&format!("{} {}", parts.method, parts.uri.path()))),
        Some(Access::Open) => {}
        Some(Access::OwnVolume) => {
            let Selected(selector) = Selected::from_request_parts(&mut parts, &()).await?;
            let id = service.cluster.find_own_volume(tenant, &selector).await?;
            if selector.id.is_none() {
                let (path, query) = (parts.uri.path(), parts.uri.query().unwrap_or_default());
                let uri = format!("{path}?id={id}&{query}").parse();
                parts.uri = uri.map_err(|_| ApiError::invalid("the request's URI is too long"))?;
            }
        }
    }
    Ok(next.run(Request::from_parts(parts, body)).await)
}

/// `operation` completes "may not ...".
pub fn build_refusal(operation: &str) -> ApiError {
    let message = format!("a tenant's certificate may not {operation}; ask the cluster's operator");
    ApiError { kind: ErrorKind::Forbidden, message, outcome: None }
}

impl Cluster {
    /// Another tenant's volume gives the error of an absent one.
    pub async fn find_own_volume(
        &self,
        tenant: TenantId,
        selector: &VolumeSelector,
    ) -> ApiResult<VolumeId> {
        // A volume's tenant never changes, so a catalog of any age is right about an id.
        let catalog = self.get_catalog().await?;
        let listed =
            catalog.list_locations(&selector.name).find(|it| Some(it.volume) == selector.id);
        if let Some(location) = listed.filter(|it| it.tenant == Some(tenant)) {
            return Ok(location.volume);
        }
        match self.select_volume_with(selector, Coverage::Majority).await {
            Ok((_, volume)) if volume.location.tenant == Some(tenant) => Ok(volume.location.volume),
            Err(error) if error.kind == ErrorKind::Unavailable => Err(error),
            Err(error) if error.kind == ErrorKind::Refused => Err(ApiError::refused(format!(
                "several volumes have the name {}; see `qvol volume list`, and pass --id",
                selector.name
            ))),
            _ => Err(ApiError::volume_not_found(&selector.to_string())),
        }
    }

    /// For a report. Asks every host, and keeps the volumes and images that `scope` may see.
    pub async fn survey_visible(&self, scope: Scope) -> ApiResult<Survey> {
        self.survey_visible_with(scope, Awaited::HostsNotDown).await
    }

    pub async fn survey_visible_with(&self, scope: Scope, awaited: Awaited) -> ApiResult<Survey> {
        let mut survey = self.survey_all_with(awaited).await?;
        if let Some(tenant) = scope.0 {
            let policy = survey.catalog.policy.clone();
            survey.catalog = CatalogCopy { policy, ..survey.catalog.restrict_to_tenant(tenant) };
            for status in survey.answers.values_mut() {
                restrict_host_status(status, &survey.catalog, tenant);
            }
        }
        Ok(survey)
    }
}

/// Removes the volumes, replicas, attachments and images that `tenant` may not see.
pub fn restrict_host_status(status: &mut HostStatus, catalog: &CatalogCopy, tenant: TenantId) {
    let own = Some(tenant);
    status.volumes.retain(|volume| volume.config.tenant == own);
    status.replicas.retain(|replica| replica.config.as_ref().is_some_and(|it| it.tenant == own));
    let controlled = status.volumes.iter().map(|volume| volume.config.volume);
    let ids = HashSet::<_>::from_iter(controlled.chain(status.replicas.iter().map(|it| it.volume)));
    status.attachments.retain(|attachment| {
        let mut listed = catalog.list_locations(&attachment.name);
        ids.contains(&attachment.volume)
            || listed.any(|it| it.volume == attachment.volume && it.tenant == own)
    });
    for disk in status.disks.values_mut() {
        let mut images = disk.images.to_vec();
        images.retain(|copy| catalog.policy.may_clone(tenant, &copy.origin));
        // The count of a shared image includes other tenants' clones.
        let shared = images.iter_mut().filter(|copy| copy.origin.tenant != own);
        shared.for_each(|copy| copy.replica_count = 0);
        disk.images = images.into();
    }
}

/// Keeps only what derives from the restricted `survey`'s volumes and from the hosts themselves.
pub fn restrict_status(status: StatusReport, survey: &Survey) -> StatusReport {
    let StatusReport { node, store, hosts, volumes, resyncs, .. } = status;
    let reports = survey.list_volumes().into_iter().map(|volume| volume.report);
    let mut problems = Vec::from_iter(reports.flat_map(|report| diagnose_volume(&report)));
    problems.sort_by_key(|problem| (problem.severity, problem.kind));
    let store = StoreReport { error: None, ..store };
    let problem_groups = group_problems(&problems);
    StatusReport {
        node,
        store,
        hosts,
        volumes,
        resyncs,
        imports: Vec::new(),
        problems,
        problem_groups,
    }
}
