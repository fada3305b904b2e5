//! What a gateway and the shards of its own process tell each other. Neither waits for the other,
//! and any update may be lost.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use crate::{
    Counters, DiskSpace, HostInfo, Incarnation, Incident, MarkerState, NodeId, ReplicaId,
    ReplicaStatus, ResyncOverride, Stamp, TombstoneCounts, VolumeConfig, VolumeId, WitnessedStamp,
};

/// What has changed in a shard since its previous update. It is sent at least once in each lease
/// interval, which shows that the shard's thread runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ShardUpdate {
    pub(crate) incarnation: Incarnation,
    /// Never repeats within `incarnation`. After a gap, the gateway asks for the whole state.
    pub(crate) sequence: u64,
    /// This is the first page of the whole state.
    pub(crate) starts_whole_state: bool,
    /// The next update continues this one. The gateway asks for it with a [`GatewayUpdate`].
    pub(crate) has_next_page: bool,
    /// The shard's time.
    pub(crate) now: Duration,
    pub(crate) disk: DiskSummary,
    /// A summary has no config if that is unchanged.
    pub(crate) replicas: Vec<ReplicaSummary>,
    pub(crate) deleted_replicas: Vec<ReplicaId>,
    pub(crate) tombstones: Vec<TombstoneSummary>,
    /// The shard no longer has their tombstones.
    pub(crate) forgotten_volumes: Vec<VolumeId>,
    /// May be a lease interval late.
    pub(crate) tombstone_counts: TombstoneCounts,
    pub(crate) incidents: Vec<Incident>,
    /// The witness stamps on the disk. Only in the whole state.
    pub(crate) witnesses: Vec<(NodeId, Vec<WitnessedStamp>)>,
    /// Peers whose complete witness report the shard has checked. They then drop superseded stamps,
    /// so the verdict must be durable.
    pub(crate) checked_witnesses: Vec<NodeId>,
    /// Peers whose witness report the shard waits for.
    pub(crate) witness_requests: Vec<NodeId>,
}

impl ShardUpdate {
    /// Bounds the replicas of a page, and its tombstones.
    const MAX_PAGE_LENGTH: usize = 1024;

    /// Returns consecutive updates that each fit a mailbox. The first has all other lists.
    pub(crate) fn split_into_pages(mut self) -> Vec<Self> {
        let mut replicas = std::mem::take(&mut self.replicas).into_iter();
        let mut tombstones = std::mem::take(&mut self.tombstones).into_iter();
        let mut pages = Vec::new();
        loop {
            self.replicas = replicas.by_ref().take(Self::MAX_PAGE_LENGTH).collect();
            self.tombstones = tombstones.by_ref().take(Self::MAX_PAGE_LENGTH).collect();
            self.has_next_page = replicas.len() + tombstones.len() > 0;
            let next_page = self.has_next_page.then(|| self.create_next_page());
            pages.push(self);
            let Some(next_page) = next_page else { return pages };
            self = next_page;
        }
    }

    fn create_next_page(&self) -> Self {
        let Self { incarnation, sequence, now, tombstone_counts, .. } = *self;
        Self {
            incarnation,
            sequence: sequence + 1,
            now,
            tombstone_counts,
            disk: self.disk.clone(),
            ..Self::default()
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct DiskSummary {
    pub boot_number: u64,
    /// Of the cohorts that have replicas, or whose stamps have changed in this boot.
    pub stamps: Vec<Stamp>,
    /// Of the other cohorts.
    pub constant_stamps: Vec<Stamp>,
    /// Those of `stamps` that the disk lacks.
    pub lost_cohorts: Vec<crate::CohortId>,
    pub space: DiskSpace,
    pub marker: MarkerState,
    pub is_hung: bool,
    pub is_pinned: bool,
    pub resync_override: ResyncOverride,
    pub counters: Counters,
    pub images: crate::ImageStatuses,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ReplicaSummary {
    /// Without `controller_absence`, which would change all the time.
    pub status: ReplicaStatus,
    /// The replica votes, even if `status` reports a fault.
    pub is_intact: bool,
    /// In the shard's time. `None` while the replica has a controller that makes progress.
    pub lease_expiry: Option<Duration>,
    /// The replica's host should try to take the volume over.
    pub is_election_due: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct TombstoneSummary {
    pub config: Arc<VolumeConfig>,
    /// The tombstone waits for [`crate::HostCall::ConfirmRecordedDeletions`].
    pub awaits_store: bool,
}

/// What a shard needs of its gateway's state.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct GatewayUpdate {
    /// Of the shard whose stored stamps `witnesses` includes. `None` asks for the whole state.
    pub(crate) shard_incarnation: Option<Incarnation>,
    /// For the names in messages to the operator.
    pub(crate) hosts: Arc<BTreeMap<NodeId, HostInfo>>,
    pub(crate) policy: Arc<crate::ClusterPolicy>,
    pub(crate) resync_override: ResyncOverride,
    /// The volumes with a violated invariant.
    pub(crate) stopped_volumes: Vec<VolumeId>,
    /// The shard stores these in place of its stamps of the same peers.
    pub(crate) witnesses: Vec<(NodeId, Vec<WitnessedStamp>)>,
    /// How long ago each recent write of the gateway's controllers started, and was committed.
    pub(crate) commit_ages: Vec<[Duration; 2]>,
    /// See [`crate::Gateway::is_overloaded`].
    pub(crate) is_overloaded: bool,
}
