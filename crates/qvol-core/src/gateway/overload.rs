//! Decides when a gateway reduces its periodic work. See `journal/bugs/fleet-collapses-when-short-of-cpu.md`.
//!
//! Leases, heartbeats and their answers cost a packet for each peer. With many peers they alone can use
//! all the CPU that a host gets, and then no request completes.

use std::time::Duration;

use crate::timing::from_millis;

const MIN_SCHEDULING_DELAY: Duration = from_millis(3);
/// The messages to one peer share a packet, so with fewer peers only a dense host has much to save.
const MIN_PEER_COUNT: usize = 16;
/// The reduction lowers the scheduling delay, so it outlasts the last high one by this.
const HOLD_DURATION: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct OverloadDetector {
    overloaded_until: Duration,
}

impl OverloadDetector {
    /// Returns whether the gateway is overloaded at `now`.
    pub fn update(
        &mut self,
        scheduling_delay: Duration,
        peer_count: usize,
        is_dense: bool,
        now: Duration,
    ) -> bool {
        if scheduling_delay >= MIN_SCHEDULING_DELAY && (peer_count >= MIN_PEER_COUNT || is_dense) {
            self.overloaded_until = now + HOLD_DURATION;
        }
        now < self.overloaded_until
    }
}
