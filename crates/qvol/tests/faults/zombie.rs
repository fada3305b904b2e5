//! A controller resumes after 20 s, when its successor has overwritten the blocks that it was writing.

use std::{
    ops::Range,
    thread,
    time::{Duration, Instant},
};

use qvol_check::{
    NbdUri,
    check::{Endpoint, Load, LoadOptions, RecorderOptions},
    client::Reconnect,
    history::Action,
};

use crate::{common::*, scenario::*};

const PAUSE_DURATION: Duration = Duration::from_secs(20);
const OTHER_REPLICAS: [&str; 2] = ["node2", "node3"];

/// node1 is paused, with uncommitted entries in its log and unread requests in its sockets.
struct Zombie {
    scenario: Scenario,
    paused_at: Instant,
    /// Its reads keep arriving during the pause, so some begin after the successor's writes.
    slow_reader: Load,
}

fn start_scenario() -> Scenario {
    // So few blocks that the successor overwrites all of them.
    let recorder = RecorderOptions { block_count: 32, ..RecorderOptions::default() };
    Scenario::start(ScenarioOptions { recorder, ..ScenarioOptions::default() })
}

/// Each connection has room for more requests than it sends before the pause.
fn start_old_client(scenario: &Scenario, uris: &[NbdUri]) -> Load {
    let options = LoadOptions {
        depth: 64,
        rate: Some(100.0),
        read_percent: 20,
        reconnect: Reconnect::Qemu,
        ..LoadOptions::default()
    };
    let load = scenario.start_load(&Endpoint::list_writers(uris), options);
    scenario.wait_for_controllers("node1");
    load
}

impl Zombie {
    /// A zombie usually finds its successor's announcement in a socket, and steps down before it sends
    /// anything. So the other replicas restart here. Then no connection can carry that announcement,
    /// and the zombie resends its uncommitted entries before any new connection is up.
    fn create(scenario: Scenario) -> Self {
        let options = LoadOptions { depth: 250, rate: Some(20.0), ..LoadOptions::default() };
        let slow_reader = scenario
            .start_load(&Endpoint::list_readers(&scenario.list_node_uris("node1")), options);
        scenario.control_nodes("pause", &OTHER_REPLICAS);
        thread::sleep(Duration::from_millis(200));
        scenario.control_nodes("pause", &["node1"]);
        let paused_at = Instant::now();
        scenario.control_nodes("kill", &OTHER_REPLICAS);
        scenario.control_nodes("start", &OTHER_REPLICAS);
        Self { scenario, paused_at, slow_reader }
    }

    /// Lets a client on node4 take the role and overwrite every block. Returns a time by which
    /// the old writer was displaced.
    fn overwrite_blocks(&self, client_id: &str) -> Instant {
        let options = LoadOptions { block_skew: 0.0, ..build_load_options() };
        let uris = self.scenario.list_client_uris("node4", client_id);
        let successor = self.scenario.start_load(&Endpoint::list_writers(&uris), options);
        let displaced_at = Instant::now();
        assert_serving_for(&successor, Duration::from_secs(2));
        // Nothing may hide a zombie's write by overwriting it.
        stop_load(successor);
        displaced_at
    }

    fn resume(self) -> Scenario {
        let Self { scenario, paused_at, slow_reader } = self;
        thread::sleep(PAUSE_DURATION.saturating_sub(paused_at.elapsed()));
        let count_rejections =
            || OTHER_REPLICAS.map(|node| scenario.get_counter(node, "stale_entries_rejected"));
        // Nobody else is writing, so any further rejection is of an entry of the zombie.
        let old_counts = count_rejections();
        scenario.control_nodes("resume", &["node1"]);
        wait_until("a replica rejects the zombie's entries", || count_rejections() != old_counts);
        slow_reader.stop(RECOVERY_LIMIT).unwrap();
        scenario
    }
}

/// Closes the client's connections with requests in flight, and returns its ids in the history.
fn abandon_client(client: Load) -> Range<u32> {
    let ids = client.get_client_ids();
    client.stop(Duration::ZERO).unwrap();
    ids
}

