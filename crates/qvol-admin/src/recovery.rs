//! For a volume whose majority is gone for good: makes one copy a new volume, or deletes the copies.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures_util::future::join_all;
use qvol_catalog::{IntentKind, Operation, OperationReply};
use qvol_core::{
    Call, HostCall, NameKind, NodeId, RecoveryHints, ReplicaAction, ReplicaCommand,
    ReplicaCondition, ReplicaStatus, ReplicaVersion, Reply, StoredName, VolumeId, VolumeLocation,
    VolumeSelector, VolumeState, compute_checksum,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    cluster::{Awaited, DOWN_TIMEOUT},
    maintenance::find_host,
    maintenance::removals::StoreAccess,
    service::Service,
    survey::Survey,
    surveyed_volume::SurveyedVolume,
    *,
};

const LISTING_TIMEOUT: Duration = Duration::from_secs(1);
const RECHECK_COUNT: usize = 3;
const RECHECK_INTERVAL: Duration = Duration::from_millis(500);
const CORRUPT_BLOCK_DEFECT: &str = "it has a corrupt block. First overwrite the block";

/// One replica, as its own host reports it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CopyReport {
    pub node: String,
    pub promised_epoch: u64,
    /// It holds every write through this index.
    pub complete_index: u64,
    /// It knows the writes through this index to be acknowledged.
    pub commit_index: u64,
    /// The index of its newest write.
    pub last_index: u64,
    /// Why it may lack writes below `complete_index`, or has other writes than the volume.
    pub damage: Option<String>,
    /// A command acts on the copy only while it has this version.
    #[schema(value_type = Object)]
    pub version: ReplicaVersion,
}

/// What a recovery would do. Send it back unchanged to confirm it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RecoveryPlan {
    #[schema(value_type = String)]
    pub volume_id: VolumeId,
    #[schema(value_type = String)]
    pub new_volume_id: VolumeId,
    /// The new volume's name. The old volume keeps its own.
    pub new_name: String,
    /// Of the old volume's name, both ids and the size, so that an edited plan is refused.
    pub checksum: u32,
    /// The survivor's copy first. The others stay as they are.
    pub copies: Vec<CopyReport>,
    /// Another copy may hold writes that the survivor lacks, and the request named none.
    pub needs_choice: bool,
    /// The host whose replica becomes the new volume.
    pub survivor: String,
    /// The survivor holds every write through this log index.
    pub complete_index: u64,
    /// Writes past `complete_index` that a reachable replica knows to be acknowledged. The survivor
    /// may lack any of them.
    pub doubtful_write_count: u64,
    /// Set if the survivor itself was rolled back or damaged.
    pub survivor_damage: Option<String>,
    /// Always empty: a recovery deletes nothing.
    pub discarded_nodes: Vec<String>,
    /// The largest size that a host or the store knows the volume to have had. The new volume gets it.
    pub size_bytes: u64,
    /// The host with a newer config than the survivor's, which supplies the limits.
    pub config_node: Option<String>,
    /// The only field that a caller may change. If set, the new volume acknowledges writes while it has
    /// one voter. Otherwise they wait for a second.
    #[serde(default)]
    pub allows_single_copy: bool,
    /// Members that do not answer.
    pub lost_nodes: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RecoveryReport {
    pub plan: RecoveryPlan,
    pub new_volume_id: String,
    pub new_name: String,
    /// Always empty: a recovery tombstones nothing.
    pub tombstones: BroadcastReport,
}

/// What deleting a volume without its majority would do. Send it back unchanged to confirm it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AbandonmentPlan {
    #[schema(value_type = String)]
    pub volume_id: VolumeId,
    /// These are deleted.
    pub copies: Vec<CopyReport>,
    /// Members that do not answer. They keep their copies.
    pub lost_nodes: Vec<String>,
    /// Its majority has deleted the volume already, so its name is not reserved.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_deleted: bool,
}

