//! Reads the committed blocks: from one complete replica, or else merged from a quorum.

mod merge;
mod read;

use std::{collections::BTreeMap, ops::Range, time::Duration};

use self::{
    merge::{cut_extents, cut_segments},
    read::{Outcome, Purpose, Read, list_repair_sources},
};
use super::{
    confirmations::Confirmations,
    ranking::Ranking,
    replication::{Follower, Group, Replication},
    sessions::Sessions,
};
use crate::{
    AttachmentId, BlockContent, BlockData, BlockRun, ControllerMessage, IoError, IoReply,
    MAX_ENTRY_BLOCKS, Member, Patch, Query, QueryResult, ReadKind,
    context::Context,
    get_covering_blocks, is_overlapping,
    timing::{HEDGE_FACTOR, RETRANSMIT_INTERVAL, from_millis},
};

/// Each time that a read has waited this long, one more member is asked. The wait is longer while
/// all answers are slow, as under overload, which hedging would add to.
const HEDGE_DELAY: Duration = from_millis(25);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(2);
/// A burst of reads is late before any answer has shown its latency. So hedges in flight are limited
/// to 1 MiB, except for reads that have waited for `MAX_HEDGE_DELAY`.
const MAX_HEDGED_BLOCKS: u64 = 256;
/// Beyond these, a read is dropped: its frontend retries, and the next scrub finds a block again.
const MAX_READ_COUNT: usize = 4096;
const MAX_READ_COUNT_FOR_REPAIR: usize = 1024;
const REPAIR_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct ClientRead {
    pub attachment: AttachmentId,
    pub number: u64,
    pub kind: ReadKind,
    pub bytes: Range<u64>,
}

/// The writer's request `number`, with the block that it changes. `None` is a block of zeros.
#[derive(Clone, Debug, Hash)]
pub(super) struct FinishedPatch {
    pub number: u64,
    pub patch: Patch,
    pub base: Result<Option<BlockData>, IoError>,
}

#[derive(Clone, Debug, Hash)]
struct HeldReply {
    round: u64,
    attachment: AttachmentId,
    number: u64,
    result: Result<IoReply, IoError>,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Reads {
    pending: BTreeMap<u64, Read>,
    /// These wait until a quorum has confirmed their round.
    held: Vec<HeldReply>,
    finished_patches: Vec<FinishedPatch>,
    pub ranking: Ranking,
    /// A moving average of the time in which members answer a read.
    latency: Duration,
    failed_count: u64,
}

impl Reads {
    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn get_failed_count(&self) -> u64 {
        self.failed_count
    }

    pub fn is_pending(&self, attachment: AttachmentId, number: u64) -> bool {
        let is_same = |read: &Read| {
            matches!(read.purpose, Purpose::Client { attachment: other, number: other_number, .. }
                if (other, other_number) == (attachment, number))
        };
        self.pending.values().any(is_same)
            || self
                .held
                .iter()
                .any(|reply| (reply.attachment, reply.number) == (attachment, number))
    }

    pub fn start_client_read(
        &mut self,
        context: &mut Context,
        replication: &Replication,
        confirmations: &mut Confirmations,
        ClientRead { attachment, number, kind, bytes }: ClientRead,
    ) {
        if self.pending.len() + self.held.len() >= MAX_READ_COUNT {
            return;
        }
        let blocks = get_covering_blocks(bytes.start, bytes.end - bytes.start);
        let is_too_long = kind == ReadKind::Data && blocks.end - blocks.start > MAX_ENTRY_BLOCKS;
        if bytes.is_empty() || bytes.end > replication.get_config().size_bytes || is_too_long {
            let result = Err(IoError::OutOfRange);
            return self.held.push(HeldReply { round: 0, attachment, number, result });
        }
        let query = match kind {
            ReadKind::Data => Query::Blocks(blocks),
            ReadKind::Extents => Query::Extents(blocks),
        };
        let round = confirmations.request_round();
        let purpose = Purpose::Client { attachment, number, bytes, round };
        self.start_read(context, replication, query, purpose);
    }

    /// Reads the block that `patch` changes, for [`Self::pop_finished_patch`].
    pub fn start_patch(
        &mut self,
        context: &mut Context,
        replication: &Replication,
        number: u64,
        patch: Patch,
    ) {
        let query = Query::Blocks(patch.get_blocks());
        self.start_read(context, replication, query, Purpose::Patch { number, patch });
    }

    pub fn pop_finished_patch(&mut self) -> Option<FinishedPatch> {
        self.finished_patches.pop()
    }

