//! What a run measures, and how it is reported.

use std::{
    fmt,
    time::{Duration, Instant, SystemTime},
};

use serde::Serialize;

use super::workload::Access;
use crate::{
    NbdUri, Percentiles,
    client::RequestError,
    statistics::{DurationHistogram, to_milliseconds},
};

#[derive(Default)]
pub(super) struct VolumeMeasurements {
    pub block_count: u64,
    pub first_write_time: Option<Instant>,
    pub reconnection_count: u64,
    pub verified_count: u64,
    pub mismatch_count: u64,
    pub first_mismatch: Option<String>,
    pub first_error: Option<RequestError>,
    pub failure: Option<String>,
    counts: RequestCounts,
    longest_stall_end: Option<Instant>,
}

impl VolumeMeasurements {
    pub fn record(&mut self, access: &Access, end: Instant, has_succeeded: bool) {
        if to_milliseconds(end - access.start) > self.counts.longest_stall_ms {
            self.longest_stall_end = Some(end);
        }
        self.counts.record(access, end, has_succeeded);
    }
}

/// The requests of the load that ended in some period, or on some volume.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct RequestCounts {
    pub read_count: u64,
    pub write_count: u64,
    pub error_count: u64,
    /// The longest time from when a request was due until it ended.
    pub longest_stall_ms: f64,
}

impl RequestCounts {
    fn record(&mut self, access: &Access, end: Instant, has_succeeded: bool) {
        self.merge(&Self {
            read_count: (has_succeeded && !access.is_write).into(),
            write_count: (has_succeeded && access.is_write).into(),
            error_count: (!has_succeeded).into(),
            longest_stall_ms: to_milliseconds(end - access.start),
        });
    }

    fn merge(&mut self, other: &Self) {
        self.read_count += other.read_count;
        self.write_count += other.write_count;
        self.error_count += other.error_count;
        self.longest_stall_ms = self.longest_stall_ms.max(other.longest_stall_ms);
    }
}

#[derive(Default)]
pub(super) struct LoadMeasurements {
    read_latency: DurationHistogram,
    write_latency: DurationHistogram,
    /// Indexed by the second of the load in which a request ended.
    timeline: Vec<RequestCounts>,
}

