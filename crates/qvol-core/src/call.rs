//! Administrative calls. Any node carries them to their target over peer links, without the store.
//!
//! Every call is idempotent. The node retransmits it until it is answered or its timeout passes.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    CatalogCopy, ChangeExtent, ClusterPolicy, Command, CommandOutcome, HostStatus, Location,
    Member, NameQuery, NodeId, ReplicaCommand, ReplicaStatus, ResyncLimits, SnapshotId, StoredName,
    VolumeConfig, VolumeId, VolumeLocation, VolumeSelector, VolumeStatus,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Call {
    /// Returns [`Reply::Catalog`]: the local node's copy, its own host record included.
    GetCatalog,
    /// Merges the hosts by version, keeps the policy, and replaces the volume locations. Returns [`Reply::Done`].
    SetCatalog(CatalogCopy),
    /// Resolves a name as an NBD handshake does. Returns [`Reply::Location`], or
    /// [`CallError::NotFound`] only if the name is known not to exist. A selector with the id of a
    /// deleted volume gets [`CallError::Deleted`].
    FindVolume(VolumeSelector),
    /// Returns [`Reply::NameQueries`] once a lookup needs the store, whatever the timeout.
    TakeNameQueries,
    /// Each answer must come from a read that started after its query was taken. Returns
    /// [`Reply::Done`].
    AnswerNameQueries(Vec<(NameQuery, StoredName)>),
    /// Copies the image while calls for it keep coming, and needs no store. Returns [`Reply::Publication`]
    /// once the request is satisfied, or else after half a second, whatever the timeout.
    /// [`CallError::NotFound`] or [`CallError::Deleted`] says that the snapshot or its volume is gone.
    PublishImage(crate::PublishRequest),
    Host(NodeId, HostCall),
    /// Finds the volume's controller, and calls it.
    Volume(VolumeLocation, VolumeCall),
}

