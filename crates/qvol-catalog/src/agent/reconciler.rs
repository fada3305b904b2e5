//! The elected reconciler: finishes abandoned intents, repairs the catalog and compacts the store.
//!
//! Election only saves work. Every write is guarded, so two reconcilers at once are safe.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use futures::{
    StreamExt,
    future::{OptionFuture, join3},
    stream::FuturesUnordered,
};
use qvol_core::{HostCall, REPLICA_COUNT, VolumeLocation};

use super::{
    abandonment::restore_abandonments,
    context::Context,
    duplicates::restore_duplicates,
    follow::follow_replicas,
    intent::list_intents,
    intent_driver::adopt_intents,
    io::{CALL_TIMEOUT, Failure},
    migration::migrate_store,
    moves::drain::restore_drain_intents,
    policy::restore_policy,
    reporter::MAX_REPORTED_VOLUME_COUNT,
    surveyed_hosts::record_surveyed_hosts,
    tombstones::Pruner,
    volume_index::ReportSource,
};
use crate::{Entry, Guard, Revision, StoreRequest, Transaction, records::*};

/// The reporter renews the lease every 10 to 17 s.
const LEASE_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a repair waits for hosts that may hold every replica of some volume.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(30);
/// The store keeps between one and two of these of history.
const COMPACTION_INTERVAL: Duration = Duration::from_secs(60);
const SURVEY_INTERVAL: Duration = Duration::from_secs(10);
pub(super) const STATUS_PAGE_SIZE: usize = 64;
/// How many hosts a reconciler asks to decide whether it is cut off.
const REACHABILITY_SAMPLE_SIZE: usize = 16;

#[derive(Default)]
pub(super) struct Election {
    lease: Option<Entry>,
    /// How long `lease` has been unchanged while the store answered. No two clocks are compared.
    lease_age: Duration,
    last_poll_time: Option<Duration>,
    is_reconciling: Rc<Cell<bool>>,
}

impl Election {
    /// Call after each poll.
    pub async fn advance(&mut self, context: &Rc<Context>, is_available: bool) {
        let now = context.io.get_time();
        let last_poll_time =
            std::mem::replace(&mut self.last_poll_time, is_available.then_some(now));
        if !is_available {
            return;
        }
        let lease = context.syncer.state.borrow().leader.clone();
        self.lease_age += now - last_poll_time.unwrap_or(now);
        if lease != self.lease {
            (self.lease, self.lease_age) = (lease, Duration::ZERO);
        }
        if context.syncer.state.borrow().is_leader() {
            if !self.is_reconciling.replace(true) {
                let is_reconciling = self.is_reconciling.clone();
                context.spawn(async move |context| {
                    run_reconciler(context).await;
                    is_reconciling.set(false);
                });
            }
        } else if self.lease_age > LEASE_TIMEOUT {
            self.lease_age = Duration::ZERO;
            let holder = self.lease.as_ref().and_then(|entry| entry.value.clone());
            let claim = Transaction {
                guards: vec![Guard::Equals(LEADER_KEY.into(), holder)],
                writes: vec![(
                    LEADER_KEY.into(),
                    Some(context.syncer.state.borrow().host_name.clone()),
                )],
            };
            // The next poll shows the outcome.
            let _ = context.committer.commit(claim).await;
        }
    }
}

#[derive(Default)]
struct Reconciler {
    start_time: Duration,
    /// Of each status record that the survey has merged.
    status_revisions: BTreeMap<String, Revision>,
    /// The head revision, survey version, names being created and `is_repaired` at the last complete comparison.
    followed: Option<(Revision, u64, BTreeSet<String>, bool)>,
    has_truncated_report: bool,
    /// The store has no [`SURVEYED_KEY`]. Only the start of a history writes one.
    has_all_names: bool,
    pruner: Pruner,
    next_reachability_check_time: Duration,
    /// When to compact, and to which revision.
    next_compaction: Option<(Duration, Revision)>,
}

/// Runs until this host loses the lease or the store's history changes.
async fn run_reconciler(context: &Rc<Context>) {
    tracing::info!("this node runs the reconciler");
    let io = &context.io;
    let history = context.syncer.state.borrow().history;
    let mut reconciler = Reconciler { start_time: io.get_time(), ..Reconciler::default() };
    while context.syncer.state.borrow().is_leader()
        && context.syncer.state.borrow().history == history
    {
        if let Err(error) = reconciler.run_pass(context, history).await {
            tracing::debug!(%error, "a reconciler pass failed and will be retried");
        }
        let interval = context.syncer.state.borrow().get_poll_interval();
        let is_repaired = context.syncer.state.borrow().is_repaired;
        io.sleep(if is_repaired { interval.max(Duration::from_secs(1)) } else { interval / 2 })
            .await;
    }
    let has_yielded = std::mem::take(&mut context.syncer.state.borrow_mut().is_yielding_lease);
    // While most hosts are down, no reconciler stays for a whole `COMPACTION_INTERVAL`.
    if let Some((time, _)) = reconciler.next_compaction.as_mut()
        && has_yielded
        && context.syncer.state.borrow().history == history
    {
        *time = Duration::ZERO;
        reconciler.compact_history(context).await;
    }
    context.intents.borrow_mut().retain(|_, progress| progress.is_active);
}

