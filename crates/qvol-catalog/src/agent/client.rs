//! Validates an operator's request, records its intent and waits for the outcome.

use std::{cell::Cell, collections::BTreeSet, rc::Rc, time::Duration};

use futures::{StreamExt, channel::oneshot, stream};
use qvol_core::{
    CallError, CatalogCopy, ClusterPolicy, Command, CommandAction, CommandOutcome, NodeId,
    REPLICA_COUNT, VolumeId, VolumeLocation, flow::Backoff, validate_chosen_name, validate_name,
    validate_size,
};

use super::{
    abandonment::abandon_volume,
    context::{Context, Outcome},
    create::{build_exists_error, build_reserved_error, find_existing_volume, get_outcome},
    deletion::{cancel_create, send_command, write_tombstone},
    follow::update_record,
    generated_names::{allocate_in_sample, allocate_volume, start_volume},
    intent::list_intents,
    intent_driver::start_driving,
    io::Failure,
    moves::drain::{check_drain_change, list_diverged_volumes},
    policy::{finalize_upgrade, remove_host, update_policy},
    reconciler::list_unlisted_volumes,
    tenant_locks::{lock_tenant, unlock_tenant},
    volume::build_not_found_error,
};
use crate::{records::*, *};

/// Lets a request try two members that do not answer before it reaches one that does.
const STORE_RETRY_TIMEOUT: Duration = Duration::from_secs(8);
/// Covers a takeover, after which the new controller knows the outcome.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(8);
/// Bounds what a store that has just failed adds to a delete.
const DELETION_RECORD_TIMEOUT: Duration = Duration::from_secs(2);
/// Covers a host that is still joining or has just returned.
const PLACEMENT_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a host that has answered during a batch may be silent, before the rest is refused.
const BUSY_HOST_TIMEOUT: Duration = Duration::from_secs(15);
/// Bounds the wait for the local catalog to show a change that is already complete.
const FINAL_SYNC_TIMEOUT: Duration = Duration::from_secs(1);
/// Each round of creates waits for the slowest hosts, so a larger fleet gets larger rounds.
const CONCURRENT_CREATES_PER_HOST: usize = 8;
const MIN_CONCURRENT_CREATE_COUNT: usize = 256;
const MAX_CONCURRENT_CREATE_COUNT: usize = 4096;
const MAX_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

struct Request<'a> {
    context: &'a Rc<Context>,
    start_time: Duration,
    deadline: Duration,
    /// Set by the first failure to reach the store, so that the rest of a batch fails at once.
    has_store_failed: Cell<bool>,
}

