//! What the tests on real processes share. They drive local clusters through the `qvol` binary.
#![allow(dead_code, unused_imports, reason = "each test binary uses a part of this module")]

mod cluster;
mod commands;
mod damage;
mod process;

use std::{
    thread,
    time::{Duration, Instant},
};

pub use self::{cluster::*, commands::*, damage::*, process::*};

/// Bounds a wait for something that must happen. It is not a speed requirement.
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(90);

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in:\n{text}");
}

/// Polls `condition` until it holds, and panics with `description` after [`WAIT_TIMEOUT`].
#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timeout after {WAIT_TIMEOUT:?}: {description}");
        thread::sleep(Duration::from_millis(50));
    }
}
