//! The node's side of a command. It reads a version, or carries one command, and never
//! replaces the state that the caller saw by a newer one.

use std::time::Duration;

use qvol_catalog::{IntentError, Operation, OperationReply};
use qvol_core::{
    Call, CallError, Command, CommandAction, CommandOutcome, DeleteCondition, NodeId,
    ReplicaCondition, Reply, VolumeCall, VolumeLocation, VolumeSelector, WriterState,
};

use crate::{
    cluster::Coverage, commands::CommandTarget, service::Service, survey::Survey,
    surveyed_volume::SurveyedVolume, tenant_access::Scope, writer_commands::derive_guest_id, *,
};

/// Covers a takeover, and leaves room within the client's timeout for a query.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(4);
const COMMAND_TIMEOUT: Duration = Duration::from_secs(8);

impl Service {
    /// Also returns the writer's state, if a majority has confirmed it.
    pub(crate) async fn confirm_version(
        &self,
        survey: &Survey,
        volume: SurveyedVolume,
    ) -> ApiResult<(VolumeVersion, Option<WriterState>)> {
        let id = volume.location.volume;
        // A diverged copy's indexes are not the volume's.
        let mut copies = survey.list_copies(id);
        copies.retain(|(_, copy)| copy.condition != ReplicaCondition::Diverged);
        let unconfirmed = VolumeVersion {
            id,
            tenant_id: volume.location.tenant,
            version: None,
            nodes: volume.location.nodes.iter().map(|node| survey.get_name(*node)).collect(),
            has_writer: false,
            writer_generation: 0,
            guest_id: None,
            successor: None,
            is_attached: false,
            snapshots: Vec::new(),
            tail: copies
                .iter()
                .map(|(_, it)| (it.version.config_version.epoch.number, it.version.last_index))
                .max(),
            commit_index: copies.iter().map(|(_, copy)| copy.commit_index).max().unwrap_or(0),
        };
        let call = Call::Volume(volume.location, VolumeCall::GetStatus);
        match self.cluster.call(call, CONFIRMATION_TIMEOUT).await {
            Ok(Reply::Volume(status)) => {
                let writer = &status.config.writer;
                let version = VolumeVersion {
                    version: Some(status.config.version),
                    has_writer: writer.has_holder(),
                    writer_generation: writer.generation,
                    guest_id: writer.guest_id.clone(),
                    successor: writer.successor.as_ref().map(|it| it.name.to_string()),
                    is_attached: !status.frontends.is_empty(),
                    commit_index: status.commit_index,
                    snapshots: SnapshotReport::list_all(&status.config, Some(&status)),
                    ..unconfirmed
                };
                Ok((version, Some(writer.clone())))
            }
            Err(CallError::Deleted) => Err(ApiError::volume_not_found(&volume.report.name)),
            _ => Ok((unconfirmed, None)),
        }
    }
}

impl CommandTarget for Service {
    async fn read_version(&self, selector: &VolumeSelector) -> ApiResult<VolumeVersion> {
        let (survey, volume) =
            self.cluster.select_volume_with(selector, Coverage::Majority).await?;
        Ok(self.confirm_version(&survey, volume).await?.0)
    }

    async fn plan_migration(&self, source: &GuestExport) -> ApiResult<MigrationPlan> {
        let name = &source.volume_name;
        let (survey, volume) =
            self.cluster.select_volume_with(&source.to_selector(), Coverage::Majority).await?;
        let (expected, writer) = self.confirm_version(&survey, volume).await?;
        let writer = writer.ok_or_else(|| ApiError::lacks_majority(name))?;
        let guest = writer.plan_migration(&source.guest).map_err(|refusal| {
            ApiError::refused(refusal.describe(name, |node| survey.get_name(node)))
        })?;
        Ok(MigrationPlan { expected, guest_export: GuestExport { guest, ..source.clone() } })
    }

