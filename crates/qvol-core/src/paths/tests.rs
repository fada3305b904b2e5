use super::*;
use crate::timing::from_millis;

const OWN: NodeId = NodeId(0);
const PEER: NodeId = NodeId(1);
const FAST: Option<Duration> = Some(from_millis(1));
const STEP: Duration = from_millis(10);

struct Fixture {
    selector: PathSelector,
    now: Duration,
    host_count: u64,
    /// With their end and their result.
    probes: Vec<(Duration, Probe, Option<Duration>)>,
    probe_count: usize,
    /// The routes whose probes return a sample before they fail.
    lossy_relays: Vec<Option<NodeId>>,
    relay_history: Vec<Option<NodeId>>,
    /// Without links there are no prechecks.
    linked_count: usize,
    /// The nodes that reply to prechecks.
    is_replying: fn(NodeId) -> bool,
    /// The requests that wait for a route to the peer.
    prechecks: Vec<(NodeId, PrecheckRequest)>,
    precheck_count: usize,
    late_since: Option<Duration>,
}

impl Fixture {
    fn new(host_count: u64) -> Self {
        let (selector, now) = (PathSelector::new(OWN), Duration::ZERO);
        let (probes, relay_history) = (Vec::new(), Vec::new());
        Self {
            selector,
            now,
            host_count,
            probes,
            probe_count: 0,
            lossy_relays: Vec::new(),
            relay_history,
            linked_count: 0,
            is_replying: |_| true,
            prechecks: Vec::new(),
            precheck_count: 0,
            late_since: None,
        }
    }

    fn with_links(host_count: u64) -> Self {
        Self { linked_count: host_count as usize, ..Self::new(host_count) }
    }

    /// `measure` gives a relay's round trip. `symptom` is reported while the route in use is not fast.
    fn run(
        &mut self,
        millis: u64,
        symptom: Symptom,
        measure: impl Fn(Option<NodeId>) -> Option<Duration>,
    ) {
        let end = self.now + from_millis(millis);
        while self.now < end {
            self.now += STEP;
            let (selector, now) = (&mut self.selector, self.now);
            if measure(selector.get_route(PEER).relay) != FAST {
                let hosts = Vec::from_iter((0..self.host_count).map(NodeId));
                let relays = RelayCandidates { hosts, linked_count: self.linked_count };
                let wait = *self.late_since.get_or_insert(now)..now;
                let wait = (self.linked_count > 0 && symptom > Symptom::Slow).then_some(wait);
                selector.record_symptom(PEER, symptom, wait, now, || relays.clone());
            } else {
                self.late_since = None;
            }
            self.prechecks.retain(|(node, request)| {
                let Some(delay) = measure(Some(*node).filter(|it| *it != PEER)) else {
                    return true;
                };
                let result = PrecheckResult::Answered(Duration::ZERO);
                let reply = PrecheckReply { id: request.id, peer: PEER, result };
                selector.record_precheck_reply(*node, reply, now - STEP + delay);
                false
            });
            for (_, probe, result) in self.probes.extract_if(.., |(end, ..)| *end <= now) {
                selector.finish_probe(probe, result, now);
            }
            selector.poll(now);
            while let Some(action) = selector.pop_action() {
                match action {
                    PathAction::SendPrecheck(node, request) => {
                        self.precheck_count += 1;
                        self.prechecks.push((node, request));
                        if node != PEER && (self.is_replying)(node) {
                            let result = PrecheckResult::Pending;
                            let reply = PrecheckReply { id: request.id, peer: PEER, result };
                            selector.record_precheck_reply(node, reply, now);
                        }
                    }
                    PathAction::StartProbe(probe) => {
                        let result = measure(probe.relay).filter(|it| *it < PROBE_TIMEOUT);
                        self.probes.push((now + result.unwrap_or(PROBE_TIMEOUT), probe, result));
                        self.probe_count += 1;
                        if self.lossy_relays.contains(&probe.relay) {
                            selector.record_progress(probe, ProbeProgress::Sampled);
                        }
                    }
                    PathAction::CancelProbe(probe) => self.probes.retain(|it| it.1 != probe),
                    PathAction::SetRoute(_, route) => self.relay_history.push(route.relay),
                    PathAction::ReportRelayedAnswer(_) => {}
                }
            }
        }
    }
}

#[test]
fn a_stalled_path_is_left_at_once_and_used_again_after_three_rechecks() {
    let mut fixture = Fixture::new(3);
    fixture.run(100, Symptom::Stalled, |relay| relay.and(FAST));
    assert_eq!(fixture.selector.list_faults(), [PathFault { peer: PEER, relay: Some(NodeId(2)) }]);
    fixture.run(2500, Symptom::Stalled, |_| FAST);
    assert_eq!(fixture.relay_history.len(), 1);
    fixture.run(1000, Symptom::Stalled, |_| FAST);
    assert_eq!(fixture.relay_history, [Some(NodeId(2)), None]);
    assert_eq!((fixture.selector.list_faults(), fixture.selector.get_deadline()), (vec![], None));
}

