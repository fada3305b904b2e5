//! The time for which a request occupies a simulated device.

use std::time::Duration;

use crate::Request;

/// Requests pass one queue, in order. The default costs nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct DeviceCosts {
    pub request_time: Duration,
    /// The transfer time of 1 MiB, read or written.
    pub mebibyte_time: Duration,
    /// A punch holds the file system's journal, for which every sync waits.
    pub punch_time: Duration,
}

impl DeviceCosts {
    pub(super) fn get_time(&self, request: &Request) -> Duration {
        let byte_count = match request {
            Request::Sleep { .. } | Request::MeasureSpace => return Duration::ZERO,
            Request::Punch { ranges, .. } => return self.punch_time * ranges.len() as u32,
            Request::RemoveStep { .. } => return self.punch_time,
            Request::Read { buffer, .. } => buffer.len(),
            Request::Write { buffers, .. } => buffers.iter().map(|buffer| buffer.len()).sum(),
            _ => 0,
        };
        self.request_time + self.mebibyte_time.mul_f64(byte_count as f64 / f64::from(1 << 20))
    }
}
