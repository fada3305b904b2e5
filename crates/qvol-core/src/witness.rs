//! Detects a disk that was restored, rolled back or copied: its peers remember a position in its
//! history that the disk itself lacks.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{DiskId, Incarnation, NodeId, Slot, WalPosition, protocol::rollbacks::push_bounded};

/// A durable state that a node has told others about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiskPosition {
    pub disk: DiskId,
    /// Grows with each start on this disk.
    pub boot_number: u64,
    pub incarnation: Incarnation,
    pub position: WalPosition,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Boot {
    number: u64,
    incarnation: Incarnation,
    recovered: WalPosition,
}

/// The states that a disk has lost if it was rolled back before its latest start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DiskRestart {
    pub slot: Slot,
    disk: DiskId,
    boot_number: u64,
    /// The boot before the latest, and the position that the latest recovered.
    recovered: (u64, WalPosition),
}

impl DiskRestart {
    pub(crate) fn is_contradicted_by(&self, witnessed: &DiskPosition) -> bool {
        witnessed.disk == self.disk
            && witnessed.boot_number != self.boot_number
            && (witnessed.boot_number, witnessed.position) > self.recovered
    }
}

/// The recent starts on one disk, each with the position that it recovered.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiskHistory {
    disk: DiskId,
    /// A position of an earlier boot contradicts nothing.
    first_boot_number: u64,
    boots: Vec<Boot>,
    /// Further ids of this disk, one for each start that took it for a copy, oldest first.
    #[serde(default)]
    aliases: Vec<DiskId>,
    /// Positions carry the last alias, so that they do not contradict the original's history.
    #[serde(default)]
    is_aliased: bool,
}

impl DiskHistory {
    /// A witness that was away for more starts than this can no longer be checked.
    const MAX_BOOT_COUNT: usize = 64;
    const MAX_ALIAS_COUNT: usize = 8;

    pub(crate) fn new(disk: DiskId) -> Self {
        Self { disk, ..Self::default() }
    }

    pub(crate) fn get_disk(&self) -> DiskId {
        self.disk
    }

    /// Returns the id that this disk's positions carry.
    pub(crate) fn get_published_disk(&self) -> DiskId {
        self.aliases.last().copied().filter(|_| self.is_aliased).unwrap_or(self.disk)
    }

    pub(crate) fn has_id(&self, disk: DiskId) -> bool {
        disk == self.disk || self.aliases.contains(&disk)
    }

    /// No replica of this disk may be intact, since the original's replicas can vote again.
    pub(crate) fn start_alias(&mut self, alias: DiskId) {
        push_bounded(&mut self.aliases, alias, Self::MAX_ALIAS_COUNT);
        self.is_aliased = true;
    }

    /// Lets the next position disqualify the original and every other copy of it. Returns whether
    /// that is a change.
    pub(crate) fn end_alias(&mut self) -> bool {
        std::mem::take(&mut self.is_aliased)
    }

    pub(crate) fn get_boot_number(&self) -> u64 {
        self.boots.last().map_or(0, |boot| boot.number)
    }

    /// Adds a boot whose number is at least `min_number`, and above every earlier one.
    pub(crate) fn record_boot(
        &mut self,
        min_number: u64,
        incarnation: Incarnation,
        recovered: WalPosition,
    ) {
        let number = min_number.max(self.get_boot_number() + 1);
        self.boots.push(Boot { number, incarnation, recovered });
        if self.boots.len() > Self::MAX_BOOT_COUNT {
            self.first_boot_number = self.boots.remove(0).number + 1;
        }
    }

    /// Returns `position` in the latest boot.
    pub(crate) fn get_position(&self, position: WalPosition) -> Option<DiskPosition> {
        let Boot { number, incarnation, .. } = *self.boots.last()?;
        Some(DiskPosition {
            disk: self.get_published_disk(),
            boot_number: number,
            incarnation,
            position,
        })
    }

    /// Returns `None` at the first start.
    pub(crate) fn get_restart(&self, slot: Slot) -> Option<DiskRestart> {
        let [previous, latest] = self.boots.last_chunk()?;
        let recovered = (previous.number, latest.recovered);
        Some(DiskRestart {
            slot,
            disk: self.get_published_disk(),
            boot_number: latest.number,
            recovered,
        })
    }

    /// Returns the history of a replica that the boot `boot_number` created. Boot numbers grow along
    /// a lost history too, so a lost state with a lower number never included that replica.
    pub(crate) fn get_suffix(&self, boot_number: u64) -> Self {
        let boots = self.boots.iter().filter(|boot| boot.number >= boot_number).copied().collect();
        let first_boot_number = self.first_boot_number.max(boot_number);
        Self { first_boot_number, boots, aliases: self.aliases.clone(), ..*self }
    }

