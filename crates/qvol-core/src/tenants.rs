//! Tenants: their records in the policy, their frontends' ids, and what those frontends may be sent.
//!
//! A frontend's id derives from its certificate and contains its tenant. So every message, relayed or
//! not, names its sender's tenant, and no node keeps a table of frontends.

use std::{fmt, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    CatalogCopy, ClusterPolicy, ImageOrigin, Location, Message, NodeId, StoredName, Versioned,
    VolumeLocation,
};

/// Deleted ones included.
pub const MAX_TENANT_COUNT: usize = 2048;
/// Of the images that were ever shared.
pub const MAX_SHARED_IMAGE_COUNT: usize = 2048;

/// The id of a tenant's frontend has these bits, then 20 for the tenant and 32 for the instance.
const TENANT_MARKER: u64 = 0xffe << 52;

/// Random, from 1 to [`TenantId::MAX`], and never reused. A deleted name comes back under a new id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct TenantId(pub u32);

impl fmt::Display for TenantId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl TenantId {
    pub const MAX: Self = Self((1 << 20) - 1);
}

impl NodeId {
    /// Returns the id of a standalone frontend. `hash` identifies its certificate's subject and instance.
    pub fn for_frontend(tenant: Option<TenantId>, hash: u64) -> Self {
        let plain = Self(hash | Self::FRONTEND_BIT);
        match tenant {
            Some(tenant) => {
                Self(TENANT_MARKER | u64::from(tenant.0) << 32 | u64::from(hash as u32))
            }
            None if plain.get_tenant().is_some() => Self(plain.0 | 1 << 52),
            None => plain,
        }
    }

    /// Returns `None` for a host, and for a frontend that may open every volume.
    pub fn get_tenant(self) -> Option<TenantId> {
        (self.0 >> 52 == TENANT_MARKER >> 52)
            .then_some(TenantId((self.0 >> 32) as u32 & TenantId::MAX.0))
    }
}

/// Of two copies, the greater is kept, so nothing undoes a deletion.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct TenantPolicy {
    pub is_deleted: bool,
    /// The most that the sizes of its volumes and snapshots may add up to. `None` is unlimited.
    pub quota_bytes: Versioned<Option<u64>>,
    pub name: String,
}

impl ClusterPolicy {
    /// Returns the tenants that are not deleted.
    pub fn list_tenants(&self) -> impl Iterator<Item = (TenantId, &TenantPolicy)> {
        self.tenants.iter().filter(|(_, it)| !it.is_deleted).map(|(id, it)| (*id, it))
    }

    pub fn find_tenant(&self, name: &str) -> Option<TenantId> {
        self.list_tenants().find(|(_, it)| it.name == name).map(|(id, _)| id)
    }

    /// A deleted or unknown tenant gets a text that is no valid name.
    pub fn format_tenant(&self, id: TenantId) -> String {
        match self.tenants.get(&id) {
            Some(tenant) if tenant.is_deleted => format!("{} (deleted)", tenant.name),
            Some(tenant) => tenant.name.clone(),
            None => format!("({id})"),
        }
    }

    pub fn is_shared(&self, origin: &ImageOrigin) -> bool {
        self.shared_images.get(&origin.get_id()).is_some_and(|it| it.value)
    }

    pub fn may_clone(&self, tenant: TenantId, origin: &ImageOrigin) -> bool {
        origin.tenant == Some(tenant) || self.is_shared(origin)
    }
}

impl CatalogCopy {
    /// Returns the hosts, the policy that concerns them, and the volumes of `tenant`.
    pub fn restrict_to_tenant(&self, tenant: TenantId) -> Self {
        let is_own = |location: &VolumeLocation| location.tenant == Some(tenant);
        let volumes = self.volumes.iter().filter(|(_, location)| is_own(location));
        let duplicates = self.duplicates.iter().filter_map(|(name, locations)| {
            let locations = Vec::from_iter(locations.iter().filter(|it| is_own(it)).cloned());
            (!locations.is_empty()).then(|| (name.clone(), locations))
        });
        let abandoned = self.abandoned_volumes.iter().filter(|(_, it)| is_own(&it.location));
        Self {
            hosts: self.hosts.clone(),
            policy: Arc::new(ClusterPolicy {
                hosts: self.policy.hosts.clone(),
                cluster_version: self.policy.cluster_version,
                revoked_serials: self.policy.revoked_serials.clone(),
                ..ClusterPolicy::default()
            }),
            volumes: volumes.map(|(name, location)| (name.clone(), location.clone())).collect(),
            duplicates: Arc::new(duplicates.collect()),
            abandoned_volumes: Arc::new(abandoned.map(|(id, it)| (*id, it.clone())).collect()),
            store_version: self.store_version,
        }
    }
}

impl Message {
    /// Returns what a frontend of `tenant` may learn of this message. A kind that is not listed is dropped.
    pub fn restrict_to_tenant(mut self, tenant: TenantId) -> Option<Self> {
        let own = Some(tenant);
        let is_allowed = match &mut self {
            // A controller has no session of another tenant.
            Self::ToFrontend(..) => true,
            // It only names the id that the frontend has searched for.
            Self::VolumeAbandoned(_) => true,
            Self::TakeOver(config) => config.tenant == own,
            Self::Location(Location { config, .. }) => config.tenant == own,
            Self::SearchResult(result) => result.location.tenant == own,
            Self::Catalog(page) => {
                page.catalog = page.catalog.restrict_to_tenant(tenant);
                true
            }
            Self::NameFound(answer) => {
                answer.locations.retain(|location| location.config.tenant == own);
                true
            }
            Self::NamesChecked(answer) => {
                answer.conflicts.retain(|(_, location)| location.tenant == own);
                let is_visible = |id: &_| answer.conflicts.iter().any(|(_, it)| it.volume == *id);
                answer.cached_volumes.retain(is_visible);
                true
            }
            Self::StoredNameFound { stored, .. } => {
                match stored {
                    StoredName::Present(it) if it.tenant != own => *stored = StoredName::Absent,
                    StoredName::Shared(locations) => locations.retain(|it| it.tenant == own),
                    _ => {}
                }
                true
            }
            _ => false,
        };
        is_allowed.then_some(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frontend_id_has_exactly_its_tenant() {
        for hash in [0, u64::MAX, TENANT_MARKER, TENANT_MARKER - 1, 0x1234_5678_9abc_def0] {
            for tenant in [None, Some(TenantId(1)), Some(TenantId::MAX)] {
                let id = NodeId::for_frontend(tenant, hash);
                assert_eq!((id.get_tenant(), id.is_frontend()), (tenant, true), "{hash:x}");
            }
        }
    }

    #[test]
    fn merge_never_revives_a_tenant() {
        let mut old = ClusterPolicy::default();
        let tenant = TenantPolicy { name: "red".into(), ..TenantPolicy::default() };
        let mut new = old.clone();
        new.tenants.insert(TenantId(1), TenantPolicy { is_deleted: true, ..tenant.clone() });
        old.tenants.entry(TenantId(1)).or_insert(tenant).quota_bytes.set_value(Some(1), 9);
        assert_eq!(old.find_tenant("red"), Some(TenantId(1)));
        assert_eq!(old, serde_json::from_str(&serde_json::to_string(&old).unwrap()).unwrap());
        new.merge(&old);
        old.merge(&new);
        assert_eq!((old.find_tenant("red"), new.find_tenant("red")), (None, None));
    }
}