    /// Passes each patch within `blocks` to `take_patch`, with its request number.
    pub fn cancel_patches(&mut self, blocks: &Range<u64>, mut take_patch: impl FnMut(u64, Patch)) {
        let is_affected = |patch: &Patch| is_overlapping(&patch.get_blocks(), blocks);
        for finished in self.finished_patches.extract_if(.., |it| is_affected(&it.patch)) {
            take_patch(finished.number, finished.patch);
        }
        let is_cancelled = |_: &u64, read: &mut Read| matches!(&read.purpose, Purpose::Patch { patch, .. } if is_affected(patch));
        for (_, read) in self.pending.extract_if(.., is_cancelled) {
            if let Purpose::Patch { number, patch } = read.purpose {
                take_patch(number, patch);
            }
        }
    }

    pub fn start_repairs(
        &mut self,
        context: &mut Context,
        replication: &Replication,
        suspects: [Member; 2],
        blocks: Range<u64>,
    ) {
        let end = blocks.end.min(replication.get_config().get_block_count());
        for first_block in (blocks.start..end).step_by(MAX_ENTRY_BLOCKS as usize) {
            if self.pending.len() >= MAX_READ_COUNT_FOR_REPAIR || !replication.is_serving() {
                break;
            }
            let query = Query::Blocks(first_block..end.min(first_block + MAX_ENTRY_BLOCKS));
            let purpose = Purpose::Repair { suspects, started_at: context.now };
            self.start_read(context, replication, query, purpose);
        }
    }

    fn start_read(
        &mut self,
        context: &mut Context,
        replication: &Replication,
        query: Query,
        purpose: Purpose,
    ) {
        let Some(config) = replication.get_group().get_committed_config() else { return };
        let commit_index = replication.get_log().get_commit_index();
        let mut read = Read::new(context, config.clone(), commit_index, query, purpose);
        let member = match read.purpose {
            Purpose::Repair { suspects, .. } => Some(suspects[0]),
            _ => self.choose_member(context, replication, &read),
        };
        if let Some(member) = member {
            read.ask_member(context, member);
        }
        self.pending.insert(read.token, read);
    }

    /// Returns the best member that `read` has not asked yet.
    fn choose_member(
        &self,
        context: &Context,
        replication: &Replication,
        read: &Read,
    ) -> Option<Member> {
        let candidates = (replication.get_group().get_followers().iter())
            .filter(|follower| !follower.is_lost() && !read.asked.contains(&follower.get_member()));
        let get_rank = |follower: &&Follower| {
            (!follower.is_complete(context), self.ranking.get_rank(context, replication, follower))
        };
        candidates.min_by_key(get_rank).map(Follower::get_member)
    }

    pub fn handle_result(
        &mut self,
        context: &mut Context,
        replication: &mut Replication,
        member: Member,
        token: u64,
        is_complete: bool,
        result: QueryResult,
    ) {
        let Some(mut read) = self.pending.remove(&token) else { return };
        let is_last_asked = read.asked.last() == Some(&member);
        let asked_at = if is_last_asked { read.asked_at } else { read.first_asked_at };
        self.latency = (self.latency * 3 + context.get_elapsed(asked_at).min(MAX_HEDGE_DELAY)) / 4;
        if !is_complete {
            replication.record_incomplete(member, read.commit_index);
        }
        let outcome = match (result, &read.query, &read.purpose) {
            (QueryResult::Extents(extents), Query::Extents(_), Purpose::Client { bytes, .. }) => {
                // A stale replica cannot tell a hole from a write that it missed.
                let extents = cut_extents(if is_complete { &extents } else { &[] }, bytes.clone());
                return self.hold_reply(read.purpose, Ok(IoReply::Extents(extents)));
            }
            (QueryResult::Blocks(runs), ..) => read.add_reply(member, is_complete, runs),
            _ => None,
        };
        self.advance_read(context, replication, read, outcome);
    }

    pub fn is_repair_source(group: &Group, member: Member) -> bool {
        list_repair_sources(group).any(|source| source == member)
    }

    /// Takes the answer of a replica for which [`Self::is_repair_source`] holds.
    pub fn handle_retained_result(
        &mut self,
        context: &mut Context,
        replication: &Replication,
        member: Member,
        token: u64,
        runs: Vec<BlockRun>,
    ) {
        if let Some(mut read) = self.pending.remove(&token) {
            read.add_retained_reply(member, runs);
            self.advance_read(context, replication, read, None);
        }
    }

    /// Finishes `read` if it has an `outcome` or its replies suffice, or else asks every other member.
    fn advance_read(
        &mut self,
        context: &mut Context,
        replication: &Replication,
        mut read: Read,
        outcome: Option<Outcome>,
    ) {
        match outcome.or_else(|| read.merge_replies(context, replication.get_group())) {
            Some(Outcome::Intact(runs)) => self.finish_read(read.purpose, Ok(runs)),
            Some(Outcome::Outdated) => {
                self.start_read(context, replication, read.query, read.purpose)
            }
            Some(Outcome::Corrupt) => {
                let (volume, blocks) = (&read.config.name, read.get_blocks());
                tracing::error!(volume, ?blocks, "every copy of a block is corrupt");
                self.failed_count += 1;
                self.finish_read(read.purpose, Err(IoError::Corrupt));
            }
            None => {
                while let Some(member) = self.choose_member(context, replication, &read) {
                    read.ask_member(context, member);
                }
                self.pending.insert(read.token, read);
            }
        }
    }

