//! The planner's input: the disks and volumes, as the hosts report them.

use std::collections::{BTreeMap, BTreeSet};

use qvol_core::{
    CatalogCopy, ConfigVersion, DiskMode, DiskStatus, HostStatus, ImageId, Member, MemberState,
    NodeId, REPLICA_COUNT, ReplicaCondition, ReplicaId, Slot, VolumeId, VolumeState, VolumeStatus,
};

pub type DiskId = (NodeId, Slot);

/// Fill levels are in millionths.
pub(super) const FILL_PERCENT: u64 = 10_000;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DiskLayout {
    /// What replicas take or can take. It leaves out the WAL, the reserve and other programs' files.
    pub capacity_bytes: u64,
    /// What the replicas will take once the moves in progress have ended.
    pub used_bytes: u64,
    pub provisioned_bytes: u64,
    /// The disk admits no replica that takes `used_bytes` beyond this.
    pub max_used_bytes: u64,
    /// Its host imports data or has seen a mass outage, so it takes only replicas of disks that fill.
    pub is_recovering: bool,
    /// Those that `used_bytes` includes.
    pub images: BTreeSet<ImageId>,
}

impl DiskLayout {
    pub(super) fn new(disk: &DiskStatus) -> Self {
        let total_bytes = disk.allocated_bytes.saturating_add(disk.space.free_bytes);
        Self {
            capacity_bytes: total_bytes
                .saturating_sub(disk.space.reserve_bytes)
                .max(disk.allocated_bytes),
            used_bytes: disk.allocated_bytes,
            provisioned_bytes: disk.provisioned_bytes,
            max_used_bytes: total_bytes.saturating_sub(disk.space.get_admission_floor_bytes(true)),
            is_recovering: false,
            images: (disk.images.iter().filter_map(|copy| copy.get_image()))
                .map(|image| image.get_id())
                .collect(),
        }
    }

    /// Returns what a replica of `volume` takes here. A disk's first clone of an image brings that too.
    pub(super) fn count_added_bytes(&self, volume: &VolumeLayout) -> u64 {
        let image = volume.image.filter(|(id, _)| !self.images.contains(id));
        volume.used_bytes.saturating_add(image.map_or(0, |(_, bytes)| bytes))
    }

    pub(super) fn get_fill(&self) -> u64 {
        self.compute_fill(self.used_bytes)
    }