/// Whether at least half of a random sample of the other hosts answers.
async fn reaches_most_hosts(context: &Context) -> Result<bool, Failure> {
    let qvol_core::CatalogCopy { hosts, policy, .. } = context.io.get_local_catalog().await?;
    // A drained host may be stopped for good, which says nothing about this one.
    let others =
        hosts.keys().copied().filter(|node| *node != context.node && !policy.is_draining(*node));
    let sample = context.io.rng.borrow_mut().choose_multiple(others, REACHABILITY_SAMPLE_SIZE);
    let required_count = sample.len().div_ceil(2);
    let ask_host = |node| context.io.call_host(node, HostCall::GetListing(String::new()));
    let replies = FuturesUnordered::from_iter(sample.into_iter().map(ask_host));
    let answers = replies.filter(|reply| std::future::ready(reply.is_ok()));
    Ok(answers.take(required_count).count().await == required_count)
}

/// See [`crate::Operation::ListUnlistedVolumes`]. The reconciler lists a reported volume only while one
/// of its hosts answers.
pub(super) async fn list_unlisted_volumes(
    context: &Context,
    hosts: &[String],
) -> Result<Vec<(String, VolumeLocation)>, Failure> {
    let (io, mut volumes) = (&context.io, BTreeMap::new());
    let catalog = io.get_local_catalog().await?;
    for hosts in hosts.chunks(STATUS_PAGE_SIZE) {
        let keys = hosts.iter().map(|host| format!("{STATUS_PREFIX}{host}")).collect();
        let mut entries = io.execute(StoreRequest::Get(keys)).await?.entries;
        // A backup also has the reports of retired hosts.
        entries.retain(|entry| entry.revision >= context.syncer.state.borrow().history_revision);
        for replica in entries.iter().filter_map(decode::<HostReport>).flat_map(|it| it.replicas) {
            let volume = replica.record.volume;
            if catalog.list_locations(&replica.name).all(|it| it.volume != volume)
                && !catalog.is_leftover(&replica.name, volume)
            {
                let location = replica.record.get_location();
                volumes.insert(get_tombstone_key(volume), (replica.name, location));
            }
        }
    }
    for keys in Vec::from_iter(volumes.keys().cloned()).chunks(STATUS_PAGE_SIZE) {
        for entry in io.execute(StoreRequest::Get(keys.to_vec())).await?.entries {
            if is_deletion(&entry) {
                volumes.remove(&entry.key);
            }
        }
    }
    Ok(volumes.into_values().collect())
}

