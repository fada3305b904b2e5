//! Distributions of durations.

use std::{fmt, time::Duration};

use hdrhistogram::Histogram;
use serde::Serialize;

pub(crate) fn to_milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1e3
}

/// Microseconds, to three significant digits.
#[derive(Clone, Debug)]
pub(crate) struct DurationHistogram(Histogram<u64>);

impl Default for DurationHistogram {
    fn default() -> Self {
        Self(Histogram::new(3).expect("3 significant digits are supported"))
    }
}

impl DurationHistogram {
    pub fn record(&mut self, duration: Duration) {
        self.0.record(duration.as_micros() as u64).expect("the histogram resizes itself");
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram resizes itself");
    }

    pub fn get_percentiles(&self) -> Percentiles {
        let get_quantile = |quantile| self.0.value_at_quantile(quantile) as f64 / 1e3;
        Percentiles {
            count: self.0.len(),
            mean_ms: self.0.mean().round() / 1e3,
            p50_ms: get_quantile(0.5),
            p90_ms: get_quantile(0.9),
            p99_ms: get_quantile(0.99),
            p999_ms: get_quantile(0.999),
            max_ms: self.0.max() as f64 / 1e3,
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Percentiles {
    pub count: u64,
    pub mean_ms: f64,
    pub p50_ms: f64,
    pub p90_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50_ms, p90_ms, p99_ms, p999_ms, max_ms, .. } = self;
        write!(
            formatter,
            "p50 {p50_ms:.3}  p90 {p90_ms:.3}  p99 {p99_ms:.3}  p99.9 {p999_ms:.3}  max {max_ms:.3} ms"
        )
    }
}
