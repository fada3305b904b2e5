//! Tells a peer that has restarted from two live processes that share its id.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use qvol_core::{Incarnation, NodeId};

/// A refused process redials well within this time, for as long as it runs.
const REPORT_DURATION: Duration = Duration::from_secs(30);
/// An idle host sends each peer a heartbeat every 2 s.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// Several threads record input, so they seldom write the shared time.
const INPUT_RESOLUTION_MILLIS: u64 = 100;

/// A hello's `birth_time`, then its `start_time`. So the late hello of a process that has been
/// restarted on the same disk does not outrank its successor.
pub type Rank = [Duration; 2];

/// Held by each connection to one process, on whichever thread.
#[derive(Clone)]
pub struct Admission {
    is_replaced: Arc<AtomicBool>,
    admitted_at: Instant,
    /// From `admitted_at` to the last input on any of the connections.
    input_millis: Arc<AtomicU64>,
}

impl Admission {
    fn new(now: Instant) -> Self {
        Self { is_replaced: Arc::default(), admitted_at: now, input_millis: Arc::default() }
    }

    pub fn record_input(&self, now: Instant) {
        let millis = now.duration_since(self.admitted_at).as_millis() as u64;
        if millis >= self.input_millis.load(Ordering::Relaxed) + INPUT_RESOLUTION_MILLIS {
            self.input_millis.fetch_max(millis, Ordering::Relaxed);
        }
    }

    /// The connections of a process that hangs, or has lost power, stay open for much longer.
    fn is_silent(&self, now: Instant) -> bool {
        let input_time = Duration::from_millis(self.input_millis.load(Ordering::Relaxed));
        now >= self.admitted_at + input_time + SILENCE_TIMEOUT
    }

    /// Whether another process has connected under the same id since.
    pub fn is_replaced(&self) -> bool {
        self.is_replaced.load(Ordering::Relaxed)
    }

    fn is_connected(&self) -> bool {
        Arc::strong_count(&self.is_replaced) > 1
    }
}

/// The processes that have connected under one id.
struct Succession {
    current: Option<(Rank, Incarnation)>,
    admission: Admission,
    replaced: Option<Incarnation>,
}

#[derive(Default)]
pub struct PeerProcesses {
    successions: HashMap<NodeId, Succession>,
    refused_at: BTreeMap<NodeId, Instant>,
}

impl PeerProcesses {
    /// Returns `None` for a duplicate. A process that returns after it was replaced is alive. All
    /// peers then choose the one with the higher `rank`, for as long as it is connected, or the
    /// two would take turns for ever. A host on an older disk is no restart of the connected one, so
    /// its first hello is refused too, unless the connected one is silent.
    pub fn record_hello(
        &mut self,
        node: NodeId,
        incarnation: Incarnation,
        rank: Rank,
        now: Instant,
    ) -> Option<Admission> {
        let Succession { current, admission, replaced } =
            self.successions.entry(node).or_insert_with(|| Succession {
                current: None,
                admission: Admission::new(now),
                replaced: None,
            });
        let process = Some((rank, incarnation));
        let has_older_disk = !node.is_frontend()
            && !rank[0].is_zero()
            && current.is_some_and(|([birth_time, _], known)| {
                known != incarnation && rank[0] < birth_time
            });
        if ((has_older_disk && !admission.is_silent(now)) || *replaced == Some(incarnation))
            && process < *current
            && admission.is_connected()
        {
            self.refused_at.insert(node, now);
            return None;
        }
        // A process may learn its birth time after its first hello.
        let previous = std::mem::replace(current, process).map(|(_, incarnation)| incarnation);
        if previous != Some(incarnation) {
            *replaced = previous;
            std::mem::replace(admission, Admission::new(now))
                .is_replaced
                .store(true, Ordering::Relaxed);
        }
        Some(admission.clone())
    }

    /// For a process that another host has refused. Returns whether a newer one is connected here.
    pub fn confirm_refusal(
        &mut self,
        node: NodeId,
        incarnation: Incarnation,
        rank: Rank,
        now: Instant,
    ) -> bool {
        let is_outranked = (self.successions.get(&node)).is_some_and(|it| {
            Some((rank, incarnation)) < it.current
                && it.admission.is_connected()
                && (node.is_frontend()
                    || it.replaced == Some(incarnation)
                    || !it.admission.is_silent(now))
        });
        if is_outranked {
            self.refused_at.insert(node, now);
        }
        is_outranked
    }