pub(super) async fn run_operation(
    context: &Rc<Context>,
    operation: Operation,
    timeout: Duration,
) -> OperationResult {
    let io = &context.io;
    let start_time = io.get_time();
    let deadline = start_time + timeout.min(MAX_TIMEOUT);
    let request = Request { context, start_time, deadline, has_store_failed: Cell::new(false) };
    validate_operation(&operation).map_err(IntentError::Invalid)?;
    if !matches!(
        operation,
        Operation::CreateGeneratedVolumes(_) | Operation::SendDeleteCommand { .. }
    ) {
        request.retry(async || context.syncer.refresh().await).await?;
    }
    let reply = match operation {
        Operation::CreateVolumes(specs) => {
            request.create_volumes(specs, Request::create_volume).await
        }
        Operation::CreateGeneratedVolumes(specs) => {
            return Ok(request.create_volumes(specs, Request::create_generated_volume).await);
        }
        Operation::ResizeVolume { name, location: Some(location), size_bytes } => {
            request.resize_volume(&name, location, size_bytes).await?
        }
        Operation::ResizeVolume { name, location: None, size_bytes } => {
            request.resize_named_volume(&name, size_bytes).await?
        }
        Operation::SendDeleteCommand { name, location, command } => {
            return request.send_delete_command(name, location, command).await;
        }
        Operation::QueueDelete { name, location, last_index, tail } => {
            request.run_intent(Action::Delete { name, location, last_index, tail }).await?
        }
        Operation::AbandonVolume { name, volume } => {
            let location = VolumeLocation::new(volume, Vec::new());
            let abandon = async || Ok(abandon_volume(context, &name, location.clone()).await?);
            request.retry_or_explain(abandon).await.map_err(IntentError::UnknownOutcome)?;
            OperationReply::Done
        }
        Operation::CheckDeletion(volume) => {
            let key = get_tombstone_key(volume);
            let entry = request.retry(async || Ok(context.io.get_entry(&key).await?)).await?;
            return Ok(OperationReply::IsDeleted(entry.as_ref().is_some_and(is_deletion)));
        }
        Operation::GetRecord(name) => {
            let key = get_volume_key(&name);
            let entry = request.retry(async || Ok(context.io.get_entry(&key).await?)).await?;
            return Ok(OperationReply::Record(entry.as_ref().and_then(decode)));
        }
        Operation::CancelCreate(name, tenant) => {
            request.retry(async || cancel_create(context, &name, tenant).await).await??
        }
        Operation::DrainHost(host) => return request.set_draining(host, true).await,
        Operation::CancelDrain(host) => return request.set_draining(host, false).await,
        Operation::RemoveHost { name, removal_count } => {
            let catalog = request.retry(async || Ok(io.get_local_catalog().await?)).await?;
            let generation =
                catalog.find_generation(NodeId::from_name(&name)).ok_or_else(|| {
                    IntentError::NotFound(format!("host {name} is unknown: see `qvol host list`"))
                })?;
            let writes =
                [HOST_PREFIX, STATUS_PREFIX].map(|prefix| (format!("{prefix}{name}"), None));
            let transaction = Transaction { guards: Vec::new(), writes: writes.into() };
            request
                .change_policy(transaction, |policy, _, _| {
                    remove_host(policy, &name, generation, removal_count)
                })
                .await?
        }
        Operation::RevokeInvitations { name, generation } => {
            let node = NodeId::from_name(&name);
            let revoke = |policy: &mut ClusterPolicy, catalog: &CatalogCopy, _| {
                if catalog.find_generation(node).is_some() {
                    return Err(IntentError::Refused(format!(
                        "host {name} has just joined: retry"
                    )));
                }
                policy.ban_host(node, generation);
                Ok(())
            };
            request.change_policy(Transaction::default(), revoke).await?
        }
        Operation::ListUnlistedVolumes(hosts) => {
            let volumes = request.retry(async || list_unlisted_volumes(context, &hosts).await);
            return Ok(OperationReply::Volumes(volumes.await?));
        }
        Operation::RevokeCertificate(serial) => {
            let revoke = |policy: &mut ClusterPolicy, _: &CatalogCopy, _| {
                policy.revoked_serials.insert(serial.clone());
                Ok(())
            };
            request.change_policy(Transaction::default(), revoke).await?
        }
        Operation::FinalizeUpgrade(level) => {
            request
                .change_policy(Transaction::default(), |policy, catalog, _| {
                    finalize_upgrade(policy, catalog, level)
                })
                .await?
        }
        Operation::SetRebalancingPaused(is_paused) => {
            let change = |policy: &mut ClusterPolicy, _: &CatalogCopy, history| {
                policy.is_rebalancing_paused.set_value(is_paused, history);
                Ok(())
            };
            request.change_policy(Transaction::default(), change).await?
        }
        Operation::CreateTenant { name, quota_bytes } => {
            let random_id = context.io.generate_id();
            let change = |policy: &mut ClusterPolicy, _: &CatalogCopy, history| {
                let tenant = super::policy::create_tenant(policy, &name, random_id)?;
                super::policy::get_tenant(policy, tenant)?
                    .quota_bytes
                    .set_value(quota_bytes, history);
                Ok(())
            };
            request.change_policy(Transaction::default(), change).await?
        }
        Operation::SetQuota { tenant, quota_bytes } => {
            let change = |policy: &mut ClusterPolicy, _: &CatalogCopy, history| {
                super::policy::get_tenant(policy, tenant)?
                    .quota_bytes
                    .set_value(quota_bytes, history);
                Ok(())
            };
            request.change_policy(Transaction::default(), change).await?
        }
        Operation::DeleteTenant(tenant) => {
            let change = |policy: &mut ClusterPolicy, _: &CatalogCopy, _| {
                policy.tenants.entry(tenant).or_default().is_deleted = true;
                Ok(())
            };
            request.change_policy(Transaction::default(), change).await?
        }
        Operation::LockTenant { tenant, holder, expired_revision } => {
            let lock = async || lock_tenant(context, tenant, holder, expired_revision).await;
            return request.retry(lock).await;
        }
        Operation::UnlockTenant { tenant, holder } => {
            return request.retry(async || unlock_tenant(context, tenant, holder).await).await;
        }
        Operation::SetImageShared(image, is_shared) => {
            let change = |policy: &mut ClusterPolicy, _: &CatalogCopy, history| {
                policy.shared_images.entry(image).or_default().set_value(is_shared, history);
                Ok(())
            };
            request.change_policy(Transaction::default(), change).await?
        }
        Operation::ListIntents => {
            let intents = request.retry_or_explain(async || describe_intents(context).await).await;
            return intents.map(OperationReply::Intents).map_err(IntentError::Unavailable);
        }
    };
    io.run_until(io.get_time() + FINAL_SYNC_TIMEOUT, context.syncer.refresh()).await;
    Ok(reply)
}

