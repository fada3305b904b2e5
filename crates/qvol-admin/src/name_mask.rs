//! Replaces the names of tenants' volumes and images with their ids, for callers without a certificate.
//! Omitting those volumes instead would hide their alerts.

use std::{collections::HashMap, convert::Infallible, sync::Arc};

use axum::{extract::FromRequestParts, http::request::Parts};
use qvol_core::{CatalogCopy, HostStatus, ImageOrigin, VolumeId, VolumeTable};
use qvol_transport::credentials::Identity;

use crate::{StatusReport, group_problems};

/// Whether the request came through the read-only listener.
#[derive(Clone, Copy)]
pub struct IsAnonymous(pub bool);

impl<S: Send + Sync> FromRequestParts<S> for IsAnonymous {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(Self(parts.extensions.get::<Identity>().is_none()))
    }
}

/// The id that stands for each hidden name. An image's name is `VOLUME/SNAPSHOT`.
#[derive(Debug, Default)]
pub struct NameMask {
    /// For the names that the hosts have reported.
    ids: HashMap<String, String>,
    /// Searched for any other name, so that a scrape does not visit every volume of the cluster.
    listed: VolumeTable,
}

impl NameMask {
    pub fn new<'a>(catalog: &CatalogCopy, hosts: impl Iterator<Item = &'a HostStatus>) -> Self {
        // The catalog decides a name's id, then the first config, then an attachment.
        let mut volumes = HashMap::<&str, (VolumeId, bool)>::new();
        let hosts = Vec::from_iter(hosts);
        let configs = hosts.iter().flat_map(|host| {
            let replicas = host.replicas.iter().filter_map(|replica| replica.config.as_ref());
            host.volumes.iter().map(|status| &status.config).chain(replicas)
        });
        for config in configs {
            let find_id =
                || catalog.volumes.get(&config.name).map_or(config.volume, |it| it.volume);
            volumes.entry(&config.name).or_insert_with(|| (find_id(), false)).1 |=
                config.tenant.is_some();
        }
        // An attachment does not state its tenant.
        let has_tenants = !catalog.policy.tenants.is_empty();
        let attachments = hosts.iter().flat_map(|host| &host.attachments);
        for attachment in attachments.filter(|it| !catalog.volumes.contains_key(&it.name)) {
            volumes.entry(&attachment.name).or_insert((attachment.volume, has_tenants));
        }
        let hidden = volumes.into_iter().filter(|(_, (_, is_hidden))| *is_hidden);
        let copies = hosts.iter().flat_map(|host| host.disks.values()).flat_map(|it| &*it.images);
        let images = copies.filter(|copy| copy.origin.tenant.is_some()).map(|copy| {
            let ImageOrigin { volume_name, snapshot_name, .. } = &copy.origin;
            (format!("{volume_name}/{snapshot_name}"), copy.origin.get_id().to_string())
        });
        let ids = hidden.map(|(name, (id, _))| (name.into(), id.to_string())).chain(images);
        Self { ids: ids.collect(), listed: catalog.volumes.clone() }
    }

    /// Returns `None` if `name` is not hidden.
    fn find_id(&self, name: &str) -> Option<String> {
        let find_listed = || self.listed.get(name).filter(|it| it.tenant.is_some());
        self.ids.get(name).cloned().or_else(|| Some(find_listed()?.volume.to_string()))
    }

    pub fn mask_name(&self, name: &mut String) {
        if let Some(id) = self.find_id(name) {
            *name = id;
        }
    }

    pub fn mask_host(&self, host: &mut HostStatus) {
        let replicas = host.replicas.iter_mut().filter_map(|replica| replica.config.as_mut());
        let configs = host.volumes.iter_mut().map(|status| &mut status.config).chain(replicas);
        for config in configs {
            if let Some(id) = self.find_id(&config.name) {
                Arc::make_mut(config).name = id;
            }
        }
        host.attachments.iter_mut().for_each(|attachment| self.mask_name(&mut attachment.name));
    }

    pub fn mask_status(&self, status: &mut StatusReport) {
        status.resyncs.iter_mut().for_each(|resync| self.mask_name(&mut resync.volume));
        status.imports.iter_mut().for_each(|import| self.mask_name(&mut import.volume));
        for problem in &mut status.problems {
            if let Some((noun @ ("volume" | "image"), name)) = problem.subject.split_once(' ')
                && let Some(id) = self.find_id(name)
            {
                problem.subject = format!("{noun} {id}");
                problem.action = "it is a tenant's: see `qvol status` for the details".into();
                // A shared cause names only hosts. Any other may name guests.
                let kind = || format!("{:?}", problem.kind);
                problem.cause = problem.shared_cause.clone().unwrap_or_else(kind);
            }
        }
        status.problem_groups = group_problems(&status.problems);
    }
}
