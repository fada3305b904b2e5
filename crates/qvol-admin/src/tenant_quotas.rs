//! Quotas on provisioned bytes. `docs/tenants.md` states how far a tenant can exceed its quota.

use std::collections::BTreeMap;

use qvol_catalog::{Operation, OperationReply};
use qvol_core::{IMPORT_MARKER, TenantId, VolumeSelector};

use crate::{
    cluster::Awaited, service::Service, tenant_access::Scope, tenant_locks::QuotaPermit, *,
};

/// `qvol volume import` takes its marker while the volume has one sector.
const MAX_EXEMPT_MARKER_BYTES: u64 = 512;

/// What counts toward one tenant's quota.
pub struct Provisioning {
    /// By name.
    pub volume_sizes: BTreeMap<String, u64>,
    /// By the names of the volume and the snapshot.
    snapshot_sizes: BTreeMap<(String, String), u64>,
}

/// A snapshot can come to hold as much as its size. The exemption lets an import use a whole quota.
fn is_counted(snapshot_name: &str, size_bytes: u64) -> bool {
    snapshot_name != IMPORT_MARKER || size_bytes > MAX_EXEMPT_MARKER_BYTES
}

pub fn list_counted_snapshots(volume: &VolumeReport) -> impl Iterator<Item = &SnapshotReport> {
    volume.snapshots.iter().filter(|snapshot| is_counted(&snapshot.name, snapshot.size_bytes))
}

impl Service {
    /// Includes the creates and resizes that wait in the store, and its sizes of the volumes whose hosts
    /// are all silent, if it answers. After `has_store_failed`, it is not asked again.
    pub async fn read_provisioning(
        &self,
        tenant: TenantId,
        has_store_failed: bool,
    ) -> ApiResult<Provisioning> {
        let query_store = async |operation| {
            if has_store_failed { None } else { self.query_store(operation).await }
        };
        // The intents first, so that one which finishes meanwhile is in the survey.
        let intents = match query_store(Operation::ListIntents).await {
            Some(OperationReply::Intents(intents)) => intents,
            _ => Vec::new(),
        };
        let (mut sizes, mut snapshot_sizes) = (BTreeMap::new(), BTreeMap::new());
        let mut silent_volumes = Vec::new();
        let survey = self.cluster.survey_visible_with(Scope(Some(tenant)), Awaited::AllHosts);
        for volume in survey.await?.list_volumes() {
            for snapshot in list_counted_snapshots(&volume.report) {
                let names = (snapshot.volume.clone(), snapshot.name.clone());
                *snapshot_sizes.entry(names).or_default() += snapshot.size_bytes;
            }
            if volume.config.is_none() {
                silent_volumes.push((volume.report.name.clone(), volume.location.volume));
            }
            *sizes.entry(volume.report.name).or_default() += volume.report.size_bytes;
        }
        for (name, id) in silent_volumes {
            match query_store(Operation::GetRecord(name.clone())).await {
                Some(OperationReply::Record(Some(record))) if record.volume == id => {
                    *sizes.entry(name).or_default() += record.size_bytes;
                }
                Some(_) => {}
                None => break,
            }
        }
        for intent in intents {
            if intent.tenant == Some(tenant) || sizes.contains_key(&intent.name) {
                let size_bytes: &mut u64 = sizes.entry(intent.name).or_default();
                *size_bytes = intent.size_bytes.unwrap_or(0).max(*size_bytes);
            }
        }
        Ok(Provisioning { volume_sizes: sizes, snapshot_sizes })
    }

    pub async fn find_quota(&self, tenant: Option<TenantId>) -> ApiResult<Option<u64>> {
        let Some(tenant) = tenant else { return Ok(None) };
        let policy = self.cluster.get_catalog().await?.policy;
        Ok(policy.tenants.get(&tenant).and_then(|it| it.quota_bytes.value))
    }

    /// Fails if `tenant` would exceed its quota by the bytes that `measure_growth` returns. A create passes
    /// the sum of its sizes as `created_bytes`, and may then overlap other creates.
    pub async fn check_quota(
        &self,
        tenant: Option<TenantId>,
        created_bytes: Option<u128>,
        measure_growth: impl Fn(&Provisioning) -> u64,
    ) -> ApiResult<QuotaPermit> {
        let Some((tenant, quota_bytes)) = tenant.zip(self.find_quota(tenant).await?) else {
            return Ok(QuotaPermit::default());
        };
        let mut permit = self.quota_locks.lock_tenant(&self.catalog, tenant).await?;
        if created_bytes.is_none() {
            permit.wait_for_reservations().await?;
        }
        loop {
            // Before the survey, so that a create which ends meanwhile counts at least once.
            let reserved_bytes = permit.get_reserved_bytes();
            let provisioning = self.read_provisioning(tenant, permit.has_store_failed()).await?;
            let provisioned_bytes: u64 = provisioning
                .volume_sizes
                .values()
                .chain(provisioning.snapshot_sizes.values())
                .sum();
            let growth_bytes = measure_growth(&provisioning);
            let free_bytes = quota_bytes.saturating_sub(provisioned_bytes);
            if reserved_bytes + u128::from(growth_bytes) <= free_bytes.into() {
                created_bytes.into_iter().for_each(|bytes| permit.reserve_bytes(bytes));
                return Ok(permit);
            }
            if growth_bytes <= free_bytes {
                // Those creates may fail, or count twice.
                permit.wait_for_reservations().await?;
                continue;
            }
            let name = self.cluster.get_catalog().await?.policy.format_tenant(tenant);
            return Err(ApiError::refused(format!(
                "tenant {name} has provisioned {provisioned_bytes} bytes, and {growth_bytes} more \
                 would exceed its quota of {quota_bytes} bytes: delete volumes or snapshots, or see `qvol tenant set`"
            )));
        }
    }

    /// The operator's snapshots count too, but are never refused, so that no tenant can stop backups.
    pub async fn check_snapshot_quota(
        &self,
        scope: Scope,
        volume: &str,
        snapshot: &str,
    ) -> ApiResult<QuotaPermit> {
        // A repeated request finds its snapshot, and adds nothing.
        let measure_growth = |Provisioning { volume_sizes, snapshot_sizes }: &Provisioning| {
            let existing_bytes = snapshot_sizes.get(&(volume.into(), snapshot.into()));
            let size_bytes = volume_sizes.get(volume).filter(|size| is_counted(snapshot, **size));
            size_bytes.unwrap_or(&0).saturating_sub(*existing_bytes.unwrap_or(&0))
        };
        self.check_quota(scope.0, None, measure_growth).await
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
        let (survey, volume) = self.cluster.select_volume(selector).await?;
        let location = volume.location;
        // The sum for a name includes every volume that has it.
        let has_namesake = survey.find_volumes(&selector.name).len() > 1;
        selector.id = Some(location.volume);
        let measure_growth = |provisioning: &Provisioning| {
            let counted = provisioning.volume_sizes.get(&selector.name).filter(|_| !has_namesake);
            size_bytes.saturating_sub(*counted.unwrap_or(&volume.report.size_bytes))
        };
        self.check_quota(location.tenant, None, measure_growth).await
    }
}
