//! A Linux guest runs ext4 on a volume, with the QEMU options that `qvol volume uri` prints.

#[path = "../common/mod.rs"]
mod common;

use std::{
    io::{self, BufRead, BufReader, PipeWriter, Write},
    os::unix::net::UnixStream,
    path::{Path, PathBuf},
    process::Command,
};

use common::*;
use serde_json::{Value, json};

/// The exit code of `prepare` on a machine that cannot use Debian's amd64 packages.
const UNSUPPORTED_EXIT_CODE: i32 = 77;

struct Guest {
    process: TestProcess,
    console_input: PipeWriter,
    monitor: BufReader<UnixStream>,
}

impl Guest {
    fn start(
        cluster: &TestCluster,
        cache: &Path,
        name: &str,
        node: &str,
        options: &[&str],
    ) -> Self {
        let disk_options =
            cluster.run(&["volume", "uri", "disk", "--format", "qemu", "--node", node]);
        let monitor_path = cluster.get_directory().join(format!("{name}.qmp"));
        let (console_reader, console_input) = io::pipe().unwrap();
        let mut command = Command::new(cache.join("qemu"));
        command.args(
            "-accel tcg -m 192 -nodefaults -display none -serial stdio -no-reboot".split(' '),
        );
        command
            .arg("-kernel")
            .arg(cache.join("kernel"))
            .arg("-initrd")
            .arg(cache.join("initramfs"));
        command.args(["-append", "console=ttyS0 quiet panic=-1 no_timer_check"]);
        command.args(["-qmp", &format!("unix:{},server=on,wait=off", monitor_path.display())]);
        command.args(disk_options.split_whitespace()).args(options).stdin(console_reader);
        let mut process = cluster.spawn(name, &mut command);
        let mut stream = None;
        wait_until("QEMU's monitor listens", || {
            assert!(process.is_running(), "QEMU exited:\n{}", process.read_log());
            stream = UnixStream::connect(&monitor_path).ok();
            stream.is_some()
        });
        let stream = stream.unwrap();
        stream.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
        let mut guest = Self { process, console_input, monitor: BufReader::new(stream) };
        guest.run_monitor_command("qmp_capabilities", json!({}));
        guest
    }

    fn run_monitor_command(&mut self, command: &str, arguments: Value) -> Value {
        writeln!(self.monitor.get_mut(), "{}", json!({"execute": command, "arguments": arguments}))
            .unwrap();
        for line in (&mut self.monitor).lines() {
            let mut message: Value = serde_json::from_str(&line.unwrap()).unwrap();
            assert!(message.get("error").is_none(), "{command}: {message}");
            assert_ne!(message["event"], "BLOCK_IO_ERROR", "{message}");
            if let Some(result) = message.get_mut("return") {
                return result.take();
            }
        }
        panic!("QEMU closed its monitor:\n{}", self.process.read_log());
    }

    /// Waits until the guest has written and verified a few more files.
    fn wait_for_progress(&mut self, after: &str) {
        let count_iterations = |guest: &Self| guest.process.read_log().matches("verified").count();
        let initial_count = count_iterations(self);
        wait_until(&format!("the guest makes progress after {after}"), || {
            assert_eq!(self.run_monitor_command("query-status", json!({}))["status"], "running");
            count_iterations(self) >= initial_count + 5
        });
    }

    /// Migrates to a new QEMU on `node`. Both are paused when this returns.
    fn migrate(&mut self, cluster: &TestCluster, cache: &Path, name: &str, node: &str) -> Self {
        let uri = format!("unix:{}/{name}.migration", cluster.get_directory().display());
        let mut destination =
            Self::start(cluster, cache, name, node, &["-S", "-incoming", "defer"]);
        destination.run_monitor_command("migrate-incoming", json!({"uri": uri}));
        self.run_monitor_command("migrate", json!({"uri": uri}));
        for guest in [self, &mut destination] {
            wait_until("the migration completes", || {
                let migration = guest.run_monitor_command("query-migrate", json!({}));
                assert_ne!(migration["status"], "failed", "{migration}");
                migration["status"] == "completed"
            });
        }
        destination
    }
}

fn prepare_guest_files() -> Option<PathBuf> {
    let cache = Path::new(env!("CARGO_TARGET_TMPDIR")).join("guest");
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/guest/prepare");
    let status = Command::new(script).arg(&cache).status().unwrap();
    if status.code() == Some(UNSUPPORTED_EXIT_CODE) {
        report_skipped("Debian on x86-64");
        return None;
    }
    assert!(status.success(), "cannot prepare the guest: {status}");
    Some(cache)
}

#[test]
fn ext4_stays_writable_and_consistent_through_faults_and_live_migration() {
    let Some(cache) = prepare_guest_files() else { return };
    let cluster = TestCluster::start(&["--store", "etcd"]);
    cluster.create_volume("disk", "128MiB", &["node1", "node2", "node3"]);
    let image = cluster.get_directory().join("disk.img");
    run_command(Command::new("/sbin/mke2fs").args(["-q", "-t", "ext4"]).arg(&image).arg("128M"));
    run_command(Command::new("nbdcopy").arg(&image).arg(cluster.get_uri("node1", "disk")));

    let mut guest = Guest::start(&cluster, &cache, "source", "node1", &[]);
    guest.wait_for_progress("booting");
    cluster.run_dev(&["store", "kill"]);
    guest.wait_for_progress("the store was killed");

    cluster.control_nodes("kill", &["node2"]);
    guest.wait_for_progress("a replica's node was killed");
    cluster.control_nodes("wipe", &["node2"]);
    cluster.control_nodes("start", &["node2"]);
    cluster.wait_until_healthy("disk");

    cluster.control_nodes("kill", &["node1"]);
    cluster.control_nodes("start", &["node1"]);
    guest.wait_for_progress("its own node restarted");

    // The latest point at which libvirt aborts: the destination has everything, and has not run.
    drop(guest.migrate(&cluster, &cache, "aborted", "node4"));
    guest.run_monitor_command("cont", json!({}));
    guest.wait_for_progress("an aborted migration");

    let mut destination = guest.migrate(&cluster, &cache, "destination", "node5");
    destination.run_monitor_command("cont", json!({}));
    guest.process.send_signal(rustix::process::Signal::TERM);
    destination.wait_for_progress("a migration");
    assert_eq!(cluster.show_volume("disk")["writer"], "node5");

    writeln!(destination.console_input).unwrap();
    assert_contains(&destination.process.wait_for_success(), "guest finished");
    run_command(Command::new("nbdcopy").arg(cluster.get_uri("node3", "disk")).arg(&image));
    run_command(Command::new("/sbin/e2fsck").arg("-fn").arg(&image));
    let checksums =
        run_command(Command::new("/sbin/debugfs").args(["-R", "cat /checksums"]).arg(&image));
    assert_eq!(checksums.lines().count(), 16, "the guest's last write is missing");
}
