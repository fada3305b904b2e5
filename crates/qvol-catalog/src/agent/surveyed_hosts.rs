//! After a wipe or restore, the store lacks the names of the volumes that only silent hosts hold. So no
//! create takes a chosen name until the store has the names of all hosts but one.

use std::{collections::BTreeSet, rc::Rc};

use qvol_core::NodeId;

use super::{context::Context, io::Failure};
use crate::{Entry, Guard, Transaction, records::*};

/// A volume that has a quorum has two replicas, so one host cannot hide it.
const MAX_UNSURVEYED_HOST_COUNT: usize = 1;
/// Bounds an error message.
const MAX_NAMED_HOST_COUNT: usize = 8;

fn decode_hosts(entry: &Entry) -> BTreeSet<NodeId> {
    decode(entry).unwrap_or_default()
}

/// While this holds, a host that has answered this node once counts as surveyed, so the names in its
/// answer must count too, even if the host is now unreachable.
pub(super) async fn may_store_lack_names(context: &Context) -> Result<bool, Failure> {
    Ok(context.io.get_entry(SURVEYED_KEY).await?.is_some())
}

/// Fails if the hosts that neither the store nor this node's survey has heard from may hide a volume.
pub(super) async fn check_surveyed_hosts(context: &Context) -> Result<(), Failure> {
    let mut missing = context.surveyor.state.borrow().list_missing_hosts();
    if missing.len() <= MAX_UNSURVEYED_HOST_COUNT {
        return Ok(());
    }
    let entries = context.reader.read_prefix(SURVEYED_KEY.into()).await?;
    let Some(entry) = entries.into_iter().find(|it| it.key == SURVEYED_KEY) else { return Ok(()) };
    let surveyed = decode_hosts(&entry);
    missing.retain(|node, _| !surveyed.contains(node));
    if missing.len() <= MAX_UNSURVEYED_HOST_COUNT {
        return Ok(());
    }
    let names = Vec::from_iter(missing.values().take(MAX_NAMED_HOST_COUNT).map(String::as_str));
    Err(Failure::Cluster(format!(
        "the store is new or restored, and {} hosts that may have a volume of this name have not \
         answered since ({}): start all but one of them, or run `qvol host remove` for those that \
         will never return",
        missing.len(),
        names.join(", ")
    )))
}

/// Adds `answered`, whose names the store now has, to `entry`. Removes that once enough hosts are in it.
pub(super) async fn record_surveyed_hosts(
    context: &Rc<Context>,
    entry: Entry,
    answered: BTreeSet<NodeId>,
) -> Result<(), Failure> {
    let mut surveyed = decode_hosts(&entry);
    surveyed.extend(answered);
    let hosts = context.io.get_local_catalog().await?.hosts;
    let missing_count = hosts.keys().filter(|node| !surveyed.contains(node)).count();
    let value = (missing_count > MAX_UNSURVEYED_HOST_COUNT).then(|| encode(&surveyed));
    if value == entry.value {
        return Ok(());
    }
    let writes = vec![(entry.key.clone(), value)];
    let guards = vec![Guard::Equals(entry.key, entry.value)];
    Ok(context.committer.commit(Transaction { guards, writes }).await?)
}
