//! Decides which writes get an index while members are full. An entry that no quorum stores would
//! block all later ones, so the members are asked first. See `docs/storage.md`, "Full disks".

use std::{collections::BTreeMap, ops::Range, time::Duration};

use super::{
    confirmations::Confirmations,
    replication::{Admission, Follower, Group, Replication},
};
use crate::{
    BLOCK_BYTES, DISCARD_UNIT_BLOCKS, Extent, Member, Query, ReplicaRequest, Write,
    context::Context, timing::RETRANSMIT_INTERVAL,
};

/// How long a shortage blocks writes before they fail. An error pauses a guest until an operator
/// resumes it, while a checkpoint, a punch or a member's restart may end the shortage.
const SPACE_TIMEOUT: Duration = Duration::from_secs(5);
/// A discard that ends inside so many aligned blocks takes a table page for them.
const TABLE_PAGE_BLOCKS: u64 = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SpaceVerdict {
    Admit,
    Wait,
    Refuse,
    /// It zeroes only holes, which in a clone are holes in its image too, or discarded. An entry would take space for their versions, and change no byte.
    Redundant,
    /// It needs an entry only for these blocks. The others that it zeroes are holes.
    AdmitPart {
        first_block: u64,
        block_count: u64,
    },
}

impl SpaceVerdict {
    fn admit_part(blocks: Range<u64>) -> Self {
        Self::AdmitPart { first_block: blocks.start, block_count: blocks.end - blocks.start }
    }
}