impl LoadMeasurements {
    pub fn record(
        &mut self,
        load_start: Instant,
        access: &Access,
        end: Instant,
        has_succeeded: bool,
    ) {
        self.get_second((end - load_start).as_secs() as usize).record(access, end, has_succeeded);
        if has_succeeded {
            let latency =
                if access.is_write { &mut self.write_latency } else { &mut self.read_latency };
            latency.record(end - access.start);
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.read_latency.merge(&other.read_latency);
        self.write_latency.merge(&other.write_latency);
        for (index, counts) in other.timeline.iter().enumerate() {
            self.get_second(index).merge(counts);
        }
    }

    fn get_second(&mut self, index: usize) -> &mut RequestCounts {
        if index >= self.timeline.len() {
            self.timeline.resize_with(index + 1, RequestCounts::default);
        }
        &mut self.timeline[index]
    }
}

/// Times named `unix_time` are seconds since 1970, so that the runs of several machines line up.
#[derive(Debug, Serialize)]
pub struct BenchReport {
    /// Something was verified or measured, and no volume has a `problem`.
    pub passed: bool,
    pub start_unix_time: f64,
    /// The length of the load, until its last reply.
    pub duration_s: f64,
    #[serde(flatten)]
    pub counts: RequestCounts,
    pub reads_per_second: f64,
    pub writes_per_second: f64,
    pub bytes_per_second: f64,
    pub read_latency: Percentiles,
    pub write_latency: Percentiles,
    /// Over the volumes, from the start of the run.
    pub time_to_first_write: Percentiles,
    /// Over the volumes.
    pub longest_stall: Percentiles,
    /// Blocks compared with what was written, during the load and in the read-back.
    pub verified_count: u64,
    pub mismatch_count: u64,
    pub timeline: Vec<SecondReport>,
    pub volumes: Vec<VolumeReport>,
}

#[derive(Debug, Serialize)]
pub struct SecondReport {
    pub unix_time: f64,
    #[serde(flatten)]
    pub counts: RequestCounts,
}

#[derive(Debug, Serialize)]
pub struct VolumeReport {
    pub uri: NbdUri,
    #[serde(flatten)]
    pub counts: RequestCounts,
    pub longest_stall_end_unix_time: Option<f64>,
    pub first_write_unix_time: Option<f64>,
    pub reconnection_count: u64,
    pub verified_count: u64,
    pub mismatch_count: u64,
    /// Wrong data, a failed request, a lost connection or a timeout.
    pub problem: Option<String>,
}

impl BenchReport {
    /// `load_period` is `None` for a run that only verifies.
    pub(super) fn new(
        start: Instant,
        load_period: Option<(Instant, Duration)>,
        block_size: u64,
        load: &LoadMeasurements,
        volumes: Vec<(NbdUri, VolumeMeasurements)>,
    ) -> Self {
        let start_unix_time =
            SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() - start.elapsed();
        let to_unix_time = |time: Instant| (start_unix_time + (time - start)).as_secs_f64();
        let (load_start, duration) = load_period.unwrap_or((start, Duration::ZERO));
        let mut counts = RequestCounts::default();
        let (mut first_writes, mut stalls) = <(DurationHistogram, DurationHistogram)>::default();
        let report_volume = |(uri, volume): (NbdUri, VolumeMeasurements)| {
            counts.merge(&volume.counts);
            stalls.record(Duration::from_secs_f64(volume.counts.longest_stall_ms / 1e3));
            volume.first_write_time.inspect(|&time| first_writes.record(time - start));
            let error = volume.first_error.map(|error| format!("a request failed: {error}"));
            VolumeReport {
                uri,
                counts: volume.counts,
                longest_stall_end_unix_time: volume.longest_stall_end.map(to_unix_time),
                first_write_unix_time: volume.first_write_time.map(to_unix_time),
                reconnection_count: volume.reconnection_count,
                verified_count: volume.verified_count,
                mismatch_count: volume.mismatch_count,
                problem: volume.first_mismatch.or(volume.failure).or(error),
            }
        };
        let volumes: Vec<VolumeReport> = volumes.into_iter().map(report_volume).collect();
        let verified_count = volumes.iter().map(|volume| volume.verified_count).sum();
        let request_count = counts.read_count + counts.write_count;
        let has_evidence =
            if load_period.is_some() { request_count > 0 } else { verified_count > 0 };
        let to_rate = |count: u64| (count as f64 / duration.as_secs_f64().max(1e-9)).round();
        let timeline = load.timeline.iter().zip(0..).map(|(&counts, second)| SecondReport {
            unix_time: to_unix_time(load_start + Duration::from_secs(second)),
            counts,
        });
        Self {
            passed: has_evidence && volumes.iter().all(|volume| volume.problem.is_none()),
            start_unix_time: to_unix_time(start),
            duration_s: duration.as_secs_f64(),
            counts,
            reads_per_second: to_rate(counts.read_count),
            writes_per_second: to_rate(counts.write_count),
            bytes_per_second: to_rate(request_count * block_size),
            read_latency: load.read_latency.get_percentiles(),
            write_latency: load.write_latency.get_percentiles(),
            time_to_first_write: first_writes.get_percentiles(),
            longest_stall: stalls.get_percentiles(),
            verified_count,
            mismatch_count: volumes.iter().map(|volume| volume.mismatch_count).sum(),
            timeline: timeline.collect(),
            volumes,
        }
    }
}

impl fmt::Display for BenchReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.duration_s > 0.0 {
            let throughput = bytesize::ByteSize(self.bytes_per_second as u64);
            let (volume_count, seconds) = (self.volumes.len(), self.duration_s);
            writeln!(
                formatter,
                "load           {volume_count} volumes, {seconds:.1} s, {throughput}/s"
            )?;
            for (label, rate, latency) in [
                ("writes", self.writes_per_second, self.write_latency),
                ("reads", self.reads_per_second, self.read_latency),
            ] {
                if latency.count > 0 {
                    writeln!(formatter, "{label:<14} {rate}/s  {latency}")?;
                }
            }
            if self.time_to_first_write.count > 0 {
                writeln!(formatter, "first write    {}", self.time_to_first_write)?;
            }
            writeln!(formatter, "longest stall  {:.1} ms", self.counts.longest_stall_ms)?;
            writeln!(formatter, "errors         {}", self.counts.error_count)?;
        }
        let Self { verified_count, mismatch_count, .. } = self;
        write!(formatter, "verified       {verified_count} blocks, {mismatch_count} wrong")
    }
}
