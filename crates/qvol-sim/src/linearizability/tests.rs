//! Histories that the checker must accept, and others that it must reject.

use std::time::Duration;

use qvol_core::{
    Call, Command, CommandAction, CommandId, CommandOutcome, ConnectionId, NodeId, VolumeCall,
    VolumeConfig, VolumeId, VolumeLocation,
};

use crate::{Access, ClientIdentity, ClientIndex, Outcome, Value, history::History};

const VOLUME: VolumeId = VolumeId(0);

#[derive(Clone, Copy)]
enum Step {
    /// Opens the next connection, of this client to this node. Clients 0 and 1 have no ID.
    Connect(ClientIndex, u64),
    /// Each names a connection.
    Write(u64),
    Zero(u64),
    Abandon(u64),
    Hold(u64),
    /// With the client that it names, and whether it is done, has failed, or has no outcome.
    Handover(Option<ClientIndex>, Option<bool>),
}

use Step::*;

fn run_request(history: &mut History, connection: u64, access: Access, outcome: Outcome) -> Value {
    let client = history.get_connection(ConnectionId(connection)).client;
    let index = history.add_request(VOLUME, client, access, 0..1, Duration::ZERO);
    history.start_request(index, ConnectionId(connection));
    history.finish_request(index, outcome, Duration::ZERO);
    history.requests[index].value
}

fn run_handover(history: &mut History, client: Option<ClientIndex>, is_done: Option<bool>) {
    let tick = history.advance_tick();
    let client = client.map(|client| history.get_client(client).identity.build_client_id(client));
    let action = CommandAction::Handover { to: None, client };
    let command = Command { id: CommandId(tick), expected_version: Default::default(), action };
    let location = VolumeLocation::from(&VolumeConfig::default());
    let call = Call::Volume(location, VolumeCall::Command(command));
    history.commands.record_call(tick as usize, &call, tick);
    if let Some(is_done) = is_done {
        let outcome = if is_done { CommandOutcome::Done } else { CommandOutcome::Failed };
        let end = history.advance_tick();
        history.commands.record_outcome(tick as usize, &outcome, end);
    }
}

/// Runs `steps` in sequence. Returns for each write, and first for the initial zeroes, whether a read
/// may then return its value.
fn list_readable(steps: &[Step]) -> Vec<bool> {
    let build_history = || {
        let (mut history, mut values) = (History::default(), vec![0]);
        for label in [None, None, Some(2), Some(3)] {
            history.add_client(ClientIdentity { label, ..Default::default() });
        }
        for step in steps {
            let (connection, access, outcome) = match *step {
                Write(connection) => (connection, Access::Write, Outcome::Written),
                Zero(connection) => (connection, Access::Zero, Outcome::Written),
                Abandon(connection) => (connection, Access::Write, Outcome::Abandoned),
                Connect(client, node) => {
                    let connection = history.add_connection(client, node as usize, NodeId(node));
                    history.record_handshake(connection, VOLUME);
                    continue;
                }
                Hold(connection) => {
                    history.record_hold(ConnectionId(connection));
                    continue;
                }
                Handover(client, is_done) => {
                    run_handover(&mut history, client, is_done);
                    continue;
                }
            };
            values.push(run_request(&mut history, connection, access, outcome));
        }
        (history, values)
    };
    let is_readable = |value: Value| {
        let (mut history, _) = build_history();
        run_request(&mut history, 0, Access::Read, Outcome::Read(vec![Some(value)]));
        history.check_linearizability(VOLUME, &history.list_bounded_writes(VOLUME)).is_ok()
    };
    build_history().1.into_iter().map(is_readable).collect()
}

fn is_accepted(steps: &[Step]) -> bool {
    list_readable(steps).contains(&true)
}

#[test]
fn only_the_last_acknowledged_write_is_readable() {
    assert_eq!(
        list_readable(&[Connect(0, 0), Zero(0), Write(0), Write(0)]),
        [false, false, false, true]
    );
    assert_eq!(list_readable(&[Connect(0, 0), Write(0), Zero(0)]), [true, false, true]);
}

#[test]
fn an_abandoned_write_may_land_until_a_successor_has_written() {
    assert_eq!(list_readable(&[Connect(0, 0), Abandon(0)]), [true, true]);
    assert_eq!(
        list_readable(&[Connect(0, 0), Connect(1, 1), Abandon(0), Write(1), Write(1)]),
        [false, false, false, true]
    );
}

#[test]
fn a_held_write_never_replaces_that_of_another_client_or_a_later_connection() {
    let earlier = [Connect(3, 1), Connect(2, 0), Hold(1), Abandon(1), Write(0), Write(0)];
    assert_eq!(list_readable(&earlier), [false, false, false, true]);
    let later = [Connect(2, 0), Hold(0), Abandon(0), Connect(2, 0), Write(1), Write(1)];
    assert_eq!(list_readable(&later), [false, false, false, true]);
}

#[test]
fn only_plain_clients_of_one_frontend_share_the_role() {
    let alternate = |first, second| is_accepted(&[first, second, Write(0), Write(1), Write(0)]);
    assert!(alternate(Connect(0, 0), Connect(1, 0)));
    assert!(!alternate(Connect(0, 0), Connect(1, 1)));
    assert!(!alternate(Connect(2, 0), Connect(3, 0)));
    assert!(!alternate(Connect(2, 0), Connect(0, 0)));
}

#[test]
fn a_displaced_guest_writes_again_only_after_a_handover_to_it() {
    let resume = |step| {
        is_accepted(&[
            Connect(2, 0),
            Connect(3, 1),
            Write(0),
            Write(1),
            step,
            Connect(2, 1),
            Write(2),
        ])
    };
    assert!(resume(Handover(Some(2), Some(true))) && resume(Handover(Some(2), None)));
    assert!(!resume(Handover(Some(2), Some(false))));
    assert!(!resume(Handover(Some(3), Some(true))) && !resume(Handover(None, Some(true))));
}

#[test]
fn a_handover_that_is_done_has_fenced_the_writer() {
    let resume =
        |is_done| is_accepted(&[Connect(2, 0), Write(0), Handover(None, is_done), Write(0)]);
    assert!(!resume(Some(true)));
    assert!(resume(Some(false)) && resume(None));
}

#[test]
fn a_plain_clients_held_write_may_land_until_a_rival_for_the_role_has_written() {
    let is_readable = |other| {
        let connections = [other, Connect(0, 0), Hold(1)];
        list_readable(&[&connections[..], &[Abandon(1), Write(0), Write(0)]].concat())[1]
    };
    assert!(is_readable(Connect(1, 0)));
    assert!(!is_readable(Connect(1, 1)) && !is_readable(Connect(2, 0)));
}