impl Service {
    /// Asks all hosts, so that a stale catalog hides no replica and no tombstone. If the volume's outage
    /// is short or of unknown length, its silent hosts get more time.
    async fn survey_outage(&self, selector: &VolumeSelector) -> ApiResult<Survey> {
        let survey = self.cluster.survey_all().await?;
        let Ok(volume) = survey.select_volume(selector) else { return Ok(survey) };
        let is_lasting = volume.report.state_age_seconds >= Some(DOWN_TIMEOUT.as_secs())
            && !volume.report.has_late_host();
        let silent = volume.list_possible_hosts().filter(|node| {
            survey.catalog.hosts.contains_key(node) && !survey.answers.contains_key(node)
        });
        let silent = Vec::from_iter(silent);
        if is_lasting
            || check_no_majority(&survey, &volume).is_err()
            || !self.cluster.wait_for_any_host(silent.clone()).await
        {
            return Ok(survey);
        }
        let current = self.cluster.survey_all().await?;
        match silent.iter().any(|node| current.answers.contains_key(node)) {
            true => Ok(current),
            false => Err(ApiError::unavailable(format!(
                "a host of {selector} runs, and answers late; see `qvol status`, and retry"
            ))),
        }
    }

    /// `from` is the survivor's host, or its replica id.
    pub async fn plan_recovery(
        &self,
        selector: &VolumeSelector,
        from: Option<&str>,
        is_store_optional: bool,
    ) -> ApiResult<RecoveryPlan> {
        let mut survey = self.survey_outage(selector).await?;
        selector.id.into_iter().for_each(|id| reveal_restored_copies(&mut survey, id));
        let volume = survey.select_volume(selector)?;
        let id = volume.location.volume;
        let refuse =
            |cause| ApiError::refused(format!("cannot recover {}: {cause}", selector.name));
        let mut copies = survey.list_copies(id);
        copies.sort_by_key(|(node, copy)| {
            let indexes = (copy.complete_index, copy.version.last_index);
            std::cmp::Reverse((indexes, is_intact(copy), survey.has_image_of(*node, copy)))
        });
        if let Some(from) = from {
            let is_replica = |copy: &ReplicaStatus| copy.replica.to_string() == from;
            let index = match copies.iter().position(|(_, copy)| is_replica(copy)) {
                Some(index) => index,
                None => {
                    let has_majority = check_no_majority(&survey, &volume).is_err();
                    let node = find_host(&survey.catalog, from)?;
                    choose_copy(&copies, node, has_majority)
                        .map_err(|it| refuse(format!("{from} {it}")))?
                }
            };
            copies[..=index].rotate_right(1);
        }
        let Some(&(survivor_node, survivor)) = copies.first() else {
            let cause = "no host that answers has a replica of it; start one of its hosts";
            return Err(refuse(cause.into()));
        };
        // The majority lacks a diverged copy's writes, so nothing else can bring them back.
        if from.is_none() || survivor.condition != ReplicaCondition::Diverged {
            check_no_majority(&survey, &volume).map_err(refuse)?;
        }
        self.check_not_deleted(&survey, &volume, selector.id.is_some(), is_store_optional)
            .await
            .map_err(refuse)?;
        let hints = self.collect_hints(&survey, &selector.name, survivor).await;

        let needs_choice = from.is_none()
            && copies[1..].iter().any(|(_, other)| may_have_other_writes(other, survivor));
        let commit_index = copies.iter().map(|(_, copy)| copy.commit_index).max().unwrap_or(0);
        let new_volume_id = VolumeId(fastrand::u64(..));
        Ok(RecoveryPlan {
            volume_id: id,
            new_volume_id,
            new_name: NameKind::Recovered.format_name(&selector.name, new_volume_id),
            checksum: compute_plan_checksum(
                &selector.name,
                id,
                new_volume_id,
                hints.min_size_bytes,
            ),
            size_bytes: hints.min_size_bytes,
            allows_single_copy: false,
            config_node: hints.config_host.map(|node| survey.get_name(node)),
            copies: describe_copies(&survey, &copies),
            needs_choice,
            survivor: survey.get_name(survivor_node),
            complete_index: survivor.complete_index,
            doubtful_write_count: commit_index.saturating_sub(survivor.complete_index),
            survivor_damage: describe_damage(survivor),
            discarded_nodes: Vec::new(),
            lost_nodes: list_lost_nodes(&survey, volume.list_possible_hosts()),
        })
    }