    async fn send_command(&self, name: &str, request: &CommandRequest) -> ApiResult<CommandReport> {
        qvol_core::validate_name(name).map_err(ApiError::invalid)?;
        tracing::info!(volume = name, id = %request.expected.id, ?request.action, "admin request");
        let CommandRequest { id, expected, action } = request;
        let location = self.locate_version(expected).await?;
        let Some(expected_version) = expected.version else {
            if !matches!(action, RequestedAction::ForceDelete) {
                return Err(ApiError::invalid("only `force_delete` takes a null `version`"));
            }
            return self.queue_delete(name, location, expected).await;
        };
        let action = match action {
            RequestedAction::Delete => {
                self.check_recoveries(name, expected).await?;
                CommandAction::Delete(DeleteCondition::Unused)
            }
            RequestedAction::ForceDelete => CommandAction::Delete(DeleteCondition::NoWriter),
            RequestedAction::FenceWriter => CommandAction::FenceWriter,
            RequestedAction::SetLimits(request) => CommandAction::SetLimits((*request).try_into()?),
            RequestedAction::CreateSnapshot { name } => {
                let id = Some(id.derive_snapshot_id(expected.id, expected_version));
                CommandAction::CreateSnapshot { name: name.clone(), id }
            }
            RequestedAction::DeleteSnapshot(id) => CommandAction::DeleteSnapshot(*id),
            RequestedAction::RevertToSnapshot { snapshot, options } => {
                CommandAction::RevertToSnapshot {
                    snapshot: *snapshot,
                    deletes_newer: options.delete_newer,
                    ignores_absent_readers: options.force,
                }
            }
            RequestedAction::Cancel => CommandAction::Cancel,
            RequestedAction::Handover(_) => {
                CommandAction::Handover { guest_id: derive_guest_id(request) }
            }
            RequestedAction::Migrate { source } => {
                CommandAction::Migrate { source: source.parse().map_err(ApiError::invalid)? }
            }
            RequestedAction::CancelMigration => CommandAction::CancelMigration,
            RequestedAction::Unfence(clients) => {
                let clients = clients.iter().map(|client| client.parse());
                CommandAction::Unfence(
                    clients.collect::<Result<_, _>>().map_err(ApiError::invalid)?,
                )
            }
        };
        let command = Command { id: *id, expected_version, action };
        let mut report =
            if matches!(command.action, CommandAction::Delete(_) | CommandAction::FenceWriter) {
                let operation =
                    Operation::SendDeleteCommand { name: name.into(), location, command };
                match self.execute_operation(operation).await? {
                    OperationReply::Outcome(outcome) => outcome.into(),
                    reply => unreachable!("SendDeleteCommand returned {reply:?}"),
                }
            } else {
                self.call_for_outcome(Call::Volume(location, VolumeCall::Command(command))).await?
            };
        if let Some(refusal) = &mut report.refusal {
            self.cluster.insert_frontend_names(refusal).await;
        }
        Ok(report)
    }

    async fn cancel_create(&self, name: &str) -> ApiResult<()> {
        self.cancel_visible_create(Scope(None), name).await
    }
}

impl Service {
    pub async fn cancel_visible_create(&self, scope: Scope, name: &str) -> ApiResult<()> {
        if self.catalog.get_health().is_unavailable() {
            return Err(ApiError::unavailable("the store is unavailable"));
        }
        self.execute_intent(Operation::CancelCreate(name.into(), scope.0)).await
    }

    /// Leaves out hosts that this node does not know, so that a request makes it dial no other.
    pub async fn locate_version(&self, version: &VolumeVersion) -> ApiResult<VolumeLocation> {
        let hosts = self.cluster.get_catalog().await?.hosts;
        let nodes = version.nodes.iter().map(|name| NodeId::from_name(name));
        let nodes = nodes.filter(|node| hosts.contains_key(node)).collect();
        Ok(VolumeLocation::new(version.id, nodes))
    }

    async fn queue_delete(
        &self,
        name: &str,
        location: VolumeLocation,
        expected: &VolumeVersion,
    ) -> ApiResult<CommandReport> {
        let operation = Operation::QueueDelete {
            name: name.into(),
            location,
            last_index: expected.commit_index,
            tail: expected.tail,
        };
        match self.execute_operation(operation).await {
            Ok(_) => Ok(CommandOutcome::Done.into()),
            Err(IntentError::Refused(cause)) => Ok(CommandOutcome::Refused(cause).into()),
            Err(error) => Err(error.into()),
        }
    }

    /// Makes a call that returns [`Reply::Outcome`].
    pub async fn call_for_outcome(&self, call: Call) -> ApiResult<CommandReport> {
        match self.cluster.call(call, COMMAND_TIMEOUT).await {
            Ok(Reply::Outcome(outcome)) => Ok(outcome.into()),
            Ok(reply) => Err(ApiError::unavailable(format!("the reply {reply:?} is no outcome"))
                .with_outcome(Outcome::Unknown)),
            Err(error @ CallError::Timeout) => {
                Err(ApiError::unavailable(error.to_string()).with_outcome(Outcome::Unknown))
            }
            Err(error) => Err(ApiError::from_call("run the command", &error)),
        }
    }
}
