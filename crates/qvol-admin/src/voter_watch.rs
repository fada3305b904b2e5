//! Finds the volumes that have no intact voter left to report their outage.
//!
//! The hosts form a ring by id. Each watches its own volumes, and those of the silent hosts that
//! follow it. So any two running hosts cover the cluster, and a healthy one costs one call a scrape.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Mutex, PoisonError},
    time::Duration,
};

use futures_util::future::join_all;
use qvol_core::{
    Call, CallError, CatalogCopy, HostCall, HostStatus, NodeId, ReplicaCondition, ReplicaStatus,
    Reply, VolumeCall, VolumeLocation, VolumeTable,
};

use crate::cluster::Cluster;

const CALL_TIMEOUT: Duration = Duration::from_secs(1);
const SEARCH_TIMEOUT: Duration = Duration::from_secs(2);
/// How many hosts are probed at once, in each round. A round with a silent host takes [`CALL_TIMEOUT`].
const ROUND_SIZES: [usize; 3] = [1, 16, usize::MAX];

/// The last result of [`WatchedVolumes::select_volumes`], because that visits every volume of the cluster.
#[derive(Default)]
pub struct WatchedVolumes(Mutex<Selection>);

#[derive(Default)]
struct Selection {
    listed: VolumeTable,
    nodes: BTreeSet<NodeId>,
    selected: VolumeTable,
}

impl WatchedVolumes {
    /// Returns those of `listed` that have a member on one of `nodes`.
    fn select_volumes(&self, listed: &VolumeTable, nodes: BTreeSet<NodeId>) -> VolumeTable {
        let mut last = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if !last.listed.ptr_eq(listed) || last.nodes != nodes {
            let selected = (listed.iter())
                .filter(|(_, location)| location.nodes.iter().any(|node| nodes.contains(node)))
                .map(|(name, location)| (name.clone(), location.clone()))
                .collect();
            *last = Selection { listed: listed.clone(), nodes, selected };
        }
        last.selected.clone()
    }
}

/// `own_status` is this node's.
pub async fn list_volumes_without_voters(
    cluster: &Cluster,
    watched: &WatchedVolumes,
    catalog: &CatalogCopy,
    own_status: &HostStatus,
) -> Vec<String> {
    let own_node = cluster.node.get_node_id();
    // A node that reaches no other host is probably the one that is cut off.
    let Some(mut watched_nodes) = list_silent_successors(cluster, catalog).await else {
        return Vec::new();
    };
    watched_nodes.insert(own_node);
    let listed = watched.select_volumes(&catalog.volumes, watched_nodes);
    let own_configs = own_status.replicas.iter().filter_map(|replica| replica.config.as_deref());
    // The listed volume has the name, and any other is a leftover.
    let unlisted = own_configs.filter(|config| !catalog.volumes.contains_key(&config.name));
    let mut volumes = BTreeMap::from_iter(unlisted.map(|it| (&it.name, VolumeLocation::from(it))));
    volumes.extend(listed.iter().map(|(name, location)| (name, location.clone())));
    let voting = own_status.list_running_replicas().filter(|replica| can_vote(replica, own_node));
    let voting = BTreeSet::from_iter(voting.map(|replica| replica.volume));
    volumes.retain(|name, VolumeLocation { volume, .. }| {
        !voting.contains(volume)
            && !own_status.deleted_volumes.contains(volume)
            && !catalog.is_leftover(name, *volume)
    });
    let checks = volumes
        .into_iter()
        .map(async |(name, location)| lacks_voters(cluster, location).await.then(|| name.clone()));
    join_all(checks).await.into_iter().flatten().collect()
}

/// Returns the hosts between this one and the next that answers, or `None` if none does.
async fn list_silent_successors(
    cluster: &Cluster,
    catalog: &CatalogCopy,
) -> Option<BTreeSet<NodeId>> {
    let own_node = cluster.node.get_node_id();
    let ring = catalog.hosts.range(own_node..).chain(catalog.hosts.range(..own_node));
    let mut successors = ring.map(|(node, _)| *node).filter(|node| *node != own_node);
    let mut silent_nodes = BTreeSet::new();
    for size in ROUND_SIZES {
        let probes = successors.by_ref().take(size).map(async |node| {
            let call = Call::Host(node, HostCall::GetListing(String::new()));
            (node, cluster.call(call, CALL_TIMEOUT).await.is_ok())
        });
        for (node, has_answered) in join_all(probes).await {
            if has_answered {
                return Some(silent_nodes);
            }
            silent_nodes.insert(node);
        }
    }
    None
}

async fn lacks_voters(cluster: &Cluster, location: VolumeLocation) -> bool {
    let checks = location.nodes.iter().map(async |node| {
        let call = Call::Host(*node, HostCall::ListCopies(location.volume));
        let Ok(Reply::Copies(copies)) = cluster.call(call, CALL_TIMEOUT).await else {
            return false;
        };
        copies.replicas.iter().any(|replica| can_vote(replica, *node))
            || copies.location.is_some_and(|it| it.has_controller || it.config.is_deleted)
    });
    if join_all(checks).await.contains(&true) {
        return false;
    }
    // An outdated catalog may list only hosts that the volume has left.
    cluster.is_catalog_current()
        || !matches!(
            cluster.call(Call::Volume(location, VolumeCall::GetStatus), SEARCH_TIMEOUT).await,
            Ok(Reply::Volume(_)) | Err(CallError::Deleted)
        )
}

fn can_vote(replica: &ReplicaStatus, node: NodeId) -> bool {
    replica.condition == ReplicaCondition::Intact
        && replica.config.as_ref().is_some_and(|config| {
            config.has_voter(replica.replica)
                && config.get_members().any(|it| (it.replica, it.node) == (replica.replica, node))
        })
}
