//! What the tests of several crates share.

pub mod golden;
mod node;

use std::{env, process::Command, thread};

pub use node::{Node, NodeOptions};

const NAMESPACE_VARIABLE: &str = "QVOL_TEST_IN_NAMESPACE";

/// Runs the calling test again under `unshare` with `unshare_options`, and returns true in that process.
pub fn enter_namespace(unshare_options: &[&str]) -> bool {
    if env::var_os(NAMESPACE_VARIABLE).is_some() {
        return true;
    }
    let status = Command::new("unshare")
        .args(unshare_options)
        .arg(env::current_exe().unwrap())
        .args(["--exact", "--nocapture", thread::current().name().unwrap()])
        .env("PATH", format!("{}:/usr/sbin:/sbin", env::var("PATH").unwrap()))
        .env(NAMESPACE_VARIABLE, "1")
        .status();
    assert!(status.unwrap().success());
    false
}
