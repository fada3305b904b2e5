//! Quotas on provisioned bytes. `docs/tenants.md` states how far a tenant can exceed its quota.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use qvol_catalog::{Operation, OperationReply};
use qvol_core::{TenantId, VolumeSelector};
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard};

use tracing::Instrument;

use crate::{service::Service, tenant_access::Scope, *};

const LOCK_TIMEOUT: Duration = Duration::from_secs(45);

/// A node checks and runs one create or resize of a tenant at a time.
#[derive(Default)]
pub struct QuotaLocks(Mutex<BTreeMap<TenantId, Arc<AsyncMutex<()>>>>);

/// Keeps this node from admitting another request of the tenant.
#[derive(Default)]
pub struct QuotaPermit(Option<OwnedMutexGuard<()>>);

impl QuotaPermit {
    /// Holds the permit until `operation` ends, even if its caller disconnects.
    pub async fn run_operation<T: Send + 'static>(
        self,
        operation: impl Future<Output = ApiResult<T>> + Send + 'static,
    ) -> ApiResult<T> {
        let Some(guard) = self.0 else { return operation.await };
        let task = tokio::spawn(async move { (operation.await, drop(guard)).0 }.in_current_span());
        task.await.map_err(|error| {
            ApiError::unavailable(error.to_string()).with_outcome(Outcome::Unknown)
        })?
    }
}

/// The size of each volume of one tenant, by name.
pub struct Provisioning(pub BTreeMap<String, u64>);

impl Service {
    /// Includes the creates and resizes that wait in the store, if that answers.
    pub async fn read_provisioning(&self, tenant: TenantId) -> ApiResult<Provisioning> {
        // The intents first, so that one which finishes meanwhile is in the survey.
        let intents = match self.query_store(Operation::ListIntents).await {
            Some(OperationReply::Intents(intents)) => intents,
            _ => Vec::new(),
        };
        let mut sizes = BTreeMap::new();
        for volume in self.cluster.survey_visible(Scope(Some(tenant))).await?.list_volumes() {
            *sizes.entry(volume.report.name).or_default() += volume.report.size_bytes;
        }
        for intent in intents {
            if intent.tenant == Some(tenant) || sizes.contains_key(&intent.name) {
                let size_bytes: &mut u64 = sizes.entry(intent.name).or_default();
                *size_bytes = intent.size_bytes.unwrap_or(0).max(*size_bytes);
            }
        }
        Ok(Provisioning(sizes))
    }

    pub async fn find_quota(&self, tenant: Option<TenantId>) -> ApiResult<Option<u64>> {
        let Some(tenant) = tenant else { return Ok(None) };
        let policy = self.cluster.get_catalog().await?.policy;
        Ok(policy.tenants.get(&tenant).and_then(|it| it.quota_bytes.value))
    }

    /// Fails if `tenant` would exceed its quota by the bytes that `measure_growth` returns.
    pub async fn check_quota(
        &self,
        tenant: Option<TenantId>,
        measure_growth: impl FnOnce(&Provisioning) -> u64,
    ) -> ApiResult<QuotaPermit> {
        let Some((tenant, quota_bytes)) = tenant.zip(self.find_quota(tenant).await?) else {
            return Ok(QuotaPermit::default());
        };
        let locks = &self.quota_locks.0;
        let lock =
            locks.lock().unwrap_or_else(PoisonError::into_inner).entry(tenant).or_default().clone();
        let guard = tokio::time::timeout(LOCK_TIMEOUT, lock.lock_owned()).await.map_err(|_| {
            ApiError::unavailable(
                "an earlier create or resize of this tenant has not ended; retry later",
            )
        })?;
        let provisioning = self.read_provisioning(tenant).await?;
        let provisioned_bytes: u64 = provisioning.0.values().sum();
        let growth_bytes = measure_growth(&provisioning);
        if growth_bytes > quota_bytes.saturating_sub(provisioned_bytes) {
            let name = self.cluster.get_catalog().await?.policy.format_tenant(tenant);
            return Err(ApiError::refused(format!(
                "tenant {name} has provisioned {provisioned_bytes} bytes, and {growth_bytes} more \
                 would exceed its quota of {quota_bytes} bytes: delete volumes, or see `qvol tenant set`"
            )));
        }
        Ok(QuotaPermit(Some(guard)))
    }

    /// Sets `selector.id` if a quota may apply, so that the resize reaches the checked volume.
    pub async fn check_resize_quota(
        &self,
        selector: &mut VolumeSelector,
        size_bytes: u64,
    ) -> ApiResult<QuotaPermit> {
        let policy = self.cluster.get_catalog().await?.policy;
        if policy.list_tenants().all(|(_, tenant)| tenant.quota_bytes.value.is_none()) {
            return Ok(QuotaPermit::default());
        }
        let location = self.cluster.select_volume(selector).await?.1.location;
        selector.id = Some(location.volume);
        let measure_growth = |provisioning: &Provisioning| {
            size_bytes.saturating_sub(provisioning.0.get(&selector.name).copied().unwrap_or(0))
        };
        self.check_quota(location.tenant, measure_growth).await
    }
}
