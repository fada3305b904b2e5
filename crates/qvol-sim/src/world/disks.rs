//! The disks of a host beyond its first, and the changes and faults of any one disk.

use std::collections::{BTreeMap, BTreeSet};

use qvol_core::{DiskInfo, DiskMode, Member, Part, Shard, ShardOptions, Slot};

use super::{
    NodeIndex, World,
    machine::{Process, UNIX_START_TIME},
    markers::Markers,
    threads::Thread,
};
use crate::{
    disk::{Image, ObservedStorage},
    input::Input,
};

/// What outlasts a process. The first disk is in [`super::machine::Machine`] itself.
#[derive(Default)]
pub(super) struct Disks {
    /// Of the further disks that have no shard.
    images: BTreeMap<Slot, Box<dyn Image>>,
    pub markers: BTreeMap<Slot, Markers>,
    /// The host's table of disks. Empty until it has a second one.
    modes: BTreeMap<Slot, DiskMode>,
    /// Their shards hang, and do not open after a restart.
    failed_slots: BTreeSet<Slot>,
}

pub(super) struct ShardThread {
    pub shard: Shard<ObservedStorage>,
    pub thread: Thread,
}

impl Disks {
    /// Takes back the disks of a process that has ended.
    pub fn close_shards(&mut self, shards: BTreeMap<Slot, ShardThread>) {
        for (slot, ShardThread { shard, .. }) in shards {
            self.images.insert(slot, shard.into_storage().backend.into_image());
        }
    }

    pub fn lose_power(&mut self) {
        self.images.values_mut().for_each(|image| image.lose_power());
        self.markers.values_mut().for_each(Markers::lose_power);
    }
}

impl Process {
    pub fn get_shard(&self, slot: Slot) -> Option<&Shard<ObservedStorage>> {
        match slot {
            Slot(0) => Some(&self.shard),
            _ => self.further_shards.get(&slot).map(|it| &it.shard),
        }
    }

    pub fn get_shard_mut(&mut self, slot: Slot) -> Option<&mut Shard<ObservedStorage>> {
        match slot {
            Slot(0) => Some(&mut self.shard),
            _ => self.further_shards.get_mut(&slot).map(|it| &mut it.shard),
        }
    }
}

impl World {
    /// Returns the slots of the host's disks that are not removed.
    pub fn list_slots(&self, node: NodeIndex) -> Vec<Slot> {
        let modes = &self.machines[node].disks.modes;
        let slots = modes.iter().filter(|(_, mode)| **mode != DiskMode::Removed);
        if modes.is_empty() { vec![Slot(0)] } else { slots.map(|(slot, _)| *slot).collect() }
    }

    pub fn get_disk_mode(&self, node: NodeIndex, slot: Slot) -> DiskMode {
        self.machines[node].disks.modes.get(&slot).copied().unwrap_or_default()
    }

    /// Gives the host an empty disk, whether or not it runs.
    pub fn add_disk(&mut self, node: NodeIndex) -> Slot {
        let image = self.options.storage.create_image(self.rng.u64(..));
        let disks = &mut self.machines[node].disks;
        disks.modes.entry(Slot(0)).or_default();
        let slot = Slot(disks.modes.len() as u8);
        disks.images.insert(slot, image);
        self.set_disk_mode(node, slot, DiskMode::Active);
        slot
    }

    /// A removed disk's shard never runs again.
    pub fn set_disk_mode(&mut self, node: NodeIndex, slot: Slot, mode: DiskMode) {
        self.trace(format_args!("n{node} sets disk {slot} to {mode:?}"));
        let disks = &mut self.machines[node].disks;
        disks.modes.insert(slot, mode);
        disks.failed_slots.extend((mode == DiskMode::Removed).then_some(slot));
        self.open_disks(node);
    }

    pub fn set_disk_failed(&mut self, node: NodeIndex, slot: Slot, is_failed: bool) {
        self.trace(format_args!("n{node} disk {slot} is_failed={is_failed}"));
        let slots = &mut self.machines[node].disks.failed_slots;
        _ = if is_failed { slots.insert(slot) } else { slots.remove(&slot) };
        self.set_thread_hung(node, slot, is_failed);
    }

    /// Kills the process, and puts an empty disk in `slot`.
    pub fn replace_disk(&mut self, node: NodeIndex, slot: Slot) {
        self.crash(node);
        self.trace(format_args!("n{node} has disk {slot} replaced"));
        let (image, machine) =
            (self.options.storage.create_image(self.rng.u64(..)), &mut self.machines[node]);
        match slot {
            Slot(0) => machine.image = Some(image),
            _ => _ = machine.disks.images.insert(slot, image),
        }
        machine.get_markers_mut(slot).replace_wal_file(&mut self.rng);
    }

    /// Makes a running process follow the host's table of disks.
    pub(super) fn open_disks(&mut self, node: NodeIndex) {
        let (now, slots) = (self.get_time(), self.list_slots(node));
        let machine = &mut self.machines[node];
        let settings = machine.build_settings(&self.options.settings);
        let Some(process) = &mut machine.process else { return };
        for (slot, image) in std::mem::take(&mut machine.disks.images) {
            let options = ShardOptions {
                node: machine.id,
                slot,
                host_generation: machine.role.get_generation(),
                settings: settings.clone(),
                seed: self.rng.u64(..),
                start_time: UNIX_START_TIME + now,
                evidence: machine.disks.markers.entry(slot).or_default().build_evidence(),
            };
            let storage = ObservedStorage::new(image.open(self.options.engine));
            let shard = Shard::new(options, storage).expect("the records decode");
            process.further_shards.insert(slot, ShardThread { shard, thread: Thread::default() });
        }
        let Disks { modes, failed_slots, .. } = &machine.disks;
        let infos = modes
            .iter()
            .map(|(slot, mode)| (*slot, DiskInfo { mode: *mode, ..DiskInfo::default() }));
        let (infos, failed_slots) = (BTreeMap::from_iter(infos), failed_slots.clone());
        if !infos.is_empty() {
            process.gateway.set_slots(&slots);
            self.push_input(node, Input::Disks(infos));
            self.wake_threads(node);
        }
        failed_slots.into_iter().for_each(|slot| self.set_thread_hung(node, slot, true));
    }

    pub(crate) fn get_member_storage(&self, member: Member) -> Option<&ObservedStorage> {
        self.get_slot_storage(self.get_node_index(member.node), member.slot)
    }

    pub(super) fn get_slot_storage(&self, node: NodeIndex, slot: Slot) -> Option<&ObservedStorage> {
        Some(self.machines[node].process.as_ref()?.get_shard(slot)?.get_storage())
    }

    /// Also wakes the shard, so that it sees the change.
    pub(super) fn get_member_storage_mut(
        &mut self,
        member: Member,
    ) -> Option<&mut ObservedStorage> {
        let node = self.get_node_index(member.node);
        self.schedule_poll(node, Part::Shard(member.slot), self.get_time());
        Some(self.machines[node].process.as_mut()?.get_shard_mut(member.slot)?.get_storage_mut())
    }
}
