//! Messages between a controller or candidate and a replica, and between replicas.

use std::{ops::Range, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use super::elapsed::ElapsedTimes;
use crate::{
    BlockRun, CohortHistory, ConfigVersion, Entry, Epoch, LogIndex, Member, NodeId, Query,
    QueryResult, ReplicaId, Stamp, VersionList, VolumeConfig, VolumeId, WitnessedStamp,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaAddress {
    pub volume: VolumeId,
    pub replica: ReplicaId,
    /// The epoch of the request. A reply repeats it.
    pub epoch: Epoch,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ReplicaRequest {
    /// Asks whether a prepare would be welcome. `handover_from` names a controller that consents.
    PreVote {
        handover_from: Option<Epoch>,
        /// No client or command has asked the candidate's host for the volume lately.
        #[serde(default)]
        is_idle: bool,
    },
    Prepare,
    /// Answers a [`ReplicaReply::PromiseSent`] whose promise has not arrived.
    RepeatPromise {
        sent_count: u32,
    },
    Configure(Arc<VolumeConfig>),
    Append {
        entry: Entry,
        commit_index: LogIndex,
        /// The commit needs a full member, which then takes any discard.
        is_space_short: bool,
        /// See [`ReplicaRequest::get_snapshot_sequence`].
        snapshot_sequence: u64,
    },
    /// The controller's repeated state. Answered by [`ReplicaReply::Report`].
    Lease(Box<Lease>),
    /// Asks whether the epoch is still the promised one, on behalf of reads.
    Confirm {
        round: u64,
    },
    /// Reads after applying the tail through `commit_index`.
    Query {
        token: u64,
        commit_index: LogIndex,
        query: Query,
        snapshot_sequence: u64,
    },
    /// A resync target's [`Query::Changes`], which the source admits by `rank`.
    Scan {
        token: u64,
        commit_index: LogIndex,
        query: Query,
        rank: ResyncRank,
        snapshot_sequence: u64,
    },
    /// Another member's scrubber asks for the versions of a non-empty prefix of `blocks`.
    ListVersions {
        token: u64,
        blocks: Range<u64>,
    },
    /// A member whose import comes later asks for [`ReplicaReply::ImportTurn`].
    AskImportTurn,
    /// Stored only under exactly this `snapshot_sequence`: under another, a version may be dead.
    Repair {
        runs: Vec<BlockRun>,
        snapshot_sequence: u64,
    },
    /// Starts a scrub, whose end is answered by [`ReplicaReply::Verified`] if it passes.
    Verify,
    /// No host admits the successor of this replica in doubt. If its deletion helps to make room for
    /// `required_bytes`, it is deleted if `is_verified`, and else answers [`ReplicaReply::CanReleaseSpace`].
    ReleaseSpace {
        config: Arc<VolumeConfig>,
        required_bytes: u64,
        /// A complete voter has just answered [`ReplicaReply::Verified`].
        is_verified: bool,
    },
    /// Reads a replica that is retained or in doubt, under any epoch: it holds only committed blocks,
    /// and gets no more. The reply counts toward no quorum.
    ReadRetained {
        token: u64,
        blocks: Range<u64>,
        /// These two tell a replica in doubt, which adopts no config, which of its tail is committed.
        config: Arc<VolumeConfig>,
        commit_index: LogIndex,
        /// The replica reads at its own first cut that includes this version.
        version: LogIndex,
    },
    /// Asks for [`crate::Storage::accepts_discard`].
    CheckDiscard {
        token: u64,
        blocks: Range<u64>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lease {
    /// On the controller's clock. It only orders the leases of one epoch.
    pub sent_at: Duration,
    /// The controller hears a quorum, and commits if anything is pending.
    pub has_progress: bool,
    /// The same, but it serves nothing yet, because it is still committing recovered entries.
    pub is_recovering: bool,
    /// The next lease comes up to two seconds later, unless [`ReplicaReply::NeedsLease`] asks for it.
    pub is_idle: bool,
    pub commit_index: LogIndex,
    pub resync: Option<ResyncOrder>,
    pub elapsed_times: ElapsedTimes,
    /// A replica that has not adopted this [`crate::SnapshotState::sequence`] ignores `commit_index`.
    pub snapshot_sequence: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ResyncOrder {
    pub sources: Vec<Member>,
    /// The sources form a quorum with the target. Otherwise each is complete, and one suffices.
    pub is_quorum: bool,
    pub rank: ResyncRank,
}

/// Both ends of a resync serve the lowest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ResyncRank {
    pub complete_copies: u8,
    pub kind: ResyncKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ResyncKind {
    /// The target is a voter, which has less to copy than a learner.
    CatchUp,
    /// The target is a learner, and a voter is unreachable or lost.
    Rebuild,
    /// The target is a learner, and every voter is reachable, although it may be full or slow.
    Move,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ReplicaReply {
    PreVote {
        is_granted: bool,
        promised: Epoch,
        config: Arc<VolumeConfig>,
    },
    Promise(Box<Promise>),
    /// Answers a repeated prepare, in place of a promise with a large tail. It follows that promise on
    /// the same link, so one that is still missing was lost.
    PromiseSent {
        sent_count: u32,
    },
    /// The config `version` and the entries at `indexes` are durable.
    Ack {
        version: ConfigVersion,
        indexes: Vec<Range<LogIndex>>,
        stamp: Stamp,
        credit: Credit,
    },
    Report(ReplicaReport),
    /// The replica has cut an idle lease to the usual length.
    NeedsLease,
    Confirmed {
        round: u64,
    },
    /// `is_complete` holds through the request's `commit_index`, from before the read started.
    QueryResult {
        token: u64,
        is_complete: bool,
        result: QueryResult,
        /// That of the replica's config, or `None` if it changed during the read. The result counts
        /// only under the same one.
        snapshot_sequence: Option<u64>,
    },
    ScanRefused {
        token: u64,
    },
    /// This version of the blocks fails its checksum here, or is [unconfirmed](BlockRun::is_unconfirmed).
    Corrupt {
        blocks: Range<u64>,
        version: LogIndex,
    },
    /// A scrub has just read the whole replica, and no block is corrupt.
    Verified,
    /// See [`ReplicaRequest::ReleaseSpace`].
    CanReleaseSpace,
    Versions {
        token: u64,
        versions: VersionList,
        reference: ImportReference,
    },
    /// The turn has passed once the replica has imported and compared its blocks, or never will.
    ImportTurn {
        has_passed: bool,
    },
    /// This replica or `peer` claims to be complete, and has older versions of `blocks` than the other.
    Outdated {
        blocks: Range<u64>,
        peer: Member,
        /// Any version of the layer that differs.
        version: LogIndex,
    },
    /// The request's epoch is below `promised`.
    Refused {
        promised: Epoch,
        config: Arc<VolumeConfig>,
    },
    /// The replica has not adopted a config of the request's epoch and snapshot sequence.
    NeedsConfig,
    /// The host has no such replica, or one that is in doubt, or whose commits are not in the
    /// epoch's history. For the epoch, this is final.
    Lost,
    /// Answers [`ReplicaRequest::ReadRetained`]: the replica is gone, or has diverged.
    NoCopy,
    /// Answers [`ReplicaRequest::CheckDiscard`].
    DiscardChecked {
        token: u64,
        is_accepted: bool,
    },
    /// Follows a lease of a complete replica, if the sizes have changed or were last sent long ago.
    SnapshotUsage(Vec<crate::SnapshotUsage>),
    /// Answers a repeated [`ReplicaRequest::Scan`] that still waits for its turn.
    ScanQueued {
        token: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Promise {
    pub config: Arc<VolumeConfig>,
    pub commit_index: LogIndex,
    pub complete_index: LogIndex,
    /// See [`crate::Progress::applied`].
    pub applied_indexes: Vec<Range<LogIndex>>,
    pub tail: Vec<Entry>,
    pub cohort_history: CohortHistory,
    /// What the promising host has seen of the other members' disks.
    pub witnessed: Vec<(NodeId, WitnessedStamp)>,
    /// The age of the last lease that reported progress, and that lease's times.
    pub elapsed_times: Option<(Duration, ElapsedTimes)>,
    /// The machine may have been reverted, and each other voter has answered since its start. One
    /// of them may have a write that this replica has lost, and no stamp to show it.
    #[serde(default)]
    pub needs_all_voters: bool,
}

/// How much a replica takes, and where its entries spend their time. See `docs/flow-control.md`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Credit {
    /// The controller sends no new entry while those that are unacknowledged have this many bytes.
    pub bytes: u32,
    /// How long the acknowledged entries waited for their turn. In a report, how long the shard's
    /// next entry has.
    pub queue_time: Duration,
    /// How long the storage has recently taken to make an entry durable, for any replica.
    pub service_time: Duration,
    /// The same, with the delay that a saturated storage causes by its own requests.
    pub total_service_time: Duration,
    /// How many of the shard's replicas use over half of their credit, and so take turns at its disk.
    pub backlog_count: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaReport {
    pub commit_index: LogIndex,
    pub complete_index: LogIndex,
    /// Kept current only during a membership change or the purge of a revert, because it costs a sync.
    pub durable_complete_index: LogIndex,
    pub allocated_bytes: u64,
    pub is_full: bool,
    /// See [`crate::Storage::accepts_overwrites`].
    pub accepts_overwrites: bool,
    /// The disk is not keeping up, or has just refused an entry.
    pub is_stalled: bool,
    /// The highest index that waits for its turn at the disk or for its sync. It is 0 if there is
    /// none, the disk makes no progress at its recent rate, or it has just refused an entry.
    pub queued_index: LogIndex,
    pub credit: Credit,
    /// The replica knows of a corrupt block, and no repair or overwrite of it is known to be durable.
    pub has_corrupt_blocks: bool,
    /// Above the config's count if the replica has learned that it went on from a rollback.
    pub rollback_count: u32,
    /// Changes whenever a resync advances.
    pub resync_chunk_count: u32,
    /// The replica has data of an earlier release that it has not imported, compared or confirmed.
    pub is_importing: bool,
    /// The volume is a clone, and the replica's disk has no whole, durable copy of its image.
    pub lacks_image: bool,
    /// The config's last release of dead ranges, once the replica is durably complete through them
    /// and has durably purged them. Otherwise 0.
    pub purged_sequence: u64,
    /// See [`crate::Storage::get_discard_credit`]. It lasts until the next report.
    #[serde(default)]
    pub discard_credit: Option<u32>,
    /// No source has answered the replica's chunk requests for a minute. A wait for its turn does not count.
    #[serde(default)]
    pub is_resync_stalled: bool,
    /// For earlier controllers: how many committed indexes in a row the replica lacks after `complete_index`.
    #[serde(default)]
    pub gap_length: u64,
    /// The committed indexes that the replica is certain to lack, in order.
    #[serde(default)]
    pub gaps: Box<[Range<LogIndex>]>,
    /// The disk makes progress at its recent rate, and has not just refused an entry. So a stall is no hang.
    #[serde(default)]
    pub is_progressing: bool,
}

impl ReplicaReport {
    /// Whether entry `index`, unless it is lost or acknowledged, is on a disk that makes progress,
    /// or waits for its turn there.
    pub(crate) fn has_queued(&self, index: LogIndex) -> bool {
        self.queued_index >= index
    }
}

impl ReplicaRequest {
    /// Returns the [`crate::SnapshotState::sequence`] that a replica must have adopted before it takes
    /// the request's commit index. It would otherwise overwrite a version that a new snapshot holds.
    pub(crate) fn get_snapshot_sequence(&self) -> u64 {
        match self {
            Self::Append { snapshot_sequence, .. }
            | Self::Query { snapshot_sequence, .. }
            | Self::Scan { snapshot_sequence, .. }
            | Self::Repair { snapshot_sequence, .. } => *snapshot_sequence,
            _ => 0,
        }
    }

    /// Whether the request comes from a resync target or a scrubber, and not from the epoch's own node.
    pub fn is_scan(&self) -> bool {
        matches!(self, Self::Scan { .. } | Self::ListVersions { .. } | Self::AskImportTurn)
    }
}

/// What a replica's blocks prove about another replica's import.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ImportReference {
    /// No import has copied them, or the copy has passed its comparison.
    Verified,
    /// The same, on a full disk, so the replica may never catch up.
    Full,
    /// They are lost, or a defect of the import may have changed them.
    Unverified,
}

impl ReplicaReply {
    /// Whether the reply goes to a resync target or a scrubber, and not to the epoch's gateway.
    pub fn is_scan(&self) -> bool {
        matches!(
            self,
            Self::ScanRefused { .. }
                | Self::ScanQueued { .. }
                | Self::Versions { .. }
                | Self::ImportTurn { .. }
                | Self::QueryResult { result: QueryResult::Changes { .. }, .. }
        )
    }
}