impl Reconciler {
    async fn run_pass(&mut self, context: &Rc<Context>, history: u64) -> Result<(), Failure> {
        // First, so that nothing else keeps the history from being compacted.
        self.compact_history(context).await;
        let is_repaired = context.syncer.state.borrow().is_repaired;
        let migration = (!is_repaired && self.followed.is_none()).then(|| migrate_store(context));
        let surveyed = (!self.has_all_names).then(|| context.io.get_entry(SURVEYED_KEY));
        let (migration, surveyed) = (OptionFuture::from(migration), OptionFuture::from(surveyed));
        let (intents, migration, surveyed) =
            join3(list_intents(context), migration, surveyed).await;
        let surveyed_entry = surveyed.transpose()?.flatten();
        let intents = intents?;
        migration.transpose()?;
        adopt_intents(context, &intents);
        if self.followed.is_none() {
            restore_abandonments(context).await?;
            // Outside a repair, the cache may be the older of the two.
            if !is_repaired {
                restore_duplicates(context).await?;
            }
        }
        self.merge_status_records(context).await?;
        self.has_all_names = surveyed_entry.is_none();
        context.surveyor.state.borrow_mut().may_lack_names = !self.has_all_names;
        // The status records may be as old as a backup, so a new reconciler asks the hosts.
        if !is_repaired || self.followed.is_none() {
            context.surveyor.survey_hosts(Duration::ZERO).await?;
        } else if self.has_truncated_report || !self.has_all_names {
            context.surveyor.survey_hosts(SURVEY_INTERVAL).await?;
        }
        if is_repaired {
            self.pruner.prune_if_due(context).await?;
        }
        let is_survey_complete = self.is_survey_complete(context);
        // A restore may have gone unnoticed, so a new reconciler does this too.
        if (!is_repaired && is_survey_complete) || (is_repaired && self.followed.is_none()) {
            let cached = context.io.get_local_catalog().await?.volumes;
            context.surveyor.state.borrow_mut().keep_unanswered_names(&cached);
        }

        let creating_names = intents.iter().filter_map(|intent| match &intent.action {
            Action::Create { spec, .. } => Some(spec.name.clone()),
            _ => None,
        });
        let head_revision = context.syncer.state.borrow().head_revision;
        let version = context.surveyor.state.borrow().volumes.version;
        let inputs = (head_revision, version, BTreeSet::from_iter(creating_names), is_repaired);
        let answered_hosts = {
            let survey = context.surveyor.state.borrow();
            let is_reported = |name: &String| survey.volumes.find_volumes(name).next().is_some();
            // `follow_replicas` writes no record for these names.
            let is_complete =
                (is_repaired || is_survey_complete) && !inputs.2.iter().any(is_reported);
            (is_complete && !self.has_all_names).then(|| survey.list_answered_hosts())
        };
        if self.followed.as_ref() != Some(&inputs) {
            follow_replicas(context, &inputs.2).await?;
            self.followed = Some(inputs);
        }
        if !is_repaired && is_survey_complete {
            let writes = vec![(REPAIRED_KEY.into(), Some(encode(&history)))];
            context.committer.commit(Transaction { guards: Vec::new(), writes }).await?;
            tracing::info!("the catalog is repaired");
            context.syncer.refresh().await?;
        }
        if let Some((entry, answered_hosts)) = surveyed_entry.zip(answered_hosts) {
            record_surveyed_hosts(context, entry, answered_hosts).await?;
        }
        restore_policy(context).await?;
        restore_drain_intents(context, &intents).await?;
        // A change of reconciler would restart the repair's timeout.
        if is_repaired {
            self.check_reachability(context).await?;
        }
        Ok(())
    }

    /// The lease needs only the store, but intents, listings and the policy need the hosts.
    async fn check_reachability(&mut self, context: &Context) -> Result<(), Failure> {
        if context.io.get_time() >= self.next_reachability_check_time {
            self.next_reachability_check_time = context.io.get_time() + SURVEY_INTERVAL;
            let is_yielding = !reaches_most_hosts(context).await?;
            context.syncer.state.borrow_mut().is_yielding_lease = is_yielding;
        }
        Ok(())
    }

    /// Whether some replica of every volume has been seen, or waiting longer is pointless.
    fn is_survey_complete(&self, context: &Context) -> bool {
        let survey = context.surveyor.state.borrow();
        let elapsed = context.io.get_time() - self.start_time;
        let max_missing_count = if elapsed > CALL_TIMEOUT { REPLICA_COUNT - 1 } else { 0 };
        let has_seen_all = survey.count_hosts() >= REPLICA_COUNT
            && survey.count_missing_hosts().is_some_and(|count| count <= max_missing_count);
        (has_seen_all && !survey.may_be_activating(..)) || elapsed > REPAIR_TIMEOUT
    }

    async fn merge_status_records(&mut self, context: &Context) -> Result<(), Failure> {
        let visit = |entry: Entry| {
            if self.status_revisions.insert(entry.key.clone(), entry.revision)
                != Some(entry.revision)
                && let Some(mut report) = decode::<HostReport>(&entry)
            {
                // A backup also has the reports of retired hosts, which nothing ever corrects.
                if entry.revision < context.syncer.state.borrow().history_revision {
                    report.replicas.clear();
                }
                self.has_truncated_report |= report.replicas.len() >= MAX_REPORTED_VOLUME_COUNT;
                context
                    .surveyor
                    .state
                    .borrow_mut()
                    .volumes
                    .merge_report(ReportSource::Store(entry.key), report);
            }
        };
        Ok(context.io.list_entries(STATUS_PREFIX, STATUS_PAGE_SIZE, visit).await?)
    }

    /// A failure must not end the pass: etcd with authentication lets only the role `root` compact.
    async fn compact_history(&mut self, context: &Context) {
        let now = context.io.get_time();
        match self.next_compaction {
            Some((time, _)) if now < time => return,
            Some((_, revision)) => {
                if let Err(error) = context.io.execute(StoreRequest::Compact(revision)).await {
                    tracing::warn!(%error, "cannot compact the store's history");
                }
            }
            None => {}
        }
        self.next_compaction =
            Some((now + COMPACTION_INTERVAL, context.syncer.state.borrow().revision));
    }
}
