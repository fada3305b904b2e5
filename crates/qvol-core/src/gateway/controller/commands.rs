//! Runs a [`Command`] as one config change. Only a committed later config decides its outcome.

use super::{replication::Replication, sessions::Sessions, snapshots, writer_role::WriterRole};
use crate::{
    CallError, ClientRecord, Command, CommandAction, CommandOutcome, DeleteCondition, Refusal,
    SnapshotId, VolumeConfig, WriterState, context::Context,
};

#[derive(Clone, Debug, Hash)]
pub(super) struct PendingCommand {
    command: Command,
    /// Reported once the config that makes it final is committed.
    refusal: Option<String>,
}

impl PendingCommand {
    pub fn new(command: Command) -> Self {
        Self { command, refusal: None }
    }

    /// Returns the outcome once there is one. The config is settled, and a quorum has confirmed the
    /// epoch since the command arrived.
    pub fn advance(
        &mut self,
        context: &mut Context,
        replication: &mut Replication,
        role: &mut WriterRole,
        sessions: &Sessions,
    ) -> Result<Option<CommandOutcome>, CallError> {
        let Command { expected_version, ref action, .. } = self.command;
        let config = replication.get_config();
        if let Some(outcome) = self.command.find_outcome(config) {
            // These wait for the readers' departures.
            let needs_readers = matches!(
                action,
                CommandAction::Delete(DeleteCondition::Unused)
                    | CommandAction::RevertToSnapshot { .. }
            );
            match outcome {
                CommandOutcome::Failed
                    if self.refusal.is_none()
                        && !needs_readers
                        && *action != CommandAction::Cancel =>
                {
                    role.hold_readers(context.now)
                }
                _ => role.release_readers(),
            }
            return Ok(Some(self.refusal.take().map_or(outcome, CommandOutcome::Refused)));
        }
        if expected_version != config.version {
            return Err(CallError::Refused("the volume has not had the expected version".into()));
        }
        if *action == CommandAction::Cancel {
            replication.propose_config(context, None, |_| {});
            return Ok(None);
        }
        let mut draft = VolumeConfig::clone(config);
        match apply_action(context, replication, role, sessions, &self.command, &mut draft) {
            Ok(None) => {}
            Ok(Some(description)) => {
                let last_command = Some(self.command.to_record());
                replication.propose_config(context, Some(description), |config| {
                    *config = VolumeConfig { version: config.version, last_command, ..draft };
                });
            }
            // Without a new config, a delayed copy of the request could succeed later.
            Err(reason) => {
                // The caller of a delete that has waited is gone, so the volume's events report it.
                let has_waited =
                    matches!(action, CommandAction::Delete(DeleteCondition::NoWriteAfter(_)));
                let description = has_waited.then(|| format!("dropped a forced delete: {reason}"));
                self.refusal = Some(reason);
                replication.propose_config(context, description, |_| {});
            }
        }
        Ok(None)
    }
}

/// Edits `draft` and describes the change. Returns `None` to be called again, and an error to refuse.
fn apply_action(
    context: &Context,
    replication: &Replication,
    role: &mut WriterRole,
    sessions: &Sessions,
    command: &Command,
    draft: &mut VolumeConfig,
) -> Result<Option<String>, String> {
    let describe = |refusal: Refusal| {
        refusal.describe(&draft.name, |node| context.directory.get_host_name(node))
    };
    let mut change = role.start_change(&draft.writer);
    let description = match &command.action {
        CommandAction::Delete(condition) => {
            if !may_delete(context, replication, sessions, *condition)? {
                return Ok(None);
            }
            // So that an idle writer gets an error when it reconnects.
            change.fence_writers();
            draft.is_deleted = true;
            "deleted".to_owned()
        }
        CommandAction::FenceWriter => {
            change.fence_writers();
            "fenced the writer for a forced delete".to_owned()
        }
        CommandAction::Handover { guest_id } => {
            crate::validate_name(guest_id)?;
            if draft.writer.guest_id.as_ref() == Some(guest_id) {
                return Err(format!("{guest_id} is the current guest ID, and would revoke nobody"));
            }
            change.hand_over(guest_id.clone()).map_err(describe)?;
            format!("handed over to the guest ID {guest_id}")
        }
        CommandAction::Migrate { source } => {
            let destination = change.declare_successor(source).map_err(describe)?;
            format!("declared a migration from {source} to {destination}")
        }
        CommandAction::CancelMigration => {
            format!("cancelled the migration to {}", change.cancel_migration().map_err(describe)?)
        }
        CommandAction::Unfence(clients) => {
            change.unfence_clients(clients).map_err(describe)?;
            format!("unfenced clients: {}", clients.len())
        }
        CommandAction::SetLimits(change) => {
            draft.limits = change.apply_to(draft.limits)?;
            return Ok(Some(format!("set the limits: {}", draft.limits)));
        }
        CommandAction::SetNameOwner(owner) => {
            draft.name_owner = owner.as_deref().cloned();
            return Ok(Some(match owner {
                Some(owner) => format!("lost its plain name to volume {}", owner.volume),
                None => "regained its plain name".to_owned(),
            }));
        }
        &CommandAction::RaiseFeatureLevel(level) => {
            raise_feature_level(context, draft, level)?;
            return Ok(Some(format!("uses feature level {}", draft.feature_level)));
        }
        CommandAction::CreateSnapshot { name, id } => {
            let id = id.unwrap_or(SnapshotId(command.id.0));
            let is_added = snapshots::add_snapshot(context, replication, id, name, draft)?;
            return Ok(is_added.then(|| format!("created the snapshot {name}")));
        }
        CommandAction::DeleteSnapshot(id) => {
            let name = draft.snapshots.mark_deleted(*id)?;
            return Ok(Some(format!("deleted the snapshot {name}")));
        }
        &CommandAction::RevertToSnapshot { snapshot, deletes_newer, ignores_absent_readers } => {
            let commit_index = replication.get_log().get_commit_index();
            let name = draft.snapshots.revert_to(snapshot, commit_index, deletes_newer)?;
            if !may_revert(context, replication, sessions, ignores_absent_readers)? {
                return Ok(None);
            }
            // It counts as a write, so no late write of an earlier connection follows it.
            role.numbering.record_write();
            change = role.start_change(&draft.writer);
            change.fence_writers();
            format!("reverted to the snapshot {name}")
        }
        CommandAction::Cancel => return Ok(None),
    };
    if let Some(writer) = role.finish_change(&draft.writer, change) {
        draft.writer = writer;
    }
    Ok(Some(description))
}

