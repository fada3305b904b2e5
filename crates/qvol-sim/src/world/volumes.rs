//! Creates the volumes, and notices those that a recovery creates.

use std::{ops::Range, sync::Arc};

use qvol_core::{
    Call, HostCall, Image, NameKind, ReplicaId, Reply, VolumeConfig, VolumeId, VolumeLocation,
};

use super::{CallToken, NodeIndex, World, admin::CALL_TIMEOUT};
use crate::history::Tick;

pub type VolumeIndex = usize;

#[derive(Clone, Debug)]
pub struct Volume {
    pub id: VolumeId,
    pub name: String,
    /// The size at creation.
    pub size_bytes: u64,
    /// If not empty, workloads start at these ranges of blocks, and the checks read nothing else.
    pub regions: Vec<Range<u64>>,
    /// That of a clone.
    pub image: Option<Arc<Image>>,
    pub(crate) origin: Option<Origin>,
}

/// What a volume was recovered from, and when that became durable.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Origin {
    pub volume: VolumeIndex,
    pub source: ReplicaId,
    pub tick: Tick,
}

impl World {
    /// Creates one volume for each list of hosts, all at once, and waits until each has a controller.
    pub fn create_volumes(
        &mut self,
        size_bytes: u64,
        placements: &[Vec<NodeIndex>],
    ) -> Vec<VolumeIndex> {
        self.create_volumes_with_fault(size_bytes, placements, |_| {})
    }

    /// As [`Self::create_volumes`]. `inject_fault` runs before each volume's activation.
    pub fn create_volumes_with_fault(
        &mut self,
        size_bytes: u64,
        placements: &[Vec<NodeIndex>],
        inject_fault: impl FnMut(&mut Self),
    ) -> Vec<VolumeIndex> {
        let mut volumes = Vec::new();
        for (hosts, index) in placements.iter().zip(self.volumes.len()..) {
            let (id, name) = (VolumeId(self.rng.u64(..)), format!("volume{index}"));
            let volume =
                Volume { id, name, size_bytes, regions: Vec::new(), image: None, origin: None };
            volumes.push((volume, hosts.as_slice()));
        }
        let indexes = self.activate_volumes(volumes, inject_fault);
        self.publish_catalog();
        indexes
    }

    /// Creates a volume with the name and the size of `deleted_volume`. No catalog learns of it.
    pub fn recreate_volume(
        &mut self,
        deleted_volume: VolumeIndex,
        hosts: &[NodeIndex],
    ) -> VolumeIndex {
        let id = VolumeId(self.rng.u64(..));
        let volume =
            Volume { id, image: None, origin: None, ..self.volumes[deleted_volume].clone() };
        self.activate_volumes(vec![(volume, hosts)], |_| {})[0]
    }

    /// Each of `hosts` must have a copy of `image`.
    pub fn create_clone(
        &mut self,
        image: &Image,
        size_bytes: u64,
        hosts: &[NodeIndex],
    ) -> VolumeIndex {
        let parent = self.find_volume(image.origin.volume).expect("the image has a parent");
        let volume = Volume {
            id: VolumeId(self.rng.u64(..)),
            name: format!("volume{}", self.volumes.len()),
            size_bytes,
            regions: self.volumes[parent].regions.clone(),
            image: Some(image.clone().into()),
            origin: None,
        };
        let index = self.activate_volumes(vec![(volume, hosts)], |_| {})[0];
        self.publish_catalog();
        index
    }

