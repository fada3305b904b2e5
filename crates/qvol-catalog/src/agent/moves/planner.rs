//! Plans the moves of the whole cluster, as a pure function.
//!
//! Each move lowers the first of these that it changes, so the moves reach a fixed point: the pairs of
//! replicas that share a rack, the bytes above [`HIGH_FILL`], and the sum of each disk's bytes times its fill.
//! A move that brings an image can raise the last, once for each image and disk.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use qvol_core::{
    COORDINATED_SAMPLE_COUNT, DiskLoad, NodeId, PlacementCandidate, VolumeId, choose_host,
};
use serde::{Deserialize, Serialize};

use super::layout::{DiskId, FILL_PERCENT, Layout, ReplicaLayout};

/// Replicas leave a disk above this, even pinned ones.
pub(super) const HIGH_FILL: u64 = 80 * FILL_PERCENT;
/// What such a replica may raise its target to. The margin keeps it from moving again soon.
const MAX_RELIEF_FILL: u64 = 70 * FILL_PERCENT;
const MAX_TARGET_FILL: u64 = 90 * FILL_PERCENT;
/// A smaller difference between two disks is no imbalance.
const MAX_FILL_GAP: u64 = 10 * FILL_PERCENT;
/// A disk that is at most this much fuller than the emptiest one is as good a target.
const EMPTIEST_FILL_TOLERANCE: u64 = FILL_PERCENT;
/// Moving a replica that takes less of its disk frees no space to speak of.
const MIN_MOVED_FILL: u64 = FILL_PERCENT / 100;
/// How many disks a move chooses from, unless there are more racks.
const CANDIDATE_COUNT: usize = 8;
/// Bounds the search among the emptiest disks of one rack.
const MAX_SCANNED_DISK_COUNT: usize = 32;

/// In the order of precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MoveReason {
    SharedRack,
    HighFill,
    Imbalance,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlannedMove {
    pub volume: VolumeId,
    pub from: DiskId,
    pub to: DiskId,
    pub reason: MoveReason,
    pub bytes: u64,
}

/// Returns up to `max_count` moves off the disks for which `is_source` holds, and applies them to
/// `layout`. A volume can have several, which run in order.
pub fn plan_moves(
    layout: &mut Layout,
    is_source: impl Fn(DiskId) -> bool,
    max_count: usize,
    seed: u64,
) -> Vec<PlannedMove> {
    let mut planner = Planner::new(layout, max_count, seed);
    loop {
        let count = planner.moves.len();
        planner.separate_racks(&is_source);
        planner.level_disks(&is_source);
        // A move can make room for one that was impossible before.
        if planner.moves.len() == count || planner.is_full() {
            return planner.moves;
        }
    }
}

struct Planner<'a> {
    layout: &'a mut Layout,
    /// Each rack's disks, by fill. Hosts without a label are under the empty one.
    disks_by_rack: BTreeMap<String, BTreeSet<(u64, DiskId)>>,
    /// The movable volumes of each disk, largest first, which needs the fewest moves.
    volumes_by_disk: BTreeMap<DiskId, BTreeSet<(Reverse<u64>, VolumeId)>>,
    moves: Vec<PlannedMove>,
    max_count: usize,
    rng: fastrand::Rng,
}

impl Layout {
    fn get_rack(&self, node: NodeId) -> &str {
        self.racks.get(&node).map_or("", String::as_str)
    }
}

fn count_neighbors(racks: &[&str], rack: &str) -> usize {
    racks.iter().filter(|other| !rack.is_empty() && **other == rack).count()
}

impl<'a> Planner<'a> {
    fn new(layout: &'a mut Layout, max_count: usize, seed: u64) -> Self {
        let mut disks_by_rack = BTreeMap::<_, BTreeSet<_>>::new();
        for (id, disk) in &layout.disks {
            let rack = layout.get_rack(id.0).to_owned();
            disks_by_rack.entry(rack).or_default().insert((disk.get_fill(), *id));
        }
        let mut volumes_by_disk = BTreeMap::<_, BTreeSet<_>>::new();
        for (id, volume) in layout.volumes.iter().filter(|(_, volume)| volume.is_movable) {
            for replica in &volume.replicas {
                let key = (Reverse(volume.used_bytes), *id);
                volumes_by_disk.entry(replica.disk).or_default().insert(key);
            }
        }
        let rng = fastrand::Rng::with_seed(seed);
        Self { layout, disks_by_rack, volumes_by_disk, moves: Vec::new(), max_count, rng }
    }

