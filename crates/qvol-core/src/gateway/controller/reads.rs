//! Reads the committed blocks: from one complete replica, or else merged from a quorum.

use std::{ops::Range, sync::Arc, time::Duration};

use super::{
    Controller,
    deferral::HEDGE_FACTOR,
    follower::Follower,
    merge::{cut_extents, cut_segments, find_run, is_exact_cover, merge_runs},
};
use crate::{
    AttachmentId, BlockRun, IoError, IoReply, LogIndex, MAX_ENTRY_BLOCKS, Member, MemberState,
    Patch, Query, QueryResult, ReadKind, ReplicaReply, ReplicaRequest, VolumeConfig, Write,
    context::Context,
    get_covering_blocks, is_overlapping,
    timing::{RETRANSMIT_INTERVAL, from_millis},
};

/// Each time that a read has waited this long, one more member is asked. The wait is longer while
/// all answers are slow, as under overload, which hedging would add to.
pub(super) const HEDGE_DELAY: Duration = from_millis(25);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(2);
/// A burst of reads is late before any answer has shown its latency. So hedges in flight are limited
/// to 1 MiB, except for reads that have waited for `MAX_HEDGE_DELAY`.
const MAX_HEDGED_BLOCKS: u64 = 256;
/// A member that made a read wait is asked last for this long.
const SLOW_PENALTY: Duration = Duration::from_secs(2);
/// Beyond these, a read is dropped: its frontend retries, and the next scrub finds a block again.
const MAX_READ_COUNT: usize = 4096;
const MAX_READ_COUNT_FOR_REPAIR: usize = 1024;
const REPAIR_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a read of a corrupt block waits for the retained replicas, whose hosts may never return.
const RETAINED_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Hash)]
pub(super) enum Purpose {
    /// The reply also waits until a quorum has confirmed the epoch in `round`.
    Client { attachment: AttachmentId, number: u64, bytes: Range<u64>, round: u64 },
    /// Needs no confirmation: under a superseded epoch the entry that follows is rejected.
    Patch { number: u64, patch: Patch },
    /// Goes on until `suspects` have answered: the member that reported corruption, or two that differ.
    Repair { suspects: [Member; 2], started_at: Duration },
}

#[derive(Clone, Debug, Hash)]
struct MemberReply {
    member: Member,
    is_complete: bool,
    runs: Vec<BlockRun>,
}

#[derive(Clone, Debug, Hash)]
pub(super) struct Read {
    purpose: Purpose,
    query: Query,
    commit_index: LogIndex,
    /// A quorum of this config held every write through `commit_index` before any member was asked.
    config: Arc<VolumeConfig>,
    asked: Vec<Member>,
    first_asked_at: Duration,
    asked_at: Duration,
    replies: Vec<MemberReply>,
    retained_asked_at: Option<Duration>,
}

impl Read {
    fn get_blocks(&self) -> Range<u64> {
        let (Query::Blocks(blocks) | Query::Extents(blocks) | Query::Changes { blocks, .. }) =
            &self.query;
        blocks.clone()
    }

    /// Returns the blocks of data that each answer carries.
    fn count_data_blocks(&self) -> u64 {
        if let Query::Blocks(blocks) = &self.query { blocks.end - blocks.start } else { 0 }
    }

    fn has_reply(&self, member: Member) -> bool {
        self.replies.iter().any(|reply| reply.member == member)
    }

    fn ask_member(&mut self, context: &mut Context, token: u64, member: Member) {
        if !self.asked.contains(&member) {
            self.asked.push(member);
        }
        self.asked_at = context.now;
        let request = ReplicaRequest::Query {
            token,
            commit_index: self.commit_index,
            query: self.query.clone(),
        };
        context.send_to_replica(self.config.volume, self.config.version.epoch, member, request);
    }
}

impl Follower {
    /// Lower is the better member to ask: responsive, not deferred, then local. The distance between
    /// ids is symmetric, so the volumes of a pair of nodes choose each other and share packets.
    pub(super) fn get_response_rank(&self, context: &Context) -> impl Ord + use<> {
        let slow_at = self.slow_at.filter(|at| context.get_elapsed(*at) < SLOW_PENALTY);
        let is_overdue = self.is_confirmation_overdue(context);
        (
            !self.is_reachable(context),
            is_overdue,
            slow_at,
            self.is_deferred,
            self.member.node.0 ^ context.id.0,
        )
    }
}