/// Each returns [`Reply::Done`], once its effect is durable, unless it says otherwise.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum HostCall {
    /// Returns [`Reply::Host`].
    GetStatus,
    /// Returns [`Reply::Host`], whose configs have no `events` and no `epoch_history`. Those are
    /// most of the bytes, and a survey of all hosts needs neither.
    GetBriefStatus,
    /// Returns [`Reply::Host`], whose lists have only the volumes of this name.
    GetNamedStatus(String),
    /// Continues one of those three after a [`Reply::HostPage`]. The calling gateway does that by itself.
    GetStatusPage {
        first_volume: VolumeId,
        scope: StatusScope,
        /// Set by [`HostStatus::fetch_pages`]. The gateway then returns each page, which another host
        /// sends as [`Reply::CompressedHostPage`] if its release knows this field.
        #[serde(default)]
        is_paged_by_caller: bool,
    },
    /// Returns [`Reply::Volumes`]: those controlled here that have recent requests, with brief configs.
    ListBusyVolumes {
        first_volume: VolumeId,
    },
    /// Returns [`Reply::Replicas`]: those whose [`crate::compute_name_hash`] is one of these.
    FindReplicas(Arc<[u32]>),
    /// Returns [`Reply::Copies`].
    ListCopies(VolumeId),
    /// Returns [`Reply::Listing`]: what the host's cached catalog says about this name.
    GetListing(String),
    /// Makes a pending replica, or finds the one already pending for `volume`, if the host is not
    /// draining and has `required_bytes` free. Returns [`Reply::Replica`]. A pending replica that
    /// no config names within an hour is deleted.
    CreateReplica {
        volume: VolumeId,
        required_bytes: u64,
        /// The replica will copy an existing volume. See [`crate::DiskSpace::get_admission_floor_bytes`].
        is_learner: bool,
        /// That of a clone. The disk must have a whole copy, or for a learner the space for one.
        image: Option<Arc<crate::Image>>,
    },
    /// Gives the first config ([`VolumeConfig::new`]) to the pending replica that it names here, and
    /// deletes one that it does not name. Creates nothing: fails with [`CallError::NotFound`] if the
    /// named replica is gone. The volume starts once a majority is activated.
    ActivateVolume(Box<VolumeConfig>),
    /// Deletes the volume's pending replica, if there is one.
    DiscardPendingReplica(VolumeId),
    /// Returns [`Reply::Outcome`].
    CommandReplica(ReplicaCommand),
    /// Drops the tombstones of a deleted volume that a restore has given a majority in `epoch`.
    ForgetDeletion {
        volume: VolumeId,
        epoch: crate::Epoch,
    },
    /// Returns [`Reply::Deletions`]: a page of those whose tombstones here wait for the store.
    ListUnrecordedDeletions {
        first_volume: VolumeId,
    },
    /// Says that the store has neither the records nor the create intents of these deleted volumes.
    ConfirmRecordedDeletions(Vec<VolumeId>),
    /// Lets the [`crate::ReplicaCondition::Copied`] replicas vote again, unless the host has started
    /// again since [`HostStatus::boot_number`] was read.
    DeclareCopyExact {
        boot_number: u64,
    },
    /// Merges this into the host's copy, which it then saves in the background.
    MergePolicy(Arc<ClusterPolicy>),
    /// Overrides the configured limits, across restarts. `None` returns to them.
    SetResyncLimits(Option<ResyncLimits>),
    /// What a gateway passes on to its shards for [`Self::SetResyncLimits`].
    StoreResyncOverride(crate::ResyncOverride),
    /// Verifies the volume's replica here now, at the resync rate. Returns when it has started.
    StartScrub(VolumeId),
    /// Writes and syncs a record on each disk. An idle disk's failure is otherwise unnoticed.
    SyncDisks,
    /// As [`Self::SyncDisks`], for these disks only.
    SyncSlots(Vec<crate::Slot>),
    /// As [`Self::DeclareCopyExact`], for one disk of a host that has several.
    DeclareDiskExact {
        slot: crate::Slot,
        boot_number: u64,
    },
    ChangeDisk(crate::DiskChange),
    Image(crate::ImageCall),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum StatusScope {
    Full,
    Brief,
    Named(String),
}

impl StatusScope {
    pub(crate) fn includes(&self, name: &str) -> bool {
        !matches!(self, Self::Named(own) if own != name)
    }
}

impl HostCall {
    pub(crate) fn is_paged_by_caller(&self) -> bool {
        matches!(self, Self::GetStatusPage { is_paged_by_caller: true, .. })
    }

    /// Returns the first volume and the scope of a call for a host's status.
    pub(crate) fn get_status_page(&self) -> Option<(VolumeId, StatusScope)> {
        let scope = match self {
            Self::GetStatus => StatusScope::Full,
            Self::GetBriefStatus => StatusScope::Brief,
            Self::GetNamedStatus(name) => StatusScope::Named(name.clone()),
            Self::GetStatusPage { first_volume, scope, .. } => {
                return Some((*first_volume, scope.clone()));
            }
            _ => return None,
        };
        Some((VolumeId::default(), scope))
    }
}