    pub(super) fn compute_fill(&self, used_bytes: u64) -> u64 {
        let fill = u128::from(used_bytes) * u128::from(100 * FILL_PERCENT)
            / u128::from(self.capacity_bytes.max(1));
        fill.min(u32::MAX.into()) as u64
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplicaLayout {
    pub disk: DiskId,
    /// An operator chose its host.
    pub is_pinned: bool,
    /// A client on its host reads from it.
    pub is_local: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VolumeLayout {
    pub size_bytes: u64,
    /// What one complete replica takes.
    pub used_bytes: u64,
    /// That of a clone, with the size of a copy.
    pub image: Option<(ImageId, u64)>,
    /// The voters, once the change in progress has ended.
    pub replicas: Vec<ReplicaLayout>,
    /// False unless every voter is reachable, and complete or full. A change in progress counts as ended.
    pub is_movable: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Layout {
    /// Of every host that has a rack label.
    pub racks: BTreeMap<NodeId, String>,
    /// The disks that run, and that do not drain.
    pub disks: BTreeMap<DiskId, DiskLayout>,
    pub volumes: BTreeMap<VolumeId, VolumeLayout>,
    /// The outgoing voter's disk and the incoming one's, for each change of members in progress.
    pub changes: BTreeMap<VolumeId, (Option<DiskId>, DiskId)>,
}

fn get_disk_id(member: &Member) -> DiskId {
    (member.node, member.slot)
}

/// Keeps little of each status, so that a survey need not hold them all.
#[derive(Default)]
pub struct LayoutBuilder {
    disks: BTreeMap<DiskId, DiskLayout>,
    statuses: BTreeMap<VolumeId, VolumeStatus>,
    allocated_bytes: BTreeMap<(VolumeId, ReplicaId), u64>,
    /// The intact replicas of each volume whose disk is known, with their own configs' versions.
    copies: BTreeMap<VolumeId, Vec<(ReplicaId, DiskId, ConfigVersion)>>,
    importing_volumes: BTreeSet<VolumeId>,
}

impl LayoutBuilder {
    pub fn add_host(&mut self, status: &HostStatus) {
        let is_recovering =
            status.is_replacement_suspended || status.replicas.iter().any(|it| it.import.is_some());
        for slot in status.list_running_slots() {
            let disk = status.disks.get(&slot).filter(|it| it.info.mode == DiskMode::Active);
            let disk = disk.map(|it| DiskLayout { is_recovering, ..DiskLayout::new(it) });
            self.disks.extend(disk.map(|it| ((status.host.get_id(), slot), it)));
        }
        for replica in &status.replicas {
            self.allocated_bytes.insert((replica.volume, replica.replica), replica.allocated_bytes);
            if let (Some(config), ReplicaCondition::Intact) = (&replica.config, &replica.condition)
            {
                // Only a config has the slot, and that of a replaced voter may omit it already.
                let member = config.get_members().find(|it| it.replica == replica.replica);
                let only_slot = status.disks.keys().next().filter(|_| status.disks.len() == 1);
                let slot = member.map(|it| it.slot).or(only_slot.copied());
                let copy =
                    slot.map(|it| (replica.replica, (status.host.get_id(), it), config.version));
                self.copies.entry(replica.volume).or_default().extend(copy);
            }
            self.importing_volumes.extend(replica.import.map(|_| replica.volume));
        }
        for volume in &status.volumes {
            let known = self.statuses.get(&volume.config.volume);
            if known.is_none_or(|known| known.config.version < volume.config.version) {
                self.statuses.insert(volume.config.volume, volume.clone());
            }
        }
    }

    pub fn build_layout(mut self, catalog: &CatalogCopy) -> Layout {
        self.disks.retain(|(node, _), _| !catalog.policy.is_draining(*node));
        let labelled = catalog.hosts.iter().filter(|(_, host)| !host.rack.is_empty());
        let racks = labelled.map(|(node, host)| (*node, host.rack.clone())).collect();
        let mut layout = Layout { racks, disks: self.disks, ..Layout::default() };
        for (volume, status) in &self.statuses {
            let config = &status.config;
            let get_allocated_bytes = |member: &Member| {
                self.allocated_bytes.get(&(*volume, member.replica)).copied().unwrap_or_default()
            };
            let used_bytes = config.voters.iter().map(get_allocated_bytes).fold(0, u64::max);
            // The host of a voter that has just been replaced may have answered before its deletion.
            for (replica, disk_id, version) in self.copies.get(volume).into_iter().flatten() {
                let mut listed =
                    config.get_members().chain(config.retained.iter().map(|it| it.member));
                if *version <= config.version && listed.all(|it| it.replica != *replica) {
                    let bytes = self.allocated_bytes[&(*volume, *replica)];
                    let subtract = |disk: &mut DiskLayout| {
                        disk.used_bytes = disk.used_bytes.saturating_sub(bytes)
                    };
                    layout.disks.entry(*disk_id).and_modify(subtract);
                }
            }
            let image = config.image.as_ref().map(|it| (it.get_id(), it.content.data_bytes));
            let mut voters = config.voters.clone();
            if let Some(incoming) = config.get_members().find(|it| !config.voters.contains(it)) {
                let outgoing =
                    voters.extract_if(.., |it| Some(it.replica) == config.outgoing_voter).next();
                if let Some(outgoing) = &outgoing {
                    layout.disks.entry(get_disk_id(outgoing)).and_modify(|disk| {
                        disk.used_bytes =
                            disk.used_bytes.saturating_sub(get_allocated_bytes(outgoing));
                    });
                }
                layout.disks.entry(get_disk_id(&incoming)).and_modify(|disk| {
                    disk.used_bytes += used_bytes.saturating_sub(get_allocated_bytes(&incoming));
                    disk.used_bytes +=
                        image.filter(|it| disk.images.insert(it.0)).map_or(0, |it| it.1);
                });
                let change = (outgoing.as_ref().map(get_disk_id), get_disk_id(&incoming));
                layout.changes.insert(*volume, change);
                voters.push(incoming);
            }
            // A survey waits for dead hosts, and the controller's status is older by that timeout.
            let has_answered =
                |it: &Member| self.allocated_bytes.contains_key(&(*volume, it.replica));
            let is_movable = voters.len() == REPLICA_COUNT
                && config.voters.iter().all(has_answered)
                && status.state != VolumeState::Unavailable
                && !config.is_deleted
                && !catalog.is_leftover(&config.name, *volume)
                && !self.importing_volumes.contains(volume)
                && voters.iter().all(|it| !catalog.policy.is_draining(it.node))
                && (status.members.iter().filter(|it| it.is_voter))
                    .all(|it| matches!(it.state, MemberState::Complete | MemberState::Full));
            let replicas = voters.iter().map(|voter| ReplicaLayout {
                disk: get_disk_id(voter),
                is_pinned: config.pinned_replicas.contains(&voter.replica),
                is_local: status.frontends.contains(&voter.node),
            });
            let (size_bytes, replicas) = (config.size_bytes, replicas.collect());
            layout.volumes.insert(
                *volume,
                VolumeLayout { size_bytes, used_bytes, image, replicas, is_movable },
            );
        }
        layout
    }
}
