//! Checks what the clients and the operator were told against each other, and against the replicas.

use qvol_core::DeleteCondition;

use crate::{
    Outcome, VolumeIndex, World,
    commands::{CommandKind, IssuedCommand},
    fencing::{BoundedWrite, Fencing},
};

impl World {
    /// Panics unless each volume is linearizable, and each command did what its outcome says.
    pub fn check_history(&self) {
        for volume in self.list_volumes() {
            self.check_timelines(volume);
            let id = self.get_volume(volume).id;
            if let Err(reason) = Fencing::new(&self.history, id).check_guests() {
                panic!("volume{volume}: {reason}");
            }
        }
        self.history.commands.list_all().for_each(|command| self.check_command(command));
    }

    /// Returns the volume's writes. A clone starts with those of its snapshot, also after a recovery.
    pub(crate) fn list_writes(&self, volume: VolumeIndex) -> Vec<BoundedWrite<'_>> {
        let mut writes = self.list_own_writes(volume);
        if let Some((parent, snapshot)) = self.find_parent(volume) {
            writes.extend(self.list_snapshot_writes(parent, snapshot));
        }
        writes
    }

    /// A recovered volume starts with every acknowledged write that its source stored, unless the
    /// source is in doubt or a revert may have undone it, and with any of the others.
    pub(crate) fn list_own_writes(&self, volume: VolumeIndex) -> Vec<BoundedWrite<'_>> {
        let mut writes =
            Fencing::new(&self.history, self.get_volume(volume).id).list_bounded_writes();
        if let Some(origin) = self.get_volume(volume).origin {
            let mut commands =
                self.history.commands.list_effective(self.get_volume(origin.volume).id);
            let is_source_intact = !self.ledger.get_doubts().contains_key(&origin.source)
                && !commands.any(|command| matches!(command.kind, CommandKind::Revert(_)));
            let inherited = self.list_own_writes(origin.volume).into_iter();
            let inherited = inherited.filter(|write| write.request.ticks.start < origin.tick);
            writes.extend(inherited.map(|BoundedWrite { request, deadline, is_certain }| {
                let is_stored = request.get_blocks().all(|block| {
                    self.ledger.is_stored_on(origin.source, request.volume, request.value, block)
                });
                let is_certain = is_certain && is_stored && is_source_intact;
                let deadline = if is_certain { deadline.min(origin.tick) } else { origin.tick };
                BoundedWrite { request, deadline, is_certain }
            }));
        }
        writes
    }

    fn check_command(&self, command: &IssuedCommand) {
        let is_applied = match command.kind {
            // The source's disk has lost the new volume, and truly reports that it does not exist.
            CommandKind::Recover { new_volume, .. }
                if self.ledger.is_recovery_undone(new_volume) =>
            {
                return;
            }
            CommandKind::Recover { new_volume, .. } => self.find_volume(new_volume).is_some(),
            CommandKind::Discard(_) => return,
            _ => self.ledger.is_committed(command.id),
        };
        assert!(
            if is_applied { !command.has_failed } else { !command.is_done },
            "{command:?} has is_applied={is_applied}"
        );
        if is_applied && let CommandKind::Delete(condition) = command.kind {
            self.check_applied_deletion(command, condition);
        }
    }

    /// A delete acts only on the state that its caller saw, and takes no disk from a living guest.
    fn check_applied_deletion(&self, command: &IssuedCommand, condition: DeleteCondition) {
        let writes = self.history.list_sent_writes(command.volume).map(|(write, _)| write);
        let acknowledged = writes.filter(|write| write.outcome == Some(Outcome::Written));
        let Some(last) = acknowledged.max_by_key(|write| write.ticks.start) else { return };
        assert!(last.ticks.start < command.started_at, "{command:?} destroyed the later {last:?}");
        let client = self.history.get_client(last.client);
        assert!(
            matches!(condition, DeleteCondition::NoWriteAfter(_))
                || !client.identity.has_id()
                || client.exited_at < command.started_at
                || self.history.has_rival(command.volume, last.client, command.started_at),
            "{command:?} was applied while client{} was the writer",
            last.client
        );
    }
}
