//! Rewrites the keys of format versions 1 and 2. Each repair runs this, since raising the version
//! starts one, and so does the restore of an old backup.
//!
//! Those versions freed the name of a volume that had no majority, and kept separate lists of such
//! volumes. Each now gets its name back or, if that is taken, becomes a duplicate in its record.
//! They also kept a drain in the host's record and in its intent.

use std::rc::Rc;

use futures::future::{try_join3, try_join4};
use qvol_core::{ClusterPolicy, NodeId, VolumeId, VolumeLocation};
use serde::Deserialize;

use super::{context::Context, duplicates::add_volume, io::Failure, sync::PAGE_SIZE};
use crate::{Entry, Guard, StoreError, Transaction, records::*};

/// The name of each volume that was deleted without a majority, by volume id.
const ABANDONED_PREFIX: &str = "catalog/abandoned/";
/// By volume name, the other volumes that its last removed record listed.
const RIVALS_PREFIX: &str = "rivals/";
const MIGRATED_TOMBSTONES_KEY: &str = "migrated-tombstones";

/// A value under [`DELETED_PREFIX`] for a volume that was deleted without a majority.
#[derive(Deserialize)]
struct AbandonmentTombstone {
    name: String,
}

/// One key of an earlier format, and the volumes of `name` that it lists.
struct LegacyEntry {
    entry: Entry,
    name: String,
    locations: Vec<VolumeLocation>,
    is_abandoned: bool,
}

fn parse_abandonment(entry: Entry, prefix: &str, name: String) -> Option<LegacyEntry> {
    let volume: VolumeId = entry.key[prefix.len()..].parse().ok()?;
    let locations = vec![VolumeLocation::new(volume, Vec::new())];
    Some(LegacyEntry { entry, name, locations, is_abandoned: true })
}

async fn list_legacy_entries(
    context: &Context,
    prefix: &str,
    parse: impl Fn(Entry) -> Option<LegacyEntry>,
) -> Result<Vec<LegacyEntry>, StoreError> {
    let mut entries = Vec::new();
    context.io.list_entries(prefix, PAGE_SIZE, |entry| entries.extend(parse(entry))).await?;
    Ok(entries)
}

/// The fields of a value under [`HOST_PREFIX`] that a drain used.
#[derive(Deserialize)]
struct LegacyHost {
    name: String,
    is_draining: bool,
    version: u64,
}

/// Passes the drains in these hosts' records and intents to the node's policy. The reconciler then
/// stores it.
pub(super) async fn migrate_drains(context: &Context, entries: &[Entry]) -> Result<(), Failure> {
    let mut policy = ClusterPolicy::default();
    for entry in entries {
        let (host, is_draining, unix_time) = match (decode::<LegacyHost>(entry), decode(entry)) {
            (Some(host), _) => (host.name, host.is_draining, host.version),
            (_, Some(Intent { action: Action::Drain { host }, unix_time, .. })) => {
                (host, true, unix_time)
            }
            (_, Some(Intent { action: Action::CancelDrain { host }, unix_time, .. })) => {
                (host, false, unix_time)
            }
            _ => continue,
        };
        policy.merge_legacy_drain(NodeId::from_name(&host), is_draining, unix_time);
    }
    if !policy.hosts.is_empty() {
        context.io.merge_policy(context.node, policy.into()).await?;
    }
    Ok(())
}

pub(super) async fn migrate_store(context: &Rc<Context>) -> Result<(), Failure> {
    let list_entries = async |prefix: &str| {
        let mut entries = Vec::new();
        context.io.list_entries(prefix, PAGE_SIZE, |entry| entries.push(entry)).await?;
        Ok(entries)
    };
    let drain_prefix = format!("{INTENT_PREFIX}drain/");
    let (hosts, intents, ()) =
        try_join3(list_entries(HOST_PREFIX), list_entries(&drain_prefix), migrate_names(context))
            .await?;
    migrate_drains(context, &[hosts, intents].concat()).await
}

async fn migrate_names(context: &Rc<Context>) -> Result<(), StoreError> {
    // All at once, because the first creates of a new cluster wait for its repair.
    let (tombstones, abandonments, rivals, marker) = try_join4(
        list_legacy_entries(context, DELETED_PREFIX, |entry| {
            let name = decode::<AbandonmentTombstone>(&entry)?.name;
            parse_abandonment(entry, DELETED_PREFIX, name)
        }),
        list_legacy_entries(context, ABANDONED_PREFIX, |entry| {
            let name = decode(&entry)?;
            parse_abandonment(entry, ABANDONED_PREFIX, name)
        }),
        list_legacy_entries(context, RIVALS_PREFIX, |entry| {
            let name = entry.key[RIVALS_PREFIX.len()..].to_owned();
            let locations = decode(&entry).unwrap_or_default();
            Some(LegacyEntry { entry, name, locations, is_abandoned: false })
        }),
        context.io.get_entry(MIGRATED_TOMBSTONES_KEY),
    )
    .await?;
    let legacy_entries = [tombstones, abandonments, rivals].into_iter().flatten();
    for LegacyEntry { entry, name, locations, is_abandoned } in legacy_entries {
        for location in locations {
            let record = VolumeRecord { is_abandoned, ..VolumeRecord::from_location(location) };
            add_volume(context, &name, record).await?;
        }
        let guards = vec![Guard::Equals(entry.key.clone(), entry.value)];
        context.committer.commit(Transaction { guards, writes: vec![(entry.key, None)] }).await?;
    }
    if marker.is_some() {
        let writes = vec![(MIGRATED_TOMBSTONES_KEY.into(), None)];
        context.committer.commit(Transaction { guards: Vec::new(), writes }).await?;
    }
    Ok(())
}
