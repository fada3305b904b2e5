//! How long each peer takes to answer, measured over all volumes. See `journal/latency-estimator.md`.

use std::{collections::BTreeMap, time::Duration};

use rustc_hash::FxHashMap;

use crate::{Endpoint, timing::LEASE_INTERVAL};

/// A thread on a busy host is often this late, so an earlier hedge would mostly be wasted.
const MIN_TIMEOUT: Duration = Duration::from_millis(2);
const MIN_TIMEOUT_NANOS: u64 = MIN_TIMEOUT.as_nanos() as u64;

/// No silence is tolerated for more than this many times `failure_timeout`, so that a failover stays
/// within 10 s.
const MAX_LEASE_FACTOR: u32 = 3;

/// A request and its reply. Each kind has its own estimate, because a path or a host that fails by
/// half still completes some of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Exchange {
    /// What a peer repeats every `LEASE_INTERVAL`. A sample is how late it came.
    Lease,
    /// Small, and answered from memory.
    Confirm,
    /// The reply carries data from the peer's disk.
    Read,
    /// The request carries data to the peer's disk.
    Write,
}

const EXCHANGE_COUNT: usize = Exchange::Write as usize + 1;

/// A smoothed mean and mean deviation, with the gains of TCP's retransmission timer (RFC 6298).
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LatencyEstimator {
    mean_nanos: u64,
    deviation_nanos: u64,
    /// Afterwards the estimate is only the last that was known, and the next sample replaces it.
    fresh_until: Duration,
    /// A request has timed out, and nothing has been answered since.
    late_until: Duration,
    replied_at: Option<Duration>,
}

impl LatencyEstimator {
    fn add_sample(&mut self, sample: Duration, now: Duration, lifetime: Duration) {
        let sample = sample.min(lifetime).as_nanos() as u64;
        let Self { mean_nanos: mean, deviation_nanos: deviation, .. } = *self;
        (self.mean_nanos, self.deviation_nanos) = if now < self.fresh_until {
            ((mean * 7 + sample) / 8, (deviation * 3 + mean.abs_diff(sample)) / 4)
        } else {
            (sample, sample / 2)
        };
        self.fresh_until = now + self.get_timeout() + lifetime;
    }

    pub fn get_mean(&self) -> Duration {
        Duration::from_nanos(self.mean_nanos)
    }

    pub fn find_recent_mean(&self, now: Duration) -> Option<Duration> {
        (now < self.fresh_until).then(|| self.get_mean())
    }

    /// Returns when a reply is late. A run of equal samples has no deviation, so there is a margin.
    pub fn get_timeout(&self) -> Duration {
        Duration::from_nanos(self.get_timeout_nanos())
    }

    fn get_timeout_nanos(&self) -> u64 {
        (self.mean_nanos + self.mean_nanos.max(4 * self.deviation_nanos)).max(MIN_TIMEOUT_NANOS)
    }

    /// Returns when to ask `alternative` too. A peer that is known to be slow is not waited for.
    pub fn get_hedge_delay(&self, alternative: &Self) -> Duration {
        self.get_timeout().min(alternative.get_timeout() * 2)
    }

    pub fn is_late(&self, now: Duration) -> bool {
        now < self.late_until
    }

    /// Orders peers coarsely, so that noise does not. A peer without a recent sample has the best
    /// grade, and so gets the request that measures it again.
    pub fn get_grade(&self, now: Duration) -> Option<u32> {
        (self.mean_nanos / MIN_TIMEOUT_NANOS).checked_ilog(4).filter(|_| now < self.fresh_until)
    }

    /// Whether this peer is slow enough to leave it for `other`, even if that costs more CPU.
    pub fn is_much_slower(&self, other: &Self) -> bool {
        self.mean_nanos > 2 * other.mean_nanos + MIN_TIMEOUT_NANOS
    }

    pub fn get_replied_at(&self) -> Option<Duration> {
        self.replied_at
    }
}