/// Returns the best member that `read` has not asked yet.
fn choose_member(context: &Context, followers: &[Follower], read: &Read) -> Option<Member> {
    let candidates = followers
        .iter()
        .filter(|follower| !follower.is_lost && !read.asked.contains(&follower.member));
    let get_rank = |follower: &&Follower| {
        (follower.get_state(context) != MemberState::Complete, follower.get_response_rank(context))
    };
    candidates.min_by_key(get_rank).map(|follower| follower.member)
}

impl Controller {
    pub(super) fn is_read_pending(&self, attachment: AttachmentId, number: u64) -> bool {
        let is_same = |read: &Read| {
            matches!(read.purpose, Purpose::Client { attachment: other, number: other_number, .. }
                if (other, other_number) == (attachment, number))
        };
        self.reads.values().any(is_same) || self.confirmations.has_reply(attachment, number)
    }

    pub(super) fn handle_read(
        &mut self,
        context: &mut Context,
        attachment: AttachmentId,
        number: u64,
        kind: ReadKind,
        bytes: Range<u64>,
        is_retry: bool,
    ) {
        if self.reads.len() + self.confirmations.get_waiting_count() >= MAX_READ_COUNT
            || (is_retry && self.is_read_pending(attachment, number))
        {
            return;
        }
        let blocks = get_covering_blocks(bytes.start, bytes.end - bytes.start);
        let is_too_long = kind == ReadKind::Data && blocks.end - blocks.start > MAX_ENTRY_BLOCKS;
        if bytes.is_empty() || bytes.end > self.config.size_bytes || is_too_long {
            return self.confirmations.hold_reply(0, attachment, number, Err(IoError::OutOfRange));
        }
        let query = match kind {
            ReadKind::Data => Query::Blocks(blocks),
            ReadKind::Extents => Query::Extents(blocks),
        };
        let round = self.confirmations.request_round();
        self.start_read(context, query, Purpose::Client { attachment, number, bytes, round });
    }

    pub(super) fn start_repairs(
        &mut self,
        context: &mut Context,
        suspects: [Member; 2],
        blocks: Range<u64>,
    ) {
        let end = blocks.end.min(self.config.get_block_count());
        for first_block in (blocks.start..end).step_by(MAX_ENTRY_BLOCKS as usize) {
            if self.reads.len() >= MAX_READ_COUNT_FOR_REPAIR || !self.is_serving() {
                break;
            }
            let query = Query::Blocks(first_block..end.min(first_block + MAX_ENTRY_BLOCKS));
            self.start_read(context, query, Purpose::Repair { suspects, started_at: context.now });
        }
    }

    pub(super) fn start_read(&mut self, context: &mut Context, query: Query, purpose: Purpose) {
        let Some(config) = self.committed_config.clone() else { return };
        let mut read = Read {
            purpose,
            query,
            commit_index: self.commit_index,
            config,
            asked: Vec::new(),
            first_asked_at: context.now,
            asked_at: context.now,
            replies: Vec::new(),
            retained_asked_at: None,
        };
        let token = context.allocate_token();
        let member = match read.purpose {
            Purpose::Repair { suspects, .. } => Some(suspects[0]),
            _ => choose_member(context, &self.followers, &read),
        };
        if let Some(member) = member {
            read.ask_member(context, token, member);
        }
        self.reads.insert(token, read);
    }

    pub(super) fn restart_overlapping_patches(&mut self, blocks: &Range<u64>) {
        let is_affected = |_: &u64, read: &mut Read| {
            matches!(read.purpose, Purpose::Patch { .. })
                && is_overlapping(&read.get_blocks(), blocks)
        };
        for (_, read) in self.reads.extract_if(.., is_affected) {
            if let Purpose::Patch { number, patch } = read.purpose {
                self.writes.requeue(number, Write::Patch(patch));
            }
        }
    }

    pub(super) fn handle_query_result(
        &mut self,
        context: &mut Context,
        follower_index: usize,
        token: u64,
        is_complete: bool,
        result: QueryResult,
    ) {
        let follower = &mut self.followers[follower_index];
        let member = follower.member;
        let Some(mut read) = self.reads.remove(&token) else { return };
        let is_last_asked = read.asked.last() == Some(&member);
        let asked_at = if is_last_asked { read.asked_at } else { read.first_asked_at };
        let latency = context.get_elapsed(asked_at).min(MAX_HEDGE_DELAY);
        self.read_latency = (self.read_latency * 3 + latency) / 4;
        if !is_complete {
            follower.missed_index = follower.missed_index.max(read.commit_index);
        }
        match (result, &read.query, &read.purpose) {
            (QueryResult::Extents(extents), Query::Extents(_), Purpose::Client { bytes, .. }) => {
                // A stale replica cannot tell a hole from a write that it missed.
                let extents = cut_extents(if is_complete { &extents } else { &[] }, bytes.clone());
                return self.finish_client_read(read.purpose, Ok(IoReply::Extents(extents)));
            }
            (QueryResult::Blocks(runs), Query::Blocks(blocks), purpose)
                if is_exact_cover(&runs, blocks) && !read.has_reply(member) =>
            {
                let is_repair = matches!(purpose, Purpose::Repair { .. });
                if is_complete
                    && !is_repair
                    && read.replies.is_empty()
                    && !runs.iter().any(BlockRun::is_corrupt)
                {
                    return self.finish_read(context, read.purpose, runs);
                }
                read.replies.push(MemberReply { member, is_complete, runs });
            }
            _ => {}
        }
        self.advance_read(context, token, read);
    }

