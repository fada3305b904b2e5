//! Chooses the few hosts that a small create with generated names asks. If each of N hosts asked all
//! others at once, as when a fleet's guests boot, that would take N² TLS handshakes.

use std::collections::{BTreeSet, HashMap};

use qvol_core::{CatalogCopy, NodeId};

/// Besides the hosts that the request names.
const SAMPLE_SIZE: usize = 8;
/// A smaller cluster is asked as a whole, which places better.
const MIN_HOST_COUNT: usize = 3 * SAMPLE_SIZE;
/// A larger batch shares one survey of all hosts.
const MAX_VOLUME_COUNT: usize = 4;

/// Returns `named_hosts` and random others in as many racks as possible, or none if all hosts should be asked.
pub(crate) fn sample_hosts(
    catalog: &CatalogCopy,
    named_hosts: &[String],
    volume_count: usize,
) -> Vec<NodeId> {
    if catalog.hosts.len() < MIN_HOST_COUNT || !(1..=MAX_VOLUME_COUNT).contains(&volume_count) {
        return Vec::new();
    }
    let named = BTreeSet::from_iter(named_hosts.iter().map(|name| NodeId::from_name(name)));
    let mut others = Vec::from_iter(catalog.hosts.iter());
    others.retain(|(node, _)| !named.contains(node) && !catalog.policy.is_draining(**node));
    fastrand::shuffle(&mut others);
    let mut rack_counts = HashMap::<&str, usize>::new();
    let mut ranked = Vec::from_iter(others.into_iter().map(|(node, host)| {
        let count = rack_counts.entry(&host.rack).or_default();
        *count += 1;
        (*count, *node)
    }));
    ranked.sort_by_key(|(rank, _)| *rank);
    named.into_iter().chain(ranked.into_iter().take(SAMPLE_SIZE).map(|(_, node)| node)).collect()
}
