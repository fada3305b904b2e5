//! Administrative calls, and views of a volume that no single node has.

use std::{sync::Arc, time::Duration};

use qvol_core::{
    BlockContent, BlockRun, Call, CallError, CallResult, CommandAction, HostCall, HostStatus,
    MAX_ENTRY_BLOCKS, Member, Progress, Query, QueryResult, ReplicaCondition, Reply, Storage,
    VolumeCall, VolumeConfig, VolumeId, VolumeLocation, VolumeStatus,
};

use super::{NodeIndex, World};
use crate::{from_millis, input::Input};

const CALL_TIMEOUT: Duration = from_millis(10_000);

pub type VolumeIndex = usize;

#[derive(Clone, Copy, Debug)]
pub struct CallToken(usize);

#[derive(Clone, Debug)]
pub struct Volume {
    pub id: VolumeId,
    pub name: String,
    /// The size at creation.
    pub size_bytes: u64,
}

impl World {
    /// A call through a node that stops is never answered.
    pub fn start_call(&mut self, via: NodeIndex, call: Call) -> CallToken {
        let token = self.call_results.len();
        self.trace(format_args!("n{via} call {token} is {call:?}"));
        if let Call::Volume(location, VolumeCall::Command(command)) = &call
            && matches!(command.action, CommandAction::Handover { .. })
        {
            self.history.record_handover(location.volume);
        }
        self.call_results.push(None);
        self.push_input(via, Input::Call(token as u64, call, CALL_TIMEOUT));
        CallToken(token)
    }

    pub fn start_volume_call(
        &mut self,
        via: NodeIndex,
        volume: VolumeIndex,
        call: VolumeCall,
    ) -> CallToken {
        let location = VolumeLocation::from(&**self.get_config(volume));
        self.start_call(via, Call::Volume(location, call))
    }

    pub fn get_call_result(&self, token: CallToken) -> Option<&CallResult> {
        self.call_results[token.0].as_ref()
    }

    pub fn wait_for_call(&mut self, token: CallToken) -> CallResult {
        self.try_run_until(CALL_TIMEOUT * 2, |world| world.get_call_result(token).is_some());
        self.get_call_result(token).cloned().unwrap_or(Err(CallError::Timeout))
    }

    pub fn call_host(&mut self, node: NodeIndex, call: HostCall) -> CallResult {
        let token = self.start_call(node, Call::Host(self.get_node_id(node), call));
        self.wait_for_call(token)
    }

    pub fn call_volume(
        &mut self,
        via: NodeIndex,
        volume: VolumeIndex,
        call: VolumeCall,
    ) -> CallResult {
        let token = self.start_volume_call(via, volume, call);
        self.wait_for_call(token)
    }

    #[track_caller]
    pub fn get_host_status(&mut self, node: NodeIndex) -> HostStatus {
        match self.call_host(node, HostCall::GetStatus) {
            Ok(Reply::Host(status)) => *status,
            other => panic!("the status call to n{node} returned {other:?}"),
        }
    }

    pub fn get_volume_status(
        &mut self,
        via: NodeIndex,
        volume: VolumeIndex,
    ) -> Option<VolumeStatus> {
        match self.call_volume(via, volume, VolumeCall::GetStatus) {
            Ok(Reply::Volume(status)) => Some(*status),
            _ => None,
        }
    }

    /// Creates one volume for each list of hosts, all at once, and waits until each has a controller.
    pub fn create_volumes(
        &mut self,
        size_bytes: u64,
        placements: &[Vec<NodeIndex>],
    ) -> Vec<VolumeIndex> {
        let first_index = self.volumes.len();
        let mut creations = Vec::new();
        for hosts in placements {
            let id = VolumeId(self.rng.u64(..));
            self.volumes.push(Volume {
                id,
                name: format!("volume{}", self.volumes.len()),
                size_bytes,
            });
            let call = HostCall::CreateReplica { volume: id, required_bytes: 0 };
            let start_call = |host: &NodeIndex| {
                self.start_call(*host, Call::Host(self.get_node_id(*host), call.clone()))
            };
            creations.push(hosts.iter().map(start_call).collect::<Vec<_>>());
        }
        for ((hosts, tokens), index) in placements.iter().zip(creations).zip(first_index..) {
            let to_voter = |(host, token): (&NodeIndex, CallToken)| match self.wait_for_call(token)
            {
                Ok(Reply::Replica(replica)) => Member { replica, node: self.get_node_id(*host) },
                other => panic!("creating a replica on n{host} returned {other:?}"),
            };
            let voters = hosts.iter().zip(tokens).map(to_voter).collect();
            let Volume { id, name, .. } = self.volumes[index].clone();
            let config = Box::new(VolumeConfig::new(id, name, size_bytes, voters));
            for host in hosts {
                self.start_call(
                    *host,
                    Call::Host(self.get_node_id(*host), HostCall::ActivateVolume(config.clone())),
                );
            }
        }
        let volumes: Vec<_> = (first_index..self.volumes.len()).collect();
        for volume in &volumes {
            let id = self.volumes[*volume].id;
            self.run_until(CALL_TIMEOUT, |world| {
                world
                    .ledger
                    .get_committed_config(id)
                    .is_some_and(|config| config.stamp.epoch.number > 0)
            });
        }
        self.publish_catalog();
        volumes
    }

