//! Holds the replies to reads until a quorum has confirmed the epoch in a round that began after
//! they arrived. That, and no clock, keeps a deposed controller from serving a stale read.

use std::time::Duration;

use super::{Controller, deferral::HEDGE_FACTOR, follower::Follower, reads::HEDGE_DELAY};
use crate::{
    AttachmentId, ControllerMessage, IoError, IoReply, Member, ReplicaRequest,
    context::Context,
    timing::{Backoff, LEASE_INTERVAL, from_millis},
};

/// With one, a read also waits for the round before its own. More only add packets.
const MAX_ROUNDS_IN_FLIGHT: u64 = 2;
/// A member confirms from memory, so a round is late long before a read from its disk would be.
const MIN_HEDGE_DELAY: Duration = from_millis(5);

#[derive(Clone, Debug, Hash)]
struct HeldReply {
    round: u64,
    attachment: AttachmentId,
    number: u64,
    result: Result<IoReply, IoError>,
}

/// A round serves every read that arrived since the one before was sent.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Confirmations {
    requested_round: u64,
    sent_round: u64,
    confirmed_round: u64,
    /// When the rounds in flight began, or last made progress.
    waiting_since: Duration,
    /// How long the last round took to make progress.
    latency: Duration,
    is_hedged: bool,
    asked: Vec<Member>,
    backoff: Backoff,
    held: Vec<HeldReply>,
}

impl Confirmations {
    /// Returns a round that has not been sent yet, and has it sent.
    pub fn request_round(&mut self) -> u64 {
        self.requested_round = self.sent_round + 1;
        self.requested_round
    }

    pub fn hold_reply(
        &mut self,
        round: u64,
        attachment: AttachmentId,
        number: u64,
        result: Result<IoReply, IoError>,
    ) {
        self.held.push(HeldReply { round, attachment, number, result });
    }

    pub fn has_reply(&self, attachment: AttachmentId, number: u64) -> bool {
        self.held.iter().any(|reply| (reply.attachment, reply.number) == (attachment, number))
    }

    pub fn get_waiting_count(&self) -> usize {
        self.held.len()
    }

    pub fn is_confirmed(&self, round: u64) -> bool {
        round <= self.confirmed_round
    }

    pub fn is_pending(&self) -> bool {
        self.confirmed_round < self.requested_round
    }

    fn restart_timer(&mut self, now: Duration) {
        self.waiting_since = now;
        self.is_hedged = false;
        self.backoff.reset();
    }

    /// When the other members are asked too, unless that has happened or no round is in flight.
    pub fn get_hedge_time(&self) -> Option<Duration> {
        let delay = (self.latency * HEDGE_FACTOR).clamp(MIN_HEDGE_DELAY, HEDGE_DELAY);
        (self.confirmed_round < self.sent_round && !self.is_hedged)
            .then_some(self.waiting_since + delay)
    }
}

impl Follower {
    /// Whether the member has just let a round be hedged, and has not answered since.
    pub(super) fn is_confirmation_overdue(&self, context: &Context) -> bool {
        self.overdue_at.is_some_and(|at| context.get_elapsed(at) < context.settings.failure_timeout)
    }
}

impl Controller {
    pub(super) fn flush_confirmations(&mut self, context: &mut Context) {
        let sent_round = self.confirmations.sent_round;
        let mut rounds_in_flight = self.confirmations.confirmed_round + 1..=sent_round;
        if let Some(round) = rounds_in_flight
            .rfind(|round| self.has_quorum(|follower| follower.confirmed_round >= *round))
        {
            self.confirmations.confirmed_round = round;
            self.confirmations.latency = context.get_elapsed(self.confirmations.waiting_since);
            self.confirmations.restart_timer(context.now);
        }
        let confirmed_round = self.confirmations.confirmed_round;
        if self.confirmations.requested_round > sent_round
            && sent_round - confirmed_round < MAX_ROUNDS_IN_FLIGHT
        {
            self.start_round(context);
        }
        if self.confirmations.get_hedge_time().is_some_and(|time| time <= context.now) {
            self.confirmations.is_hedged = true;
            self.retransmit_round(context);
        }
        let mut held = std::mem::take(&mut self.confirmations.held);
        for HeldReply { attachment, number, result, .. } in
            held.extract_if(.., |reply| reply.round <= confirmed_round)
        {
            self.send_to_frontend(context, attachment, ControllerMessage::Reply { number, result });
        }
        self.confirmations.held = held;
    }

    /// Asks only as many members as make a quorum, the most responsive first.
    fn start_round(&mut self, context: &mut Context) {
        let round = self.confirmations.sent_round + 1;
        let mut asked = std::mem::take(&mut self.confirmations.asked);
        asked.clear();
        while !self.has_quorum(|follower| asked.contains(&follower.member))
            && let Some(follower) = self
                .followers
                .iter()
                .filter(|follower| !asked.contains(&follower.member))
                .min_by_key(|follower| follower.get_response_rank(context))
        {
            asked.push(follower.member);
            self.send_to_member(context, follower.member, ReplicaRequest::Confirm { round });
        }
        self.confirmations.asked = asked;
        if self.confirmations.confirmed_round == self.confirmations.sent_round {
            self.confirmations.restart_timer(context.now);
        }
        self.confirmations.sent_round = round;
    }

    pub(super) fn tick_confirmations(&mut self, context: &mut Context) {
        if self.confirmations.is_hedged {
            self.retransmit_round(context);
        }
    }

    /// Asks every member that has not confirmed the last round, unless they were asked just now.
    fn retransmit_round(&mut self, context: &mut Context) {
        let round = self.confirmations.sent_round;
        if !self.confirmations.backoff.try_attempt(context.now, LEASE_INTERVAL) {
            return;
        }
        for follower in
            self.followers.iter_mut().filter(|follower| follower.confirmed_round < round)
        {
            if self.confirmations.asked.contains(&follower.member) {
                follower.overdue_at = Some(context.now);
            }
            let request = ReplicaRequest::Confirm { round };
            context.send_to_replica(
                self.config.volume,
                self.config.version.epoch,
                follower.member,
                request,
            );
        }
    }
}
