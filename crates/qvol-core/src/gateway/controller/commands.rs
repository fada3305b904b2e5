//! Runs a [`Command`] as one config change. Only a committed later config decides its outcome.

use super::{replication::Replication, sessions::Sessions, writer_role::WriterRole};
use crate::{
    CallError, ClientRecord, Command, CommandAction, CommandOutcome, DeleteCondition, Refusal,
    VolumeConfig, WriterState, context::Context,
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
    let describe = |refusal: Refusal| {
        refusal.describe(&draft.name, |node| context.directory.get_host_name(node))
    };
    let mut change = role.start_change(&draft.writer);
    let description = match action {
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
            draft.name_owner = owner.clone();
            return Ok(Some(match owner {
                Some(owner) => format!("lost its plain name to volume {}", owner.volume),
                None => "regained its plain name".to_owned(),
            }));
        }
        CommandAction::Cancel => return Ok(None),
    };
    if let Some(writer) = role.finish_change(&draft.writer, change) {
        draft.writer = writer;
    }
    Ok(Some(description))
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
    let WriterState { holders, readers, .. } = &config.writer;
    if !holders.is_empty() {
        let clients = Vec::from_iter(holders.iter().map(|holder| holder.client.to_string()));
        return Err(format!(
            "its writer has not disconnected, and may return ({})",
            clients.join(", ")
        ));
    }
    let mut unrecorded = config.writer.unrecorded_readers.iter().map(|it| it.session);
    if let Some(session) = unrecorded.find(|it| !sessions.is_live(context.now, *it))
        && !is_forced
        && !sessions.is_new(context)
    {
        let frontend = context.directory.get_host_name(session.frontend);
        return Err(format!("a reader on {frontend} has not disconnected, and may return"));
    }
    let absent = readers.iter().find(|reader| !sessions.is_live(context.now, reader.session));
    if let Some(ClientRecord { client, session, .. }) =
        absent.filter(|_| !is_forced && !sessions.is_new(context))
    {
        let frontend = context.directory.get_host_name(session.frontend);
        return Err(format!(
            "a reader on {frontend} has not disconnected, and may return ({client})"
        ));
    }
    // The next report of its frontend shows whether a recorded reader is still there.
    Ok(is_forced || (readers.is_empty() && config.writer.unrecorded_readers.is_empty()))
}
