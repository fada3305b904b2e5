//! The operator's commands that change who may write or destroy data, and their reported outcomes.

use std::collections::BTreeMap;

use qvol_core::{
    Call, CommandAction, CommandId, CommandOutcome, DeleteCondition, HostCall, ReplicaAction,
    ReplicaId, ReplicaVersion, SnapshotId, VolumeCall, VolumeId,
};

use crate::history::Tick;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum CommandKind {
    Handover,
    /// The first half of a forced delete.
    FenceWriter,
    /// A declaration or its cancellation.
    Migration,
    Delete(DeleteCondition),
    CreateSnapshot,
    DeleteSnapshot(SnapshotId),
    Revert(SnapshotId),
    Recover {
        source: ReplicaId,
        new_volume: VolumeId,
    },
    /// Deletes one replica.
    Discard(ReplicaId),
}

#[derive(Clone, Debug)]
pub(crate) struct IssuedCommand {
    pub id: CommandId,
    pub volume: VolumeId,
    pub kind: CommandKind,
    pub started_at: Tick,
    /// When the first outcome said that the command cannot take effect any more.
    pub decided_at: Tick,
    /// Whether any copy of the command was reported as done, and as never to be applied.
    pub is_done: bool,
    pub has_failed: bool,
}

impl IssuedCommand {
    pub fn may_fence(&self) -> bool {
        matches!(
            self.kind,
            CommandKind::Handover | CommandKind::FenceWriter | CommandKind::Migration
        )
    }

    pub fn may_be_applied(&self) -> bool {
        !self.has_failed
    }
}

/// Returns the id, the volume and the kind of the command in `call`. A cancellation has no kind,
/// and neither has an unfence or a change of limits, which changes no result.
fn parse_call(call: &Call) -> Option<(CommandId, VolumeId, Option<CommandKind>)> {
    match call {
        Call::Volume(location, VolumeCall::Command(command)) => {
            let kind = match command.action.clone() {
                CommandAction::Delete(condition) => Some(CommandKind::Delete(condition)),
                CommandAction::CreateSnapshot { .. } => Some(CommandKind::CreateSnapshot),
                CommandAction::DeleteSnapshot(id) => Some(CommandKind::DeleteSnapshot(id)),
                CommandAction::RevertToSnapshot { snapshot, .. } => {
                    Some(CommandKind::Revert(snapshot))
                }
                CommandAction::FenceWriter => Some(CommandKind::FenceWriter),
                CommandAction::Handover { .. } => Some(CommandKind::Handover),
                CommandAction::Migrate { .. } | CommandAction::CancelMigration => {
                    Some(CommandKind::Migration)
                }
                CommandAction::Unfence(_)
                | CommandAction::SetLimits(_)
                | CommandAction::SetNameOwner(_)
                | CommandAction::RaiseFeatureLevel(_)
                | CommandAction::Cancel => None,
            };
            Some((command.id, location.volume, kind))
        }
        Call::Host(_, HostCall::CommandReplica(command)) => {
            let source = command.expected.replica;
            let (id, kind) = match command.action {
                ReplicaAction::Recover { new_volume, .. } => {
                    (new_volume.0, CommandKind::Recover { source, new_volume })
                }
                ReplicaAction::Discard => {
                    let ReplicaVersion { incarnation, refusal_count, .. } = command.expected;
                    (source.0 ^ incarnation.0 ^ refusal_count, CommandKind::Discard(source))
                }
            };
            Some((CommandId(id), command.expected.volume, Some(kind)))
        }
        _ => None,
    }
}

#[derive(Default)]
pub(crate) struct CommandLog {
    commands: BTreeMap<CommandId, IssuedCommand>,
    /// By token: the calls that carry a command, a copy of it, or its cancellation.
    calls: BTreeMap<usize, CommandId>,
}

impl CommandLog {
    /// Does nothing unless `call` is a new command.
    pub fn record_command(&mut self, call: &Call, started_at: Tick) {
        if let Some((id, volume, Some(kind))) = parse_call(call) {
            let (decided_at, is_done, has_failed) = (Tick::MAX, false, false);
            let command =
                IssuedCommand { id, volume, kind, started_at, decided_at, is_done, has_failed };
            self.commands.entry(id).or_insert(command);
        }
    }

    pub fn record_call(&mut self, token: usize, call: &Call, tick: Tick) {
        self.record_command(call, tick);
        self.calls.extend(parse_call(call).map(|(id, ..)| (token, id)));
    }

    pub fn record_outcome(&mut self, token: usize, outcome: &CommandOutcome, tick: Tick) {
        let Some(command) = self.calls.get(&token).and_then(|id| self.commands.get_mut(id)) else {
            return;
        };
        command.decided_at = command.decided_at.min(tick);
        match outcome {
            CommandOutcome::Done => command.is_done = true,
            CommandOutcome::Failed | CommandOutcome::Refused(_) => command.has_failed = true,
            CommandOutcome::Superseded => {}
        }
    }

    pub fn list_all(&self) -> impl Iterator<Item = &IssuedCommand> {
        self.commands.values()
    }

    /// Returns the commands to `volume` that were not reported as failed.
    pub fn list_effective(&self, volume: VolumeId) -> impl Iterator<Item = &IssuedCommand> {
        self.list_all().filter(move |command| command.volume == volume && command.may_be_applied())
    }

    pub fn find_creation(&self, snapshot: SnapshotId) -> &IssuedCommand {
        &self.commands[&CommandId(snapshot.0)]
    }

    /// Returns the recover command that makes `volume`, and its source.
    pub fn find_recovery(&self, volume: VolumeId) -> Option<(&IssuedCommand, ReplicaId)> {
        let command = self.commands.get(&CommandId(volume.0))?;
        let CommandKind::Recover { source, .. } = command.kind else { return None };
        Some((command, source))
    }
}
