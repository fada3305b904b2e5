//! Compares a resync chunk's [unconfirmed](BlockRun::is_unconfirmed) blocks with the other voters'
//! checksums before the chunk is stored. A copy of a damaged one would outlast the intact copies.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::shard::{
    context::Context, queues::write_queue::ReceivedChunk, repair::comparison::VersionList,
    repair::scrub::COMPARISON_TIMEOUT,
};
use crate::{
    BlockRun, MAX_ENTRY_BLOCKS, Member, Message, ReplicaAddress, ReplicaId, ReplicaReply,
    ReplicaRequest, VolumeConfig,
};

/// After this many timeouts in a row, chunks stop waiting for a voter.
const MAX_TIMEOUT_COUNT: u8 = 3;

#[derive(Clone, Debug, Default, Hash)]
struct VoterTimeout {
    count: u8,
    /// The token and the deadline of the last request that no chunk waits for.
    probe: Option<(u64, Duration)>,
}

impl VoterTimeout {
    /// Only a comparison sends a probe, and an old one says nothing about the voter. The first
    /// comparison after a timeout always skips it, so that the resync advances.
    fn is_skipped(&self, now: Duration) -> bool {
        self.count >= MAX_TIMEOUT_COUNT
            && self.probe.is_none_or(|(_, deadline)| now < deadline + COMPARISON_TIMEOUT)
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct VoterTimeouts(BTreeMap<ReplicaId, VoterTimeout>);

impl VoterTimeouts {
    pub fn record_reachable_voter(&mut self, voter: Member) {
        self.0.remove(&voter.replica);
    }

    pub fn record_reply(&mut self, token: u64, now: Duration) {
        let is_answered = |(probe_token, deadline)| probe_token == token && now < deadline;
        self.0.retain(|_, timeout| !timeout.probe.is_some_and(is_answered));
    }
}

#[derive(Clone, Debug, Hash)]
pub(crate) struct ChunkComparison {
    pub chunk: ReceivedChunk,
    pub started_at: Duration,
    source: Member,
    target: ReplicaAddress,
    versions: VersionList,
    unconfirmed_blocks: BTreeSet<u64>,
    /// By token. Each voter has at most one request.
    pending_voters: BTreeMap<u64, Member>,
    requested_at: Duration,
}

impl ChunkComparison {
    /// Asks the voters other than `source` and `target`, if `chunk` has an unconfirmed block.
    pub fn start(
        context: &mut Context,
        config: &VolumeConfig,
        timeouts: &mut VoterTimeouts,
        (source, target): (Member, ReplicaAddress),
        chunk: ReceivedChunk,
    ) -> Self {
        let runs = chunk.runs.iter().filter(|run| run.is_unconfirmed() && run.is_well_formed());
        let blocks = runs.flat_map(|run| run.get_blocks().map(|block| run.slice(block..block + 1)));
        let blocks = Vec::from_iter(blocks.filter(BlockRun::is_unconfirmed));
        let mut comparison = Self {
            chunk,
            started_at: context.now,
            source,
            target,
            versions: VersionList::new(0..crate::MAX_VOLUME_BLOCKS, 0, &blocks),
            unconfirmed_blocks: blocks.iter().map(|run| run.first_block).collect(),
            pending_voters: BTreeMap::new(),
            requested_at: context.now,
        };
        timeouts.0.retain(|replica, _| config.has_voter(*replica));
        for voter in config.get_members().filter(|member| config.has_voter(member.replica)) {
            if voter == source || voter.replica == target.replica {
                continue;
            }
            match timeouts.0.get_mut(&voter.replica).filter(|it| it.is_skipped(context.now)) {
                None => comparison.request_versions(context, voter, 0),
                Some(timeout)
                    if timeout.probe.is_none_or(|(_, deadline)| deadline <= context.now) =>
                {
                    let token = comparison.send_request(context, voter, 0);
                    timeout.probe = token.map(|token| (token, context.now + COMPARISON_TIMEOUT));
                }
                Some(_) => {}
            }
        }
        comparison
    }

    pub fn is_finished(&self) -> bool {
        self.pending_voters.is_empty()
    }

    pub fn get_deadline(&self) -> Duration {
        self.requested_at + COMPARISON_TIMEOUT
    }

    pub fn has_request(&self, token: u64) -> bool {
        self.pending_voters.contains_key(&token)
    }

    fn request_versions(&mut self, context: &mut Context, voter: Member, min_block: u64) {
        if let Some(token) = self.send_request(context, voter, min_block) {
            self.pending_voters.insert(token, voter);
            self.requested_at = context.now;
        }
    }

    /// Requests one short range, because the voter reads all of it, and a chunk can span the volume.
    fn send_request(&self, context: &mut Context, voter: Member, min_block: u64) -> Option<u64> {
        let first_block = *self.unconfirmed_blocks.range(min_block..).next()?;
        let mut blocks = self.unconfirmed_blocks.range(..first_block + MAX_ENTRY_BLOCKS);
        let last_block = *blocks.next_back().unwrap_or(&first_block);
        let token = context.allocate_token();
        let request = ReplicaRequest::ListVersions { token, blocks: first_block..last_block + 1 };
        context.send_to_replica(self.target.volume, self.target.epoch, voter, request);
        Some(token)
    }

    /// Takes a [`ReplicaReply::Versions`], and has the controller repair the blocks that differ.
    pub fn handle_versions(
        &mut self,
        context: &mut Context,
        timeouts: &mut VoterTimeouts,
        token: u64,
        versions: &VersionList,
    ) {
        let Some(voter) = self.pending_voters.remove(&token) else { return };
        timeouts.record_reachable_voter(voter);
        for blocks in self.versions.find_differences(versions).conflicting {
            self.chunk.has_conflict = true;
            let reply = ReplicaReply::Outdated { blocks, peer: self.source };
            context.send(self.target.epoch, Message::FromReplica(self.target, reply));
        }
        self.request_versions(context, voter, versions.get_blocks().end);
    }

    pub fn record_timeouts(&self, timeouts: &mut VoterTimeouts) {
        for voter in self.pending_voters.values() {
            let timeout = timeouts.0.entry(voter.replica).or_default();
            *timeout = VoterTimeout { count: timeout.count.saturating_add(1), probe: None };
        }
    }
}