    /// The survivor may have missed a resize or a limit. A guest's host knows them.
    async fn collect_hints(
        &self,
        survey: &Survey,
        name: &str,
        survivor: &ReplicaStatus,
    ) -> RecoveryHints {
        let nodes = Vec::from_iter(survey.answers.keys().copied());
        let (replies, record) = tokio::join!(
            self.cluster.ask_hosts(&nodes, HostCall::ListCopies(survivor.volume)),
            self.query_store(Operation::GetRecord(name.into()))
        );
        let (mut config_host, mut newest) = (None, survivor.config.as_ref());
        for (node, reply) in &replies {
            if let Reply::Copies(copies) = reply
                && let Some(config) = copies.get_newest_config()
                && newest.is_none_or(|newest| newest.version < config.version)
            {
                (config_host, newest) = (Some(*node), Some(config));
            }
        }
        let listed_size = match record {
            Some(OperationReply::Record(Some(it))) if it.volume == survivor.volume => it.size_bytes,
            _ => 0,
        };
        let min_size_bytes = listed_size.max(newest.map_or(0, |config| config.size_bytes));
        RecoveryHints { config_host, min_size_bytes, allows_single_copy: false }
    }

    /// A host that missed a deletion keeps its replica and its catalog entry. So the store is asked,
    /// and, unless the caller named the id, the catalog of every other host.
    async fn check_not_deleted(
        &self,
        survey: &Survey,
        volume: &SurveyedVolume,
        has_id: bool,
        is_store_optional: bool,
    ) -> Result<(), String> {
        let (name, id) = (&volume.report.name, volume.location.volume);
        let reply = self.query_store(Operation::CheckDeletion(id)).await;
        if reply == Some(OperationReply::IsDeleted(true)) || survey.is_deleted(id) {
            let copies = survey.list_copies(id);
            let is_unconfirmed = has_unconfirmed_restored_copy(survey, id)
                || survey.is_deletion_unconfirmed(id, copies.iter().map(|(_, it)| *it));
            return match is_unconfirmed {
                false => Err(format!("volume {id} was deleted, and its replicas are leftovers")),
                true if has_id => Ok(()),
                true => Err(format!(
                    "volume {id} was deleted. If a restore was to undo that, pass --id {id}"
                )),
            };
        }
        let has_store_answered = reply.is_some();
        if !has_store_answered && !is_store_optional {
            return Err("the store does not answer, and it alone may know that the volume was \
                        deleted or resized. If it was neither, pass --without-store"
                .into());
        }
        if has_id {
            return Ok(());
        }
        if survey.catalog.abandoned_volumes.contains_key(&id) {
            return Err(format!(
                "volume {id} was deleted without a majority. To restore it, pass --id {id}"
            ));
        }
        let origin = volume.get_origin();
        let listings = join_all(survey.answers.keys().map(async |node| {
            let call = Call::Host(*node, HostCall::GetListing(name.clone()));
            (*node, self.cluster.call(call, LISTING_TIMEOUT).await)
        }));
        // No catalog lists a volume that was recovered during the store's outage.
        let has_id_in_name = NameKind::Recovered.format_name(name, id) == *name;
        let contradicts = |listing: &StoredName| match listing {
            StoredName::Present(VolumeLocation { volume: listed, .. }) => {
                *listed != id && Some(*listed) != origin && !survey.is_deleted(*listed)
            }
            StoredName::Absent => !has_store_answered && !has_id_in_name,
            StoredName::Unknown | StoredName::Shared(_) => false,
        };
        for (node, result) in listings.await {
            if matches!(&result, Ok(Reply::Listing(listing)) if contradicts(listing)) {
                return Err(format!(
                    "the catalog of {} does not list it as volume {id}, so that one may have been \
                     deleted. If it was not, pass --id {id}",
                    survey.get_name(node)
                ));
            }
        }
        Ok(())
    }

