//! The routes. Their documentation comments become the OpenAPI document.

use std::{sync::Arc, time::Duration};

use axum::{
    Extension, Json, Router,
    extract::{FromRequest, FromRequestParts, MatchedPath, Path, Query, Request, State},
    http::{HeaderMap, Method, header::CONTENT_TYPE, request::Parts},
    middleware::{Next, from_fn_with_state},
    response::{IntoResponse, Response},
    routing::get,
};
use qvol_catalog::Operation;
use qvol_core::{Call, HostCall, VolumeCall, VolumeId, VolumeSelector, VolumeState};
use qvol_transport::{credentials::Identity, wire::WIRE_VERSIONS};
use serde::{Deserialize, de::DeserializeOwned};
use utoipa::{
    IntoParams, OpenApi,
    openapi::{self, path::ParameterIn},
};
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::{
    commands::CommandTarget,
    maintenance::find_host,
    name_mask::{IsAnonymous, NameMask},
    service::Service,
    surveyed_volume::SurveyedVolume,
    tenant_access::Scope,
    *,
};

/// Long enough for a takeover, after which the new controller answers.
const VOLUME_CALL_TIMEOUT: Duration = Duration::from_secs(15);

/// In the reply to `GET /v1/node`. Release 0.1.0 does not send it.
pub(crate) const WIRE_VERSION_HEADER: &str = "qvol-wire-version";
/// In that reply, the most names that one create may have. Releases through 0.3.0 do not send it.
pub(crate) const MAX_BATCH_HEADER: &str = "qvol-max-create-batch";
/// In a `GET /v1/node` of a client that takes the first of several nodes to answer.
pub(crate) const CHECK_PEERS_HEADER: &str = "qvol-check-peers";

pub(crate) type Shared = State<Arc<Service>>;
pub(crate) type JsonResult<T> = ApiResult<Json<T>>;

#[derive(OpenApi)]
#[openapi(
    info(title = "qvol admin API", description = "Every node serves it, over mutual TLS."),
    components(schemas(ApiError))
)]
struct Document;

/// Returns the router of the whole API, and that of the part that needs no certificate.
pub fn build_routers(service: &Arc<Service>) -> (Router, Router) {
    let read_only = OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(get_metrics))
        .routes(routes!(get_recent_status))
        .routes(routes!(get_latency))
        .merge(volume_lookup::build_router())
        .merge(page::build_router().into());
    let (full, mut document) = (read_only.clone())
        .routes(routes!(get_node))
        .routes(routes!(get_certificates))
        .routes(routes!(get_status))
        .routes(routes!(list_volumes, create_volumes))
        .routes(routes!(get_volume, delete_volume))
        .routes(routes!(get_version))
        .routes(routes!(send_command))
        .routes(routes!(plan_abandonment, abandon_volume))
        .routes(routes!(resize_volume))
        .routes(routes!(start_move, abort_move))
        .routes(routes!(reconnect_guest))
        .routes(routes!(hand_over_volume))
        .routes(routes!(plan_migration))
        .routes(routes!(set_limits))
        .routes(routes!(get_top))
        .routes(routes!(start_scrub))
        .routes(routes!(plan_recovery, recover_volume))
        .routes(routes!(list_intents))
        .routes(routes!(cancel_create))
        .routes(routes!(list_hosts))
        .routes(routes!(get_nbd_listeners))
        .routes(routes!(start_drain, cancel_drain))
        .routes(routes!(remove_host))
        .routes(routes!(revoke_certificate))
        .routes(routes!(policy::get_policy))
        .routes(routes!(policy::get_upgrade))
        .routes(routes!(policy::finalize_upgrade))
        .routes(routes!(declare_copy_exact))
        .routes(routes!(check_stop))
        .routes(routes!(set_resync_limits))
        .merge(capacity::build_router())
        .merge(clones::build_router())
        .merge(disks::build_router())
        .merge(snapshots::build_router())
        .merge(images::build_router())
        .merge(tenants::build_router())
        .split_for_parts();
    add_error_responses(&mut document);
    let full =
        full.route_layer(from_fn_with_state(Arc::new(document.paths.clone()), check_query_keys));
    let full = full
        .route("/openapi.json", get(Json(document)))
        .fallback(async || ApiError::not_found("no such path; see /openapi.json"))
        .method_not_allowed_fallback(async || {
            ApiError::invalid("the path does not take this method; see /openapi.json")
        })
        // Last, so that it covers every route.
        .layer(from_fn_with_state(service.clone(), tenant_access::confine_tenant));
    (full.with_state(service.clone()), Router::from(read_only).with_state(service.clone()))
}

