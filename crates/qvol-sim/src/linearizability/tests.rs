//! Histories that the checker must accept, and others that it must reject.

use std::time::Duration;

use qvol_core::{
    Call, Command, CommandAction, CommandId, CommandOutcome, ConnectionId, IoError, VolumeCall,
    VolumeConfig, VolumeId, VolumeLocation,
};

use crate::{
    Access, ClientIdentity, ClientIndex, Outcome, Value, fencing::Fencing, history::History,
};

const VOLUME: VolumeId = VolumeId(0);

#[derive(Clone, Copy)]
enum Step {
    /// Opens the next connection, of this client to this node. Clients 0 and 1 are plain, and 2 and 3 are guests.
    Connect(ClientIndex, u64),
    /// Each names a connection.
    Write(u64),
    Zero(u64),
    Abandon(u64),
    Hold(u64),
    /// A write that fails with EPERM.
    Refuse(u64),
    /// With whether it is done, has failed, or has no outcome.
    Handover(Option<bool>),
    /// Declares a migration, with an outcome as for [`Handover`].
    Declare(Option<bool>),
    /// Makes the first client a destination of the second.
    Migrate(ClientIndex, ClientIndex),
}

use Step::*;

fn run_request(history: &mut History, connection: u64, access: Access, outcome: Outcome) -> Value {
    let client = history.get_connection(ConnectionId(connection)).client;
    let index = history.add_request(VOLUME, client, access, 0..1, Duration::ZERO);
    history.start_request(index, ConnectionId(connection));
    history.finish_request(index, outcome, Duration::ZERO);
    history.requests[index].value
}

fn run_command(history: &mut History, action: CommandAction, is_done: Option<bool>) {
    let tick = history.advance_tick();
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

/// Runs `steps` in sequence. Also returns the initial zeroes' value, and that of each write.
fn build_history(steps: &[Step]) -> (History, Vec<Value>) {
    let (mut history, mut values) = (History::default(), vec![0]);
    for label in [None, None, Some(2), Some(3)] {
        history.add_client(ClientIdentity { label, is_pinned: true, ..Default::default() });
    }
    for step in steps {
        let mut run_write = |connection, access, outcome| {
            values.push(run_request(&mut history, connection, access, outcome))
        };
        match *step {
            Write(connection) => run_write(connection, Access::Write, Outcome::Written),
            Zero(connection) => run_write(connection, Access::Zero, Outcome::Written),
            Abandon(connection) => run_write(connection, Access::Write, Outcome::Abandoned),
            Refuse(connection) => {
                run_write(connection, Access::Write, Outcome::Failed(IoError::NotWriter))
            }
            Connect(client, node) => {
                let connection = history.add_connection(client, node as usize);
                history.record_handshake(connection, VOLUME);
            }
            Hold(connection) => history.record_hold(ConnectionId(connection)),
            Handover(is_done) => {
                let action = CommandAction::Handover { guest_id: "new".into() };
                run_command(&mut history, action, is_done)
            }
            Declare(is_done) => {
                let source = history.get_client(2).identity.get_guest_name().unwrap();
                run_command(&mut history, CommandAction::Migrate { source }, is_done)
            }
            Migrate(destination, source) => history.record_source(destination, source),
        }
    }
    (history, values)
}

/// Returns for each value of [`build_history`] whether a read may then return it.
fn list_readable(steps: &[Step]) -> Vec<bool> {
    let is_readable = |value: Value| {
        let (mut history, _) = build_history(steps);
        run_request(&mut history, 0, Access::Read, Outcome::Read(vec![Some(value)]));
        let fencing = Fencing::new(&history, VOLUME);
        super::check_requests(&history.requests, &fencing.list_bounded_writes()).is_ok()
            && fencing.check_guests().is_ok()
    };
    build_history(steps).1.into_iter().map(is_readable).collect()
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
    let earlier = [Connect(0, 1), Connect(2, 0), Hold(1), Abandon(1), Write(0), Write(0)];
    assert_eq!(list_readable(&earlier), [false, false, false, true]);
    let later = [Connect(2, 0), Hold(0), Abandon(0), Connect(2, 0), Write(1), Write(1)];
    assert_eq!(list_readable(&later), [false, false, false, true]);
}

#[test]
fn only_a_tool_writes_again_after_another_client_has() {
    let alternate = |first, second| is_accepted(&[first, second, Write(0), Write(1), Write(0)]);
    assert!(alternate(Connect(0, 0), Connect(1, 0)));
    assert!(!alternate(Connect(2, 0), Connect(3, 0)));
    assert!(!alternate(Connect(2, 0), Connect(0, 0)));
}

#[test]
fn a_destination_inherits_outdated_memory() {
    let start = [Connect(2, 0), Connect(0, 0), Connect(3, 1), Migrate(3, 2), Write(0)];
    assert!(is_accepted(&[&start[..], &[Write(2)]].concat()));
    assert!(!is_accepted(&[&start[..], &[Write(1), Write(2)]].concat()));
}

#[test]
fn a_guest_loses_the_role_only_by_a_command() {
    assert!(!is_accepted(&[Connect(2, 0), Write(0), Refuse(0)]));
    assert!(is_accepted(&[Connect(2, 0), Write(0), Handover(None), Refuse(0)]));
}

#[test]
fn a_declaration_before_the_first_request_displaces_a_guest_only_once_its_destination_writes() {
    let is_displaced = |start: [Step; 2], end: &[Step]| {
        is_accepted(&[&start[..], &[Connect(3, 1), Write(0)], end].concat())
    };
    let declared = [Connect(2, 0), Declare(Some(true))];
    let switchover = [Migrate(3, 2), Write(1), Refuse(0)];
    assert!(is_displaced(declared, &switchover));
    assert!(!is_displaced(declared, &[Migrate(3, 2), Refuse(0), Write(1)]));
    assert!(!is_displaced(declared, &[Write(1), Refuse(0)]));
    assert!(!is_displaced([Connect(2, 0), Declare(Some(false))], &switchover));
    assert!(!is_displaced([Declare(Some(true)), Connect(2, 0)], &switchover));
}

#[test]
fn a_handover_that_is_done_has_fenced_the_writer_and_its_destination() {
    for client in [0, 2] {
        let resume =
            |is_done| is_accepted(&[Connect(client, 0), Write(0), Handover(is_done), Write(0)]);
        assert!(!resume(Some(true)));
        assert!(resume(Some(false)) && resume(None));
    }
    let start = [Connect(2, 0), Handover(Some(true)), Connect(3, 1)];
    assert!(is_accepted(&[&start[..], &[Write(1)]].concat()));
    assert!(!is_accepted(&[&start[..], &[Migrate(3, 2), Write(1)]].concat()));
}

#[test]
fn a_plain_clients_held_write_may_land_until_another_group_has_written() {
    let is_readable = |other| {
        let connections = [other, Connect(0, 0), Hold(1)];
        list_readable(&[&connections[..], &[Abandon(1), Write(0), Write(0)]].concat())[1]
    };
    assert!(is_readable(Connect(1, 0)));
    assert!(!is_readable(Connect(1, 1)) && !is_readable(Connect(2, 0)));
}
