//! Tests of the real server and client, over TLS, in front of a scripted fleet of hosts.

mod access;
mod clones;
mod fleet;
mod liveness;
mod maintenance;
mod metrics;
mod page;
mod problems;
mod recovery;
mod selection;
mod server;
mod uri;
mod usage;
mod view;

#[track_caller]
fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in:\n{text:.4000}");
}

/// Runs `command`, asserts that it succeeds, and returns its standard output.
#[track_caller]
fn run_command(command: &mut std::process::Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
    assert!(output.status.success(), "{command:?}: {}\n{stdout}\n{stderr}", output.status);
    stdout
}
