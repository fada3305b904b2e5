//! Runs a [`Command`] as one config change. Only a committed later config decides its outcome.

use super::{
    replication::Replication,
    sessions::Sessions,
    writer_role::{RoleChange, Successor, WriterRole},
};
use crate::{
    CallError, ClientId, Command, CommandAction, CommandOutcome, DeleteCondition, NodeId, Reader,
    VolumeConfig, context::Context,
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
        match apply_action(context, replication, role, sessions, action, &mut draft) {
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
    action: &CommandAction,
    draft: &mut VolumeConfig,
) -> Result<Option<String>, String> {
    let config = replication.get_config();
    match action {
        CommandAction::Delete(condition) => {
            draft.is_deleted = may_delete(context, replication, sessions, *condition)?;
            // So that an idle writer gets an error when it reconnects.
            draft.fence_writer();
            Ok(draft.is_deleted.then(|| "deleted".to_owned()))
        }
        CommandAction::FenceWriter => {
            draft.fence_writer();
            Ok(Some("fenced the writer for a forced delete".to_owned()))
        }
        CommandAction::Handover { to, client } => {
            let change = plan_handover(context, config, role, sessions, *to, client.as_ref())?;
            Ok(change.and_then(|change| change.apply_to(draft)))
        }
        CommandAction::Unfence(clients) => {
            Ok(role.plan_unfence(context, config, sessions, clients)?.apply_to(draft))
        }
        CommandAction::SetLimits(change) => {
            draft.limits = change.apply_to(config.limits)?;
            Ok(Some(format!("set the limits: {}", draft.limits)))
        }
        CommandAction::Cancel => Ok(None),
    }
}

/// The caller must propose the result at once. `None` means that it is too early to tell.
fn plan_handover(
    context: &Context,
    config: &VolumeConfig,
    role: &mut WriterRole,
    sessions: &Sessions,
    to: Option<NodeId>,
    client: Option<&ClientId>,
) -> Result<Option<RoleChange>, String> {
    match Successor::resolve(context, config, sessions.list_reports(), to, client) {
        Err(_) if sessions.is_new(context) => Ok(None),
        Ok(Successor::Frontend(to))
            if sessions.is_new(context)
                && !config.fenced_clients.is_empty()
                && !sessions.list_frontends().contains(&to) =>
        {
            Ok(None)
        }
        successor => role.plan_handover(context, config, sessions, successor?).map(Some),
    }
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
    let (config, is_forced) = (replication.get_config(), condition == DeleteCondition::NoWriter);
    if let Some(frontend) = sessions.list_frontends().first().filter(|_| !is_forced) {
        return Err(format!("it is attached on {}", context.directory.get_host_name(*frontend)));
    }
    if config.has_writer() {
        let clients = Vec::from_iter(config.list_writing_clients().iter().map(ClientId::to_string));
        return Err(format!(
            "its writer has not disconnected, and may return ({})",
            clients.join(", ")
        ));
    }
    let absent = config.readers.iter().find(|reader| !sessions.contains(reader.attachment));
    if let Some(Reader { client, attachment, .. }) = absent.filter(|_| !is_forced) {
        let frontend = context.directory.get_host_name(attachment.frontend);
        return Err(format!(
            "a reader on {frontend} has not disconnected, and may return ({client})"
        ));
    }
    // The next report of its frontend shows whether a recorded reader is still there.
    let is_early =
        !config.readers.is_empty() || (sessions.has_predecessor() && sessions.is_new(context));
    Ok(is_forced || !is_early)
}
