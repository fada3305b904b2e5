//! Commands that run to their end.

use std::process::{Command, Stdio};

use super::WAIT_TIMEOUT;

/// Returns a command that runs the `qvol` binary under test.
pub fn build_qvol_command() -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_qvol"));
    command.env_remove("QVOL_CONFIG").env_remove("NOTIFY_SOCKET").stdin(Stdio::null());
    // Root's node would pin its directory, which the test then could not remove.
    command.env("QVOL_REQUIRE_PIN", "false");
    command
}

/// Runs `command`, asserts that it succeeds, and returns its standard output.
#[track_caller]
pub fn run_command(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
    let stdout = String::from_utf8_lossy(&output.stdout).into_owned();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{command:?}: {}\n{stdout}\n{stderr}", output.status);
    stdout
}

/// Runs `command`, asserts that it exits with an error and no panic, and returns its standard error.
#[track_caller]
pub fn run_failing_command(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
    let stderr = String::from_utf8_lossy(&output.stderr).into_owned();
    assert!(
        output.status.code().is_some_and(|code| code != 0) && !stderr.contains("panicked"),
        "expected an error from {command:?}, got {}\n{}\n{stderr}",
        output.status,
        String::from_utf8_lossy(&output.stdout)
    );
    stderr
}

/// Runs qemu-io `commands`, such as `write -P 7 0 4k` or `read -P 7 0 4k`, and asserts success.
#[track_caller]
pub fn run_qemu_io(uri: &str, commands: &[&str]) -> String {
    let qemu_io = build_qemu_io_command(uri, commands);
    let mut command = Command::new("timeout");
    command.arg(WAIT_TIMEOUT.as_secs().to_string()).arg(qemu_io.get_program());
    run_command(command.args(qemu_io.get_args()))
}

/// Returns a qemu-io that runs `commands` without a timeout, for a test that controls its process.
pub fn build_qemu_io_command(uri: &str, commands: &[&str]) -> Command {
    let mut command = Command::new("qemu-io");
    command.args(["-f", "raw", uri]).args(commands.iter().flat_map(|text| ["-c", text]));
    command
}
