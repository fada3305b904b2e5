//! What a node's event loop measures about its NBD clients and peer links, as plain data.

use std::time::Duration;

/// The inclusive upper bounds of the latency buckets, in microseconds.
pub const LATENCY_BOUNDS_MICROS: [u64; 17] = [
    100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000,
    1_000_000, 2_500_000, 5_000_000, 10_000_000, 30_000_000,
];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LatencyHistogram {
    /// Not cumulative. The last bucket counts the samples above every bound.
    pub bucket_counts: [u64; LATENCY_BOUNDS_MICROS.len() + 1],
    pub sum: Duration,
}

impl LatencyHistogram {
    pub fn record(&mut self, latency: Duration) {
        let micros = latency.as_micros() as u64;
        self.bucket_counts[LATENCY_BOUNDS_MICROS.partition_point(|bound| *bound < micros)] += 1;
        self.sum += latency;
    }

    pub fn get_count(&self) -> u64 {
        self.bucket_counts.iter().sum()
    }
}

/// Totals of one kind of NBD request, over all volumes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RequestMetrics {
    /// From the start of each successful request to its reply. Its count is the request count.
    pub latency: LatencyHistogram,
    /// The bytes that the successful requests covered.
    pub bytes: u64,
    pub error_count: u64,
}

/// Totals since the process started, unless a field says otherwise.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LoopMetrics {
    pub reads: RequestMetrics,
    pub writes: RequestMetrics,
    /// Trim and write-zeroes.
    pub discards: RequestMetrics,
    /// NBD connections open now.
    pub connection_count: u64,
    /// NBD connections closed for a protocol error, a limit or a lack of authorization.
    pub rejected_connection_count: u64,
    /// The memory that unanswered requests and unsent replies hold now.
    pub request_memory_bytes: u64,
    /// Peer connections established now.
    pub link_count: u64,
    /// Peer connections that broke or were refused.
    pub link_failure_count: u64,
    /// Messages to peers that were dropped because a queue was full or a dial failed.
    pub dropped_message_count: u64,
    pub iteration_count: u64,
}
