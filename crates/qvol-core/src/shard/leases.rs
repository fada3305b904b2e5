//! One replica's lease: for how long it favors its promised epoch, and when its host becomes a candidate.
//!
//! Only liveness depends on these times.

use std::time::Duration;

use super::context::Context;
use crate::{
    Endpoint, Epoch, Lease, ReplicaId, VolumeConfig,
    protocol::elapsed::ElapsedTimes,
    timing::{LEASE_INTERVAL, SLOW_TICK, from_millis, get_lease_duration},
};

/// Candidates start this far apart, which is longer than a takeover takes on a healthy host.
const RANK_DELAY: Duration = from_millis(150);
const MAX_ELECTION_JITTER: Duration = from_millis(50);
/// A candidate that a promise does not reach in this many failure timeouts gives way to the others.
const PROMISE_TIMEOUT_FACTOR: u32 = 4;

/// Returns when a lease of `epoch` ends if it starts now.
fn get_lease_end(context: &Context, epoch: Epoch, is_idle: bool) -> Duration {
    context.now + get_lease_duration(context.latencies.get_failure_timeout(epoch), is_idle)
}

#[derive(Clone, Copy, Debug, Hash)]
struct Renewal {
    from: Endpoint,
    epoch: Epoch,
    sent_at: Duration,
    arrived_at: Duration,
    is_idle: bool,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct LeaseState {
    /// Until then, pre-votes are refused in favor of the promised epoch.
    expiry: Duration,
    /// Until then, the promised epoch's controller counts as running, with or without progress.
    contact_expiry: Duration,
    /// The last lease, of any epoch.
    last_renewal: Option<Renewal>,
    /// The highest epoch and `sent_at` of a lease, and when that lease first arrived.
    newest_lease: ((Epoch, Duration), Duration),
    /// The controller of the adopted config has reported progress since the last promise.
    has_served: bool,
    /// How long after `expiry` this replica's host becomes a candidate.
    election_delay: Duration,
    /// A fresh promise waits for its sync.
    is_promise_pending: bool,
    promised_at: Duration,
    /// When the last lease with progress arrived, and its times.
    elapsed_times: Option<(Duration, ElapsedTimes)>,
}

impl LeaseState {
    pub fn new(expiry: Duration) -> Self {
        Self { expiry, ..Self::default() }
    }

    pub fn get_expiry(&self) -> Duration {
        self.expiry
    }

    pub fn has_served(&self) -> bool {
        self.has_served
    }

    pub fn has_controller(&self, now: Duration) -> bool {
        self.has_served && now < self.expiry
    }

    pub fn is_held(&self, now: Duration) -> bool {
        self.is_promise_pending || now < self.expiry
    }

    pub fn is_election_due(&self, now: Duration) -> bool {
        !self.is_promise_pending && now >= self.expiry + self.election_delay
    }

    /// Whether a replica on a slow disk still favors its controller, which it hears.
    pub fn is_within_slow_disk_delay(&self, context: &Context) -> bool {
        // A controller that serves has itself waited for one `failure_timeout`.
        let delay = context.settings.failure_timeout * if self.has_served { 1 } else { 2 };
        context.now < self.contact_expiry.min(self.expiry + delay)
    }

    /// Returns when the replica may next lose its controller, or start or stop a candidacy, without a message.
    pub fn find_next_change(&self, context: &Context) -> Duration {
        let deadlines = [self.expiry, self.expiry + self.election_delay];
        match deadlines.into_iter().find(|at| *at > context.now) {
            Some(at) => at,
            // The disk can become slow or fast in any tick.
            None if self.is_within_slow_disk_delay(context) => context.now + SLOW_TICK / 2,
            None => Duration::MAX,
        }
    }

    /// Spaces the candidacies of the members of `config`.
    pub fn set_rank(&mut self, context: &mut Context, config: &VolumeConfig, replica: ReplicaId) {
        // A member on the controller's node is likely to fail with it, so it takes no rank.
        let rank = config
            .get_members()
            .take_while(|member| member.replica != replica)
            .filter(|member| member.node != config.version.epoch.node)
            .count();
        self.election_delay = RANK_DELAY * rank as u32;
        if config.version.epoch != Epoch::default() {
            self.election_delay += context.draw_jitter(MAX_ELECTION_JITTER);
        }
    }