    /// Returns the last `boot_count` boots, unless there is only one, which no rollback precedes.
    pub(crate) fn get_restarts(&self, boot_count: usize) -> Option<Self> {
        let first_index = self.boots.len().saturating_sub(boot_count);
        let first_number = if first_index == 0 { 0 } else { self.boots[first_index].number };
        (self.boots.len() > 1).then(|| self.get_suffix(first_number))
    }

    /// Whether this disk once reached `witnessed`, and has lost it.
    pub(crate) fn is_contradicted_by(&self, witnessed: &DiskPosition) -> bool {
        if !self.has_id(witnessed.disk) || witnessed.boot_number < self.first_boot_number {
            return false;
        }
        let mut boots = self.boots.iter().skip_while(|boot| boot.number != witnessed.boot_number);
        boots.next().is_none_or(|boot| boot.incarnation != witnessed.incarnation)
            || boots.next().is_some_and(|next| next.recovered < witnessed.position)
    }
}

/// The positions that peers have reported, one per boot, until the peer has checked them.
///
/// A gateway collects them, and each shard of its host stores a copy.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Witnesses {
    positions: BTreeMap<NodeId, Vec<DiskPosition>>,
    /// The positions that each peer has checked last. A config from before that check may still arrive.
    checked: BTreeMap<NodeId, Vec<DiskPosition>>,
    changed: BTreeSet<NodeId>,
}

impl Witnesses {
    /// For each disk.
    const MAX_INCARNATION_COUNT: usize = 8;
    /// For each node. It keeps the node's record within its size limit.
    const MAX_POSITION_COUNT: usize = 256;

    pub fn restore(&mut self, node: NodeId, positions: Vec<DiskPosition>) {
        self.positions.insert(node, positions);
    }

    pub fn get(&self, node: NodeId) -> &[DiskPosition] {
        self.positions.get(&node).map_or(&[], Vec::as_slice)
    }

    /// As [`Self::get`], with the positions that `node` has checked since this process started.
    pub fn list_all(&self, node: NodeId) -> impl Iterator<Item = DiskPosition> {
        self.get(node).iter().chain(self.checked.get(&node).into_iter().flatten()).copied()
    }

    /// Records `latest`. `is_checked` says that its incarnation has checked this node's report.
    pub fn record(&mut self, node: NodeId, latest: DiskPosition, is_checked: bool) {
        let positions = self.positions.entry(node).or_default();
        let old_count = positions.len();
        if is_checked {
            let is_earlier = |old: &mut DiskPosition| {
                old.disk == latest.disk && old.boot_number < latest.boot_number
            };
            let checked = Vec::from_iter(positions.extract_if(.., is_earlier));
            if !checked.is_empty() {
                self.checked.insert(node, checked);
            }
        }
        let is_same_boot = |old: &&mut DiskPosition| {
            (old.disk, old.boot_number, old.incarnation)
                == (latest.disk, latest.boot_number, latest.incarnation)
        };
        let is_trimmed = positions.len() < old_count;
        match positions.iter_mut().find(is_same_boot) {
            Some(old) if old.position >= latest.position && !is_trimmed => return,
            Some(old) => old.position = old.position.max(latest.position),
            None => positions.push(latest),
        }
        let on_same_disk = positions.iter().enumerate().filter(|(_, old)| old.disk == latest.disk);
        let indexes = Vec::from_iter(on_same_disk.map(|(index, _)| index));
        if indexes.len() > Self::MAX_INCARNATION_COUNT {
            // The oldest is the unchecked one, so the one before the latest goes.
            positions.remove(indexes[Self::MAX_INCARNATION_COUNT - 1]);
        } else if positions.len() > Self::MAX_POSITION_COUNT {
            // The disk that was first seen longest ago is the most likely to have been replaced.
            let oldest = positions.iter().position(|old| old.disk != latest.disk);
            positions.remove(oldest.unwrap_or_default());
        }
        self.changed.insert(node);
    }

    /// Replaces all positions of `node`. Those that go count as checked.
    pub fn replace(&mut self, node: NodeId, positions: Vec<DiskPosition>) {
        if self.get(node) != positions {
            let is_dropped = |old: &DiskPosition| {
                !positions
                    .iter()
                    .any(|new| (new.disk, new.boot_number) == (old.disk, old.boot_number))
            };
            let dropped = Vec::from_iter(self.get(node).iter().copied().filter(is_dropped));
            if !dropped.is_empty() {
                self.checked.insert(node, dropped);
            }
            self.positions.insert(node, positions);
            self.changed.insert(node);
        }
    }

    pub fn list_by_node(&self) -> Vec<(NodeId, Vec<DiskPosition>)> {
        self.positions.clone().into_iter().collect()
    }

    /// Returns the positions of the nodes that have changed since the last call.
    pub fn take_changes(&mut self) -> Vec<(NodeId, Vec<DiskPosition>)> {
        let nodes = std::mem::take(&mut self.changed).into_iter();
        nodes.map(|node| (node, self.get(node).to_vec())).collect()
    }
}