/// Refuses a query key that the operation does not declare. A misspelled `id` would otherwise let a
/// request act on whichever volume has the name.
async fn check_query_keys(
    State(paths): State<Arc<openapi::Paths>>,
    route: MatchedPath,
    Options(query): Options<Vec<(String, String)>>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let item = paths.paths.get(route.as_str()).filter(|_| route.as_str().starts_with("/v1/"));
    let operation = item.and_then(|item| match *request.method() {
        Method::POST => item.post.as_ref(),
        Method::PUT => item.put.as_ref(),
        Method::DELETE => item.delete.as_ref(),
        _ => item.get.as_ref(),
    });
    if let Some(operation) = operation {
        let keys = Vec::from_iter(operation.parameters.iter().flatten().filter_map(|parameter| {
            match parameter {
                openapi::RefOr::T(it) if it.parameter_in == ParameterIn::Query => Some(&it.name),
                _ => None,
            }
        }));
        if let Some((key, _)) = query.iter().find(|(key, _)| !keys.contains(&key)) {
            return Err(ApiError::invalid(format!(
                "unknown query key {key:.80?}; this operation takes {keys:?}"
            )));
        }
    }
    Ok(next.run(request).await)
}

fn add_error_responses(document: &mut openapi::OpenApi) {
    let content = openapi::Content::new(Some(openapi::Ref::from_schema_name("ApiError")));
    let response = openapi::ResponseBuilder::new()
        .description("400, 403, 404, 409 or 503, with the cause and the next step")
        .content("application/json", content)
        .build();
    for item in document.paths.paths.values_mut() {
        let operations = [&mut item.get, &mut item.post, &mut item.put, &mut item.delete];
        for operation in operations.into_iter().flatten() {
            operation.responses.responses.insert("default".into(), response.clone().into());
        }
    }
}

/// A JSON request body whose rejection is an [`ApiError`].
pub(crate) struct Body<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Body<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &S) -> ApiResult<Self> {
        let result = Json::from_request(request, state).await;
        result.map(|Json(body)| Self(body)).map_err(|error| ApiError::invalid(error.body_text()))
    }
}

/// A query string whose rejection is an [`ApiError`].
pub(crate) struct Options<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Options<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        let result = Query::try_from_uri(&parts.uri);
        result.map(|Query(query)| Self(query)).map_err(|error| ApiError::invalid(error.body_text()))
    }
}

/// The name in the path, and the id in the query string.
pub(crate) struct Selected(pub VolumeSelector);

