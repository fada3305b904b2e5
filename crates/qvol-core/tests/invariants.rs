//! A violated invariant stops one volume on the node, and nothing else.

use std::{sync::Arc, time::Duration};

use qvol_core::*;
use qvol_testing::{Node, NodeOptions};

const CONTROLLER: NodeId = NodeId(7);
const EPOCH: Epoch = Epoch { number: 1, node: CONTROLLER, incarnation: Incarnation(1) };

/// One host, whose replicas the test drives as their controller.
struct Host(Node<MemoryStorage>);

impl Host {
    fn new(seed: u64) -> Self {
        let options = NodeOptions {
            role: Role::Host(HostInfo::new("host".into(), String::new())),
            settings: Settings::default(),
            seed,
            evidence: DiskEvidence::default(),
            start_time: Duration::ZERO,
            catalog: CatalogCopy::default(),
        };
        Self(Node::new(options, MemoryStorage::default()).unwrap())
    }

    /// Returns the messages that `message` causes.
    fn send_message(&mut self, message: Message) -> Vec<Message> {
        self.0.handle_message(CONTROLLER, message);
        self.0.poll();
        let mut messages = Vec::new();
        for event in Vec::from_iter(std::iter::from_fn(|| self.0.pop_event())) {
            match event {
                Event::Send { message: Message::Heartbeat(heartbeat), .. } => {
                    let incarnation = Some(heartbeat.disks[0].incarnation);
                    let report =
                        Message::WitnessReport(WitnessReport { incarnation, ..Default::default() });
                    messages.extend(self.send_message(report));
                }
                Event::Send { message, .. } => messages.push(message),
                _ => {}
            }
        }
        messages
    }

    fn call_host(&mut self, call: HostCall) -> Reply {
        let replies = self.send_message(Message::CallHost { token: 1, call });
        let to_result = |message| match message {
            Message::CallReply { result, .. } => Some(result),
            _ => None,
        };
        replies.into_iter().find_map(to_result).unwrap().unwrap()
    }

    /// Returns the config of a new volume, which its replica has adopted.
    fn create_volume(&mut self, volume: VolumeId) -> VolumeConfig {
        let call =
            HostCall::CreateReplica { volume, required_bytes: 0, is_learner: false, image: None };
        let Reply::Replica(member) = self.call_host(call) else { panic!("no replica") };
        let voters = vec![member];
        let mut config = VolumeConfig::new(volume, format!("disk{}", volume.0), 4096, voters);
        config.version = ConfigVersion { epoch: EPOCH, generation: 1 };
        config.epoch_history.start_epoch(EPOCH, 0);
        assert!(self.is_answered(&config, ReplicaRequest::Configure(Arc::new(config.clone()))));
        config
    }

    fn is_answered(&mut self, config: &VolumeConfig, request: ReplicaRequest) -> bool {
        let replica = config.voters[0].replica;
        let address = ReplicaAddress { volume: config.volume, replica, epoch: EPOCH };
        let replies = self.send_message(Message::ToReplica(address, request));
        replies.iter().any(|reply| matches!(reply, Message::FromReplica(..)))
    }
}

fn build_append(epoch: Epoch, index: LogIndex) -> ReplicaRequest {
    let operation = Operation::Zero { first_block: 0, block_count: 1 };
    ReplicaRequest::Append {
        snapshot_sequence: 0,
        entry: Entry { epoch, index, operation },
        commit_index: 0,
        is_space_short: false,
    }
}

fn check_only_one_volume_stops(expected: &str, violate: impl Fn(&mut Host, &VolumeConfig)) {
    let mut host = Host::new(1);
    let [stopped, other] = [1, 2].map(|id| host.create_volume(VolumeId(id)));
    assert!(host.is_answered(&stopped, build_append(EPOCH, 1)));
    violate(&mut host, &stopped);

    assert!(!host.is_answered(&stopped, build_append(EPOCH, 2)));
    assert!(!host.is_answered(&stopped, ReplicaRequest::Confirm { round: 1 }));
    assert!(host.is_answered(&other, build_append(EPOCH, 1)));
    // Its data outlasts its replacement.
    let config = Arc::new(VolumeConfig { voters: Vec::new(), ..stopped });
    let location = Location { config, is_committed: true, has_controller: true };
    host.send_message(Message::Location(location));

    let Reply::Host(status) = host.call_host(HostCall::GetStatus) else { panic!("no status") };
    assert_eq!((status.counters.invariant_violations, status.replicas.len()), (1, 2));
    let [incident] = &status.incidents[..] else { panic!("{:?}", status.incidents) };
    assert_eq!((incident.volume, incident.kind), (VolumeId(1), IncidentKind::InvariantViolated));
    assert!(incident.description.contains(expected), "{incident:?}");
}

#[test]
fn two_configs_with_one_version_stop_only_their_volume() {
    check_only_one_volume_stops("two configs have the version", |host, config| {
        let other = Arc::new(VolumeConfig { size_bytes: 8192, ..config.clone() });
        assert!(!host.is_answered(config, ReplicaRequest::Configure(other)));
    });
}

#[test]
fn an_entry_from_above_the_promise_stops_only_its_volume() {
    check_only_one_volume_stops("would be stored under", |host, config| {
        let later_epoch = Epoch { number: 2, ..EPOCH };
        let mut next = config.clone();
        next.version.generation += 1;
        next.epoch_history.start_epoch(later_epoch, 5);
        assert!(host.is_answered(config, ReplicaRequest::Configure(Arc::new(next))));
        assert!(!host.is_answered(config, build_append(later_epoch, 6)));
    });
}

