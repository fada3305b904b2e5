//! Records the volumes that share a name, from sources other than the hosts' reports.

use std::rc::Rc;

use super::{abandonment::abandon_volume, context::Context, io::Failure};
use crate::{Guard, StoreError, Transaction, records::*};

/// Every node caches them, and probes them at each handshake.
pub(super) const MAX_DUPLICATE_COUNT: usize = 16;

/// Writes this node's cached duplicates, and their owners, to a wiped or restored store. The reports
/// alone would give each name to whichever of its volumes has a running host.
pub(super) async fn restore_duplicates(context: &Rc<Context>) -> Result<(), Failure> {
    let cached = context.io.get_local_catalog().await?;
    for (name, duplicates) in cached.duplicates.iter() {
        let owner = cached.volumes.get(name).cloned().map(VolumeRecord::from_location);
        let owner = owner.map(|owner| VolumeRecord { duplicates: duplicates.clone(), ..owner });
        let others = duplicates.iter().cloned().map(VolumeRecord::from_location);
        for record in owner.into_iter().chain(others) {
            add_volume(context, name, record).await?;
        }
    }
    Ok(())
}

/// Makes the record of `name` mention the volume of `new`, unless that is deleted. It gets the name if
/// that is free, or if the stored owner is among its duplicates and the stored record predates it.
pub(super) async fn add_volume(
    context: &Rc<Context>,
    name: &str,
    new: VolumeRecord,
) -> Result<(), StoreError> {
    let key = get_volume_key(name);
    let (_, [entry, tombstone]) =
        context.io.get_entries([&key, &get_tombstone_key(new.volume)]).await?;
    if tombstone.as_ref().is_some_and(is_deletion) {
        return Ok(());
    }
    let record = match entry.as_ref().and_then(decode::<VolumeRecord>) {
        None => new,
        Some(stored) if stored.has_volume(new.volume) && new.is_abandoned => {
            return abandon_volume(context, name, new.get_location()).await;
        }
        Some(stored) if stored.has_volume(new.volume) => return Ok(()),
        Some(stored) => {
            let (mut owner, other) =
                if new.has_volume(stored.volume) { (new, stored) } else { (stored, new) };
            for location in [other.get_location()].into_iter().chain(other.duplicates) {
                if !owner.has_volume(location.volume) {
                    owner.duplicates.push(location);
                }
            }
            owner.duplicates.truncate(MAX_DUPLICATE_COUNT);
            owner
        }
    };
    let guards = vec![Guard::Equals(key.clone(), entry.and_then(|entry| entry.value))];
    let writes = vec![(key, Some(encode(&record)))];
    context.committer.commit(Transaction { guards, writes }).await
}
