//! Commands that destroy data or change who may write. Each is a compare-and-swap on the state that
//! its caller read, so a request that arrives late does nothing.

use serde::{Deserialize, Serialize};

use crate::{
    ClientId, CommandId, ConfigVersion, Epoch, GuestName, Incarnation, LimitsChange, LogIndex,
    NodeId, ReplicaId, SnapshotId, VolumeConfig, VolumeId,
};

/// Takes effect only as the config that directly follows `expected_version`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Command {
    pub id: CommandId,
    /// From [`crate::VolumeCall::GetStatus`].
    pub expected_version: ConfigVersion,
    pub action: CommandAction,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CommandAction {
    Delete(DeleteCondition),
    /// The first half of a forced delete.
    FenceWriter,
    /// Revokes every guest, fences the tools that hold the role, and frees it.
    Handover {
        /// Random, made by the caller.
        guest_id: String,
    },
    /// Declares the destination that [`crate::WriterState::plan_migration`] returns for the
    /// expected config.
    Migrate {
        source: GuestName,
    },
    /// Fences the successor.
    CancelMigration,
    /// Ends the fences of clients that the operator knows to be dead.
    Unfence(Vec<ClientId>),
    SetLimits(LimitsChange),
    /// Sets [`VolumeConfig::name_owner`].
    SetNameOwner(Option<Box<crate::VolumeLocation>>),
    /// Raises [`VolumeConfig::feature_level`], before the first use of a feature of that level.
    RaiseFeatureLevel(u32),
    /// The snapshot holds every write that was acknowledged before the call.
    CreateSnapshot {
        name: String,
        /// From [`CommandId::derive_snapshot_id`]. Without it, and under a controller of an earlier
        /// release, the snapshot gets the command's id.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        id: Option<SnapshotId>,
    },
    DeleteSnapshot(SnapshotId),
    /// Gives the volume the content of `snapshot`, and keeps its size. No client may use the volume.
    RevertToSnapshot {
        snapshot: SnapshotId,
        /// Otherwise a newer snapshot refuses the command.
        deletes_newer: bool,
        /// Otherwise a recorded tool whose frontend does not answer refuses the command.
        ignores_absent_readers: bool,
    },
    /// Commits a config that changes nothing. The outcome is that of the command with the same id.
    Cancel,
}

/// Each keeps a delete from destroying a write that was issued after its caller gave up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DeleteCondition {
    /// No writer is recorded, and no frontend has the volume open.
    Unused,
    /// No writer is recorded.
    NoWriter,
    /// No write has a higher index. For a delete whose caller could not reach a majority.
    NoWriteAfter(LogIndex),
}

/// What became of a command. A call that times out has no outcome: it may still take effect.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CommandOutcome {
    Done,
    /// The state had changed. The command was never applied, and never will be.
    Failed,
    /// As [`Self::Failed`], because the expected state does not allow the command, for this reason.
    Refused(String),
    /// The command may have been applied, but will not be from now on.
    Superseded,
}

/// The last command that a config includes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CommandRecord {
    pub id: CommandId,
    #[serde(rename = "expected_stamp")]
    pub expected_version: ConfigVersion,
    /// Distinguishes commands that reuse an id. `None` in a config that an earlier release stored.
    #[serde(default)]
    pub action_checksum: Option<u32>,
}

impl CommandId {
    /// A caller may reuse a command's id, but images and backups take a snapshot's id for its content.
    /// At most one command takes effect on each version of a volume.
    pub fn derive_snapshot_id(self, volume: VolumeId, version: ConfigVersion) -> SnapshotId {
        let input = [self.0, volume.0, version.epoch.number, version.generation];
        let input = input.map(u64::to_le_bytes);
        let hash = ring::digest::digest(&ring::digest::SHA256, input.as_flattened());
        SnapshotId(u64::from_le_bytes(*hash.as_ref().first_chunk().expect("SHA-256 has 32 bytes")))
    }

    /// Returns the ids that this command's snapshot can have.
    pub fn list_snapshot_ids(self, volume: VolumeId, version: ConfigVersion) -> [SnapshotId; 2] {
        [self.derive_snapshot_id(volume, version), SnapshotId(self.0)]
    }
}