    /// The survivor's host decides whether `plan` still holds. With `is_cancelled`, it refuses the
    /// plan for good unless it has carried it out.
    pub async fn recover_volume(
        &self,
        selector: &VolumeSelector,
        plan: RecoveryPlan,
        is_cancelled: bool,
    ) -> ApiResult<RecoveryReport> {
        let name = &selector.name;
        let survivor = plan.copies.first().filter(|copy| {
            copy.node == plan.survivor
                && copy.version.volume == plan.volume_id
                && selector.allows_id(plan.volume_id)
                && plan.new_name == NameKind::Recovered.format_name(name, plan.new_volume_id)
                && plan.checksum
                    == compute_plan_checksum(
                        name,
                        plan.volume_id,
                        plan.new_volume_id,
                        plan.size_bytes,
                    )
        });
        let survivor = survivor.ok_or_else(|| {
            ApiError::invalid(format!("the plan was changed, or is not for {selector}; to choose the survivor, plan with `from`"))
        })?;
        tracing::warn!(volume = name, ?plan, is_cancelled, "recovering a volume from one replica");
        let catalog = self.cluster.get_catalog().await?;
        let config_host =
            plan.config_node.as_ref().map(|it| find_host(&catalog, it)).transpose()?;
        let hints = RecoveryHints {
            config_host,
            min_size_bytes: plan.size_bytes,
            allows_single_copy: plan.allows_single_copy,
        };
        let action = ReplicaAction::Recover { new_volume: plan.new_volume_id, hints };
        self.command_copy(survivor, action, is_cancelled).await?;
        let (new_volume_id, new_name) = (plan.new_volume_id.to_string(), plan.new_name.clone());
        Ok(RecoveryReport { plan, new_volume_id, new_name, tombstones: BroadcastReport::default() })
    }

    pub async fn plan_abandonment(&self, selector: &VolumeSelector) -> ApiResult<AbandonmentPlan> {
        let survey = self.survey_outage(selector).await?;
        let refuse = |cause: &str| {
            ApiError::refused(format!("cannot delete {selector} without a majority: {cause}"))
        };
        let plan = match survey.select_volume(selector) {
            Ok(volume) => {
                check_no_majority(&survey, &volume).map_err(|cause| refuse(&cause))?;
                let volume_id = volume.location.volume;
                AbandonmentPlan {
                    volume_id,
                    copies: describe_copies(&survey, &survey.list_copies(volume_id)),
                    lost_nodes: list_lost_nodes(&survey, volume.list_possible_hosts()),
                    is_deleted: volume.is_deleted,
                }
            }
            Err(error) => self.plan_unlisted_abandonment(&survey, selector).await.ok_or(error)?,
        };
        if let Some(copy) = plan.copies.first()
            && let Some((recovered, defect)) =
                self.confirm_corrupt_recovery(&survey, &selector.name, plan.volume_id).await?
        {
            return Err(refuse(&format!(
                "{recovered} may need the copy on {}, because {defect}, or recover that copy too. \
                 Deleting the result of that recovery frees the copy's space",
                copy.node
            )));
        }
        Ok(plan)
    }

    /// Refuses the plain delete of a volume whose majority has returned, while a recovery may need it.
    /// Only a listed recovery, or a catalog that is not current, makes it ask the hosts.
    pub(crate) async fn check_recoveries(
        &self,
        name: &str,
        volume: &VolumeVersion,
    ) -> ApiResult<()> {
        let is_catalog_current = self.cluster.is_catalog_current();
        let catalog = self.cluster.get_catalog().await?;
        let is_candidate = |other: &str, it: &VolumeLocation| {
            NameKind::Recovered.matches_name(other)
                && (it.volume != volume.id && it.tenant == volume.tenant_id)
                && other == NameKind::Recovered.format_name(name, it.volume)
        };
        let awaited = match catalog.volumes.iter().any(|(other, it)| is_candidate(other, it)) {
            true => Awaited::AllHosts,
            false if is_catalog_current => return Ok(()),
            false => Awaited::HostsNotDown,
        };
        let survey = self.cluster.survey_all_with(awaited).await?;
        let mut candidates = survey.list_volumes();
        candidates.retain(|it| is_candidate(&it.report.name, &it.location));
        if candidates.is_empty() {
            return Ok(());
        }
        match self.confirm_corrupt_recovery(&survey, name, volume.id).await? {
            Some((recovered, defect))
                if candidates.iter().any(|it| it.report.name == recovered) =>
            {
                Err(ApiError::refused(format!(
                    "{recovered} may need its data, because {defect}, or pass --force"
                )))
            }
            _ => Ok(()),
        }
    }