#[test]
fn a_flapping_path_is_used_ever_more_rarely() {
    let mut fixture = Fixture::new(3);
    for _ in 0..10 {
        fixture.run(2000, Symptom::Stalled, |relay| relay.and(FAST));
        fixture.run(8000, Symptom::Stalled, |_| FAST);
    }
    let relay = Some(NodeId(2));
    assert_eq!(fixture.relay_history, [relay, None, relay, None, relay]);
}

#[test]
fn a_delayed_path_is_left_only_for_a_much_faster_one() {
    for (direct_millis, expected_change_count) in [(4, 0), (20, 0), (40, 1)] {
        let mut fixture = Fixture::new(3);
        let measure = |relay: Option<_>| Some(from_millis(relay.map_or(direct_millis, |_| 10)));
        fixture.run(60_000, Symptom::Slow, measure);
        assert_eq!(fixture.relay_history.len(), expected_change_count, "{direct_millis} ms");
    }
}

#[test]
fn a_load_spike_after_the_relays_probe_causes_no_change_of_route() {
    // The load slows every route alike, and may begin at any step of the trial.
    for spike_start_millis in (10..200).step_by(10) {
        let mut fixture = Fixture::new(3);
        fixture.run(spike_start_millis, Symptom::Slow, |_| Some(from_millis(10)));
        fixture.run(10_000, Symptom::Slow, |_| Some(from_millis(40)));
        assert_eq!(fixture.relay_history, [], "{spike_start_millis} ms");
    }
}

#[test]
fn a_peer_that_pauses_causes_no_change_of_route() {
    for pause_millis in (10..1000).step_by(10) {
        let mut fixture = Fixture::new(10);
        fixture.run(pause_millis, Symptom::Unanswered, |_| None);
        fixture.run(10_000, Symptom::Unanswered, |_| FAST);
        assert!(fixture.relay_history.iter().all(Option::is_none), "{pause_millis} ms");
        assert_eq!(fixture.selector.list_faults(), []);
    }
}

#[test]
fn successive_trials_find_the_only_relay() {
    let mut fixture = Fixture::new(30);
    fixture.run(5000, Symptom::Stalled, |relay| relay.filter(|it| it.0 == 29).and(FAST));
    assert_eq!(fixture.relay_history, [Some(NodeId(29))]);
}

#[test]
fn a_dead_peer_costs_a_few_probes_a_second_in_any_fleet() {
    let mut fixture = Fixture::new(6000);
    fixture.run(100_000, Symptom::Stalled, |_| None);
    assert_eq!(fixture.selector.list_faults(), [PathFault { peer: PEER, relay: None }]);
    assert!(fixture.probe_count < 350, "{}", fixture.probe_count);
    fixture.selector.record_restart(PEER);
    assert_eq!(fixture.selector.list_faults(), []);
}

#[test]
fn only_the_end_that_chose_a_relay_leaves_it() {
    let mut fixture = Fixture::new(3);
    let route = PeerRoute { version: 1, owner: Some(PEER), relay: Some(NodeId(2)) };
    for route in [route, PeerRoute::default()] {
        fixture.selector.merge_route(PEER, route, Duration::ZERO);
    }
    fixture.run(60_000, Symptom::Stalled, |_| FAST);
    assert_eq!((fixture.relay_history, fixture.probe_count), (vec![route.relay], 0));
}

#[test]
fn a_dead_relay_is_left_for_a_lossy_direct_path() {
    let mut fixture = Fixture::new(3);
    fixture.lossy_relays = vec![None];
    fixture.run(1000, Symptom::Stalled, |relay| relay.and(FAST));
    for millis in [500, 60_000] {
        fixture.run(millis, Symptom::Unanswered, |_| None);
        assert_eq!(fixture.relay_history, [Some(NodeId(2)), None]);
    }
}

#[test]
fn a_lossy_relay_replaces_a_cut_path_but_not_a_lossy_one() {
    let relay = Some(NodeId(2));
    for (lossy_relays, expected) in [(vec![relay], vec![relay]), (vec![None, relay], vec![])] {
        let mut fixture = Fixture { lossy_relays, ..Fixture::new(3) };
        fixture.run(60_000, Symptom::Stalled, |_| None);
        assert_eq!(fixture.relay_history, expected);
    }
}

#[test]
fn a_path_whose_relay_has_failed_too_ends_its_fault_on_the_first_route_that_recovers() {
    let relay = Some(NodeId(2));
    for (direct_round_trip, expected_relay) in [(FAST, None), (None, relay)] {
        let mut fixture = Fixture::new(3);
        fixture.run(1000, Symptom::Stalled, |relay| relay.and(FAST));
        fixture.run(5000, Symptom::Stalled, |_| None);
        assert_eq!(fixture.selector.list_faults(), [PathFault { peer: PEER, relay: None }]);
        fixture.run(7500, Symptom::Stalled, |relay| relay.map_or(direct_round_trip, |_| FAST));
        assert_eq!(fixture.relay_history, [relay, expected_relay]);
    }
}