    fn is_full(&self) -> bool {
        self.moves.len() >= self.max_count
    }

    fn separate_racks(&mut self, is_source: &impl Fn(DiskId) -> bool) {
        for id in Vec::from_iter(self.layout.volumes.keys().copied()) {
            let (layout, volume) = (&*self.layout, &self.layout.volumes[&id]);
            let racks = Vec::from_iter(volume.replicas.iter().map(|it| layout.get_rack(it.disk.0)));
            let sources = volume.replicas.iter().filter(|it| {
                !it.is_pinned
                    && is_source(it.disk)
                    && count_neighbors(&racks, layout.get_rack(it.disk.0)) > 1
            });
            let source = sources
                .filter_map(|it| {
                    Some((!it.is_local, layout.disks.get(&it.disk)?.get_fill(), it.disk))
                })
                .max();
            if let Some((.., from)) = source.filter(|_| volume.is_movable && !self.is_full()) {
                self.try_move(id, from, MoveReason::SharedRack, u64::MAX);
            }
        }
    }

    /// Always relieves the fullest disk, so those above [`HIGH_FILL`] come first.
    fn level_disks(&mut self, is_source: &impl Fn(DiskId) -> bool) {
        let disks = self.disks_by_rack.values().flatten().copied();
        let mut sources = BTreeSet::from_iter(disks.filter(|(_, id)| is_source(*id)));
        while let Some((_, from)) = sources.pop_last().filter(|_| !self.is_full()) {
            let fill = self.layout.disks[&from].get_fill();
            let emptiest = self.disks_by_rack.values().filter_map(|it| Some(it.first()?.0)).min();
            let Some(emptiest) = emptiest.filter(|it| fill > it + MAX_FILL_GAP) else { continue };
            let reason =
                if fill > HIGH_FILL { MoveReason::HighFill } else { MoveReason::Imbalance };
            // A volume that fits on the emptiest disk goes first. A fuller target may need a move itself.
            let max_fill = fill - MAX_FILL_GAP - 1;
            let max_fills = [max_fill.min(emptiest + EMPTIEST_FILL_TOLERANCE), max_fill];
            let has_moved = self.list_leaving_volumes(from, reason).iter().any(|ids| {
                max_fills.iter().any(|max_fill| {
                    ids.iter().any(|id| self.try_move(*id, from, reason, *max_fill))
                })
            });
            if has_moved {
                sources.insert((self.layout.disks[&from].get_fill(), from));
            }
        }
    }

    /// Returns the volumes whose replica may leave `from` for `reason`, in groups of falling preference.
    fn list_leaving_volumes(&self, from: DiskId, reason: MoveReason) -> Vec<Vec<VolumeId>> {
        let disk = &self.layout.disks[&from];
        let volumes = self.volumes_by_disk.get(&from).into_iter().flatten();
        let large = volumes.take_while(|(bytes, _)| disk.compute_fill(bytes.0) >= MIN_MOVED_FILL);
        let mut ranked = Vec::from_iter(large.filter_map(|(_, id)| {
            let replica = self.layout.volumes[id].replicas.iter().find(|it| it.disk == from)?;
            let rank = (replica.is_pinned, replica.is_local);
            (reason == MoveReason::HighFill || rank == (false, false)).then_some((rank, *id))
        }));
        ranked.sort_by_key(|(rank, _)| *rank);
        let groups = ranked.chunk_by(|left, right| left.0 == right.0);
        groups.map(|group| group.iter().map(|(_, id)| *id).collect()).collect()
    }

    /// `max_fill` limits the target's fill before the move.
    fn try_move(
        &mut self,
        volume: VolumeId,
        from: DiskId,
        reason: MoveReason,
        max_fill: u64,
    ) -> bool {
        let Some(to) = self.choose_target(volume, from, reason, max_fill) else { return false };
        let bytes = self.layout.volumes[&volume].used_bytes;
        self.apply_move(PlannedMove { volume, from, to, reason, bytes });
        true
    }

