//! Lets a node that reaches the other hosts answer a client before one that is cut off from them.

use std::time::Duration;

use futures_util::{StreamExt, stream::FuturesUnordered};
use qvol_core::{Call, CatalogCopy, HostCall};

use crate::cluster::Cluster;

const SAMPLE_SIZE: usize = 4;
/// Long enough for the client to try all its addresses.
const PEER_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns once this host and those of a sample that have answered are a majority, or after
/// [`PEER_TIMEOUT`]. The sample is always the same, so that its links stay open.
pub(crate) async fn wait_for_peers(cluster: &Cluster, catalog: &CatalogCopy) {
    let own_id = cluster.node.get_node_id();
    let mut peers = Vec::from_iter(catalog.hosts.keys().copied().filter(|node| *node != own_id));
    peers.sort_unstable_by_key(|node| node.0 ^ own_id.0);
    peers.truncate(SAMPLE_SIZE);
    let calls = peers.iter().map(|node| {
        cluster.call_once(Call::Host(*node, HostCall::GetListing(String::new())), PEER_TIMEOUT)
    });
    let replies = FuturesUnordered::from_iter(calls).filter(|it| std::future::ready(it.is_ok()));
    replies.take(peers.len().div_ceil(2)).count().await;
}