    /// Gives each running host the volumes' current locations, as a working store would.
    pub fn publish_catalog(&mut self) {
        let configs = (0..self.volumes.len()).map(|volume| self.get_config(volume));
        let configs = configs.filter(|config| !config.is_deleted);
        let locations =
            configs.map(|config| (config.name.clone(), VolumeLocation::from(&**config)));
        self.catalog.volumes = Arc::new(locations.collect());
        for host in self.list_hosts() {
            self.start_call(host, Call::SetCatalog(self.catalog.clone()));
        }
    }

    pub fn get_volume(&self, volume: VolumeIndex) -> &Volume {
        &self.volumes[volume]
    }

    pub fn list_volumes(&self) -> std::ops::Range<VolumeIndex> {
        0..self.volumes.len()
    }

    /// Returns the newest config that is durable on a quorum, whether or not any node knows that.
    pub fn get_config(&self, volume: VolumeIndex) -> &Arc<VolumeConfig> {
        self.ledger.get_committed_config(self.volumes[volume].id).expect("the volume was created")
    }

    /// Returns every config that any replica has saved, in stamp order.
    pub fn list_configs(&self, volume: VolumeIndex) -> impl Iterator<Item = &Arc<VolumeConfig>> {
        self.ledger.list_configs(self.volumes[volume].id)
    }

    pub fn get_controller(&self, volume: VolumeIndex) -> NodeIndex {
        self.get_node_index(self.get_config(volume).stamp.epoch.node)
    }

    /// Returns the config that `member` has adopted, if its host is running and it still votes.
    pub fn get_adopted_config(&self, member: Member) -> Option<&Arc<VolumeConfig>> {
        let record =
            self.get_storage(self.get_node_index(member.node))?.records.get(&member.replica)?;
        record.config.as_ref().filter(|_| record.condition == ReplicaCondition::Intact)
    }

    /// Returns the volume's replicas on `node`, members or not. A stopped node has none.
    pub fn list_replicas(&self, volume: VolumeIndex, node: NodeIndex) -> Vec<Member> {
        let records = self.get_storage(node).into_iter().flat_map(|storage| &storage.records);
        let records = records.filter(|(_, record)| record.volume == self.volumes[volume].id);
        records
            .map(|(replica, _)| Member { replica: *replica, node: self.get_node_id(node) })
            .collect()
    }

    /// Whether `member` has no config yet.
    pub fn is_pending(&self, member: Member) -> bool {
        let storage = self.get_storage(self.get_node_index(member.node));
        storage
            .and_then(|storage| storage.records.get(&member.replica))
            .is_some_and(|record| record.config.is_none())
    }

    pub fn get_progress(&self, member: Member) -> Option<&Progress> {
        self.get_storage(self.get_node_index(member.node))?.get_progress(member.replica)
    }

    pub fn get_tail(&self, member: Member) -> Vec<qvol_core::Entry> {
        let storage = self.get_storage(self.get_node_index(member.node));
        storage.map_or_else(Vec::new, |storage| storage.get_tail(member.replica))
    }

    /// Reads the first `block_count` blocks from a replica's storage, and returns one run for each.
    pub fn inspect_blocks(&mut self, member: Member, block_count: u64) -> Vec<BlockRun> {
        let node = self.get_node_index(member.node);
        let mut blocks = Vec::new();
        for start in (0..block_count).step_by(MAX_ENTRY_BLOCKS as usize) {
            let query = Query::Blocks(start..block_count.min(start + MAX_ENTRY_BLOCKS));
            let storage = self.get_storage_mut(node).expect("the replica's host is running");
            storage.start_inspection(member.replica, query);
            self.run_until(CALL_TIMEOUT, |world| {
                world.get_storage(node).is_some_and(|storage| storage.inspection.is_some())
            });
            match self.get_storage(node).and_then(|storage| storage.inspection.as_ref()) {
                Some(Ok(QueryResult::Blocks(runs))) => {
                    blocks.extend(runs.iter().flat_map(split_run))
                }
                other => panic!("reading {member:?} returned {other:?}"),
            }
        }
        blocks
    }
}

/// Storage may keep a block of zero bytes as data or as a hole, so both become holes here.
fn split_run(run: &BlockRun) -> impl Iterator<Item = BlockRun> {
    run.get_blocks().map(|block| {
        let mut single = run.slice(block..block + 1);
        if matches!(&single.content, BlockContent::Data(data) if data.bytes.iter().all(|byte| *byte == 0)) {
            single.content = BlockContent::Zero;
        }
        single
    })
}
