//! Measures how long members take to answer reads, and decides when to ask another one.

use std::{collections::BTreeMap, time::Duration};

use super::read::Read;
use crate::{
    Member, NodeId, ReplicaId,
    context::Context,
    flow::Exchange,
    gateway::controller::{
        ranking::{choose_reader, find_remote_floor},
        replication::Replication,
    },
    timing::RETRANSMIT_INTERVAL,
};

/// A burst of reads is late before any answer has shown its latency, and hedges add to an overload.
/// So only 512 KiB of them is in flight to each member at first.
const MAX_HEDGED_BLOCKS: u64 = 128;
/// A small read costs a disk about as much as one of this size.
const MIN_HEDGE_BLOCKS: u64 = 16;
/// No disk or link takes this long for a read without a backlog.
const MIN_BACKLOG_LATENCY: Duration = Duration::from_millis(20);
/// Repeats back off to this multiple of the loss timeout. A later reply is no sample.
const MAX_LOSS_FACTOR: u32 = 4;

#[derive(Clone, Copy, Debug, Hash)]
struct Request {
    sent_at: Duration,
    /// 0 for the request that was late.
    hedged_blocks: u64,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Hedging {
    /// When the oldest read that was not late last finished. As with TCP's timer, a read's wait
    /// counts from then, because until then it was behind this volume's own reads.
    progress_at: Duration,
    /// The unanswered requests of hedged reads, by token. They outlive their read, since the slower
    /// answer is a sample too.
    requests: BTreeMap<(u64, Member), Request>,
    /// The token and the time of each member's last reply to one of those.
    late_replies: BTreeMap<Member, (u64, Duration)>,
    /// Added to the limit on hedges. As in TCP's slow start, it grows with each hedge that is
    /// answered while the late member answers nothing.
    extra_hedged_blocks: u64,
}

/// A request that has waited this long may be lost, so it limits no hedge, and is repeated.
fn get_loss_timeout(context: &Context) -> Duration {
    context.settings.failure_timeout * 2
}

impl Hedging {
    /// `oldest` is the read that is answered, if no earlier one is pending and it was not late.
    pub fn record_reply(
        &mut self,
        context: &mut Context,
        member: Member,
        token: u64,
        oldest: Option<&Read>,
    ) {
        let latency = if let Some(read) = oldest {
            let previous = std::mem::replace(&mut self.progress_at, context.now);
            // Parallel reads finish in bursts, so the gap between two is no latency.
            (read.asked_at >= previous).then(|| context.get_elapsed(read.asked_at))
        } else {
            self.requests.remove(&(token, member)).map(|request| {
                let start_time = self.get_wait_start(token, member, request.sent_at);
                self.late_replies.insert(member, (token, context.now));
                self.extra_hedged_blocks = match self.has_silent_member(context, token) {
                    true => self.extra_hedged_blocks + 3 * request.hedged_blocks,
                    false => 0,
                };
                context.get_elapsed(start_time)
            })
        };
        context.latencies.record_reply(member, Exchange::Read, latency, context.now);
    }

    /// Whether the member that the read `token` asked first has answered no read of any volume since.
    fn has_silent_member(&self, context: &Context, token: u64) -> bool {
        let requests = self.requests.range((token, Member::new(ReplicaId(0), NodeId(0)))..);
        requests.take_while(|((other, _), _)| *other == token).any(|((_, member), request)| {
            let replied_at = context.latencies.get(*member, Exchange::Read).get_replied_at();
            request.hedged_blocks == 0 && replied_at <= Some(request.sent_at)
        })
    }

    /// A request does not wait for `member` while that still answers this volume's earlier ones.
    fn get_wait_start(&self, token: u64, member: Member, sent_at: Duration) -> Duration {
        let reply = self.late_replies.get(&member).filter(|(answered, _)| *answered < token);
        reply.map_or(sent_at, |(_, replied_at)| sent_at.max(*replied_at))
    }

    fn get_start_time(&self, read: &Read) -> Duration {
        let progress_at = if read.asked.len() == 1 { self.progress_at } else { Duration::ZERO };
        let sent_at = read.asked_at.max(progress_at);
        read.asked.last().map_or(sent_at, |it| self.get_wait_start(read.token, *it, sent_at))
    }