    /// Refuses the removal of `node` while a recovery may need its copy of an abandoned volume. A silent
    /// copy counts only for a known corrupt block, because a second replica may need a new host first.
    pub(crate) async fn check_abandoned_copies(
        &self,
        survey: &Survey,
        node: NodeId,
        discards_last_copies: bool,
    ) -> ApiResult<()> {
        let protects_silent_copy = !discards_last_copies && !survey.has_listed_replicas(node);
        for (id, volume) in survey.catalog.abandoned_volumes.iter() {
            let has_copy = survey.list_copies(*id).iter().any(|(host, _)| *host == node);
            if (has_copy || (protects_silent_copy && volume.location.nodes.contains(&node)))
                && let Some((recovered, defect)) =
                    self.confirm_corrupt_recovery(survey, &volume.name, *id).await?
                && (has_copy || defect == CORRUPT_BLOCK_DEFECT)
            {
                return Err(ApiError::refused(format!(
                    "{recovered} may need the copy of {} ({id}) on {}, because {defect}, or recover \
                     that copy too. To give it up, pass --discard-last-copies while that node is stopped",
                    volume.name,
                    survey.get_name(node)
                )));
            }
        }
        Ok(())
    }

    /// As [`find_corrupt_recovery`], but a survey during a handover or a repair is repeated.
    async fn confirm_corrupt_recovery(
        &self,
        survey: &Survey,
        name: &str,
        origin: VolumeId,
    ) -> ApiResult<Option<(String, &'static str)>> {
        let sources = self.query_stored_sources(survey, name).await;
        let mut finding = find_corrupt_recovery(survey, name, origin, &sources);
        for _ in 0..RECHECK_COUNT {
            if finding.is_some() {
                tokio::time::sleep(RECHECK_INTERVAL).await;
                finding = find_corrupt_recovery(
                    &self.cluster.survey_all().await?,
                    name,
                    origin,
                    &sources,
                );
            }
        }
        Ok(finding)
    }

    /// Returns the stored `recovered_from` of each silent volume that is named like a recovery of `name`.
    async fn query_stored_sources(
        &self,
        survey: &Survey,
        name: &str,
    ) -> BTreeMap<VolumeId, VolumeId> {
        let silent = survey.catalog.volumes.iter().filter(|(other, it)| {
            **other == NameKind::Recovered.format_name(name, it.volume)
                && survey.list_copies(it.volume).is_empty()
        });
        let queries =
            silent.map(|(other, _)| self.query_store(Operation::GetRecord(other.clone())));
        let sources = join_all(queries).await.into_iter().filter_map(|reply| match reply? {
            OperationReply::Record(Some(record)) => Some((record.volume, record.recovered_from?)),
            _ => None,
        });
        sources.collect()
    }

    /// Covers a volume that neither a host nor the catalog lists: one that is deleted or abandoned
    /// already, that only a silent host has reported, or whose create lost all its hosts.
    async fn plan_unlisted_abandonment(
        &self,
        survey: &Survey,
        selector: &VolumeSelector,
    ) -> Option<AbandonmentPlan> {
        let volume_id = selector.id?;
        let is_deleted = survey.is_deleted(volume_id);
        let plan =
            AbandonmentPlan { volume_id, copies: Vec::new(), lost_nodes: Vec::new(), is_deleted };
        let mut copies = survey.list_copies(volume_id);
        copies.retain(|(_, copy)| copy.config.as_ref().is_some_and(|it| it.name == selector.name));
        if is_deleted && !copies.is_empty() {
            return Some(AbandonmentPlan { copies: describe_copies(survey, &copies), ..plan });
        }
        if survey
            .catalog
            .abandoned_volumes
            .get(&volume_id)
            .is_some_and(|it| it.name == selector.name)
        {
            return Some(plan);
        }
        let hidden = self
            .list_hidden_volumes(survey, survey.list_silent_hosts(), StoreAccess::Optional)
            .await
            .ok()?;
        if hidden.iter().any(|(name, it)| *name == selector.name && it.volume == volume_id) {
            return Some(plan);
        }
        let OperationReply::Intents(intents) = self.query_store(Operation::ListIntents).await?
        else {
            return None;
        };
        let mut creates = intents.iter().filter(|intent| intent.kind == IntentKind::Create);
        creates
            .any(|intent| intent.name == selector.name && intent.volume == selector.id)
            .then_some(plan)
    }