#[test]
fn a_commit_index_that_falls_stops_only_its_volume() {
    check_only_one_volume_stops("has fallen from 1 to 0", |host, config| {
        let build_lease = |commit_index| {
            let lease = Lease {
                snapshot_sequence: 0,
                sent_at: <_>::default(),
                has_progress: true,
                is_idle: false,
                commit_index,
                resync: None,
                is_recovering: false,
                elapsed_times: <_>::default(),
            };
            ReplicaRequest::Lease(Box::new(lease))
        };
        let old_storage = host.0.get_storage().clone();
        assert!(host.is_answered(config, build_lease(1)));
        *host.0.get_storage_mut() = old_storage;
        assert!(!host.is_answered(config, build_lease(0)));
    });
}

#[test]
fn a_config_that_arrives_as_a_tombstone_and_then_from_its_controller_stops_nothing() {
    let volume = VolumeId(1);
    let [mut removed_host, mut retained_host] = [1, 2].map(Host::new);
    removed_host.create_volume(volume);
    let old = retained_host.create_volume(volume);
    let event = ConfigEvent { unix_time: 0, epoch: 1, generation: 2, description: "moved".into() };
    let config = Arc::new(VolumeConfig {
        version: ConfigVersion { epoch: EPOCH, generation: 2 },
        voters: Vec::new(),
        retained: vec![RetainedReplica { member: old.voters[0], commit_index: 0 }],
        events: vec![event],
        ..old.clone()
    });
    let location = Location { config: config.clone(), is_committed: true, has_controller: false };
    removed_host.send_message(Message::Location(location));
    let mut replies = removed_host.send_message(Message::Locate(volume)).into_iter();
    let tombstone = replies.find(|reply| matches!(reply, Message::Location(_))).unwrap();

    retained_host.send_message(tombstone);
    assert!(retained_host.is_answered(&old, ReplicaRequest::Configure(config)));
    assert_eq!(retained_host.0.list_incidents(), []);
}

/// Makes the host a candidate for `volume`, whose only voter the test plays. `build_promise` gets the
/// candidate's epoch and a plain promise. Returns whether the host then serves the volume.
fn run_takeover(
    host: &mut Host,
    volume: VolumeId,
    build_promise: impl Fn(Epoch, Promise) -> Promise,
) -> bool {
    let voters = vec![Member::new(ReplicaId(1), CONTROLLER)];
    let config = Arc::new(VolumeConfig::new(volume, format!("disk{}", volume.0), 4096, voters));
    let mut messages = host.send_message(Message::TakeOver(config.clone()));
    while let Some(message) = messages.pop() {
        let Message::ToReplica(address, request) = message else { continue };
        let config = config.clone();
        let reply = match request {
            _ if address.volume != volume => continue,
            ReplicaRequest::PreVote { .. } => {
                let promised = Epoch { number: 100, ..EPOCH };
                ReplicaReply::PreVote { is_granted: true, promised, config }
            }
            ReplicaRequest::Prepare => {
                let (tail, cohort_history, witnessed) = Default::default();
                let (commit_index, complete_index) = (0, 0);
                let promise = Promise {
                    config,
                    commit_index,
                    complete_index,
                    applied_indexes: Vec::new(),
                    tail,
                    cohort_history,
                    witnessed,
                    elapsed_times: None,
                    needs_all_voters: false,
                };
                ReplicaReply::Promise(Box::new(build_promise(address.epoch, promise)))
            }
            ReplicaRequest::Configure(config) => ReplicaReply::Ack {
                version: config.version,
                indexes: Vec::from_iter(Some(1..100)),
                credit: Default::default(),
                stamp: Stamp { cohort: CohortId(1), boot_number: 1, ..Stamp::default() },
            },
            ReplicaRequest::Lease(lease) if lease.has_progress => return true,
            _ => continue,
        };
        messages.extend(host.send_message(Message::FromReplica(address, reply)));
    }
    false
}

fn check_only_one_takeover_stops(expected: &str, violate: impl Fn(Epoch, Promise) -> Promise) {
    let mut host = Host::new(1);
    assert!(!run_takeover(&mut host, VolumeId(1), violate));
    assert!(run_takeover(&mut host, VolumeId(2), |_, promise| promise));
    let [incident] = &host.0.list_incidents()[..] else { panic!("expected one incident") };
    assert_eq!((incident.volume, incident.kind), (VolumeId(1), IncidentKind::InvariantViolated));
    assert!(incident.description.contains(expected), "{incident:?}");
}

#[test]
fn a_promise_with_a_config_of_the_candidates_own_epoch_stops_only_its_volume() {
    check_only_one_takeover_stops("which is not older", |epoch, mut promise| {
        Arc::make_mut(&mut promise.config).version.epoch = epoch;
        promise
    });
}

#[test]
fn a_commit_outside_the_history_stops_only_its_volume() {
    check_only_one_takeover_stops("outside the history", |_, mut promise| {
        for index in 1..=20 {
            let epoch = Epoch { number: index, ..EPOCH };
            Arc::make_mut(&mut promise.config).epoch_history.start_epoch(epoch, index - 1);
            let operation = Operation::Zero { first_block: 0, block_count: 1 };
            promise.tail.push(Entry { epoch, index, operation });
        }
        // Above the commit index, so the candidate prunes the epochs of uncommitted entries.
        Promise { complete_index: 20, ..promise }
    });
}
