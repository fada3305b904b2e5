//! The stamps that a host has seen of its peers' disks.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::cohorts::MAX_COHORT_COUNT;
use crate::{CohortId, DiskHeartbeat, Incarnation, NodeId, Slot, Stamp, WalPosition};

/// For each cohort: its latest stamp, and those of earlier boots that its disk has yet to check.
const MAX_BOOT_COUNT: usize = 4;
/// For each node. It keeps the node's record within its size limit, whatever the node sends.
const MAX_STAMP_COUNT: usize = 448;

/// A stamp, with the slot of the disk that reported it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "FlatStamp", into = "FlatStamp")]
pub struct WitnessedStamp {
    pub slot: Slot,
    pub stamp: Stamp,
}

/// Also decodes the positions that version 0.2.0 stored, when a host had one disk.
#[derive(Serialize, Deserialize)]
struct FlatStamp {
    #[serde(default)]
    slot: Slot,
    #[serde(alias = "disk")]
    cohort: CohortId,
    boot_number: u64,
    incarnation: Incarnation,
    position: WalPosition,
}

impl From<FlatStamp> for WitnessedStamp {
    fn from(FlatStamp { slot, cohort, boot_number, incarnation, position }: FlatStamp) -> Self {
        Self { slot, stamp: Stamp { cohort, boot_number, incarnation, position } }
    }
}

impl From<WitnessedStamp> for FlatStamp {
    fn from(WitnessedStamp { slot, stamp }: WitnessedStamp) -> Self {
        let Stamp { cohort, boot_number, incarnation, position } = stamp;
        Self { slot, cohort, boot_number, incarnation, position }
    }
}

impl WitnessedStamp {
    fn is_same_boot(&self, stamp: &Stamp) -> bool {
        (self.stamp.cohort, self.stamp.boot_number, self.stamp.incarnation)
            == (stamp.cohort, stamp.boot_number, stamp.incarnation)
    }
}

/// A gateway collects the stamps, and each shard of its host stores a copy.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Witnesses {
    stamps: BTreeMap<NodeId, Vec<WitnessedStamp>>,
    /// The superseded stamps that each peer has checked last. A config from before that check may
    /// still arrive.
    checked: BTreeMap<NodeId, Vec<WitnessedStamp>>,
    changed: BTreeSet<NodeId>,
}

impl Witnesses {
    pub fn restore(&mut self, node: NodeId, stamps: Vec<WitnessedStamp>) {
        self.stamps.insert(node, stamps);
    }

    pub fn get(&self, node: NodeId) -> &[WitnessedStamp] {
        self.stamps.get(&node).map_or(&[], Vec::as_slice)
    }

    /// As [`Self::get`], with the stamps that `node` has checked since this process started.
    pub fn list_all(&self, node: NodeId) -> impl Iterator<Item = Stamp> {
        let checked = self.checked.get(&node).into_iter().flatten();
        self.get(node).iter().chain(checked).map(|it| it.stamp)
    }

    /// Whether a later boot than that of `stamp` has voted in its cohort.
    pub fn has_later_boot(&self, node: NodeId, stamp: &Stamp) -> bool {
        self.get(node).iter().any(|it| is_superseded_by(stamp, &it.stamp))
    }

    /// Whether a stamp of an earlier boot is not among those of `disk`. It may have arrived after the
    /// disk's check, as a forwarded one can.
    pub fn has_unlisted_stamp(&self, node: NodeId, disk: &DiskHeartbeat) -> bool {
        let is_unlisted = |old: &WitnessedStamp| {
            let listed = disk.stamps.iter().find(|it| it.cohort == old.stamp.cohort);
            listed.is_some_and(|it| !old.is_same_boot(it) || it.position < old.stamp.position)
                && !disk.lost_cohorts.contains(&old.stamp.cohort)
        };
        self.get(node).iter().any(|it| it.stamp.incarnation != disk.incarnation && is_unlisted(it))
    }

    /// Keeps the highest position of each boot. Every acknowledgement calls this.
    pub fn record_stamp(&mut self, node: NodeId, new: WitnessedStamp) {
        let stamps = self.stamps.entry(node).or_default();
        match stamps.iter_mut().find(|old| old.is_same_boot(&new.stamp)) {
            Some(old) if old.stamp.position >= new.stamp.position => return,
            Some(old) => *old = new,
            None => {
                stamps.push(new);
                let cohort = stamps.iter().filter(|it| it.stamp.cohort == new.stamp.cohort);
                let mut cohort = Vec::from_iter(cohort.copied());
                cohort.sort_by_key(|it| it.stamp.get_order());
                // The oldest has waited longest for its check, so the one before the latest goes.
                let excess = cohort.get(MAX_BOOT_COUNT).map(|_| cohort[MAX_BOOT_COUNT - 1]);
                stamps.retain(|it| Some(*it) != excess);
                if stamps.len() > MAX_STAMP_COUNT {
                    stamps.remove(0);
                }
            }
        }
        self.changed.insert(node);
    }

    /// Records the stamps of a heartbeat, which names each cohort that has replicas on `disk`.
    ///
    /// A checked stamp is dropped only for a later one that the disk holds. Every other fork of the
    /// disk lacks that one, or the vote that the check has cast.
    pub fn record_heartbeat(&mut self, node: NodeId, disk: &DiskHeartbeat) {
        let (slot, latest) = (disk.slot, &disk.stamps);
        for &stamp in latest {
            self.record_stamp(node, WitnessedStamp { slot, stamp });
        }
        let Some(stamps) = self.stamps.get_mut(&node) else { return };
        let old_count = stamps.len();
        if disk.is_checked {
            let is_superseded = |old: &mut WitnessedStamp| {
                !disk.lost_cohorts.contains(&old.stamp.cohort)
                    && latest.iter().any(|it| is_superseded_by(&old.stamp, it))
            };
            let checked = Vec::from_iter(stamps.extract_if(.., is_superseded));
            if !checked.is_empty() {
                record_checked(self.checked.entry(node).or_default(), checked);
            }
        }
        if stamps.len() > MAX_COHORT_COUNT {
            evict_cohorts(stamps, slot, latest);
        }
        if stamps.len() != old_count {
            self.changed.insert(node);
        }
    }

