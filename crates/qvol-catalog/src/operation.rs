//! What an operator can ask of the catalog.

use std::sync::Arc;

use qvol_core::{
    Command, CommandOutcome, Image, ImageId, LogIndex, TenantId, VolumeId, VolumeLocation,
};
use serde::{Deserialize, Serialize};

/// The most volumes that one [`Operation::CreateVolumes`] takes.
pub const MAX_BATCH_SIZE: usize = 20_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeSpec {
    pub name: String,
    pub size_bytes: u64,
    /// Names of up to three hosts that each get a replica. The other replicas are placed by rack
    /// and free space, so one name puts a replica on the guest's host.
    #[serde(default)]
    pub nodes: Vec<String>,
    /// Makes the volume a clone. Only the hosts that have published this image get a replica.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub image: Option<Arc<Image>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenant: Option<TenantId>,
    /// For a chosen name: the id of the [`qvol_core::IMPORT_MARKER`] that the volume starts with.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub import_marker: Option<qvol_core::SnapshotId>,
    /// For a generated name: the hosts to ask first, including `nodes`. All hosts are asked only if
    /// these cannot hold the volume in as many racks as they have.
    #[serde(skip)]
    pub sampled_hosts: Vec<qvol_core::NodeId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Operation {
    /// Returns [`OperationReply::Created`] when each volume is writable or has failed.
    CreateVolumes(Vec<VolumeSpec>),
    /// The same without the store. Each name is a prefix for [`qvol_core::NameKind::Generated`].
    CreateGeneratedVolumes(Vec<VolumeSpec>),
    ResizeVolume {
        name: String,
        /// Selects the volume that the caller saw. Without it, the name does.
        location: Option<VolumeLocation>,
        size_bytes: u64,
    },
    /// Sends one step of a delete, and records a deletion if the store is up. It is no intent.
    /// Returns [`OperationReply::Outcome`], which is done if the volume is deleted by any command.
    SendDeleteCommand {
        name: String,
        location: VolumeLocation,
        command: Command,
    },
    /// Deletes the volume once it has a majority, unless it has a write past both `last_index` and
    /// `tail`, which is the epoch number and index of the newest entry that a replica holds.
    QueueDelete {
        name: String,
        location: VolumeLocation,
        last_index: LogIndex,
        tail: Option<(u64, LogIndex)>,
    },
    /// Hides a volume that has no majority, and keeps its name reserved. It deletes no replica.
    AbandonVolume {
        name: String,
        volume: VolumeId,
    },
    /// Returns [`OperationReply::IsDeleted`]: whether the store has a record of the deletion.
    CheckDeletion(VolumeId),
    /// Returns [`OperationReply::Record`]: the store's record of this name.
    GetRecord(String),
    /// Frees a name that has no volume: removes a create that has no replicas yet, or the
    /// reservation for an abandoned volume that has none left.
    /// With a tenant, it only removes a create of that tenant's volume.
    CancelCreate(String, Option<TenantId>),
    /// Returns once the intent is recorded and the host, if it is reachable, admits no new replica.
    /// The intent is listed until the host is empty.
    DrainHost(String),
    /// Makes the host admit replicas again, and aborts the moves in progress.
    CancelDrain(String),
    /// Forgets a host and bans its certificates, unless another was removed since the caller read
    /// `removal_count` from [`qvol_core::ClusterPolicy::count_removals`].
    RemoveHost {
        name: String,
        removal_count: u64,
    },
    /// Bans `generation` of a removed host, which its invitations carry, unless it has joined again.
    RevokeInvitations {
        name: String,
        generation: u32,
    },
    /// Takes the form of [`qvol_core::ClusterPolicy::revoked_serials`].
    RevokeCertificate(String),
    /// Raises the cluster's version to this feature level, if every host has it.
    FinalizeUpgrade(u32),
    /// The moves in progress finish.
    SetRebalancingPaused(bool),
    CreateTenant {
        name: String,
        quota_bytes: Option<u64>,
    },
    SetQuota {
        tenant: TenantId,
        quota_bytes: Option<u64>,
    },
    /// Revokes its certificates. The caller checks that it has no volumes.
    DeleteTenant(TenantId),
    /// Takes or renews the tenant's lock for `holder`, or returns [`OperationReply::Locked`]. It takes
    /// the lock from another holder whose last renewal was at `expired_revision`.
    LockTenant {
        tenant: TenantId,
        holder: u64,
        expired_revision: Option<crate::Revision>,
    },
    /// Does nothing unless `holder` has the lock.
    UnlockTenant {
        tenant: TenantId,
        holder: u64,
    },
    SetImageShared(ImageId, bool),
    /// Returns [`OperationReply::Volumes`]: those in the stored reports of these hosts that the catalog
    /// neither lists nor knows to be deleted.
    ListUnlistedVolumes(Vec<String>),
    /// Returns [`OperationReply::Intents`].
    ListIntents,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OperationReply {
    Done,
    /// In the order of the request.
    Created(Vec<Result<VolumeLocation, IntentError>>),
    Intents(Vec<PendingIntent>),
    Outcome(CommandOutcome),
    IsDeleted(bool),
    /// Another holder has the lock, and last renewed it at this revision.
    Locked(crate::Revision),
    Record(Option<crate::records::VolumeRecord>),
    /// Each with its name.
    Volumes(Vec<(String, VolumeLocation)>),
}

pub type OperationResult = Result<OperationReply, IntentError>;

/// Is in the error of a clone that was not created only because too few hosts have its image.
pub const IMAGE_REQUIREMENT: &str = ", with a copy of its image";

/// Each holds a complete message for the operator: the cause and the next step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum IntentError {
    /// A bad name, size or host list.
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    NotFound(String),
    #[error("{0}")]
    AlreadyExists(String),
    /// Not possible in the cluster's present state. No intent remains.
    #[error("{0}")]
    Refused(String),
    /// The store or the hosts did not answer. Nothing was recorded or changed.
    #[error("{0}")]
    Unavailable(String),
    /// The store or the volume stopped answering, and may have recorded the request.
    #[error("{0}")]
    UnknownOutcome(String),
    /// The intent is recorded and will be finished, but was not within the timeout.
    #[error("{0}")]
    Pending(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IntentKind {
    Create,
    Resize,
    Delete,
    Drain,
    CancelDrain,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingIntent {
    pub kind: IntentKind,
    /// The volume's or the host's name.
    pub name: String,
    pub volume: Option<VolumeId>,
    /// Set for a create of a tenant's volume.
    pub tenant: Option<TenantId>,
    /// Set for a create or a resize.
    pub size_bytes: Option<u64>,
    /// When it was recorded, in seconds since 1970.
    pub unix_time: u64,
    /// Why the last attempt failed, if it is a drain or the node that answers made that attempt.
    pub last_error: Option<String>,
    /// For a drain, the volumes of which the host's last report lists a diverged replica.
    pub diverged_volumes: Vec<String>,
}