    pub async fn abandon_volume(
        &self,
        selector: &VolumeSelector,
        plan: &AbandonmentPlan,
    ) -> ApiResult<()> {
        let name = &selector.name;
        if !selector.allows_id(plan.volume_id)
            || plan.copies.iter().any(|copy| copy.version.volume != plan.volume_id)
        {
            return Err(ApiError::invalid(format!(
                "the plan, or one of its copies, is not of {selector}"
            )));
        }
        let listed = self.cluster.get_catalog().await?.volumes;
        if listed.iter().any(|(other, location)| other != name && location.volume == plan.volume_id)
        {
            return Err(ApiError::invalid(format!(
                "the plan is of a volume that is not called {name}"
            )));
        }
        // Nothing is deleted unless the store can then hide the volume.
        self.execute_operation(Operation::CheckDeletion(plan.volume_id)).await?;
        self.check_abandonment(name, plan).await.map_err(|e| e.with_outcome(Outcome::Failed))?;
        tracing::warn!(volume = name, ?plan, "deleting a volume without its majority");
        let discards =
            plan.copies.iter().map(|copy| self.command_copy(copy, ReplicaAction::Discard, false));
        let results = join_all(discards).await;
        let is_partial = results.iter().any(Result::is_ok);
        if let Some(error) = results.into_iter().filter_map(Result::err).max_by_key(|e| e.outcome) {
            let notice = if is_partial { ". Other copies were deleted" } else { "" };
            let outcome = if is_partial { Some(Outcome::Unknown) } else { error.outcome };
            return Err(ApiError { message: format!("{error}{notice}"), outcome, ..error });
        }
        let operation = Operation::AbandonVolume { name: name.into(), volume: plan.volume_id };
        self.execute_intent(operation).await.map_err(|error| {
            let message = format!("its copies are deleted, but it may still be listed: {error}");
            ApiError { message, ..error }.with_outcome(Outcome::Unknown)
        })
    }

    /// The hosts compare only the copies in `plan`, so nothing else notices one that has returned.
    async fn check_abandonment(&self, name: &str, plan: &AbandonmentPlan) -> ApiResult<()> {
        let survey = self.cluster.survey_all().await?;
        let selector = VolumeSelector { name: name.into(), id: Some(plan.volume_id) };
        if survey.select_volume(&selector).is_err()
            && self.plan_unlisted_abandonment(&survey, &selector).await.is_none()
        {
            return Err(ApiError::invalid(format!(
                "no volume called {name} has the plan's id {}",
                plan.volume_id
            )));
        }
        let is_planned = |id| plan.copies.iter().any(|copy| copy.version.replica == id);
        let copies = survey.list_copies(plan.volume_id);
        match copies.iter().find(|(_, copy)| !is_planned(copy.replica)) {
            Some((node, _)) => Err(ApiError::refused(format!(
                "cannot delete {name} without a majority: the copy on {} has returned; see `qvol \
                 volume list`",
                survey.get_name(*node)
            ))),
            None => Ok(()),
        }
    }

    async fn command_copy(
        &self,
        copy: &CopyReport,
        action: ReplicaAction,
        is_cancelled: bool,
    ) -> ApiResult<()> {
        let host = &copy.node;
        let node = find_host(&self.cluster.get_catalog().await?, host)?;
        let command = ReplicaCommand { expected: copy.version, action, is_cancelled };
        let result = self.call_for_outcome(Call::Host(node, HostCall::CommandReplica(command)));
        let CommandReport { outcome, refusal } = result
            .await
            .map_err(|error| ApiError { message: format!("host {host}: {error}"), ..error })?;
        let message = match (outcome, refusal) {
            (Outcome::Done, _) => return Ok(()),
            (Outcome::Superseded, _) => format!(
                "the copy on {host} is gone or was recovered again, or its node has restarted. The \
                 command may have taken effect before that, but cannot now; see `qvol volume list`"
            ),
            (_, Some(reason)) => format!("{host} refused for good, because {reason}"),
            _ if is_cancelled => format!("{host} answered too late, so the command was cancelled"),
            _ => format!("the copy on {host} changed after it was read; run the command again"),
        };
        Err(ApiError::refused(message).with_outcome(outcome))
    }
}

