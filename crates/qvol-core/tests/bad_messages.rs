//! Well-formed messages that no correct node sends. `fuzz/` finds such cases.

use std::{sync::Arc, time::Duration};

use qvol_core::*;
use qvol_testing::{Node, NodeOptions};

fn start_node() -> Node<MemoryStorage> {
    let host = HostInfo::new("host".into(), String::new());
    let options = NodeOptions {
        role: Role::Host(host),
        settings: Settings::default(),
        seed: 1,
        start_time: Duration::ZERO,
        catalog: CatalogCopy::default(),
        evidence: Default::default(),
    };
    Node::new(options, MemoryStorage::default()).unwrap()
}

#[test]
fn two_configs_with_one_version_cause_no_message_loop() {
    let mut node = start_node();
    let build_config = |replica_id| {
        let voter = Member::new(ReplicaId(replica_id), NodeId(1));
        let config = VolumeConfig::new(VolumeId(1), "disk".into(), 4096, vec![voter]);
        Arc::new(VolumeConfig {
            version: ConfigVersion { generation: 1, ..config.version },
            ..config
        })
    };
    node.handle_message(NodeId(1), Message::TakeOver(build_config(0)));
    let mut request_count = 0;
    while let Some(event) = node.pop_event() {
        if let Event::Send { to, message: Message::ToReplica(address, _) } = event {
            request_count += 1;
            assert!(request_count < 10, "requests repeat although no time passes");
            let (promised, config) = (Epoch::default(), build_config(request_count));
            let reply = ReplicaReply::PreVote { is_granted: false, promised, config };
            node.handle_message(to.node, Message::FromReplica(address, reply));
        }
    }
    assert!(request_count > 0);
}

/// The copy of a node below the config's level has lost its later fields.
#[test]
fn a_config_above_the_own_feature_level_is_not_passed_on() {
    for (feature_level, expected_count) in [(MAX_FEATURE_LEVEL, 1), (MAX_FEATURE_LEVEL + 1, 0)] {
        let mut node = start_node();
        let voters = vec![Member::new(ReplicaId(1), NodeId(1))];
        let config = VolumeConfig::new(VolumeId(1), "disk".into(), 4096, voters);
        let config = Arc::new(VolumeConfig { feature_level, ..config });
        let location = Location { config, is_committed: true, has_controller: true };
        node.handle_message(NodeId(1), Message::Location(location));
        node.handle_message(NodeId(2), Message::Locate(VolumeId(1)));
        let locations = std::iter::from_fn(|| node.pop_event())
            .filter(|event| matches!(event, Event::Send { message: Message::Location(_), .. }));
        assert_eq!(locations.count(), expected_count);
    }
}
