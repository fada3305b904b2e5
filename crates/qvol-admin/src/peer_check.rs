//! Lets a node that reaches the other hosts answer a client before one that is cut off from them.

use std::time::Duration;

use futures_util::{StreamExt, stream::FuturesUnordered};
use qvol_core::{Call, CatalogCopy, HostCall};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::cluster::Cluster;

const SAMPLE_SIZE: usize = 4;
const PEER_TIMEOUT: Duration = Duration::from_millis(100);
/// For each answer that is missing. It is longer than the head start of a client's first address.
const PENALTY: Duration = Duration::from_millis(200);

/// Returns once this host and those of a sample that have answered are a majority. Otherwise it
/// returns after 0.3 s, or 0.5 s if two answers are missing. The sample is always the same, so that its
/// links stay open, and prefers other racks, because a whole rack can be cut off.
pub(crate) async fn wait_for_peers(cluster: &Cluster, catalog: &CatalogCopy) {
    let own_id = cluster.node.get_node_id();
    let own_rack = catalog.hosts.get(&own_id).map(|host| &host.rack);
    let mut peers = Vec::from_iter(catalog.hosts.iter().filter(|(node, _)| **node != own_id));
    peers.sort_by_key(|(node, host)| (Some(&host.rack) == own_rack, node.0 ^ own_id.0));
    peers.truncate(SAMPLE_SIZE);
    let (start_time, mut missing_count) = (Instant::now(), peers.len().div_ceil(2) as u32);
    let get_timeout = |missing_count| PEER_TIMEOUT + PENALTY * missing_count;
    let mut replies = FuturesUnordered::from_iter(peers.iter().map(|(node, _)| {
        let call = Call::Host(**node, HostCall::GetListing(String::new()));
        cluster.call_once(call, get_timeout(missing_count))
    }));
    while missing_count > 0 {
        let deadline = start_time + get_timeout(missing_count);
        match timeout_at(deadline, replies.next()).await {
            Ok(Some(reply)) => missing_count -= u32::from(reply.is_ok()),
            _ => return sleep_until(deadline).await,
        }
    }
}
