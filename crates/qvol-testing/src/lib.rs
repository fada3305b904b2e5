//! What the tests of several crates share.

use std::{env, process::Command, thread};

const NAMESPACE_VARIABLE: &str = "QVOL_TEST_IN_NAMESPACE";

/// Runs the calling test again under `unshare` with `unshare_options`, and returns true in that process.
///
/// If `probe_script` fails there, the test is reported as skipped for lack of `requirements`.
pub fn enter_namespace(unshare_options: &[&str], probe_script: &str, requirements: &str) -> bool {
    if env::var_os(NAMESPACE_VARIABLE).is_some() {
        return true;
    }
    let path = format!("{}:/usr/sbin:/sbin", env::var("PATH").unwrap());
    let build_command = || {
        let mut command = Command::new("unshare");
        command.args(unshare_options).env("PATH", &path);
        command
    };
    let probe = build_command().args(["sh", "-c", probe_script]).output();
    if !probe.is_ok_and(|output| output.status.success()) {
        eprintln!("skipped: this test needs {requirements}");
        return false;
    }
    let status = build_command()
        .arg(env::current_exe().unwrap())
        .args(["--exact", "--nocapture", thread::current().name().unwrap()])
        .env(NAMESPACE_VARIABLE, "1")
        .status();
    assert!(status.unwrap().success());
    false
}