impl Command {
    pub(crate) fn to_record(&self) -> CommandRecord {
        let mut action = self.action.clone();
        // Every release must compute the same checksum.
        if let CommandAction::CreateSnapshot { id, .. } = &mut action {
            *id = None;
        }
        let action = serde_json::to_vec(&action).expect("an action contains no map");
        let action_checksum = Some(crate::compute_checksum(&action));
        CommandRecord { id: self.id, expected_version: self.expected_version, action_checksum }
    }

    /// Whether `record`, which has this command's id and is the last in `config`, is of its action.
    fn has_action_of(&self, record: CommandRecord, config: &VolumeConfig) -> bool {
        match self.action {
            CommandAction::Cancel => true,
            CommandAction::Delete(_) => config.is_deleted,
            _ => record.action_checksum.is_none() || record == self.to_record(),
        }
    }

    /// Whether `config` lists the snapshot that this command creates or cancels.
    fn has_snapshot_in(&self, config: &VolumeConfig) -> bool {
        let ids = self.id.list_snapshot_ids(config.volume, self.expected_version);
        let mut snapshots = ids.into_iter().filter_map(|id| config.snapshots.find_by_id(id));
        snapshots.any(|snapshot| match &self.action {
            CommandAction::CreateSnapshot { name, .. } => *name == snapshot.name,
            action => *action == CommandAction::Cancel,
        })
    }

    /// Returns the outcome if `committed_config` is late enough to decide it.
    pub(crate) fn find_outcome(&self, committed_config: &VolumeConfig) -> Option<CommandOutcome> {
        (committed_config.version > self.expected_version).then(|| {
            match committed_config.last_command {
                _ if self.has_snapshot_in(committed_config) => CommandOutcome::Done,
                Some(last)
                    if last.id == self.id && last.expected_version == self.expected_version =>
                {
                    match self.has_action_of(last, committed_config) {
                        true => CommandOutcome::Done,
                        false => CommandOutcome::Failed,
                    }
                }
                Some(last) if last.expected_version > self.expected_version => {
                    CommandOutcome::Superseded
                }
                _ => CommandOutcome::Failed,
            }
        })
    }
}

/// What a [`ReplicaCommand`] compares. It changes with each write, promise and config.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaVersion {
    pub volume: VolumeId,
    pub replica: ReplicaId,
    pub promised: Epoch,
    #[serde(rename = "stamp")]
    pub config_version: ConfigVersion,
    /// The highest index that is committed or in the tail.
    pub last_index: LogIndex,
    /// Only a caller that saw this set may recover the replica while a majority serves.
    pub is_diverged: bool,
    /// The host's process. No command outlives it, since the disk may forget any refusal.
    pub incarnation: Incarnation,
    /// Each refusal raises it, so that a copy of a refused command is refused too.
    pub refusal_count: u64,
}

/// A command to one replica of a volume that has no majority. The replica's host checks that itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaCommand {
    /// From [`crate::ReplicaStatus::version`].
    pub expected: ReplicaVersion,
    pub action: ReplicaAction,
    /// Refuses the command instead, unless it is done. Either way the caller learns its outcome.
    pub is_cancelled: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ReplicaAction {
    /// Makes the replica the only voter of `new_volume`, whose name is a [`crate::NameKind::Recovered`].
    /// Its controller then adds replicas. The old volume keeps its name and its other replicas.
    Recover { new_volume: VolumeId, hints: RecoveryHints },
    /// Deletes the replica. It leaves no tombstone, which would delete the other replicas too.
    Discard,
}

/// What the caller adds to a recovery, such as config changes that the surviving members have missed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecoveryHints {
    /// The host with the newest config, such as that of the last writer. It need not be a member.
    pub config_host: Option<NodeId>,
    pub min_size_bytes: u64,
    /// The operator accepts writes that are acknowledged by one replica.
    pub allows_single_copy: bool,
}

impl ReplicaAction {
    /// Returns a recovery that relies on the members' configs alone.
    pub const fn recover_as(new_volume: VolumeId) -> Self {
        Self::Recover {
            new_volume,
            hints: RecoveryHints {
                config_host: None,
                min_size_bytes: 0,
                allows_single_copy: false,
            },
        }
    }
}
