//! Runs a [`Command`] as one config change. Only a committed later config decides its outcome.

use super::Controller;
use crate::{
    CallError, ClientId, Command, CommandAction, CommandOutcome, CommandRecord, DeleteCondition,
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
        controller: &mut Controller,
    ) -> Result<Option<CommandOutcome>, CallError> {
        let Command { id, expected_version, ref action } = self.command;
        if let Some(outcome) = self.command.find_outcome(&controller.config) {
            return Ok(Some(self.refusal.take().map_or(outcome, CommandOutcome::Refused)));
        }
        if expected_version != controller.config.version {
            return Err(CallError::Refused("the volume has not had the expected version".into()));
        }
        if *action == CommandAction::Cancel {
            controller.propose_config(context, None, |_| {});
            return Ok(None);
        }
        let mut draft = VolumeConfig::clone(&controller.config);
        match controller.apply_command(context, action, &mut draft) {
            Ok(None) => {}
            Ok(Some(description)) => {
                let last_command = Some(CommandRecord { id, expected_version });
                controller.propose_config(context, Some(description), |config| {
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
                controller.propose_config(context, description, |_| {});
            }
        }
        Ok(None)
    }
}

impl Controller {
    /// Edits `config` and describes the change. Returns `None` to be called again, and an error to
    /// refuse.
    fn apply_command(
        &mut self,
        context: &mut Context,
        action: &CommandAction,
        config: &mut VolumeConfig,
    ) -> Result<Option<String>, String> {
        match action {
            CommandAction::Delete(condition) => {
                config.is_deleted = self.may_delete(context, *condition)?;
                // So that an idle writer gets an error when it reconnects.
                config.fence_writer();
                Ok(config.is_deleted.then(|| "deleted".to_owned()))
            }
            CommandAction::FenceWriter => {
                config.fence_writer();
                Ok(Some("fenced the writer for a forced delete".to_owned()))
            }
            CommandAction::Handover { to, client } => {
                let change = self.plan_handover(context, *to, client.as_ref())?;
                Ok(change.and_then(|change| change.apply_to(config)))
            }
            CommandAction::Unfence(clients) => {
                Ok(self.role.plan_unfence(&self.config, clients)?.apply_to(config))
            }
            CommandAction::Cancel => Ok(None),
        }
    }

    /// Returns false while it is too early to tell.
    fn may_delete(&self, context: &Context, condition: DeleteCondition) -> Result<bool, String> {
        if let DeleteCondition::NoWriteAfter(index) = condition {
            let last_index = self.get_last_index();
            return (last_index <= index).then_some(true).ok_or_else(|| {
                format!("it has writes through index {last_index}, and the request knew of {index}")
            });
        }
        let is_forced = condition == DeleteCondition::NoWriter;
        if let Some(frontend) = self.list_frontends().first().filter(|_| !is_forced) {
            return Err(format!(
                "it is attached on {}",
                context.directory.get_host_name(*frontend)
            ));
        }
        if self.config.has_writer() {
            let clients =
                Vec::from_iter(self.config.list_writing_clients().iter().map(ClientId::to_string));
            return Err(format!(
                "its writer has not disconnected, and may return ({})",
                clients.join(", ")
            ));
        }
        // After a takeover, the frontends need a moment to find this controller.
        let is_new = self.previous_epoch.number > 0
            && context.get_elapsed(self.started_at) < context.settings.failure_timeout;
        Ok(is_forced || !is_new)
    }
}
