//! The `qvol attach` processes, as their rendezvous hosts report them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use qvol_core::{
    Call, CatalogCopy, HostCall, NodeId, Reply, ReportedFrontend, list_rendezvous_hosts,
};

use crate::{cluster::Cluster, survey::Survey, surveyed_volume::SurveyedVolume};

/// A running frontend reports every 2 s.
pub const MAX_FRONTEND_SILENCE: Duration = Duration::from_secs(5);
/// A report does without the names rather than wait for dead hosts.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(200);

/// The newest report of each.
pub type Frontends<'a> = BTreeMap<NodeId, &'a ReportedFrontend>;

impl Survey {
    pub fn list_frontends(&self) -> Frontends<'_> {
        let mut frontends = Frontends::new();
        for frontend in self.answers.values().flat_map(|host| &host.frontends) {
            let newest = frontends.entry(frontend.id).or_insert(frontend);
            if frontend.silence < newest.silence {
                *newest = frontend;
            }
        }
        frontends
    }
}

impl Cluster {
    /// Adds the hosts and VM names of the clients whose frontend no host of `survey` knows.
    pub async fn add_client_names(
        &self,
        mut survey: Survey,
        volume: SurveyedVolume,
    ) -> SurveyedVolume {
        let known = survey.list_frontends();
        let records = volume.config.iter().flat_map(|it| it.writer.list_unfenced_records());
        let unknown = records
            .map(|record| record.session.frontend)
            .filter(|id| id.is_frontend() && !known.contains_key(id));
        let unknown = BTreeSet::from_iter(unknown);
        if unknown.is_empty() {
            return volume;
        }
        let frontends = self.fetch_frontends(&survey.catalog, unknown).await;
        if let Some(host) = survey.answers.values_mut().next() {
            host.frontends.extend(frontends);
        }
        let mut volumes = survey.find_volumes(&volume.report.name).into_iter();
        volumes.find(|it| it.report.id == volume.report.id).unwrap_or(volume)
    }

    /// Replaces the frontends' ids in a controller's `refusal`. Only their rendezvous hosts know the names.
    pub async fn insert_frontend_names(&self, refusal: &mut String) {
        let words = refusal.split(|character: char| !character.is_ascii_hexdigit());
        let ids = words.filter_map(|word| word.parse().ok()).filter(|id: &NodeId| id.is_frontend());
        let ids = BTreeSet::from_iter(ids);
        let Ok(catalog) = self.get_catalog().await else { return };
        for ReportedFrontend { id, status, .. } in self.fetch_frontends(&catalog, ids).await {
            *refusal = refusal.replace(&id.to_string(), &status.instance);
        }
    }

    /// Returns all frontends of the first rendezvous host of each of `ids` that answers.
    async fn fetch_frontends(
        &self,
        catalog: &CatalogCopy,
        ids: BTreeSet<NodeId>,
    ) -> Vec<ReportedFrontend> {
        let lookups = ids.into_iter().map(async |id| {
            // No volume has this name, so the status lists none.
            let call = |node| Call::Host(node, HostCall::GetNamedStatus(String::new()));
            let nodes = list_rendezvous_hosts(catalog, id).into_iter();
            let mut replies = FuturesUnordered::from_iter(
                nodes.map(|node| self.call(call(node), LOOKUP_TIMEOUT)),
            );
            while let Some(reply) = replies.next().await {
                if let Ok(Reply::Host(status)) = reply {
                    return status.frontends;
                }
            }
            Vec::new()
        });
        futures_util::future::join_all(lookups).await.concat()
    }
}
