//! The requests that tests make of a [`Cluster`], and the checks of its catalog.

use std::collections::{BTreeMap, BTreeSet};

use qvol_catalog::{records::*, *};
use qvol_core::{
    Call, Command, CommandAction, CommandId, CommandOutcome, DeleteCondition, HostCall,
    ReplicaAction, ReplicaCommand, Reply, VolumeCall, VolumeId, VolumeLocation,
};

use crate::cluster::*;

pub const SIZE_BYTES: u64 = 1 << 20;

pub fn build_spec(name: &str, pinned: &[usize]) -> VolumeSpec {
    let nodes = pinned.iter().map(|index| get_host_name(*index)).collect();
    VolumeSpec { name: name.into(), size_bytes: SIZE_BYTES, nodes, ..VolumeSpec::default() }
}

pub fn get_single_location(result: OperationResult) -> Result<VolumeLocation, IntentError> {
    match result? {
        OperationReply::Created(mut results) => results.remove(0),
        other => panic!("unexpected reply {other:?}"),
    }
}

impl Cluster {
    pub fn run_operation(&mut self, index: usize, operation: Operation) -> OperationResult {
        let token = self.start_operation(index, operation);
        self.wait_for_result(token)
    }

    pub fn start_create(&mut self, index: usize, name: &str, pinned: &[usize]) -> u64 {
        self.start_operation(index, Operation::CreateVolumes(vec![build_spec(name, pinned)]))
    }

    pub fn create_volume(
        &mut self,
        index: usize,
        name: &str,
        pinned: &[usize],
    ) -> Result<VolumeLocation, IntentError> {
        let token = self.start_create(index, name, pinned);
        get_single_location(self.wait_for_result(token))
    }

    pub fn create_volumes(&mut self, count: usize) -> Vec<VolumeLocation> {
        let specs = (0..count).map(|index| build_spec(&format!("volume{index}"), &[])).collect();
        match self.run_operation(0, Operation::CreateVolumes(specs)) {
            Ok(OperationReply::Created(results)) => {
                results.into_iter().map(Result::unwrap).collect()
            }
            other => panic!("unexpected result {other:?}"),
        }
    }

    /// Reads the volume through host `index`, as the caller of a delete does.
    pub fn plan_delete(&mut self, index: usize, name: &str, force: bool) -> Operation {
        let Some(location) = self.list_volumes().get(name).map(VolumeRecord::get_location) else {
            return Operation::CancelCreate(name.into(), None);
        };
        let (name, call) = (name.into(), Call::Volume(location.clone(), VolumeCall::GetStatus));
        let status = match self.run_call(index, call) {
            Ok(Reply::Volume(status)) => status,
            _ => return Operation::QueueDelete { name, location, last_index: 0, tail: None },
        };
        let condition = if force { DeleteCondition::NoWriter } else { DeleteCondition::Unused };
        let command = Command {
            id: CommandId(self.rng.u64(..)),
            expected_version: status.config.version,
            action: CommandAction::Delete(condition),
        };
        Operation::SendDeleteCommand { name, location, command }
    }

    pub fn delete_volume(&mut self, index: usize, name: &str, force: bool) -> OperationResult {
        let operation = self.plan_delete(index, name, force);
        match self.run_operation(index, operation)? {
            OperationReply::Outcome(CommandOutcome::Refused(cause)) => {
                Err(IntentError::Refused(cause))
            }
            OperationReply::Outcome(CommandOutcome::Done) | OperationReply::Done => {
                Ok(OperationReply::Done)
            }
            other => panic!("unexpected reply {other:?}"),
        }
    }

    /// Makes the first replica on host `index` the volume `new_volume`.
    pub fn recover_volume(&mut self, index: usize, new_volume: VolumeId) {
        let call = HostCall::CommandReplica(ReplicaCommand {
            expected: self.get_host_status(index).replicas[0].version,
            action: ReplicaAction::recover_as(new_volume),
            is_cancelled: false,
        });
        let reply = self.run_call(0, Call::Host(get_node_id(index), call));
        assert_eq!(reply, Ok(Reply::Outcome(CommandOutcome::Done)));
    }