/// Fails unless the upgrade to `level` is finalized, and each replica's host has announced `level`.
fn raise_feature_level(
    context: &Context,
    draft: &mut VolumeConfig,
    level: u32,
) -> Result<(), String> {
    let catalog = context.directory.get_catalog();
    if level > catalog.policy.get_cluster_version() {
        return Err(format!("feature level {level} needs `qvol upgrade finalize`"));
    }
    let is_below =
        |node: &crate::NodeId| catalog.hosts.get(node).is_none_or(|it| it.feature_level < level);
    let own_node = (context.settings.max_feature_level < level).then_some(context.id);
    if let Some(node) = draft.list_replicas().map(|it| it.node).find(is_below).or(own_node) {
        let host = context.directory.get_host_name(node);
        return Err(format!("{host} has not announced feature level {level}: upgrade it"));
    }
    draft.feature_level = draft.feature_level.max(level);
    Ok(())
}

/// Returns false while it is too early to tell.
fn may_delete(
    context: &Context,
    replication: &Replication,
    sessions: &Sessions,
    condition: DeleteCondition,
) -> Result<bool, String> {
    if let DeleteCondition::NoWriteAfter(index) = condition {
        let last_index = replication.get_log().get_last_index();
        return (last_index <= index).then_some(true).ok_or_else(|| {
            format!("it has writes through index {last_index}, and the request knew of {index}")
        });
    }
    let writer = &replication.get_config().writer;
    if condition == DeleteCondition::NoWriter {
        return check_no_holder(writer).map(|()| true);
    }
    is_unused(context, writer, sessions, false)
}

/// Returns false while it is too early to tell.
fn may_revert(
    context: &Context,
    replication: &Replication,
    sessions: &Sessions,
    ignores_absent_readers: bool,
) -> Result<bool, String> {
    let writer = &replication.get_config().writer;
    let is_unused = is_unused(context, writer, sessions, ignores_absent_readers)?;
    if let Some(successor) = &writer.successor {
        return Err(format!("a migration to {} is declared", successor.name));
    }
    Ok(is_unused && replication.get_log().is_empty())
}

fn check_no_holder(writer: &WriterState) -> Result<(), String> {
    let clients = Vec::from_iter(writer.holders.iter().map(|holder| holder.client.to_string()));
    clients.is_empty().then_some(()).ok_or_else(|| {
        format!("its writer has not disconnected, and may return ({})", clients.join(", "))
    })
}

/// Returns false while it is too early to tell, and an error if a client uses the volume or may return.
fn is_unused(
    context: &Context,
    writer: &WriterState,
    sessions: &Sessions,
    ignores_absent_tools: bool,
) -> Result<bool, String> {
    if let Some(frontend) = sessions.list_frontends().first() {
        return Err(format!("it is attached on {}", context.directory.get_host_name(*frontend)));
    }
    check_no_holder(writer)?;
    let is_absent = |session| !sessions.is_new(context) && !sessions.is_live(context.now, session);
    let is_ignored = |session| ignores_absent_tools && is_absent(session);
    let mut unrecorded =
        writer.unrecorded_readers.iter().map(|it| it.session).filter(|it| !is_ignored(*it));
    if let Some(session) = unrecorded.clone().find(|it| is_absent(*it)) {
        let frontend = context.directory.get_host_name(session.frontend);
        return Err(format!("a reader on {frontend} has not disconnected, and may return"));
    }
    let mut readers =
        writer.readers.iter().filter(|it| it.client.is_guest() || !is_ignored(it.session));
    if let Some(ClientRecord { client, session, .. }) =
        readers.clone().find(|it| is_absent(it.session))
    {
        let frontend = context.directory.get_host_name(session.frontend);
        return Err(format!(
            "a reader on {frontend} has not disconnected, and may return ({client})"
        ));
    }
    // The next report of its frontend shows whether a recorded reader is still there.
    Ok(readers.next().is_none() && unrecorded.next().is_none())
}
