//! Measures how long members take to answer reads, and decides when to ask another one.

use std::{collections::BTreeMap, time::Duration};

use super::read::Read;
use crate::{
    Member,
    context::Context,
    flow::Exchange,
    gateway::controller::{
        ranking::{choose_reader, find_remote_floor},
        replication::Replication,
    },
    timing::RETRANSMIT_INTERVAL,
};

/// A burst of reads is late before any answer has shown its latency, and hedges add to an overload.
/// So only 1 MiB of them is in flight to each member.
const MAX_HEDGED_BLOCKS: u64 = 256;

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
}

/// A request that is unanswered for this long limits no hedge, and is limited by none.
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
            self.requests.remove(&(token, member)).map(|it| context.get_elapsed(it.sent_at))
        };
        context.latencies.record_reply(member, Exchange::Read, latency, context.now);
    }

    fn get_start_time(&self, read: &Read) -> Duration {
        if read.asked.len() == 1 { read.asked_at.max(self.progress_at) } else { read.asked_at }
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
        self.get_start_time(read) + delay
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
        let requests = self.requests.iter().filter(|((_, member), _)| *member == alternative);
        let hedged_blocks: u64 = requests.map(|(_, request)| request.hedged_blocks).sum();
        let end = read.asked_at + get_loss_timeout(context);
        (hedged_blocks >= MAX_HEDGED_BLOCKS && follower.is_reachable(context) && end > context.now)
            .then_some(end)
    }

    /// Asks `member` too.
    pub fn hedge_read(&mut self, context: &mut Context, read: &mut Read, member: Member) {
        if let Some(&late) = read.asked.last() {
            context.latencies.record_timeout(late, Exchange::Read, context.now);
            let request = Request { sent_at: self.get_start_time(read), hedged_blocks: 0 };
            self.requests.entry((read.token, late)).or_insert(request);
        }
        let request =
            Request { sent_at: context.now, hedged_blocks: read.count_data_blocks().max(1) };
        self.requests.insert((read.token, member), request);
        context.counters.reads_hedged += 1;
        read.ask_member(context, member);
    }

    pub fn remove_lost_requests(&mut self, context: &Context) {
        self.requests.retain(|_, it| context.get_elapsed(it.sent_at) < get_loss_timeout(context));
    }
}