    pub fn is_current(&self, node: NodeId, incarnation: Incarnation) -> bool {
        let current = self.successions.get(&node).and_then(|succession| succession.current);
        current.is_some_and(|(_, known)| known == incarnation)
    }

    /// Returns the ids under which a process was refused lately.
    pub fn list_recent_duplicates(&mut self, now: Instant) -> Vec<NodeId> {
        self.refused_at.retain(|_, refused_at| now < *refused_at + REPORT_DURATION);
        self.refused_at.keys().copied().collect()
    }

    /// Forgets the frontends that have left, since each can choose any number of ids.
    pub fn remove_disconnected(&mut self, is_host: impl Fn(NodeId) -> bool) {
        self.successions.retain(|node, it| it.admission.is_connected() || is_host(*node));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Arrival {
        Known,
        Replacement,
        Duplicate,
    }

    #[test]
    fn a_host_on_an_older_disk_never_replaces_a_connected_one() {
        for (birth_seconds, is_admitted) in [(0, true), (1, false), (2, true), (3, true)] {
            let mut processes = PeerProcesses::default();
            let mut record_hello = |number, birth_seconds| {
                let rank = [birth_seconds, number].map(Duration::from_secs);
                processes.record_hello(NodeId(1), Incarnation(number), rank, Instant::now())
            };
            let connection = record_hello(1, 2).unwrap();
            assert_eq!(record_hello(2, birth_seconds).is_some(), is_admitted, "{birth_seconds}");
            assert_eq!(connection.is_replaced(), is_admitted);
            drop(connection);
            assert!(record_hello(2, birth_seconds).is_some());
        }
    }

    #[test]
    fn a_host_on_an_older_disk_replaces_a_silent_one_once() {
        let (mut processes, start_time) = (PeerProcesses::default(), Instant::now());
        let (node, old, new) = (NodeId(1), Incarnation(1), Incarnation(2));
        let [old_rank, new_rank] = [1, 2].map(|seconds| [Duration::from_secs(seconds); 2]);
        let connection = processes.record_hello(node, new, new_rank, start_time).unwrap();
        let now = start_time + SILENCE_TIMEOUT;
        connection.record_input(now);
        assert!(processes.record_hello(node, old, old_rank, now).is_none());
        assert!(processes.confirm_refusal(node, old, old_rank, now));
        let now = now + SILENCE_TIMEOUT;
        assert!(!processes.confirm_refusal(node, old, old_rank, now));
        let _old_connection = processes.record_hello(node, old, old_rank, now).unwrap();
        let _new_connection = processes.record_hello(node, new, new_rank, now).unwrap();
        assert!(processes.record_hello(node, old, old_rank, now + SILENCE_TIMEOUT).is_none());
    }

    #[test]
    fn the_older_of_two_live_processes_is_refused_while_the_newer_is_connected() {
        use Arrival::*;
        let newer_first =
            [(2, Replacement), (1, Replacement), (2, Replacement), (1, Duplicate), (2, Known)];
        let older_first =
            [(1, Replacement), (2, Replacement), (1, Duplicate), (1, Duplicate), (2, Known)];
        // The birth and start times of processes 1 and 2.
        for (hellos, ranks) in [
            (newer_first, [[1, 1], [1, 2]]),
            (newer_first, [[0, 2], [2, 1]]),
            (older_first, [[1, 1], [1, 2]]),
            (older_first, [[1, 2], [2, 1]]),
        ] {
            let mut processes = PeerProcesses::default();
            let mut record_hello = |number: u64| {
                let rank = ranks[number as usize - 1].map(Duration::from_secs);
                processes.record_hello(NodeId(1), Incarnation(number), rank, Instant::now())
            };
            let mut connection: Option<Admission> = None;
            for (number, expected) in &hellos {
                let admission = record_hello(*number);
                let arrival = match &admission {
                    None => Duplicate,
                    _ if connection.as_ref().is_none_or(Admission::is_replaced) => Replacement,
                    _ => Known,
                };
                assert_eq!(arrival, *expected, "{hellos:?}");
                connection = admission.or(connection);
            }
            drop(connection);
            assert!(record_hello(1).is_some());
        }
    }
}