    fn activate_volumes(
        &mut self,
        volumes: Vec<(Volume, &[NodeIndex])>,
        mut inject_fault: impl FnMut(&mut Self),
    ) -> Vec<VolumeIndex> {
        let mut creations = Vec::new();
        for (volume, hosts) in &volumes {
            let call = HostCall::CreateReplica {
                volume: volume.id,
                required_bytes: 0,
                is_learner: false,
                image: volume.image.clone(),
            };
            let start_call = |host: &NodeIndex| {
                self.start_call(*host, Call::Host(self.get_node_id(*host), call.clone()))
            };
            creations.push(hosts.iter().map(start_call).collect::<Vec<_>>());
        }
        let mut indexes = Vec::new();
        for ((volume, hosts), tokens) in volumes.into_iter().zip(creations) {
            let to_voter = |(host, token): (&NodeIndex, CallToken)| match self.wait_for_call(token)
            {
                Ok(Reply::Replica(member)) => member,
                other => panic!("creating a replica on n{host} returned {other:?}"),
            };
            let voters = hosts.iter().zip(tokens).map(to_voter).collect();
            let mut config =
                VolumeConfig::new(volume.id, volume.name.clone(), volume.size_bytes, voters);
            config.image = volume.image.clone();
            config.tenant = self.options.tenant;
            config.limits = self.options.limits;
            config.created_unix_time = 1 + self.volumes.len() as u64;
            let namesakes = self.volumes.iter().rev().filter(|it| it.name == volume.name);
            config.predecessors = (namesakes.map(|it| it.id))
                .filter(|id| self.ledger.get_committed_config(*id).is_some_and(|it| it.is_deleted))
                .take(qvol_core::MAX_PREDECESSOR_COUNT)
                .collect();
            inject_fault(self);
            for host in hosts {
                let call = HostCall::ActivateVolume(Box::new(config.clone()));
                self.start_call(*host, Call::Host(self.get_node_id(*host), call));
            }
            indexes.push(self.volumes.len());
            self.volumes.push(volume);
        }
        for index in &indexes {
            let id = self.volumes[*index].id;
            self.run_until(CALL_TIMEOUT, |world| {
                let config = world.ledger.get_committed_config(id);
                config.is_some_and(|config| config.version.epoch.number > 0)
            });
        }
        indexes
    }

    /// Adds the volume `id`, of which a replica is durable, if it is the new result of a recovery.
    pub(super) fn notice_recovery(&mut self, id: VolumeId) {
        if let Some((command, source)) = self.history.commands.find_recovery(id)
            && let (None, Some(volume)) = (self.find_volume(id), self.find_volume(command.volume))
        {
            self.trace(format_args!("volume{volume} is recovered as volume{}", self.volumes.len()));
            let origin = Some(Origin { volume, source, tick: self.history.advance_tick() });
            let name = NameKind::Recovered.format_name(&self.volumes[volume].name, id);
            self.volumes.push(Volume { id, name, origin, ..self.volumes[volume].clone() });
        }
    }

    pub fn find_volume(&self, id: VolumeId) -> Option<VolumeIndex> {
        self.volumes.iter().position(|volume| volume.id == id)
    }

    /// Gives each running host the volumes' current locations, as a working store would.
    pub fn publish_catalog(&mut self) {
        let configs = (0..self.volumes.len()).map(|volume| self.get_config(volume));
        let configs = configs.filter(|config| !config.is_deleted);
        let locations =
            configs.map(|config| (config.name.clone(), VolumeLocation::from(&**config)));
        self.catalog.volumes = locations.collect();
        for host in self.list_hosts() {
            self.start_call(host, Call::SetCatalog(self.catalog.clone()));
        }
    }

    pub fn get_volume(&self, volume: VolumeIndex) -> &Volume {
        &self.volumes[volume]
    }

    pub fn set_regions(&mut self, volume: VolumeIndex, regions: Vec<Range<u64>>) {
        self.volumes[volume].regions = regions;
    }

    /// Returns the ranges of blocks that can hold data.
    pub fn list_regions(&self, volume: VolumeIndex) -> Vec<Range<u64>> {
        let (regions, config) = (&self.volumes[volume].regions, self.get_config(volume));
        let all_blocks = 0..config.get_block_count();
        if regions.is_empty() { vec![all_blocks] } else { regions.clone() }
    }

    pub fn list_volumes(&self) -> Range<VolumeIndex> {
        0..self.volumes.len()
    }
}