    /// Returns false for a lease that a later one has overtaken, and for a late duplicate. Either would
    /// make a dead controller look starved, and so lengthen its lease.
    pub fn accept_lease(&mut self, epoch: Epoch, sent_at: Duration, now: Duration) -> bool {
        let (newest, arrived_at) = self.newest_lease;
        if (epoch, sent_at) > newest {
            self.newest_lease = ((epoch, sent_at), now);
            return true;
        }
        // A deposed controller has to get its refusal. Two leases can have the same `sent_at`.
        epoch < newest.0 || (sent_at == newest.1 && now < arrived_at + LEASE_INTERVAL)
    }

    /// Measures how late the leases of `from` come. A deposed controller's count too, or a starved one
    /// would be deposed again and again.
    pub fn record_arrival(
        &mut self,
        context: &mut Context,
        from: Endpoint,
        epoch: Epoch,
        lease: &Lease,
    ) {
        let (Lease { sent_at, is_idle, .. }, now) = (lease, context.now);
        let renewal =
            Renewal { from, epoch, sent_at: *sent_at, arrived_at: now, is_idle: *is_idle };
        let Some(previous) = self.last_renewal.replace(renewal).filter(|it| it.from == from) else {
            return;
        };
        if !previous.is_idle {
            context.latencies.record_renewal(from, previous.arrived_at, now);
        } else if previous.epoch == epoch {
            // Idle leases have no fixed interval, but `sent_at` leaves out the sender's pauses.
            let expected_at =
                previous.arrived_at.saturating_add(sent_at.saturating_sub(previous.sent_at));
            let delay = now.saturating_sub(expected_at);
            // That misses a late round, so it only counts to record a pause, or to forget one.
            let timeout = context.latencies.get_failure_timeout(from);
            if delay.max(timeout - context.settings.failure_timeout) >= LEASE_INTERVAL {
                context.latencies.record_renewal_delay(from, delay, now);
            }
        }
    }

    pub fn record_contact(&mut self, context: &Context, promised: Epoch) {
        self.contact_expiry = get_lease_end(context, promised, false);
    }

    pub fn record_progress(&mut self, context: &Context, promised: Epoch, lease: &Lease) {
        (self.has_served, self.expiry) = (true, get_lease_end(context, promised, lease.is_idle));
        self.elapsed_times = Some((context.now, lease.elapsed_times.clone()));
    }

    /// Returns [`crate::Promise::elapsed_times`]. An old lease says nothing about the present.
    pub fn get_elapsed_times(&self, context: &Context) -> Option<(Duration, ElapsedTimes)> {
        let (arrived_at, times) = self.elapsed_times.as_ref()?;
        let age = context.get_elapsed(*arrived_at);
        (age < context.settings.replace_delay).then(|| (age, times.clone()))
    }

    /// The takeover advances, and a rival would only transfer the same entries again.
    pub fn renew_grace_period(&mut self, context: &Context, promised: Epoch) {
        if !self.has_served {
            self.expiry = get_lease_end(context, promised, false);
        }
    }

    /// The candidate still waits for a promise with a large tail.
    pub fn record_promise_in_transit(&mut self, context: &Context, promised: Epoch) {
        let timeout = context.settings.failure_timeout * PROMISE_TIMEOUT_FACTOR;
        if context.get_elapsed(self.promised_at) < timeout {
            self.renew_grace_period(context, promised);
        }
    }

    pub fn start_epoch(&mut self, context: &Context, promised: Epoch) {
        (self.has_served, self.expiry) = (false, get_lease_end(context, promised, false));
    }

    pub fn is_promise_pending(&self) -> bool {
        self.is_promise_pending
    }

    pub fn set_promise_pending(&mut self, is_pending: bool) {
        self.is_promise_pending = is_pending;
    }

    /// The promise is durable, so its grace period starts.
    pub fn finish_promise(&mut self, context: &Context, promised: Epoch) {
        self.promised_at = context.now;
        (self.is_promise_pending, self.expiry) = (false, get_lease_end(context, promised, false));
    }

    /// Gives a takeover back the `duration` for which it has waited for this disk.
    pub fn extend(&mut self, context: &Context, promised: Epoch, duration: Duration) {
        self.expiry = get_lease_end(context, promised, false).min(self.expiry + duration);
    }

    pub fn shorten(&mut self, max_expiry: Duration) {
        self.expiry = self.expiry.min(max_expiry);
    }

    /// Cuts the long lease of an idle volume to the usual length. Returns whether it was longer.
    pub fn shorten_if_idle(&mut self, context: &Context, promised: Epoch) -> bool {
        let old_expiry = self.expiry;
        self.shorten(get_lease_end(context, promised, false));
        self.expiry < old_expiry
    }
}
