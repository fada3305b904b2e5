//! Exhaustive search over the real candidate, controller and replica state machines.
//!
//! Every request can be lost, delayed without bound, reordered or duplicated. Its reply is lost or
//! arrives at once; a later reply is that to a duplicate. Any epoch can start at any time, and any
//! node can stop. Time stands still, disks sync at once, and a resync is one step: the simulator
//! covers timers, crashes and interleaved resyncs. Controller states that differ only in their send
//! windows and timers count as one.
//!
//! `scripts/check-models` also runs the ignored searches.

mod actors;
mod search;

use search::{Bounds, explore_states};

#[test]
fn takeover_keeps_acknowledged_writes() {
    let coverage = explore_states(Bounds { write_counts: &[1, 1], ..Bounds::default() });
    assert!(coverage.takeover_count > 0);
}

#[test]
fn competing_takeovers_keep_acknowledged_writes() {
    let coverage = explore_states(Bounds { write_counts: &[1, 0, 0], ..Bounds::default() });
    assert!(coverage.takeover_count > 0);
}

#[test]
fn takeover_with_a_replica_in_doubt_keeps_acknowledged_writes() {
    let coverage =
        explore_states(Bounds { write_counts: &[1, 1], rollback_hosts: &[1], ..Bounds::default() });
    assert!(coverage.takeover_count > 0 && coverage.single_copy_count > 0);
}

#[test]
#[should_panic(expected = "the acknowledged Entry")]
fn takeover_loses_a_write_if_a_rolled_back_replica_votes() {
    explore_states(Bounds {
        write_counts: &[1, 0],
        rollback_hosts: &[1],
        is_rollback_unnoticed: true,
        is_sequential: true,
        ..Bounds::default()
    });
}

#[test]
fn membership_change_keeps_acknowledged_writes_with_or_without_a_replica_in_doubt() {
    let coverage = explore_states(Bounds {
        write_counts: &[1],
        has_move: true,
        rollback_hosts: &[2],
        ..Bounds::default()
    });
    assert!(coverage.moved_count > coverage.replaced_count);
    assert!(coverage.replaced_count > 0 && coverage.single_copy_count > 0);
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn takeover_during_membership_change_with_the_outgoing_voter_in_doubt_keeps_acknowledged_writes() {
    let coverage = explore_states(Bounds {
        write_counts: &[1, 0],
        has_move: true,
        is_sequential: true,
        rollback_hosts: &[2],
        ..Bounds::default()
    });
    assert!(coverage.takeover_count > 0 && coverage.replaced_count > 0);
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn takeover_during_membership_change_with_a_remaining_voter_in_doubt_keeps_acknowledged_writes() {
    let coverage = explore_states(Bounds {
        write_counts: &[1, 0],
        has_move: true,
        is_sequential: true,
        rollback_hosts: &[1],
        ..Bounds::default()
    });
    assert!(coverage.takeover_count > 0 && coverage.moved_count > 0);
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn competing_takeovers_with_a_replica_in_doubt_keep_acknowledged_writes() {
    let coverage = explore_states(Bounds {
        write_counts: &[1, 0, 0],
        rollback_hosts: &[1],
        ..Bounds::default()
    });
    assert!(coverage.takeover_count > 0 && coverage.single_copy_count > 0);
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn membership_change_and_abort_keep_acknowledged_writes() {
    let coverage = explore_states(Bounds {
        write_counts: &[1],
        has_move: true,
        has_abort: true,
        ..Bounds::default()
    });
    assert!(coverage.moved_count > 0);
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn takeover_during_membership_change_keeps_acknowledged_writes() {
    let coverage = explore_states(Bounds {
        write_counts: &[1, 0],
        has_move: true,
        is_sequential: true,
        ..Bounds::default()
    });
    assert!(coverage.takeover_count > 0 && coverage.moved_count > 0);
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn takeover_with_a_hole_keeps_acknowledged_writes() {
    let coverage = explore_states(Bounds { write_counts: &[2, 1], ..Bounds::default() });
    assert!(coverage.takeover_count > 0);
}
