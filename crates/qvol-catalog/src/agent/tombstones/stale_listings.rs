//! Frees the names of forgotten volumes that a restored store, or a paused reconciler, has listed again.
//!
//! A volume that has lost all its replicas looks the same, and must stay listed as unavailable. So only
//! a listing that is new to this node is checked, and only once some disk may have forgotten a deletion.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use qvol_core::{HostCall, Reply, VolumeChange, VolumeId, VolumeTable, list_volume_changes};

use crate::{
    Guard, StoreError, Transaction,
    agent::{context::Context, io::Failure},
    records::*,
};

const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// By then a new volume is in its hosts' status records, so it costs no survey.
const REPORT_TIMEOUT: Duration = Duration::from_secs(20);
/// A node that is not the reconciler keeps a new listing this long, in case it becomes that.
const RETENTION: Duration = Duration::from_secs(3600);
/// Each expiry visits every new listing.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(600);
const MAX_CONCURRENT_REMOVAL_COUNT: usize = 64;

#[derive(Default)]
struct NewListings {
    /// This node's catalog at the last check. `None` until the cached one is read.
    previous: Option<VolumeTable>,
    /// By name: the volume, and when to look for its replicas.
    unconfirmed: BTreeMap<String, (VolumeId, Duration)>,
    /// Those of `unconfirmed` that came with the first catalog from the store, and are only new to this node.
    /// `None` until that catalog.
    first_names: Option<BTreeSet<String>>,
    was_store_unavailable: bool,
    next_expiry_time: Duration,
}

pub async fn remove_stale_listings(context: &Rc<Context>) {
    let mut listings = NewListings::default();
    loop {
        if let Err(error) = listings.check_catalog(context).await {
            tracing::debug!(%error, "checking the new listings failed and will be retried");
        }
        context.io.sleep(CHECK_INTERVAL).await;
    }
}

impl NewListings {
    async fn check_catalog(&mut self, context: &Context) -> Result<(), Failure> {
        let catalog = context.io.get_local_catalog().await?;
        let now = context.io.get_time();
        self.record_changes(&catalog.volumes, now);
        if self.first_names.is_none() && catalog.store_version != (0, 0) {
            self.first_names = Some(self.unconfirmed.keys().cloned().collect());
        }
        // A node that has been away caches forgotten volumes, and lists them again as the reconciler.
        for name in std::mem::take(&mut context.syncer.state.borrow_mut().missing_names) {
            if let Some(listed) = catalog.volumes.get(&name) {
                self.unconfirmed.insert(name, (listed.volume, now + REPORT_TIMEOUT));
            }
        }
        if context.io.health.borrow().is_unavailable() {
            self.was_store_unavailable = true;
            return Ok(());
        }
        // The last reports are from before the outage, in which a volume may be deleted and forgotten.
        if std::mem::take(&mut self.was_store_unavailable) {
            self.unconfirmed
                .values_mut()
                .for_each(|(_, due_time)| *due_time = now + REPORT_TIMEOUT);
        }
        if !context.syncer.state.borrow().is_leader() {
            if now >= self.next_expiry_time {
                self.next_expiry_time = now + EXPIRY_INTERVAL;
                self.unconfirmed.retain(|_, (_, due_time)| now < *due_time + RETENTION);
            }
            if !self.has_forgotten_listing(context, &catalog.volumes, now).await? {
                return Ok(());
            }
        }
        if !context.syncer.state.borrow().is_repaired || !self.retain_unreported(context, now) {
            return Ok(());
        }
        context.surveyor.survey_hosts(Duration::ZERO).await?;
        self.retain_unreported(context, now);
        let mut stale = Vec::new();
        {
            let survey = context.surveyor.state.borrow();
            let have_all_answered = !catalog.hosts.keys().any(|it| survey.is_unreachable(*it));
            let may_have_forgotten = survey.may_have_forgotten_deletions;
            if have_all_answered && !may_have_forgotten {
                self.unconfirmed.retain(|_, (_, due_time)| now < *due_time);
            }
            for (name, (volume, due_time)) in
                self.unconfirmed.iter_mut().filter(|(_, it)| it.1 <= now)
            {
                *due_time = now + REPORT_TIMEOUT;
                // The survey has not asked a host that the host table lacks.
                let mut nodes = (catalog.volumes.get(name).into_iter())
                    .flat_map(|it| it.list_unremoved_nodes(&catalog.policy));
                if may_have_forgotten
                    && have_all_answered
                    && nodes.all(|it| catalog.hosts.contains_key(&it))
                {
                    stale.push((name.as_str(), *volume));
                }
            }
        }
        {
            let index = &mut context.surveyor.state.borrow_mut().volumes;
            stale.iter().for_each(|(_, volume)| index.remove_cached(*volume));
            index.forget_unreported(now);
        }
        let removals =
            stream::iter(stale).map(|(name, volume)| remove_listing(context, name, volume));
        Ok(removals.buffer_unordered(MAX_CONCURRENT_REMOVAL_COUNT).try_collect::<()>().await?)
    }

