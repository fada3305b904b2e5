//! Which hosts a clone contacts.

use std::collections::BTreeSet;

use qvol_admin::CloneRequest;
use qvol_core::*;

use crate::{fleet::*, server::TestServer};

#[test]
fn clone_of_an_image_that_every_host_has_asks_nine_of_600_hosts() {
    let mut fleet = Fleet::new(600);
    let origin = ImageOrigin {
        volume: fleet.add_volume("base", [100, 200, 300]).volume,
        snapshot: SnapshotId(7),
        volume_name: "base".into(),
        snapshot_name: "golden".into(),
        size_bytes: 1 << 30,
        tenant: None,
    };
    let copy = ImageStatus {
        origin,
        content: Some(ImageContent { hash: 1, data_bytes: 0 }),
        copied_bytes: 1 << 30,
        allocated_bytes: 0,
        corrupt_block_count: 0,
        replica_count: 100,
    };
    let disk = DiskStatus { images: vec![copy].into(), ..DiskStatus::default() };
    fleet.hosts.values_mut().for_each(|host| _ = host.disks.insert(Slot(0), disk.clone()));
    let server = TestServer::start(fleet);

    // The catalog's tests cover the create itself.
    let request = CloneRequest {
        generate_names: true,
        further_count: 1,
        nodes: vec!["host0".into()],
        ..CloneRequest::default()
    };
    let snapshot = format!("golden:{}", SnapshotId(7)).parse().unwrap();
    let report = server.client.clone_snapshot(&"base".into(), &snapshot, &request).unwrap();
    assert!(report.publication.is_complete);
    let fleet = server.lock_fleet();
    let called_hosts = BTreeSet::from_iter(fleet.calls.iter().filter_map(|call| match call {
        Call::Host(node, _) => Some(node),
        Call::GetCatalog => None,
        call => panic!("{call:?} may reach any host"),
    }));
    assert_eq!(called_hosts.len(), 9);
}
