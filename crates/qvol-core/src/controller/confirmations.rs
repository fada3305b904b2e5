//! Holds the replies to reads until a quorum has confirmed the epoch in a round that began after
//! they arrived. That, and no clock, keeps a deposed controller from serving a stale read.

use std::time::Duration;

use super::{Controller, reads::HEDGE_DELAY};
use crate::{
    AttachmentId, ControllerMessage, IoError, IoReply, Member, ReplicaRequest,
    context::Context,
    timing::{Backoff, LEASE_INTERVAL},
};

#[derive(Clone, Debug, Hash)]
struct HeldReply {
    round: u64,
    attachment: AttachmentId,
    number: u64,
    result: Result<IoReply, IoError>,
}

/// One round is in flight at a time, and serves every read that arrived during the one before.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Confirmations {
    requested_round: u64,
    sent_round: u64,
    confirmed_round: u64,
    sent_at: Duration,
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

    pub fn get_waiting_count(&self) -> usize {
        self.held.len()
    }

    pub fn is_pending(&self) -> bool {
        self.confirmed_round < self.requested_round
    }
}

impl Controller {
    pub(super) fn flush_confirmations(&mut self, context: &mut Context) {
        let sent_round = self.confirmations.sent_round;
        if self.confirmations.confirmed_round < sent_round
            && self.has_quorum(|follower| follower.confirmed_round >= sent_round)
        {
            self.confirmations.confirmed_round = sent_round;
        }
        let confirmed_round = self.confirmations.confirmed_round;
        if confirmed_round == sent_round && self.confirmations.is_pending() {
            self.start_round(context);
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
        self.confirmations.sent_round = round;
        self.confirmations.sent_at = context.now;
        self.confirmations.backoff.reset();
    }

    pub(super) fn tick_confirmations(&mut self, context: &mut Context) {
        let round = self.confirmations.sent_round;
        if self.confirmations.confirmed_round == round
            || context.get_elapsed(self.confirmations.sent_at) < HEDGE_DELAY
            || !self.confirmations.backoff.try_attempt(context.now, LEASE_INTERVAL)
        {
            return;
        }
        for follower in
            self.followers.iter_mut().filter(|follower| follower.confirmed_round < round)
        {
            if self.confirmations.asked.contains(&follower.member) {
                follower.slow_at = Some(context.now);
            }
            let request = ReplicaRequest::Confirm { round };
            context.send_to_replica(
                self.config.volume,
                self.config.stamp.epoch,
                follower.member,
                request,
            );
        }
    }
}