    /// Whether `read` is to be sent to the reachable `member` again. Its reply is most likely queued,
    /// and a second one would delay all others.
    pub fn is_repeat_due(&self, context: &Context, read: &Read, member: Member) -> bool {
        let factor = 2u32.saturating_pow(read.repeat_count).min(MAX_LOSS_FACTOR);
        let start_time = self.get_wait_start(read.token, member, read.sent_at);
        context.get_elapsed(start_time) >= get_loss_timeout(context) * factor
    }

    /// Returns when `read` is late.
    pub fn get_deadline(
        &self,
        context: &Context,
        replication: &Replication,
        read: &Read,
    ) -> Duration {
        let get_latency = |member: Member| context.latencies.get(member, Exchange::Read);
        let alternative = choose_reader(context, replication, &read.asked);
        let (Some(&member), Some(alternative)) = (read.asked.last(), alternative) else {
            let timeouts = read.asked.iter().map(|member| get_latency(*member).get_timeout());
            return read.asked_at + timeouts.min().unwrap_or_default().max(RETRANSMIT_INTERVAL);
        };
        let mut delay = get_latency(member).get_hedge_delay(&get_latency(alternative));
        if member.node == context.id {
            // A remote member that has had no read would otherwise count as instant.
            let floor = find_remote_floor(context, replication);
            delay = delay.max(get_latency(member).get_hedge_delay(&floor));
        }
        // A member that does not even confirm from memory is not waiting for its disk.
        let confirmation = context.latencies.get(member, Exchange::Confirm);
        if confirmation.is_late(context.now) {
            delay = delay.min(confirmation.get_timeout());
        }
        let (start_time, latency) = (self.get_start_time(read), get_latency(member));
        // While both members have a backlog and this one works it off, a hedge would only add to it.
        let means =
            [Some(latency.get_mean()), get_latency(alternative).find_recent_mean(context.now)];
        let is_congested = means.iter().all(|mean| *mean >= Some(MIN_BACKLOG_LATENCY))
            && !latency.is_much_slower(&get_latency(alternative));
        let replied_at = latency.get_replied_at().filter(|_| is_congested).unwrap_or_default();
        let latest_start = start_time + get_loss_timeout(context) * 2;
        replied_at.clamp(start_time, latest_start) + delay
    }

    /// Returns until when the late `read` waits for room among the hedges, at most, if it has to.
    pub fn find_limit(
        &self,
        context: &Context,
        replication: &Replication,
        read: &Read,
    ) -> Option<Duration> {
        let follower = replication.get_group().find_follower(*read.asked.last()?)?;
        let alternative = choose_reader(context, replication, &read.asked)?;
        let (mut hedged_blocks, mut end) = (0, Duration::MAX);
        for (&(token, member), request) in &self.requests {
            let lost_at =
                self.get_wait_start(token, member, request.sent_at) + get_loss_timeout(context);
            if member == alternative && request.hedged_blocks > 0 && lost_at > context.now {
                hedged_blocks += request.hedged_blocks;
                end = end.min(lost_at);
            }
        }
        (hedged_blocks >= MAX_HEDGED_BLOCKS + self.extra_hedged_blocks
            && follower.is_reachable(context))
        .then_some(end)
    }

    /// Asks `member` too.
    pub fn hedge_read(&mut self, context: &mut Context, read: &mut Read, member: Member) {
        if let Some(&late) = read.asked.last() {
            context.latencies.record_timeout(late, Exchange::Read, context.now);
            let request = Request { sent_at: self.get_start_time(read), hedged_blocks: 0 };
            self.requests.entry((read.token, late)).or_insert(request);
        }
        let hedged_blocks = read.count_data_blocks().max(MIN_HEDGE_BLOCKS);
        self.requests.insert((read.token, member), Request { sent_at: context.now, hedged_blocks });
        context.counters.reads_hedged += 1;
        read.ask_member(context, member);
    }

    pub fn remove_lost_requests(&mut self, context: &Context) {
        let is_recent =
            |time| context.get_elapsed(time) < get_loss_timeout(context) * MAX_LOSS_FACTOR;
        self.requests.retain(|_, request| is_recent(request.sent_at));
        if self.requests.is_empty() {
            self.extra_hedged_blocks = 0;
        }
        self.late_replies.retain(|_, (_, replied_at)| is_recent(*replied_at));
    }
}
