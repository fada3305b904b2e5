//! The requests that go through the catalog. Most become intents, which its reconciler finishes.

use std::{sync::Arc, time::Duration};

use qvol_catalog::{
    IntentError, Operation, OperationReply, OperationResult, StoreHealth, StoreState, VolumeSpec,
};
use qvol_core::{
    Call, CallError, CatalogCopy, Image, NameKind, NodeId, TenantId, VolumeCall, VolumeSelector,
};

use crate::{
    cluster::Coverage, host_samples::sample_hosts, latency::get_unix_time, service::Service, *,
};

const CREATE_TIMEOUT: Duration = Duration::from_secs(90);
const STORE_QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// Covers a takeover.
const RESIZE_TIMEOUT: Duration = Duration::from_secs(8);
const INTENT_TIMEOUT: Duration = Duration::from_secs(30);

/// A batch ends with its slowest volume, so a larger cluster takes larger ones. The factor is limited
/// by what one node and a busy store finish within [`CREATE_TIMEOUT`].
pub(crate) fn get_max_create_batch(catalog: &CatalogCopy) -> usize {
    MAX_CREATE_BATCH * (catalog.hosts.len() / 24).clamp(1, 10)
}

impl Service {
    /// With an `image` they are its clones, and the hosts are its [`VolumeSpec::sampled_hosts`]. `tenant` is what `request.tenant` resolves to.
    pub async fn create_volumes(
        &self,
        request: CreateRequest,
        scope: tenant_access::Scope,
        tenant: Option<TenantId>,
        image: Option<(Arc<Image>, Vec<NodeId>)>,
    ) -> ApiResult<Vec<CreateOutcome>> {
        let CreateRequest { names, generate_names, size_bytes, nodes, allow_oversize, .. } =
            request;
        let catalog = self.cluster.get_catalog().await?;
        let max_count = get_max_create_batch(&catalog);
        if !(1..=max_count).contains(&names.len()) || nodes.len() > qvol_core::REPLICA_COUNT {
            return Err(ApiError::invalid(format!(
                "the request has {} names and {} nodes: give 1 to {max_count} names and at \
                 most 3 nodes",
                names.len(),
                nodes.len()
            )));
        }
        self.check_volume_size(size_bytes, allow_oversize).await?;
        let (image, sampled_hosts) = match image {
            Some((image, hosts)) => (Some(image), hosts),
            None if generate_names => (None, sample_hosts(&catalog, &nodes, names.len())),
            None => (None, Vec::new()),
        };
        let specs = names.iter().map(|name| VolumeSpec {
            name: name.clone(),
            size_bytes,
            nodes: nodes.clone(),
            image: image.clone(),
            tenant,
            import_marker: request.import_marker,
            sampled_hosts: sampled_hosts.clone(),
        });
        // A name that the tenant has fails by itself, as `--if-not-exists` expects, unless a
        // concurrent delete frees it, and with it the old size.
        let measure_growth = |existing: &tenant_quotas::Provisioning| {
            let get_size =
                |name| existing.volume_sizes.get(name).filter(|_| !generate_names).unwrap_or(&0);
            names
                .iter()
                .map(|name| size_bytes.saturating_sub(*get_size(name)))
                .fold(0, u64::saturating_add)
        };
        let created_bytes = u128::from(size_bytes) * names.len() as u128;
        let permit = self.check_quota(tenant, Some(created_bytes), measure_growth).await?;
        quota::release_request_permit();
        let (catalog, specs) = (self.catalog.clone(), specs.collect());
        let create =
            async move { Ok(catalog.create_volumes(specs, generate_names, CREATE_TIMEOUT).await?) };
        for names in names.chunks(MAX_CREATE_BATCH) {
            tracing::info!(?names, generate_names, size_bytes, "admin request: create");
        }
        let results = permit.run_operation(create).await?;
        let ids = Vec::from_iter(results.iter().map(|result| Some(result.as_ref().ok()?.volume)));
        let outcomes = names.into_iter().zip(results).map(|(name, result)| match result {
            Ok(location) if generate_names => CreateOutcome {
                name: NameKind::Generated.format_name(&name, location.volume),
                error: None,
            },
            // The cause may name another tenant's volume by its id.
            Err(IntentError::AlreadyExists(_)) if scope.0.is_some() => {
                let message = format!(
                    "volume {name} already exists, or its name is reserved: choose another name"
                );
                CreateOutcome { name, error: Some(ApiError::refused(message)) }
            }
            result => CreateOutcome { name, error: result.err().map(ApiError::from) },
        });
        let mut outcomes = Vec::from_iter(outcomes);
        // `qvol tenant delete` may have missed these volumes.
        if matches!(self.find_quota(tenant).await, Ok(Some(0))) {
            for (outcome, id) in outcomes.iter_mut().zip(ids).filter(|(_, id)| id.is_some()) {
                let selector = VolumeSelector { name: outcome.name.clone(), id };
                if commands::delete_volume(self, &selector, false).await.is_ok() {
                    outcome.error = Some(ApiError::refused(
                        "the tenant was deleted, or its quota set to 0, during the create",
                    ));
                }
            }
        }
        Ok(outcomes)
    }