    /// Whether a due listing includes this host, which has neither its replica nor its tombstone. It must not
    /// rely on the reconciler, whose cache may have had the listing at its start.
    async fn has_forgotten_listing(
        &mut self,
        context: &Context,
        listed: &VolumeTable,
        now: Duration,
    ) -> Result<bool, Failure> {
        let own = self.unconfirmed.iter().filter(|(name, (_, due_time))| {
            self.first_names.as_ref().is_some_and(|names| !names.contains(*name))
                && *due_time <= now
                && listed.get(*name).is_some_and(|it| it.nodes.contains(&context.node))
        });
        for (name, volume) in Vec::from_iter(own.map(|(name, it)| (name.clone(), it.0))) {
            match context.io.call_host(context.node, HostCall::ListCopies(volume)).await? {
                Reply::Copies(it) if it.replicas.is_empty() && it.location.is_none() => {
                    return Ok(true);
                }
                _ => _ = self.unconfirmed.remove(&name),
            }
        }
        Ok(false)
    }

    fn record_changes(&mut self, listed: &VolumeTable, now: Duration) {
        let Some(previous) = self.previous.replace(listed.clone()) else { return };
        for VolumeChange { name, old, new } in list_volume_changes(&previous, listed) {
            match new {
                None => {
                    self.unconfirmed.remove(name);
                    self.first_names.iter_mut().for_each(|names| _ = names.remove(name));
                }
                Some(new) if old.is_some_and(|old| old.volume == new.volume) => {}
                Some(new) => {
                    _ = self.unconfirmed.insert(name.clone(), (new.volume, now + REPORT_TIMEOUT))
                }
            }
        }
    }

    /// Drops the due listings whose volume a host has reported. Returns whether a due one is left.
    /// An earlier report proves nothing, because it may come from the backup too.
    fn retain_unreported(&mut self, context: &Context, now: Duration) -> bool {
        let has_due = |it: &Self| it.unconfirmed.values().any(|(_, due_time)| *due_time <= now);
        if has_due(self) {
            let reported = context.surveyor.state.borrow().volumes.list_reported();
            self.unconfirmed
                .retain(|_, (volume, due_time)| now < *due_time || !reported.contains(volume));
        }
        has_due(self)
    }
}

/// Writes no tombstone, which would keep what may be the last copy from being recovered.
async fn remove_listing(context: &Context, name: &str, volume: VolumeId) -> Result<(), StoreError> {
    let Some(entry) = context.io.get_entry(&get_volume_key(name)).await? else { return Ok(()) };
    if decode::<VolumeRecord>(&entry).is_none_or(|record| record.volume != volume) {
        return Ok(());
    }
    tracing::warn!(name, %volume, "freeing the name of a volume that is listed again and has no replica");
    let writes = vec![(entry.key.clone(), None)];
    let guards = vec![Guard::Equals(entry.key, entry.value)];
    context.committer.commit(Transaction { guards, writes }).await
}
