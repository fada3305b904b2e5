//! Decides which messages of a tenant's frontend a gateway handles.

use super::Gateway;
use crate::{Message, SearchTarget, TenantId, VolumeConfig, discovery::directory::Directory};

impl Gateway {
    /// A kind that is not listed is refused. [`Message::restrict_to_tenant`] filters the answers.
    pub(super) fn is_allowed_from_tenant(&self, tenant: TenantId, message: &Message) -> bool {
        match message {
            // The controller's gateway decides, because only it is certain to have the config.
            Message::ToController(..) => true,
            Message::TakeOver(config) | Message::FailOver(config) => {
                self.find_tenant(config) == Some(tenant)
            }
            Message::StartSearch(targets) => targets
                .iter()
                .all(|target| matches!(target, SearchTarget::Name(_) | SearchTarget::Volume(_))),
            Message::GetCatalog { .. }
            | Message::GetCatalogPage(_)
            | Message::Locate(_)
            | Message::FrontendStatus(_)
            | Message::FindName { .. }
            | Message::FindStoredName { .. }
            | Message::CheckNames { .. }
            | Message::StartNameChecks(_) => true,
            _ => false,
        }
    }

    /// Returns the volume's tenant as this node knows it. The sender may have forged `claimed`.
    fn find_tenant(&self, claimed: &VolumeConfig) -> Option<TenantId> {
        let controlled = self.controllers.get(&claimed.volume).map(|it| it.get_config());
        let held = controlled.or_else(|| self.shards.find_configs(claimed.volume).next());
        held.and_then(|config| config.tenant).or_else(|| {
            let mut locations = self.get_catalog().list_locations(&claimed.name);
            locations.find(|location| location.volume == claimed.volume)?.tenant
        })
    }

    /// Returns what a frontend of `tenant` should cache, so that digests and pages cover only that.
    pub(super) fn build_tenant_directory(&self, tenant: TenantId) -> Directory {
        Directory::new(self.get_catalog().restrict_to_tenant(tenant))
    }
}