/// Each returns [`Reply::Volume`], from a controller that has a quorum, once its config is committed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum VolumeCall {
    /// A quorum confirms the controller's epoch after the call arrives.
    GetStatus,
    /// Grows the volume. Shrinking is refused.
    Resize { size_bytes: u64 },
    /// Starts to replace the voter on `from`, and returns when the learner is in the config or
    /// `from` holds no voter. Without `to`, the controller picks the host.
    Move { from: NodeId, to: Option<NodeId> },
    /// Like [`Self::Move`], but qvol chose it, so the new replica is not pinned. `slot` is a disk of `to`.
    Relocate { from: NodeId, to: Option<NodeId>, slot: Option<crate::Slot> },
    /// Abandons the membership change in progress.
    AbortMove,
    /// Returns [`Reply::Outcome`] or, if another command deleted the volume, [`CallError::Deleted`].
    Command(Command),
    /// Has the frontend close this guest's connection, so that its next handshake learns the size.
    /// It does not wait for that, and the request can be lost.
    ReconnectGuest(crate::GuestName),
    /// Compares `snapshot` with the earlier `base`. Returns [`Reply::Changes`], which covers a non-empty
    /// prefix of the snapshot's bytes from `offset` on.
    ListChanges { snapshot: SnapshotId, base: SnapshotId, offset: u64 },
    /// Returns [`Reply::Read`]: the data of at most [`crate::MAX_ENTRY_BLOCKS`] blocks, or with `omits_data` the extents.
    ReadSnapshot { snapshot: SnapshotId, bytes: std::ops::Range<u64>, omits_data: bool },
}

impl VolumeCall {
    pub(crate) fn get_result_after_deletion(&self, last_config: &VolumeConfig) -> CallResult {
        match self {
            Self::Command(command)
                if last_config.is_deleted
                    && command.find_outcome(last_config) == Some(CommandOutcome::Done) =>
            {
                Ok(Reply::Outcome(CommandOutcome::Done))
            }
            _ => Err(CallError::Deleted),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Catalog(CatalogCopy),
    Location(VolumeLocation),
    NameQueries(Vec<NameQuery>),
    Host(Box<HostStatus>),
    /// A status whose lists end before `next_volume`.
    HostPage {
        status: Box<HostStatus>,
        next_volume: VolumeId,
    },
    Replica(Member),
    Slot(crate::Slot),
    /// The name's hash and the volume of each.
    Replicas(Vec<(u32, VolumeId)>),
    Volume(Box<VolumeStatus>),
    /// The list continues at `next_volume`.
    Volumes {
        statuses: Vec<VolumeStatus>,
        next_volume: Option<VolumeId>,
    },
    Outcome(CommandOutcome),
    Copies(Copies),
    /// Volumes with their names, in id order.
    Deletions(Vec<(VolumeId, String)>),
    Listing(StoredName),
    Changes(Vec<ChangeExtent>),
    /// As [`Reply::Replicas`], without those of a disk that is not open.
    PartialReplicas(Vec<(u32, VolumeId)>),
    Read(crate::IoReply),
    Images(crate::ImageReport),
    Publication(crate::PublishProgress),
    /// For [`HostStatus::fetch_pages`]. The last page has no `next_volume`.
    CompressedHostPage {
        page: bytes::Bytes,
        next_volume: Option<VolumeId>,
    },
}

/// What one host holds and knows of a volume.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Copies {
    pub replicas: Vec<ReplicaStatus>,
    pub location: Option<Location>,
    /// The last config that the host saw as a frontend or controller of the volume.
    pub cached_config: Option<Arc<VolumeConfig>>,
}

impl Copies {
    pub fn get_newest_config(&self) -> Option<&Arc<VolumeConfig>> {
        let configs = self.location.iter().map(|location| &location.config);
        configs.chain(&self.cached_config).max_by_key(|config| config.version)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum CallError {
    /// The call may or may not have taken effect.
    #[error("no answer within the timeout")]
    Timeout,
    #[error("not found")]
    NotFound,
    #[error("the volume was deleted")]
    Deleted,
    /// May succeed later, such as after the membership change in progress.
    #[error("{0}")]
    Busy(String),
    #[error("{0}")]
    Refused(String),
}

pub type CallResult = Result<Reply, CallError>;

/// Reaches the event loop from another thread, through a bounded queue.
pub trait NodeClient: Send + Sync + 'static {
    fn get_node_id(&self) -> NodeId;

    /// Invokes `on_result` exactly once, on any thread; with [`CallError::Busy`] if the queue is full.
    fn start_call(
        &self,
        call: Call,
        timeout: Duration,
        on_result: Box<dyn FnOnce(CallResult) + Send>,
    );
}
