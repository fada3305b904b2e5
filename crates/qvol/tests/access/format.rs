//! A data directory whose disk is not mounted.

use std::{fs, process::Command};

use tempfile::TempDir;

use crate::common::*;

/// Returns a directory with an `invitation` for a host whose data directory is `host/disk/data`.
fn create_invitation() -> TempDir {
    let directory = TempDir::new().unwrap();
    let config_path = directory.path().join("admin/qvol.toml");
    run_command(build_qvol_command().args(["init", "--config"]).arg(&config_path));
    let host_table = "[hosts.alpha]\ndata_directory = 'disk/data'\nwal_size = '1MiB'\n";
    fs::write(&config_path, fs::read_to_string(&config_path).unwrap() + host_table).unwrap();
    let invitation =
        run_command(build_qvol_command().args(["invite", "alpha", "--config"]).arg(&config_path));
    fs::write(directory.path().join("invitation"), invitation).unwrap();
    directory
}

/// Returns a shell that runs `script` in `directory`, with `qvol` as `$0`.
fn build_shell(launcher: &[&str], directory: &TempDir, script: &str) -> Command {
    let mut command = Command::new("env");
    command.current_dir(directory).arg("QVOL_CONFIG=host/qvol.toml").args(launcher);
    command.args(["sh", "-ec", script, env!("CARGO_BIN_EXE_qvol")]);
    command
}

#[test]
fn format_takes_a_plain_directory_only_on_request() {
    let directory = create_invitation();
    let run_script = |script| build_shell(&[], &directory, script);
    run_command(&mut run_script("$0 join <invitation; $0 format; rm -r host/disk/data/*"));
    assert_contains(&run_failing_command(&mut run_script("$0 format")), "no disk is mounted");
    let data_directory = directory.path().join("host/disk/data");
    assert_eq!(fs::read_dir(&data_directory).unwrap().count(), 0);
    run_command(&mut run_script("$0 format --plain-directory"));
    assert_ne!(fs::read_dir(&data_directory).unwrap().count(), 0);
}

#[test]
fn join_and_format_wait_for_the_disk_in_fstab() {
    let (directory, launcher) = (create_invitation(), ["unshare", "--mount", "--map-root-user"]);
    let setup = "mkdir -p host/disk/data 'new disk'; echo \"LABEL=qvol $PWD/host/disk/data ext4\" >fstab; \
                 mount --bind fstab /etc/fstab";
    run_command(&mut build_shell(&launcher, &directory, setup));
    let run_script = |script| build_shell(&launcher, &directory, &format!("{setup}; {script}"));
    assert_contains(
        &run_failing_command(&mut run_script("$0 join <invitation")),
        "no disk is mounted",
    );
    run_command(&mut run_script("mount --bind 'new disk' host/disk/data; $0 join <invitation"));
    assert_contains(&run_failing_command(&mut run_script("$0 format")), "no disk is mounted");
    run_command(&mut run_script(
        "rm -r 'new disk'/*; mount --bind 'new disk' host/disk/data; $0 format",
    ));
    assert_eq!(fs::read_dir(directory.path().join("host/disk/data")).unwrap().count(), 0);
    assert_ne!(fs::read_dir(directory.path().join("new disk")).unwrap().count(), 0);
}
