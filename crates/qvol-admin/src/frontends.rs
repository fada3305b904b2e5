//! The `qvol attach` processes, as their rendezvous hosts report them.

use std::{collections::BTreeMap, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use qvol_core::{Call, HostCall, NodeId, Reply, ReportedFrontend, list_rendezvous_hosts};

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
        let nodes =
            BTreeMap::from_iter(unknown.map(|id| (id, list_rendezvous_hosts(&survey.catalog, id))));
        if nodes.is_empty() {
            return volume;
        }
        let lookups = nodes.values().map(async |nodes| {
            // No volume has this name, so the status lists none.
            let call = |node| Call::Host(node, HostCall::GetNamedStatus(String::new()));
            let mut replies = FuturesUnordered::from_iter(
                nodes.iter().map(|it| self.call(call(*it), LOOKUP_TIMEOUT)),
            );
            while let Some(reply) = replies.next().await {
                if let Ok(Reply::Host(status)) = reply {
                    return status.frontends;
                }
            }
            Vec::new()
        });
        let frontends = futures_util::future::join_all(lookups).await.concat();
        if let Some(host) = survey.answers.values_mut().next() {
            host.frontends.extend(frontends);
        }
        let mut volumes = survey.find_volumes(&volume.report.name).into_iter();
        volumes.find(|it| it.report.id == volume.report.id).unwrap_or(volume)
    }
}