    /// Finishes `read` if its replies suffice, and otherwise asks every other member.
    fn advance_read(&mut self, context: &mut Context, token: u64, mut read: Read) {
        let has_all_writes = read.replies.iter().any(|reply| reply.is_complete)
            || read.config.has_quorum(|member| read.has_reply(member));
        let has_suspects = match read.purpose {
            Purpose::Repair { suspects, .. } => {
                suspects.iter().all(|member| read.has_reply(*member))
            }
            _ => true,
        };
        if has_all_writes && has_suspects {
            let merged =
                merge_runs(read.replies.iter().map(|reply| &reply.runs[..]), read.get_blocks());
            let has_all_replies = self
                .followers
                .iter()
                .all(|follower| follower.is_lost || read.has_reply(follower.member));
            let newest_corrupt =
                merged.iter().filter(|run| run.is_corrupt()).map(|run| run.version).max();
            if newest_corrupt.is_none()
                || (has_all_replies && !self.ask_retained(context, token, &mut read))
            {
                self.send_repairs(context, &read, &merged);
                return match newest_corrupt {
                    None => self.finish_read(context, read.purpose, merged),
                    // The other members may hold that version in their tails.
                    Some(version) if version > read.commit_index => {
                        self.start_read(context, read.query, read.purpose);
                    }
                    Some(_) => self.fail_read(context, read),
                };
            }
        }
        while let Some(member) = choose_member(context, &self.followers, &read) {
            read.ask_member(context, token, member);
        }
        self.reads.insert(token, read);
    }

    /// Returns the replicas that have no vote, and may have the only intact copy of a block.
    fn list_repair_sources(&self) -> impl Iterator<Item = Member> {
        let lost = self.followers.iter().filter(|follower| follower.is_lost);
        let retained = self.config.retained.iter().map(|retained| retained.member);
        lost.map(|follower| follower.member).chain(retained)
    }

    /// Asks the repair sources for blocks that no member has intact. Returns whether `read` waits.
    fn ask_retained(&self, context: &mut Context, token: u64, read: &mut Read) -> bool {
        let asked_at = *read.retained_asked_at.get_or_insert(context.now);
        let mut is_waiting = false;
        for member in self.list_repair_sources() {
            if !read.has_reply(member) && context.get_elapsed(asked_at) < RETAINED_TIMEOUT {
                let request = ReplicaRequest::ReadRetained {
                    token,
                    blocks: read.get_blocks(),
                    config: read.config.clone(),
                    commit_index: read.commit_index,
                };
                self.send_to_member(context, member, request);
                is_waiting = true;
            }
        }
        is_waiting
    }

    pub(super) fn handle_retained_reply(
        &mut self,
        context: &mut Context,
        member: Member,
        reply: ReplicaReply,
    ) {
        if !self.list_repair_sources().any(|source| source == member) {
            return;
        }
        match reply {
            ReplicaReply::NoCopy => self.membership.lost_retained = Some(member.replica),
            ReplicaReply::QueryResult { token, result: QueryResult::Blocks(runs), .. } => {
                let Some(mut read) = self.reads.remove(&token) else { return };
                if read.retained_asked_at.is_some()
                    && is_exact_cover(&runs, &read.get_blocks())
                    && !read.has_reply(member)
                {
                    read.replies.push(MemberReply { member, is_complete: false, runs });
                }
                self.advance_read(context, token, read);
            }
            _ => {}
        }
    }

