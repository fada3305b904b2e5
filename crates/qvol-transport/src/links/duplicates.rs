//! Tells a peer that has restarted from two live processes that share its id.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use qvol_core::{Incarnation, NodeId};

/// A refused process redials well within this time, for as long as it runs.
const REPORT_DURATION: Duration = Duration::from_secs(30);

/// The processes that have connected under one id.
#[derive(Default)]
pub struct PeerProcesses {
    /// With its birth time.
    current: Option<(Duration, Incarnation)>,
    replaced: Option<Incarnation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrival {
    Known,
    /// The earlier connections are of another process.
    Replacement,
    Duplicate,
}

impl PeerProcesses {
    /// A process that returns after it was replaced is alive. All peers then choose the one with the
    /// later `birth_time`, for as long as it `is_connected`, or the two would take turns for ever.
    pub fn record_hello(
        &mut self,
        incarnation: Incarnation,
        birth_time: Duration,
        is_connected: bool,
    ) -> Arrival {
        let process = (birth_time, incarnation);
        let is_outranked = self.replaced == Some(incarnation) && Some(process) < self.current;
        if Some(process) == self.current {
            Arrival::Known
        } else if is_outranked && is_connected {
            Arrival::Duplicate
        } else {
            self.replaced = self.current.replace(process).map(|(_, incarnation)| incarnation);
            Arrival::Replacement
        }
    }
}

/// The ids under which a process was refused lately.
#[derive(Default)]
pub struct DuplicatePeers {
    refused_at: BTreeMap<NodeId, Instant>,
}

impl DuplicatePeers {
    pub fn record_refusal(&mut self, peer: NodeId, now: Instant) {
        self.refused_at.insert(peer, now);
    }

    pub fn list_recent(&mut self, now: Instant) -> Vec<NodeId> {
        self.refused_at.retain(|_, refused_at| now < *refused_at + REPORT_DURATION);
        self.refused_at.keys().copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::{Arrival::*, *};

    #[test]
    fn the_older_of_two_live_processes_is_refused_while_the_newer_is_connected() {
        for hellos in [
            [(2, Replacement), (1, Replacement), (2, Replacement), (1, Duplicate), (2, Known)],
            [(1, Replacement), (2, Replacement), (1, Duplicate), (1, Duplicate), (2, Known)],
        ] {
            let mut processes = PeerProcesses::default();
            let mut record_hello = |number, is_connected| {
                processes.record_hello(
                    Incarnation(number),
                    Duration::from_secs(number),
                    is_connected,
                )
            };
            for (number, expected) in hellos {
                assert_eq!(record_hello(number, true), expected, "{hellos:?}");
            }
            assert_eq!(record_hello(1, false), Replacement);
        }
    }
}
