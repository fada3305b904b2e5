//! How long each peer takes to answer, measured over all volumes. See `journal/latency-estimator.md`.

use std::{collections::BTreeMap, time::Duration};

use crate::Endpoint;

/// A thread on a busy host is often this late, so an earlier hedge would mostly be wasted.
const MIN_TIMEOUT: Duration = Duration::from_millis(2);

/// A request and its reply. Each kind has its own estimate, because a path or a host that fails by
/// half still completes some of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Exchange {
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

    /// Returns when a reply is late. A run of equal samples has no deviation, so there is a margin.
    pub fn get_timeout(&self) -> Duration {
        let margin_nanos = self.mean_nanos.max(4 * self.deviation_nanos);
        Duration::from_nanos(self.mean_nanos + margin_nanos).max(MIN_TIMEOUT)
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
        let mean_nanos = if now < self.fresh_until { self.mean_nanos } else { 0 };
        (mean_nanos / MIN_TIMEOUT.as_nanos() as u64).checked_ilog(4)
    }

    pub fn get_replied_at(&self) -> Option<Duration> {
        self.replied_at
    }
}

#[derive(Clone, Debug)]
pub(crate) struct PeerLatencies {
    peers: BTreeMap<Endpoint, [LatencyEstimator; EXCHANGE_COUNT]>,
    /// How long a sample or a timeout describes a peer. A longer wait is an outage, not a latency.
    lifetime: Duration,
}

impl PeerLatencies {
    pub fn new(lifetime: Duration) -> Self {
        Self { peers: BTreeMap::new(), lifetime }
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

    pub fn retain_peers(&mut self, is_needed: impl Fn(Endpoint) -> bool) {
        self.peers.retain(|peer, _| is_needed(*peer));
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
    fn only_a_reply_of_the_same_kind_ends_a_timeout() {
        let (mut latencies, now) = (measure_reads([]), Duration::ZERO);
        latencies.record_timeout(PEER, Exchange::Write, now);
        latencies.record_reply(PEER, Exchange::Confirm, None, now);
        assert!(latencies.get(PEER, Exchange::Write).is_late(now));
        latencies.record_reply(PEER, Exchange::Write, None, now);
        assert!(!latencies.get(PEER, Exchange::Write).is_late(now));
    }
}
