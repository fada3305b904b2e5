//! A host is down, and an irreversible command is advised, only after a lasting silence.

use std::{sync::Arc, time::Duration};

use qvol_admin::{Liveness, ProblemKind, StatusReport};
use qvol_core::*;

use crate::{fleet::*, server::TestServer};

const PAUSE: Duration = Duration::from_secs(5);
const OUTAGE: Duration = Duration::from_secs(60);

fn get_status(fleet: Fleet) -> StatusReport {
    TestServer::start(fleet).client.get_status().unwrap()
}

fn has_advice(status: &StatusReport, command: &str) -> bool {
    status.problems.iter().any(|problem| problem.action.contains(command))
}

/// The volume `vm` is on hosts 0, 1 and 2, and its guest has written through `guest_host`.
fn build_fleet(guest_host: usize) -> Fleet {
    let mut fleet = Fleet::new(5);
    fleet.add_volume("vm", [0, 1, 2]);
    let (machine, connection) = Default::default();
    let session = SessionId { frontend: get_node_id(guest_host), ..SessionId::default() };
    let client = "vm@192.0.2.1".parse().unwrap();
    let writer = &mut Arc::make_mut(&mut fleet.get_controller("vm").config).writer;
    writer.guest_id = Some("vm".into());
    writer.holders.push(ClientRecord { client, session, machine, connection });
    fleet
}

#[test]
fn handover_is_advised_only_if_no_controller_has_heard_the_guests_host_for_long() {
    for (silence, is_heard_by_another, expected) in [
        (PAUSE, false, Liveness::Unknown),
        (OUTAGE, true, Liveness::Alive),
        (OUTAGE, false, Liveness::Down),
    ] {
        let mut fleet = build_fleet(1);
        fleet.stop_host(1, silence);
        if is_heard_by_another {
            fleet.add_volume("other", [3, 4, 1]);
        }
        let status = get_status(fleet);
        assert_eq!(status.hosts[1].liveness, expected);
        for command in ["volume handover", "host drain"] {
            assert_eq!(has_advice(&status, command), expected == Liveness::Down, "{status:#?}");
        }
    }
}

#[test]
fn guest_on_a_host_without_witnesses_is_reported_without_a_handover() {
    let mut fleet = build_fleet(3);
    fleet.silence_host(3);
    let status = get_status(fleet);
    assert_eq!(status.hosts[3].liveness, Liveness::Unknown);
    assert!(status.problems.iter().any(|it| it.kind == ProblemKind::GuestNodeDown));
    assert!(!has_advice(&status, "volume handover"), "{status:#?}");
}

#[test]
fn recovery_and_deletion_are_advised_only_after_a_lasting_outage() {
    for (absence, is_heard_by_another, is_advised) in
        [(PAUSE, false, false), (OUTAGE, true, false), (OUTAGE, false, true)]
    {
        let mut fleet = build_fleet(0);
        fleet.remove_controller("vm");
        fleet.get_replica(0, "vm").controller_absence = Some(absence);
        (1..3).for_each(|index| fleet.silence_host(index));
        if is_heard_by_another {
            fleet.add_volume("other", [3, 4, 1]);
        }
        let status = get_status(fleet);
        assert_eq!(status.volumes.unavailable, 1);
        for command in ["volume recover", "--without-majority"] {
            assert_eq!(has_advice(&status, command), is_advised, "{status:#?}");
        }
    }
}
