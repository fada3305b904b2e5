//! Damages, copies and restores the data directories of hosts.

use qvol_core::{CatalogCopy, Storage};

use super::{
    NodeIndex, World,
    markers::{Markers, SnapshotBounds},
};
use crate::{Damage, disk::Image};

/// A copy of a host's disks.
pub struct DiskSnapshot {
    node: NodeIndex,
    image: Box<dyn Image>,
    catalog: CatalogCopy,
    markers: Markers,
    /// `None` if the node's start was not durable yet.
    bounds: Option<SnapshotBounds>,
}

impl World {
    /// Restarts `host` with the `generation` that a join after its removal would give it.
    pub fn set_generation(&mut self, host: NodeIndex, generation: u32) {
        self.crash(host);
        if let qvol_core::Role::Host(info) = &mut self.machines[host].role {
            info.generation = generation;
        }
        self.start_node(host);
    }

    /// Restarts `node` with a cached catalog that has no record of `host`.
    pub fn forget_host(&mut self, node: NodeIndex, host: NodeIndex) {
        self.crash(node);
        let id = self.get_node_id(host);
        std::sync::Arc::make_mut(&mut self.machines[node].catalog.hosts).remove(&id);
        self.start_node(node);
    }

    /// Cuts the power, and replaces the machine with one whose disk is empty. The host list survives
    /// as its seeds.
    pub fn wipe_disk(&mut self, node: NodeIndex) {
        self.cut_power(node);
        self.trace(format_args!("n{node} is wiped"));
        let machine = &mut self.machines[node];
        machine.image = Some(self.options.storage.create_image(self.rng.u64(..)));
        machine.catalog.volumes = Default::default();
        machine.markers.replace_wal_file(&mut self.rng);
        machine.wipe_count += 1;
    }

    /// Kills the process if it runs, and damages its data directory. Returns whether that has damaged
    /// both copies of the checkpoint.
    pub fn damage_directory(&mut self, node: NodeIndex, damage: Damage) -> bool {
        self.crash(node);
        self.trace(format_args!("n{node} suffers {damage:?}"));
        let mut rng = self.rng.fork();
        self.get_image_mut(node).inject_damage(damage, &mut rng)
    }

    /// Makes the node's read after the next `skip_count` fail once. A start's reads count too.
    pub fn fail_read(&mut self, node: NodeIndex, skip_count: u64) {
        self.trace(format_args!("n{node} fails a read after {skip_count}"));
        match self.get_storage_mut(node) {
            Some(storage) => storage.backend.fail_read(skip_count),
            None => self.get_image_mut(node).fail_read(skip_count),
        }
    }

    /// Copies the disks of a running host, as a block-level snapshot does.
    pub fn take_snapshot(&mut self, node: NodeIndex) -> Option<DiskSnapshot> {
        self.trace(format_args!("n{node} has its disk copied"));
        let storage = self.get_storage_mut(node)?;
        let (image, position) = (storage.backend.copy_image(), storage.request_sync());
        let durable_position = storage.get_durable_position();
        let machine = &self.machines[node];
        let header = machine.process.as_ref()?.shard.get_marker().map(|marker| marker.header);
        Some(DiskSnapshot {
            node,
            image,
            catalog: machine.catalog.clone(),
            markers: machine.markers.clone(),
            bounds: header.map(|header| SnapshotBounds {
                disk: header.disk,
                min_order: (header.boot_number, durable_position),
                max_order: (header.boot_number, position),
            }),
        })
    }

    /// Cuts the power of the snapshot's host, and rolls back all of it, markers included. Only
    /// witnesses can reveal that.
    pub fn restore_snapshot(&mut self, snapshot: DiskSnapshot) {
        let (node, markers) = (snapshot.node, snapshot.markers.clone());
        self.restore_data_disk(snapshot);
        self.machines[node].markers.restore_state_markers(&markers);
    }

    /// Cuts the power of the snapshot's host, and rolls its data disk back. Files keep their inodes.
    pub fn restore_data_disk(&mut self, snapshot: DiskSnapshot) {
        self.cut_power(snapshot.node);
        self.restore_without_reboot(snapshot, false);
    }

    /// Kills the process of the snapshot's host, and rolls its data disk back, and its state directory
    /// too if `includes_state`. Files keep their inodes, and the runtime directory stays.
    pub fn restore_without_reboot(&mut self, snapshot: DiskSnapshot, includes_state: bool) {
        let DiskSnapshot { node, mut image, catalog, markers, .. } = snapshot;
        self.crash(node);
        self.trace(format_args!("n{node} is rolled back"));
        image.lose_power();
        let machine = &mut self.machines[node];
        (machine.image, machine.catalog) = (Some(image), catalog);
        machine.markers.restore_wal_file(&markers);
        if includes_state {
            machine.markers.restore_state_markers(&markers);
        }
    }

    /// Cuts the power, and empties the state directory, as a reinstallation does.
    pub fn remove_markers(&mut self, node: NodeIndex) {
        self.cut_power(node);
        self.trace(format_args!("n{node} loses its markers"));
        self.machines[node].markers.remove_state_markers();
    }

    /// Leaves each stamp only its boot, so that the markers reveal no loss within that.
    pub fn rewind_markers(&mut self, node: NodeIndex) {
        self.machines[node].markers.rewind_positions();
    }

    /// Whether a marker of the host shows each vote that `snapshot` lacks: the runtime marker if
    /// `is_runtime`, and otherwise the synced state marker.
    pub(crate) fn can_detect_restore(&self, snapshot: &DiskSnapshot, is_runtime: bool) -> bool {
        let markers = &self.machines[snapshot.node].markers;
        snapshot.bounds.is_some_and(|bounds| markers.shows_all_votes_since(bounds, is_runtime))
    }

    /// Kills the process of the snapshot's host, and copies some of the old files back.
    pub fn restore_some_files(&mut self, DiskSnapshot { node, mut image, .. }: DiskSnapshot) {
        self.crash(node);
        self.trace(format_args!("n{node} has some files restored"));
        image.lose_power();
        let mut rng = self.rng.fork();
        if self.get_image_mut(node).restore_some_files(&*image, &mut rng) {
            self.machines[node].markers.replace_wal_file(&mut rng);
        }
    }

    /// Kills the process if it runs, and replaces its data directory with an exact copy.
    pub fn copy_directory(&mut self, node: NodeIndex) {
        self.crash(node);
        self.trace(format_args!("n{node} has its data directory copied"));
        self.machines[node].markers.replace_wal_file(&mut self.rng);
    }

    /// Lets the voter `member`, which is in doubt, be deleted to make room for its successor.
    pub fn allow_deletion(&mut self, member: qvol_core::Member) {
        self.ledger.allow_deletion(member.replica);
    }

    pub(super) fn get_image_mut(&mut self, node: NodeIndex) -> &mut dyn Image {
        self.machines[node].image.as_deref_mut().expect("a stopped node has an image")
    }
}
