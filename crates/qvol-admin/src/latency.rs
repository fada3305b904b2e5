//! A bounded history of this node's NBD latency, for the status page.

use std::{
    collections::VecDeque,
    sync::{Mutex, PoisonError},
    time::Duration,
};

use qvol_core::{LATENCY_BOUNDS_MICROS, LatencyHistogram, LoopMetrics};
use tokio::time::{Instant, sleep};

use crate::{LatencySample, OperationSample};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// Fifteen minutes. Prometheus keeps the longer history.
const MAX_SAMPLES: usize = 450;

#[derive(Default)]
pub struct LatencyHistory(Mutex<VecDeque<LatencySample>>);

impl LatencyHistory {
    pub fn list_samples(&self) -> Vec<LatencySample> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).iter().cloned().collect()
    }

    pub async fn sample_forever(&self, get_metrics: &(dyn Fn() -> LoopMetrics + Send + Sync)) {
        let mut previous = get_metrics();
        loop {
            let start = Instant::now();
            sleep(SAMPLE_INTERVAL).await;
            let (current, interval) = (get_metrics(), start.elapsed());
            let sample = LatencySample {
                unix_time: get_unix_time(),
                read: summarize_interval(&previous.reads.latency, &current.reads.latency, interval),
                write: summarize_interval(
                    &previous.writes.latency,
                    &current.writes.latency,
                    interval,
                ),
            };
            previous = current;
            let mut samples = self.0.lock().unwrap_or_else(PoisonError::into_inner);
            if samples.len() == MAX_SAMPLES {
                samples.pop_front();
            }
            samples.push_back(sample);
        }
    }
}

pub fn summarize_interval(
    start: &LatencyHistogram,
    end: &LatencyHistogram,
    interval: Duration,
) -> OperationSample {
    let counts: Vec<u64> = (end.bucket_counts.iter().zip(start.bucket_counts))
        .map(|(end_count, start_count)| end_count.saturating_sub(start_count))
        .collect();
    OperationSample {
        requests_per_second: counts.iter().sum::<u64>() as f64 / interval.as_secs_f64(),
        p50_seconds: estimate_quantile(&counts, 0.5),
        p99_seconds: estimate_quantile(&counts, 0.99),
    }
}

/// Interpolates within a bucket. The unbounded bucket yields the highest bound.
fn estimate_quantile(bucket_counts: &[u64], quantile: f64) -> Option<f64> {
    let mut rank = quantile * bucket_counts.iter().sum::<u64>() as f64;
    let mut lower_bound = 0.0;
    for (index, count) in bucket_counts.iter().map(|count| *count as f64).enumerate() {
        let upper_bound = LATENCY_BOUNDS_MICROS.get(index).map_or(lower_bound, |b| *b as f64 / 1e6);
        if count > 0.0 && rank <= count {
            return Some(lower_bound + (upper_bound - lower_bound) * rank / count);
        }
        rank -= count;
        lower_bound = upper_bound;
    }
    None
}

pub fn get_unix_time() -> u64 {
    std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn summary_covers_only_its_interval() {
        let mut start = LatencyHistogram::default();
        (0..1000).for_each(|_| start.record(Duration::from_secs(3)));
        let mut end = start.clone();
        (0..98).for_each(|_| end.record(Duration::from_micros(700)));
        (0..2).for_each(|_| end.record(Duration::from_secs(60)));

        let sample = summarize_interval(&start, &end, Duration::from_secs(2));
        assert_eq!(sample.requests_per_second, 50.0);
        assert!((0.0005..0.001).contains(&sample.p50_seconds.unwrap()));
        assert_eq!(sample.p99_seconds, Some(30.0));
        assert_eq!(summarize_interval(&end, &end, Duration::from_secs(2)).p99_seconds, None);
    }

    #[tokio::test(start_paused = true)]
    async fn history_is_bounded() {
        let history = LatencyHistory::default();
        let sampling = history.sample_forever(&LoopMetrics::default);
        tokio::time::timeout(Duration::from_secs(7200), sampling).await.unwrap_err();
        assert_eq!(history.list_samples().len(), MAX_SAMPLES);
    }
}
