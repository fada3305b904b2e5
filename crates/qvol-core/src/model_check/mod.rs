//! Exhaustive search over the real candidate, controller and replica state machines.
//!
//! Every request can be lost, delayed without bound, reordered or duplicated. Its reply is lost or
//! arrives at once; a later reply is that to a duplicate. Any epoch can start at any time, and any
//! node can stop. Time stands still, disks sync at once, and a resync is one step: the simulator
//! covers timers, crashes and interleaved resyncs. Controller states that differ only in their send
//! windows and timers count as one.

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
fn membership_change_keeps_acknowledged_writes() {
    let coverage =
        explore_states(Bounds { write_counts: &[1], has_move: true, ..Bounds::default() });
    assert!(coverage.moved_count > 0);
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
