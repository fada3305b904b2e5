//! Reads versions 1 to 4 of the catalog cache. Each is a sequence of maps in postcard, which names no
//! field, so these types must not change. Each version appended maps to the one before.

use std::{collections::BTreeMap, sync::Arc};

use qvol_core::{
    AbandonedVolume, CatalogCopy, ClusterPolicy, HostInfo, NodeId, VolumeId, VolumeLocation,
};
use serde::de::DeserializeOwned;

const MAGICS: [&[u8]; 4] = [b"qvolcat1", b"qvolcat2", b"qvolcat3", b"qvolcat4"];

type Id = [u8; 8];
type Location = (Id, Vec<Id>);
type Host = (String, String, String, String, Option<String>, Option<String>, bool, u64);

pub(super) fn has_magic(bytes: &[u8]) -> bool {
    MAGICS.iter().any(|magic| bytes.starts_with(magic))
}

fn take_map<K: DeserializeOwned, V: DeserializeOwned>(body: &mut &[u8]) -> Option<Vec<(K, V)>> {
    let (entries, rest) = postcard::take_from_bytes(body).ok()?;
    *body = rest;
    Some(entries)
}

fn convert_location((volume, nodes): Location) -> VolumeLocation {
    let nodes = nodes.into_iter().map(|node| NodeId(u64::from_le_bytes(node))).collect();
    VolumeLocation::new(VolumeId(u64::from_le_bytes(volume)), nodes)
}

fn convert_host((id, host): (Id, Host), policy: &mut ClusterPolicy) -> (NodeId, HostInfo) {
    let (name, rack, peer_address, admin_address, nbd_socket, nbd_address, is_draining, version) =
        host;
    let host = HostInfo {
        disks: Default::default(),
        peer_address,
        admin_address,
        nbd_socket,
        nbd_address,
        version,
        ..HostInfo::new(name, rack)
    };
    let node = NodeId(u64::from_le_bytes(id));
    policy.merge_legacy_drain(node, is_draining, version);
    (node, host)
}

pub(super) fn decode_catalog(magic: &[u8], mut body: &[u8]) -> Option<CatalogCopy> {
    let version = MAGICS.iter().position(|other| *other == magic)? + 1;
    let mut policy = ClusterPolicy::default();
    let hosts = take_map(&mut body)?.into_iter().map(|it| convert_host(it, &mut policy)).collect();
    let volumes = take_map::<String, _>(&mut body)?.into_iter();
    let volumes = BTreeMap::from_iter(volumes.map(|(name, it)| (name, convert_location(it))));
    let mut duplicates: BTreeMap<String, Vec<_>> = BTreeMap::new();
    let mut abandoned_volumes = BTreeMap::new();
    if version >= 2 {
        for (name, locations) in take_map::<String, Vec<Location>>(&mut body)? {
            duplicates.insert(name, locations.into_iter().map(convert_location).collect());
        }
    }
    if version >= 3 {
        for (volume, name) in take_map::<Id, String>(&mut body)? {
            let location = convert_location((volume, Vec::new()));
            match volumes.contains_key(&name) {
                true => duplicates.entry(name).or_default().push(location),
                false => {
                    _ = abandoned_volumes
                        .insert(location.volume, AbandonedVolume { name, location })
                }
            }
        }
        // The volumes that took the names of others, as peers had reported.
        take_map::<Id, Location>(&mut body)?;
    }
    if version >= 4 {
        // The duplicates of removed records, which the store has too.
        take_map::<Id, String>(&mut body)?;
    }
    // The checksum does not cover the version, but a body of another version has another length.
    body.is_empty().then(|| CatalogCopy {
        hosts: Arc::new(hosts),
        policy: Arc::new(policy),
        volumes: volumes.into(),
        duplicates: Arc::new(duplicates),
        abandoned_volumes: Arc::new(abandoned_volumes),
        ..CatalogCopy::default()
    })
}
