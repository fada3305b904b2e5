//! Drops the retransmissions of a thread that is short of CPU.
//!
//! The protocol repeats a request after 20 ms, and then at doubling intervals. Where a reply takes a
//! second for lack of CPU, the copies and their answers are most of the work. A connection loses nothing,
//! so a copy on the same one only asks again, which can wait.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use qvol_core::{ControllerMessage, Message, ReplicaRequest};

use crate::wire::Envelope;

/// A request is repeated only after this many scheduling delays, or after [`MAX_INTERVAL`].
const DELAY_FACTOR: u32 = 32;
const MAX_INTERVAL: Duration = Duration::from_millis(400);
/// A round trip between starved hosts waits for this many threads, which can take longer than that.
const ROUND_TRIP_DELAY_COUNT: u32 = 6;
/// The default `failure_timeout`, within which a candidate needs a quorum of pre-votes.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(1);
const MAX_REQUEST_COUNT: usize = 16;

/// The requests that were lately queued for one connection, oldest first.
#[derive(Default)]
pub struct RecentRequests {
    requests: VecDeque<(Instant, Envelope)>,
}

impl RecentRequests {
    /// Returns whether to send `envelope`.
    pub fn admit_message(
        &mut self,
        envelope: &Envelope,
        scheduling_delay: Duration,
        now: Instant,
    ) -> bool {
        if !is_repeated_until_answered(&envelope.message) {
            return true;
        }
        let round_trip = (scheduling_delay * ROUND_TRIP_DELAY_COUNT).min(MAX_ROUND_TRIP);
        let interval = (scheduling_delay * DELAY_FACTOR).min(MAX_INTERVAL).max(round_trip);
        self.requests.retain(|(queued_at, _)| now < *queued_at + interval);
        if self.requests.iter().any(|(_, request)| request == envelope) {
            return false;
        }
        if self.requests.len() < MAX_REQUEST_COUNT && !interval.is_zero() {
            self.requests.push_back((now, envelope.clone()));
        }
        true
    }
}

/// Leases, statuses and reports are left out, because each copy renews a timeout of about a second.
pub fn is_repeated_until_answered(message: &Message) -> bool {
    use ReplicaRequest::{Configure, PreVote, Prepare};
    matches!(
        message,
        Message::ToReplica(_, PreVote { .. } | Prepare | Configure(_))
            | Message::ToFrontend(_, ControllerMessage::CheckClients { .. })
            | Message::Locate(_)
            | Message::LocateOrphan(_)
            | Message::Heartbeat(_)
    )
}