#[derive(Clone, Debug)]
pub(crate) struct PeerLatencies {
    peers: FxHashMap<Endpoint, [LatencyEstimator; EXCHANGE_COUNT]>,
    /// When a volume last found each peer to be its bottleneck.
    bottlenecks: BTreeMap<Endpoint, Duration>,
    /// `failure_timeout`: how long a sample or a timeout describes a peer, and the largest sample.
    lifetime: Duration,
}

impl PeerLatencies {
    pub fn new(lifetime: Duration) -> Self {
        Self { peers: FxHashMap::default(), bottlenecks: BTreeMap::new(), lifetime }
    }

    pub fn get(&self, peer: impl Into<Endpoint>, exchange: Exchange) -> LatencyEstimator {
        self.peers.get(&peer.into()).map_or_else(Default::default, |all| all[exchange as usize])
    }

    fn get_mut(&mut self, peer: Endpoint, exchange: Exchange) -> &mut LatencyEstimator {
        &mut self.peers.entry(peer).or_default()[exchange as usize]
    }

    /// `latency` must leave out the wait behind the same volume's requests, which says nothing about
    /// the peer. It is `None` if it cannot be told.
    pub fn record_reply(
        &mut self,
        peer: impl Into<Endpoint>,
        exchange: Exchange,
        latency: Option<Duration>,
        now: Duration,
    ) {
        let lifetime = self.lifetime;
        let estimator = self.get_mut(peer.into(), exchange);
        (estimator.replied_at, estimator.late_until) = (Some(now), Duration::ZERO);
        if let Some(latency) = latency {
            estimator.add_sample(latency, now, lifetime);
        }
    }

    pub fn record_timeout(&mut self, peer: impl Into<Endpoint>, exchange: Exchange, now: Duration) {
        self.get_mut(peer.into(), exchange).late_until = now + self.lifetime;
    }

    pub fn record_bottleneck(&mut self, peer: impl Into<Endpoint>, now: Duration) {
        self.bottlenecks.insert(peer.into(), now);
    }

    pub fn find_bottleneck_time(&self, peer: impl Into<Endpoint>) -> Option<Duration> {
        self.bottlenecks.get(&peer.into()).copied()
    }

    /// Takes a message that `peer` repeats every `LEASE_INTERVAL`. The last one came at `previous_at`.
    pub fn record_renewal(
        &mut self,
        peer: impl Into<Endpoint>,
        previous_at: Duration,
        now: Duration,
    ) {
        self.record_renewal_delay(
            peer.into(),
            now.saturating_sub(previous_at + LEASE_INTERVAL),
            now,
        );
    }

    pub fn record_renewal_delay(&mut self, peer: Endpoint, delay: Duration, now: Duration) {
        // The messages of all volumes in one round are one sample.
        let sampled_at = self.get(peer, Exchange::Lease).replied_at;
        if delay < self.lifetime * MAX_LEASE_FACTOR
            && sampled_at.is_none_or(|at| now >= at + LEASE_INTERVAL / 2)
        {
            // Averaged with the prompt renewals between them, repeated pauses would get a shorter
            // timeout than the first. So such a sample replaces the estimate.
            if delay >= self.lifetime {
                self.get_mut(peer, Exchange::Lease).fresh_until = now;
            }
            self.record_reply(peer, Exchange::Lease, Some(delay), now);
        }
    }

    /// Returns after how long a silence `peer` counts as failed. That is longer while the peer or this
    /// thread is starved, and so renewals come late.
    pub fn get_failure_timeout(&self, peer: impl Into<Endpoint>) -> Duration {
        self.add_margins(peer.into(), &[Exchange::Lease])
    }

    /// Returns after how long a write to `peer` counts as failed, even if the peer still answers.
    pub fn get_write_failure_timeout(&self, peer: impl Into<Endpoint>) -> Duration {
        self.add_margins(peer.into(), &[Exchange::Lease, Exchange::Write])
    }