    pub fn get_leader(&self) -> usize {
        let (_, name) = self.store.list_values(LEADER_KEY).next().expect("a leader is elected");
        (0..self.hosts.len()).find(|index| get_host_name(*index) == name).unwrap()
    }

    pub fn list_records<T: serde::de::DeserializeOwned>(
        &self,
        prefix: &str,
    ) -> BTreeMap<String, T> {
        let decode = |(key, value): (&str, _)| {
            (key[prefix.len()..].to_owned(), serde_json::from_str(value).unwrap())
        };
        self.store.list_values(prefix).map(decode).collect()
    }

    pub fn list_volumes(&self) -> BTreeMap<String, VolumeRecord> {
        self.list_records(VOLUME_PREFIX)
    }

    pub fn list_intents(&self) -> Vec<Intent> {
        self.list_records(INTENT_PREFIX).into_values().collect()
    }

    pub fn get_host_status(&mut self, index: usize) -> qvol_core::HostStatus {
        let call = qvol_core::Call::Host(get_node_id(index), qvol_core::HostCall::GetStatus);
        match self.run_call(index, call) {
            Ok(qvol_core::Reply::Host(status)) => *status,
            other => panic!("unexpected result {other:?}"),
        }
    }

    /// Returns the ids of the volumes that the running hosts hold, by name.
    pub fn list_held_volumes(&mut self) -> BTreeMap<String, BTreeSet<VolumeId>> {
        let mut held = BTreeMap::<_, BTreeSet<_>>::new();
        for index in self.list_running_hosts() {
            for replica in HostReport::from(&self.get_host_status(index)).replicas {
                held.entry(replica.name).or_default().insert(replica.record.volume);
            }
        }
        held
    }

    /// Asserts that the store and every running node list exactly what the hosts hold.
    #[track_caller]
    pub fn assert_converged(&mut self) {
        assert_eq!(self.list_intents(), []);
        let volumes = self.list_volumes();
        let ids =
            volumes.iter().map(|(name, record)| (name.clone(), BTreeSet::from([record.volume])));
        assert_eq!(self.list_held_volumes(), ids.collect());
        let locations = volumes.iter().map(|(name, record)| (name.clone(), record.get_location()));
        let locations: BTreeMap<_, _> = locations.collect();
        let reports = self.list_records::<HostReport>(STATUS_PREFIX);
        for index in self.list_running_hosts() {
            assert_eq!(
                BTreeMap::from_iter(self.get_catalog(index).volumes),
                locations,
                "host {index}"
            );
            let held = HostReport::from(&self.get_host_status(index)).replicas;
            let stored = &reports[&get_host_name(index)].replicas;
            assert_eq!(held.len(), stored.len(), "host {index}");
            for (held, stored) in held.iter().zip(stored) {
                assert!(held.record.is_equivalent(&stored.record), "{held:?} {stored:?}");
                assert!(held.record.is_equivalent(&volumes[&held.name]), "{held:?} {volumes:?}");
            }
        }
    }

    #[track_caller]
    pub fn wait_until_intent_recorded(&mut self) {
        self.wait_until("the intent is recorded", |cluster| !cluster.list_intents().is_empty());
    }

    #[track_caller]
    pub fn wait_until_placed(&mut self) {
        let is_placed =
            |intent: &Intent| matches!(intent.action, Action::Create { placement: Some(_), .. });
        self.wait_until("the volume is placed", |cluster| {
            cluster.list_intents().iter().any(is_placed)
        });
    }

    /// Does on the host `index` what `volume delete --without-majority` does.
    pub fn discard_replica(&mut self, index: usize, volume: VolumeId) {
        let replicas = self.get_host_status(index).replicas;
        let call = HostCall::CommandReplica(ReplicaCommand {
            expected: replicas.iter().find(|it| it.volume == volume).unwrap().version,
            action: ReplicaAction::Discard,
            is_cancelled: false,
        });
        self.run_call(index, Call::Host(get_node_id(index), call)).unwrap();
    }

    /// Commits `writes` past the agents.
    pub fn write_store(&mut self, writes: Vec<(String, Option<String>)>) {
        self.store
            .execute(StoreRequest::Commit(Transaction { guards: Vec::new(), writes }))
            .unwrap();
    }
}
