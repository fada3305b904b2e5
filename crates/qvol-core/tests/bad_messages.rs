//! Well-formed messages that no correct node sends. `fuzz/` finds such cases.

use std::{sync::Arc, time::Duration};

use qvol_core::*;
use qvol_testing::{Node, NodeOptions};

#[test]
fn two_configs_with_one_version_cause_no_message_loop() {
    let host = HostInfo::new("host".into(), String::new());
    let options = NodeOptions {
        role: Role::Host(host),
        settings: Settings::default(),
        seed: 1,
        start_time: Duration::ZERO,
        catalog: CatalogCopy::default(),
        evidence: Default::default(),
    };
    let mut node = Node::new(options, MemoryStorage::default()).unwrap();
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