impl<S: Send + Sync> FromRequestParts<S> for Selected {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        let Name { name } = Name::from_request_parts(parts, state).await?;
        qvol_core::validate_name(&name).map_err(ApiError::invalid)?;
        let Options(IdQuery { id }) = Options::from_request_parts(parts, state).await?;
        Ok(Self(VolumeSelector { name, id }))
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct IdQuery {
    /// Selects this volume or none, whichever has the name when the request arrives.
    #[param(value_type = Option<String>)]
    id: Option<VolumeId>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct SurvivorQuery {
    /// The host or the replica id of the copy that becomes the new volume. By default, the most complete.
    from: Option<String>,
    /// Plan even if the store, which may be the only one to know of a deletion, does not answer.
    without_store: Option<bool>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct CancelQuery {
    /// Keep the plan from taking effect. Succeeds only if it already has.
    cancel: Option<bool>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct SourceQuery {
    /// The `ID[+N]` at the end of the source's export name. Write its `+` as `%2B`.
    source: String,
}

#[derive(Deserialize, IntoParams)]
pub(crate) struct Name {
    pub name: String,
}

impl<S: Send + Sync> FromRequestParts<S> for Name {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        let result = Path::from_request_parts(parts, state).await;
        result.map(|Path(name)| name).map_err(|error| ApiError::invalid(error.body_text()))
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct DeleteQuery {
    /// Fence the writer, and delete the volume even if a client has it open.
    force: Option<bool>,
}

impl Service {
    /// Calls the volume's controller. `operation` completes "cannot ... NAME".
    async fn call_controller(
        &self,
        volume: SurveyedVolume,
        operation: &str,
        call: VolumeCall,
    ) -> ApiResult<()> {
        let name = &volume.report.name;
        tracing::info!(volume = name, ?call, "admin request");
        let call = Call::Volume(volume.location, call);
        self.cluster.call(call, VOLUME_CALL_TIMEOUT).await.map(drop).map_err(|error| {
            let mut error = ApiError::from_call(&format!("{operation} {name}"), &error);
            if volume.report.state == VolumeState::Unavailable {
                error.message += " (the volume has no majority)";
            }
            error
        })
    }

    async fn build_status(&self, scope: Scope, is_anonymous: bool) -> ApiResult<StatusReport> {
        let survey = self.cluster.survey_visible(scope).await?;
        let node = survey.get_name(self.cluster.node.get_node_id());
        let mut status = diagnosis::build_status(
            &survey,
            node,
            self.catalog.get_health().into(),
            &self.credentials.list_expiries(),
            &self.seeds,
        );
        if is_anonymous {
            NameMask::new(&survey.catalog, survey.answers.values()).mask_status(&mut status);
        }
        Ok(if scope.0.is_some() { tenant_access::restrict_status(status, &survey) } else { status })
    }
}

/// This node's metrics, in the OpenMetrics text format. Also on the read-only listener.
#[utoipa::path(get, path = "/metrics", responses((status = OK, description = "Success", body = String)))]
async fn get_metrics(
    State(service): Shared,
    Scope(tenant): Scope,
    IsAnonymous(is_anonymous): IsAnonymous,
) -> impl IntoResponse {
    let cluster = &service.cluster;
    let (host, catalog) =
        tokio::join!(cluster.get_host_status(cluster.node.get_node_id()), cluster.get_catalog());
    let catalog = catalog.unwrap_or_default();
    let volumes_without_voters = match &host {
        Some(host) => {
            voter_watch::list_volumes_without_voters(
                cluster,
                &service.watched_volumes,
                &catalog,
                host,
            )
            .await
        }
        None => Vec::new(),
    };
    let scrape = metrics::Scrape {
        tenant,
        mask: if is_anonymous { NameMask::new(&catalog, host.iter()) } else { NameMask::default() },
        host,
        catalog,
        volumes_without_voters,
        event_loop: (service.get_loop_metrics)(),
        store: service.catalog.get_health(),
        certificate_expiry: service.credentials.get_expiry(),
    };
    let content_type = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    let text = scrape.encode_text().map_err(|error| ApiError::unavailable(error.to_string()));
    ([(CONTENT_TYPE, content_type)], text)
}

/// Like `/v1/status`, but up to a few seconds old. Also on the read-only listener.
#[utoipa::path(get, path = "/v1/status/recent", responses((status = OK, description = "Success", body = StatusReport)))]
async fn get_recent_status(
    State(service): Shared,
    scope: Scope,
    IsAnonymous(is_anonymous): IsAnonymous,
) -> JsonResult<Arc<StatusReport>> {
    let status = service.build_status(scope, is_anonymous);
    if scope.0.is_some() {
        return Ok(Json(status.await?.into()));
    }
    service.status_caches[usize::from(is_anonymous)].get_or_build(status).await.map(Json)
}

/// The recent latency of this node's NBD clients, oldest first. Also on the read-only listener.
#[utoipa::path(get, path = "/v1/latency", responses((status = OK, description = "Success", body = Vec<LatencySample>)))]
async fn get_latency(State(service): Shared, scope: Scope) -> Json<Vec<LatencySample>> {
    // The samples cover all tenants.
    Json(if scope.0.is_some() { Vec::new() } else { service.latency.list_samples() })
}

/// This node's name. It answers only if the node's event loop does, and its certificate is not revoked.
///
/// With the header `qvol-check-peers`, a node that is cut off from the other hosts answers 0.5 s late.
#[utoipa::path(get, path = "/v1/node", responses((status = OK, description = "Success", body = String, content_type = "application/json")))]
async fn get_node(State(service): Shared, headers: HeaderMap) -> ApiResult<impl IntoResponse> {
    let catalog = service.cluster.get_catalog().await?;
    // The client then asks another node. This one is cut off, and reports all hosts as down.
    if let Some(reason) = service.credentials.find_own_revocation(&catalog.policy) {
        return Err(ApiError::unavailable(reason));
    }
    if headers.contains_key(CHECK_PEERS_HEADER) {
        crate::peer_check::wait_for_peers(&service.cluster, &catalog).await;
    }
    let node = service.cluster.node.get_node_id();
    let name = catalog.hosts.get(&node).map_or_else(|| node.to_string(), |host| host.name.clone());
    let headers = [
        (WIRE_VERSION_HEADER, WIRE_VERSIONS.end().to_string()),
        (MAX_BATCH_HEADER, crate::intents::get_max_create_batch(&catalog).to_string()),
    ];
    Ok((headers, Json(name)))
}

/// The CAs that this node uses, and the certificates of the clients that are connected to it.
#[utoipa::path(get, path = "/v1/node/certificates", responses((status = OK, description = "Success", body = CertificateReport)))]
async fn get_certificates(State(service): Shared) -> Json<CertificateReport> {
    Json(CertificateReport::from(&service.credentials))
}

/// The store, hosts, volumes by state, resyncs, and what needs attention.
#[utoipa::path(get, path = "/v1/status", responses((status = OK, description = "Success", body = StatusReport)))]
async fn get_status(State(service): Shared, scope: Scope) -> JsonResult<StatusReport> {
    service.build_status(scope, false).await.map(Json)
}

/// All volumes, by name.
#[utoipa::path(get, path = "/v1/volumes", responses((status = OK, description = "Success", body = Vec<VolumeReport>)))]
async fn list_volumes(State(service): Shared, scope: Scope) -> JsonResult<Vec<VolumeReport>> {
    let volumes = service.cluster.survey_visible(scope).await?.list_volumes();
    Ok(Json(volumes.into_iter().map(|volume| volume.report).collect()))
}

/// Creates volumes, and returns when each is writable or has failed. Needs the store, unless the names are generated.
#[utoipa::path(post, path = "/v1/volumes", request_body = CreateRequest, responses((status = OK, description = "Success", body = Vec<CreateOutcome>)))]
async fn create_volumes(
    State(service): Shared,
    scope: Scope,
    Body(request): Body<CreateRequest>,
) -> JsonResult<Vec<CreateOutcome>> {
    let tenant = service.select_tenant(scope, request.tenant.as_deref()).await?;
    service.create_volumes(request, scope, tenant, None).await.map(Json)
}

/// One volume, with its recent events.
#[utoipa::path(get, path = "/v1/volumes/{name}", params(Name, IdQuery), responses((status = OK, description = "Success", body = VolumeReport)))]
async fn get_volume(
    State(service): Shared,
    Selected(selector): Selected,
) -> JsonResult<VolumeReport> {
    let (survey, volume) = match selector.id {
        Some(_) => service.cluster.select_volume(&selector).await?,
        None => {
            service.cluster.find_volume(&selector.name, crate::cluster::Coverage::AllHosts).await?
        }
    };
    Ok(Json(service.cluster.add_client_names(survey, volume).await.into_detailed_report()))
}

/// Reads the volume's version, and then deletes the volume and its data.
#[utoipa::path(delete, path = "/v1/volumes/{name}", params(Name, IdQuery, DeleteQuery), responses((status = OK, description = "Success")))]
async fn delete_volume(
    State(service): Shared,
    Selected(selector): Selected,
    Options(query): Options<DeleteQuery>,
) -> ApiResult<()> {
    commands::delete_volume(&*service, &selector, query.force == Some(true)).await
}

/// The state that a command expects, as a majority confirms it.
#[utoipa::path(get, path = "/v1/volumes/{name}/version", params(Name, IdQuery), responses((status = OK, description = "Success", body = VolumeVersion)))]
async fn get_version(
    State(service): Shared,
    Selected(selector): Selected,
) -> JsonResult<VolumeVersion> {
    service.read_version(&selector).await.map(Json)
}

/// Runs a command if the volume still has the expected id and version.
#[utoipa::path(post, path = "/v1/volumes/{name}/commands", params(Name, IdQuery), request_body = CommandRequest, responses((status = OK, description = "Success", body = CommandReport)))]
async fn send_command(
    State(service): Shared,
    Extension(caller): Extension<Identity>,
    Selected(selector): Selected,
    Body(request): Body<CommandRequest>,
) -> JsonResult<CommandReport> {
    authorization::check_permission(
        caller.role,
        request.action.get_permission(),
        "run this command",
    )?;
    if caller.tenant.is_some() && !request.action.is_allowed_for_tenant() {
        return Err(tenant_access::build_refusal("run this command"));
    }
    service.cluster.check_selector(&selector, request.expected.id).await?;
    let permit = match &request.action {
        RequestedAction::CreateSnapshot { name } => {
            service.check_snapshot_quota(Scope(caller.tenant), &selector.name, name).await?
        }
        _ => Default::default(),
    };
    let send = async move { service.send_command(&selector.name, &request).await };
    permit.run_operation(send).await.map(Json)
}

/// Lists the copies of a volume that has no majority.
#[utoipa::path(get, path = "/v1/volumes/{name}/abandonment", params(Name, IdQuery), responses((status = OK, description = "Success", body = AbandonmentPlan)))]
async fn plan_abandonment(
    State(service): Shared,
    Selected(selector): Selected,
) -> JsonResult<AbandonmentPlan> {
    service.plan_abandonment(&selector).await.map(Json)
}

/// Deletes the plan's copies if they are unchanged, and hides the volume. Needs the store.
#[utoipa::path(post, path = "/v1/volumes/{name}/abandonment", params(Name, IdQuery), request_body = AbandonmentPlan, responses((status = OK, description = "Success")))]
async fn abandon_volume(
    State(service): Shared,
    Selected(selector): Selected,
    Body(plan): Body<AbandonmentPlan>,
) -> ApiResult<()> {
    service.abandon_volume(&selector, &plan).await
}

/// Grows a volume.
#[utoipa::path(put, path = "/v1/volumes/{name}/size", params(Name, IdQuery), request_body = ResizeRequest, responses((status = OK, description = "Success")))]
async fn resize_volume(
    State(service): Shared,
    Selected(mut selector): Selected,
    Body(ResizeRequest { size_bytes, allow_oversize }): Body<ResizeRequest>,
) -> ApiResult<()> {
    service.check_volume_size(size_bytes, allow_oversize).await?;
    let permit = service.check_resize_quota(&mut selector, size_bytes).await?;
    permit.run_operation(async move { service.resize_volume(selector, size_bytes).await }).await
}

/// Starts to replace the replica on one host. The volume's `is_moving` is true until that ends.
#[utoipa::path(put, path = "/v1/volumes/{name}/move", params(Name, IdQuery), request_body = MoveRequest, responses((status = OK, description = "Success")))]
async fn start_move(
    State(service): Shared,
    Selected(selector): Selected,
    Body(request): Body<MoveRequest>,
) -> ApiResult<()> {
    let name = &selector.name;
    let (survey, volume) = service.cluster.select_volume(&selector).await?;
    let from = find_host(&survey.catalog, &request.from)?;
    let to = request.to.map(|to| find_host(&survey.catalog, &to)).transpose()?;
    // The controller would report success, which hides a mistyped host.
    if !volume
        .report
        .replicas
        .iter()
        .any(|it| it.node == request.from && it.role == ReplicaRole::Voter)
    {
        return Err(ApiError::refused(format!(
            "{} holds no replica of {name} that votes; see `qvol volume show {name}`",
            request.from
        )));
    }
    if to.is_none() && moves::try_answering_targets(&service.cluster, &volume, from).await? {
        return Ok(());
    }
    service.call_controller(volume, "move", VolumeCall::Move { from, to }).await
}

/// Closes a guest's connection, so that it learns the volume's size. It must be able to reconnect.
#[utoipa::path(post, path = "/v1/volumes/{name}/reconnect", params(Name, IdQuery), request_body = ReconnectRequest, responses((status = OK, description = "Success")))]
async fn reconnect_guest(
    State(service): Shared,
    Selected(selector): Selected,
    Body(request): Body<ReconnectRequest>,
) -> ApiResult<()> {
    let name = request.guest.parse().map_err(|message| ApiError {
        kind: ErrorKind::Invalid,
        message,
        outcome: None,
    })?;
    let (_, volume) = service.cluster.select_volume(&selector).await?;
    service
        .call_controller(volume, "reconnect the guest of", VolumeCall::ReconnectGuest(name))
        .await
}

/// Abandons the membership change in progress.
#[utoipa::path(delete, path = "/v1/volumes/{name}/move", params(Name, IdQuery), responses((status = OK, description = "Success")))]
async fn abort_move(State(service): Shared, Selected(selector): Selected) -> ApiResult<()> {
    let (_, volume) = service.cluster.select_volume(&selector).await?;
    service.call_controller(volume, "abort the move of", VolumeCall::AbortMove).await
}

/// Reads the volume's version, and then revokes every guest's options and frees the writer role.
#[utoipa::path(post, path = "/v1/volumes/{name}/handover", params(Name, IdQuery), request_body = HandoverRequest, responses((status = OK, description = "Success", body = HandoverReport)))]
async fn hand_over_volume(
    State(service): Shared,
    Selected(selector): Selected,
    Body(HandoverRequest {}): Body<HandoverRequest>,
) -> JsonResult<HandoverReport> {
    let guest_export = writer_commands::hand_over_volume(&*service, &selector).await?;
    Ok(Json(HandoverReport { guest_export }))
}

/// The export name that a `migrate` command would give a guest's destination, or why it is refused.
#[utoipa::path(get, path = "/v1/volumes/{name}/migration", params(Name, IdQuery, SourceQuery), responses((status = OK, description = "Success", body = MigrationPlan)))]
async fn plan_migration(
    State(service): Shared,
    Selected(selector): Selected,
    Options(query): Options<SourceQuery>,
) -> JsonResult<MigrationPlan> {
    let guest = query.source.parse().map_err(ApiError::invalid)?;
    let volume_id = (selector.id).ok_or_else(|| {
        ApiError::invalid("`id` is missing; copy it from the source's export name")
    })?;
    let source = GuestExport { volume_name: selector.name, volume_id, guest };
    service.plan_migration(&source).await.map(Json)
}

/// Reads the volume's version, and then changes its rate limits or its weight.
#[utoipa::path(put, path = "/v1/volumes/{name}/limits", params(Name, IdQuery), request_body = LimitsRequest, responses((status = OK, description = "Success")))]
async fn set_limits(
    State(service): Shared,
    Selected(selector): Selected,
    Body(request): Body<LimitsRequest>,
) -> ApiResult<()> {
    qvol_core::LimitsChange::try_from(request)?;
    commands::set_limits(&*service, &selector, request).await
}

/// The volumes with requests in the last few seconds, the busiest first.
#[utoipa::path(get, path = "/v1/top", params(TopQuery), responses((status = OK, description = "Success", body = TopReport)))]
async fn get_top(
    State(service): Shared,
    scope: Scope,
    Options(query): Options<TopQuery>,
) -> JsonResult<TopReport> {
    usage::build_top(&service.cluster, scope, query).await.map(Json)
}

/// Starts to verify every replica of a volume against its checksums.
#[utoipa::path(put, path = "/v1/volumes/{name}/scrub", params(Name, IdQuery), responses((status = OK, description = "Success", body = BroadcastReport)))]
async fn start_scrub(
    State(service): Shared,
    Selected(selector): Selected,
) -> JsonResult<BroadcastReport> {
    let (survey, volume) = service.cluster.select_volume(&selector).await?;
    let call = HostCall::StartScrub(volume.location.volume);
    let calls = volume.location.nodes.iter().map(|node| (*node, call.clone()));
    Ok(Json(service.cluster.broadcast(&survey, calls).await))
}

/// Lists the copies, and says what a recovery would do. Refused while a majority answers.
#[utoipa::path(get, path = "/v1/volumes/{name}/recovery", params(Name, IdQuery, SurvivorQuery), responses((status = OK, description = "Success", body = RecoveryPlan)))]
async fn plan_recovery(
    State(service): Shared,
    Selected(selector): Selected,
    Options(query): Options<SurvivorQuery>,
) -> JsonResult<RecoveryPlan> {
    service
        .plan_recovery(&selector, query.from.as_deref(), query.without_store == Some(true))
        .await
        .map(Json)
}

/// Carries out a recovery plan if its survivor is unchanged. The new volume may lack writes.
#[utoipa::path(post, path = "/v1/volumes/{name}/recovery", params(Name, IdQuery, CancelQuery), request_body = RecoveryPlan, responses((status = OK, description = "Success", body = RecoveryReport)))]
async fn recover_volume(
    State(service): Shared,
    Selected(selector): Selected,
    Options(query): Options<CancelQuery>,
    Body(plan): Body<RecoveryPlan>,
) -> JsonResult<RecoveryReport> {
    service.recover_volume(&selector, plan, query.cancel == Some(true)).await.map(Json)
}

/// Cancels a create that has no replicas yet, or frees a reserved name whose volume has none left.
/// Needs the store.
#[utoipa::path(delete, path = "/v1/intents/create/{name}", params(Name), responses((status = OK, description = "Success")))]
async fn cancel_create(State(service): Shared, scope: Scope, path: Name) -> ApiResult<()> {
    service.cancel_visible_create(scope, &path.name).await
}

/// The creates, resizes, deletes and drains that are not finished. Needs the store.
#[utoipa::path(get, path = "/v1/intents", responses((status = OK, description = "Success", body = Vec<IntentReport>)))]
async fn list_intents(State(service): Shared) -> JsonResult<Vec<IntentReport>> {
    service.list_intents().await.map(Json)
}

/// All hosts, by rack and name.
#[utoipa::path(get, path = "/v1/hosts", responses((status = OK, description = "Success", body = Vec<HostReport>)))]
async fn list_hosts(State(service): Shared) -> JsonResult<Vec<HostReport>> {
    let survey = service.cluster.survey_all().await?;
    Ok(Json(survey.list_hosts(&survey.list_volumes())))
}

/// Where one host serves NBD, from this node's cached host list.
#[utoipa::path(get, path = "/v1/hosts/{name}/nbd", params(Name), responses((status = OK, description = "Success", body = NbdListeners)))]
async fn get_nbd_listeners(State(service): Shared, path: Name) -> JsonResult<NbdListeners> {
    let catalog = service.cluster.get_catalog().await?;
    let host = &catalog.hosts[&find_host(&catalog, &path.name)?];
    Ok(Json(NbdListeners { socket: host.nbd_socket.clone(), address: host.nbd_address.clone() }))
}

/// Starts to move every replica off a host, until its `replica_count` is 0. Needs the store.
#[utoipa::path(put, path = "/v1/hosts/{name}/drain", params(Name), responses((status = OK, description = "Success")))]
async fn start_drain(State(service): Shared, path: Name) -> ApiResult<()> {
    service.execute_intent(Operation::DrainHost(path.name)).await
}

/// Forgets a host that is ok to stop, and revokes its certificates. Needs the store.
#[utoipa::path(delete, path = "/v1/hosts/{name}", params(Name, maintenance::removals::RemovalQuery), responses((status = OK, description = "Success")))]
async fn remove_host(
    State(service): Shared,
    path: Name,
    Options(query): Options<maintenance::removals::RemovalQuery>,
) -> ApiResult<()> {
    maintenance::removals::remove_host(&service, path.name, query.discard_last_copies == Some(true))
        .await
}

/// Revokes the certificate whose serial is `name`, and closes its connections. Needs the store.
#[utoipa::path(put, path = "/v1/revocations/{name}", params(Name), responses((status = OK, description = "Success")))]
async fn revoke_certificate(
    State(service): Shared,
    axum::Extension(caller): axum::Extension<policy::CallerSerial>,
    path: Name,
) -> ApiResult<()> {
    policy::revoke_certificate(&service, &path.name, &caller).await
}

/// Ends a drain, so that the host admits replicas again. Needs the store.
#[utoipa::path(delete, path = "/v1/hosts/{name}/drain", params(Name), responses((status = OK, description = "Success")))]
async fn cancel_drain(State(service): Shared, path: Name) -> ApiResult<()> {
    service.execute_intent(Operation::CancelDrain(path.name)).await
}

/// Lets the replicas of a copied data directory vote again. Writes can be lost unless it is exact.
#[utoipa::path(post, path = "/v1/hosts/{name}/exact-copy", params(Name), request_body = ExactCopyRequest, responses((status = OK, description = "Success")))]
async fn declare_copy_exact(
    State(service): Shared,
    path: Name,
    Body(request): Body<ExactCopyRequest>,
) -> ApiResult<()> {
    disk_copies::declare_copy_exact(&service.cluster, &path.name, request).await
}

/// Says whether every volume keeps a majority of complete replicas without these hosts.
#[utoipa::path(post, path = "/v1/ok-to-stop", request_body = HostSelection, responses((status = OK, description = "Success", body = StopVerdict)))]
async fn check_stop(
    State(service): Shared,
    Body(selection): Body<HostSelection>,
) -> JsonResult<StopVerdict> {
    maintenance::check_stop(&service, &selection).await.map(Json)
}

/// Overrides the hosts' configured resync limits, across restarts.
#[utoipa::path(put, path = "/v1/resync-limits", request_body = ResyncLimitsRequest, responses((status = OK, description = "Success", body = BroadcastReport)))]
async fn set_resync_limits(
    State(service): Shared,
    Body(request): Body<ResyncLimitsRequest>,
) -> JsonResult<BroadcastReport> {
    maintenance::set_resync_limits(&service.cluster, &request).await.map(Json)
}
