//! Spreads one node's series of placements. A small replica hardly changes a host's load, so by load
//! alone the emptiest hosts would get a whole burst of clones.

use std::collections::BTreeMap;

use qvol_core::{COORDINATED_SAMPLE_COUNT, INDEPENDENT_SAMPLE_COUNT, NodeId, PlacementCandidate};

/// Of any run of one node's small replicas, a host gets at most this multiple of its share of the
/// available bytes, plus [`MAX_EXCESS_REPLICA_COUNT`]. See `journal/placement.md`.
const MAX_SHARE_FACTOR: f64 = 1.75;
const MAX_EXCESS_REPLICA_COUNT: f64 = 2.0;
/// A replica of this part of the mean host's available and provisioned bytes is placed by load alone.
const MIN_LARGE_FRACTION: f64 = 1.0 / 32.0;

#[derive(Debug, Default)]
pub(super) struct HostChooser {
    choice_count: usize,
    /// A leaky bucket for each host: its replicas above its allowed rate, and `choice_count` at that time.
    excesses: BTreeMap<NodeId, (f64, usize)>,
}

impl HostChooser {
    /// As [`qvol_core::choose_host`], but prefers the hosts that are within [`MAX_SHARE_FACTOR`]. `host_count`
    /// is that of the cluster.
    pub fn choose_host(
        &mut self,
        candidates: &[PlacementCandidate<'_>],
        occupied_racks: &[&str],
        size_bytes: u64,
        host_count: usize,
        rng: &mut fastrand::Rng,
    ) -> Option<NodeId> {
        let get_weight = |it: &PlacementCandidate<'_>| it.load.available_bytes.max(1) as f64;
        let count = candidates.len() as f64;
        let mean_weight = candidates.iter().map(get_weight).sum::<f64>() / count;
        let total_weight = mean_weight * (count + occupied_racks.len() as f64);
        let mean_provisioned =
            candidates.iter().map(|it| it.load.provisioned_bytes as f64).sum::<f64>() / count;
        let is_large = size_bytes as f64 >= MIN_LARGE_FRACTION * mean_weight.max(mean_provisioned);
        // The buckets take effect only after about one choice for each host. Until then, the same
        // burst may be coming from every other node too.
        let is_coordinated = host_count <= COORDINATED_SAMPLE_COUNT + self.choice_count;
        let sample_count = match is_large || is_coordinated {
            true => COORDINATED_SAMPLE_COUNT,
            false => INDEPENDENT_SAMPLE_COUNT,
        };
        let samples = PlacementCandidate::draw_hosts(candidates, occupied_racks, rng)?
            .take(sample_count)
            .map(|host| {
                let (excess, count) = self.excesses.get(&host.node).copied().unwrap_or_default();
                let rate = MAX_SHARE_FACTOR * get_weight(host) / total_weight;
                (host, (excess - rate * (self.choice_count - count) as f64).max(0.0) + 1.0)
            });
        let (host, excess) = samples.max_by_key(|(host, excess)| {
            (
                is_large || *excess <= MAX_EXCESS_REPLICA_COUNT,
                host.load.compute_share_bytes(size_bytes),
            )
        })?;
        // A host of a small rack has no alternative, and must not accumulate a debt.
        self.excesses.insert(host.node, (excess.min(MAX_EXCESS_REPLICA_COUNT), self.choice_count));
        self.choice_count += 1;
        Some(host.node)
    }
}

#[cfg(test)]
mod tests {
    use qvol_core::DiskLoad;

    use super::*;

    const GIB: u64 = 1 << 30;

    /// Equal hosts without racks, of which each has `get_provisioned_bytes` of its index.
    fn build_hosts(
        count: u64,
        get_provisioned_bytes: impl Fn(u64) -> u64,
    ) -> Vec<PlacementCandidate<'static>> {
        Vec::from_iter((0..count).map(|index| PlacementCandidate {
            node: NodeId(index),
            rack: "",
            load: DiskLoad {
                available_bytes: 10 * GIB,
                provisioned_bytes: get_provisioned_bytes(index),
            },
        }))
    }

    /// Places a volume for each of `sizes`, and returns the number of their replicas on each host.
    fn place_volumes(
        chooser: &mut HostChooser,
        hosts: &mut [PlacementCandidate<'_>],
        sizes: impl IntoIterator<Item = u64>,
        rng: &mut fastrand::Rng,
    ) -> Vec<u64> {
        let mut counts = vec![0; hosts.len()];
        for size_bytes in sizes {
            let mut candidates = hosts.to_vec();
            for index in 0..3 {
                let racks = &[""; 2][..index];
                let node = chooser.choose_host(&candidates, racks, size_bytes, hosts.len(), rng);
                candidates.retain(|it| Some(it.node) != node);
                hosts[node.unwrap().0 as usize].load.provisioned_bytes += size_bytes;
                counts[node.unwrap().0 as usize] += 1;
            }
        }
        counts
    }

    fn get_provisioning_gap(hosts: &[PlacementCandidate<'_>]) -> u64 {
        let provisioned = || hosts.iter().map(|it| it.load.provisioned_bytes);
        provisioned().max().unwrap() - provisioned().min().unwrap()
    }

    #[test]
    fn creates_of_mixed_sizes_are_provisioned_evenly() {
        for seed in 0..100 {
            let (mut hosts, mut rng) = (build_hosts(6, |_| 0), fastrand::Rng::with_seed(seed));
            let sizes = (0..24).map(|index| if index % 4 == 0 { 4 * GIB } else { GIB / 10 });
            place_volumes(&mut HostChooser::default(), &mut hosts, sizes, &mut rng);
            assert!(get_provisioning_gap(&hosts) <= 8 * GIB, "seed {seed}");
        }
    }

    #[test]
    fn burst_of_small_volumes_gives_no_host_over_twice_its_share() {
        let (mut hosts, mut rng) = (build_hosts(200, |_| 0), fastrand::Rng::with_seed(0));
        let mut chooser = HostChooser::default();
        place_volumes(&mut chooser, &mut hosts, [200 * GIB; 3000], &mut rng);
        assert!(get_provisioning_gap(&hosts) <= 400 * GIB);
        hosts[0].load.provisioned_bytes /= 2;
        let counts = place_volumes(&mut chooser, &mut hosts, [GIB; 800], &mut rng);
        assert!(counts[0] > 12 && counts.iter().all(|count| *count <= 2 * 12), "{counts:?}");
    }

    #[test]
    fn large_volumes_go_to_the_emptiest_host_until_it_has_caught_up() {
        let mut hosts = build_hosts(40, |index| index.min(1) * 10 * GIB);
        let rng = &mut fastrand::Rng::with_seed(0);
        assert!(place_volumes(&mut HostChooser::default(), &mut hosts, [GIB; 20], rng)[0] >= 9);
    }

    #[test]
    fn one_create_on_each_node_gives_the_emptiest_host_twice_its_share() {
        let (hosts, mut rng) =
            (build_hosts(100, |index| index * 10 * GIB), fastrand::Rng::with_seed(0));
        let place_volume =
            |_| place_volumes(&mut HostChooser::default(), &mut hosts.clone(), [GIB], &mut rng)[0];
        let count: u64 = (0..5000).map(place_volume).sum();
        assert!((250..350).contains(&count), "{count} replicas, and an even share is 150");
    }
}