/// Drops the tombstones of `volume` from `survey` if they hide a restored copy only because one of its
/// voters is silent. The survivor's host checks that again.
fn reveal_restored_copies(survey: &mut Survey, volume: VolumeId) {
    if has_unconfirmed_restored_copy(survey, volume) {
        survey
            .answers
            .values_mut()
            .for_each(|host| host.deleted_volumes.retain(|it| *it != volume));
    }
}

/// Whether a copy of `volume` may be restored, and has a silent voter.
fn has_unconfirmed_restored_copy(survey: &Survey, volume: VolumeId) -> bool {
    survey.list_copies(volume).iter().any(|(_, copy)| {
        let mut voters = copy.config.iter().flat_map(|config| &config.voters);
        copy.condition.may_be_restored() && voters.any(|it| !survey.has_shard_answered(*it))
    })
}

/// So a plan that names an existing volume's id, or is sent under another name, is recognized without
/// any state.
fn compute_plan_checksum(name: &str, source: VolumeId, new: VolumeId, size_bytes: u64) -> u32 {
    compute_checksum(format!("{name}/{source}/{new}/{size_bytes}").as_bytes())
}

/// Returns the index in `copies` of the one on `node` that a recovery means. The error follows the
/// host's name. A replacement can share a host with the copy that it replaces.
fn choose_copy(
    copies: &[(NodeId, &ReplicaStatus)],
    node: NodeId,
    has_majority: bool,
) -> Result<usize, String> {
    let mut indexes = Vec::from_iter((0..copies.len()).filter(|index| copies[*index].0 == node));
    let is_diverged = |index: &usize| copies[*index].1.condition == ReplicaCondition::Diverged;
    // No other copy can be recovered beside a majority.
    if has_majority && indexes.iter().any(is_diverged) {
        indexes.retain(is_diverged);
    }
    let (&first, others) = indexes.split_first().ok_or("reports no replica of it")?;
    if !others.iter().any(|index| may_have_other_writes(copies[*index].1, copies[first].1)) {
        return Ok(first);
    }
    let descriptions = indexes.iter().map(|index| {
        let copy = copies[*index].1;
        format!("{} ({})", copy.replica, describe_damage(copy).as_deref().unwrap_or("intact"))
    });
    Err(format!(
        "has the replicas {}; pass one of these ids to --from",
        Vec::from_iter(descriptions).join(" and ")
    ))
}

/// Returns the name and the defect of a volume of the recoveries from `origin` that may have a corrupt
/// block. It cannot repair from the other copies of `origin`, which include the retained replicas.
fn find_corrupt_recovery(
    survey: &Survey,
    origin_name: &str,
    origin: VolumeId,
    stored_sources: &BTreeMap<VolumeId, VolumeId>,
) -> Option<(String, &'static str)> {
    let mut recovered = survey.list_volumes();
    let origins = recovered.extract_if(.., |it| it.location.volume == origin);
    let origin_hosts = Vec::from_iter(origins.flat_map(|it| it.location.nodes));
    let get_known_source = |volume: &SurveyedVolume| {
        volume.get_origin().or_else(|| stored_sources.get(&volume.location.volume).copied())
    };
    let ids = BTreeSet::from_iter(recovered.iter().map(|it| it.location.volume));
    let sources = BTreeSet::from_iter(recovered.iter().filter_map(SurveyedVolume::get_origin));
    let config = survey.list_copies(origin).into_iter().find_map(|(_, copy)| copy.config.as_ref());
    let first_name = config.and_then(|it| it.original_name.as_deref()).unwrap_or(origin_name);
    let parent = config.and_then(|it| it.recovered_from);
    // If the source of a volume is unknown or gone, only its name shows its descent.
    let get_source = |volume: &SurveyedVolume| {
        let VolumeReport { name, original_name, .. } = &volume.report;
        let has_name =
            *name == NameKind::Recovered.format_name(origin_name, volume.location.volume);
        let may_descend = match get_known_source(volume) {
            // Two siblings without a majority would block each other's deletion.
            Some(source) if parent == Some(source) || parent == Some(volume.location.volume) => {
                false
            }
            Some(source) if ids.contains(&source) => false,
            Some(_) if volume.config.is_some() => original_name.as_deref() == Some(first_name),
            // Unrelated generated names share a prefix. A recovery starts on a host of its source.
            Some(_) if NameKind::Generated.matches_name(first_name) => {
                has_name && volume.location.nodes.iter().any(|node| origin_hosts.contains(node))
            }
            _ => has_name,
        };
        if may_descend { Some(origin) } else { get_known_source(volume) }
    };
    let mut descendants = vec![origin];
    while let Some(source) = descendants.pop() {
        for volume in Vec::from_iter(recovered.extract_if(.., |it| get_source(it) == Some(source)))
        {
            let (id, report) = (volume.location.volume, volume.report);
            let is_discarded =
                volume.is_deleted || survey.catalog.abandoned_volumes.contains_key(&id);
            let defect = if report.controller.is_none() {
                (!is_discarded && !sources.contains(&id))
                    .then_some("it does not serve. First start it")
            } else if report.replicas.iter().any(|it| it.has_corrupt_blocks) {
                Some(CORRUPT_BLOCK_DEFECT)
            } else {
                // The copy to the second voter is the first read of every block.
                (volume.config.is_some_and(|config| config.voters.len() == 1)).then_some(
                    "no second replica has verified its blocks. First let a host take one",
                )
            };
            if let Some(defect) = defect {
                return Some((report.name, defect));
            }
            descendants.push(id);
        }
    }
    None
}

