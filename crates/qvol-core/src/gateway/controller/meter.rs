//! Counts the guests' requests that a controller answers.

use std::time::Duration;

use crate::{IoError, IoReply, RequestShare, UsageTotals, VolumeUsage};

/// The recent rates cover one to two of these.
const RATE_INTERVAL: Duration = Duration::from_secs(2);
/// A closed volume's totals stay for a last scrape, and then go, so that idle volumes have no series.
const RETENTION: Duration = Duration::from_secs(300);

/// Stays with a request until it is answered.
#[derive(Clone, Copy, Debug, Hash)]
pub(super) struct Receipt {
    pub share: RequestShare,
    pub received_at: Duration,
}

#[derive(Clone, Debug, Hash)]
struct Usage {
    totals: UsageTotals,
    /// The totals at two earlier times, the older first.
    samples: [(Duration, UsageTotals); 2],
    used_at: Duration,
}

/// Empty for a volume that is not in use.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Meter {
    usage: Option<Box<Usage>>,
}

impl Meter {
    pub fn record_reply(
        &mut self,
        now: Duration,
        Receipt { share, received_at }: Receipt,
        is_write: bool,
        result: &Result<IoReply, IoError>,
    ) {
        if share.request_count == 0 && share.data_bytes == 0 {
            return;
        }
        let usage = self.usage.get_or_insert_with(|| {
            let samples = [(); 2].map(|()| (received_at, UsageTotals::default()));
            Box::new(Usage { totals: UsageTotals::default(), samples, used_at: now })
        });
        let metrics = match (is_write, share.data_bytes) {
            (false, _) => &mut usage.totals.reads,
            (true, 0) => &mut usage.totals.discards,
            (true, _) => &mut usage.totals.writes,
        };
        if result.is_ok() {
            let age = Duration::from_micros(share.age_micros.into());
            metrics.latency.record_many(age + now.saturating_sub(received_at), share.request_count);
            metrics.bytes += u64::from(share.data_bytes);
        } else {
            metrics.error_count += u64::from(share.request_count);
        }
        usage.used_at = now;
    }

    /// `throttled_time` is new since the last call. The totals are kept for as long as the volume `is_open`.
    pub fn take_sample(&mut self, now: Duration, throttled_time: Duration, is_open: bool) {
        self.usage.take_if(|usage| !is_open && now > usage.used_at + RETENTION);
        let Some(usage) = &mut self.usage else { return };
        usage.totals.throttled_time += throttled_time;
        if now >= usage.samples[1].0 + RATE_INTERVAL {
            usage.samples.swap(0, 1);
            usage.samples[1] = (now, usage.totals.clone());
        }
    }

    pub fn build_usage(&self, now: Duration) -> Option<Box<VolumeUsage>> {
        let Usage { totals, samples: [(sampled_at, earlier), _], .. } = self.usage.as_deref()?;
        Some(Box::new(VolumeUsage {
            totals: totals.clone(),
            earlier: earlier.clone(),
            interval: now.saturating_sub(*sampled_at).max(RATE_INTERVAL),
        }))
    }
}