    fn choose_target(
        &mut self,
        id: VolumeId,
        from: DiskId,
        reason: MoveReason,
        max_fill: u64,
    ) -> Option<DiskId> {
        let layout = &*self.layout;
        let (volume, source) = (&layout.volumes[&id], &layout.disks[&from]);
        let staying =
            Vec::from_iter(volume.replicas.iter().map(|it| it.disk.0).filter(|it| *it != from.0));
        let racks = Vec::from_iter(staying.iter().map(|node| layout.get_rack(*node)));
        let neighbor_count = count_neighbors(&racks, layout.get_rack(from.0));
        let remaining_fill =
            source.compute_fill(source.used_bytes.saturating_sub(volume.used_bytes));
        // Without a tolerance, a move that leaves two disks equal would depend on their last bytes.
        let level_fill = remaining_fill.max(HIGH_FILL.min(remaining_fill + MAX_FILL_GAP / 2));
        let (max_neighbor_count, max_final_fill) = match reason {
            MoveReason::SharedRack => (neighbor_count.checked_sub(1)?, MAX_TARGET_FILL),
            MoveReason::HighFill => (neighbor_count, level_fill.max(MAX_RELIEF_FILL)),
            MoveReason::Imbalance => (neighbor_count, level_fill),
        };
        let is_empty_enough = |(fill, _): &&(u64, DiskId)| *fill <= max_fill;
        let is_admissible = |to: &DiskId| {
            let disk = &layout.disks[to];
            let used_bytes = disk.used_bytes.saturating_add(disk.count_added_bytes(volume));
            !staying.contains(&to.0)
                && (reason == MoveReason::HighFill || !disk.is_recovering)
                && used_bytes <= disk.max_used_bytes
                && disk.compute_fill(used_bytes) <= max_final_fill.min(MAX_TARGET_FILL)
        };
        let count_per_rack = CANDIDATE_COUNT.div_ceil(self.disks_by_rack.len().max(1));
        let allowed = (self.disks_by_rack.iter())
            .filter(|(rack, _)| count_neighbors(&racks, rack) <= max_neighbor_count);
        let mut targets = Vec::from_iter(allowed.flat_map(|(rack, disks)| {
            let emptiest = disks.iter().take(MAX_SCANNED_DISK_COUNT).take_while(is_empty_enough);
            let admissible = emptiest.map(|(_, to)| *to).filter(is_admissible);
            admissible.take(count_per_rack).map(move |to| (rack, to))
        }));
        // A disk that holds the image needs no copy of it.
        let get_cost = |(rack, to): &(&String, DiskId)| {
            (count_neighbors(&racks, rack), layout.disks[to].count_added_bytes(volume))
        };
        let min_cost = targets.iter().map(get_cost).min()?;
        targets.retain(|target| get_cost(target) == min_cost);
        let candidates = Vec::from_iter(targets.iter().map(|(rack, to)| {
            let disk = &layout.disks[to];
            let available_bytes = disk.max_used_bytes - disk.used_bytes;
            let load = DiskLoad { available_bytes, provisioned_bytes: disk.provisioned_bytes };
            PlacementCandidate { node: to.0, rack, load }
        }));
        let (size_bytes, rng) = (volume.size_bytes, &mut self.rng);
        let node = choose_host(&candidates, &racks, size_bytes, COORDINATED_SAMPLE_COUNT, rng)?;
        targets.into_iter().map(|(_, to)| to).find(|to| to.0 == node)
    }

    fn apply_move(&mut self, planned: PlannedMove) {
        let PlannedMove { volume: id, from, to, bytes, .. } = planned;
        let Some(volume) = self.layout.volumes.get_mut(&id) else { return };
        volume.replicas.retain(|replica| replica.disk != from);
        volume.replicas.push(ReplicaLayout { disk: to, is_pinned: false, is_local: false });
        let size_bytes = volume.size_bytes;
        let added_bytes = self.layout.disks.get_mut(&to).map_or(bytes, |disk| {
            let added_bytes = disk.count_added_bytes(volume);
            disk.images.extend(volume.image.map(|(id, _)| id));
            added_bytes
        });
        self.volumes_by_disk.entry(from).or_default().remove(&(Reverse(bytes), id));
        self.volumes_by_disk.entry(to).or_default().insert((Reverse(bytes), id));
        self.update_disk(from, bytes, size_bytes, u64::saturating_sub);
        self.update_disk(to, added_bytes, size_bytes, u64::saturating_add);
        self.moves.push(planned);
    }

    fn update_disk(&mut self, id: DiskId, bytes: u64, size_bytes: u64, apply: fn(u64, u64) -> u64) {
        let sorted = self.disks_by_rack.get_mut(self.layout.get_rack(id.0));
        let Some((sorted, disk)) = sorted.zip(self.layout.disks.get_mut(&id)) else { return };
        sorted.remove(&(disk.get_fill(), id));
        disk.used_bytes = apply(disk.used_bytes, bytes);
        disk.provisioned_bytes = apply(disk.provisioned_bytes, size_bytes);
        sorted.insert((disk.get_fill(), id));
    }
}