/// Linearizability lets an unanswered write land at any time. After `displaced_at`, none of `clients` may.
fn bound_old_writes(scenario: &Scenario, clients: Range<u32>, displaced_at: Instant) {
    let bound = scenario.recorder.get_timestamp(displaced_at);
    scenario.recorder.lock_history().operations.retain_mut(|operation| match operation.action {
        Action::IndeterminateWrite(_) if clients.contains(&operation.client) => {
            operation.end = bound;
            operation.start <= bound
        }
        Action::Write(_) if clients.contains(&operation.client) => {
            assert!(operation.start <= bound, "a displaced client wrote: {operation:?}");
            true
        }
        _ => true,
    });
}

#[track_caller]
fn wait_for_refusals(old_client: &Load) {
    wait_until("200 requests of the old client fail with EPERM", || {
        old_client.get_statistics().unwrap().errors.get(&EPERM) > Some(&200)
    });
}

/// Also reads with node2 down, so that the zombie's own replica is in the quorum.
#[track_caller]
fn verify_replicas(scenario: &Scenario) {
    scenario.wait_until_all_healthy();
    scenario.verify_history("node5");
    scenario.control_nodes("kill", &["node2"]);
    scenario.verify_history("node1");
}

#[test]
fn client_that_stayed_on_the_zombie_is_refused() {
    let scenario = start_scenario();
    let old_client = start_old_client(&scenario, &scenario.list_node_uris("node1"));
    let zombie = Zombie::create(scenario);
    zombie.scenario.run(&["volume", "handover", VOLUME]);
    let displaced_at = zombie.overwrite_blocks("new");
    let scenario = zombie.resume();
    wait_for_refusals(&old_client);
    assert_eq!(old_client.finish_phase().unwrap().disconnection_count, 0);
    bound_old_writes(&scenario, abandon_client(old_client), displaced_at);
    verify_replicas(&scenario);
}

#[test]
fn requests_left_behind_by_a_client_that_moved_are_never_applied() {
    let scenario = start_scenario();
    let old_client = start_old_client(&scenario, &scenario.list_client_uris("node1", "vm"));
    let zombie = Zombie::create(scenario);
    thread::sleep(Duration::from_secs(1));
    let clients = abandon_client(old_client);
    let displaced_at = zombie.overwrite_blocks("vm");
    let scenario = zombie.resume();
    bound_old_writes(&scenario, clients, displaced_at);
    verify_replicas(&scenario);
}

#[test]
fn superseded_client_stays_fenced_when_it_reconnects_and_resends() {
    let scenario = start_scenario();
    let old_client = start_old_client(&scenario, &scenario.list_client_uris("node1", "old"));
    let zombie = Zombie::create(scenario);
    zombie.scenario.run(&["volume", "handover", VOLUME]);
    let displaced_at = zombie.overwrite_blocks("new");
    let scenario = zombie.resume();
    // The client has writes in flight when its node dies. The successor has left, so only the list
    // of fenced clients keeps their copies out.
    scenario.control_nodes("pause", &["node1"]);
    thread::sleep(Duration::from_millis(500));
    old_client.finish_phase().unwrap();
    scenario.control_nodes("kill", &["node1"]);
    scenario.control_nodes("start", &["node1"]);
    wait_for_refusals(&old_client);
    assert!(old_client.finish_phase().unwrap().disconnection_count > 0);
    bound_old_writes(&scenario, abandon_client(old_client), displaced_at);
    verify_replicas(&scenario);
}

#[test]
fn attached_client_moves_on_and_its_old_requests_are_never_applied_again() {
    let scenario = start_scenario();
    let attach = scenario.start_attach("attach", &["--node", "node1"]);
    let client = start_old_client(&scenario, &scenario.list_attach_uris(&attach));
    let zombie = Zombie::create(scenario);
    assert_serving(&client);
    assert_eq!(assert_serving_for(&client, Duration::from_secs(8)).disconnection_count, 0);
    stop_load(client);
    // Its connection would announce the successor.
    drop(attach);
    verify_replicas(&zombie.resume());
}
