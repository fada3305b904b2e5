//! Rounds in which a quorum confirms the epoch. A reply to a read waits for a round that began after
//! the read arrived. That, and no clock, keeps a deposed controller from serving a stale read.

use std::{collections::BTreeMap, time::Duration};

use super::{
    ranking::Ranking,
    replication::{Follower, Group, Replication},
};
use crate::{
    Member, ReplicaRequest,
    context::Context,
    timing::{Backoff, HEDGE_FACTOR, LEASE_INTERVAL, from_millis},
};

/// With one, a read also waits for the round before its own. More only add packets.
const MAX_ROUNDS_IN_FLIGHT: u64 = 2;
/// A member confirms from memory, so a round is late long before a read from its disk would be.
const MIN_HEDGE_DELAY: Duration = from_millis(5);
const MAX_HEDGE_DELAY: Duration = from_millis(25);

/// A round serves every read that arrived since the one before was sent.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Confirmations {
    requested_round: u64,
    sent_round: u64,
    confirmed_round: u64,
    /// The last round that each member has confirmed.
    member_rounds: BTreeMap<Member, u64>,
    /// When the rounds in flight began, or last made progress.
    waiting_since: Duration,
    /// How long the last round took to make progress.
    latency: Duration,
    is_hedged: bool,
    asked: Vec<Member>,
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

    pub fn record_confirmation(&mut self, member: Member, round: u64) {
        let last_round = self.member_rounds.entry(member).or_default();
        *last_round = round.max(*last_round);
    }

    pub fn remove_former_members(&mut self, group: &Group) {
        self.member_rounds.retain(|member, _| group.find_index(*member).is_some());
    }

    fn has_confirmed(&self, follower: &Follower, round: u64) -> bool {
        self.member_rounds.get(&follower.get_member()).is_some_and(|last| *last >= round)
    }

    fn restart_timer(&mut self, now: Duration) {
        self.waiting_since = now;
        self.is_hedged = false;
        self.backoff.reset();
    }

    /// When the other members are asked too, unless that has happened or no round is in flight.
    pub fn get_hedge_time(&self) -> Option<Duration> {
        let delay = (self.latency * HEDGE_FACTOR).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY);
        (self.confirmed_round < self.sent_round && !self.is_hedged)
            .then_some(self.waiting_since + delay)
    }

    /// Finishes the rounds that a quorum has confirmed, and sends what is due.
    pub fn flush(
        &mut self,
        context: &mut Context,
        replication: &Replication,
        ranking: &mut Ranking,
    ) {
        let group = replication.get_group();
        if let Some(round) = (self.confirmed_round + 1..=self.sent_round)
            .rfind(|round| group.has_quorum(|follower| self.has_confirmed(follower, *round)))
        {
            self.confirmed_round = round;
            self.latency = context.get_elapsed(self.waiting_since);
            self.restart_timer(context.now);
        }
        if self.requested_round > self.sent_round
            && self.sent_round - self.confirmed_round < MAX_ROUNDS_IN_FLIGHT
        {
            self.start_round(context, replication, ranking);
        }
        if self.get_hedge_time().is_some_and(|time| time <= context.now) {
            self.is_hedged = true;
            self.retransmit_round(context, group, ranking);
        }
    }

    /// Asks only as many members as make a quorum, the most responsive first.
    fn start_round(&mut self, context: &mut Context, replication: &Replication, ranking: &Ranking) {
        let (group, round) = (replication.get_group(), self.sent_round + 1);
        self.asked.clear();
        while !group.has_quorum(|follower| self.asked.contains(&follower.get_member()))
            && let Some(follower) = (group.get_followers().iter())
                .filter(|follower| !self.asked.contains(&follower.get_member()))
                .min_by_key(|follower| ranking.get_rank(context, replication, follower))
        {
            self.asked.push(follower.get_member());
            group.send_request(context, follower.get_member(), ReplicaRequest::Confirm { round });
        }
        if self.confirmed_round == self.sent_round {
            self.restart_timer(context.now);
        }
        self.sent_round = round;
    }

    /// Asks every member that has not confirmed a late round, unless they were asked just now.
    pub fn retransmit_round(
        &mut self,
        context: &mut Context,
        group: &Group,
        ranking: &mut Ranking,
    ) {
        let round = self.sent_round;
        if !self.is_hedged || !self.backoff.try_attempt(context.now, LEASE_INTERVAL) {
            return;
        }
        for follower in group.get_followers().iter().filter(|it| !self.has_confirmed(it, round)) {
            let member = follower.get_member();
            if self.asked.contains(&member) {
                ranking.set_overdue_at(member, Some(context.now));
            }
            group.send_request(context, member, ReplicaRequest::Confirm { round });
        }
    }
}
