//! What a node's event loop measures about its NBD clients, volumes and peer links, as plain data.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The inclusive upper bounds of the latency buckets, in microseconds.
pub const LATENCY_BOUNDS_MICROS: [u64; 17] = [
    100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000,
    1_000_000, 2_500_000, 5_000_000, 10_000_000, 30_000_000,
];

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LatencyHistogram {
    /// Not cumulative. The last bucket counts the samples above every bound.
    pub bucket_counts: [u64; LATENCY_BOUNDS_MICROS.len() + 1],
    pub sum: Duration,
}

impl LatencyHistogram {
    pub fn record(&mut self, latency: Duration) {
        self.record_many(latency, 1);
    }

    pub fn record_many(&mut self, latency: Duration, count: u32) {
        let micros = latency.as_micros() as u64;
        self.bucket_counts[LATENCY_BOUNDS_MICROS.partition_point(|bound| *bound < micros)] +=
            u64::from(count);
        self.sum = self.sum.saturating_add(latency.saturating_mul(count));
    }

    pub fn get_count(&self) -> u64 {
        self.bucket_counts.iter().sum()
    }
}

/// Totals of one kind of NBD request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestMetrics {
    /// From the start of each successful request to its reply. Its count is the request count.
    pub latency: LatencyHistogram,
    /// The bytes that the successful requests covered.
    pub bytes: u64,
    pub error_count: u64,
}

/// The requests that a volume's controller has answered, through any frontend.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UsageTotals {
    pub reads: RequestMetrics,
    pub writes: RequestMetrics,
    /// These move no data, so their `bytes` are 0.
    pub discards: RequestMetrics,
    /// How long at least one request has waited for a rate limit.
    pub throttled_time: Duration,
}

impl UsageTotals {
    pub fn sum_operations(&self) -> RequestMetrics {
        let mut sum = self.reads.clone();
        for RequestMetrics { latency, bytes, error_count } in [&self.writes, &self.discards] {
            let counts = sum.latency.bucket_counts.iter_mut().zip(latency.bucket_counts);
            counts.for_each(|(total, count)| *total += count);
            sum.latency.sum = sum.latency.sum.saturating_add(latency.sum);
            sum.bytes += bytes;
            sum.error_count += error_count;
        }
        sum
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VolumeUsage {
    pub totals: UsageTotals,
    /// The totals as of `interval` ago, which is a few seconds.
    pub earlier: UsageTotals,
    pub interval: Duration,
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
    /// Messages between threads that were dropped because the receiver's mailbox was full.
    pub mailbox_overflow_count: u64,
    /// Messages that were dropped because no queue can hold them. Each is a bug.
    pub oversized_message_count: u64,
    pub unknown_frame_count: u64,
    pub iteration_count: u64,
}