    fn add_margins(&self, peer: Endpoint, exchanges: &[Exchange]) -> Duration {
        let margins =
            exchanges.iter().map(|it| self.get(peer, *it).get_timeout_nanos() - MIN_TIMEOUT_NANOS);
        (self.lifetime + Duration::from_nanos(margins.sum())).min(self.lifetime * MAX_LEASE_FACTOR)
    }

    /// Forgets the peers that have not answered for so long that their estimates say nothing.
    pub fn remove_idle(&mut self, now: Duration) {
        let is_recent =
            |it: &LatencyEstimator| now < it.fresh_until.max(it.late_until) + self.lifetime * 100;
        self.peers.retain(|_, estimators| estimators.iter().any(is_recent));
        self.bottlenecks.retain(|_, found_at| now < *found_at + self.lifetime);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{NodeId, timing::from_millis};

    const PEER: NodeId = NodeId(1);
    const LIFETIME: Duration = from_millis(1000);

    fn measure_reads(samples: impl IntoIterator<Item = u64>) -> PeerLatencies {
        let mut latencies = PeerLatencies::new(LIFETIME);
        for sample in samples {
            latencies.record_reply(PEER, Exchange::Read, Some(from_millis(sample)), Duration::ZERO);
        }
        latencies
    }

    #[test]
    fn the_timeout_covers_the_variation_and_forgets_an_outlier() {
        let get_timeout = |latencies: PeerLatencies| {
            latencies.get(PEER, Exchange::Read).get_timeout().as_millis()
        };
        assert_eq!(get_timeout(measure_reads([])), 2);
        assert_eq!(get_timeout(measure_reads([10; 50])), 20);
        assert!((40..120).contains(&get_timeout(measure_reads([1, 1, 1, 40].repeat(20)))));
        assert_eq!(get_timeout(measure_reads([10, 60_000].into_iter().chain([10; 60]))), 20);
    }

    #[test]
    fn a_slow_peer_is_tried_again_and_judged_by_its_new_sample() {
        let mut latencies = measure_reads([100]);
        let (slow, later) = (latencies.get(PEER, Exchange::Read), LIFETIME * 2);
        let unknown = latencies.get(PEER, Exchange::Write);
        assert!(slow.get_grade(Duration::ZERO) > unknown.get_grade(Duration::ZERO));
        assert_eq!(slow.get_grade(later), unknown.get_grade(later));
        assert_eq!(slow.get_hedge_delay(&unknown), MIN_TIMEOUT * 2);
        latencies.record_reply(PEER, Exchange::Read, Some(from_millis(1)), later);
        assert_eq!(latencies.get(PEER, Exchange::Read).get_mean(), from_millis(1));
    }

    #[test]
    fn late_renewals_lengthen_the_failure_timeout_and_an_outage_does_not() {
        let get_timeout = |gap_millis: &[u64]| {
            let (mut latencies, mut now) = (PeerLatencies::new(LIFETIME), Duration::ZERO);
            for gap in gap_millis.iter().copied().map(from_millis) {
                latencies.record_renewal(PEER, now, now + gap);
                now += gap;
            }
            latencies.get_failure_timeout(PEER).as_millis()
        };
        assert_eq!(get_timeout(&[250, 250, 20_000]), 1000);
        assert!((1500..2500).contains(&get_timeout(&[750; 20])));
        assert_eq!(get_timeout(&[250, 2500]), 3000);
    }

    #[test]
    fn only_a_reply_of_the_same_kind_ends_a_timeout() {
        let (mut latencies, now) = (measure_reads([]), Duration::ZERO);
        latencies.record_timeout(PEER, Exchange::Write, now);
        latencies.record_reply(PEER, Exchange::Confirm, None, now);
        assert!(latencies.get(PEER, Exchange::Write).is_late(now));
        latencies.record_reply(PEER, Exchange::Write, None, now);
        assert!(!latencies.get(PEER, Exchange::Write).is_late(now));
    }
}