/// Returns the part of `blocks` that is aligned to [`DISCARD_UNIT_BLOCKS`], which may be empty.
fn get_whole_units(blocks: Range<u64>) -> Range<u64> {
    blocks.start.next_multiple_of(DISCARD_UNIT_BLOCKS)
        ..blocks.end - blocks.end % DISCARD_UNIT_BLOCKS
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Allocation {
    Holes,
    /// In the live layer, so that an overwrite takes no space.
    Data,
}

/// Asks one member whether all of `blocks` are holes, or whether none is.
#[derive(Clone, Debug, Hash)]
struct AllocationQuery {
    token: u64,
    /// Those that no reply has covered yet.
    blocks: Range<u64>,
    expects_holes: bool,
    retry_at: Duration,
    result: Option<bool>,
}

/// Asks one member whether it has space for a discard, until it has.
#[derive(Clone, Debug, Hash)]
struct DiscardQuery {
    token: u64,
    retry_at: Duration,
    result: Option<bool>,
}

#[derive(Clone, Debug, Default, Hash)]
struct Check {
    /// By member, expected answer, first block and end block.
    queries: BTreeMap<(Member, Allocation, u64, u64), AllocationQuery>,
    discard_queries: BTreeMap<Member, DiscardQuery>,
    /// A redundant write is answered as a read is, once a quorum has confirmed the epoch.
    round: Option<u64>,
    /// The full members that had not accepted the write at the last poll.
    excluded_members: Vec<Member>,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct SpaceChecks {
    /// By the number of a queued write.
    checks: BTreeMap<u64, Check>,
    /// By the number of a write that has passed its check beside a full member, and has no index yet.
    admissions: BTreeMap<u64, Admission>,
    /// When the current shortage first blocked a write.
    blocked_since: Option<Duration>,
    /// From the first to the last blocked write of shortages that were under [`SPACE_TIMEOUT`] apart.
    pub blocked_period: Option<Range<Duration>>,
}

impl Check {
    /// Returns the member's answer, or sends the query if that is due.
    fn poll_member(
        &mut self,
        context: &mut Context,
        replication: &Replication,
        member: Member,
        blocks: Range<u64>,
        expected: Allocation,
    ) -> Option<bool> {
        let key = (member, expected, blocks.start, blocks.end);
        let query = self.queries.entry(key).or_insert_with(|| AllocationQuery {
            token: context.allocate_token(),
            blocks,
            expects_holes: expected == Allocation::Holes,
            retry_at: context.now,
            result: None,
        });
        if query.result.is_none() && context.now >= query.retry_at {
            query.retry_at = context.now + RETRANSMIT_INTERVAL;
            let request = ReplicaRequest::Query {
                token: query.token,
                commit_index: replication.get_log().get_commit_index(),
                query: match expected {
                    Allocation::Holes => Query::Extents(query.blocks.clone()),
                    Allocation::Data => Query::LiveLayerExtents(query.blocks.clone()),
                },
                snapshot_sequence: replication.get_config().snapshots.sequence,
            };
            replication.get_group().send_request(context, member, request);
        }
        query.result
    }

    /// Returns the last answer of `follower`, and sends the query if that is due.
    fn poll_discard(
        &mut self,
        context: &mut Context,
        group: &Group,
        follower: &Follower,
        blocks: Range<u64>,
    ) -> Option<bool> {
        let member = follower.get_member();
        let query = self.discard_queries.entry(member).or_insert_with(|| DiscardQuery {
            token: context.allocate_token(),
            retry_at: context.now,
            result: None,
        });
        if query.result != Some(true) && context.now >= query.retry_at {
            query.retry_at = context.now + RETRANSMIT_INTERVAL;
            let request = ReplicaRequest::CheckDiscard { token: query.token, blocks };
            group.send_request(context, member, request);
        }
        query.result
    }

    fn check_zeroing(
        &mut self,
        context: &mut Context,
        replication: &Replication,
        confirmations: &mut Confirmations,
        write: &Write,
    ) -> SpaceVerdict {
        let (group, units) = (replication.get_group(), get_whole_units(write.get_blocks()));
        let is_stale_and_full = |it: &Follower| it.is_full() && !it.has_all_writes(context);
        let has_stale_full_member = group.get_followers().iter().any(is_stale_and_full);
        match self.check_holes(context, replication, confirmations, write) {
            SpaceVerdict::Admit if matches!(write, Write::Patch(_)) => {
                self.check_zeroing_patch(context, replication, write.get_blocks())
            }
            SpaceVerdict::Admit => self.check_discard(context, replication, write.get_blocks()),
            // That member may lack the space for the holes' many versions, which an entry replaces by one.
            SpaceVerdict::Redundant if has_stale_full_member && !units.is_empty() => {
                let verdict =
                    self.poll_full_members(context, replication, |check, context, follower| {
                        check.poll_discard(context, group, follower, units.clone())
                    });
                match verdict {
                    SpaceVerdict::Admit => SpaceVerdict::admit_part(units),
                    SpaceVerdict::Refuse => SpaceVerdict::Redundant,
                    verdict => verdict,
                }
            }
            verdict => verdict,
        }
    }

    /// The patch stores its whole block, which a stale member may lack.
    fn check_zeroing_patch(
        &mut self,
        context: &mut Context,
        replication: &Replication,
        blocks: Range<u64>,
    ) -> SpaceVerdict {
        if replication.get_log().has_write_to(&blocks) {
            return SpaceVerdict::Wait;
        }
        self.poll_full_members(context, replication, |check, context, follower| {
            if has_all_live_blocks(context, replication.get_group(), follower) {
                return Some(true);
            }
            let member = follower.get_member();
            check.poll_member(context, replication, member, blocks.clone(), Allocation::Data)
        })
    }

    fn check_discard(
        &mut self,
        context: &mut Context,
        replication: &Replication,
        blocks: Range<u64>,
    ) -> SpaceVerdict {
        let Some(blocks) = self.trim_hole_ends(context, replication, blocks) else {
            return SpaceVerdict::Wait;
        };
        let group = replication.get_group();
        let verdict = self.poll_full_members(context, replication, |check, context, follower| {
            match has_all_live_blocks(context, group, follower) {
                true => Some(true),
                false => check.poll_discard(context, group, follower, blocks.clone()),
            }
        });
        if verdict == SpaceVerdict::Admit { SpaceVerdict::admit_part(blocks) } else { verdict }
    }

    /// Returns `blocks` without each end that is a hole and would take a table page, once that is known.
    fn trim_hole_ends(
        &mut self,
        context: &mut Context,
        replication: &Replication,
        blocks: Range<u64>,
    ) -> Option<Range<u64>> {
        let head = blocks.start..blocks.start.next_multiple_of(TABLE_PAGE_BLOCKS);
        let tail = blocks.end - blocks.end % TABLE_PAGE_BLOCKS..blocks.end;
        if head.end > tail.start {
            return Some(blocks);
        }
        let [is_head_hole, is_tail_hole] = [&head, &tail].map(|end| match end.is_empty() {
            true => Some(false),
            false => self.poll_holes(context, replication, end.clone()),
        });
        let start = if is_head_hole? { head.end } else { head.start };
        let end = if is_tail_hole? { tail.start } else { tail.end };
        Some(if start < end { start..end } else { blocks })
    }

    /// Returns whether all of `blocks` are known to be holes. The first answer of a complete member decides.
    fn poll_holes(
        &mut self,
        context: &mut Context,
        replication: &Replication,
        blocks: Range<u64>,
    ) -> Option<bool> {
        if replication.get_log().has_write_to(&blocks) {
            return Some(false);
        }
        let (mut has_asked, mut result) = (false, None);
        for follower in replication.get_group().get_followers() {
            if follower.has_all_writes(context) {
                has_asked = true;
                let member = follower.get_member();
                match self.poll_member(
                    context,
                    replication,
                    member,
                    blocks.clone(),
                    Allocation::Holes,
                ) {
                    Some(false) => return Some(false),
                    answer => result = result.or(answer),
                }
            }
        }
        if has_asked { result } else { Some(false) }
    }

    fn check_holes(
        &mut self,
        context: &mut Context,
        replication: &Replication,
        confirmations: &mut Confirmations,
        write: &Write,
    ) -> SpaceVerdict {
        match self.poll_holes(context, replication, write.get_blocks()) {
            None => {}
            Some(false) => return SpaceVerdict::Admit,
            Some(true) => _ = self.round.get_or_insert_with(|| confirmations.request_round()),
        }
        let is_confirmed = self.round.is_some_and(|round| confirmations.is_confirmed(round));
        if is_confirmed { SpaceVerdict::Redundant } else { SpaceVerdict::Wait }
    }

    /// Each full member answers for itself, because a stale one lacks blocks that the others have.
    fn check_data(
        &mut self,
        context: &mut Context,
        replication: &Replication,
        write: &Write,
    ) -> SpaceVerdict {
        self.poll_full_members(context, replication, |check, context, follower| {
            let (member, blocks) = (follower.get_member(), write.get_blocks());
            match follower.get_report().is_some_and(|it| it.accepts_overwrites) {
                true => check.poll_member(context, replication, member, blocks, Allocation::Data),
                false => Some(false),
            }
        })
    }
}

/// Whether the live layer of `follower` has every block that holds data. A snapshot or an image holds others.
fn has_all_live_blocks(context: &Context, group: &Group, follower: &Follower) -> bool {
    let config = group.get_config();
    follower.has_all_writes(context)
        && config.image.is_none()
        && config.snapshots.list_cuts().next().is_none()
}

/// A member with a hung disk counts as absent. A full one also reports a stall for each entry that it refuses.
pub(super) fn is_available(context: &Context, follower: &Follower) -> bool {
    follower.accepts_new_data(context) || (follower.is_full() && follower.is_reachable(context))
}

impl Check {
    /// Decides whether a quorum has space for a write. `poll` returns the answer of a reachable full member.
    fn poll_full_members(
        &mut self,
        context: &mut Context,
        replication: &Replication,
        mut poll: impl FnMut(&mut Self, &mut Context, &Follower) -> Option<bool>,
    ) -> SpaceVerdict {
        let group = replication.get_group();
        self.excluded_members.clear();
        // The entries that a skipped or stalled member holds up go to a full one, and would use up its reserve.
        let is_keeping_up =
            |it: &Follower| it.is_keeping_up(replication.get_log().get_commit_index());
        if group.has_quorum(|it| it.accepts_new_data(context) && is_keeping_up(it)) {
            return SpaceVerdict::Admit;
        }
        let (mut results, is_short) = (BTreeMap::new(), group.is_space_short(context));
        for follower in group.get_followers() {
            let result = if follower.accepts_new_data(context) {
                (is_short || is_keeping_up(follower)).then_some(true)
            } else if is_available(context, follower) {
                poll(self, context, follower)
            } else {
                Some(false)
            };
            if follower.is_full() && result != Some(true) {
                self.excluded_members.push(follower.get_member());
            }
            results.insert(follower.get_member(), result);
        }
        // A slow disk may stay skipped, so it gets the writes that no other quorum has space for.
        let is_slow = |it: &Follower| it.is_stalled() && it.accepts_new_data(context);
        let uses_slow =
            !group.has_quorum(|it| results[&it.get_member()] != Some(false) && !is_slow(it));
        if group
            .has_quorum(|it| results[&it.get_member()] == Some(true) || (uses_slow && is_slow(it)))
        {
            SpaceVerdict::Admit
        } else if group.has_quorum(|it| results[&it.get_member()] != Some(false))
            || !group.has_quorum(|it| is_available(context, it))
        {
            SpaceVerdict::Wait
        } else {
            SpaceVerdict::Refuse
        }
    }
}

impl SpaceChecks {
    /// Drops what has ended: the shortage, and the checks of writes below `watermark`.
    pub fn remove_obsolete(&mut self, context: &Context, group: &Group, watermark: u64) {
        self.blocked_since.take_if(|_| !group.is_space_short(context));
        while let Some(first) = self.checks.first_entry().filter(|it| *it.key() < watermark) {
            first.remove();
        }
        self.admissions.retain(|number, _| *number >= watermark);
    }

    pub fn clear_checks(&mut self) {
        self.checks.clear();
    }

    /// Starts or continues the check of the queued write `number`.
    pub fn check_write(
        &mut self,
        context: &mut Context,
        replication: &Replication,
        confirmations: &mut Confirmations,
        number: u64,
        write: &Write,
        get_age: impl FnOnce(&Context) -> Duration,
    ) -> SpaceVerdict {
        let group = replication.get_group();
        let check = self.checks.remove(&number);
        self.admissions.remove(&number);
        if !group.get_followers().iter().any(Follower::is_full) {
            return SpaceVerdict::Admit;
        }
        let mut check = check.unwrap_or_default();
        let mut verdict = if write.is_zeroing() {
            check.check_zeroing(context, replication, confirmations, write)
        } else {
            check.check_data(context, replication, write)
        };
        if verdict == SpaceVerdict::Refuse && !self.has_timed_out(context, group, get_age(context))
        {
            verdict = SpaceVerdict::Wait;
        }
        let uncommitted_bytes = replication.get_log().get_bytes();
        if verdict == SpaceVerdict::Admit
            && !write.is_zeroing()
            && group.find_full_voter_credit().is_some_and(|bytes| uncommitted_bytes > bytes)
        {
            verdict = SpaceVerdict::Wait;
        }
        if verdict == SpaceVerdict::Wait {
            self.checks.insert(number, check);
        } else if verdict == SpaceVerdict::Admit {
            let (is_checked, excluded_members) =
                (group.is_space_short(context), check.excluded_members);
            self.admissions.insert(number, Admission { is_checked, excluded_members });
        }
        verdict
    }

    /// Records that a write of `age` finds no space, and returns whether it must fail. A shortage that
    /// ends only briefly gives it no new timeout, or a deep queue would wait without a limit.
    fn has_timed_out(&mut self, context: &Context, group: &Group, age: Duration) -> bool {
        self.blocked_period.take_if(|period| context.get_elapsed(period.end) >= SPACE_TIMEOUT);
        let period = self.blocked_period.get_or_insert(context.now..context.now);
        period.end = context.now;
        let wait = age.min(context.get_elapsed(period.start));
        let duration = context.get_elapsed(*self.blocked_since.get_or_insert(context.now));
        // A disk's stall may be brief, and a new controller has not heard every member yet.
        let may_have_room = |it: &Follower| {
            let is_unknown =
                it.get_heard_at().is_none() && duration < context.settings.failure_timeout;
            !it.is_full() && (it.is_reachable(context) || is_unknown)
        };
        duration >= SPACE_TIMEOUT || (wait >= SPACE_TIMEOUT && !group.has_quorum(may_have_room))
    }

    /// Returns what the last check of write `number` has relied on.
    pub fn take_admission(&mut self, number: u64) -> Admission {
        self.admissions.remove(&number).unwrap_or_default()
    }

    pub fn handle_discard_check(&mut self, member: Member, token: u64, is_accepted: bool) {
        let mut queries =
            self.checks.values_mut().filter_map(|it| it.discard_queries.get_mut(&member));
        if let Some(query) = queries.find(|query| query.token == token) {
            query.result = Some(is_accepted);
        }
    }

    /// Returns whether `token` belongs to a check.
    pub fn handle_extents(
        &mut self,
        context: &mut Context,
        member: Member,
        token: u64,
        is_complete: bool,
        extents: &[Extent],
    ) -> bool {
        let mut queries = self.checks.values_mut().flat_map(|it| &mut it.queries);
        let Some((_, query)) = queries.find(|(key, it)| key.0 == member && it.token == token)
        else {
            return false;
        };
        // A stale replica cannot tell a hole from a write that it missed.
        let is_expected = (is_complete || !query.expects_holes)
            && extents.iter().all(|extent| extent.is_zero == query.expects_holes);
        let block_count =
            extents.iter().fold(0, |count, it| u64::saturating_add(count, it.length / BLOCK_BYTES));
        if !is_expected || block_count == 0 {
            query.result = Some(false);
        } else if block_count >= query.blocks.end - query.blocks.start {
            query.result = Some(true);
        } else {
            query.blocks.start += block_count;
        }
        (query.token, query.retry_at) = (context.allocate_token(), context.now);
        true
    }
}
