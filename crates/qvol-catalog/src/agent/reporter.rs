//! Keeps this host's registration and status in the store true, with few writes.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use qvol_core::{
    CallError, CatalogCopy, HostInfo, HostStatus, VolumeId, VolumeTable, list_volume_changes,
};

use super::{context::Context, io::Failure, migration::migrate_drains};
use crate::{Entry, Guard, Transaction, records::*};

/// The least time between two writes, failed ones included.
const WRITE_INTERVAL: Duration = Duration::from_secs(10);
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A disk that is not open this long after the start no longer delays the report of the others.
const DISK_OPEN_TIMEOUT: Duration = Duration::from_secs(10);
/// The records can change unnoticed: by a write that timed out and is applied late, or by a restore
/// that keeps the revision from going back (`etcdutl snapshot restore --bump-revision`).
const REREAD_INTERVAL: Duration = Duration::from_secs(60);
/// Keeps two versions of a report within one transaction. The reconciler asks a host that reaches
/// this many for the rest.
pub(super) const MAX_REPORTED_VOLUME_COUNT: usize = 1000;

/// Returns how often a background task may ask for `status`, so that it takes about 1% of a gateway.
pub(super) fn get_min_poll_interval(status: &HostStatus) -> Duration {
    Duration::from_millis(status.replicas.len() as u64)
}

#[derive(Default)]
pub(super) struct Reporter {
    next_check_time: Duration,
    /// `None` at the start and after a write, whose outcome may be unknown.
    stored: Option<StoredRecords>,
    listed: ListedVolumes,
}

/// Indexes the node's [`CatalogCopy::volumes`] by id.
#[derive(Default)]
struct ListedVolumes {
    table: VolumeTable,
    name_counts: BTreeMap<VolumeId, u32>,
}

impl ListedVolumes {
    fn set_table(&mut self, table: &VolumeTable) {
        for change in list_volume_changes(&self.table, table) {
            if let Some(new) = change.new {
                *self.name_counts.entry(new.volume).or_default() += 1;
            }
            if let Some(old) = change.old
                && let Some(count @ 2..) = self.name_counts.remove(&old.volume)
            {
                self.name_counts.insert(old.volume, count - 1);
            }
        }
        self.table = table.clone();
    }
}

struct StoredRecords {
    history: u64,
    read_time: Duration,
    host: Option<HostInfo>,
    status: Option<Entry>,
}