    /// Replaces all stamps of `node`. Those that go count as checked.
    pub fn replace(&mut self, node: NodeId, stamps: Vec<WitnessedStamp>) {
        if self.get(node) != stamps {
            let is_dropped =
                |old: &WitnessedStamp| !stamps.iter().any(|new| new.is_same_boot(&old.stamp));
            let dropped = Vec::from_iter(self.get(node).iter().copied().filter(is_dropped));
            if !dropped.is_empty() {
                record_checked(self.checked.entry(node).or_default(), dropped);
            }
            self.stamps.insert(node, stamps);
            self.changed.insert(node);
        }
    }

    pub fn list_by_node(&self) -> Vec<(NodeId, Vec<WitnessedStamp>)> {
        self.stamps.clone().into_iter().collect()
    }

    /// Returns the stamps of the nodes that have changed since the last call.
    pub fn take_changes(&mut self) -> Vec<(NodeId, Vec<WitnessedStamp>)> {
        let nodes = std::mem::take(&mut self.changed).into_iter();
        nodes.map(|node| (node, self.get(node).to_vec())).collect()
    }
}

fn is_superseded_by(old: &Stamp, new: &Stamp) -> bool {
    old.cohort == new.cohort && old.boot_number < new.boot_number
}

fn record_checked(checked: &mut Vec<WitnessedStamp>, latest: Vec<WitnessedStamp>) {
    checked.retain(|old| latest.iter().all(|new| new.stamp.cohort != old.stamp.cohort));
    checked.extend(latest);
    checked.drain(..checked.len().saturating_sub(MAX_STAMP_COUNT));
}

/// Keeps `MAX_COHORT_COUNT` cohorts of the disk in `slot`: all of `listed`, then the latest voters.
fn evict_cohorts(stamps: &mut Vec<WitnessedStamp>, slot: Slot, listed: &[Stamp]) {
    let mut cohorts = BTreeMap::new();
    for WitnessedStamp { stamp, .. } in stamps.iter().filter(|it| it.slot == slot) {
        let order = cohorts.entry(stamp.cohort).or_insert(stamp.get_order());
        *order = stamp.get_order().max(*order);
    }
    let excess_count = cohorts.len().saturating_sub(MAX_COHORT_COUNT);
    cohorts.retain(|cohort, _| listed.iter().all(|stamp| stamp.cohort != *cohort));
    let mut evicted = Vec::from_iter(cohorts);
    evicted.sort_by_key(|(_, order)| *order);
    evicted.truncate(excess_count);
    stamps.retain(|it| evicted.iter().all(|(cohort, _)| *cohort != it.stamp.cohort));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MAX_COUNTER;

    const NODE: NodeId = NodeId(1);

    fn build_stamp(cohort: u64, boot_number: u64) -> Stamp {
        Stamp { cohort: CohortId(cohort), boot_number, ..Stamp::default() }
    }

    #[test]
    fn hundreds_of_starts_on_eight_disks_evict_no_cohort_that_has_replicas() {
        let mut witnesses = Witnesses::default();
        for boot_number in 1..500 {
            for slot in 0..8 {
                // One cohort is idle, three vote in each boot, and one is new. No report is checked.
                let first_cohort = u64::from(slot) << 32;
                let mut stamps = vec![build_stamp(first_cohort, 1)];
                for index in [1, 2, 3, 3 + boot_number] {
                    stamps.push(build_stamp(first_cohort + index, boot_number));
                }
                let disk = DiskHeartbeat {
                    slot: Slot(slot),
                    incarnation: Incarnation::default(),
                    stamps: stamps.clone(),
                    lost_cohorts: Vec::new(),
                    is_checked: false,
                };
                witnesses.record_heartbeat(NODE, &disk);
                let kept = Vec::from_iter(witnesses.list_all(NODE));
                assert!(stamps.iter().all(|stamp| kept.contains(stamp)));
                assert!(kept.contains(&build_stamp(first_cohort + 1, 1)));
                assert!(kept.contains(&build_stamp(0, 1)));
            }
        }
        assert_eq!(witnesses.get(NODE).len(), 8 * (MAX_COHORT_COUNT + 3 * (MAX_BOOT_COUNT - 1)));
    }

    #[test]
    fn the_largest_record_is_under_64_kib() {
        let mut witnesses = Witnesses::default();
        for cohort in 0..1000 {
            let stamp = Stamp { position: u64::MAX, ..build_stamp(cohort, MAX_COUNTER) };
            witnesses.record_stamp(NODE, WitnessedStamp { slot: Slot(255), stamp });
        }
        assert!(serde_json::to_vec(witnesses.get(NODE)).unwrap().len() < 64 << 10);
    }

    #[test]
    fn a_record_of_version_0_2_0_holds_the_stamps_of_the_first_slot() {
        let record = r#"[{"disk":"0000000000000007","boot_number":3,"incarnation":"0000000000000000","position":0}]"#;
        let stamps: Vec<WitnessedStamp> = serde_json::from_str(record).unwrap();
        assert_eq!(stamps, [WitnessedStamp { slot: Slot(0), stamp: build_stamp(7, 3) }]);
    }
}