    fn finish_read(&mut self, purpose: Purpose, runs: Result<Vec<BlockRun>, IoError>) {
        match purpose {
            Purpose::Client { ref bytes, .. } => {
                let result = runs.map(|runs| IoReply::Data(cut_segments(runs, bytes.clone())));
                self.hold_reply(purpose, result);
            }
            Purpose::Patch { number, patch } => {
                let base = runs.map(|mut runs| match runs.swap_remove(0).content {
                    BlockContent::Data(data) => Some(data),
                    BlockContent::Zero | BlockContent::Corrupt => None,
                });
                self.finished_patches.push(FinishedPatch { number, patch, base });
            }
            Purpose::Repair { .. } => {}
        }
    }

    fn hold_reply(&mut self, purpose: Purpose, result: Result<IoReply, IoError>) {
        if let Purpose::Client { attachment, number, round, .. } = purpose {
            self.held.push(HeldReply { round, attachment, number, result });
        }
    }

    /// Removes and returns the answers whose round is confirmed.
    pub fn take_replies(
        &mut self,
        confirmations: &Confirmations,
    ) -> impl Iterator<Item = (AttachmentId, ControllerMessage)> {
        let replies = self.held.extract_if(.., |reply| confirmations.is_confirmed(reply.round));
        replies.map(|HeldReply { attachment, number, result, .. }| {
            (attachment, ControllerMessage::Reply { number, result })
        })
    }

    pub fn tick(&mut self, context: &mut Context, replication: &Replication, sessions: &Sessions) {
        let group = replication.get_group();
        let delay = (self.latency * HEDGE_FACTOR).min(MAX_HEDGE_DELAY);
        let hedged = self.pending.values().filter(|read| read.is_hedged());
        let mut hedged_blocks: u64 = hedged.map(Read::count_data_blocks).sum();
        let is_late = |_: &u64, read: &mut Read| {
            let waiting_time = context.get_elapsed(read.asked_at);
            let follower = read.asked.last().and_then(|member| group.find_follower(*member));
            let Some(follower) = follower.filter(|follower| follower.is_reachable(context)) else {
                return waiting_time >= delay.min(HEDGE_DELAY);
            };
            // A member that does not even confirm from memory is not waiting for its disk. But its
            // confirmation may be behind the data of reads, so their latency still counts.
            let is_overdue = self.ranking.is_overdue(context, follower.get_member());
            if waiting_time < if is_overdue { delay } else { delay.max(HEDGE_DELAY) } {
                return false;
            }
            if read.asked.len() == 1 && waiting_time < MAX_HEDGE_DELAY {
                hedged_blocks += read.count_data_blocks();
                return hedged_blocks <= MAX_HEDGED_BLOCKS;
            }
            true
        };
        for (_, read) in self.pending.extract_if(.., is_late).collect::<Vec<_>>() {
            let is_needed = match read.purpose {
                Purpose::Client { attachment, .. } => sessions.contains(attachment),
                Purpose::Repair { started_at, .. } => {
                    context.get_elapsed(started_at) <= REPAIR_TIMEOUT
                }
                Purpose::Patch { .. } => true,
            };
            if is_needed {
                self.hedge_read(context, replication, read);
            }
        }
    }

    /// Asks one more member, or all of them again.
    fn hedge_read(&mut self, context: &mut Context, replication: &Replication, mut read: Read) {
        let group = replication.get_group();
        if let Some(member) = self.choose_member(context, replication, &read) {
            for late in read.asked.iter().filter(|asked| !read.has_reply(**asked)) {
                self.ranking.record_slow(*late, context.now);
            }
            context.counters.reads_hedged += 1;
            read.ask_member(context, member);
        } else if context.get_elapsed(read.asked_at) >= RETRANSMIT_INTERVAL {
            if group.get_committed_config().is_some_and(|it| it.version != read.config.version) {
                // The old members may be gone, and their replies do not count under the new config.
                return self.start_read(context, replication, read.query, read.purpose);
            }
            for follower in group.get_followers().iter().filter(|follower| !follower.is_lost()) {
                if !read.has_reply(follower.get_member()) {
                    read.ask_member(context, follower.get_member());
                }
            }
            read.asked_at = context.now;
            return self.advance_read(context, replication, read, None);
        }
        self.pending.insert(read.token, read);
    }
}
