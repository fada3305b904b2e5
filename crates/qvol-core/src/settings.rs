//! The protocol's tunable values. They decide when to retry, never what is correct.

use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Settings {
    /// A controller that reports no progress for this long is replaced. While its reports come late,
    /// it gets up to three times as long.
    pub failure_timeout: Duration,
    /// A write or a guest's handshake that has waited this long for another writer is refused.
    pub writer_wait: Duration,
    /// A member that is unreachable, full or skipped for this long is replaced.
    pub replace_delay: Duration,
    /// The copy of a write that the quorum does not need waits this long for others to the same
    /// host. Zero sends it at once, which costs CPU. See `journal/third-copy.md`.
    pub third_copy_delay: Duration,
    /// Whether to poll for a serial writer, on idle cores. See `journal/busy-polling.md`.
    pub busy_poll: bool,
    /// Whether a host's only shard runs the gateway under light load. See `journal/shared-thread.md`.
    pub shared_thread: bool,
    /// Bytes a second that the scrubber verifies on each host. 0 turns it off.
    pub scrub_rate: ByteSize,
    pub resync: ResyncLimits,
    /// A disk forgets its oldest settled tombstones beyond this many. Only tests change it.
    pub max_settled_tombstone_count: usize,
    /// The highest [`crate::VolumeConfig::feature_level`] that the node accepts. Only tests change it.
    pub max_feature_level: u32,
}

impl Settings {
    /// A node would drop the fields of a higher feature level from `config`, and ignore their rules.
    pub(crate) fn supports_config(&self, config: &crate::VolumeConfig) -> bool {
        config.feature_level <= self.max_feature_level
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            failure_timeout: Duration::from_secs(1),
            writer_wait: Duration::from_secs(20),
            replace_delay: Duration::from_secs(600),
            third_copy_delay: Duration::from_millis(50),
            busy_poll: true,
            shared_thread: true,
            scrub_rate: ByteSize::mib(4),
            resync: ResyncLimits::default(),
            max_settled_tombstone_count: 2048,
            max_feature_level: crate::MAX_FEATURE_LEVEL,
        }
    }
}

/// Applies to each host, separately as a source and as a target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ResyncLimits {
    /// Resyncs that run at once.
    pub concurrency: u32,
    /// Bytes a second while guest latency is normal.
    pub max_rate: ByteSize,
    /// Bytes a second below which the rate never backs off, so that a resync finishes.
    pub min_rate: ByteSize,
}

/// The operator's limits for a host. Each disk stores a copy, and the highest `version` applies to all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ResyncOverride {
    /// The unix time of the change, or more. So it also outranks the copy on a disk that is not open.
    pub version: u64,
    /// `None` selects the configured limits.
    pub limits: Option<ResyncLimits>,
}

impl ResyncOverride {
    /// Releases before 0.3.0 stored limits without a version.
    pub(crate) fn is_newer_than(&self, other: &Self) -> bool {
        (self.version, self.limits.is_some()) > (other.version, other.limits.is_some())
    }
}

impl Default for ResyncLimits {
    fn default() -> Self {
        Self { concurrency: 4, max_rate: ByteSize::mib(500), min_rate: ByteSize::mib(16) }
    }
}

impl ResyncLimits {
    /// Checks that a resync can finish under these limits.
    pub fn validate(&self) -> Result<(), String> {
        let Self { concurrency, max_rate, min_rate } = *self;
        if !(1..=1024).contains(&concurrency) {
            return Err(format!("the resync concurrency is {concurrency}: use 1 to 1024"));
        }
        if min_rate < ByteSize::kib(64) || min_rate > max_rate {
            return Err(format!(
                "the resync rates are {min_rate} to {max_rate} a second: use a minimum of at least \
                 64 KiB that is not above the maximum"
            ));
        }
        Ok(())
    }
}