    fn send_repairs(&self, context: &mut Context, read: &Read, merged: &[BlockRun]) {
        for reply in &read.replies {
            // Each run of `merged` is one block.
            let is_repair = |run: &&BlockRun| {
                let is_defective = |stored: &BlockRun| {
                    let is_claimed = reply.is_complete && run.version <= read.commit_index;
                    stored.is_corrupt() || (is_claimed && stored.version < run.version)
                };
                !run.is_corrupt()
                    && find_run(&reply.runs, run.first_block).is_some_and(is_defective)
            };
            let repairs: Vec<BlockRun> = merged.iter().filter(is_repair).cloned().collect();
            if !repairs.is_empty() {
                let host = context.directory.get_host_name(reply.member.node);
                tracing::warn!(
                    volume = self.config.name,
                    host,
                    blocks = ?read.get_blocks(),
                    "repairing corrupt or outdated blocks"
                );
                self.send_to_member(context, reply.member, ReplicaRequest::Repair(repairs));
            }
        }
    }

    fn finish_read(&mut self, context: &mut Context, purpose: Purpose, runs: Vec<BlockRun>) {
        match &purpose {
            Purpose::Client { bytes, .. } => {
                let segments = cut_segments(runs, bytes.clone());
                self.finish_client_read(purpose, Ok(IoReply::Data(segments)));
            }
            Purpose::Patch { number, patch } => {
                self.finish_patch(context, *number, patch, &runs[0]);
            }
            Purpose::Repair { .. } => {}
        }
    }

    fn fail_read(&mut self, context: &mut Context, read: Read) {
        tracing::error!(volume = self.config.name, blocks = ?read.get_blocks(), "every copy of a block is corrupt");
        self.failed_read_count += 1;
        match read.purpose {
            Purpose::Patch { number, .. } => {
                self.finish_write(context, number, Err(IoError::Corrupt))
            }
            purpose => self.finish_client_read(purpose, Err(IoError::Corrupt)),
        }
    }

    fn finish_client_read(&mut self, purpose: Purpose, result: Result<IoReply, IoError>) {
        if let Purpose::Client { attachment, number, round, .. } = purpose {
            self.confirmations.hold_reply(round, attachment, number, result);
        }
    }

    pub(super) fn tick_reads(&mut self, context: &mut Context) {
        if self.reads.is_empty() {
            return;
        }
        let delay = (self.read_latency * HEDGE_FACTOR).min(MAX_HEDGE_DELAY);
        let hedged =
            self.reads.values().filter(|read| read.asked.len() > 1 && read.replies.is_empty());
        let mut hedged_blocks: u64 = hedged.map(Read::count_data_blocks).sum();
        let is_late = |_: &u64, read: &mut Read| {
            let waiting_time = context.get_elapsed(read.asked_at);
            let follower =
                self.followers.iter().find(|follower| read.asked.last() == Some(&follower.member));
            if follower.is_none_or(|follower| !follower.is_reachable(context)) {
                return waiting_time >= delay.min(HEDGE_DELAY);
            }
            // A member that does not even confirm from memory is not waiting for its disk. But its
            // confirmation may be behind the data of reads, so their latency still counts.
            let is_overdue =
                follower.is_some_and(|follower| follower.is_confirmation_overdue(context));
            if waiting_time < if is_overdue { delay } else { delay.max(HEDGE_DELAY) } {
                return false;
            }
            if read.asked.len() == 1 && waiting_time < MAX_HEDGE_DELAY {
                hedged_blocks += read.count_data_blocks();
                return hedged_blocks <= MAX_HEDGED_BLOCKS;
            }
            true
        };
        for (token, mut read) in self.reads.extract_if(.., is_late).collect::<Vec<_>>() {
            let is_abandoned = match &read.purpose {
                Purpose::Client { attachment, .. } => !self.has_session(*attachment),
                Purpose::Repair { started_at, .. } => {
                    context.get_elapsed(*started_at) > REPAIR_TIMEOUT
                }
                Purpose::Patch { .. } => false,
            };
            if is_abandoned {
                continue;
            }
            if let Some(member) = choose_member(context, &self.followers, &read) {
                for follower in &mut self.followers {
                    if read.asked.contains(&follower.member) && !read.has_reply(follower.member) {
                        follower.slow_at = Some(context.now);
                    }
                }
                context.counters.reads_hedged += 1;
                read.ask_member(context, token, member);
            } else if context.get_elapsed(read.asked_at) >= RETRANSMIT_INTERVAL {
                if self
                    .committed_config
                    .as_ref()
                    .is_some_and(|config| config.version != read.config.version)
                {
                    // The old members may be gone, and their replies do not count under the new config.
                    self.start_read(context, read.query, read.purpose);
                    continue;
                }
                for follower in self.followers.iter().filter(|follower| !follower.is_lost) {
                    if !read.has_reply(follower.member) {
                        read.ask_member(context, token, follower.member);
                    }
                }
                read.asked_at = context.now;
                self.advance_read(context, token, read);
                continue;
            }
            self.reads.insert(token, read);
        }
    }
}