fn is_intact(copy: &ReplicaStatus) -> bool {
    copy.condition == ReplicaCondition::Intact
}

/// Indexes compare only within one history, and vouch for the data only of an intact copy. Its tail
/// does so only if no write is missing before it, and no later epoch has reused its indexes.
fn may_have_other_writes(other: &ReplicaStatus, survivor: &ReplicaStatus) -> bool {
    let is_comparable = is_intact(survivor) && other.condition != ReplicaCondition::Diverged;
    let has_valid_tail = survivor.complete_index >= survivor.commit_index
        && other.version.config_version.epoch <= survivor.version.config_version.epoch;
    let covered_index = match (is_comparable, has_valid_tail) {
        (false, _) => 0,
        (true, false) => survivor.complete_index,
        (true, true) => survivor.version.last_index,
    };
    other.version.last_index > covered_index
}

fn check_no_majority(survey: &Survey, volume: &SurveyedVolume) -> Result<(), String> {
    let copies = survey.list_copies(volume.location.volume);
    if ReplicaStatus::has_majority(copies.iter().map(|(_, copy)| *copy)) {
        Err("a majority of its replicas answers, so it heals without losing data; replace a \
             replica with `qvol volume move`"
            .into())
    } else if survey.may_have_incompatible_host(&volume.location) {
        Err(format!("its other hosts may serve it; {}", crate::mixed_versions::UPGRADE_ACTION))
    } else if volume.config.is_some() && volume.report.state != VolumeState::Unavailable {
        Err("its replicas still hear from a controller, so its other hosts may only be cut off \
             from this node; check `qvol status` and retry"
            .into())
    } else {
        Ok(())
    }
}

fn describe_damage(copy: &ReplicaStatus) -> Option<String> {
    match &copy.condition {
        ReplicaCondition::Intact => None,
        ReplicaCondition::Lost(reason) => Some(reason.clone()),
        ReplicaCondition::Copied => Some("it was copied without a clean stop".into()),
        ReplicaCondition::Diverged => Some("it diverged from the other replicas".into()),
    }
}

fn describe_copies(survey: &Survey, copies: &[(NodeId, &ReplicaStatus)]) -> Vec<CopyReport> {
    let reports = copies.iter().map(|(node, copy)| CopyReport {
        node: survey.get_name(*node),
        promised_epoch: copy.version.promised.number,
        complete_index: copy.complete_index,
        commit_index: copy.commit_index,
        last_index: copy.version.last_index,
        damage: describe_damage(copy),
        version: copy.version,
    });
    reports.collect()
}

fn list_lost_nodes(survey: &Survey, nodes: impl IntoIterator<Item = NodeId>) -> Vec<String> {
    let nodes = nodes.into_iter().filter(|node| !survey.has_listed_replicas(*node));
    nodes.map(|node| survey.get_name(node)).collect()
}
