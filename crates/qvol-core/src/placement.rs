//! Chooses hosts for replicas.

use crate::NodeId;

#[derive(Clone, Copy, Debug)]
pub struct PlacementCandidate<'a> {
    pub node: NodeId,
    /// Empty if the host has no rack label.
    pub rack: &'a str,
    /// The relative chance of being chosen, normally the free space.
    pub weight: u64,
}

/// Picks a host for one more replica of a volume whose other replicas are in `occupied_racks`.
///
/// The rack decides first, so that losing one costs no volume its majority. Among equals the choice
/// is random by weight: always taking the emptiest host would send a whole rebuild to it.
pub fn choose_host(
    candidates: &[PlacementCandidate<'_>],
    occupied_racks: &[&str],
    rng: &mut fastrand::Rng,
) -> Option<NodeId> {
    let count_neighbors = |candidate: &PlacementCandidate<'_>| {
        occupied_racks.iter().filter(|rack| !rack.is_empty() && **rack == candidate.rack).count()
    };
    let fewest_neighbors = candidates.iter().map(count_neighbors).min()?;
    let mut total_weight = 0u128;
    let mut choice = None;
    for candidate in candidates.iter().filter(|host| count_neighbors(host) == fewest_neighbors) {
        let weight = u128::from(candidate.weight.max(1));
        total_weight += weight;
        if rng.u128(..total_weight) < weight {
            choice = Some(candidate.node);
        }
    }
    choice
}
