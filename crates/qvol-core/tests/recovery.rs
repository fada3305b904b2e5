//! A recovery's source on a single node.

use std::time::Duration;

use qvol_core::*;
use qvol_testing::{Node, NodeOptions};

fn start_node(storage: MemoryStorage, seed: u64) -> Node<MemoryStorage> {
    let options = NodeOptions {
        role: Role::Host(HostInfo::new("host".into(), String::new())),
        settings: Settings::default(),
        seed,
        start_time: Duration::from_secs(seed),
        catalog: CatalogCopy::default(),
        evidence: Default::default(),
    };
    Node::new(options, storage).unwrap()
}

/// `now` advances until the call is answered.
fn call_host(node: &mut Node<MemoryStorage>, now: &mut Duration, call: HostCall) -> Reply {
    let call = Call::Host(node.get_id(), call);
    node.start_call(0, call, Duration::from_secs(10));
    loop {
        *now += Duration::from_millis(10);
        node.set_time(*now);
        node.poll();
        while let Some(event) = node.pop_event() {
            if let Event::CallCompleted { result, .. } = event {
                return result.unwrap();
            }
        }
    }
}

#[test]
fn replica_whose_data_is_missing_can_be_discarded_but_not_recovered() {
    let (mut node, mut now) = (start_node(MemoryStorage::default(), 1), Duration::ZERO);
    let volume = VolumeId(1);
    let create =
        HostCall::CreateReplica { volume, required_bytes: 0, is_learner: false, image: None };
    let Reply::Replica(member) = call_host(&mut node, &mut now, create) else { unreachable!() };
    let voters = vec![member];
    let config = VolumeConfig::new(volume, "disk".into(), 4096, voters);
    call_host(&mut node, &mut now, HostCall::ActivateVolume(config.into()));
    let mut storage = node.into_storage();
    storage.delete_replica(member.replica);

    let (mut node, mut now) = (start_node(storage, 2), Duration::ZERO);
    let mut run_command = |action| {
        let Reply::Copies(copies) = call_host(&mut node, &mut now, HostCall::ListCopies(volume))
        else {
            unreachable!()
        };
        let expected = copies.replicas[0].version;
        let command = ReplicaCommand { expected, action, is_cancelled: false };
        call_host(&mut node, &mut now, HostCall::CommandReplica(command))
    };
    let reply = run_command(ReplicaAction::recover_as(VolumeId(2)));
    assert!(matches!(reply, Reply::Outcome(CommandOutcome::Refused(_))), "{reply:?}");
    assert_eq!(run_command(ReplicaAction::Discard), Reply::Outcome(CommandOutcome::Done));
}