#[test]
fn a_starved_node_probes_seldom_and_leaves_a_slow_path_after_two_trials() {
    let mut fixture = Fixture::new(3);
    fixture.selector.set_scheduling_delay(from_millis(20));
    let measure = |relay: Option<_>| Some(from_millis(relay.map_or(40, |_| 10)));
    fixture.run(16_000, Symptom::Slow, measure);
    assert_eq!((fixture.probe_count, fixture.relay_history.len()), (3, 0));
    fixture.run(2000, Symptom::Slow, measure);
    assert_eq!(fixture.relay_history, [Some(NodeId(2))]);
}

#[test]
fn a_machine_that_pauses_is_neither_probed_nor_reported() {
    for (host_count, pause_millis) in [(4, 150), (10, 1500), (160, 20_000)] {
        let mut fixture = Fixture::with_links(host_count);
        for _ in 0..20 {
            fixture.run(pause_millis, Symptom::Stalled, |_| None);
            assert_eq!(fixture.selector.list_faults(), []);
            fixture.run(50, Symptom::Stalled, |_| FAST);
        }
        assert_eq!(fixture.probe_count, 0, "{host_count} hosts");
    }
}

#[test]
fn a_precheck_does_not_delay_the_trial_of_a_stalled_path() {
    for is_replying in [|_| true, |_| false] {
        let mut fixture = Fixture { is_replying, ..Fixture::with_links(160) };
        fixture.run(160, Symptom::Stalled, |relay| relay.and(FAST));
        assert!(matches!(fixture.relay_history[..], [Some(_)]));
    }
}

#[test]
fn the_probes_of_a_silent_peer_do_not_grow_with_its_senders() {
    for host_count in [16, 160, 1600] {
        let mut fixture = Fixture::with_links(host_count);
        fixture.run(1_000_000, Symptom::Stalled, |_| None);
        let total_rate = fixture.probe_count * host_count as usize / 1000;
        assert!((1..=40).contains(&total_rate), "{host_count} hosts: {total_rate} a second");
        assert!(fixture.precheck_count < 2000, "{}", fixture.precheck_count);
    }
}

#[test]
fn a_late_reply_ends_the_fault_that_this_machines_pause_has_caused() {
    let mut fixture = Fixture { is_replying: |_| false, ..Fixture::with_links(160) };
    fixture.run(300, Symptom::Stalled, |_| None);
    assert_eq!(fixture.selector.list_faults(), [PathFault { peer: PEER, relay: None }]);
    fixture.run(20, Symptom::Stalled, |_| FAST);
    assert_eq!((fixture.selector.list_faults(), fixture.probe_count), (vec![], 1));
}

#[test]
fn a_slow_path_is_probed_only_if_a_helper_is_much_faster() {
    for (relay_millis, expected_change_count) in [(8, 0), (2, 1)] {
        let mut fixture = Fixture::with_links(160);
        let measure = |relay: Option<_>| Some(from_millis(relay.map_or(10, |_| relay_millis)));
        fixture.run(60_000, Symptom::Slow, measure);
        assert_eq!(fixture.relay_history.len(), expected_change_count, "{relay_millis} ms");
        assert_eq!(fixture.probe_count > 0, expected_change_count > 0);
    }
}

#[test]
fn helpers_that_are_cut_off_too_do_not_hide_the_only_relay() {
    let mut fixture = Fixture::with_links(30);
    fixture.run(5000, Symptom::Stalled, |relay| relay.filter(|it| it.0 == 29).and(FAST));
    assert_eq!(fixture.relay_history, [Some(NodeId(29))]);
}

#[test]
fn a_relay_that_passes_one_probe_does_not_end_an_impairment() {
    let mut fixture = Fixture::new(3);
    fixture.run(300, Symptom::Stalled, |_| None);
    fixture.run(900, Symptom::Stalled, |relay| relay.and(FAST));
    assert_eq!(fixture.relay_history, [Some(NodeId(2))]);
    assert_eq!(fixture.selector.list_faults(), [PathFault { peer: PEER, relay: None }]);
    fixture.run(4000, Symptom::Stalled, |relay| relay.and(FAST));
    assert_eq!(fixture.selector.list_faults(), [PathFault { peer: PEER, relay: Some(NodeId(2)) }]);
}

#[test]
fn a_relay_that_is_too_slow_for_a_probe_replaces_a_cut_path() {
    let mut fixture = Fixture::with_links(3);
    fixture.run(2000, Symptom::Stalled, |relay| relay.and(Some(PROBE_TIMEOUT * 2)));
    assert_eq!(fixture.relay_history, [Some(NodeId(2))]);
}
