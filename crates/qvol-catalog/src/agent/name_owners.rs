//! Has each volume that shares its name with the catalog's owner record that owner in its own config.
//! No outage, wipe or restore of the store and the caches can then return the plain name to it.

use std::time::Duration;

use futures::future::join_all;
use qvol_core::{
    CatalogCopy, Command, CommandAction, CommandId, HostStatus, VolumeConfig, VolumeLocation,
};

use super::{context::Context, deletion::send_command};
use crate::{StoreError, records::*};

/// The host's report waits for the command.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(1);

/// Updates the serving volumes that have a replica on this host. Their controller may run in a frontend,
/// which has no store. The next report repeats a failed update.
pub(super) async fn update_name_owners(
    context: &Context,
    status: &HostStatus,
    catalog: &CatalogCopy,
) -> Result<(), StoreError> {
    let replicas = status.replicas.iter().filter(|replica| replica.controller_absence.is_none());
    let configs = replicas.filter_map(|replica| replica.config.as_deref()).filter(|config| {
        config.name_owner.is_some() || catalog.duplicates.contains_key(&config.name)
    });
    let update_owner = async |config: &VolumeConfig| {
        let owner = read_name_owner(context, config).await?;
        if owner != config.name_owner {
            let command = Command {
                id: CommandId(context.io.generate_id()),
                expected_version: config.version,
                action: CommandAction::SetNameOwner(owner.map(Box::new)),
            };
            _ = send_command(context, &config.into(), command, COMMAND_TIMEOUT).await;
        }
        Ok(())
    };
    join_all(configs.map(update_owner)).await.into_iter().collect()
}

/// Returns what `config.name_owner` should be. Only the deletion of an owner, with or without its
/// majority, ends its ownership. A store that merely lacks it may have been restored.
async fn read_name_owner(
    context: &Context,
    config: &VolumeConfig,
) -> Result<Option<VolumeLocation>, StoreError> {
    let entry = context.io.get_entry(&get_volume_key(&config.name)).await?;
    let record = entry.as_ref().and_then(decode::<VolumeRecord>);
    if let Some(owner) = &config.name_owner {
        let tombstone = context.io.get_entry(&get_tombstone_key(owner.volume)).await?;
        let is_abandoned =
            record.as_ref().is_some_and(|it| it.volume == owner.volume && it.is_abandoned);
        if !is_abandoned && !tombstone.as_ref().is_some_and(is_deletion) {
            return Ok(Some(owner.clone()));
        }
    }
    // A repair may yet choose another owner.
    let is_repaired = context.syncer.state.borrow().is_repaired;
    let owner = record.filter(|record| {
        is_repaired
            && !record.is_abandoned
            && record.duplicates.iter().any(|duplicate| duplicate.volume == config.volume)
    });
    Ok(owner.map(|record| record.get_location()))
}