impl Reporter {
    pub async fn report_if_due(&mut self, context: &Rc<Context>) -> Result<(), Failure> {
        let io = &context.io;
        let now = io.get_time();
        if now < self.next_check_time {
            return Ok(());
        }
        self.next_check_time = now + CHECK_INTERVAL;
        let mut status = context.io.get_partial_status(context.node).await?;
        self.next_check_time = now + CHECK_INTERVAL.max(get_min_poll_interval(&status));
        let is_partial = !status.has_all_disks();
        if is_partial {
            if status.uptime < DISK_OPEN_TIMEOUT || status.list_running_slots().next().is_none() {
                return Err(CallError::Busy("a disk of the host is not open".to_owned()).into());
            }
            status.replicas = status.list_running_replicas().cloned().collect();
        }
        let catalog = io.get_local_catalog().await?;
        super::name_owners::update_name_owners(context, &status, &catalog).await?;
        let (mut report, host) = (HostReport::from(&*status), status.host);
        let host_key = format!("{HOST_PREFIX}{}", host.name);
        let status_key = format!("{STATUS_PREFIX}{}", host.name);
        let history = context.syncer.state.borrow().history;
        let stored = match self.stored.take() {
            Some(stored)
                if stored.history == history && now < stored.read_time + REREAD_INTERVAL =>
            {
                stored
            }
            _ => {
                let (_, [host, status]) = context.io.get_entries([&host_key, &status_key]).await?;
                // The write below replaces a record of an earlier release.
                migrate_drains(context, host.as_slice()).await?;
                StoredRecords {
                    history,
                    read_time: now,
                    host: host.as_ref().and_then(decode),
                    status,
                }
            }
        };

        // The guard makes a delayed write fail instead of undoing a later one.
        let stored_value = stored.status.as_ref().and_then(|entry| entry.value.clone());
        let guards = vec![Guard::Equals(status_key.clone(), stored_value)];
        let mut transaction = Transaction { guards, writes: Vec::new() };
        let stored_report = stored.status.as_ref().and_then(decode::<HostReport>);
        if let Some(stored_report) = stored_report.as_ref().filter(|_| is_partial) {
            keep_unlisted_replicas(&mut report, stored_report);
        }
        self.listed.set_table(&catalog.volumes);
        let report = limit_report(&catalog, &self.listed, report);
        // Only a write shows that a store which refused one, such as a full etcd, works again.
        let has_failed_write = io.health.borrow().consecutive_write_failure_count > 0;
        if has_failed_write
            || stored_report.is_none_or(|it| {
                !it.is_equivalent(&report) || corrects_listing(&report, &it, &catalog)
            })
        {
            transaction.writes.push((status_key, Some(encode(&report))));
        }
        if stored.host.as_ref() != Some(&host) {
            transaction.writes.push((host_key, Some(encode(&host))));
        }
        // The lease is renewed in the same transaction, so the reconciler writes no more often.
        if context.syncer.state.borrow().is_leader()
            && !context.syncer.state.borrow().is_yielding_lease
        {
            transaction.guards.push(Guard::Equals(LEADER_KEY.into(), Some(host.name.clone())));
            transaction.writes.push((LEADER_KEY.into(), Some(host.name)));
        }
        if transaction.writes.is_empty() {
            self.stored = Some(stored);
            return Ok(());
        }
        let jitter = io.generate_jitter(WRITE_INTERVAL / 5);
        self.next_check_time = io.get_time() + WRITE_INTERVAL + jitter;
        Ok(context.committer.commit(transaction).await?)
    }
}

/// Whether `report` has a newer version than the equivalent `stored` of a volume that `catalog` lists
/// on other hosts. After a move away and back, only that version outranks the listing.
fn corrects_listing(report: &HostReport, stored: &HostReport, catalog: &CatalogCopy) -> bool {
    report.replicas.iter().zip(&stored.replicas).any(|(new, old)| {
        new.record.version > old.record.version
            && catalog.volumes.get(&new.name).is_some_and(|listed| {
                listed.volume == new.record.volume && listed.nodes != new.record.nodes
            })
    })
}

/// Adds what `stored` lists and `report` lacks, because it may be on a disk that does not run.
fn keep_unlisted_replicas(report: &mut HostReport, stored: &HostReport) {
    report.deleted_volumes.extend(&stored.deleted_volumes);
    let get_key = |it: &ReplicaReport| (it.record.volume, it.state == ReplicaState::Diverged);
    let listed = BTreeSet::from_iter(report.replicas.iter().map(get_key));
    let unlisted = stored.replicas.iter().filter(|it| {
        !listed.contains(&get_key(it)) && !report.deleted_volumes.contains(&it.record.volume)
    });
    report.replicas.extend(unlisted.cloned());
    report.replicas.sort_by_key(|replica| replica.record.volume);
}

fn limit_report(
    catalog: &CatalogCopy,
    listed: &ListedVolumes,
    mut report: HostReport,
) -> HostReport {
    // Only this report shows a diverged replica while the host is down.
    report.replicas.sort_by_key(|replica| replica.state != ReplicaState::Diverged);
    report.replicas.truncate(MAX_REPORTED_VOLUME_COUNT);
    let duplicates = BTreeSet::from_iter(catalog.duplicates.values().flatten().map(|it| it.volume));
    let deleted = report.deleted_volumes.iter().copied().filter(|volume| {
        listed.name_counts.contains_key(volume)
            || duplicates.contains(volume)
            || catalog.abandoned_volumes.contains_key(volume)
    });
    report.deleted_volumes = deleted.take(MAX_REPORTED_VOLUME_COUNT).collect();
    report
}