async fn describe_intents(context: &Context) -> Result<Vec<PendingIntent>, Failure> {
    let mut descriptions = Vec::new();
    for intent in list_intents(context).await? {
        let error = context.intents.borrow().get(&intent.id).and_then(|it| it.last_error.clone());
        let mut pending = intent.to_pending(error);
        if pending.kind == IntentKind::Drain {
            pending.diverged_volumes = list_diverged_volumes(context, &pending.name).await?;
        }
        descriptions.push(pending);
    }
    Ok(descriptions)
}

fn validate_operation(operation: &Operation) -> Result<(), String> {
    match operation {
        Operation::CreateVolumes(specs) | Operation::CreateGeneratedVolumes(specs)
            if specs.len() > MAX_BATCH_SIZE =>
        {
            Err(format!(
                "a batch of {} volumes exceeds the limit of {MAX_BATCH_SIZE}: split it",
                specs.len()
            ))
        }
        Operation::CreateVolumes(specs) => {
            specs.iter().try_for_each(|it| validate_chosen_name(&it.name).and(validate_spec(it)))
        }
        Operation::CreateGeneratedVolumes(specs) => specs.iter().try_for_each(validate_spec),
        Operation::ResizeVolume { name, size_bytes, .. } => {
            validate_name(name).and(validate_size(*size_bytes))
        }
        Operation::SendDeleteCommand { name, .. }
        | Operation::QueueDelete { name, .. }
        | Operation::AbandonVolume { name, .. }
        | Operation::CancelCreate(name, _)
        | Operation::GetRecord(name)
        | Operation::CreateTenant { name, .. }
        | Operation::RemoveHost { name, .. }
        | Operation::RevokeInvitations { name, .. }
        | Operation::DrainHost(name)
        | Operation::CancelDrain(name) => validate_name(name),
        Operation::RevokeCertificate(_)
        | Operation::FinalizeUpgrade(_)
        | Operation::SetRebalancingPaused(_)
        | Operation::SetQuota { .. }
        | Operation::DeleteTenant(_)
        | Operation::LockTenant { .. }
        | Operation::UnlockTenant { .. }
        | Operation::SetImageShared(..)
        | Operation::ListIntents
        | Operation::ListUnlistedVolumes(_)
        | Operation::CheckDeletion(_) => Ok(()),
    }
}

