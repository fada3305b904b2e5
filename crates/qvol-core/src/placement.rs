//! Chooses hosts for replicas: for creates, replacements, drains and rebalancing.

use serde::{Deserialize, Serialize};

use crate::{DiskMode, DiskSpace, DiskStatus, HostStatus, NodeId};

/// For callers that choose at the same time from the same data, as a rebuild's controllers do. No
/// host then gets more than twice its share.
pub const INDEPENDENT_SAMPLE_COUNT: usize = 2;
/// For a caller that adds each of its choices to the loads before it makes the next.
pub const COORDINATED_SAMPLE_COUNT: usize = 16;
/// A host with this many replicas takes no new volume. See `docs/scale.md`.
pub const MAX_HOST_REPLICA_COUNT: usize = 10_000;

impl DiskSpace {
    /// Returns the free bytes that a new replica must leave: twice the reserve. A learner is about to
    /// take space that no guest has asked for, so it also leaves the reserve and 5% of the capacity.
    pub fn get_admission_floor_bytes(self, is_learner: bool) -> u64 {
        let guest_bytes = if is_learner { self.capacity_bytes / 20 } else { 0 };
        self.reserve_bytes.saturating_add(self.reserve_bytes.max(guest_bytes))
    }

    /// Returns the free bytes that a new replica may take.
    pub fn get_available_bytes(self, is_learner: bool) -> u64 {
        let floor_bytes = self.get_admission_floor_bytes(is_learner);
        if self.is_full { 0 } else { self.free_bytes.saturating_sub(floor_bytes) }
    }

    /// Returns the free bytes below which the copy to a new replica stops.
    pub fn get_copy_floor_bytes(self) -> u64 {
        self.reserve_bytes.saturating_add(self.reserve_bytes / 2).max(self.capacity_bytes / 20)
    }
}

/// Of one disk, or the sum over a host's disks that admit replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiskLoad {
    /// The free bytes that learners may take. A create prefers these too, but can do without.
    pub available_bytes: u64,
    /// The sum of the sizes of the volumes that have a replica there.
    pub provisioned_bytes: u64,
}

impl DiskLoad {
    pub fn new(space: DiskSpace, provisioned_bytes: u64) -> Self {
        Self { available_bytes: space.get_available_bytes(true), provisioned_bytes }
    }

    /// Returns the available bytes that a new replica of `size_bytes` can expect. Volumes are thin,
    /// so the replicas already there will claim a share in proportion to their sizes.
    pub fn compute_share_bytes(self, size_bytes: u64) -> u64 {
        let size = u128::from(size_bytes.max(1));
        (u128::from(self.available_bytes) * size / (u128::from(self.provisioned_bytes) + size))
            as u64
    }
}

impl std::iter::Sum for DiskLoad {
    fn sum<I: Iterator<Item = Self>>(loads: I) -> Self {
        loads.fold(Self::default(), |sum, load| Self {
            available_bytes: sum.available_bytes.saturating_add(load.available_bytes),
            provisioned_bytes: sum.provisioned_bytes.saturating_add(load.provisioned_bytes),
        })
    }
}

impl HostStatus {
    pub fn get_load(&self) -> DiskLoad {
        self.list_active_disks().map(|disk| DiskLoad::new(disk.space, disk.provisioned_bytes)).sum()
    }

    /// Returns the disks that admit a new replica if it fits.
    pub fn list_active_disks(&self) -> impl Iterator<Item = &DiskStatus> {
        let disks = self.list_running_slots().filter_map(|slot| self.disks.get(&slot));
        disks.filter(|disk| disk.info.mode == DiskMode::Active)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct PlacementCandidate<'a> {
    pub node: NodeId,
    /// Empty if the host has no rack label.
    pub rack: &'a str,
    pub load: DiskLoad,
}

/// Picks a host for one more replica of a volume of `size_bytes`, whose other replicas are in
/// `occupied_racks`. The caller leaves out the hosts of those replicas, and any others that it cannot use.
///
/// The rack decides first, so that losing one costs no volume its majority. Among equals it draws
/// `sample_count` hosts by available bytes, and takes the one that offers the replica the largest
/// share. Always taking the best host would send a whole rebuild to it.
pub fn choose_host(
    candidates: &[PlacementCandidate<'_>],
    occupied_racks: &[&str],
    size_bytes: u64,
    sample_count: usize,
    rng: &mut fastrand::Rng,
) -> Option<NodeId> {
    let samples =
        PlacementCandidate::draw_hosts(candidates, occupied_racks, rng)?.take(sample_count);
    samples.max_by_key(|it| it.load.compute_share_bytes(size_bytes)).map(|it| it.node)
}

impl<'a> PlacementCandidate<'a> {
    /// Draws without end, by available bytes, from the hosts that share a rack with the fewest replicas.
    pub fn draw_hosts(
        candidates: &'a [Self],
        occupied_racks: &[&str],
        rng: &mut fastrand::Rng,
    ) -> Option<impl Iterator<Item = &'a Self>> {
        let (mut cumulative, mut total_weight, mut fewest_neighbors) =
            (Vec::new(), 0u128, usize::MAX);
        for candidate in candidates {
            let is_neighbor = |rack: &&&str| !rack.is_empty() && **rack == candidate.rack;
            let neighbor_count = occupied_racks.iter().filter(is_neighbor).count();
            if neighbor_count < fewest_neighbors {
                cumulative.clear();
                (total_weight, fewest_neighbors) = (0, neighbor_count);
            }
            if neighbor_count == fewest_neighbors {
                total_weight += u128::from(candidate.load.available_bytes.max(1));
                cumulative.push((total_weight, candidate));
            }
        }
        (total_weight > 0).then_some(std::iter::repeat_with(move || {
            let point = rng.u128(..total_weight);
            cumulative[cumulative.partition_point(|(end, _)| *end <= point)].1
        }))
    }
}
