//! Rounds in which a quorum confirms the epoch. A reply to a read waits for a round that began after
//! the read arrived. That, and no clock, keeps a deposed controller from serving a stale read.

use std::time::Duration;

use super::{
    ranking::rank_members,
    replication::{Group, Replication},
};
use crate::{
    Member, ReplicaRequest,
    context::Context,
    flow::{Backoff, Exchange},
    timing::LEASE_INTERVAL,
};

/// With one, a read also waits for the round before its own. More only add packets.
const MAX_ROUNDS_IN_FLIGHT: u64 = 2;

#[derive(Clone, Copy, Debug, Hash)]
struct MemberRounds {
    member: Member,
    confirmed_round: u64,
    /// The round whose answer is the next latency sample, and when it was first sent.
    timed: Option<(u64, Duration)>,
}

/// A round serves every read that arrived since the one before was sent.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Confirmations {
    requested_round: u64,
    sent_round: u64,
    confirmed_round: u64,
    members: Vec<MemberRounds>,
    /// The quorum that the last round went to at first.
    asked: Vec<Member>,
    /// How long the rounds in flight may make no progress before every member is asked.
    hedge_delay: Duration,
    backoff: Backoff,
}

impl Confirmations {
    /// Returns a round that has not been sent yet, and has it sent.
    pub fn request_round(&mut self) -> u64 {
        self.requested_round = self.sent_round + 1;
        self.requested_round
    }

    pub fn is_confirmed(&self, round: u64) -> bool {
        round <= self.confirmed_round
    }

    pub fn is_pending(&self) -> bool {
        self.confirmed_round < self.requested_round
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.backoff.get_due_time().filter(|_| self.confirmed_round < self.sent_round)
    }

    fn get_rounds_mut(&mut self, member: Member) -> &mut MemberRounds {
        let index = self.members.iter().position(|it| it.member == member).unwrap_or_else(|| {
            self.members.push(MemberRounds { member, confirmed_round: 0, timed: None });
            self.members.len() - 1
        });
        &mut self.members[index]
    }

    pub fn record_confirmation(&mut self, context: &mut Context, member: Member, round: u64) {
        let rounds = self.get_rounds_mut(member);
        rounds.confirmed_round = round.max(rounds.confirmed_round);
        // The answer to a later round shows that the timed one was lost.
        let timed = rounds.timed.take_if(|(timed, _)| *timed <= round).filter(|it| it.0 == round);
        let latency = timed.map(|(_, sent_at)| context.get_elapsed(sent_at));
        context.latencies.record_reply(member, Exchange::Confirm, latency, context.now);
    }

    pub fn remove_former_members(&mut self, group: &Group) {
        self.members.retain(|it| group.find_index(it.member).is_some());
    }

    fn has_confirmed(&self, member: Member, round: u64) -> bool {
        self.members.iter().any(|it| it.member == member && it.confirmed_round >= round)
    }

    /// Finishes the rounds that a quorum has confirmed.
    pub fn finish_rounds(&mut self, context: &Context, group: &Group) {
        if let Some(round) = (self.confirmed_round + 1..=self.sent_round)
            .rfind(|round| group.has_quorum(|it| self.has_confirmed(it.get_member(), *round)))
        {
            self.confirmed_round = round;
            self.backoff = Backoff::after(context.now, self.hedge_delay);
        }
    }

    /// Sends what is due. Call it after [`Self::finish_rounds`].
    pub fn flush(&mut self, context: &mut Context, replication: &Replication) {
        if self.requested_round > self.sent_round
            && self.sent_round - self.confirmed_round < MAX_ROUNDS_IN_FLIGHT
        {
            self.start_round(context, replication);
        }
        if self.get_deadline().is_some() && self.backoff.try_attempt(context.now, LEASE_INTERVAL) {
            self.hedge_round(context, replication.get_group());
        }
    }

    /// Asks only as many members as make a quorum, the most responsive first.
    fn start_round(&mut self, context: &mut Context, replication: &Replication) {
        let group = replication.get_group();
        self.sent_round += 1;
        self.asked.clear();
        let mut ranking = rank_members(context, replication, Exchange::Confirm);
        while !group.has_quorum(|follower| self.asked.contains(&follower.get_member()))
            && let Some(member) = ranking.next()
        {
            self.asked.push(member);
            self.ask_member(context, group, member);
        }
        let get_latency = |member| context.latencies.get(member, Exchange::Confirm);
        let alternative = ranking.next().map(get_latency).unwrap_or_default();
        let delays = self.asked.iter().map(|it| get_latency(*it).get_hedge_delay(&alternative));
        self.hedge_delay = delays.max().unwrap_or(LEASE_INTERVAL);
        if self.confirmed_round + 1 == self.sent_round {
            self.backoff = Backoff::after(context.now, self.hedge_delay);
        }
    }

    /// The link to `member` has broken, perhaps with the last round in it.
    pub fn repeat_round(&mut self, context: &mut Context, group: &Group, member: Member) {
        if self.confirmed_round < self.sent_round && !self.has_confirmed(member, self.sent_round) {
            self.ask_member(context, group, member);
        }
    }

    /// Asks every member that has not confirmed the last round.
    fn hedge_round(&mut self, context: &mut Context, group: &Group) {
        for member in group.get_followers().iter().map(|follower| follower.get_member()) {
            if !self.has_confirmed(member, self.sent_round) {
                if self.asked.contains(&member) {
                    context.latencies.record_timeout(member, Exchange::Confirm, context.now);
                }
                self.ask_member(context, group, member);
            }
        }
    }

    fn ask_member(&mut self, context: &mut Context, group: &Group, member: Member) {
        let round = self.sent_round;
        self.get_rounds_mut(member).timed.get_or_insert((round, context.now));
        group.send_request(context, member, ReplicaRequest::Confirm { round });
    }
}