    /// The volume's quorum decides. The store only keeps the request while there is no majority.
    pub async fn resize_volume(&self, selector: VolumeSelector, size_bytes: u64) -> ApiResult<()> {
        let name = &selector.name;
        let is_store_down = self.catalog.get_health().is_unavailable();
        let mut location = None;
        // The store may not list a generated name yet.
        if selector.id.is_some() || NameKind::Generated.matches_name(name) {
            location = Some(
                self.cluster.select_volume_with(&selector, Coverage::Majority).await?.1.location,
            );
        } else if !is_store_down
            && let Err(error) = self.cluster.select_volume_with(&selector, Coverage::Majority).await
            && error.kind == ErrorKind::Refused
        {
            // Several volumes have the name, and the store's may be the older.
            return Err(error);
        }
        let mut store_error = None;
        if !is_store_down {
            let (name, location) = (name.clone(), location.clone());
            match self.execute_intent(Operation::ResizeVolume { name, location, size_bytes }).await
            {
                Err(error)
                    if error.kind == ErrorKind::Unavailable
                        && error.outcome != Some(Outcome::Pending) =>
                {
                    store_error = Some(error);
                }
                result => return result,
            }
        }
        let resize = async {
            let location = match location {
                Some(location) => location,
                None => {
                    self.cluster.select_volume_with(&selector, Coverage::Majority).await?.1.location
                }
            };
            tracing::info!(volume = name, size_bytes, "admin request: resize without the store");
            let call = Call::Volume(location, VolumeCall::Resize { size_bytes });
            self.cluster.call(call, RESIZE_TIMEOUT).await.map(drop).map_err(|error| match error {
                CallError::Timeout => ApiError::unavailable(format!(
                    "volume {name} has no reachable majority, and the store is unavailable. The \
                     resize may take effect now or later: retry"
                ))
                .with_outcome(Outcome::Unknown),
                CallError::Deleted => ApiError::volume_not_found(name),
                error => ApiError::from_call("resize the volume", &error),
            })
        };
        // An intent that may be recorded can still take effect.
        let unknown_outcome = store_error.filter(|it| it.outcome == Some(Outcome::Unknown));
        resize.await.map_err(|error| match error.kind {
            ErrorKind::Unavailable => unknown_outcome.unwrap_or(error),
            _ => error,
        })
    }

    pub async fn execute_intent(&self, operation: Operation) -> ApiResult<()> {
        tracing::info!(?operation, "admin request");
        Ok(self.execute_operation(operation).await.map(drop)?)
    }

    pub async fn execute_operation(&self, operation: Operation) -> OperationResult {
        quota::release_request_permit();
        self.catalog.execute(operation, INTENT_TIMEOUT).await
    }

    /// Runs a read of the store, which first makes the cached catalog current. Returns `None` soon if the
    /// store is down.
    pub async fn query_store(&self, operation: Operation) -> Option<OperationReply> {
        query_store(&self.catalog, operation).await
    }

    pub async fn list_intents(&self) -> ApiResult<Vec<IntentReport>> {
        let intents = self.catalog.list_intents(INTENT_TIMEOUT).await?;
        let reports = intents.into_iter().map(|intent| IntentReport {
            kind: intent.kind,
            name: intent.name,
            age_seconds: get_unix_time().saturating_sub(intent.unix_time),
            last_error: intent.last_error,
            diverged_volumes: intent.diverged_volumes,
        });
        Ok(reports.collect())
    }
}

/// See [`Service::query_store`].
pub(crate) async fn query_store(
    catalog: &qvol_catalog::Catalog,
    operation: Operation,
) -> Option<OperationReply> {
    if catalog.get_health().state == StoreState::Unavailable {
        return None;
    }
    catalog.execute(operation, STORE_QUERY_TIMEOUT).await.ok()
}

impl From<StoreHealth> for StoreReport {
    fn from(health: StoreHealth) -> Self {
        let is_available = health.state == StoreState::Available;
        Self {
            kind: health.kind,
            is_available,
            state_age_seconds: (health.state != StoreState::Unknown)
                .then(|| get_unix_time().saturating_sub(health.since_unix_time)),
            error: health.last_error.filter(|_| !is_available),
            is_repairing: health.is_repairing,
            reconciler: health.reconciler,
        }
    }
}

impl From<IntentError> for ApiError {
    fn from(error: IntentError) -> Self {
        use IntentError::*;
        match error {
            Invalid(message) => Self::invalid(message),
            NotFound(message) => Self::not_found(message),
            AlreadyExists(message) | Refused(message) => Self::refused(message),
            Unavailable(message) => Self::unavailable(message),
            UnknownOutcome(message) => Self::unavailable(message).with_outcome(Outcome::Unknown),
            Pending(message) => Self::unavailable(message).with_outcome(Outcome::Pending),
        }
    }
}