fn validate_spec(spec: &VolumeSpec) -> Result<(), String> {
    validate_name(&spec.name)?;
    validate_size(spec.size_bytes)?;
    if let Some(image) = spec.image.as_ref().filter(|it| it.origin.size_bytes > spec.size_bytes) {
        return Err(format!(
            "invalid size of {} bytes for clone {}: its snapshot has {} bytes, and a clone cannot be smaller",
            spec.size_bytes, spec.name, image.origin.size_bytes
        ));
    }
    spec.nodes.iter().try_for_each(|name| validate_name(name))?;
    if spec.nodes.len() > REPLICA_COUNT || BTreeSet::from_iter(&spec.nodes).len() < spec.nodes.len()
    {
        return Err(format!(
            "invalid nodes for volume {}: name at most {REPLICA_COUNT} different hosts",
            spec.name
        ));
    }
    Ok(())
}

impl Request<'_> {
    /// Retries `attempt`, which records no intent, until the deadline or a lasting store failure.
    async fn retry<T>(
        &self,
        attempt: impl AsyncFn() -> Result<T, Failure>,
    ) -> Result<T, IntentError> {
        self.retry_or_explain(attempt).await.map_err(|cause| {
            IntentError::Unavailable(format!(
                "{cause}. No intent was recorded, and existing volumes are unaffected: see `qvol \
                 status`, and retry"
            ))
        })
    }

    async fn retry_or_explain<T>(
        &self,
        attempt: impl AsyncFn() -> Result<T, Failure>,
    ) -> Result<T, String> {
        let io = &self.context.io;
        let mut backoff = Backoff::default();
        let mut deadline = self.deadline.min(io.get_time() + STORE_RETRY_TIMEOUT);
        let mut cause = "the timeout passed".to_owned();
        while io.get_time() < deadline && !self.has_store_failed.get() {
            match io.run_until(deadline, attempt()).await {
                Some(Ok(value)) => return Ok(value),
                Some(Err(Failure::Cluster(error))) => {
                    cause = error;
                    deadline = self.deadline.min(io.get_time() + 2 * STORE_RETRY_TIMEOUT);
                }
                Some(Err(Failure::Store(error))) => {
                    cause = format!("the store is unavailable ({error})")
                }
                None => break,
            }
            io.run_until(deadline, io.wait_for_retry(&mut backoff)).await;
        }
        let health = io.health.borrow();
        if let Some(error) = &health.last_error
            && (health.consecutive_failure_count + health.consecutive_write_failure_count > 0
                || self.has_store_failed.get())
        {
            self.has_store_failed.set(true);
            cause = format!("the store is unavailable ({error})");
        }
        Err(cause)
    }

    /// Stores `intent`, unless `resolve_conflict` answers the request first, and drives it.
    ///
    /// `resolve_conflict` runs when the write fails and the stored intent, which it is given, is not
    /// this one. If it returns `None`, the write is retried over that intent.
    async fn submit_intent(
        &self,
        intent: Intent,
        guards: Vec<Guard>,
        resolve_conflict: impl AsyncFn(Option<&Entry>) -> Result<Option<Outcome>, Failure>,
    ) -> Outcome {
        let context = self.context;
        let (key, name) = (intent.get_key(), intent.to_pending(None).name);
        let (may_be_recorded, is_first_attempt) = (Cell::new(false), Cell::new(true));
        let record_intent = async || {
            let mut stored = None;
            if !is_first_attempt.replace(false) {
                stored = context.io.get_entry(&key).await?;
                let stored_intent = stored.as_ref().and_then(decode::<Intent>);
                if let Some(own) = stored_intent.filter(|stored| stored.id == intent.id) {
                    return Ok(Ok(own));
                }
                if let Some(outcome) = resolve_conflict(stored.as_ref()).await? {
                    return Ok(Err(outcome));
                }
            }
            let own_guard = Guard::Equals(key.clone(), stored.and_then(|entry| entry.value));
            let guards = guards.iter().cloned().chain([own_guard]).collect();
            let writes = vec![(key.clone(), Some(encode(&intent)))];
            let was_uncertain = may_be_recorded.replace(true);
            let result = context.committer.commit(Transaction { guards, writes }).await;
            may_be_recorded.set(was_uncertain || result != Err(StoreError::Conflict));
            Ok(result.map(|()| Ok(intent.clone()))?)
        };
        let stored = match self.retry(record_intent).await {
            Ok(Ok(stored)) => stored,
            Ok(Err(outcome)) => return outcome,
            Err(_) if may_be_recorded.get() => {
                let cause = context.io.health.borrow().last_error.clone();
                return Err(IntentError::UnknownOutcome(format!(
                    "the store is unavailable ({}). The intent for {name} may have been recorded, \
                     and then takes effect when the store returns: check then, or retry",
                    cause.as_deref().unwrap_or("no answer within the timeout")
                )));
            }
            Err(error) => return Err(error),
        };
        let (sender, receiver) = oneshot::channel();
        start_driving(context, stored, self.deadline, Some(sender));
        if let Some(Ok(outcome)) = context.io.run_until(self.deadline, receiver).await {
            return outcome;
        }
        let cause =
            context.intents.borrow().get(&intent.id).and_then(|known| known.last_error.clone());
        Err(IntentError::Pending(format!(
            "the intent for {name} is recorded but not finished ({}). It is retried until it is: \
             see `qvol status`",
            cause.as_deref().unwrap_or("the timeout passed")
        )))
    }

    async fn create_volumes(
        &self,
        specs: Vec<VolumeSpec>,
        create_volume: impl AsyncFn(&Self, VolumeSpec, Duration) -> Result<VolumeLocation, IntentError>,
    ) -> OperationReply {
        let placement_deadline = self.deadline.min(self.context.io.get_time() + PLACEMENT_TIMEOUT);
        let create =
            async |(index, spec)| (index, create_volume(self, spec, placement_deadline).await);
        let creates = stream::iter(specs.into_iter().enumerate()).map(create);
        let concurrency = (self.context.syncer.state.borrow().host_count
            * CONCURRENT_CREATES_PER_HOST)
            .clamp(MIN_CONCURRENT_CREATE_COUNT, MAX_CONCURRENT_CREATE_COUNT);
        let mut results: Vec<_> = creates.buffer_unordered(concurrency).collect().await;
        results.sort_by_key(|(index, _)| *index);
        OperationReply::Created(results.into_iter().map(|(_, result)| result).collect())
    }

    async fn create_generated_volume(
        &self,
        spec: VolumeSpec,
        placement_deadline: Duration,
    ) -> Result<VolumeLocation, IntentError> {
        let config = match allocate_in_sample(self.context, &spec).await {
            Some(config) => config,
            None => {
                self.retry_survey(async || self.context.survey_recently().await).await?;
                self.wait_for_hosts(&spec, placement_deadline).await?;
                allocate_volume(self.context, &spec, self.deadline).await?
            }
        };
        start_volume(self.context, &config, self.deadline).await
    }

    /// Unlike [`Self::retry`], this ignores the store's state, on which a survey does not depend.
    async fn retry_survey(
        &self,
        survey: impl AsyncFn() -> Result<(), Failure>,
    ) -> Result<(), IntentError> {
        let (io, mut backoff) = (&self.context.io, Backoff::default());
        let retry = async {
            while survey().await.is_err() {
                io.wait_for_retry(&mut backoff).await;
            }
        };
        io.run_until(self.deadline, retry).await.ok_or_else(|| {
            IntentError::Unavailable(
                "the hosts did not report their space in time. No volume was created: see `qvol \
                 status`, and retry"
                    .into(),
            )
        })
    }

    async fn create_volume(
        &self,
        spec: VolumeSpec,
        placement_deadline: Duration,
    ) -> Result<VolumeLocation, IntentError> {
        let (context, name) = (self.context, spec.name.clone());
        if self.retry(async || find_existing_volume(context, &name).await).await?.is_some() {
            // Another node may have deleted it since the survey without reaching the store.
            self.retry(async || context.surveyor.survey_hosts(Duration::from_millis(100)).await)
                .await?;
            if self.retry(async || find_existing_volume(context, &name).await).await?.is_some() {
                return Err(self.explain_existing_name(&name).await);
            }
        }
        self.wait_for_hosts(&spec, placement_deadline).await?;

        let intent = context.build_intent(Action::Create { spec, placement: None });
        let volume_key = get_volume_key(&name);
        let resolve_conflict = async |stored: Option<&Entry>| {
            if stored.and_then(decode::<Intent>).is_some() {
                return Ok(Some(Err(build_exists_error(&name))));
            }
            let Some(entry) = context.io.get_entry(&volume_key).await? else { return Ok(None) };
            let record = decode::<VolumeRecord>(&entry);
            match record {
                Some(record)
                    if context.surveyor.state.borrow().volumes.is_deleted(record.volume) => {}
                Some(record) => return Ok(Some(get_outcome(&intent, &name, &record))),
                None => return Ok(Some(Err(build_exists_error(&name)))),
            }
            update_record(context, &name, Some(&entry)).await?;
            Ok(None)
        };
        let guards = vec![Guard::Equals(volume_key.clone(), None)];
        let location = self.submit_intent(intent.clone(), guards, resolve_conflict).await?;
        location.ok_or_else(|| build_exists_error(&name))
    }

    async fn explain_existing_name(&self, name: &str) -> IntentError {
        let catalog = self.context.io.get_local_catalog().await.unwrap_or_default();
        let reserved = catalog.abandoned_volumes.iter().find(|(_, other)| other.name == name);
        reserved.map_or_else(|| build_exists_error(name), |(id, _)| build_reserved_error(name, *id))
    }

    async fn wait_for_hosts(
        &self,
        spec: &VolumeSpec,
        deadline: Duration,
    ) -> Result<(), IntentError> {
        const RETRY_DELAY: Duration = Duration::from_millis(100);
        let context = self.context;
        // A batch gets here late, and still survives a survey that a busy host answered slowly.
        let mut retry_count = 0;
        loop {
            let Err(cause) = context.surveyor.state.borrow().check_placement(spec) else {
                return Ok(());
            };
            // A refusal needs the answer of a late host, or the timeout of its call.
            let is_late = context.surveyor.state.borrow().has_late_host();
            // The batch itself may have made a host too busy to answer in time.
            let now = context.io.get_time();
            let since = self.start_time.max(now.saturating_sub(BUSY_HOST_TIMEOUT));
            let is_busy = context.surveyor.state.borrow().has_lost_host_since(since);
            let is_overdue = now >= deadline && retry_count >= 3 && !is_late && !is_busy;
            if is_overdue || now >= self.deadline {
                return Err(IntentError::Refused(format!(
                    "cannot place volume {}: {cause}. See `qvol host list`",
                    spec.name
                )));
            }
            // Another survey would count the hosts that have just answered as late again.
            if !is_late {
                retry_count += 1;
                self.retry_survey(async || context.surveyor.survey_hosts(RETRY_DELAY).await)
                    .await?;
            }
            context.io.sleep(RETRY_DELAY).await;
        }
    }

    /// Returns the location of the volume called `name`, from the store or else from the hosts.
    async fn find_volume(&self, name: &str) -> Result<Option<VolumeLocation>, IntentError> {
        let context = self.context;
        let find = async || {
            let entry = context.io.get_entry(&get_volume_key(name)).await?;
            let stored = entry.as_ref().and_then(decode::<VolumeRecord>);
            let is_repaired = context.syncer.state.borrow().is_repaired;
            let is_live = |record: &VolumeRecord| {
                !context.surveyor.state.borrow().volumes.is_deleted(record.volume)
            };
            let record = match stored {
                Some(record) if is_repaired && is_live(&record) => Some(record),
                _ => find_existing_volume(context, name).await?.or(stored.filter(is_live)),
            };
            Ok(record.map(|record| record.get_location()))
        };
        self.retry(find).await
    }

    async fn resize_volume(
        &self,
        name: &str,
        location: VolumeLocation,
        size_bytes: u64,
    ) -> OperationResult {
        self.run_intent(Action::Resize { name: name.into(), location, size_bytes }).await
    }

    async fn resize_named_volume(&self, name: &str, size_bytes: u64) -> OperationResult {
        // The record may be of a volume that has just been deleted.
        let mut missing_volume = None;
        while let Some(location) = self.find_volume(name).await?
            && missing_volume.replace(location.volume) != Some(location.volume)
        {
            match self.resize_volume(name, location, size_bytes).await {
                Err(IntentError::NotFound(_)) => {}
                result => return result,
            }
        }
        Err(build_not_found_error(name))
    }

    async fn run_intent(&self, action: Action) -> OperationResult {
        let intent = self.context.build_intent(action);
        self.submit_intent(intent, Vec::new(), async |_| Ok(None)).await?;
        Ok(OperationReply::Done)
    }

    async fn send_delete_command(
        &self,
        name: String,
        location: VolumeLocation,
        command: Command,
    ) -> OperationResult {
        let is_delete = matches!(command.action, CommandAction::Delete(_));
        match send_command(self.context, &location, command, COMMAND_TIMEOUT).await {
            Ok(CommandOutcome::Done) if is_delete => {}
            Err(CallError::Deleted) => {}
            Ok(outcome) => return Ok(OperationReply::Outcome(outcome)),
            Err(CallError::Refused(cause)) => return Err(IntentError::Invalid(cause)),
            Err(error) => {
                return Err(IntentError::UnknownOutcome(format!(
                    "volume {name} did not confirm the command ({error})"
                )));
            }
        }
        self.record_deletion(location.volume, &name).await;
        Ok(OperationReply::Outcome(CommandOutcome::Done))
    }

    /// Frees `name` if the store answers soon. Otherwise the catalog follows the hosts' reports.
    async fn record_deletion(&self, volume: VolumeId, name: &str) {
        let (context, io) = (self.context, &self.context.io);
        context.surveyor.state.borrow_mut().volumes.mark_deleted(volume);
        if io.health.borrow().is_unavailable() {
            return;
        }
        let write = async || {
            context.syncer.refresh().await?;
            Ok(write_tombstone(context, volume, name).await?)
        };
        let deadline = io.get_time() + DELETION_RECORD_TIMEOUT;
        if let Some(Ok(())) = io.run_until(deadline, self.retry_or_explain(write)).await {
            io.run_until(io.get_time() + FINAL_SYNC_TIMEOUT, context.syncer.refresh()).await;
        }
    }

    /// Commits `change` of the policy together with `transaction`.
    async fn change_policy(
        &self,
        transaction: Transaction,
        change: impl Fn(&mut ClusterPolicy, &CatalogCopy, u64) -> Result<(), IntentError>,
    ) -> OperationResult {
        let update = async || update_policy(self.context, transaction.clone(), &change).await;
        self.retry_or_explain(update).await.map_err(|cause| {
            IntentError::UnknownOutcome(format!(
                "{cause}. The request may have been recorded, and then takes effect when the store \
                 returns: check then, or retry"
            ))
        })??;
        Ok(OperationReply::Done)
    }

    async fn set_draining(&self, host: String, is_draining: bool) -> OperationResult {
        let (context, node) = (self.context, NodeId::from_name(&host));
        let intent = context.build_intent(match is_draining {
            true => Action::Drain { host: host.clone() },
            false => Action::CancelDrain { host: host.clone() },
        });
        let writes = vec![(intent.get_key(), Some(encode(&intent)))];
        let change = |policy: &mut ClusterPolicy, catalog: &CatalogCopy, history| {
            check_drain_change(catalog, &host, is_draining)?;
            policy.set_draining(node, is_draining, history);
            Ok(())
        };
        self.change_policy(Transaction { guards: Vec::new(), writes }, change).await?;
        // The reconciler does the rest, if this takes longer.
        if !is_draining {
            let (sender, receiver) = oneshot::channel();
            start_driving(context, intent, self.deadline, Some(sender));
            context.io.run_until(self.deadline, receiver).await;
        }
        Ok(OperationReply::Done)
    }
}
