//! What the tests of several crates share.

mod node;

use std::{env, fs::File, io::Write, process::Command, thread};

pub use node::{Node, NodeOptions};

const NAMESPACE_VARIABLE: &str = "QVOL_TEST_IN_NAMESPACE";
const SKIP_FILE_VARIABLE: &str = "QVOL_TEST_SKIP_FILE";

/// Reports that the current test is skipped, because the machine lacks `requirement`.
///
/// The test harness knows only passes and failures at run time, so `scripts/test` collects the skips
/// in a file and lists them. Without that file the test fails, instead of seeming to pass.
#[track_caller]
pub fn report_skipped(requirement: &str) {
    let line = format!("{} needs {requirement}\n", thread::current().name().unwrap_or_default());
    let Some(path) = env::var_os(SKIP_FILE_VARIABLE) else {
        panic!("{line}Set {SKIP_FILE_VARIABLE} to a file that collects such skips.");
    };
    let mut file = File::options().create(true).append(true).open(path).unwrap();
    file.write_all(line.as_bytes()).unwrap();
}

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
        report_skipped(requirements);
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
