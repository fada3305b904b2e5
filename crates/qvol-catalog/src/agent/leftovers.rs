//! Deletes this host's replicas of volumes whose tombstone only the store still has. The peers that
//! committed the deletion normally say so, but they may have lost their disks since.

use std::{collections::BTreeMap, time::Duration};

use qvol_core::{HostCall, HostStatus};

use super::{context::Context, io::Failure};
use crate::{
    StoreRequest,
    records::{get_tombstone_key, is_deletion},
};

/// Leaves the usual case to the peers, and keeps a restart of the fleet from causing any read.
const MIN_CONTROLLER_ABSENCE: Duration = Duration::from_secs(30);
/// Within etcd's limit of 128 operations in a transaction.
const MAX_KEY_COUNT: usize = 64;

pub(super) async fn delete_leftovers(
    context: &Context,
    status: &HostStatus,
) -> Result<(), Failure> {
    let orphans = status
        .replicas
        .iter()
        .filter(|replica| replica.controller_absence > Some(MIN_CONTROLLER_ABSENCE));
    let mut configs = Vec::from_iter(orphans.filter_map(|replica| replica.config.as_ref()));
    if configs.is_empty() {
        return Ok(());
    }
    let listed = context.io.get_local_catalog().await?.volumes;
    configs.retain(|config| {
        listed.get(&config.name).is_none_or(|location| location.volume != config.volume)
    });
    for configs in configs.chunks(MAX_KEY_COUNT) {
        let volumes: BTreeMap<_, _> = configs
            .iter()
            .map(|config| (get_tombstone_key(config.volume), config.volume))
            .collect();
        let request = StoreRequest::Get(volumes.keys().cloned().collect());
        let tombstones = context.io.execute(request).await?.entries;
        for volume in tombstones
            .iter()
            .filter(|entry| is_deletion(entry))
            .filter_map(|tombstone| volumes.get(&tombstone.key))
        {
            tracing::info!(%volume, "deleting a leftover replica of a deleted volume");
            context.io.call_host(context.node, HostCall::TombstoneVolume(*volume)).await?;
        }
    }
    Ok(())
}
